#include "tools/stream_io/lookahead_estimator.h"

#include <algorithm>
#include <charconv>
#include <string_view>

namespace viewcast {
namespace {

// The result is rounded up to this, so that jitter seldom causes a message to the gateways.
using Resolution = std::chrono::duration<int64_t, std::ratio<1, 4>>;
// x264's options precede the first slice.
constexpr size_t kMaxHeaderSize = 4096;

// The number of pictures that x264 buffers according to its SEI message, or 0 if `payload` has none.
size_t parse_x264_frame_count(ByteSpan payload) {
  const std::string_view text(reinterpret_cast<const char*>(payload.data()), std::min(payload.size(), kMaxHeaderSize));
  const size_t start_offset = text.find("x264 - core ");
  const auto parse_option = [&](std::string_view key) -> size_t {
    uint8_t value = 0;  // x264 limits each option to 250.
    if (const size_t offset = text.find(key, start_offset); offset != std::string_view::npos)
      std::from_chars(text.data() + offset + key.size(), text.data() + text.size(), value);
    return value;
  };
  const size_t frame_thread_count = parse_option(" sliced_threads=") == 0 ? parse_option(" threads=") : 0;
  // B-frames wait for their reference, and lengthen the lookahead thread's queue.
  return parse_option(" rc_lookahead=") + frame_thread_count + (2 * parse_option(" bframes="));
}

}  // namespace

void LookaheadEstimator::record_frame(const EncodedFrame& frame) {
  size_t stated_count = parse_x264_frame_count(frame.payload);
  for (const EncodedLayer& layer : frame.upper_layers)
    stated_count = std::max(stated_count, parse_x264_frame_count(layer.payload));
  frame_count_ = std::max(frame_count_, kDefaultFrameCount + stated_count);
  has_stated_time_ = frame.capture_time.has_value();
  capture_times_.push_back(frame.estimated_capture_time);
  if (capture_times_.size() > frame_count_ + 1) capture_times_.pop_front();
}

Duration LookaheadEstimator::get_lookahead(TimePoint now, double frames_per_second) const {
  if (has_stated_time_) return 0us;
  // The first frames have too few predecessors, and an encoder emits the last ones at once.
  const Duration nominal_duration = from_seconds(static_cast<double>(frame_count_) / frames_per_second);
  return std::chrono::ceil<Resolution>(
      std::max(nominal_duration, capture_times_.empty() ? 0us : now - capture_times_.front()));
}

}  // namespace viewcast
