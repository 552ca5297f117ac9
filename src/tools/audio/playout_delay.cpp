#include "tools/audio/playout_delay.h"

#include <algorithm>

namespace viewcast::audio {

void PlayoutDelay::record_message(Duration now, Duration latency) {
  update_peaks({now, latency});
  arrivals_.push_back({now, latency});
  while (arrivals_.front().time < now - kWindow) arrivals_.pop_front();
  delay_ = std::ranges::max(arrivals_, {}, &Arrival::latency).latency + kJitterMargin;
  if (!fixed_delay_) return;
  const auto late_count = std::ranges::count_if(
      arrivals_, [limit = *fixed_delay_](const Arrival& arrival) { return arrival.latency > limit; });
  exceeds_fixed_delay_ = late_count > (exceeds_fixed_delay_ ? 0 : std::min(std::ssize(arrivals_) / 10, kMaxLateCount));
  if (!exceeds_fixed_delay_) delay_ = *fixed_delay_;
}

void PlayoutDelay::update_peaks(const Arrival& arrival) {
  const auto [now, latency] = arrival;
  if (!arrivals_.empty() && latency > delay_ && (!spike_time_ || now > *spike_time_ + kWindow)) {
    if (spike_time_ && now < *spike_time_ + kRecurrenceWindow) recurrence_end_time_ = now + kRecurrenceWindow;
    spike_time_ = now;
  }
  if (now >= recurrence_end_time_) return peaks_.clear();
  while (!peaks_.empty() && peaks_.back().latency <= latency) peaks_.pop_back();
  peaks_.push_back(arrival);
  while (peaks_.front().time < now - kRecurrenceWindow) peaks_.pop_front();
}

bool PlayoutDelay::has_recurring_spikes() const {
  return !peaks_.empty() && peaks_.front().latency > fixed_delay_.value_or(0s);
}

Duration PlayoutDelay::get_delay() const {
  return has_recurring_spikes() ? std::max(delay_, peaks_.front().latency + kJitterMargin) : delay_;
}

bool PlayoutDelay::exceeds_fixed_delay() const {
  return fixed_delay_ && (exceeds_fixed_delay_ || has_recurring_spikes());
}

}  // namespace viewcast::audio
