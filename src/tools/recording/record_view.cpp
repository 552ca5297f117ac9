// Writes the subscribed frames and messages to one file, and then logs the verdict.
#include "tools/recording/recorded_layout.h"
#include "tools/recording/recorder.h"

namespace viewcast::recording {
namespace {

class FileSink final : public RecordingSink {
 public:
  explicit FileSink(RecordingOutput& output) : output_(output) {}

  void write_frame(const RecordedFrame& frame, bool /*is_private*/) override { output_.writer.write_frame(frame); }
  void write_layout(uint64_t time_ns, const SpaceLayout& layout) override {
    output_.writer.write_layout(time_ns, format_layout(layout));
  }
  void flush_chunk() override { output_.writer.flush_chunk(); }
  void poll_tasks() override { output_.file.poll_tasks(); }

 private:
  RecordingOutput& output_;
};

}  // namespace

bool record_view(const RecordOptions& options, const std::function<bool(uint64_t)>& should_stop) {
  Recorder recorder(options);
  RecordingOutput output(options.file);
  FileSink sink(output);
  while (!should_stop(recorder.get_frame_count())) recorder.poll_sources(sink);
  const Verdict verdict = recorder.finish_recording(sink);
  output.finish_file();
  write_log_line("recorded {} frames", recorder.get_frame_count());
  for (const std::string& line : verdict.details) write_log_line("{}", line);
  for (const std::string& failure : verdict.failures)
    write_log_line("viewcast: {} is incomplete: {}", options.file.string(), failure);
  return verdict.failures.empty();
}

}  // namespace viewcast::recording
