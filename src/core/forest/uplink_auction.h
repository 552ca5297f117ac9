// The parent's side: which requested copies the uplink and each link carry, and what further ones would displace.
//
// Every update admits the requests by bid per bit, so a higher bid always displaces a lower one. One copy of each track
// counts with its upstream_bid, because the lower bids of the others may rely on it as their next parent. At the
// source, that copy has at least the pooled bid.
//
// Copies that serve only edges come last, and get what the routed copies for viewers leave too.
#pragma once

#include "core/forest/pooled_bids.h"

namespace viewcast {

class UplinkAuction {
 public:
  explicit UplinkAuction(SiteState& site) : site_(site) {}

  // Decides every ChildRequest.
  void admit_requests(TimePoint now);
  // Call it in the same update as admit_requests.
  [[nodiscard]] Quote make_quote(SiteId neighbor) const;

 private:
  struct Copy {
    const TreeNode* node = nullptr;
    ChildRequest* request = nullptr;
    Neighbor* neighbor = nullptr;
  };
  // The spare capacity and the admitted copies of one resource, by rising density of their bids and their values.
  struct Supplies {
    std::vector<Supply> by_bid;
    std::vector<Supply> by_value;
  };

  void collect_claims(TreeNode& node, Budget* uplink_budget);
  void raise_first_copy(const TreeNode& node, std::span<Claim> claims);
  void admit_yielding_claims(std::span<Claim> claims, Budget& uplink_budget);
  void apply_result(TimePoint now, const Claim& claim);
  void collect_supplies();
  [[nodiscard]] float get_answer_cost(const Claim& claim) const;

  SiteState& site_;
  PooledBids pooled_bids_;
  std::vector<Copy> copies_;
  std::vector<Claim> claims_;
  Supplies uplink_supplies_;
  std::map<SiteId, Supplies> link_supplies_;
  std::map<SiteId, Budget*> link_budgets_;  // Of the neighbours with a request.
  BitRate speculative_rate_;
};

}  // namespace viewcast
