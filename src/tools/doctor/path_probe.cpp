#include "tools/doctor/path_probe.h"

#include <algorithm>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr int kRoundCount = 4;
constexpr Duration kRoundInterval = 500ms;
// Between two addresses, so that the cryptography for one does not count as the round trip of another.
constexpr Duration kAddressInterval = 10ms;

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
  const uint64_t handshake_id = random_.draw_bits() | 1;
  const Signal hello{.type = SignalType::kHello,
                     .handshake_id = HandshakeId{handshake_id},
                     .parameters = {{InstanceId{random_.draw_bits()}, ConnectionId{1}}},
                     .flight = handshake->process_flight({}).value(),
                     .sealed_message = serial.take_bytes(),
                     .membership_tag = security_.compute_membership_tag(handshake_id)};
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
  is_finished_ = is_complete || (round_count_ == kRoundCount && now >= next_send_time_);
  if (is_finished_) return kNever;
  if (now < next_send_time_) return next_send_time_;
  const auto& [address, report] = *std::next(reports_.begin(), static_cast<ptrdiff_t>(address_index_));
  for (const size_t mtu : kProbedMtus) {
    if (mtu > report.mtu) send_hello(now, address, mtu);
  }
  address_index_ = (address_index_ + 1) % reports_.size();
  if (address_index_ == 0) ++round_count_;
  next_send_time_ = now + (address_index_ == 0 ? kRoundInterval : kAddressInterval);
  return next_send_time_;
}

}  // namespace viewcast
