#include "core/session/session_packets.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// Connection id 0, and the format: the protocol version that introduced it.
constexpr std::array<uint8_t, 3> kSignalPrefix = {0, 0, 2};
constexpr size_t kChecksumSize = 4;

// FNV-1a. Without it, one corrupted flight would end the handshake instead of being retransmitted.
std::array<uint8_t, kChecksumSize> compute_checksum(ByteSpan bytes) {
  uint32_t hash = 2166136261U;
  for (const uint8_t byte : bytes) hash = (hash ^ byte) * 16777619U;
  return {static_cast<uint8_t>(hash), static_cast<uint8_t>(hash >> 8), static_cast<uint8_t>(hash >> 16),
          static_cast<uint8_t>(hash >> 24)};
}

uint64_t get_signal_packet_number(SignalType type) {
  return (uint64_t{1} << 63) + static_cast<uint8_t>(type);
}

// Returns the format byte if `datagram` is a signal with a valid size and checksum.
std::optional<uint8_t> read_signal_format(ByteSpan datagram) {
  if (datagram.size() < kSignalPrefix.size() + kChecksumSize || datagram.size() > kMaxHelloSize) return std::nullopt;
  const ByteSpan content = datagram.first(datagram.size() - kChecksumSize);
  if (content[0] != 0 || content[1] != 0 ||
      !std::ranges::equal(datagram.last(kChecksumSize), compute_checksum(content))) {
    return std::nullopt;
  }
  return content[2];
}

bool has_valid_fields(const Signal& signal) {
  if (signal.type == SignalType::kVersionMismatch) return signal.parameters.has_value();
  if (signal.type != SignalType::kHello && signal.type != SignalType::kResponse) {
    return signal.type <= SignalType::kLiveness;
  }
  return signal.handshake_id != HandshakeId::kNone && signal.parameters &&
         signal.parameters->connection_id != ConnectionId::kNone &&
         signal.parameters->first_packet_number <= kMaxFirstPacketNumber;
}

}  // namespace

ByteVector encode_signal(const Signal& signal, size_t hello_size) {
  MessageWriter writer(StructLayout::kExtensible);
  writer.write(signal);
  if (signal.type == SignalType::kHello) {
    writer.write(signal.initiator_kind);
    writer.write(signal.membership_tag);
  }
  ByteVector datagram = writer.take_bytes();
  datagram.insert(datagram.begin(), kSignalPrefix.begin(), kSignalPrefix.end());
  if (signal.type == SignalType::kHello) datagram.resize(std::max(datagram.size(), hello_size - kChecksumSize));
  for (const uint8_t byte : compute_checksum(datagram)) datagram.push_back(byte);
  return datagram;
}

std::optional<Signal> decode_signal(ByteSpan datagram) {
  if (read_signal_format(datagram) != kSignalPrefix.back()) return std::nullopt;
  MessageReader reader(datagram.first(datagram.size() - kChecksumSize).subspan(kSignalPrefix.size()),
                       StructLayout::kExtensible);
  Signal signal;
  reader.read(signal);
  if (signal.type == SignalType::kHello && reader.get_remaining_size() > 0) reader.read(signal.initiator_kind);
  if (signal.type == SignalType::kHello && reader.get_remaining_size() >= sizeof(uint64_t))
    reader.read(signal.membership_tag);
  if (!reader.is_valid() || !has_valid_fields(signal)) return std::nullopt;
  if (signal.type == SignalType::kHello && datagram.size() < kMinHelloSize) return std::nullopt;
  return signal;
}

std::optional<ProtocolSupport> parse_foreign_signal(ByteSpan datagram) {
  const std::optional<uint8_t> format = read_signal_format(datagram);
  if (!format || *format == kSignalPrefix.back()) return std::nullopt;
  return ProtocolSupport{.min_version = *format, .max_version = *format};
}

void send_datagram(DatagramSink& sink, const SocketAddress& destination, ByteSpan datagram) {
  VIEWCAST_ASSERT(datagram.size() <= kMaxHelloSize);
  std::ranges::copy(datagram, sink.allocate_datagram(destination, datagram.size()).begin());
}

ByteVector seal_signal_message(PacketCipher& cipher, SignalType type, ByteSpan message) {
  ByteVector sealed_message(message.size() + kAuthenticationTagSize);
  cipher.seal_packet(get_signal_packet_number(type), message, {}, sealed_message);
  return sealed_message;
}

std::optional<ByteVector> open_signal_message(PacketCipher& cipher, const Signal& signal) {
  ByteVector message = signal.sealed_message;
  if (message.size() < kAuthenticationTagSize || !cipher.open_packet(get_signal_packet_number(signal.type), message)) {
    return std::nullopt;
  }
  message.resize(message.size() - kAuthenticationTagSize);
  return message;
}

ByteVector make_cipher_context(HandshakeId handshake_id, const ConnectionParameters& initiator,
                               const ConnectionParameters& responder) {
  MessageWriter writer;
  writer.write(handshake_id);
  writer.write(initiator);
  writer.write(responder);
  return writer.take_bytes();
}

}  // namespace viewcast
