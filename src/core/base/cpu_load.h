#pragma once

namespace viewcast {

// The load of an event loop during one interval. Each member is a share of that interval.
struct CpuLoad {
  double busy_share = 0;   // The loop ran, or waited for a core.
  double queue_share = 0;  // It waited for a core.
  // The cores that it may use were idle. The default is that of a loop with a core of its own.
  double core_idle_share = 1 - busy_share;
};

}  // namespace viewcast
