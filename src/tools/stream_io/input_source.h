// Reads files and pipes in turn, and cuts them into frames. Each frame of a live input gets its capture_interval.
#pragma once

#include <string>
#include <vector>

#include "tools/stream_io/input_file.h"

namespace viewcast {

enum class InputFormat : uint8_t { kH264, kFlv, kFramed, kFiles };

// Throws InputError, naming the file.
class InputSource {
 public:
  // A frame's segment index rises with each file, and when timestamps start again.
  using SegmentFrameHandler = std::function<void(EncodedFrame frame, uint64_t segment_index)>;

  // "-" is standard input.
  InputSource(std::vector<std::string> paths, InputFormat format, bool is_looping, const InputTiming& timing,
              SegmentFrameHandler on_frame);
  InputSource(const InputSource&) = delete;
  InputSource& operator=(const InputSource&) = delete;

  // Negative after the end of the input.
  [[nodiscard]] int get_file_descriptor() const { return file_ ? file_->get_file_descriptor() : -1; }
  // Does nothing unless the file is readable. Call it after each wait_for_input.
  void read_chunk();

 private:
  void open_file();
  void finish_file();
  void set_capture_interval(EncodedFrame& frame);

  std::vector<std::string> paths_;
  InputFormat format_;
  bool is_looping_;
  InputTiming timing_;
  SegmentFrameHandler on_frame_;
  size_t path_index_ = 0;
  std::unique_ptr<InputFile> file_;  // Null after the end of the input.
  std::unique_ptr<FrameSplitter> splitter_;
  std::optional<TimeInterval> pending_picture_interval_;  // As declared, of the read with its first bytes.
  bool has_keyframe_ = false;
  uint64_t segment_index_ = 0;
  std::optional<Duration> last_timestamp_;
};

}  // namespace viewcast
