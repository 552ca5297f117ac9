#pragma once

#include <string>

#include "core/last_hop/last_hop.h"
#include "core/wire/edge_messages.h"

namespace viewcast {

enum class EdgeState : uint8_t {
  kNoParent,  // Viewers are told that every stream is unreachable.
  kServing,
  kDraining,  // It still serves, and asks its native viewers and child edges to move.
  kStopped,
};

struct EdgeStatus {
  EdgeState state = EdgeState::kNoParent;
  std::string parent_name;          // Such as "gateway hub/0" or "edge eu/1". Empty without a parent.
  std::string origin_site_name;     // Of the gateway at the root of the tree. Empty without a parent.
  std::string parent_error;         // Why there is no parent, as a sentence with the remedy. Empty with one.
  uint8_t depth = 0;                // 1 under a gateway, and 0 without a parent.
  size_t standby_parent_count = 0;  // The other parents that could serve this edge now.
  uint64_t parent_change_count = 0;
  size_t child_count = 0;  // Of the edges that this one feeds.
  size_t requested_track_count = 0;
  size_t refused_track_count = 0;
  uint64_t received_frame_count = 0;  // This and received_size are totals since the start.
  uint64_t received_size = 0;
  uint64_t rejected_input_count = 0;  // Unauthorized peers, messages and frames, and malformed messages.
  LastHopStatistics native_viewers;
  std::vector<EdgeId> live_edges;  // The other edges that have just sent a packet, and do not drain.
};

}  // namespace viewcast
