// Finds the usual interval between a stream's captures.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <span>
#include <utility>

#include "core/base/units.h"

namespace viewcast::recording {

class IntervalHistogram {
 public:
  void record_capture(uint64_t capture_time_ns) {
    first_time_ns_ = std::min(first_time_ns_, capture_time_ns);
    const uint64_t interval_ns = capture_time_ns - std::exchange(last_time_ns_, capture_time_ns);
    if (interval_ns == 0 || interval_ns > kMaxIntervalNs) return;
    ++counts_[std::chrono::round<std::chrono::milliseconds>(std::chrono::nanoseconds(interval_ns))];
    ++total_count_;
  }

  [[nodiscard]] uint64_t get_first_time_ns() const { return first_time_ns_; }

  // 0 without an interval.
  [[nodiscard]] Duration get_median() const {
    uint64_t cumulative_count = 0;
    for (const auto& [interval, count] : counts_) {
      cumulative_count += count;
      if (2 * cumulative_count >= total_count_) return interval;
    }
    return {};
  }

  // Whether the median interval is a multiple of `period`, as that of a triggered camera is.
  [[nodiscard]] bool fits_ticks(Duration period) const {
    const double error_seconds = std::abs(std::remainder(to_seconds(get_median()), to_seconds(period)));
    return from_seconds(error_seconds) <= std::max<Duration>(period / 32, 1ms);
  }

 private:
  static constexpr uint64_t kMaxIntervalNs = 2'000'000'000;

  uint64_t first_time_ns_ = UINT64_MAX;
  uint64_t last_time_ns_ = 0;
  uint64_t total_count_ = 0;
  std::map<Duration, uint64_t> counts_;  // By interval, in whole milliseconds.
};

// The recorded time that a replay of `streams` puts on a tick. If one does not fit the ticks, all keep their capture
// times, so the result is the earliest capture of those that do fit. Otherwise it is first_instant_time_ns.
inline uint64_t select_tick_time_ns(std::span<const IntervalHistogram> streams, Duration period,
                                    uint64_t first_instant_time_ns) {
  const auto fits_ticks = [period](const IntervalHistogram& stream) { return stream.fits_ticks(period); };
  if (std::ranges::all_of(streams, fits_ticks)) return first_instant_time_ns;
  const auto stream = std::ranges::min_element(streams, {}, [&](const IntervalHistogram& candidate) {
    return std::pair(!fits_ticks(candidate), candidate.get_first_time_ns());
  });
  return fits_ticks(*stream) ? stream->get_first_time_ns() : first_instant_time_ns;
}

}  // namespace viewcast::recording
