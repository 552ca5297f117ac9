// Refutes the causes that name a full or lossy line.
#include <fmt/core.h>

#include "lab/checker/refutations.h"

namespace viewcast::checker {
namespace {

using namespace scenario;

// A loss ratio that is estimated from nine lost packets has a standard error of a third.
constexpr double kLossMargin = 2;

// An estimate needs kEvidenceLifetime to follow a change of the network, and heavy loss looks like a full link.
bool is_estimate_uncertain(const ClaimTruth& truth) {
  return truth.has_recent_outage() || truth.has_recent_event<SetSite, SetLink, CrossTraffic, TcpTransfer>() ||
         truth.network.has_impaired_link(truth.window, kSilencingLossPercent);
}

}  // namespace

std::string refute_full(const ClaimTruth& truth, double mbps, std::optional<size_t> receiver) {
  if (is_estimate_uncertain(truth) || truth.may_be_full(mbps, receiver) || !truth.is_timely(mbps)) return "";
  return fmt::format("it has {:.1f} Mbps for a demand of at most {:.1f} Mbps", mbps,
                     truth.get_demand_mbps(receiver, mbps));
}

// A gateway counts a viewer as outside unless its round trips are those of a LAN.
std::string refute_outside_share(const ClaimTruth& truth) {
  const bool is_possible =
      truth.claim.viewer.last_hop || truth.claim.viewer.uses_access_line || truth.has_recent_outage();
  if (!is_possible) return "the viewer is on its gateway's LAN";
  // Such viewers together get at least the share of one more site. Each needs its own copies.
  const double share_mbps =
      truth.network.get_min_uplink_mbps(truth.site, truth.window) / static_cast<double>(truth.scenario.sites.size());
  double demand_mbps = 0;
  for (const Request& request : truth.requests[truth.site]) {
    for (const StreamIndex stream : request.interval.overlaps(truth.window) ? request.ranking : Ranking())
      demand_mbps += truth.get_max_stream_mbps(truth.run.get_stream(stream));
  }
  if (is_estimate_uncertain(truth) || demand_mbps * kCapacityMargin >= share_mbps) return "";
  return fmt::format("its share is {:.1f} Mbps for a demand of at most {:.1f} Mbps", share_mbps, demand_mbps);
}

std::string refute_loss(const ClaimTruth& truth) {
  double percent = 0;
  for (const LinkSettings& link : truth.network.list_link_settings(truth.site, truth.peer_site, truth.window))
    percent = std::max(percent, link.loss_percent + link.corrupt_percent);
  // A line that is slower than its gateways were told drops packets too.
  const bool may_overflow = truth.network.get_min_uplink_mbps(truth.site, truth.window) <
                                truth.scenario.sites[truth.site].uplink_mbps * truth.scenario.rate_scale ||
                            truth.network.get_min_downlink_mbps(truth.peer_site, truth.window) <
                                truth.scenario.sites[truth.peer_site].downlink_mbps * truth.scenario.rate_scale;
  // So does a policer whose rate the demand can reach, since it has no queue.
  const auto is_policer = [](const QueueSettings& queue) { return queue.queue_ms == 0 && queue.burst_kb > 0; };
  const bool is_policed =
      (is_policer(truth.scenario.sites[truth.site].uplink_queue) &&
       truth.may_be_full(truth.network.get_min_uplink_mbps(truth.site, truth.window), std::nullopt)) ||
      (is_policer(truth.scenario.sites[truth.peer_site].downlink_queue) &&
       truth.may_be_full(truth.network.get_min_downlink_mbps(truth.peer_site, truth.window), truth.peer_site));
  const bool is_possible = percent * kLossMargin >= std::max(truth.detail.loss_percent, 1) ||
                           truth.has_recent_outage() || may_overflow || is_policed;
  return is_possible ? "" : fmt::format("the link loses {}% of its packets", percent);
}

}  // namespace viewcast::checker
