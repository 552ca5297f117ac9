#include "core/failover/missing_site_monitor.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kReplyTimeout = MissingSiteMonitor::kPingInterval * 7 / 2;
// When an outage of a whole site ends, the sibling has announced the link within the first time. It needs the second
// in addition if the outage may have ended its session.
constexpr Duration kConfirmationTime = 1s;
constexpr Duration kRedialTime = 1s;
constexpr Duration kShortOutage = 5s;
constexpr Duration kHeartbeatTimeout = 2s;
// With two round trips, this covers the other site's takeover and its announcement.
constexpr Duration kTieBreakTime = 1s;

}  // namespace

void MissingSiteMonitor::advance(TimePoint now, std::span<const SiteId> sibling_sites,
                                 std::span<const PeerId> remote_gateways) {
  if (sibling_sites.empty()) {
    probes_.clear();
    reaches_more_sites_ = false;
    return;
  }
  if (!ping_timer_.poll_expiry(now)) return;
  for (const SiteId site : sibling_sites) sibling_reach_times_[site] = now;
  std::erase_if(sibling_reach_times_, [now](const auto& entry) { return now > entry.second + kShortOutage; });
  const std::map<PeerId, Probe> previous_probes = std::exchange(probes_, {});
  TimePoint first_reply_time = kNever;
  reaches_more_sites_ = false;
  for (const PeerId peer : remote_gateways) {
    const SiteId site = context_.peers.at(peer).site;
    if (std::ranges::binary_search(sibling_sites, site) || neighbors_.find_active_gateway(site) != peer) continue;
    const auto previous = previous_probes.find(peer);
    Probe& probe = probes_[peer] = previous == previous_probes.end() ? Probe{.start_time = now} : previous->second;
    // A site that is down gets only heartbeats.
    const bool has_recent_packet = now < context_.transport.get_last_receive_time(peer) + kHeartbeatTimeout;
    const bool is_reached = has_recent_packet && check_gateway(now, peer, probe.start_time);
    probe.reply_start_time = is_reached ? std::min(probe.reply_start_time, now) : kNever;
    first_reply_time = std::min(first_reply_time, probe.reply_start_time);
    reaches_more_sites_ |= is_reached && now >= probe.reply_start_time + get_confirmation_time(peer, remote_gateways);
  }
  if (first_reply_time == kNever) return;
  for (const SiteId site : sibling_sites) {
    const PeerId peer = neighbors_.find_active_gateway(site);
    reaches_more_sites_ &= peer != PeerId::kNone && check_gateway(now, peer, first_reply_time);
  }
}

bool MissingSiteMonitor::check_gateway(TimePoint now, PeerId peer, TimePoint start_time) {
  Transport& transport = context_.transport;
  transport.request_acknowledgement(now, peer);
  return transport.get_acknowledged_send_time(peer) >=
         std::max(start_time, now - transport.get_path_status(peer).round_trip_time - kReplyTimeout);
}

Duration MissingSiteMonitor::get_confirmation_time(PeerId peer, std::span<const PeerId> remote_gateways) const {
  const SiteId site = context_.peers.at(peer).site;
  const Duration time = kConfirmationTime + (sibling_reach_times_.contains(site) ? 0s : kRedialTime);
  // After a long fault, the session to an unreachable standby has ended.
  const bool may_have_standby =
      !sibling_reach_times_.contains(site) || std::ranges::any_of(remote_gateways, [&](PeerId other) {
        return other != peer && context_.peers.at(other).site == site;
      });
  if (context_.site < site || !may_have_standby) return time;
  return time + kTieBreakTime + (2 * context_.transport.get_path_status(peer).round_trip_time);
}

}  // namespace viewcast
