// Measures for which share of the time an event loop's thread needs a core.
//
// A thread that has been woken but waits for a core looks idle to itself, so the kernel's run-queue delay counts too.
#pragma once

#include <istream>

#include "core/base/cpu_load.h"
#include "core/base/units.h"

namespace viewcast {

class LoadMeter {
 public:
  explicit LoadMeter(TimePoint now) : time_(now) {}

  // The load since the previous call. Call it on the loop's thread, with the total time that the loop has waited.
  CpuLoad measure_load(TimePoint now, Duration idle_time, double core_idle_share);
  // The same for `statistics` in the format of /proc/PID/schedstat. Without those, only idle_time counts.
  CpuLoad measure_load(TimePoint now, Duration idle_time, double core_idle_share, std::istream& statistics);

  [[nodiscard]] TimePoint get_measurement_time() const { return time_; }

 private:
  TimePoint time_;
  Duration idle_time_{};
  Duration run_time_{};
  Duration queue_time_{};
};

}  // namespace viewcast
