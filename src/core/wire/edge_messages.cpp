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

bool is_valid_audience_stream(const AudienceStream& stream) {
  return stream.share >= 0 && stream.share <= 1 && stream.status.layers.size() <= kMaxLayerCount;
}

bool is_valid_load(const EdgeLoad& load) {
  if (load.streams &&
      (load.streams->size() > kMaxRankingLength || !std::ranges::all_of(*load.streams, is_valid_audience_stream))) {
    return false;
  }
  const std::string_view parent_member = std::string_view(load.parent_name).substr(load.parent_name.find(' ') + 1);
  const bool has_parent_role = load.parent_name.starts_with("gateway ") || load.parent_name.starts_with("edge ");
  return parse_stream_name(load.name) && has_parent_role && parse_stream_name(parent_member) && load.busy_share >= 0 &&
         load.busy_share <= 1;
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

std::optional<EdgeLoads> parse_edge_loads(ByteSpan bytes) {
  std::optional<EdgeLoads> loads = decode_message<EdgeLoads>(bytes);
  if (!loads || loads->edges.size() > EdgeLoads::kMaxEdgeCount || !std::ranges::all_of(loads->edges, is_valid_load))
    return std::nullopt;
  return loads;
}

}  // namespace viewcast
