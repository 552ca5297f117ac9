// Updates link and uplink capacities from the delay model, while no queue overflows.
//
// Each link proposes its own best capacity, and the uplink proposes one capacity for all paths; whichever explains more
// of the error is applied. While the current estimates fit as well as they usually do, most searches are skipped.
// Many paths are fitted in groups, one group in each turn, and only the group with the most samples fits the uplink.
#pragma once

#include <deque>

#include "core/capacity/path.h"

namespace viewcast {

// For a path that has not been measured: the lower quartile of those that have.
BitRate get_prior_capacity(const Uplink& uplink);

class CapacityFitter {
 public:
  // Call them after new samples were added. Most calls return at once.
  void fit_remote_paths(TimePoint now, Uplink& uplink);
  static void fit_local_path(TimePoint now, Path& path);

 private:
  struct PathGroup {
    Duration window_length{};
    bool includes_uplink = false;  // Whether the uplink is fitted to these paths too.
    std::vector<PeerId> peers;
  };

  void start_round(TimePoint now, Uplink& uplink);
  void enqueue_groups(TimePoint now, const Uplink& uplink, Duration window_length);

  std::deque<PathGroup> pending_groups_;  // Of the current round.
  TimePoint group_fit_time_ = kDistantPast;
  TimePoint short_fit_time_ = kDistantPast;
  TimePoint long_fit_time_ = kDistantPast;
};

}  // namespace viewcast
