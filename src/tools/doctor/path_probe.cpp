#include "tools/doctor/path_probe.h"

#include <algorithm>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr int kRoundCount = 4;
constexpr Duration kRoundInterval = 500ms;

}  // namespace

PathProbe::PathProbe(std::span<const SocketAddress> addresses, SecurityProvider& security, DatagramSink& sink,
                     uint64_t seed, CredentialSerial own_serial)
    : security_(security), sink_(sink), random_(seed), own_serial_(own_serial) {
  for (const SocketAddress& address : addresses) reports_[address] = {};
}

void PathProbe::send_hello(TimePoint now, const SocketAddress& address, size_t mtu) {
  std::unique_ptr<Handshake> handshake = security_.create_handshake(HandshakeRole::kInitiator);
  MessageWriter serial;
  serial.write(own_serial_);
  const Signal hello{.type = SignalType::kHello,
                     .handshake_id = HandshakeId{random_.draw_bits() | 1},
                     .parameters = {{InstanceId{random_.draw_bits()}, ConnectionId{1}}},
                     .flight = handshake->process_flight({}).value(),
                     .sealed_message = serial.take_bytes()};
  send_datagram(sink_, address, encode_signal(hello, mtu - address.get_header_size()));
  sent_hellos_.emplace(hello.handshake_id, SentHello{address, mtu, now, std::move(handshake)});
}

void PathProbe::receive_datagram(TimePoint now, const SocketAddress& /*source*/, MutableByteSpan datagram) {
  const std::optional<Signal> response = decode_signal(datagram);
  if (!response || (response->type != SignalType::kResponse && response->type != SignalType::kVersionMismatch &&
                    response->type != SignalType::kCredentialRefused))
    return;
  const auto node = sent_hellos_.extract(response->handshake_id);
  if (!node) return;
  const SentHello& hello = node.mapped();
  PathReport& report = reports_.at(hello.address);
  report.round_trip_time = std::min(now - hello.time, report.round_trip_time.value_or(Duration::max()));
  report.mtu = std::max(report.mtu, hello.mtu);
  if (response->type == SignalType::kVersionMismatch) {
    if (response->parameters) report.other_protocol = response->parameters->protocol;
  } else if (response->type == SignalType::kCredentialRefused) {
    report.is_own_credential_revoked = true;
  } else if (hello.handshake->process_flight(response->flight)) {
    report.credential = hello.handshake->get_peer_credential();
  }
}

TimePoint PathProbe::advance(TimePoint now) {
  const bool is_complete =
      std::ranges::all_of(reports_, [](const auto& entry) { return entry.second.mtu == kProbedMtus.back(); });
  is_finished_ = is_complete || (round_count_ == kRoundCount && now >= next_round_time_);
  if (is_finished_) return kNever;
  if (now < next_round_time_) return next_round_time_;
  for (const auto& [address, report] : reports_) {
    for (const size_t mtu : kProbedMtus) {
      if (mtu > report.mtu) send_hello(now, address, mtu);
    }
  }
  ++round_count_;
  next_round_time_ = now + kRoundInterval;
  return next_round_time_;
}

}  // namespace viewcast
