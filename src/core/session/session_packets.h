// The two kinds of datagram. A data packet starts with the receiver's connection id, which is never 0; a signal, which
// sets up or ends a session, starts with two zero bytes.
//
//   data packet  connection id (2 bytes), low 24 bits of the packet number, ciphertext, authentication tag
//   signal       00 00 02, a Signal in the compact encoding with its size, zero padding, FNV-1a checksum (4 bytes)
//
// Integers of fixed size are little-endian.
#pragma once

#include <optional>
#include <tuple>

#include "core/base/endpoint.h"
#include "core/session/session_table.h"

namespace viewcast {

inline constexpr size_t kDataHeaderSize = kSessionOverhead - kAuthenticationTagSize;
// A response is at most 3 times this size, which limits amplification toward a forged source address.
inline constexpr size_t kMinHelloSize = 400;
// Only a test of the path's MTU pads a Hello further. No other signal exceeds 1,232 bytes.
inline constexpr size_t kMaxHelloSize = 1500;
inline constexpr uint64_t kMaxFirstPacketNumber = (uint64_t{1} << 62) - 1;

// In a kClose, or at the end of a kFinish: the sender has a session with a newer gateway that has the receiver's
// credential.
inline constexpr uint8_t kReplacementNotice = 1;

enum class ConnectionId : uint16_t { kNone = 0 };
// Chosen by the initiator. It also names the session that the handshake creates.
enum class HandshakeId : uint64_t { kNone = 0 };
// Names one run of one process.
enum class InstanceId : uint64_t {};

enum class SignalType : uint8_t {
  kHello,     // Flight 1.
  kResponse,  // Flight 2.
  kFinish,    // Flight 3, and sealed: the session that the initiator already has with the responder, if any.
  kConfirm,   // Sealed: the responder has accepted.
  kClose,     // Sealed.
  // The rest are unauthenticated hints. They can end or start a handshake, but never end a session.
  kCredentialRefused,
  kAlreadyConnected,
  kUnknownHandshake,
  kUnknownConnection,
  kVersionMismatch,  // Replaces kResponse.
  kOverloaded,       // Replaces kResponse: the responder has no CPU time for another viewer.
  kLiveness,         // Sealed, unlike the hints: the process runs, but its protocol thread is late.
};

// What each side announces in its first flight. The packet keys depend on both sides' values, so a later
// version appends its fields to Signal instead.
struct ConnectionParameters {
  InstanceId instance_id{};
  ConnectionId connection_id = ConnectionId::kNone;
  uint64_t first_packet_number = 0;
  ProtocolSupport protocol;

  static auto tie_fields(auto& self) {
    return std::tie(self.instance_id, self.connection_id, self.first_packet_number, self.protocol);
  }
};

struct Signal {
  SignalType type = SignalType::kHello;
  HandshakeId handshake_id = HandshakeId::kNone;
  ConnectionId connection_id = ConnectionId::kNone;  // The receiver's; in kUnknownConnection, the unknown one.
  std::optional<ConnectionParameters> parameters;    // In kHello, kResponse and kVersionMismatch.
  ByteVector flight;
  // In a path probe's kHello, its serial in plain form. The answer is kCredentialRefused if that is revoked.
  ByteVector sealed_message;
  // In kResponse and kFinish of a gateway. It is unauthenticated, and only orders two holders of one valid credential.
  std::optional<Duration> uptime;
  // The first byte of a kHello's padding. It is unauthenticated, and only lets an overloaded responder defer the
  // handshake.
  InitiatorKind initiator_kind = InitiatorKind::kOther;
  // Follows it: SecurityProvider::compute_membership_tag of handshake_id. It only raises the Hello's priority.
  uint64_t membership_tag = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.type, self.handshake_id, self.connection_id, self.parameters, self.flight, self.sealed_message,
                    self.uptime);
  }
};

// A Hello is padded to `hello_size` bytes.
ByteVector encode_signal(const Signal& signal, size_t hello_size = kMinHelloSize);
// Returns nullopt if the format, checksum, size or a field is not valid.
std::optional<Signal> decode_signal(ByteSpan datagram);
// The version of an intact signal whose format byte is not this build's: that byte.
std::optional<ProtocolSupport> parse_foreign_signal(ByteSpan datagram);
void send_datagram(DatagramSink& sink, const SocketAddress& destination, ByteSpan datagram);

// Each type has its own packet number, above those of data packets, so a connection may seal one message per type.
ByteVector seal_signal_message(PacketCipher& cipher, SignalType type, ByteSpan message = {});
std::optional<ByteVector> open_signal_message(PacketCipher& cipher, const Signal& signal);

ByteVector make_cipher_context(HandshakeId handshake_id, const ConnectionParameters& initiator,
                               const ConnectionParameters& responder);

struct DataHeader {
  ConnectionId connection_id;
  uint32_t truncated_packet_number;
};

// Both require kDataHeaderSize bytes.
inline DataHeader read_data_header(ByteSpan datagram) {
  return {static_cast<ConnectionId>(datagram[0] | (datagram[1] << 8)),
          static_cast<uint32_t>(datagram[2] | (datagram[3] << 8) | (datagram[4] << 16))};
}
inline void write_data_header(MutableByteSpan datagram, ConnectionId connection_id, uint64_t packet_number) {
  const uint64_t bits = static_cast<uint16_t>(connection_id) | (packet_number << 16);
  for (size_t index = 0; index < kDataHeaderSize; ++index) datagram[index] = static_cast<uint8_t>(bits >> (8 * index));
}

}  // namespace viewcast
