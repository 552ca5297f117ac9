// The initiator's side of the handshake, for each dialed address.
//
// A dial is bound to the session with the process at its address, whichever side initiated that session. While there
// is none, or it is silent, the dial runs an attempt: Hello until a Response arrives, then Finish until the responder
// confirms. Only the initiator retransmits. The old session stays until a new one is confirmed.
//
// Traffic keeps a NAT's mapping alive even if the mapping is wrong. So a Hello that stays unanswered, or that reaches
// the process of another port of the same IP address, is repeated from a fallback socket.
#pragma once

#include "core/session/session_registry.h"
#include "core/session/timer_queue.h"

namespace viewcast {

class Dialer {
 public:
  static constexpr size_t kMaxDialCount = 16'384;

  explicit Dialer(SessionContext& context) : context_(context) {}

  void start_dialing(TimePoint now, const SocketAddress& address);
  void stop_dialing(const SocketAddress& address);
  [[nodiscard]] DialStatus get_dial_status(const SocketAddress& address) const;
  [[nodiscard]] SiteId get_dialed_site(const SocketAddress& address) const;
  [[nodiscard]] PeerId get_dialed_peer(const SocketAddress& address) const;
  void run_timers(TimePoint now);
  [[nodiscard]] TimePoint get_next_time() const { return timers_.get_next_time(); }

  void handle_response(TimePoint now, const SocketAddress& source, const Signal& response);
  // For kCredentialRefused, kAlreadyConnected and kUnknownHandshake.
  void handle_rejection(TimePoint now, const Signal& rejection);
  void handle_overload(TimePoint now, const Signal& hint);
  void handle_unknown_connection(TimePoint now, const SocketAddress& source, ConnectionId connection_id);
  // Called for a Hello that this process sent itself.
  void handle_own_hello(const Signal& hello);

  // A session whose Finish was sent. Its first authenticated packet confirms it.
  [[nodiscard]] Session* find_unconfirmed_session(ConnectionId connection_id) const;
  [[nodiscard]] Session* find_unconfirmed_session(const Identity& identity, InstanceId instance_id) const;
  std::unique_ptr<Session> take_confirmed_session(TimePoint now, ConnectionId connection_id);

  // Binds the dials that lead to the session's process, and ends their attempts.
  void handle_session_added(const Session& session);
  void handle_session_removed(TimePoint now, PeerId peer);

 private:
  struct Attempt {
    HandshakeId id;
    TimePoint flight_start_time;
    TimePoint fallback_time;  // Of the next Hello from a fallback socket.
    ByteVector datagram;      // The Hello or the Finish.
    // Until the Response.
    std::optional<ConnectionIdLease> connection;
    std::unique_ptr<Handshake> handshake;
    // After it.
    std::unique_ptr<Session> session;
  };
  struct Dial {
    SocketAddress address;
    DialStatus failure = DialStatus::kNoResponse;
    PeerId peer = PeerId::kNone;
    SiteId site = SiteId::kNone;  // Of `peer`, also after its session has ended.
    std::optional<std::pair<Identity, InstanceId>> last_responder;
    TimePoint earliest_attempt_time = kDistantPast;
    TimePoint overload_time = kDistantPast;  // Of the newest kOverloaded.
    bool is_session_suspect = false;         // The peer claimed not to know the session.
    bool is_responder_verified = false;      // The last Response arrived on a fallback socket.
    std::optional<Attempt> attempt;
  };

  void run_timer(TimePoint now, Dial& dial);
  void start_attempt(TimePoint now, Dial& dial);
  void transmit_flight(TimePoint now, Dial& dial);
  // Returns false if there is no fallback socket for the address.
  bool send_fallback_hello(TimePoint now, Dial& dial);
  // Returns false if a wrong mapping may have led the Hello to `responder`.
  bool verify_responder(TimePoint now, Dial& dial, InstanceId responder, bool is_from_fallback_socket);
  void end_attempt(Dial& dial);
  void fail_attempt(TimePoint now, Dial& dial, DialStatus failure);
  [[nodiscard]] Dial* find_dial(HandshakeId handshake_id) const;

  SessionContext& context_;
  std::map<SocketAddress, Dial> dials_;
  std::unordered_map<HandshakeId, Dial*> dials_by_handshake_;
  std::map<ConnectionId, Dial*> unconfirmed_dials_;
  TimerQueue<SocketAddress> timers_;
};

}  // namespace viewcast
