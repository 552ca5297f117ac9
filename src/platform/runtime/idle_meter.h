// Measures how much CPU time is unused on the cores that the process may run on.
#pragma once

#include <sched.h>

#include <cstdint>
#include <istream>

namespace viewcast {

class IdleMeter {
 public:
  // The idle share since the previous call. Time that a hypervisor took counts as idle, because less work on this
  // machine would not bring it back. The result is 0 if /proc/stat is hidden from the process.
  double measure_idle_share();
  // The same for `statistics` in the format of /proc/stat.
  double measure_idle_share(std::istream& statistics, const cpu_set_t& cores);

 private:
  int64_t idle_tick_count_ = 0;
  int64_t total_tick_count_ = 0;
};

}  // namespace viewcast
