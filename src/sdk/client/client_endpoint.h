// What a publisher and a viewer share: a Transport with sessions to the gateways of their own site, and to nobody else.
// A viewer takes edges for gateways too, and selects one of them.
//
// The host calls the Endpoint functions, and the application the subclass's, from different threads. The former take
// the mutex; the caller of the latter holds it. Only the former send.
#pragma once

#include <atomic>
#include <mutex>

#include "core/link/transport.h"
#include "core/viewer/edge_selector.h"
#include "core/viewer/gateway_selector.h"
#include "sdk/client/air_follower.h"
#include "sdk/client/hosted_client.h"
#include "sdk/client/publisher_inspection.h"

namespace viewcast {

// How long a publisher keeps its input until a gateway has stated the deadline: the highest space.deadline_ms.
inline constexpr Duration kInitialRetentionTime = 10s;

class ClientEndpoint : public Endpoint, protected TransportListener {
 public:
  // Throws InputError if the host's credential is not of `role`.
  ClientEndpoint(const ClientHost& host, Role role);

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) final;
  TimePoint advance(TimePoint now) final;

  [[nodiscard]] std::unique_lock<std::mutex> lock_state() { return std::unique_lock(mutex_); }
  [[nodiscard]] TimePoint get_time() const { return host_.get_time(); }
  [[nodiscard]] int64_t get_api_time_us() const { return host_.get_api_time().count(); }
  // Between the protocol's clock and the C API's.
  [[nodiscard]] int64_t to_api_time_us(TimePoint time) const { return host_.to_api_time(time).count(); }
  [[nodiscard]] TimePoint from_api_time_us(int64_t time_us) const { return host_.from_api_time(Duration(time_us)); }

  // Makes the next advance of a viewer's endpoint end its sessions, so that the gateways do not report it as lost. A
  // publisher's sessions time out instead, since its gateways may still have to repair what it has sent.
  void request_leave() { is_leave_requested_ = true; }

  // Null while a gateway has a session. The caller holds the mutex.
  [[nodiscard]] const char* get_connection_error() const;

 protected:
  virtual void on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) = 0;
  virtual void on_gateway_disconnected(TimePoint now, PeerId gateway) = 0;
  virtual void on_gateway_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan message) = 0;
  // Called before the transport advances. Returns the time of the next call.
  virtual TimePoint advance_client(TimePoint now) = 0;

  [[nodiscard]] Transport& get_transport() { return transport_; }
  [[nodiscard]] const Transport& get_transport() const { return transport_; }
  [[nodiscard]] const AirFollower& get_air_follower() const { return air_follower_; }
  [[nodiscard]] AirFollower& get_air_follower() { return air_follower_; }
  [[nodiscard]] const Identity& get_identity() const;
  [[nodiscard]] bool is_gateway(PeerId peer) const;
  // Whether a gateway has recently deferred the handshake for lack of CPU time.
  [[nodiscard]] bool is_handshake_deferred() const;
  // Ends every session, and dials no more.
  void leave_gateways(TimePoint now);

 private:
  // Returns the time of the next call.
  TimePoint update_dials(TimePoint now);
  [[nodiscard]] bool is_own_site_gateway(const Identity& identity) const;

  void on_peer_authenticated(const Identity& identity) final;
  void on_peer_connected(TimePoint now, PeerId peer, const Identity& identity) final;
  void on_peer_disconnected(TimePoint now, PeerId peer) final;
  void on_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) final;

  ClientHost host_;
  std::mutex mutex_;
  Transport transport_;
  AirFollower air_follower_{transport_, get_identity()};  // A viewer adds no gateway to it.
  std::vector<PeerId> gateways_;
  EdgeSelector edge_selector_{host_.seed};
  bool has_met_other_peer_ = false;
  bool is_dialing_ = false;
  bool has_unhandled_input_ = false;
  std::atomic<bool> is_leave_requested_ = false;
};

}  // namespace viewcast
