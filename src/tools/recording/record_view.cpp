// Writes the subscribed frames and messages to one file, and then logs the verdict.
#include <set>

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

// The subscription precedes the listing of the tracks' formats, so this selects the music by its track's name.
std::vector<std::string> list_music_patterns(std::span<const std::string> track_patterns) {
  std::set<std::string> patterns;
  for (const std::string& pattern : track_patterns) {
    const std::string site_name = pattern.substr(0, pattern.find('/'));
    const std::string music_pattern = site_name + "/music";
    if ((site_name == "*" || is_valid_name(site_name)) && site_name != pattern &&
        matches_pattern(pattern, music_pattern))
      patterns.insert(music_pattern);
  }
  return {patterns.begin(), patterns.end()};
}

}  // namespace

bool record_view(const RecordOptions& given_options, const std::function<bool(uint64_t)>& should_stop) {
  RecordOptions options = given_options;
  options.presented_tracks = list_music_patterns(options.tracks);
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
