#include "tools/stream_io/input_source.h"

#include <utility>

namespace viewcast {
namespace {

std::unique_ptr<FrameSplitter> create_splitter(InputFormat format, FrameHandler on_frame) {
  if (format == InputFormat::kH264) return create_h264_splitter(std::move(on_frame));
  if (format == InputFormat::kFlv) return create_flv_splitter(std::move(on_frame));
  if (format == InputFormat::kFramed) return create_framed_splitter(std::move(on_frame));
  return create_whole_file_splitter(std::move(on_frame));
}

}  // namespace

InputSource::InputSource(std::vector<std::string> paths, InputFormat format, bool is_looping, const InputTiming& timing,
                         SegmentFrameHandler on_frame)
    : paths_(std::move(paths)),
      format_(format),
      is_looping_(is_looping),
      timing_(timing),
      on_frame_(std::move(on_frame)) {
  open_file();
}

void InputSource::open_file() {
  const std::string& path = paths_[path_index_];
  file_ = run_with_file_name(path, [&] { return std::make_unique<InputFile>(path, timing_); });
  has_keyframe_ = false;
  last_timestamp_.reset();
  splitter_ = create_splitter(format_, [this](EncodedFrame frame) {
    has_keyframe_ |= frame.is_keyframe;
    if (timing_.is_live) set_capture_interval(frame);
    if (frame.timestamp < std::exchange(last_timestamp_, frame.timestamp)) ++segment_index_;
    on_frame_(std::move(frame), segment_index_);
  });
}

void InputSource::set_capture_interval(EncodedFrame& frame) {
  const auto pending_interval = std::exchange(pending_picture_interval_, std::nullopt);
  frame.capture_interval = file_->get_clock().read_stated_interval(frame);
  if (frame.capture_interval) {
    frame.audio_delay = {};  // A muxer shifts only timestamps that count from 0.
    return;
  }
  frame.capture_interval = pending_interval ? pending_interval : file_->get_clock().get_declared_interval();
  if (!frame.capture_interval) reject_undated_input("a frame's header states none");
}

void InputSource::read_chunk() {
  if (!file_ || !file_->poll_readable()) return;
  const bool is_file_ended = run_with_file_name(paths_[path_index_], [this] {
    const ByteSpan chunk = file_->read_chunk();
    if (chunk.empty()) {
      splitter_->finish_stream();
      if (!has_keyframe_) throw InputError("the input has no key frame");
      return true;
    }
    splitter_->append_bytes(chunk);
    if (splitter_->has_pending_picture() && !pending_picture_interval_)
      pending_picture_interval_ = file_->get_clock().get_declared_interval();
    return false;
  });
  if (is_file_ended) finish_file();
}

void InputSource::finish_file() {
  file_.reset();
  ++segment_index_;
  path_index_ = (path_index_ + 1) % paths_.size();
  if (path_index_ != 0 || is_looping_) open_file();
}

}  // namespace viewcast
