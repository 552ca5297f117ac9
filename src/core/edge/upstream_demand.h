// What an edge requests from its parent: the union of its viewers' and its children's demands.
//
// A layer stays requested for kLingerTime after its last viewer, so that spectators who turn back and forth change
// nothing upstream. Of a stream that viewers only predict, or whose status they need, it requests layer 0.
#pragma once

#include <map>

#include "core/edge_feed/edge_feed.h"
#include "core/last_hop/last_hop_messages.h"

namespace viewcast {

class UpstreamDemand {
 public:
  static constexpr Duration kLingerTime = 2s;

  void add_viewer_demand(const AudienceDemand& change);
  void set_child_demand(StreamWeights weights);
  // Returns whether the result of get_streams has changed. A new layer changes it at once, and weights at intervals.
  bool update_streams(TimePoint now);

  // At most kMaxEdgeStreamCount, in ascending order. Those of the lowest weight are left out.
  [[nodiscard]] const std::vector<EdgeStreamDemand>& get_streams() const { return streams_; }
  [[nodiscard]] const AudienceDemand& get_viewer_demand() const { return viewers_; }
  [[nodiscard]] TimePoint get_update_time() const;

 private:
  [[nodiscard]] StreamWeights sum_weights(TimePoint now);

  AudienceDemand viewers_;
  StreamWeights children_;
  std::map<TrackId, TimePoint> request_times_;  // When each layer last had a viewer at this edge.
  std::vector<EdgeStreamDemand> streams_;
  bool has_new_input_ = false;
  TimePoint update_time_ = kDistantPast;
  TimePoint change_time_ = kDistantPast;
};

}  // namespace viewcast
