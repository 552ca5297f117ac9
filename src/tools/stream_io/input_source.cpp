#include "tools/stream_io/input_source.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "core/base/error.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

// Also bounds a backlog that is not live: one frame, and those that end in the same chunk.
constexpr size_t kChunkSize = 65'536;

std::unique_ptr<FrameSplitter> create_splitter(InputFormat format, FrameHandler on_frame) {
  if (format == InputFormat::kH264) return create_h264_splitter(std::move(on_frame));
  if (format == InputFormat::kFlv) return create_flv_splitter(std::move(on_frame));
  if (format == InputFormat::kFramed) return create_framed_splitter(std::move(on_frame));
  return create_whole_file_splitter(std::move(on_frame));
}

}  // namespace

InputSource::InputSource(std::vector<std::string> paths, InputFormat format, bool is_looping,
                         SegmentFrameHandler on_frame)
    : paths_(std::move(paths)),
      format_(format),
      is_looping_(is_looping),
      on_frame_(std::move(on_frame)),
      chunk_(kChunkSize) {
  open_file();
}

void InputSource::reject_file(std::string_view cause) const {
  const std::string& path = paths_[path_index_];
  throw InputError(fmt::format("{}: {}", path == "-" ? "standard input" : path, cause));
}

void InputSource::open_file() {
  const std::string& path = paths_[path_index_];
  // O_NONBLOCK lets a FIFO open before its writer does.
  file_ = FileDescriptor(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (file_.get() < 0) reject_file("cannot open: " + std::generic_category().message(errno));
  has_keyframe_ = false;
  last_timestamp_.reset();
  splitter_ = create_splitter(format_, [this](EncodedFrame frame) {
    has_keyframe_ |= frame.is_keyframe;
    frame.completion_delay = delay_meter_.finish_frame(TimePoint(read_api_clock()));
    if (frame.timestamp < std::exchange(last_timestamp_, frame.timestamp)) ++segment_index_;
    on_frame_(std::move(frame), segment_index_);
  });
}

void InputSource::read_chunk() {
  const ssize_t size = read(file_.get(), chunk_.data(), chunk_.size());
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  try {
    if (check_system_call(size, "cannot read") > 0) {
      splitter_->append_bytes(ByteSpan(chunk_).first(size));
      if (splitter_->has_pending_picture()) delay_meter_.record_pending_picture(TimePoint(read_api_clock()));
      return;
    }
    splitter_->finish_stream();
  } catch (const std::runtime_error& error) {
    reject_file(error.what());
  }
  finish_file();
}

void InputSource::finish_file() {
  if (!has_keyframe_) reject_file("the input has no key frame");
  file_ = FileDescriptor();
  ++segment_index_;
  path_index_ = (path_index_ + 1) % paths_.size();
  if (path_index_ != 0 || is_looping_) open_file();
}

}  // namespace viewcast
