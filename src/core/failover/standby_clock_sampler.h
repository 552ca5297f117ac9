// Keeps a standby's clock offsets to other sites as accurate as those of the active gateway.
//
// An offset is accurate once a packet in each direction has met no queue. The active gateway's frames give it thousands
// of samples a second, but the few heartbeats of a standby may all wait behind frames on a full uplink. After a
// takeover its first frames would then carry an error bound that does not fit the sync window. So the standby pings the
// sites whose bound is worse than the replicated one, at ever different phases of the frame period.
#pragma once

#include <span>

#include "core/base/leaky_bucket.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

class StandbyClockSampler {
 public:
  StandbyClockSampler(GatewayContext& context, const NeighborTable& neighbors);

  void advance(TimePoint now, std::span<const ReplicatedPath> paths);
  // Whether the site's active gateway has a session with an accurate offset.
  [[nodiscard]] bool is_path_ready(const ReplicatedPath& path) const;

 private:
  GatewayContext& context_;
  const NeighborTable& neighbors_;
  IntervalTimer ping_timer_;
  LeakyBucket budget_;
  size_t next_path_index_ = 0;
};

}  // namespace viewcast
