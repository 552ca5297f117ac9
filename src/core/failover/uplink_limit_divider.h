// Divides GatewayConfig::uplink_limit between active gateways that cannot reach each other.
//
// A gateway cannot tell a crashed sibling from one that still sends. But every other site follows one gateway at a
// time, and tells the others so. Each gateway therefore takes the share of the limit that equals its share of the other
// sites, and these shares sum to at most 1. All sites follow the survivor of a crash, which thus has the whole limit.
//
// A site that this gateway does not reach may follow the sibling, so its share stays unused. The exception is a site
// with which no gateway had a session when the siblings last reached each other: it counts as down.
//
// Siblings that were apart from the start may each serve sites that the other has never met. Until they have been in
// contact, every configured peer therefore counts as a site.
#pragma once

#include <optional>
#include <set>

#include "core/failover/election.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

class UplinkLimitDivider {
 public:
  UplinkLimitDivider(GatewayContext& context, const NeighborTable& neighbors, Election& election)
      : context_(context), neighbors_(neighbors), election_(election) {}

  void advance(TimePoint now);
  // Gives the Transport the configured rates, with this gateway's share of the limit.
  void apply_rates(TimePoint now);

 private:
  static constexpr Duration kPollInterval = 100ms;
  // Running sites have connected by then.
  static constexpr Duration kMinContactDuration = 3s;

  void record_down_sites();
  [[nodiscard]] double compute_share(TimePoint now) const;

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  Election& election_;
  std::set<SiteId> down_sites_;
  Duration contact_duration_{};  // In which all siblings responded.
  double share_ = 1;
  IntervalTimer poll_timer_{kPollInterval};
};

}  // namespace viewcast
