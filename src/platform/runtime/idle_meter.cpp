#include "platform/runtime/idle_meter.h"

#include <array>
#include <fstream>
#include <numeric>
#include <sstream>
#include <utility>

namespace viewcast {
namespace {

// The columns of a "cpuN" line are user, nice, system, idle, iowait, irq, softirq and steal; see proc_stat(5).
constexpr size_t kColumnCount = 8;
constexpr std::array<size_t, 3> kIdleColumns{3, 4, 7};

}  // namespace

double IdleMeter::measure_idle_share() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  std::ifstream statistics("/proc/stat");
  return measure_idle_share(statistics, cores);
}

double IdleMeter::measure_idle_share(std::istream& statistics, const cpu_set_t& cores) {
  int64_t idle_tick_count = 0;
  int64_t total_tick_count = 0;
  for (std::string line; std::getline(statistics, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;  // The sum over all cores.
    std::istringstream fields(line.substr(3));
    size_t core_index = 0;
    std::array<int64_t, kColumnCount> tick_counts{};
    fields >> core_index;
    for (int64_t& tick_count : tick_counts) fields >> tick_count;
    if (!CPU_ISSET(core_index, &cores)) continue;
    total_tick_count += std::reduce(tick_counts.begin(), tick_counts.end());
    for (const size_t column : kIdleColumns) idle_tick_count += tick_counts.at(column);
  }
  const int64_t idle_difference = idle_tick_count - std::exchange(idle_tick_count_, idle_tick_count);
  const int64_t total_difference = total_tick_count - std::exchange(total_tick_count_, total_tick_count);
  return total_difference > 0 ? static_cast<double>(idle_difference) / static_cast<double>(total_difference) : 0;
}

}  // namespace viewcast
