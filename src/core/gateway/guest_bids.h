// Limits what a guest gains by opening many sessions. Each session bids for its streams as a viewer of its own. Beyond
// kMaxSeparateViewCount sessions of one guest, a bid for a stream merges into that guest's first bid for it.
#pragma once

#include <map>

#include "core/forest/forest_types.h"

namespace viewcast {

class GuestBids {
 public:
  static constexpr size_t kMaxSeparateViewCount = 4;

  // Call it after each view that is appended to `views`, with the identity of its viewer.
  void merge_last_view(const Identity& identity, std::vector<ViewDemand>& views);

 private:
  struct Bid {
    size_t view_index;
    size_t demand_index;
  };
  struct Guest {
    size_t view_count = 0;
    std::map<StreamId, Bid> ranked_bids;
    std::map<StreamId, Bid> predicted_bids;
  };

  std::map<Identity, Guest> guests_;
};

// Scales a bid that many spectators share, so that its highest weight is at most that of kMaxSeparateViewCount viewers'
// first rank, and no predicted stream's exceeds that of one.
void limit_shared_bid(ViewDemand& bid);

}  // namespace viewcast
