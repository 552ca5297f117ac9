// The established sessions and their indexes, and the state that the two sides of the handshake share.
#pragma once

#include <map>
#include <unordered_map>

#include "core/base/random.h"
#include "core/session/handshake_limiter.h"
#include "core/session/mismatch_table.h"
#include "core/session/replay_window.h"
#include "core/session/session_packets.h"

namespace viewcast {

class SessionRegistry;

// Holds a connection id from the start of a handshake to the end of its session.
class ConnectionIdLease {
 public:
  ConnectionIdLease(SessionRegistry& registry, Random& random);
  [[nodiscard]] ConnectionId get_id() const { return releaser_.get_deleter().connection_id; }

 private:
  struct Releaser {
    ConnectionId connection_id;
    void operator()(SessionRegistry* registry) const;
  };
  std::unique_ptr<SessionRegistry, Releaser> releaser_;
};

struct Session {
  ConnectionIdLease local_connection;
  HandshakeId handshake_id;
  ConnectionParameters remote;
  PeerCredential credential;
  std::unique_ptr<PacketCipher> cipher;
  SocketAddress address;
  std::optional<TimePoint> process_start_time;  // Of a gateway that has stated its uptime.
  ReplayWindow replay_window{remote.first_packet_number};

  // Set when the session is added to the registry.
  PeerId peer = PeerId::kNone;
  TimePoint connect_time;
  TimePoint last_receive_time;
  TimePoint liveness_time = kDistantPast;
  ByteVector
      liveness_message;  // Once authenticated. Opening it again would evict the data packets' key from the cache.
  uint64_t next_packet_number = 0;

  [[nodiscard]] bool is_same_process(const Identity& identity, InstanceId instance_id) const {
    return remote.instance_id == instance_id && credential.identity == identity;
  }
  [[nodiscard]] Signal make_sealed_signal(SignalType type, ByteSpan message = {}) const {
    return {.type = type,
            .connection_id = remote.connection_id,
            .sealed_message = seal_signal_message(*cipher, type, message)};
  }
  // Whether this is another process than the gateway `other`, and has started later.
  [[nodiscard]] bool is_newer_gateway(const Session& other) const {
    return other.credential.identity.role == Role::kGateway && remote.instance_id != other.remote.instance_id &&
           other.process_start_time && process_start_time > other.process_start_time;
  }
};

// When the sender of `signal` started, if it states a valid uptime.
std::optional<TimePoint> get_process_start_time(TimePoint now, const Signal& signal);

class SessionRegistry {
 public:
  // More than one, so that the gateway can tell an older process that a newer one has replaced it.
  static constexpr int kMaxSessionsPerCamera = 4;

  Session& add_session(std::unique_ptr<Session> session);
  std::unique_ptr<Session> take_session(PeerId peer);

  [[nodiscard]] Session* find_session(PeerId peer) const;
  [[nodiscard]] Session* find_session(ConnectionId connection_id) const;
  [[nodiscard]] Session* find_session(const Identity& identity, InstanceId instance_id) const;
  // The session that `successor` replaces: one with the same process or the same gateway, or the longest silent one of
  // a camera that has kMaxSessionsPerCamera.
  [[nodiscard]] Session* find_predecessor(const Session& successor) const;
  // In ascending order.
  [[nodiscard]] std::vector<PeerId> list_peers() const;
  [[nodiscard]] size_t get_session_count() const { return sessions_.size(); }

 private:
  friend class ConnectionIdLease;

  // Null while the handshake is pending. Declared first, so that it outlives the sessions' leases.
  std::unordered_map<ConnectionId, Session*> sessions_by_connection_;
  std::unordered_map<PeerId, std::unique_ptr<Session>> sessions_;
  std::multimap<Identity, Session*> sessions_by_identity_;  // Without viewers, of which thousands may share one.
  std::multimap<InstanceId, Session*> sessions_by_instance_;
  uint32_t last_peer_id_ = 0;
};

struct SessionContext {
  SessionConfig config;
  SecurityProvider& security;
  DatagramSink& sink;
  Random random;
  InstanceId instance_id;
  SessionCounters counters;
  SessionRegistry registry;
  HandshakeLimiter handshake_limiter;
  MismatchTable mismatches;
  size_t handshake_step_count = 0;  // In the current turn.
  TimePoint start_time = kNever;    // Of the first turn.

  // For Signal::uptime.
  [[nodiscard]] std::optional<Duration> get_uptime(TimePoint now) const;
  // Whether a live gateway with the identity of `session` has started later. It keeps its session.
  [[nodiscard]] bool is_replaced(TimePoint now, const Session& session) const;
  [[nodiscard]] bool can_run_handshake_step() const { return handshake_step_count < kMaxHandshakeStepsPerTurn; }
  std::optional<ByteVector> run_handshake_step(Handshake& handshake, ByteSpan flight) {
    ++handshake_step_count;
    return handshake.process_flight(flight);
  }
  [[nodiscard]] ConnectionParameters make_parameters(const ConnectionIdLease& lease) const {
    return {instance_id, lease.get_id(), config.first_packet_number, config.protocol};
  }
  void record_mismatch(TimePoint now, const SocketAddress& address, const ProtocolSupport& remote) {
    mismatches.record_mismatch(now, {.address = address, .local = config.protocol, .remote = remote});
  }
  void send_handshake(TimePoint now, const SocketAddress& destination, ByteSpan datagram) {
    const size_t wire_size = datagram.size() + destination.get_header_size();
    counters.handshake_byte_count += wire_size;
    handshake_limiter.record_flight(now, destination, wire_size);
    send_datagram(sink, destination, datagram);
  }
  [[nodiscard]] bool has_capacity_for(const Session& session) const {
    // One viewer credential opens any number of sessions, so a quarter of the table is reserved for the other roles.
    const size_t reserved_count = session.credential.identity.role == Role::kViewer ? config.max_peer_count / 4 : 0;
    return registry.get_session_count() + reserved_count < config.max_peer_count ||
           registry.find_predecessor(session) != nullptr;
  }
  void send_signal(const SocketAddress& destination, const Signal& signal) {
    send_datagram(sink, destination, encode_signal(signal));
  }
  // Closes `session`, and tells its process that a newer gateway has its credential.
  void send_replacement_notice(Session& session);
  // `message` is the content of a kClose from `session`, or the rest of its kFinish. Returns whether that is a notice
  // of replacement.
  bool record_replacement_notice(const Session& session, ByteSpan message);
  // Sends kConfirm or kClose.
  void send_sealed_signal(const Session& session, SignalType type, ByteSpan message = {}) {
    send_signal(session.address, session.make_sealed_signal(type, message));
  }
};

}  // namespace viewcast
