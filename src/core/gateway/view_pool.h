// The summed demand of many viewers. Adding or removing a view takes time in proportion to that view.
//
// Viewers share a bid if they have the same deadline and accept the same frames. Guests have bids of their own, which
// limit_shared_bid scales down.
#pragma once

#include <map>

#include "core/forest/forest_types.h"

namespace viewcast {

class ViewPool {
 public:
  void add_view(const ViewDemand& view, bool is_guest) { apply_view(view, is_guest, 1); }
  // The arguments must be those of an earlier add_view.
  void remove_view(const ViewDemand& view, bool is_guest) { apply_view(view, is_guest, -1); }
  void append_bids(std::vector<ViewDemand>& bids) const;

 private:
  struct Sum {
    int64_t weight = 0;  // In fixed point, so that removing a view leaves no residue.
    std::array<int64_t, kMaxLayerCount + 1> view_counts{};  // By layer limit.
  };
  using SumMap = std::map<StreamId, Sum>;
  struct Bid {
    PeerId id = PeerId::kNone;  // For the Forest.
    SumMap ranked;
    SumMap predicted;
  };
  using BidKey = std::tuple<bool, bool, Duration>;  // is_guest, accepts_partial_frames and deadline.

  void apply_view(const ViewDemand& view, bool is_guest, int sign);

  std::map<BidKey, Bid> bids_;
  uint32_t created_bid_count_ = 0;
};

}  // namespace viewcast
