// The state of the site's uplink, shared by the parts of the CapacityController.
#pragma once

#include <vector>

#include "capacity/path.h"

namespace viewcast {

struct Uplink {
  BitRate configured_capacity;
  Bottleneck bottleneck;
  VirtualQueue burst_queue;  // Spreads a burst, which would otherwise leave at the speed of the network interface.
  UplinkLog log;
  std::vector<Path*> paths;  // The kRemote paths, in the order in which they were added.
  // As in Path.
  TimePoint evidence_time = kDistantPast;
  TimePoint confirmed_time = kDistantPast;
  bool is_probe_requested = false;
};

// Takes the operator's figure for a capacity that is within the measurement error of it.
void set_uplink_capacity(Uplink& uplink, BitRate capacity);
// Remembers the old value of a decrease, so that undo_link_decreases can restore it.
void set_link_capacity(TimePoint now, Path& path, BitRate capacity);
// The uplink has turned out to be the cause of the queues that were attributed to links at or after `time`.
void undo_link_decreases(Uplink& uplink, TimePoint time);
// For a path that has not been measured: the lower quartile of those that have.
BitRate get_prior_capacity(const Uplink& uplink);

}  // namespace viewcast
