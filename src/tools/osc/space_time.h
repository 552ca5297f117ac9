// The times of OSC bundles, on the clock of the client library.
#pragma once

#include <fmt/core.h>

#include "core/base/error.h"
#include "platform/runtime/process_clock.h"
#include "viewcast/tracks.hpp"

namespace viewcast::osc {

inline constexpr Duration kMaxScheduleTime = 24h;

// The clock of the space less that of the library. While no gateway with a time reference answers, as during a
// takeover, the last offset stays. Before the first one, this machine's wall clock stands in.
class SpaceClockOffset {
 public:
  Duration read_offset(const TrackClient& client) {
    if (const auto clock = client.get_space_clock()) offset_ = Duration(clock->offset_us);
    if (offset_) return *offset_;
    const ClockSample sample = sample_wall_clock();
    return sample.value - to_api_time(sample.time);
  }

 private:
  std::optional<Duration> offset_;
};

// Throws InputError for a time tag that is probably of another clock than UTC.
inline void check_space_time(Duration space_time, Duration space_now) {
  if (std::chrono::abs(space_time - space_now) <= kMaxScheduleTime) return;
  throw InputError(fmt::format("the time {:.3f} s since 1970 is over {} hours from the present, {:.3f} s",
                               to_seconds(space_time), kMaxScheduleTime / 1h, to_seconds(space_now)));
}

}  // namespace viewcast::osc
