#include "core/forest/arrival_meter.h"

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

constexpr double kLossGain = 0.1;
constexpr uint32_t kMaxCountedGap = 3;             // One outage, such as a failover upstream, is not steady loss.
constexpr uint32_t kStartupFrameCount = 3;         // Cached frames at a join are older than the path makes them.
constexpr uint32_t kMinRestartDistance = 1 << 16;  // A restarted camera begins at a random frame number.
constexpr Duration kRepairTimeout = 500ms;
constexpr Duration kGapLifetime = 3s;
constexpr size_t kMaxGapCount = 32;

}  // namespace

void ArrivalMeter::record_frame(TimePoint now, const FrameInfo& info, bool is_typical) {
  arrival_time_ = now;
  std::erase_if(gaps_, [&](const FrameGap& gap) {
    return gap.frame_number == info.frame_number || now - gap.detection_time > kGapLifetime;
  });
  if (info.capture_time <= capture_time_) {
    loss_ratio_ = std::max(0.0, loss_ratio_ - kLossGain);  // It was counted as missing.
    return;
  }
  if (delay_sample_count_ >= kStartupFrameCount && info.frame_number - frame_number_ < kMinRestartDistance) {
    // After one lost frame of an inter-coded track, the parent withholds the rest up to a key frame.
    const uint32_t missing_count =
        std::min(info.frame_number - frame_number_ - 1, info.is_keyframe && is_typical ? kMaxCountedGap : 1);
    loss_ratio_ = (1 - ((1 - loss_ratio_) * std::pow(1 - kLossGain, missing_count))) * (1 - kLossGain);
    if (missing_count > 0 && !info.is_keyframe && gaps_.size() < kMaxGapCount)
      gaps_.push_back({frame_number_ + 1, now});
  }
  if (is_typical) record_delay(now - info.capture_time + info.clock_error);
  capture_time_ = info.capture_time;
  frame_number_ = info.frame_number;
}

void ArrivalMeter::restart() {
  delay_sample_count_ = 0;
  clear_loss();
}

void ArrivalMeter::clear_loss() {
  loss_ratio_ = 0;
  gaps_.clear();
}

size_t ArrivalMeter::count_unrepaired_gaps(TimePoint now) const {
  return static_cast<size_t>(
      std::ranges::count_if(gaps_, [now](const FrameGap& gap) { return now - gap.detection_time > kRepairTimeout; }));
}

void ArrivalMeter::record_delay(Duration delay) {
  if (delay_sample_count_ < kStartupFrameCount) {
    delay_ = delay_sample_count_++ == 0 ? delay : std::min(delay_, delay);
  } else {
    delay_ += (delay - delay_) / (delay > delay_ ? 3 : 6);
  }
}

}  // namespace viewcast
