#include "core/forwarding/standby_copies.h"

namespace viewcast {
namespace {

// Two shorter round trips, the election timeout and two periods fit the 500 ms of a view change.
constexpr Duration kMinRoundTripTime = 150ms;
// Above the value of one viewer's second rank.
constexpr float kMinPriority = 0.75F;
constexpr double kUplinkShare = 0.02;
constexpr Duration kBurstTime = 4s;

}  // namespace

void StandbyCopies::start_edge(TimePoint now, TrackId track, const ChildEdge& edge) {
  std::erase_if(joins_, [&](const auto& entry) { return now > entry.second.start_time + context_.config.deadline; });
  const PeerId peer = neighbors_.get_link_peer(edge.child);
  // No frame of an inter-coded track is of use without its predecessors.
  if (edge.is_continuation || edge.is_speculative || edge.priority < kMinPriority || track.layer > 0 ||
      peer == PeerId::kNone || context_.get_descriptor(track).is_inter_coded ||
      context_.transport.get_path_status(peer).round_trip_time < kMinRoundTripTime)
    return;
  joins_[{track, edge.child}] = {.start_time = now, .standby = find_standby(edge.child)};
}

PeerId StandbyCopies::take_recipient(TimePoint now, const Frame& frame, SiteId child) {
  const FrameInfo& info = frame.get_info();
  const auto entry = joins_.find({info.track, child});
  if (entry == joins_.end() || budget_.get_backlog(now) > kBurstTime) return PeerId::kNone;
  const auto [start_time, standby] = entry->second;
  // The newest frame that this gateway had when the edge started, and the next one.
  if (std::chrono::abs(frame.get_last_write_time() - start_time) >= context_.get_descriptor(info.track).period ||
      !context_.peers.contains(standby))
    return PeerId::kNone;
  budget_.add_cost(now, (context_.config.uplink_capacity * kUplinkShare).get_transfer_time(info.size));
  return standby;
}

// Of several standbys, the one with the lowest index takes over.
PeerId StandbyCopies::find_standby(SiteId site) const {
  PeerId standby = PeerId::kNone;
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.site != site || entry.kind != PeerKind::kRemoteGateway || neighbors_.is_gateway_active(peer)) continue;
    if (standby == PeerId::kNone || entry.identity.index < context_.peers.at(standby).identity.index) standby = peer;
  }
  return standby;
}

}  // namespace viewcast
