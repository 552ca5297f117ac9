#pragma once

#include "core/wire/client_messages.h"
#include "tools/recording/output_file.h"
#include "tools/recording/recording_writer.h"

namespace viewcast::recording {

// A new recording on the disk. Throws as OutputFile does.
struct RecordingOutput {
  explicit RecordingOutput(const std::filesystem::path& path) : file(path) {}

  void finish_file() {
    writer.finish_file();
    file.finish_file();
  }

  OutputFile file;
  RecordingWriter writer{[this](ByteSpan bytes) { file.append_bytes(bytes); }};
};

// Stores what a Recorder receives. Times are Unix times.
class RecordingSink {
 public:
  virtual ~RecordingSink() = default;

  // `is_private` marks what was captured off the air.
  virtual void write_frame(const RecordedFrame& frame, bool is_private) = 0;
  virtual void write_layout(uint64_t time_ns, const SpaceLayout& layout) = 0;
  // Called once a second.
  virtual void flush_chunk() = 0;
  // Called about every 10 ms, for OutputFile::poll_tasks.
  virtual void poll_tasks() = 0;
};

}  // namespace viewcast::recording
