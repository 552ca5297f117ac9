#include "core/forest/source_routing/frame_route.h"

#include <algorithm>

#include "core/forest/source_routing/queue_model.h"
#include "core/wire/compact_codec.h"

namespace viewcast {

std::vector<ChildEdge> split_route(std::span<const RouteHop> route) {
  std::vector<ChildEdge> edges;
  while (!route.empty()) {
    const RouteHop& hop = route.front();
    const std::span descendants = route.subspan(1, std::min<size_t>(hop.descendant_count, route.size() - 1));
    MessageWriter writer;
    if (!descendants.empty()) writer.write(std::vector(descendants.begin(), descendants.end()));
    edges.push_back({.child = hop.site,
                     .priority = hop.value.get_value(),
                     .deadline_delay = hop.deadline_ms * 1ms,
                     .target_delay = hop.target_ms * 1ms,
                     .is_speculative = hop.is_speculative || hop.value.get_value() < kMaxEdgeValue,
                     .preferred_delay = hop.target_ms * 1ms,
                     .route = writer.take_bytes()});
    route = route.subspan(1 + descendants.size());
  }
  return edges;
}

// Bytes after the list are fields of a later version.
std::vector<RouteHop> decode_route(ByteSpan bytes) {
  std::vector<RouteHop> route;
  MessageReader reader(bytes);
  reader.read(route);
  const auto is_repeated = [&](const RouteHop& hop) {
    return std::ranges::count(route, hop.site, &RouteHop::site) > 1;
  };
  if (!reader.is_valid() || route.size() >= kMaxRoutedSiteCount || std::ranges::any_of(route, is_repeated)) return {};
  return route;
}

}  // namespace viewcast
