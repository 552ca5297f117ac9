// The responder's side of the handshake.
//
// It answers each datagram with at most one, and never retransmits by itself. When both processes dial at once, the
// handshake initiated by the lower instance id wins.
#pragma once

#include <set>

#include "core/base/leaky_bucket.h"
#include "core/session/dialer.h"

namespace viewcast {

class Acceptor {
 public:
  // When it is reached, the handshake whose initiator was silent longest is dropped.
  static constexpr size_t kMaxPendingCount = 1024;
  // Limits the CPU time that unauthenticated senders can use: each Hello costs a key exchange and a signature.
  static constexpr double kMaxHandshakesPerSecond = 500;

  Acceptor(SessionContext& context, const Dialer& dialer) : context_(context), dialer_(dialer) {}

  void handle_hello(TimePoint now, const SocketAddress& source, const Signal& hello);
  // Returns the new session if the handshake is complete and is to be confirmed.
  std::unique_ptr<Session> handle_finish(TimePoint now, const SocketAddress& source, const Signal& finish);
  [[nodiscard]] bool has_handshake(HandshakeId id) const { return pending_handshakes_.contains(id); }
  void run_timers(TimePoint now);
  [[nodiscard]] TimePoint get_next_time() const { return timers_.get_next_time(); }

 private:
  struct PendingHandshake {
    TimePoint start_time;
    ConnectionParameters remote;
    // Until the Finish.
    ConnectionIdLease connection;
    ConnectionId connection_id;
    std::unique_ptr<Handshake> handshake;
    ByteVector response;
    // After it.
    std::unique_ptr<Session> session;
    HandshakeId existing_session_id = HandshakeId::kNone;
  };

  HandshakePriority record_hello(TimePoint now, const SocketAddress& source, const Signal& hello);
  bool admit_handshake(TimePoint now, HandshakePriority priority);
  bool authenticate_initiator(TimePoint now, PendingHandshake& pending, const SocketAddress& source,
                              const Signal& finish);
  [[nodiscard]] bool is_redundant(const PendingHandshake& pending) const;
  [[nodiscard]] bool is_preceded_by_own_dial(const PendingHandshake& pending) const;
  void reject_handshake(const SocketAddress& source, HandshakeId handshake_id, SignalType type);
  void erase_handshake(HandshakeId handshake_id);

  SessionContext& context_;
  const Dialer& dialer_;
  std::map<HandshakeId, PendingHandshake> pending_handshakes_;
  TimerQueue<HandshakeId> timers_;
  LeakyBucket rate_limit_;
  std::array<LeakyBucket, 1024> handshake_rates_;  // By HandshakeId. Only Hellos with a member's tag count in any rate.
  // A source is an IPv4 address or an IPv6 /64, and a network is a /16 or a /32.
  std::array<LeakyBucket, 1024> source_rates_;   // By a hash of the source.
  std::array<LeakyBucket, 1024> network_rates_;  // Of the unknown sources, by a hash of the network.
  LeakyBucket unknown_rate_;                     // Of all unknown sources.
  std::set<SocketAddress> known_sources_;        // Those that have opened a session.
};

}  // namespace viewcast
