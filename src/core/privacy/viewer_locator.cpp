#include "core/privacy/viewer_locator.h"

#include <algorithm>

#include "core/base/gateway_subnet.h"
#include "core/base/location_rules.h"

namespace viewcast {
namespace {

constexpr Duration kMaxUndecidedDuration = 1s;
// The interval between failed probes grows, so that they do not keep one phase to the frames' bursts.
constexpr Duration kMinProbeInterval = 40ms;
constexpr Duration kMaxProbeInterval = 700ms;
// Few probes are fast enough on a busy Wi-Fi, so evidence that is about to expire needs many.
constexpr Duration kMaxRenewalInterval = 50ms;
// A path through the uplink is never measured this much faster than the uplink itself.
constexpr double kMinLanToUplinkRatio = 1.5;

bool has_lan_delay(const PathStatus& path) {
  return path.one_way_delay + path.inbound_delay <= LanEvidence::kMaxRoundTripTime;
}

}  // namespace

void ViewerLocator::add_viewer(TimePoint now, PeerId peer) {
  const bool is_probably_near = has_lan_delay(context_.transport.get_path_status(peer));
  Viewer& viewer = viewers_[peer];
  viewer.undecided_end_time = is_probably_near ? now + kMaxUndecidedDuration : now;
  const bool was_changed = is_changed_;
  update_viewer(now, peer, viewer);
  is_changed_ = was_changed;  // A first location replaces no result.
}

void ViewerLocator::remove_peer(PeerId peer) {
  viewers_.erase(peer);
  probe_send_times_.erase(peer);
}

bool ViewerLocator::poll_changes(TimePoint now) {
  finish_probes(now);
  if (poll_timer_.poll_expiry(now)) {
    for (auto& [peer, viewer] : viewers_) update_viewer(now, peer, viewer);
  }
  return std::exchange(is_changed_, false);
}

void ViewerLocator::update_viewer(TimePoint now, PeerId peer, Viewer& viewer) {
  const GatewayConfig& config = context_.config;
  const SocketAddress address = get_address(peer);
  const bool has_moved = viewer.ip != address.ip;
  if (has_moved) {
    if (viewer.location == Location::kInside) viewer.undecided_end_time = now + kMaxUndecidedDuration;
    viewer.ip = address.ip;
    viewer.evidence = {};
    viewer.lan_delay_time = kDistantPast;
    probe_send_times_.erase(peer);
  }
  const bool is_guest = context_.peers.at(peer).identity.limits != ViewerLimits{};
  const AddressLocation by_address = locate_address(address, is_guest, config.local_networks, config.lan_addresses);
  Location location = Location::kOutside;
  bool is_on_lan = false;
  if (context_.peers.at(peer).is_edge()) {
    location = Location::kOutside;
  } else if (by_address == AddressLocation::kInside) {
    location = Location::kInside;
  } else if (by_address == AddressLocation::kInsideWithEvidence) {
    // Evidence that expires during a pause or an outage says nothing about the distance, so it is measured again.
    const bool is_unmeasured = now > context_.transport.get_acknowledged_send_time(peer) + kMaxUndecidedDuration;
    if (is_unmeasured && !has_moved && viewer.location != Location::kOutside)
      viewer.undecided_end_time = now + kMaxUndecidedDuration;
    if (now < viewer.undecided_end_time) location = Location::kUndecided;
    if (viewer.evidence.is_valid_at(now)) location = Location::kInside;
    if (location == Location::kOutside) {
      const PathStatus path = context_.transport.get_path_status(peer);
      if (has_lan_delay(path)) viewer.lan_delay_time = now;
      is_on_lan = now < viewer.lan_delay_time + LanEvidence::kSampleLifetime &&
                  (path.capacity > context_.transport.get_uplink_capacity() * kMinLanToUplinkRatio ||
                   (!is_loopback_address(address) && is_in_gateway_subnet(address, config.lan_addresses)));
    }
    start_due_probe(now, peer, viewer);
  }
  const bool was_outside = std::exchange(viewer.location, location) == Location::kOutside;
  is_changed_ |= was_outside != (location == Location::kOutside);
  const bool uses_uplink = location == Location::kOutside && !is_on_lan;
  if (std::exchange(viewer.uses_uplink, uses_uplink) != uses_uplink) {
    context_.transport.set_uplink_charging(peer, uses_uplink);
    is_changed_ = true;
  }
}

void ViewerLocator::start_due_probe(TimePoint now, PeerId peer, Viewer& viewer) {
  if (now < viewer.next_probe_time || viewer.evidence.is_valid_at(now + (LanEvidence::kSampleLifetime / 2))) return;
  const Duration max_interval = viewer.evidence.is_valid_at(now) ? kMaxRenewalInterval : kMaxProbeInterval;
  viewer.probe_interval = std::clamp(viewer.probe_interval * 6 / 5, kMinProbeInterval, max_interval);
  viewer.next_probe_time = now + viewer.probe_interval;
  probe_send_times_[peer] = now;
  context_.transport.request_acknowledgement(now, peer);
}

void ViewerLocator::finish_probes(TimePoint now) {
  std::vector<PeerId> answered_peers;
  std::erase_if(probe_send_times_, [&](const auto& probe) {
    const auto& [peer, probe_time] = probe;
    const TimePoint send_time = context_.transport.get_acknowledged_send_time(peer);
    if (send_time < probe_time) return now > probe_time + LanEvidence::kMaxRoundTripTime;
    if (viewers_.at(peer).evidence.record_round_trip(send_time, now)) answered_peers.push_back(peer);
    return true;
  });
  for (const PeerId peer : answered_peers) {
    Viewer& viewer = viewers_.at(peer);
    viewer.probe_interval = {};
    viewer.next_probe_time = now;
    update_viewer(now, peer, viewer);
  }
}

ViewerLocator::Location ViewerLocator::get_location(PeerId peer) const {
  if (const auto fixed = fixed_locations_.find(peer); fixed != fixed_locations_.end()) return fixed->second;
  const Viewer& viewer = viewers_.at(peer);
  const bool has_moved = viewer.ip != get_address(peer).ip;
  return has_moved && viewer.location == Location::kInside ? Location::kUndecided : viewer.location;
}

bool ViewerLocator::uses_uplink(PeerId viewer) const {
  return fixed_locations_.contains(viewer) ? is_outside(viewer) : viewers_.at(viewer).uses_uplink;
}

const SocketAddress& ViewerLocator::get_address(PeerId peer) const {
  return context_.transport.get_session_table().get_address(peer);
}

}  // namespace viewcast
