// What a stream or a layer is worth to a viewer, as a share of its whole view.
#pragma once

#include <functional>
#include <vector>

#include "core/gateway_context/gateway_status.h"
#include "daemon/monitoring/problem.h"

namespace viewcast {

inline bool is_viewing(const ViewerStatus& viewer) {
  return !viewer.is_paused && !viewer.streams.empty();
}

// The weight of viewer.streams[index]. The shares of a ranking sum to 1.
float get_stream_share(const ViewerStatus& viewer, size_t index);
// The layers of viewer.streams[index] that the viewer requests.
std::span<const LayerStatus> get_requested_layers(const ViewerStatus& viewer, size_t index);
float sum_utilities(std::span<const LayerStatus> layers);
// The quality that the viewer reports if it gets every frame that is not refused. An upper layer counts once it flows.
float get_granted_quality(const ViewerStatus& viewer);

// The spectators at and below one edge, as one outside viewer.
struct Audience {
  ViewerStatus viewer;
  std::vector<float> stream_shares;  // For each of viewer.streams.
  uint32_t spectator_count = 0;
};

// One for each edge below `gateway` that has spectators and EdgeLoad::streams.
std::vector<Audience> list_audiences(const GatewayStatus& gateway);

using StreamFilter =
    std::function<bool(const GatewayStatus& viewer_gateway, const ViewerStatus& viewer, StreamId stream)>;
// What the viewers and spectators of `gateways` lose without the streams that `is_lost` selects.
ProblemCost measure_cost(const std::vector<const GatewayStatus*>& gateways, const StreamFilter& is_lost);

}  // namespace viewcast
