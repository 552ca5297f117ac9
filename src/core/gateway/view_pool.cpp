#include "core/gateway/view_pool.h"

#include <algorithm>
#include <cmath>

#include "core/gateway/guest_bids.h"

namespace viewcast {
namespace {

constexpr float kWeightScale = 1 << 20;
// A range that the ids of sessions and browsers do not reach in practice. A collision only shares a blank cost.
constexpr uint32_t kFirstBidId = 0x7000'0000;
constexpr uint32_t kBidIdCount = 1 << 24;

}  // namespace

void ViewPool::apply_view(const ViewDemand& view, bool is_guest, int sign) {
  const auto [entry, is_new] = bids_.try_emplace({is_guest, view.accepts_partial_frames, view.deadline});
  Bid& bid = entry->second;
  if (is_new) bid.id = PeerId{kFirstBidId + (created_bid_count_++ % kBidIdCount)};
  for (const auto& [demands, sums] : {std::pair{&view.streams, &bid.ranked}, {&view.predicted, &bid.predicted}}) {
    for (const StreamDemand& demand : *demands) {
      Sum& sum = (*sums)[demand.stream];
      sum.weight += sign * std::llround(demand.weight * kWeightScale);
      sum.view_counts.at(std::min<size_t>(demand.layer_limit, kMaxLayerCount)) += sign;
      if (std::ranges::count(sum.view_counts, 0) == std::ssize(sum.view_counts)) sums->erase(demand.stream);
    }
  }
  if (bid.ranked.empty() && bid.predicted.empty()) bids_.erase(entry);
}

void ViewPool::append_bids(std::vector<ViewDemand>& bids) const {
  const auto list_demands = [](const SumMap& sums) {
    std::vector<StreamDemand> demands;
    for (const auto& [stream, sum] : sums) {
      uint8_t layer_limit = kMaxLayerCount;
      while (sum.view_counts.at(layer_limit) == 0) --layer_limit;
      demands.push_back({stream, static_cast<float>(sum.weight) / kWeightScale, layer_limit});
    }
    std::ranges::stable_sort(demands, std::greater(), &StreamDemand::weight);
    return demands;
  };
  for (const auto& [key, bid] : bids_) {
    const auto [is_guest, accepts_partial_frames, deadline] = key;
    bids.push_back({.streams = list_demands(bid.ranked),
                    .predicted = list_demands(bid.predicted),
                    .accepts_partial_frames = accepts_partial_frames,
                    .deadline = deadline,
                    .viewer = bid.id});
    if (is_guest) limit_shared_bid(bids.back());
  }
}

}  // namespace viewcast
