// Reads files and pipes in turn, and cuts them into frames.
#pragma once

#include <string>
#include <vector>

#include "platform/files/file_descriptor.h"
#include "tools/stream_io/completion_delay_meter.h"
#include "tools/stream_io/frame_splitter.h"

namespace viewcast {

enum class InputFormat : uint8_t { kH264, kFlv, kFramed, kFiles };

// Throws InputError, naming the file.
class InputSource {
 public:
  // A frame's segment index rises with each file, and when timestamps start again.
  using SegmentFrameHandler = std::function<void(EncodedFrame frame, uint64_t segment_index)>;

  // "-" is standard input.
  InputSource(std::vector<std::string> paths, InputFormat format, bool is_looping, SegmentFrameHandler on_frame);
  InputSource(const InputSource&) = delete;
  InputSource& operator=(const InputSource&) = delete;

  // Negative after the end of the input.
  [[nodiscard]] int get_file_descriptor() const { return file_.get(); }
  // Call it when the descriptor is readable.
  void read_chunk();

 private:
  void open_file();
  void finish_file();
  [[noreturn]] void reject_file(std::string_view cause) const;

  std::vector<std::string> paths_;
  InputFormat format_;
  bool is_looping_;
  SegmentFrameHandler on_frame_;
  size_t path_index_ = 0;
  FileDescriptor file_;
  std::unique_ptr<FrameSplitter> splitter_;
  CompletionDelayMeter delay_meter_;
  ByteVector chunk_;
  bool has_keyframe_ = false;
  uint64_t segment_index_ = 0;
  std::optional<Duration> last_timestamp_;
};

}  // namespace viewcast
