#include "daemon/monitoring/link_monitor.h"

#include <fmt/core.h>

#include <functional>
#include <utility>

#include "daemon/monitoring/problem_tracker.h"
#include "daemon/monitoring/site_usage.h"

namespace viewcast {
namespace {

// The delay of a route is constant within this tolerance. That of a queue is not.
constexpr Duration kDelayTolerance = 4ms;
constexpr Duration kMinRouteChange = 10ms;
// A link that has been down for this long counts as removed.
constexpr Duration kFailedLinkTimeout = 1h;
// The estimates of a link fall within this time of the queue that misleads them, and recover within
// kUplinkFaultTimeout.
constexpr Duration kEstimateDelay = 3s;
constexpr Duration kUplinkFaultTimeout = 30s;
constexpr Duration kFullDownlinkTimeout = 10s;
// Of the estimate at which a downlink was found full. More flowing streams show that it has recovered. If they and a
// refused one take less, the downlink does not explain that refusal.
constexpr double kMaxFullDownlinkShare = 1.25;
constexpr double kMinFullDownlinkShare = 0.5;

bool has_competing_traffic(const GatewayStatus& sender, const LinkStatus& link, const GatewayStatus* receiver) {
  return link.condition.competing_delay > 0us || sender.uplink_condition.competing_delay > 0us ||
         (receiver != nullptr && receiver->downlink_condition.competing_delay > 0us);
}

bool has_link_to(const GatewayStatus& gateway, const std::string& site_name) {
  return std::ranges::any_of(gateway.sites,
                             [&](const SiteStatus& site) { return site.link && site.site_name == site_name; });
}

// Calls `visitor` with the detail of each stream and layer that the viewers and edges of `gateway` request, and its
// rate.
void visit_refusals(GatewayStatus& gateway, const std::function<void(RefusalDetail&, BitRate)>& visitor) {
  const auto visit_stream = [&](StreamStatus& stream) {
    visitor(stream.detail, stream.layers.empty() ? BitRate() : stream.layers.front().descriptor.rate);
    for (LayerStatus& layer : stream.layers) visitor(layer.detail, layer.descriptor.rate);
  };
  for (ViewerStatus& viewer : gateway.viewers) std::ranges::for_each(viewer.streams, visit_stream);
  for (EdgeLoad& edge : gateway.edges) {
    if (edge.streams) std::ranges::for_each(*edge.streams, visit_stream, &AudienceStream::status);
  }
}

}  // namespace

LinkFindings LinkMonitor::record_status(const SpaceStatus& status) {
  LinkFindings findings;
  for (const GatewayStatus* gateway : status.list_gateways()) {
    const std::string& name = gateway->site_name;
    const TimePoint report_time = status.time - gateway->report_age;
    const bool is_uplink_queued = has_uplink_queue(*gateway);
    for (const SiteStatus& site : gateway->sites) {
      Link& link = links_[{make_site_id(name), site.site}];
      const GatewayStatus* peer = status.find_gateway(site.site_name);
      if (site.link && site.link->is_in_use) link.use_time = report_time;
      if (is_uplink_queued) link.uplink_queue_time = report_time;
      if (site.link) record_degradation(report_time, *site.link, link);
      if (!site.link || has_competing_traffic(*gateway, *site.link, peer)) {
        link.candidate_time = kNever;
      } else if (auto event = find_route_change(report_time, name, site.site_name, site.link->one_way_delay, link)) {
        findings.events.push_back(std::move(*event));
      }
      // If both sites report the link as down, both are running and the link itself has failed. The problem is listed
      // once, under the site whose name sorts first.
      if (site.link || report_time > link.use_time + kFailedLinkTimeout || name > site.site_name) continue;
      if (peer == nullptr || has_link_to(*peer, name)) continue;
      findings.problems.push_back({"link_down", Severity::kNotice, name, "link to " + site.site_name,
                                   "the direct link to " + site.site_name + " has failed, so streams need a relay",
                                   "Run `viewcast doctor` at both sites, and tell the providers."});
    }
  }
  return findings;
}

bool LinkMonitor::has_uplink_queue(const GatewayStatus& gateway) const {
  size_t link_count = 0;
  for (const SiteStatus& site : gateway.sites) {
    const auto entry = links_.find({make_site_id(gateway.site_name), site.site});
    if (!site.link || entry == links_.end()) continue;
    const Duration delay = site.link->one_way_delay;
    if (delay < entry->second.route_delay.value_or(delay) + kMinRouteChange) return false;
    ++link_count;
  }
  return link_count > 1;
}

void LinkMonitor::record_degradation(TimePoint report_time, const LinkStatus& status, Link& link) {
  const bool is_degraded = status.capacity < link.capacity || status.loss_ratio > link.loss_ratio;
  if (is_degraded && report_time <= link.uplink_queue_time + kEstimateDelay) link.uplink_fault_time = report_time;
  link.capacity = status.capacity;
  link.loss_ratio = status.loss_ratio;
}

void LinkMonitor::attribute_faults_to_uplinks(SpaceStatus& status) const {
  const auto is_uplink_fault = [&](SiteId sender, SiteId receiver) {
    const auto entry = links_.find({sender, receiver});
    return entry != links_.end() && status.time < entry->second.uplink_fault_time + kUplinkFaultTimeout;
  };
  const auto correct_detail = [&](RefusalDetail& detail) {
    const bool names_link = detail.cause == RefusalCause::kLinkFull || detail.cause == RefusalCause::kPathLossy;
    if (names_link && is_uplink_fault(detail.site, detail.peer_site))
      detail = RefusalDetail::make_uplink_full(detail.site, detail.capacity);
  };
  const auto correct_report = [&](GatewayStatus& gateway) {
    for (SiteStatus& site : gateway.sites) {
      if (!site.link || !is_uplink_fault(make_site_id(gateway.site_name), site.site)) continue;
      site.link->loss_ratio = 0;
      gateway.uplink_condition.competing_delay =
          std::max(gateway.uplink_condition.competing_delay, std::exchange(site.link->condition.competing_delay, 0us));
      const SiteUsage usage(gateway);
      const BitRate other_rate = usage.get_uplink_rate() - usage.get_link_rate(site.site);
      gateway.uplink_capacity = std::min(gateway.uplink_capacity, site.link->capacity + other_rate);
    }
    visit_refusals(gateway, [&](RefusalDetail& detail, BitRate /*rate*/) { correct_detail(detail); });
  };
  correct_report(status.gateway);
  std::ranges::for_each(status.remote_gateways, correct_report);
}

void LinkMonitor::attribute_refusals_to_downlinks(SpaceStatus& status) {
  std::erase_if(full_downlinks_,
                [&](const auto& entry) { return status.time > entry.second.refusal_time + kFullDownlinkTimeout; });
  const auto correct_report = [&](GatewayStatus& gateway) {
    const SiteId site = make_site_id(gateway.site_name);
    visit_refusals(gateway, [&](RefusalDetail& detail, BitRate /*rate*/) {
      if (detail.cause == RefusalCause::kDownlinkFull && detail.site == site)
        full_downlinks_[site] = {detail.capacity, status.time};
    });
    const auto entry = full_downlinks_.find(site);
    if (entry == full_downlinks_.end()) return;
    FullDownlink& downlink = entry->second;
    const BitRate used_rate = SiteUsage(gateway).get_downlink_rate();
    if (used_rate > downlink.capacity * kMaxFullDownlinkShare) return;
    visit_refusals(gateway, [&](RefusalDetail& detail, BitRate rate) {
      if (detail.cause != RefusalCause::kLinkFull || detail.peer_site != site) return;
      if (used_rate + rate < downlink.capacity * kMinFullDownlinkShare) return;
      detail.cause = RefusalCause::kDownlinkFull;
      detail.site = std::exchange(detail.peer_site, SiteId::kNone);
      downlink.refusal_time = status.time;
      gateway.downlink_capacity = std::min(gateway.downlink_capacity, downlink.capacity);
    });
  };
  correct_report(status.gateway);
  std::ranges::for_each(status.remote_gateways, correct_report);
}

std::optional<Problem> LinkMonitor::find_route_change(TimePoint report_time, const std::string& site_name,
                                                      const std::string& peer_name, Duration delay, Link& link) {
  if (link.candidate_time == kNever || std::chrono::abs(delay - link.candidate_delay) > kDelayTolerance) {
    link.candidate_delay = delay;
    link.candidate_time = report_time;
  }
  // A full uplink has a constant delay too, until the gateway lowers its rate.
  const Duration confirmation_delay =
      link.uplink_queue_time >= link.candidate_time ? kUplinkFaultTimeout : ProblemTracker::kConfirmationDelay;
  if (report_time < link.candidate_time + confirmation_delay) return std::nullopt;
  const Duration previous_delay = link.route_delay.value_or(delay);
  const bool is_changed = std::chrono::abs(delay - previous_delay) >= kMinRouteChange;
  link.route_delay = is_changed ? delay : previous_delay;
  if (!is_changed) return std::nullopt;
  return Problem{.kind = "route_changed",
                 .severity = Severity::kNotice,
                 .site_name = site_name,
                 .subject = "link to " + peer_name,
                 .description = fmt::format("the route to {} became {}: its delay went from {:.0f} to {:.0f} ms",
                                            peer_name, delay > previous_delay ? "longer" : "shorter",
                                            to_milliseconds(previous_delay), to_milliseconds(delay)),
                 .start_time = link.candidate_time,
                 .end_time = link.candidate_time};
}

}  // namespace viewcast
