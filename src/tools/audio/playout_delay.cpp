#include "tools/audio/playout_delay.h"

#include <algorithm>

namespace viewcast::audio {

void PlayoutDelay::record_message(Duration now, Duration latency) {
  arrivals_.push_back({now, latency});
  while (arrivals_.front().time < now - kWindow) arrivals_.pop_front();
  delay_ = std::ranges::max(arrivals_, {}, &Arrival::latency).latency + kJitterMargin;
  if (!fixed_delay_) return;
  const auto late_count = std::ranges::count_if(
      arrivals_, [limit = *fixed_delay_](const Arrival& arrival) { return arrival.latency > limit; });
  exceeds_fixed_delay_ = late_count > (exceeds_fixed_delay_ ? 0 : std::min(std::ssize(arrivals_) / 10, kMaxLateCount));
  if (!exceeds_fixed_delay_) delay_ = *fixed_delay_;
}

}  // namespace viewcast::audio
