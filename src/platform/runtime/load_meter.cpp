#include "platform/runtime/load_meter.h"

#include <algorithm>
#include <fstream>
#include <utility>

namespace viewcast {

CpuLoad LoadMeter::measure_load(TimePoint now, Duration idle_time, double core_idle_share) {
  std::ifstream statistics("/proc/thread-self/schedstat");
  return measure_load(now, idle_time, core_idle_share, statistics);
}

CpuLoad LoadMeter::measure_load(TimePoint now, Duration idle_time, double core_idle_share, std::istream& statistics) {
  const auto read_time = [&statistics] {
    int64_t time_ns = 0;
    statistics >> time_ns;
    return std::chrono::round<Duration>(std::chrono::nanoseconds(time_ns));
  };
  const double elapsed_s = to_seconds(now - std::exchange(time_, now));
  const auto update_total = [elapsed_s](Duration& total, Duration new_total) {
    return std::min(to_seconds(new_total - std::exchange(total, new_total)) / elapsed_s, 1.0);
  };
  const double run_share = update_total(run_time_, read_time());
  const double queue_share = update_total(queue_time_, read_time());
  return {.busy_share = std::clamp(run_share + queue_share, 1 - update_total(idle_time_, idle_time), 1.0),
          .queue_share = queue_share,
          .core_idle_share = core_idle_share};
}

}  // namespace viewcast
