#include "core/gateway/access_control.h"

#include <algorithm>

namespace viewcast {
namespace {

// RFC 1918, RFC 3927, RFC 4193 and RFC 4291. The range of RFC 6598 belongs to carriers and VPNs.
constexpr std::array kPrivateNetworks{
    IpNetwork::from_ipv4(0x0A000000, 8),         IpNetwork::from_ipv4(0xAC100000, 12),
    IpNetwork::from_ipv4(0xC0A80000, 16),        IpNetwork::from_ipv4(0xA9FE0000, 16),
    IpNetwork{.ip = {0xFC}, .prefix_length = 7}, IpNetwork{.ip = {0xFE, 0x80}, .prefix_length = 10}};

// The usual size of one LAN: /24 in IPv4, /64 in IPv6.
IpNetwork get_enclosing_subnet(const SocketAddress& address) {
  return {.ip = address.ip, .prefix_length = address.is_ipv4() ? IpNetwork::kIpv4PrefixOffset + 24U : 64U};
}

}  // namespace

void AccessControl::add_viewer(TimePoint now, PeerId peer) {
  Viewer& viewer = viewers_[peer];
  for (const std::string& site_name : context_.peers.at(peer).identity.limits.site_names) {
    viewer.permitted_sites.push_back(make_site_id(site_name));
  }
  update_viewer(now, peer, viewer);
}

void AccessControl::receive_origin(TimePoint now, PeerId peer, ByteSpan bytes) {
  const auto origin = context_.parse_message<ViewerOrigin>(bytes);
  if (!origin) return;
  Viewer& viewer = viewers_.at(peer);
  if (!viewer.origin) viewer.inside_ip.reset();  // inside_ip was the bridge's address, not the browser's.
  viewer.origin = origin;
  update_viewer(now, peer, viewer);
  context_.send_state(now, peer, Topic::kViewerOrigin, *origin);
}

bool AccessControl::poll_changes(TimePoint now) {
  air_state_timeout_time_ = std::min(air_state_timeout_time_, now + kAirStateTimeout);
  awaits_air_state_ = now < air_state_timeout_time_ && !air_switch_.has_heard_other_site();
  if (poll_timer_.poll_expiry(now)) {
    for (auto& [peer, viewer] : viewers_) update_viewer(now, peer, viewer);
  }
  return std::exchange(is_changed_, false);
}

void AccessControl::update_viewer(TimePoint now, PeerId peer, Viewer& viewer) {
  if (const SocketAddress& address = get_address(peer, viewer); viewer.inside_ip != address.ip) {
    if (std::exchange(viewer.inside_ip, std::nullopt)) viewer.move_time = now;
    if (is_inside(address, get_round_trip_time(now, peer, viewer))) viewer.inside_ip = address.ip;
  }
  const bool is_viewer_outside = is_outside(peer);
  if (std::exchange(viewer.was_outside, is_viewer_outside) != is_viewer_outside) {
    context_.transport.set_uplink_charging(peer, is_viewer_outside);
    is_changed_ = true;
  }
  const bool is_expired = context_.peers.at(peer).identity.limits.is_expired(wall_time_);
  is_changed_ = std::exchange(viewer.is_expired, is_expired) != is_expired || is_changed_;
}

Duration AccessControl::get_round_trip_time(TimePoint now, PeerId peer, const Viewer& viewer) const {
  if (viewer.origin) return viewer.origin->min_round_trip_time;
  const PathStatus path = context_.transport.get_path_status(peer);
  if (!viewer.move_time) return path.one_way_delay + path.inbound_delay;
  // After a change of address, the path's minimum delays may be those of the previous address. The smoothed
  // round_trip_time reflects the new address within a few heartbeats.
  return now > *viewer.move_time + (8 * kClientHeartbeatInterval) ? path.round_trip_time : Duration::max();
}

const SocketAddress& AccessControl::get_address(PeerId peer, const Viewer& viewer) const {
  return viewer.origin ? viewer.origin->address : context_.transport.get_session_table().get_address(peer);
}

bool AccessControl::is_inside(const SocketAddress& address, Duration min_round_trip_time) const {
  const GatewayConfig& config = context_.config;
  const auto contains_address = [&](const IpNetwork& network) { return network.contains_address(address); };
  if (std::ranges::any_of(config.local_networks, contains_address)) return true;
  if (min_round_trip_time > kMaxLanRoundTripTime) return false;
  return is_loopback_address(address) ||
         (config.local_networks.empty() &&
          (std::ranges::any_of(kPrivateNetworks, contains_address) ||
           std::ranges::any_of(config.site_gateways, contains_address, get_enclosing_subnet)));
}

bool AccessControl::may_send(PeerId peer, SiteId source, std::optional<uint16_t> camera_index,
                             TimePoint earliest_capture_time) const {
  const bool is_viewer = viewers_.contains(peer);
  if (is_viewer && !is_permitted(peer, source)) return false;
  if (source != context_.site || (is_viewer && !is_outside(peer))) return true;
  return (!is_viewer || !awaits_air_state_) && air_switch_.may_leave_site(peer, camera_index, earliest_capture_time);
}

bool AccessControl::is_permitted(PeerId viewer, SiteId source) const {
  const Viewer& entry = viewers_.at(viewer);
  return !entry.is_expired && (entry.permitted_sites.empty() || std::ranges::count(entry.permitted_sites, source) > 0);
}

bool AccessControl::is_outside(PeerId viewer) const {
  const Viewer& entry = viewers_.at(viewer);
  return entry.inside_ip != get_address(viewer, entry).ip;
}

}  // namespace viewcast
