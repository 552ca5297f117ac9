#include "core/session/acceptor.h"

#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr Duration kPendingTimeout = 4s;
constexpr Duration kHandshakeCost = from_seconds(1 / Acceptor::kMaxHandshakesPerSecond);
// A source, or one replayed Hello, is frequent above 50 Hellos a second, after a burst of 100.
constexpr Duration kSourceHelloCost = 20ms;
constexpr Duration kSourceBurstTime = 2s;
// A network, and all unknown sources together, are frequent above the same rate, after a burst of 1,000.
constexpr Duration kNetworkBurstTime = 20s;
// The part of the burst of handshakes that each HandshakePriority has beyond the next lower one.
constexpr size_t kReservedHandshakeCount = 64;
// When it is reached, the sources are forgotten until their next sessions.
constexpr size_t kMaxKnownSourceCount = 16'384;

// Keeps the given number of leading bytes of the IP address, and no port.
SocketAddress truncate_address(const SocketAddress& address, int ipv4_size, int ipv6_size) {
  SocketAddress prefix{.ip = address.ip};
  std::fill(address.is_ipv4() ? prefix.ip.end() - 4 + ipv4_size : prefix.ip.begin() + ipv6_size, prefix.ip.end(), 0);
  return prefix;
}

SocketAddress get_source_prefix(const SocketAddress& address) {
  return truncate_address(address, 4, 8);
}

// Returns whether the Hellos that `rate` counts are frequent.
bool count_hello(TimePoint now, LeakyBucket& rate, Duration burst_time) {
  const Duration backlog = rate.get_backlog(now);
  if (backlog < 2 * burst_time) rate.add_cost(now, kSourceHelloCost);
  return backlog >= burst_time;
}

}  // namespace

HandshakePriority Acceptor::record_hello(TimePoint now, const SocketAddress& source, const Signal& hello) {
  const auto nonce = static_cast<uint64_t>(hello.handshake_id);
  if (hello.membership_tag != context_.security.compute_membership_tag(nonce) ||
      count_hello(now, handshake_rates_.at(nonce % handshake_rates_.size()), kSourceBurstTime)) {
    return HandshakePriority::kFlooding;
  }
  const auto select_bucket = [](auto& buckets, const SocketAddress& prefix) -> LeakyBucket& {
    return buckets.at(std::hash<SocketAddress>{}(prefix) % buckets.size());
  };
  const SocketAddress prefix = get_source_prefix(source);
  if (count_hello(now, select_bucket(source_rates_, prefix), kSourceBurstTime)) return HandshakePriority::kFlooding;
  if (known_sources_.contains(prefix)) return HandshakePriority::kNormal;
  if (count_hello(now, select_bucket(network_rates_, truncate_address(source, 2, 4)), kNetworkBurstTime)) {
    return HandshakePriority::kFlooding;
  }
  return count_hello(now, unknown_rate_, kNetworkBurstTime) ? HandshakePriority::kUnknown : HandshakePriority::kNormal;
}

bool Acceptor::admit_handshake(TimePoint now, HandshakePriority priority) {
  const size_t burst_count = kMaxPendingCount + (static_cast<size_t>(priority) * kReservedHandshakeCount);
  if (rate_limit_.get_backlog(now) >= kHandshakeCost * static_cast<int64_t>(burst_count)) {
    ++context_.counters.overload_count;
    return false;
  }
  rate_limit_.add_cost(now, kHandshakeCost);
  if (pending_handshakes_.size() >= kMaxPendingCount) {
    ++context_.counters.overload_count;
    pending_handshakes_.erase(*timers_.take_due_key(kNever));
  }
  return true;
}

void Acceptor::handle_hello(TimePoint now, const SocketAddress& source, const Signal& hello) {
  const HandshakePriority priority = record_hello(now, source, hello);
  if (!context_.handshake_limiter.is_start_allowed(now, source, priority)) return;
  if (!negotiate_protocol(context_.config.protocol, hello.parameters->protocol)) {
    context_.record_mismatch(now, source, hello.parameters->protocol);
    return context_.send_signal(source, {.type = SignalType::kVersionMismatch,
                                         .handshake_id = hello.handshake_id,
                                         .parameters = {{.protocol = context_.config.protocol}}});
  }
  if (!hello.sealed_message.empty()) {
    CredentialSerial probed_serial{};
    MessageReader(hello.sealed_message).read(probed_serial);
    if (context_.security.is_revoked(probed_serial)) {
      return context_.send_signal(source, {.type = SignalType::kCredentialRefused, .handshake_id = hello.handshake_id});
    }
  }
  auto entry = pending_handshakes_.find(hello.handshake_id);
  if (entry == pending_handshakes_.end()) {
    if (!admit_handshake(now, priority)) return;
    std::unique_ptr<Handshake> handshake = context_.security.create_handshake(HandshakeRole::kResponder);
    std::optional<ByteVector> flight = context_.run_handshake_step(*handshake, hello.flight);
    if (!flight) {
      ++context_.counters.refused_handshake_count;
      return;
    }
    ConnectionIdLease connection(context_.registry, context_.random);
    const ConnectionParameters local = context_.make_parameters(connection);
    PendingHandshake pending{
        .start_time = now,
        .remote = *hello.parameters,
        .connection = std::move(connection),
        .connection_id = local.connection_id,
        .handshake = std::move(handshake),
        .response = encode_signal({.type = SignalType::kResponse,
                                   .handshake_id = hello.handshake_id,
                                   .parameters = local,
                                   .flight = std::move(*flight),
                                   .uptime = context_.get_uptime(now)}),
    };
    entry = pending_handshakes_.emplace(hello.handshake_id, std::move(pending)).first;
  }
  timers_.set_timer(hello.handshake_id, now + kPendingTimeout);
  context_.send_handshake(now, source, entry->second.response);
}

std::unique_ptr<Session> Acceptor::handle_finish(TimePoint now, const SocketAddress& source, const Signal& finish) {
  if (Session* session = context_.registry.find_session(finish.connection_id);
      session != nullptr && session->handshake_id == finish.handshake_id) {
    context_.send_sealed_signal(*session, SignalType::kConfirm);
    return nullptr;
  }
  const auto entry = pending_handshakes_.find(finish.handshake_id);
  if (entry == pending_handshakes_.end() || entry->second.connection_id != finish.connection_id) {
    ++context_.counters.unknown_connection_count;
    context_.send_signal(source, {.type = SignalType::kUnknownHandshake, .handshake_id = finish.handshake_id});
    return nullptr;
  }
  PendingHandshake& pending = entry->second;
  if ((!pending.session && !authenticate_initiator(now, pending, source, finish)) ||
      context_.security.is_revoked(pending.session->credential)) {
    ++context_.counters.refused_handshake_count;
    reject_handshake(source, finish.handshake_id, SignalType::kCredentialRefused);
  } else if (context_.is_replaced(now, *pending.session)) {
    ++context_.counters.refused_handshake_count;
    context_.send_replacement_notice(*pending.session);
    reject_handshake(source, finish.handshake_id, SignalType::kCredentialRefused);
  } else if (is_redundant(pending)) {
    reject_handshake(source, finish.handshake_id, SignalType::kAlreadyConnected);
  } else if (is_preceded_by_own_dial(pending)) {
    // Decided again at the next retransmission, in case the own handshake fails.
    timers_.set_timer(finish.handshake_id, now + kPendingTimeout);
  } else if (!context_.has_capacity_for(*pending.session)) {
    ++context_.counters.overload_count;
  } else {
    std::unique_ptr<Session> session = std::move(pending.session);
    erase_handshake(finish.handshake_id);
    if (known_sources_.size() >= kMaxKnownSourceCount) known_sources_.clear();
    known_sources_.insert(get_source_prefix(source));
    return session;
  }
  return nullptr;
}

bool Acceptor::authenticate_initiator(TimePoint now, PendingHandshake& pending, const SocketAddress& source,
                                      const Signal& finish) {
  if (!context_.run_handshake_step(*pending.handshake, finish.flight)) return false;
  std::unique_ptr<PacketCipher> cipher = pending.handshake->create_cipher(
      make_cipher_context(finish.handshake_id, pending.remote, context_.make_parameters(pending.connection)));
  const std::optional<ByteVector> message = open_signal_message(*cipher, finish);
  if (!message) return false;
  MessageReader reader(*message);
  reader.read(pending.existing_session_id);
  pending.session = std::make_unique<Session>(Session{
      .local_connection = std::move(pending.connection),
      .handshake_id = finish.handshake_id,
      .remote = pending.remote,
      .credential = pending.handshake->get_peer_credential(),
      .cipher = std::move(cipher),
      .address = source,
      // `finish` may have waited for this process to resume, but the initiator already ran when its Hello arrived.
      .process_start_time = std::min(get_process_start_time(now, finish), std::optional(pending.start_time)),
  });
  pending.handshake.reset();
  // An initiator that sends a notice opens no session.
  return !context_.record_replacement_notice(*pending.session, ByteSpan(*message).last(reader.get_remaining_size()));
}

// True if the initiator still has the current session, or began this handshake before that session existed.
bool Acceptor::is_redundant(const PendingHandshake& pending) const {
  const Session* existing =
      context_.registry.find_session(pending.session->credential.identity, pending.remote.instance_id);
  return existing != nullptr &&
         (existing->handshake_id == pending.existing_session_id || pending.start_time <= existing->connect_time);
}

// True if a handshake of this process with the initiator wins the tie, or was already accepted by the initiator.
bool Acceptor::is_preceded_by_own_dial(const PendingHandshake& pending) const {
  const Session* unconfirmed =
      dialer_.find_unconfirmed_session(pending.session->credential.identity, pending.remote.instance_id);
  return unconfirmed != nullptr && (context_.instance_id < pending.remote.instance_id ||
                                    unconfirmed->handshake_id == pending.existing_session_id);
}

void Acceptor::reject_handshake(const SocketAddress& source, HandshakeId handshake_id, SignalType type) {
  context_.send_signal(source, {.type = type, .handshake_id = handshake_id});
  erase_handshake(handshake_id);
}

void Acceptor::erase_handshake(HandshakeId handshake_id) {
  timers_.cancel_timer(handshake_id);
  pending_handshakes_.erase(handshake_id);
}

void Acceptor::run_timers(TimePoint now) {
  while (const auto handshake_id = timers_.take_due_key(now)) pending_handshakes_.erase(*handshake_id);
}

}  // namespace viewcast
