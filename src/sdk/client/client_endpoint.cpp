#include "sdk/client/client_endpoint.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"
#include "core/session/security_provider.h"
#include "core/session/session_table.h"
#include "core/wire/client_messages.h"
#include "sdk/client/gateway_resolver.h"

#include "core/wire/codec.h"
#include "core/wire/edge_messages.h"

namespace viewcast {
namespace {

// A client has no path to another site, so it has no uplink or downlink to share.
TransportConfig make_transport_config(const ClientHost& host) {
  constexpr BitRate kUnusedCapacity = BitRate::from_mbps(1000);
  return {.uplink_capacity = kUnusedCapacity,
          .downlink_capacity = kUnusedCapacity,
          .seed = host.seed,
          .receive_buffer_size = host.receive_buffer_size};
}

class TransportChannel final : public GatewayChannel {
 public:
  explicit TransportChannel(Transport& transport) : transport_(transport) {}

  void send_state(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) override {
    transport_.set_state(now, gateway, topic, value);
  }
  void send_event(TimePoint now, PeerId gateway, Topic topic, ByteSpan event) override {
    transport_.send_event(now, gateway, topic, event);
  }
  [[nodiscard]] TimePoint get_last_receive_time(PeerId gateway) const override {
    return transport_.get_last_receive_time(gateway);
  }

 private:
  Transport& transport_;
};

}  // namespace

ClientEndpoint::ClientEndpoint(const ClientHost& host, Role role)
    : host_(host), transport_(make_transport_config(host), *host.security, *host.sink, *this) {
  if (get_identity().role == role) return;
  throw InputError(role == Role::kCamera ? "a publisher needs a camera's credential"
                                         : "a viewer needs a viewer's credential");
}

void ClientEndpoint::receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) {
  const auto lock = lock_state();
  transport_.receive_datagram(now, source, datagram);
}

TimePoint ClientEndpoint::advance(TimePoint now) {
  const auto lock = lock_state();
  const TimePoint dial_time = update_dials(now);
  if (is_leave_requested_)
    get_identity().role == Role::kViewer ? leave_gateways(now) : air_follower_.report_closure(now);
  has_unhandled_input_ = false;
  TransportChannel channel(transport_);
  const PeerId previous_edge = edge_selector_.get_selected_edge();
  const TimePoint edge_time = edge_selector_.advance(now, channel);
  if (const PeerId edge = edge_selector_.get_selected_edge(); edge != previous_edge) {
    transport_.set_heartbeat_interval(previous_edge, kClientHeartbeatInterval);
    transport_.set_heartbeat_interval(edge, kEdgeHeartbeatInterval);
  }
  const TimePoint client_time = advance_client(now);
  const TimePoint transport_time = transport_.advance(now);
  return has_unhandled_input_ ? now + 1us : std::min({dial_time, edge_time, client_time, transport_time});
}

// A session to an address that a name no longer has stays for as long as its gateway answers.
TimePoint ClientEndpoint::update_dials(TimePoint now) {
  if (host_.resolver != nullptr && host_.resolver->poll_changes(now)) {
    for (const SocketAddress& address : std::exchange(host_.gateway_addresses, host_.resolver->get_addresses())) {
      if (std::ranges::count(host_.gateway_addresses, address) == 0) transport_.stop_dialing(address);
    }
    is_dialing_ = false;
  }
  if (!std::exchange(is_dialing_, true)) {
    for (const SocketAddress& address : host_.gateway_addresses) transport_.start_dialing(now, address);
  }
  return host_.resolver != nullptr ? host_.resolver->get_next_poll_time() : kNever;
}

const char* ClientEndpoint::get_connection_error() const {
  if (edge_selector_.are_all_edges_unavailable()) return "every edge is full, is draining or has no parent";
  if (!gateways_.empty()) return nullptr;
  if (is_handshake_deferred()) return "the gateway has no CPU time for another viewer";
  for (const SocketAddress& address : host_.gateway_addresses) {
    const DialStatus status = transport_.get_session_table().get_dial_status(address);
    if (status == DialStatus::kPeerNotTrusted) return "the gateway's credential is of another space, or is revoked";
    if (status == DialStatus::kVersionMismatch)
      return "the gateway has no protocol version in common with this library, " VIEWCAST_VERSION
             "; its log names both";
    if (status == DialStatus::kCredentialRefused)
      return "the gateway refuses this credential: it is of another space, or is revoked";
  }
  if (host_.resolver != nullptr && host_.resolver->has_unresolvable_name() && !has_met_other_peer_) {
    return "no gateway answers, and a gateway's host name does not resolve";
  }
  return has_met_other_peer_ ? "a gateway address leads to a peer that is not a gateway of this credential's site"
                             : "no gateway answers";
}

bool ClientEndpoint::is_handshake_deferred() const {
  return std::ranges::any_of(host_.gateway_addresses, [this](const SocketAddress& address) {
    return transport_.get_session_table().get_dial_status(address) == DialStatus::kOverloaded;
  });
}

const Identity& ClientEndpoint::get_identity() const {
  return host_.security->get_identity();
}

bool ClientEndpoint::is_gateway(PeerId peer) const {
  return std::ranges::find(gateways_, peer) != gateways_.end();
}

void ClientEndpoint::leave_gateways(TimePoint now) {
  host_.resolver = nullptr;
  for (const SocketAddress& address : host_.gateway_addresses) transport_.stop_dialing(address);
  for (const PeerId gateway : std::vector(gateways_)) transport_.disconnect_peer(now, gateway);
}

bool ClientEndpoint::is_own_site_gateway(const Identity& identity) const {
  if (identity.role == Role::kEdge) return get_identity().role == Role::kViewer;
  return identity.role == Role::kGateway && identity.get_site_id() == get_identity().get_site_id();
}

// Another site's gateway often closes the session before on_peer_connected.
void ClientEndpoint::on_peer_authenticated(const Identity& identity) {
  if (!is_own_site_gateway(identity)) has_met_other_peer_ = true;
}

void ClientEndpoint::on_peer_connected(TimePoint now, PeerId peer, const Identity& identity) {
  if (!is_own_site_gateway(identity)) {
    transport_.disconnect_peer(now, peer);
    return;
  }
  has_unhandled_input_ = true;
  gateways_.push_back(peer);
  transport_.set_heartbeat_interval(peer, kClientHeartbeatInterval);
  if (get_identity().role != Role::kViewer) air_follower_.add_gateway(now, peer, host_.gateway_addresses.size());
  if (identity.role == Role::kEdge) edge_selector_.add_edge(peer, transport_.get_path_status(peer).round_trip_time);
  on_gateway_connected(now, peer, identity.index);
}

void ClientEndpoint::on_peer_disconnected(TimePoint now, PeerId peer) {
  if (std::erase(gateways_, peer) == 0) return;
  has_unhandled_input_ = true;
  air_follower_.remove_gateway(peer);
  edge_selector_.remove_edge(peer);
  on_gateway_disconnected(now, peer);
}

void ClientEndpoint::on_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) {
  if (!is_gateway(peer)) return;
  if (topic == Topic::kRevocationList) host_.security->update_revocation_list(message);
  if (topic == Topic::kDivergentRevocationLists) host_.security->update_divergent_lists(message);
  if (topic == Topic::kRevocationList || topic == Topic::kDivergentRevocationLists) {
    const ByteVector digest = encode_message(host_.security->get_revocations().get_digest());
    for (const PeerId gateway : gateways_) transport_.set_state(now, gateway, Topic::kRevocationDigest, digest, false);
  }
  if (topic == Topic::kAirReport) air_follower_.receive_report(now, peer, message);
  if (topic == Topic::kEdgeOffer) edge_selector_.receive_offer(now, peer, message);
  has_unhandled_input_ = true;
  on_gateway_message(now, peer, topic, message);
}

}  // namespace viewcast
