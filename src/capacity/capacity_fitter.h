// Updates link and uplink capacities from the delay model, while no queue overflows.
//
// A short window reacts to large changes, and a long one refines. Each link proposes its own best capacity, and the
// uplink proposes one capacity for all paths; whichever explains more of the error is applied.
#pragma once

#include "capacity/uplink.h"

namespace viewcast {

inline constexpr Duration kFitInterval = 100ms;

class CapacityFitter {
 public:
  // Does nothing more often than every kFitInterval.
  void fit_remote_paths(TimePoint now, Uplink& uplink);
  static void fit_local_path(TimePoint now, Path& path);

 private:
  TimePoint short_fit_time_ = kDistantPast;
  TimePoint long_fit_time_ = kDistantPast;
};

}  // namespace viewcast
