// Dispatches datagrams to the Dialer, the Acceptor and the established sessions. Only this file calls the listener,
// and it holds no reference to a session across such a call.
#include "core/session/session_table.h"

#include <array>
#include <deque>
#include <utility>

#include "core/base/error.h"
#include "core/session/acceptor.h"

namespace viewcast {
namespace {

constexpr size_t kMaxPeerCountLimit = 32'768;
constexpr Duration kUnknownConnectionHintInterval = 50ms;
// A larger burst of Hellos would only displace its own handshakes from the Acceptor.
constexpr size_t kMaxQueuedFlightCount = Acceptor::kMaxPendingCount - kMaxHandshakeStepsPerTurn;

struct QueuedFlight {
  SocketAddress source;
  Signal signal;
};

struct SentHint {
  ConnectionId connection_id = ConnectionId::kNone;
  TimePoint time;
};

// Keeps the random sequences of two processes apart even if their seeds are equal.
Random make_random(uint64_t seed, const Identity& identity) {
  const uint64_t identity_bits = (uint64_t{static_cast<uint32_t>(identity.get_site_id())} << 32) |
                                 (uint64_t{static_cast<uint8_t>(identity.role)} << 16) | identity.index;
  return Random(Random(seed).draw_bits() ^ Random(~identity_bits).draw_bits());
}

bool is_viewer_hello(const Signal& signal) {
  return signal.type == SignalType::kHello && signal.initiator_kind != InitiatorKind::kOther;
}

bool has_flight(SignalType type) {
  return type == SignalType::kHello || type == SignalType::kResponse || type == SignalType::kFinish;
}

}  // namespace

class SessionTable::Implementation {
 public:
  Implementation(const SessionConfig& config, SecurityProvider& security, DatagramSink& sink, SessionListener& listener)
      : context{.config = config,
                .security = security,
                .sink = sink,
                .random = make_random(config.seed, security.get_identity())},
        listener_(listener) {
    VIEWCAST_ASSERT(config.max_peer_count <= kMaxPeerCountLimit && config.first_packet_number <= kMaxFirstPacketNumber);
    context.instance_id = InstanceId{context.random.draw_bits()};
  }

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) {
    if (datagram.size() >= kSessionOverhead && read_data_header(datagram).connection_id != ConnectionId::kNone) {
      receive_data_packet(now, source, datagram);
    } else if (std::optional<Signal> signal = decode_signal(datagram)) {
      if (is_deferred(now, source, *signal))
        return context.send_signal(source, {.type = SignalType::kOverloaded, .handshake_id = signal->handshake_id});
      const bool must_wait = has_queued_flight() || !context.can_run_handshake_step();
      if (has_flight(signal->type) && must_wait) return queue_flight(source, std::move(*signal));
      receive_signal(now, source, *signal);
    } else if (const std::optional<ProtocolSupport> remote = parse_foreign_signal(datagram)) {
      context.record_mismatch(now, source, *remote);
    } else {
      ++context.counters.malformed_count;
    }
  }

  TimePoint advance(TimePoint now) {
    context.start_time = std::min(context.start_time, now);
    if (revocation_version_ != context.security.get_revocation_version()) end_revoked_sessions(now);
    while (const auto peer = idle_timers_.take_due_key(now)) {
      const TimePoint expiry_time = get_session(*peer).last_receive_time + context.config.idle_timeout;
      if (expiry_time <= now) {
        end_session(now, *peer, /*should_notify_peer=*/true);
      } else {
        idle_timers_.set_timer(*peer, expiry_time);
      }
    }
    while (has_queued_flight() && context.can_run_handshake_step()) {
      std::deque<QueuedFlight>& queue = queued_flights_.empty() ? queued_viewer_hellos_ : queued_flights_;
      const QueuedFlight flight = std::move(queue.front());
      queue.pop_front();
      receive_signal(now, flight.source, flight.signal);
    }
    acceptor_.run_timers(now);
    dialer.run_timers(now);
    if (std::exchange(context.handshake_step_count, 0) >= kMaxHandshakeStepsPerTurn) return now + 1us;
    return std::min({idle_timers_.get_next_time(), acceptor_.get_next_time(), dialer.get_next_time(),
                     context.mismatches.remove_expired(now)});
  }

  void end_session(TimePoint now, PeerId peer, bool should_notify_peer) {
    const std::unique_ptr<Session> session = context.registry.take_session(peer);
    if (!session) return;
    if (should_notify_peer) context.send_sealed_signal(*session, SignalType::kClose, {});
    idle_timers_.cancel_timer(peer);
    dialer.handle_session_removed(now, peer);
    listener_.on_session_disconnected(now, peer);
  }

  [[nodiscard]] Session& get_session(PeerId peer) const {
    Session* session = context.registry.find_session(peer);
    VIEWCAST_ASSERT(session != nullptr);
    return *session;
  }

  SessionContext context;
  Dialer dialer{context};

 private:
  [[nodiscard]] Session* find_receiving_session(ConnectionId connection_id) const {
    Session* session = context.registry.find_session(connection_id);
    return session != nullptr ? session : dialer.find_unconfirmed_session(connection_id);
  }

  void receive_data_packet(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) {
    const DataHeader header = read_data_header(datagram);
    Session* session = find_receiving_session(header.connection_id);
    if (session == nullptr) return report_unknown_connection(now, source, header.connection_id);
    const uint64_t packet_number = session->replay_window.expand_number(header.truncated_packet_number);
    if (!session->replay_window.is_acceptable(packet_number)) {
      ++context.counters.replayed_count;
      return;
    }
    if (!session->cipher->open_packet(packet_number, datagram.subspan(kDataHeaderSize))) {
      ++context.counters.unauthenticated_count;
      return;
    }
    if (session->peer == PeerId::kNone) {
      session =
          context.registry.find_session(add_session(now, dialer.take_confirmed_session(now, header.connection_id)));
      if (session == nullptr) return;
    }
    if (session->replay_window.is_newest(packet_number) && session->address != source) {
      session->address = source;
      ++context.counters.address_change_count;
    }
    session->replay_window.record_number(packet_number);
    session->last_receive_time = now;
    listener_.on_session_packet(now, session->peer, packet_number,
                                datagram.subspan(kDataHeaderSize, datagram.size() - kSessionOverhead));
  }

  // The hint is smaller than any data packet, and makes a dialer notice a restart within one round trip.
  void report_unknown_connection(TimePoint now, const SocketAddress& source, ConnectionId connection_id) {
    ++context.counters.unknown_connection_count;
    SentHint& hint = sent_hints_[static_cast<uint16_t>(connection_id) % sent_hints_.size()];
    if (hint.connection_id == connection_id && now - hint.time < kUnknownConnectionHintInterval) return;
    hint = {connection_id, now};
    context.send_signal(source, {.type = SignalType::kUnknownConnection, .connection_id = connection_id});
  }

  bool is_deferred(TimePoint now, const SocketAddress& source, const Signal& signal) {
    return is_viewer_hello(signal) && !acceptor_.has_handshake(signal.handshake_id) &&
           !listener_.accept_viewer_hello(now, {.source = source,
                                                .is_guest = signal.initiator_kind == InitiatorKind::kGuest,
                                                .queued_hello_count = queued_viewer_hellos_.size()});
  }

  [[nodiscard]] bool has_queued_flight() const { return !queued_flights_.empty() || !queued_viewer_hellos_.empty(); }

  void queue_flight(const SocketAddress& source, Signal signal) {
    std::deque<QueuedFlight>& queue = is_viewer_hello(signal) ? queued_viewer_hellos_ : queued_flights_;
    queue.insert(context.handshake_limiter.is_exempt(source) ? queue.begin() : queue.end(),
                 {source, std::move(signal)});
    if (queue.size() <= kMaxQueuedFlightCount) return;
    queue.pop_back();
    ++context.counters.overload_count;
  }

  void receive_signal(TimePoint now, const SocketAddress& source, const Signal& signal) {
    switch (signal.type) {
      case SignalType::kHello:
        if (signal.parameters->instance_id == context.instance_id) return dialer.handle_own_hello(signal);
        return acceptor_.handle_hello(now, source, signal);
      case SignalType::kResponse:
      case SignalType::kVersionMismatch:
        return dialer.handle_response(now, source, signal);
      case SignalType::kFinish:
        if (std::unique_ptr<Session> session = acceptor_.handle_finish(now, source, signal)) {
          context.send_sealed_signal(*session, SignalType::kConfirm);
          add_session(now, std::move(session));
        }
        return;
      case SignalType::kConfirm:
      case SignalType::kClose:
      case SignalType::kLiveness:
        return receive_sealed_signal(now, signal);
      case SignalType::kCredentialRefused:
      case SignalType::kAlreadyConnected:
      case SignalType::kUnknownHandshake:
        return dialer.handle_rejection(now, signal);
      case SignalType::kOverloaded:
        return dialer.handle_overload(now, signal);
      case SignalType::kUnknownConnection:
        return dialer.handle_unknown_connection(now, source, signal.connection_id);
    }
  }

  void receive_sealed_signal(TimePoint now, const Signal& signal) {
    Session* session = find_receiving_session(signal.connection_id);
    if (session == nullptr) {
      ++context.counters.unknown_connection_count;
    } else if (signal.type == SignalType::kLiveness && !signal.sealed_message.empty() &&
               signal.sealed_message == session->liveness_message) {
      session->liveness_time = now;
    } else if (const std::optional<ByteVector> message = open_signal_message(*session->cipher, signal); !message) {
      ++context.counters.unauthenticated_count;
    } else if (signal.type == SignalType::kLiveness) {
      session->liveness_time = now;
      session->liveness_message = signal.sealed_message;
    } else if (signal.type == SignalType::kClose && context.record_replacement_notice(*session, *message)) {
      // An unconfirmed session ends at the kCredentialRefused that follows.
      if (session->peer != PeerId::kNone) end_session(now, session->peer, /*should_notify_peer=*/false);
    } else if (session->peer == PeerId::kNone) {
      std::unique_ptr<Session> confirmed = dialer.take_confirmed_session(now, signal.connection_id);
      if (signal.type == SignalType::kConfirm) add_session(now, std::move(confirmed));
    } else if (signal.type == SignalType::kClose) {
      end_session(now, session->peer, /*should_notify_peer=*/false);
    }
  }

  // Returns PeerId::kNone if the session was refused.
  PeerId add_session(TimePoint now, std::unique_ptr<Session> new_session) {
    const bool is_revoked = context.security.is_revoked(new_session->credential);
    if (is_revoked || !context.has_capacity_for(*new_session)) {
      ++(is_revoked ? context.counters.refused_handshake_count : context.counters.overload_count);
      context.send_sealed_signal(*new_session, SignalType::kClose);
      return PeerId::kNone;
    }
    if (Session* predecessor = context.registry.find_predecessor(*new_session)) {
      if (predecessor->address != new_session->address && new_session->is_newer_gateway(*predecessor)) {
        context.send_replacement_notice(*predecessor);
      }
      end_session(now, predecessor->peer, /*should_notify_peer=*/false);
    }
    Session& session = context.registry.add_session(std::move(new_session));
    session.connect_time = session.last_receive_time = now;
    session.next_packet_number = context.config.first_packet_number;
    const PeerId peer = session.peer;
    const Identity identity = session.credential.identity;
    ++context.counters.connected_count;
    idle_timers_.set_timer(peer, now + context.config.idle_timeout);
    dialer.handle_session_added(session);
    listener_.on_session_connected(now, peer, identity);
    return peer;
  }

  void end_revoked_sessions(TimePoint now) {
    revocation_version_ = context.security.get_revocation_version();
    for (const PeerId peer : context.registry.list_peers()) {
      const Session* session = context.registry.find_session(peer);
      if (session != nullptr && context.security.is_revoked(session->credential)) {
        end_session(now, peer, /*should_notify_peer=*/true);
      }
    }
  }

  SessionListener& listener_;
  Acceptor acceptor_{context, dialer};
  TimerQueue<PeerId> idle_timers_;
  std::deque<QueuedFlight> queued_flights_;
  // They wait for the other flights, so that a crowd delays neither cameras nor the handshakes that have begun.
  std::deque<QueuedFlight> queued_viewer_hellos_;
  uint64_t revocation_version_ = 0;
  std::array<SentHint, 256> sent_hints_{};  // A direct-mapped cache.
};

SessionTable::SessionTable(const SessionConfig& config, SecurityProvider& security, DatagramSink& sink,
                           SessionListener& listener)
    : implementation_(std::make_unique<Implementation>(config, security, sink, listener)) {}

SessionTable::~SessionTable() = default;

void SessionTable::receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) {
  implementation_->receive_datagram(now, source, datagram);
}

TimePoint SessionTable::advance(TimePoint now) {
  return implementation_->advance(now);
}

void SessionTable::start_dialing(TimePoint now, const SocketAddress& address) {
  implementation_->dialer.start_dialing(now, address);
}

void SessionTable::stop_dialing(const SocketAddress& address) {
  implementation_->dialer.stop_dialing(address);
}

DialStatus SessionTable::get_dial_status(const SocketAddress& address) const {
  return implementation_->dialer.get_dial_status(address);
}

SiteId SessionTable::get_dialed_site(const SocketAddress& address) const {
  return implementation_->dialer.get_dialed_site(address);
}

PeerId SessionTable::get_dialed_peer(const SocketAddress& address) const {
  return implementation_->dialer.get_dialed_peer(address);
}

void SessionTable::disconnect_peer(TimePoint now, PeerId peer) {
  implementation_->end_session(now, peer, /*should_notify_peer=*/true);
}

void SessionTable::set_handshake_limit(std::optional<HandshakeLimit> limit) {
  implementation_->context.handshake_limiter.set_limit(std::move(limit));
}

uint64_t SessionTable::send_packet(PeerId peer, ByteSpan header, ByteSpan body) {
  Session& session = implementation_->get_session(peer);
  const uint64_t packet_number = session.next_packet_number++;
  const MutableByteSpan datagram =
      implementation_->context.sink.allocate_datagram(session.address, header.size() + body.size() + kSessionOverhead);
  write_data_header(datagram, session.remote.connection_id, packet_number);
  session.cipher->seal_packet(packet_number, header, body, datagram.subspan(kDataHeaderSize));
  return packet_number;
}

uint64_t SessionTable::get_next_packet_number(PeerId peer) const {
  return implementation_->get_session(peer).next_packet_number;
}

const SocketAddress& SessionTable::get_address(PeerId peer) const {
  return implementation_->get_session(peer).address;
}

uint64_t SessionTable::get_instance_id(PeerId peer) const {
  return static_cast<uint64_t>(implementation_->get_session(peer).remote.instance_id);
}

uint64_t SessionTable::get_own_instance_id() const {
  return static_cast<uint64_t>(implementation_->context.instance_id);
}

const PeerCredential& SessionTable::get_credential(PeerId peer) const {
  return implementation_->get_session(peer).credential;
}

NegotiatedProtocol SessionTable::get_protocol(PeerId peer) const {
  return *negotiate_protocol(implementation_->context.config.protocol,
                             implementation_->get_session(peer).remote.protocol);
}

LivenessNotice SessionTable::make_liveness_notice(PeerId peer) const {
  const Session& session = implementation_->get_session(peer);
  return {session.address, encode_signal(session.make_sealed_signal(SignalType::kLiveness))};
}

TimePoint SessionTable::get_liveness_time(PeerId peer) const {
  return implementation_->get_session(peer).liveness_time;
}

std::vector<VersionMismatch> SessionTable::list_version_mismatches() const {
  return implementation_->context.mismatches.list_mismatches();
}

const SecurityProvider& SessionTable::get_security() const {
  return implementation_->context.security;
}

const SessionCounters& SessionTable::get_counters() const {
  return implementation_->context.counters;
}

}  // namespace viewcast
