// The times of OSC bundles, on the clock of the client library.
#pragma once

#include "platform/runtime/process_clock.h"
#include "viewcast/tracks.hpp"

namespace viewcast::osc {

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

}  // namespace viewcast::osc
