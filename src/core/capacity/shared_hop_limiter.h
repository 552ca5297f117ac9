// Divides a link that several kLocal paths overflow together, such as the uplink of a switch.
//
// The estimator of one path cannot explain the losses that another path's bursts cause. So the trains of all lossy
// paths are merged, and fitted as the traffic of one bottleneck. If they fit, each of those paths is limited to an
// equal share of its rate. Only frames can test a larger share, so the limits rise again after a pause, until loss
// returns or they exceed the paths' own estimates. See journal/bugs/bug-shared-last-hop-never-refused.md.
//
// Behind a long queue, each path measures its own share, but the other paths look like responsive traffic to it.
// Competing with them would keep the queue full, so that is suspended once the queue exceeds the deadline.
//
// In a queue that others keep, a path can measure less than one stream. Its viewer is then refused, and neither probes
// nor the tests that need frames can correct the estimate. So a path without frames competes with such a queue.
#pragma once

#include <map>

#include "core/capacity/path.h"

namespace viewcast {

class SharedHopLimiter {
 public:
  void set_deadline(Duration deadline) { deadline_ = deadline; }
  void update_limits(TimePoint now, std::span<Path* const> local_paths);
  void remove_path(const Path& path) { limits_.erase(path.peer); }

 private:
  struct Limit {
    BitRate rate;
    TimePoint overflow_time;  // Equal for the paths of one link.
  };

  // Returns false, and changes nothing, unless the losses of `paths` fit one bottleneck.
  bool divide_link(TimePoint now, TimePoint start_time, std::span<Path* const> paths);
  void detect_shared_queue(TimePoint now, std::span<Path* const> local_paths) const;
  void detect_other_traffic(TimePoint now, Path& path) const;
  void raise_limit(TimePoint now, Path& path);

  std::map<PeerId, Limit> limits_;
  Duration deadline_ = Duration::max();
  TimePoint update_time_ = kDistantPast;
  TimePoint overflow_time_ = kDistantPast;  // Earlier trains are no evidence any more.
};

}  // namespace viewcast
