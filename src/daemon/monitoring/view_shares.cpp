#include "daemon/monitoring/view_shares.h"

#include <algorithm>
#include <map>

#include "core/forwarding/site_demand.h"

namespace viewcast {

float get_stream_share(const ViewerStatus& viewer, size_t index) {
  double total_weight = 0;
  for (size_t rank_index = 0; rank_index < viewer.streams.size(); ++rank_index)
    total_weight += get_rank_weight(rank_index);
  return static_cast<float>(get_rank_weight(index) / total_weight);
}

std::span<const LayerStatus> get_requested_layers(const ViewerStatus& viewer, size_t index) {
  const std::span layers = viewer.streams[index].layers;
  return index < viewer.layer_limits.size() ? layers.first(std::min<size_t>(viewer.layer_limits[index], layers.size()))
                                            : layers;
}

float sum_utilities(std::span<const LayerStatus> layers) {
  float sum = 0;
  for (const LayerStatus& layer : layers) sum += std::clamp(layer.descriptor.utility, 0.0F, 1.0F);
  return sum;
}

float get_granted_quality(const ViewerStatus& viewer) {
  float quality = 0;
  for (size_t index = 0; index < viewer.streams.size(); ++index) {
    const StreamStatus& stream = viewer.streams[index];
    if (is_refusal(stream.state)) continue;
    if (std::ranges::count(viewer.unsynchronized_streams, stream.stream, &StreamStatus::stream) > 0) continue;
    const auto layers = get_requested_layers(viewer, index);
    size_t layer_count = 1;
    while (layer_count < layers.size() && layers[layer_count].state == StreamState::kFlowing) ++layer_count;
    quality += get_stream_share(viewer, index) * (layers.empty() ? 1 : sum_utilities(layers.first(layer_count)));
  }
  return quality;
}

std::vector<Audience> list_audiences(const GatewayStatus& gateway) {
  std::map<std::string, uint32_t> spectator_counts;  // By "edge SITE/INDEX", with those of the edges below.
  std::map<std::string, std::string> parent_names;
  for (const EdgeLoad& edge : gateway.edges) parent_names["edge " + edge.name] = edge.parent_name;
  for (const EdgeLoad& edge : gateway.edges) {
    std::string name = "edge " + edge.name;
    for (size_t depth = 0; depth < kMaxEdgeDepth && parent_names.contains(name); ++depth) {
      spectator_counts[name] += edge.viewer_count;
      name = parent_names.at(name);
    }
  }
  std::vector<Audience> audiences;
  for (const EdgeLoad& edge : gateway.edges) {
    const uint32_t spectator_count = spectator_counts.at("edge " + edge.name);
    if (!edge.streams || edge.streams->empty() || spectator_count == 0) continue;
    Audience& audience =
        audiences.emplace_back(Audience{.viewer = {.viewer_name = "audience of edge " + edge.name, .is_outside = true},
                                        .spectator_count = spectator_count});
    for (const AudienceStream& stream : *edge.streams) {
      audience.viewer.streams.push_back(stream.status);
      audience.stream_shares.push_back(stream.share);
    }
  }
  return audiences;
}

ProblemCost measure_cost(const std::vector<const GatewayStatus*>& gateways, const StreamFilter& is_lost) {
  ProblemCost cost;
  for (const GatewayStatus* gateway : gateways) {
    for (const ViewerStatus& viewer : gateway->viewers) {
      float lost_share = 0;
      for (size_t index = 0; !viewer.is_paused && index < viewer.streams.size(); ++index) {
        if (is_lost(*gateway, viewer, viewer.streams[index].stream)) lost_share += get_stream_share(viewer, index);
      }
      if (lost_share > 0) cost.add_viewer(gateway->site_name, lost_share);
    }
    for (const auto& [viewer, shares, spectator_count] : list_audiences(*gateway)) {
      float lost_share = 0;
      for (size_t index = 0; index < shares.size(); ++index) {
        if (is_lost(*gateway, viewer, viewer.streams[index].stream)) lost_share += shares[index];
      }
      if (lost_share > 0) cost.add_viewer(gateway->site_name, lost_share, spectator_count);
    }
  }
  return cost;
}

}  // namespace viewcast
