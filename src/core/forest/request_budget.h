// Limits the requests that no view change waits for: further attempts to join, standing requests and moves.
//
// Control packets leave ahead of frames. Without a limit, a thin uplink collapses: requests displace frames, children
// take the missing frames for failed parents, and their searches cause more requests.
#pragma once

#include <algorithm>

#include "core/base/leaky_bucket.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

class RequestBudget {
 public:
  [[nodiscard]] bool is_available(TimePoint now) const { return bucket_.get_backlog(now) < kBurstTime; }
  void charge_request(TimePoint now, BitRate uplink_capacity) {
    // The debt is bounded, so that a storm of first attempts delays the others only briefly.
    if (bucket_.get_backlog(now) < 2 * kBurstTime)
      bucket_.add_cost(now,
                       std::max(uplink_capacity * kUplinkShare, kMinTrackRate).get_transfer_time(kRequestWireSize));
  }

 private:
  static constexpr double kUplinkShare = 0.02;
  static constexpr double kRequestWireSize = 300;  // A request and its release; the answers are about as large.
  static constexpr Duration kBurstTime = 500ms;

  LeakyBucket bucket_;
};

}  // namespace viewcast
