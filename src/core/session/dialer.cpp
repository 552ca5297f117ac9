#include "core/session/dialer.h"

#include "core/base/error.h"
#include "core/base/ip_network.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr Duration kMinAttemptInterval = 250ms;
constexpr Duration kRefusedAttemptInterval = 2s;
constexpr Duration kConfirmationTimeout = 3s;
// A gateway that dials many others is also dialed by as many, whose flights must fit its downlink together.
constexpr Duration kIntervalPerDial = 8ms;
constexpr Duration kMaxRetransmissionInterval = 1s;
constexpr Duration kFallbackInterval = 4s;
// A deferred Hello is repeated after a random time in this range. The hint outlasts the loss of one.
constexpr Duration kMinDeferral = 300ms;
constexpr Duration kMaxDeferral = 900ms;
constexpr Duration kOverloadHintLifetime = 1500ms;

InitiatorKind get_initiator_kind(const Identity& identity) {
  if (identity.role != Role::kViewer) return InitiatorKind::kOther;
  return identity.limits == ViewerLimits{} ? InitiatorKind::kViewer : InitiatorKind::kGuest;
}

// Shorter than a long path's round trip: a redundant flight costs under 1 kB, a lost one without it a round trip.
Duration get_retransmission_interval(Duration elapsed) {
  if (elapsed < 500ms) return 100ms;
  return elapsed < 10s ? 250ms : 500ms;
}

}  // namespace

void Dialer::start_dialing(TimePoint now, const SocketAddress& address) {
  if (dials_.contains(address)) return;
  if (dials_.size() >= kMaxDialCount) {
    ++context_.counters.overload_count;
    return;
  }
  Dial& dial = dials_.emplace(address, Dial{.address = address}).first->second;
  // A starting gateway waits only briefly for its siblings, so their dials precede all others.
  if (context_.can_run_handshake_step() || context_.handshake_limiter.is_exempt(address))
    return start_attempt(now, dial);
  timers_.set_timer(address, now);
}

void Dialer::stop_dialing(const SocketAddress& address) {
  const auto entry = dials_.find(address);
  if (entry == dials_.end()) return;
  end_attempt(entry->second);
  timers_.cancel_timer(address);
  dials_.erase(entry);
}

DialStatus Dialer::get_dial_status(const SocketAddress& address) const {
  const auto entry = dials_.find(address);
  if (entry == dials_.end()) return DialStatus::kNoResponse;
  return entry->second.peer == PeerId::kNone ? entry->second.failure : DialStatus::kConnected;
}

SiteId Dialer::get_dialed_site(const SocketAddress& address) const {
  const auto entry = dials_.find(address);
  return entry == dials_.end() ? SiteId::kNone : entry->second.site;
}

PeerId Dialer::get_dialed_peer(const SocketAddress& address) const {
  const auto entry = dials_.find(address);
  return entry == dials_.end() ? PeerId::kNone : entry->second.peer;
}

void Dialer::run_timers(TimePoint now) {
  while (context_.can_run_handshake_step()) {
    const auto address = timers_.take_due_key(now);
    if (!address) return;
    run_timer(now, dials_.at(*address));
  }
}

void Dialer::run_timer(TimePoint now, Dial& dial) {
  const Session* session = context_.registry.find_session(dial.peer);
  if (dial.attempt) {
    const Attempt& attempt = *dial.attempt;
    const bool is_obsolete = attempt.session
                                 ? now - attempt.flight_start_time >= kConfirmationTimeout
                                 : session != nullptr && session->last_receive_time > attempt.flight_start_time;
    if (!is_obsolete) return transmit_flight(now, dial);
    end_attempt(dial);
  }
  TimePoint attempt_time = dial.earliest_attempt_time;
  if (session != nullptr && !dial.is_session_suspect) {
    attempt_time = std::max(attempt_time, session->last_receive_time + context_.config.redial_timeout);
  }
  if (attempt_time <= now) return start_attempt(now, dial);
  timers_.set_timer(dial.address, attempt_time);
}

void Dialer::start_attempt(TimePoint now, Dial& dial) {
  dial.earliest_attempt_time = now + kMinAttemptInterval;
  dial.is_session_suspect = false;
  Attempt& attempt = dial.attempt.emplace(Attempt{
      .id = HandshakeId{context_.random.draw_bits() | (uint64_t{1} << 63)},
      .flight_start_time = now,
      .fallback_time = now + kFallbackInterval,
      .connection = ConnectionIdLease(context_.registry, context_.random),
      .handshake = context_.security.create_handshake(HandshakeRole::kInitiator),
  });
  std::optional<ByteVector> flight = context_.run_handshake_step(*attempt.handshake, {});
  VIEWCAST_ASSERT(flight.has_value());
  attempt.datagram =
      encode_signal({.type = SignalType::kHello,
                     .handshake_id = attempt.id,
                     .parameters = context_.make_parameters(*attempt.connection),
                     .flight = std::move(*flight),
                     .initiator_kind = get_initiator_kind(context_.security.get_identity()),
                     .membership_tag = context_.security.compute_membership_tag(static_cast<uint64_t>(attempt.id))});
  dials_by_handshake_.emplace(attempt.id, &dial);
  transmit_flight(now, dial);
}

void Dialer::transmit_flight(TimePoint now, Dial& dial) {
  if (dial.failure == DialStatus::kOverloaded && now > dial.overload_time + kOverloadHintLifetime)
    dial.failure = DialStatus::kNoResponse;
  Duration interval = get_retransmission_interval(now - dial.attempt->flight_start_time);
  if (dial.attempt->session || context_.handshake_limiter.is_start_allowed(now, dial.address)) {
    const Attempt& attempt = *dial.attempt;
    context_.send_handshake(now, attempt.session ? attempt.session->address : dial.address, attempt.datagram);
    if (!attempt.session && now >= attempt.fallback_time) send_fallback_hello(now, dial);
    interval = std::clamp(kIntervalPerDial * std::ssize(dials_), interval, kMaxRetransmissionInterval);
  } else {
    // No flight has left, so the dial only waits for its turn at the limiter.
    interval = std::min(interval, kIntervalPerDial * std::ssize(dials_));
  }
  // The jitter spreads the retransmissions of dials that started together.
  const double interval_s = to_seconds(interval);
  timers_.set_timer(dial.address, now + from_seconds(interval_s * context_.random.draw_uniform(0.8, 1.0)));
}

bool Dialer::send_fallback_hello(TimePoint now, Dial& dial) {
  dial.attempt->fallback_time = now + kFallbackInterval;
  SocketAddress address = dial.address;
  if (!is_loopback_address(address)) address.socket_id = context_.sink.open_fallback_socket(now);
  if (address.socket_id != 0) context_.send_handshake(now, address, dial.attempt->datagram);
  return address.socket_id != 0;
}

bool Dialer::verify_responder(TimePoint now, Dial& dial, InstanceId responder, bool is_from_fallback_socket) {
  for (auto entry = dials_.lower_bound({.ip = dial.address.ip});
       entry != dials_.end() && entry->first.ip == dial.address.ip; ++entry) {
    Dial& other = entry->second;
    const Session* session = other.attempt && other.attempt->session ? other.attempt->session.get()
                                                                     : context_.registry.find_session(other.peer);
    if (&other == &dial || session == nullptr || session->remote.instance_id != responder) continue;
    if (!is_from_fallback_socket) return !send_fallback_hello(now, dial);
    if (other.is_responder_verified) continue;
    other.peer = PeerId::kNone;
    other.site = SiteId::kNone;
    other.last_responder.reset();
    fail_attempt(now, other, DialStatus::kNoResponse);
  }
  dial.is_responder_verified = is_from_fallback_socket;
  return true;
}

void Dialer::end_attempt(Dial& dial) {
  if (!dial.attempt) return;
  dials_by_handshake_.erase(dial.attempt->id);
  if (dial.attempt->session) unconfirmed_dials_.erase(dial.attempt->session->local_connection.get_id());
  dial.attempt.reset();
}

void Dialer::fail_attempt(TimePoint now, Dial& dial, DialStatus failure) {
  end_attempt(dial);
  dial.failure = failure;
  if (failure != DialStatus::kNoResponse) dial.earliest_attempt_time = now + kRefusedAttemptInterval;
  timers_.set_timer(dial.address, dial.earliest_attempt_time);
}

Dialer::Dial* Dialer::find_dial(HandshakeId handshake_id) const {
  const auto entry = dials_by_handshake_.find(handshake_id);
  return entry == dials_by_handshake_.end() ? nullptr : entry->second;
}

void Dialer::handle_response(TimePoint now, const SocketAddress& source, const Signal& response) {
  Dial* dial = find_dial(response.handshake_id);
  if (dial == nullptr || dial->attempt->session) return;  // An answer to a redundant Hello.
  if (!negotiate_protocol(context_.config.protocol, response.parameters->protocol)) {
    context_.record_mismatch(now, dial->address, response.parameters->protocol);
    return fail_attempt(now, *dial, DialStatus::kVersionMismatch);
  }
  if (response.type != SignalType::kResponse) return;
  if (!verify_responder(now, *dial, response.parameters->instance_id, source.socket_id != 0)) return;
  Attempt& attempt = *dial->attempt;
  std::optional<ByteVector> flight = context_.run_handshake_step(*attempt.handshake, response.flight);
  if (!flight) {
    ++context_.counters.refused_handshake_count;
    return fail_attempt(now, *dial, DialStatus::kPeerNotTrusted);
  }
  const ConnectionParameters local = context_.make_parameters(*attempt.connection);
  const ConnectionParameters& remote = *response.parameters;
  attempt.session = std::make_unique<Session>(Session{
      .local_connection = std::move(*attempt.connection),
      .handshake_id = attempt.id,
      .remote = remote,
      .credential = attempt.handshake->get_peer_credential(),
      .cipher = attempt.handshake->create_cipher(make_cipher_context(attempt.id, local, remote)),
      .address = {.ip = dial->address.ip, .port = dial->address.port, .socket_id = source.socket_id},
      .process_start_time = get_process_start_time(now, response),
  });
  const auto encode_finish = [&](ByteSpan message) {
    return encode_signal({.type = SignalType::kFinish,
                          .handshake_id = attempt.id,
                          .connection_id = remote.connection_id,
                          .flight = *flight,
                          .sealed_message = seal_signal_message(*attempt.session->cipher, SignalType::kFinish, message),
                          .uptime = context_.get_uptime(now)});
  };
  if (context_.security.is_revoked(attempt.session->credential)) {
    ++context_.counters.refused_handshake_count;
    return fail_attempt(now, *dial, DialStatus::kPeerNotTrusted);
  }
  const bool is_replaced = context_.is_replaced(now, *attempt.session);
  context_.sink.record_dial_response(attempt.session->address);
  attempt.handshake.reset();
  unconfirmed_dials_.emplace(local.connection_id, dial);
  dial->last_responder = {attempt.session->credential.identity, remote.instance_id};

  Session* existing = context_.registry.find_session(dial->last_responder->first, remote.instance_id);
  if (existing != nullptr) {
    dial->peer = existing->peer;
    dial->site = existing->credential.identity.get_site_id();
    // The peer will keep its session, and follows the next packet to this working path.
    if (now - existing->last_receive_time >= context_.config.redial_timeout)
      existing->address = attempt.session->address;
  }
  MessageWriter existing_session_id;
  existing_session_id.write(existing != nullptr ? existing->handshake_id : HandshakeId::kNone);
  if (is_replaced) existing_session_id.write(kReplacementNotice);
  attempt.flight_start_time = now;
  attempt.datagram = encode_finish(existing_session_id.get_bytes());
  transmit_flight(now, *dial);
  if (is_replaced) fail_attempt(now, *dial, DialStatus::kPeerReplaced);
}

void Dialer::handle_rejection(TimePoint now, const Signal& rejection) {
  Dial* dial = find_dial(rejection.handshake_id);
  if (dial == nullptr) return;
  fail_attempt(
      now, *dial,
      rejection.type == SignalType::kCredentialRefused ? DialStatus::kCredentialRefused : DialStatus::kNoResponse);
}

void Dialer::handle_overload(TimePoint now, const Signal& hint) {
  Dial* dial = find_dial(hint.handshake_id);
  if (dial == nullptr || dial->attempt->session) return;
  dial->failure = DialStatus::kOverloaded;
  dial->overload_time = now;
  dial->attempt->fallback_time = now + kFallbackInterval;
  timers_.set_timer(dial->address, now + from_seconds(context_.random.draw_uniform(to_seconds(kMinDeferral),
                                                                                   to_seconds(kMaxDeferral))));
}

void Dialer::handle_unknown_connection(TimePoint now, const SocketAddress& source, ConnectionId connection_id) {
  const auto entry = dials_.find({.ip = source.ip, .port = source.port});
  if (entry == dials_.end() || entry->second.attempt) return;
  const Session* session = context_.registry.find_session(entry->second.peer);
  if (session == nullptr || session->remote.connection_id != connection_id) return;
  entry->second.is_session_suspect = true;
  timers_.set_timer(entry->first, now);  // `source` has a socket_id if the session uses a fallback socket.
}

void Dialer::handle_own_hello(const Signal& hello) {
  Dial* dial = find_dial(hello.handshake_id);
  if (dial == nullptr) return;
  dial->failure = DialStatus::kOwnAddress;
  // A forged copy of a Hello must not end the dial, so it is only slowed down.
  timers_.set_timer(dial->address, dial->attempt->flight_start_time + kRefusedAttemptInterval);
  dial->earliest_attempt_time = dial->attempt->flight_start_time + kRefusedAttemptInterval;
  end_attempt(*dial);
}

Session* Dialer::find_unconfirmed_session(ConnectionId connection_id) const {
  const auto entry = unconfirmed_dials_.find(connection_id);
  return entry == unconfirmed_dials_.end() ? nullptr : entry->second->attempt->session.get();
}

Session* Dialer::find_unconfirmed_session(const Identity& identity, InstanceId instance_id) const {
  for (const auto& [connection_id, dial] : unconfirmed_dials_) {
    if (dial->attempt->session->is_same_process(identity, instance_id)) return dial->attempt->session.get();
  }
  return nullptr;
}

std::unique_ptr<Session> Dialer::take_confirmed_session(TimePoint now, ConnectionId connection_id) {
  Dial& dial = *unconfirmed_dials_.extract(connection_id).mapped();
  std::unique_ptr<Session> session = std::move(dial.attempt->session);
  fail_attempt(now, dial, DialStatus::kNoResponse);  // Redials unless the session is added.
  return session;
}

void Dialer::handle_session_added(const Session& session) {
  for (auto& [address, dial] : dials_) {
    const bool is_responder =
        dial.last_responder && session.is_same_process(dial.last_responder->first, dial.last_responder->second);
    if (!is_responder && address != session.address) continue;
    end_attempt(dial);
    dial.peer = session.peer;
    dial.site = session.credential.identity.get_site_id();
    dial.failure = DialStatus::kNoResponse;
    dial.is_session_suspect = false;
    timers_.set_timer(address, session.connect_time + context_.config.redial_timeout);
  }
}

void Dialer::handle_session_removed(TimePoint now, PeerId peer) {
  for (auto& [address, dial] : dials_) {
    if (dial.peer != peer) continue;
    dial.peer = PeerId::kNone;
    if (!dial.attempt) timers_.set_timer(address, std::max(now, dial.earliest_attempt_time));
  }
}

}  // namespace viewcast
