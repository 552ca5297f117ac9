// The points at which a policy departs from the plain auction, which is this class itself.
#pragma once

#include <memory>

#include "core/forest/forest_types.h"

namespace viewcast {

struct Candidate;
struct SiteState;
struct TreeNode;

class TreePolicy {
 public:
  virtual ~TreePolicy() = default;

  // The tracks that need a node even without a viewer or a child.
  [[nodiscard]] virtual std::vector<TrackId> list_planned_tracks() const { return {}; }
  // Called after the node's demand and surplus are computed.
  virtual void adjust_demand(TreeNode& /*node*/) {}
  // Called before a parent is chosen among `candidates`, for a join or a move.
  virtual void adjust_candidates(const TreeNode& /*node*/, std::vector<Candidate>& /*candidates*/) {}

  // For a policy with topics of its own. receive_message returns false if the message is malformed.
  virtual void exchange_state(TimePoint /*now*/) {}
  virtual bool receive_message(SiteId /*sender*/, Topic /*topic*/, ByteSpan /*message*/) { return true; }
  virtual void reset_neighbor(SiteId /*neighbor*/) {}
};

}  // namespace viewcast
