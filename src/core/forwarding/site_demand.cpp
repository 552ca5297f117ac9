#include "core/forwarding/site_demand.h"

#include <algorithm>
#include <functional>

namespace viewcast {

ViewDemand make_view_demand(const ViewRequest& request, std::span<const uint8_t> last_hop_limits) {
  ViewDemand view{.accepts_partial_frames = request.accepts_partial_frames, .deadline = request.deadline};
  for (size_t index = 0; index < request.ranking.size(); ++index) {
    const uint8_t limit = std::min(get_layer_limit(request, index),
                                   index < last_hop_limits.size() ? last_hop_limits[index] : kMaxLayerCount);
    (limit > 0 ? view.streams : view.predicted).push_back({request.ranking[index], get_rank_weight(index), limit});
  }
  if (!request.expected.empty() && view.predicted.empty()) {
    // A ranked stream keeps some weight, whatever is expected.
    for (StreamDemand& ranked : view.streams) ranked.weight = get_rank_weight(kMaxRankingLength - 1);
    for (const PredictedStream& expected : request.expected) {
      auto entry = std::ranges::find(view.streams, expected.stream, &StreamDemand::stream);
      if (entry == view.streams.end()) entry = view.streams.insert(entry, {.stream = expected.stream});
      entry->weight += std::clamp(expected.weight, 0.0F, 1.0F);
    }
    std::ranges::stable_sort(view.streams, std::greater(), &StreamDemand::weight);
  }
  for (size_t index = 0; index < request.retained.size(); ++index) {
    view.predicted.push_back({request.retained[index], get_rank_weight(index)});
  }
  for (const PredictedStream& predicted : request.predicted) {
    view.predicted.push_back({predicted.stream, std::clamp(predicted.weight, 0.0F, 1.0F)});
  }
  return view;
}

}  // namespace viewcast
