#include "daemon/monitoring/watchers.h"

#include <algorithm>

namespace viewcast {
namespace {

std::vector<uint16_t> list_watched_cameras(const ViewerStatus& viewer, SiteId source) {
  if (viewer.is_paused) return {};  // It is sent no frames, but still its tracks.
  std::vector<uint16_t> indexes;
  for (const StreamStatus& entry : viewer.streams) {
    if (entry.stream.site == source && !is_refusal(entry.state)) indexes.push_back(entry.stream.camera_index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

std::vector<uint16_t> list_watched_cameras(const EdgeReceiverStatus& edge, SiteId source) {
  std::vector<uint16_t> indexes;
  for (const TrackId track : edge.tracks) {
    if (track.site == source && track.layer == 0) indexes.push_back(track.camera_index);
  }
  return indexes;
}

}  // namespace

std::vector<Watcher> list_watchers(const SpaceStatus& status) {
  const SiteId source = make_site_id(status.gateway.site_name);
  std::vector<Watcher> watchers;
  for (const GatewayStatus* gateway : status.list_gateways()) {
    const auto add_watcher = [&](const auto& receiver, const std::string& name, bool is_outside,
                                 std::optional<SocketAddress> address) {
      Watcher watcher{gateway->site_name, name, is_outside, list_watched_cameras(receiver, source)};
      watcher.address = address;
      const bool is_in_studio = gateway == &status.gateway && !is_outside;
      for (const DataTrackId& track : receiver.data_tracks) {
        if (track.site == source && (is_in_studio || !status.gateway.is_off_air))
          watcher.track_names.push_back(track.name);
      }
      if (!watcher.camera_indexes.empty() || !watcher.track_names.empty()) watchers.push_back(std::move(watcher));
    };
    for (const ViewerStatus& viewer : gateway->viewers)
      add_watcher(viewer, viewer.viewer_name, viewer.is_outside, viewer.address);
    for (const EdgeReceiverStatus& edge : gateway->edge_receivers)
      add_watcher(edge, "audience of edge " + edge.name, /*is_outside=*/true, std::nullopt);
  }
  return watchers;
}

std::vector<std::string> list_unreported_sites(const SpaceStatus& status) {
  std::vector<std::string> names;
  for (const SiteStatus& site : status.gateway.sites) {
    if (status.find_gateway(site.site_name) == nullptr) names.push_back(site.site_name);
  }
  // A gateway that has lost its sibling may be active too, with viewers that no report lists.
  for (const GatewayStatus* gateway : status.list_gateways()) {
    if (!std::ranges::all_of(gateway->siblings, &SiblingStatus::is_alive)) names.push_back(gateway->site_name);
  }
  std::ranges::sort(names);
  return names;
}

bool is_camera_sent_out(const GatewayStatus& gateway, const CameraStatus& camera) {
  const StreamId stream{make_site_id(gateway.site_name), camera.camera_index};
  const auto has_child = [&](const TreeNodeStatus& node) {
    return node.track.get_stream() == stream && !node.children.empty();
  };
  const auto is_watcher = [&](const auto& receiver) {
    return std::ranges::count(list_watched_cameras(receiver, stream.site), stream.camera_index) > 0;
  };
  const auto is_outside_watcher = [&](const ViewerStatus& viewer) { return viewer.is_outside && is_watcher(viewer); };
  return !camera.is_off_air && camera.is_publishing &&
         (std::ranges::any_of(gateway.tree_nodes, has_child) ||
          std::ranges::any_of(gateway.edge_receivers, is_watcher) ||
          std::ranges::any_of(gateway.viewers, is_outside_watcher));
}

}  // namespace viewcast
