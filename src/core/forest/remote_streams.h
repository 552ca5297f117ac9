// How the remote streams of one view stand in the auction.
#pragma once

#include "core/forest/site_state.h"

namespace viewcast {

enum class GrantState : uint8_t { kGranted, kJoining, kRefused };

struct RemoteStream {
  StreamId stream;
  float weight = 0;
  GrantState state = GrantState::kJoining;
  bool is_flowing = false;
  bool is_refused_by_downlink = false;  // By that of this site.
  float min_bid = 0;                    // If it is refused: the lowest bid that would have sufficed.
};

struct RemoteView {
  PeerId viewer = PeerId::kNone;
  bool has_local_stream = false;
  std::vector<RemoteStream> streams;  // Those that compete for capacity, in rank order.
};

// Whether `stream` is remote, and some bid could obtain it.
bool competes_for_capacity(const SiteState& site, StreamId stream);
// The remote stream without which the viewer has none: the only one granted, or else the best one not yet refused, or
// else the cheapest. With two granted streams there is none, unless is_second_grant_ignored.
std::optional<StreamId> find_essential_stream(const RemoteView& view, bool is_second_grant_ignored = false);
// Adds the nodes of the streams' layers 0 to `site`.
RemoteView describe_remote_view(SiteState& site, const ViewDemand& view);

}  // namespace viewcast
