#include "core/forest/site_state.h"

namespace viewcast {

TreeNode& SiteState::get_or_add_node(TrackId track) {
  const auto [entry, is_new] = nodes.try_emplace(track);
  TreeNode& node = entry->second;
  node.track = track;
  if (is_new) describe_node(node);
  return node;
}

void SiteState::describe_node(TreeNode& node) const {
  const std::span layers = catalog.get_layers(node.track.get_stream());
  const bool is_described = node.track.layer < layers.size();
  // A subscription lingers after the camera's omission has withdrawn its layer.
  node.descriptor = is_described ? layers[node.track.layer]
                                 : TrackDescriptor{.period = config.frame_period, .is_intermittent = !layers.empty()};
  BitRate stream_rate;
  for (const TrackDescriptor& layer : layers) stream_rate += layer.rate;
  node.rate_share = is_described ? static_cast<float>(node.descriptor.rate / stream_rate) : 1;
}

const TreeNode* SiteState::find_node(TrackId track) const {
  const auto entry = nodes.find(track);
  return entry == nodes.end() ? nullptr : &entry->second;
}

const Neighbor* SiteState::find_neighbor(SiteId site) const {
  const auto entry = neighbors.find(site);
  return entry == neighbors.end() ? nullptr : &entry->second;
}

}  // namespace viewcast
