#include "core/forest/remote_streams.h"

namespace viewcast {
namespace {

bool is_obtainable(const TreeNode& node) {
  return !is_refusal(node.reported_status.state) ||
         (node.reported_status.state == StreamState::kNoBandwidth && node.search.min_bid < kInfiniteCost);
}

// The layer that decides whether the viewer gets frames of `stream`: layer 0, unless the viewer needs whole frames and
// a higher bid could obtain an upper layer that is not granted.
const TreeNode& get_limiting_node(SiteState& site, const ViewDemand& view, StreamId stream) {
  const TreeNode& base = site.get_or_add_node(make_track_id(stream, 0));
  if (view.accepts_partial_frames || !base.subscription.is_granted()) return base;
  for (size_t layer = 1; layer < site.catalog.get_layers(stream).size(); ++layer) {
    const TreeNode* node = site.find_node(make_track_id(stream, static_cast<uint8_t>(layer)));
    if (node != nullptr && !node->subscription.is_granted() && is_obtainable(*node)) return *node;
  }
  return base;
}

}  // namespace

bool competes_for_capacity(const SiteState& site, StreamId stream) {
  if (stream.site == site.config.site) return false;
  const TreeNode* node = site.find_node(make_track_id(stream, 0));
  return node == nullptr || is_obtainable(*node);
}

std::optional<StreamId> find_essential_stream(const RemoteView& view, bool is_second_grant_ignored) {
  if (view.streams.empty() ||
      (!is_second_grant_ignored && std::ranges::count(view.streams, GrantState::kGranted, &RemoteStream::state) > 1))
    return std::nullopt;
  return std::ranges::min(
             view.streams, {},
             [](const RemoteStream& stream) { return std::pair(stream.state, stream.min_bid - stream.weight); })
      .stream;
}

RemoteView describe_remote_view(SiteState& site, const ViewDemand& view) {
  RemoteView result{.viewer = view.viewer};
  for (const StreamDemand& demand : view.streams) {
    result.has_local_stream |= demand.stream.site == site.config.site;
    if (!competes_for_capacity(site, demand.stream)) continue;
    const TreeNode& node = get_limiting_node(site, view, demand.stream);
    GrantState state = node.subscription.is_granted() ? GrantState::kGranted : GrantState::kJoining;
    if (is_refusal(node.reported_status.state)) state = GrantState::kRefused;
    const RefusalDetail& detail = node.reported_status.detail;
    const bool is_at_downlink = detail.cause == RefusalCause::kDownlinkFull && detail.site == site.config.site;
    result.streams.push_back({.stream = demand.stream,
                              .weight = demand.weight,
                              .state = state,
                              .is_flowing = node.reported_status.state == StreamState::kFlowing,
                              .is_refused_by_downlink = state == GrantState::kRefused && is_at_downlink,
                              .min_bid = state == GrantState::kRefused ? node.search.min_bid : 0});
  }
  return result;
}

}  // namespace viewcast
