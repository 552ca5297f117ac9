#include "daemon/monitoring/site_usage.h"

namespace viewcast {

SiteUsage::SiteUsage(const GatewayStatus& gateway) {
  for (const TreeNodeStatus& node : gateway.tree_nodes) {
    if (node.state != StreamState::kFlowing) continue;
    track_rates_[node.track] = node.rate;
    if (node.parent != SiteId::kNone) downlink_rate_ += node.rate;
    for (const SiteId child : node.children) {
      uplink_rate_ += node.rate;
      link_rates_[child] += node.rate;
    }
  }
  for (const ViewerStatus& viewer : gateway.viewers) {
    if (viewer.is_outside) uplink_rate_ += get_last_hop_rate(viewer);
  }
  for (const EdgeReceiverStatus& edge : gateway.edge_receivers) {
    for (const TrackId track : edge.tracks) {
      if (edge.uses_uplink && track_rates_.contains(track)) uplink_rate_ += track_rates_.at(track);
    }
  }
}

BitRate SiteUsage::get_link_rate(SiteId child) const {
  return link_rates_.contains(child) ? link_rates_.at(child) : BitRate();
}

BitRate SiteUsage::get_last_hop_rate(const ViewerStatus& viewer) const {
  BitRate rate;
  for (const StreamStatus& stream : viewer.streams) {
    if (viewer.is_paused || stream.state != StreamState::kFlowing) continue;
    TrackId track = make_track_id(stream.stream, 0);
    for (const LayerStatus& layer : stream.layers) {
      if (layer.state != StreamState::kFlowing || !track_rates_.contains(track)) break;
      rate += track_rates_.at(track);
      ++track.layer;
    }
  }
  return rate;
}

}  // namespace viewcast
