#include "core/wire/edge_messages.h"

#include <algorithm>
#include <functional>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

bool is_valid_stream_demand(const EdgeStreamDemand& demand) {
  return !demand.weights.empty() && demand.weights.size() <= kMaxLayerCount &&
         std::ranges::all_of(demand.weights, [](float weight) { return weight > 0 && weight <= kMaxAudienceWeight; });
}

}  // namespace

std::optional<EdgeDemand> parse_edge_demand(ByteSpan bytes) {
  std::optional<EdgeDemand> demand = decode_message<EdgeDemand>(bytes);
  if (!demand || demand->deadline < 0us || demand->deadline > kMaxAudienceDeadline) return std::nullopt;
  const std::vector<EdgeStreamDemand>& streams = demand->streams;
  if (streams.size() > (demand->is_selected ? kMaxEdgeStreamCount : 0) ||
      !std::ranges::all_of(streams, is_valid_stream_demand) ||
      std::ranges::adjacent_find(streams, std::greater_equal(), &EdgeStreamDemand::stream) != streams.end()) {
    return std::nullopt;
  }
  return demand;
}

}  // namespace viewcast
