// What the session layer needs from cryptography: a mutually authenticated handshake of three flights, and an AEAD
// for the packets that follow. TlsSecurityProvider is the production implementation.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/identifiers.h"
#include "core/session/revocation_set.h"

namespace viewcast {

inline constexpr size_t kAuthenticationTagSize = 16;
// Flight 3 of the largest credential. Its datagram fits a path with an MTU of 1,280 bytes.
inline constexpr size_t kMaxFlightSize = 1175;
inline constexpr size_t kMaxDivergentListCount = 64;

struct PeerCredential {
  Identity identity;
  CredentialSerial serial = CredentialSerial::kNone;
};

bool is_credential_revoked(const RevocationSet& revocations, const PeerCredential& credential);

// Protects both directions of one connection. Each direction has its own keys.
class PacketCipher {
 public:
  virtual ~PacketCipher() = default;

  // Writes `header` and `body` encrypted, then the tag, to `output`, which has exactly that size. A `packet_number`
  // must never be used for two different plaintexts.
  virtual void seal_packet(uint64_t packet_number, ByteSpan header, ByteSpan body, MutableByteSpan output) = 0;
  // Decrypts in place. `packet` ends with its tag. After a result of false its content is undefined.
  virtual bool open_packet(uint64_t packet_number, MutableByteSpan packet) = 0;

 protected:
  // On pointers this is memmove; libstdc++ 12 compiles std::ranges::copy on spans to a slower loop.
  static void assemble_plaintext(ByteSpan header, ByteSpan body, MutableByteSpan output) {
    std::copy_n(body.data(), body.size(), std::copy_n(header.data(), header.size(), output.data()));
  }
};

enum class HandshakeRole : uint8_t { kInitiator, kResponder };

// The initiator sends flights 1 and 3, the responder flight 2.
class Handshake {
 public:
  virtual ~Handshake() = default;

  // Consumes the peer's next flight (empty for flight 1) and returns the answer (empty after flight 3). Returns
  // nullopt, and ends the handshake, if the flight is malformed or the peer's credential is foreign.
  virtual std::optional<ByteVector> process_flight(ByteSpan flight) = 0;
  // Both require that this side has processed its last flight. The two ciphers match only if `context` does.
  [[nodiscard]] virtual const PeerCredential& get_peer_credential() const = 0;
  virtual std::unique_ptr<PacketCipher> create_cipher(ByteSpan context) = 0;
};

// Used by one thread at a time. It outlives its handshakes and ciphers.
class SecurityProvider {
 public:
  virtual ~SecurityProvider() = default;

  [[nodiscard]] virtual const Identity& get_identity() const = 0;
  [[nodiscard]] virtual CredentialSerial get_serial() const = 0;
  virtual std::unique_ptr<Handshake> create_handshake(HandshakeRole role) = 0;
  // Only the holder of a credential of the space can compute it, and it costs far less than a handshake.
  [[nodiscard]] virtual uint64_t compute_membership_tag(uint64_t nonce) const = 0;

  // Returns nullopt unless the space's authority signed `signed_list`. Any thread may call this at any time.
  [[nodiscard]] virtual std::optional<RevocationList> verify_revocation_list(ByteSpan signed_list) const = 0;

  // Returns true if the authority signed `signed_list` and RevocationSet::add_list() accepted it. The session table
  // then ends the sessions of revoked credentials in its next advance.
  bool update_revocation_list(ByteSpan signed_list);
  // The same for each list of an encoded DivergentRevocationLists.
  bool update_divergent_lists(ByteSpan message);
  // The list with the highest version. Empty, with version 0, until the first update.
  [[nodiscard]] ByteSpan get_revocation_list() const;
  // The other lists, as far as they fit one message.
  [[nodiscard]] ByteVector encode_divergent_lists() const;
  // The number of lists in get_revocation_list() and encode_divergent_lists() together.
  [[nodiscard]] size_t count_sendable_lists() const;
  [[nodiscard]] const RevocationSet& get_revocations() const { return revocations_; }
  [[nodiscard]] uint64_t get_revocation_version() const { return revocations_.get_version(); }
  [[nodiscard]] bool is_revoked(const PeerCredential& credential) const {
    return is_credential_revoked(revocations_, credential);
  }
  // Misses a credential that is revoked only by name; see revocation_record.h.
  [[nodiscard]] bool is_revoked(CredentialSerial serial) const { return revocations_.is_revoked(serial); }

 private:
  RevocationSet revocations_;
};

}  // namespace viewcast
