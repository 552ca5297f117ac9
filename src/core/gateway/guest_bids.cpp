#include "core/gateway/guest_bids.h"

#include <algorithm>
#include <utility>

namespace viewcast {

void GuestBids::merge_last_view(const Identity& identity, std::vector<ViewDemand>& views) {
  if (identity.limits == ViewerLimits{}) return;
  Guest& guest = guests_[identity];
  const bool is_separate = ++guest.view_count <= kMaxSeparateViewCount;
  for (const auto& [member, bids] :
       {std::pair{&ViewDemand::streams, &guest.ranked_bids}, {&ViewDemand::predicted, &guest.predicted_bids}}) {
    std::vector<StreamDemand>& demands = views.back().*member;
    for (const StreamDemand& demand : std::exchange(demands, {})) {
      const auto [entry, is_new] = bids->try_emplace(demand.stream, Bid{views.size() - 1, demands.size()});
      if (is_new || is_separate) {
        demands.push_back(demand);
        continue;
      }
      StreamDemand& first = (views[entry->second.view_index].*member)[entry->second.demand_index];
      first.weight = std::max(first.weight, demand.weight);
      first.layer_limit = std::max(first.layer_limit, demand.layer_limit);
    }
  }
}

void limit_shared_bid(ViewDemand& bid) {
  constexpr auto kMaxWeight = static_cast<float>(GuestBids::kMaxSeparateViewCount);
  float max_weight = kMaxWeight;
  for (const StreamDemand& demand : bid.streams) max_weight = std::max(max_weight, demand.weight);
  for (StreamDemand& demand : bid.streams) demand.weight *= kMaxWeight / max_weight;
  for (StreamDemand& demand : bid.predicted) demand.weight = std::min(demand.weight, 1.0F);
}

}  // namespace viewcast
