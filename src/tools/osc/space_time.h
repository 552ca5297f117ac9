// The times of OSC bundles, on the clock of the client library.
#pragma once

#include <thread>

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

  // As read_offset, but gives a client that has just been created the time to learn the clock of the space. Stored
  // times are on that clock, from which this machine's may differ by any amount.
  Duration wait_for_offset(const TrackClient& client) {
    constexpr Duration kConnectionTimeout = 3s;
    // A gateway that has not stated the clock by then has no time reference.
    constexpr Duration kClockTimeout = 250ms;
    Duration end_time = read_api_clock() + kConnectionTimeout;
    while (!client.get_space_clock() && read_api_clock() < end_time) {
      if (client.get_connection_error() == nullptr) end_time = std::min(end_time, read_api_clock() + kClockTimeout);
      std::this_thread::sleep_for(2ms);
    }
    return read_offset(client);
  }

 private:
  std::optional<Duration> offset_;
};

}  // namespace viewcast::osc
