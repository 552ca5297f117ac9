#include "core/privacy/viewer_locator.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kMaxUndecidedDuration = 1s;
// The interval between failed probes grows, so that they do not keep one phase to the frames' bursts.
constexpr Duration kMinProbeInterval = 40ms;
constexpr Duration kMaxProbeInterval = 700ms;
// Few probes are fast enough on a busy Wi-Fi, so evidence that is about to expire needs many.
constexpr Duration kMaxRenewalInterval = 50ms;

// RFC 1918, RFC 3927, RFC 4193 and RFC 4291. The range of RFC 6598 belongs to carriers and VPNs.
constexpr std::array kPrivateNetworks{
    IpNetwork::from_ipv4(0x0A000000, 8),         IpNetwork::from_ipv4(0xAC100000, 12),
    IpNetwork::from_ipv4(0xC0A80000, 16),        IpNetwork::from_ipv4(0xA9FE0000, 16),
    IpNetwork{.ip = {0xFC}, .prefix_length = 7}, IpNetwork{.ip = {0xFE, 0x80}, .prefix_length = 10}};

// The usual size of one LAN: /24 in IPv4, /64 in IPv6. The /64 of "::" and of "::1" contains all of mapped IPv4.
bool is_in_same_subnet(const SocketAddress& first, const SocketAddress& second) {
  const IpNetwork subnet{.ip = first.ip, .prefix_length = first.is_ipv4() ? IpNetwork::kIpv4PrefixOffset + 24U : 64U};
  return first.is_ipv4() == second.is_ipv4() && subnet.contains_address(second);
}

bool is_in_networks(const SocketAddress& address, std::span<const IpNetwork> networks) {
  return std::ranges::any_of(networks, [&](const IpNetwork& network) { return network.contains_address(address); });
}

bool is_lan_address(const SocketAddress& address, const GatewayConfig& config) {
  return is_loopback_address(address) || is_in_networks(address, kPrivateNetworks) ||
         std::ranges::any_of(config.lan_addresses,
                             [&](const SocketAddress& gateway) { return is_in_same_subnet(gateway, address); });
}

}  // namespace

void ViewerLocator::add_viewer(TimePoint now, PeerId peer) {
  const PathStatus path = context_.transport.get_path_status(peer);
  const bool is_probably_near = path.one_way_delay + path.inbound_delay <= LanEvidence::kMaxRoundTripTime;
  Viewer& viewer = viewers_[peer];
  viewer.undecided_end_time = is_probably_near ? now + kMaxUndecidedDuration : now;
  update_viewer(now, peer, viewer);
}

void ViewerLocator::remove_peer(PeerId peer) {
  viewers_.erase(peer);
  probe_send_times_.erase(peer);
}

void ViewerLocator::receive_origin(TimePoint now, PeerId peer, ByteSpan bytes) {
  const auto origin = context_.parse_message<ViewerOrigin>(bytes);
  if (!origin) return;
  if (origin->bridge_token != context_.config.bridge_token) {
    ++context_.rejections.unauthorized_message_count;
    return;
  }
  Viewer& viewer = viewers_.at(peer);
  // The location so far was that of the bridge's own socket.
  if (!viewer.origin) viewer.undecided_end_time = now + kMaxUndecidedDuration;
  viewer.origin = origin;
  update_viewer(now, peer, viewer);
  context_.send_state(now, peer, Topic::kViewerOrigin, *origin);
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
  const SocketAddress address = get_address(peer, viewer);
  const bool has_moved = viewer.ip != address.ip;
  if (has_moved) {
    is_changed_ |= viewer.location == Location::kInside;  // Since the move, is_outside has been true.
    viewer.ip = address.ip;
    viewer.evidence = {};
    probe_send_times_.erase(peer);
  }
  const bool is_guest =
      context_.peers.at(peer).identity.limits != ViewerLimits{} || (viewer.origin && viewer.origin->is_guest);
  Location location = Location::kOutside;
  if (context_.peers.at(peer).is_edge()) {
    location = Location::kOutside;
  } else if (!config.local_networks.empty()) {
    if (is_in_networks(address, config.local_networks)) location = Location::kInside;
  } else if (!is_guest && is_lan_address(address, config)) {
    // Evidence that expires during a pause or an outage says nothing about the distance, so it is measured again.
    const bool is_unmeasured =
        !viewer.origin && now > context_.transport.get_acknowledged_send_time(peer) + kMaxUndecidedDuration;
    if (is_unmeasured && !has_moved && viewer.location != Location::kOutside)
      viewer.undecided_end_time = now + kMaxUndecidedDuration;
    if (now < viewer.undecided_end_time) location = Location::kUndecided;
    if (viewer.origin ? viewer.origin->has_lan_evidence : viewer.evidence.is_valid_at(now)) {
      location = Location::kInside;
    }
    if (!viewer.origin) start_due_probe(now, peer, viewer);
  }
  const bool was_outside = std::exchange(viewer.location, location) == Location::kOutside;
  if (was_outside != (location == Location::kOutside)) {
    context_.transport.set_uplink_charging(peer, !was_outside);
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
  const Viewer& viewer = viewers_.at(peer);
  return viewer.ip == get_address(peer, viewer).ip ? viewer.location : Location::kOutside;
}

const SocketAddress& ViewerLocator::get_address(PeerId peer, const Viewer& viewer) const {
  return viewer.origin ? viewer.origin->address : context_.transport.get_session_table().get_address(peer);
}

}  // namespace viewcast
