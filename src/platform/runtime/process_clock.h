// The process's clocks. All functions but set_simulated_clocks are thread-safe.
//
// The LocalClock is CLOCK_MONOTONIC_RAW, which no time daemon adjusts, plus the time for which the machine has been
// suspended. Timers and the C API use CLOCK_MONOTONIC, which a daemon may slew by a twelfth of its rate, so their times
// are converted.
#pragma once

#include <chrono>
#include <functional>

#include "core/base/units.h"

namespace viewcast {

TimePoint read_process_clock();

// The host's CLOCK_MONOTONIC, which std::chrono::steady_clock also reads.
Duration read_host_monotonic_clock();
// For timers. Uses the present difference between the clocks, so the result moves during a slew.
Duration to_host_monotonic(TimePoint time);

// Convert from and to the clock of the C API. A past time is converted with the difference that the clocks had then,
// as earlier calls saw it. A round trip is exact while that difference changes by less than ClockHistory's resolution.
TimePoint from_api_time(Duration api_time);
Duration to_api_time(TimePoint time);
Duration read_api_clock();

// Another clock read `value` within `error` of the process clock's `time`.
struct ClockSample {
  TimePoint time;
  Duration value{};
  Duration error{};

  [[nodiscard]] Duration get_offset() const { return value - time.time_since_epoch(); }
};

// CLOCK_REALTIME, since 1970.
ClockSample sample_wall_clock();

// Gives a test process the clocks of a simulated site.
struct SimulatedClocks {
  // The process clock and that of the C API read CLOCK_MONOTONIC * (1 + skew_ppm / 1e6) + offset.
  Duration offset{};
  double skew_ppm = 0;
  // What is added to the host's wall clock at present; nothing if empty. Called from any thread.
  std::function<Duration()> get_wall_clock_error;
};

// Call it before the process starts a thread or reads a clock.
void set_simulated_clocks(SimulatedClocks clocks);

// From the kernel's random generator, for TransportConfig::seed.
uint64_t generate_seed();

}  // namespace viewcast
