#pragma once

#include <thread>

#include "platform/runtime/process_clock.h"

namespace viewcast::recording {

// Returns when count_unacknowledged() is 0, or after a timeout that outlasts a failover.
void wait_for_acknowledgements(const auto& count_unacknowledged) {
  constexpr Duration kTimeout = 3s;
  constexpr Duration kPollInterval = 20ms;
  const TimePoint timeout_time = read_process_clock() + kTimeout;
  while (count_unacknowledged() > 0 && read_process_clock() < timeout_time) std::this_thread::sleep_for(kPollInterval);
}

}  // namespace viewcast::recording
