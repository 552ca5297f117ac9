#include "tools/capture/frame_sampler.h"

namespace viewcast::capture {

void FrameSampler::add_frame(DepthFrame frame) {
  constexpr float kSensorToleranceRadians = 0.02F;  // Exceeds the changes of an autofocus.
  if (is_complete()) return;
  if (!frames_.empty() && !frames_[0].sensor.is_similar_to(frame.sensor, kSensorToleranceRadians))
    *this = FrameSampler(min_interval_, color_count_);
  if (!frames_.empty()) frame.sensor = frames_[0].sensor;
  const bool is_spaced = spaced_count_ == 0 ||
                         Duration(frame.capture_time_us - frames_[spaced_count_ - 1].capture_time_us) >= min_interval_;
  const size_t index = is_spaced ? spaced_count_++ : frames_.size();
  if (index >= color_count_) frame.colors = std::vector<uint8_t>();
  frames_.insert(frames_.begin() + static_cast<std::ptrdiff_t>(index), std::move(frame));
  if (frames_.size() > kFrameCount) frames_.pop_back();
}

}  // namespace viewcast::capture
