// Flights carry the sender's identity in the clear, padded to the size of the TLS flight. A packet's tag is a hash of
// its plaintext, its number, its direction and the connection's context.
#include "lab/simulated_security/simulated_security_provider.h"

#include <algorithm>
#include <cstring>

#include "core/base/xxhash.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// Without the names in the sender's certificate, for a space name of 5 characters.
constexpr std::array<size_t, 3> kFlightSizes = {141, 626, 464};

struct SimulatedCertificate {
  static constexpr bool kIsCompact = true;

  uint32_t space_id = 0;
  Identity identity;
  std::optional<int64_t> expiry_time_s;  // That of identity.limits, in a form that the codec has.

  static auto tie_fields(auto& self) {
    return std::tie(self.space_id, self.identity.role, self.identity.site_name, self.identity.index,
                    self.identity.viewer_name, self.identity.limits.site_names, self.expiry_time_s,
                    self.identity.limits.is_director);
  }
};

struct SimulatedRevocationList {
  uint32_t space_id = 0;
  uint64_t version = 0;
  std::vector<CredentialSerial> serials;

  static auto tie_fields(auto& self) { return std::tie(self.space_id, self.version, self.serials); }
};

class SimulatedCipher final : public PacketCipher {
 public:
  SimulatedCipher(uint64_t seal_key, uint64_t open_key) : seal_key_(seal_key), open_key_(open_key) {}

  void seal_packet(uint64_t packet_number, ByteSpan header, ByteSpan body, MutableByteSpan output) override {
    assemble_plaintext(header, body, output);
    const Tag tag = compute_tag(seal_key_, packet_number, output);
    std::memcpy(output.last(sizeof(tag)).data(), &tag, sizeof(tag));
  }

  bool open_packet(uint64_t packet_number, MutableByteSpan packet) override {
    const Tag tag = compute_tag(open_key_, packet_number, packet);
    return std::memcmp(packet.last(sizeof(tag)).data(), &tag, sizeof(tag)) == 0;
  }

 private:
  using Tag = std::array<uint64_t, 2>;
  static_assert(sizeof(Tag) == kAuthenticationTagSize);

  static Tag compute_tag(uint64_t key, uint64_t packet_number, ByteSpan packet) {
    return {XXH3_64bits(packet.data(), packet.size() - sizeof(Tag)), key + packet_number};
  }

  uint64_t seal_key_;
  uint64_t open_key_;
};

class SimulatedHandshake final : public Handshake {
 public:
  SimulatedHandshake(const SimulatedCertificate& certificate, HandshakeRole role)
      : certificate_(certificate), role_(role), received_flight_number_(role == HandshakeRole::kInitiator ? 0 : 1) {}

  std::optional<ByteVector> process_flight(ByteSpan flight) override {
    const size_t flight_number = received_flight_number_;
    received_flight_number_ += 2;
    if (flight_number < 2) return make_flight(flight_number);
    const auto peer_certificate = decode_message<SimulatedCertificate>(flight);
    if (!peer_certificate || peer_certificate->space_id != certificate_.space_id) return std::nullopt;
    peer_credential_ = {peer_certificate->identity, get_simulated_serial(peer_certificate->identity)};
    if (const std::optional<int64_t> time_s = peer_certificate->expiry_time_s)
      peer_credential_.identity.limits.expiry_time = std::chrono::sys_seconds(std::chrono::seconds(*time_s));
    return flight_number == 2 ? make_flight(flight_number) : ByteVector{};
  }

  [[nodiscard]] const PeerCredential& get_peer_credential() const override { return peer_credential_; }

  std::unique_ptr<PacketCipher> create_cipher(ByteSpan context) override {
    const uint64_t seed = role_ == HandshakeRole::kInitiator ? 0 : 1;
    return std::make_unique<SimulatedCipher>(XXH64(context.data(), context.size(), seed),
                                             XXH64(context.data(), context.size(), 1 - seed));
  }

 private:
  [[nodiscard]] ByteVector make_flight(size_t flight_index) const {
    if (flight_index == 0) return ByteVector(kFlightSizes[0]);
    const Identity& identity = certificate_.identity;
    ByteVector flight = encode_message(certificate_);
    flight.resize(kFlightSizes.at(flight_index) + identity.site_name.size() + identity.viewer_name.size());
    return flight;
  }

  const SimulatedCertificate& certificate_;
  HandshakeRole role_;
  size_t received_flight_number_;  // Of the next call; 0 stands for the start.
  PeerCredential peer_credential_;
};

class SimulatedSecurityProvider final : public SecurityProvider {
 public:
  explicit SimulatedSecurityProvider(SimulatedCertificate certificate) : certificate_(std::move(certificate)) {}

  [[nodiscard]] const Identity& get_identity() const override { return certificate_.identity; }
  [[nodiscard]] CredentialSerial get_serial() const override { return get_simulated_serial(get_identity()); }
  std::unique_ptr<Handshake> create_handshake(HandshakeRole role) override {
    return std::make_unique<SimulatedHandshake>(certificate_, role);
  }
  [[nodiscard]] uint64_t compute_membership_tag(uint64_t nonce) const override {
    return ~nonce ^ certificate_.space_id;
  }

  [[nodiscard]] std::optional<RevocationList> verify_revocation_list(ByteSpan signed_list) const override {
    const auto list = decode_message<SimulatedRevocationList>(signed_list);
    if (!list || list->space_id != certificate_.space_id) return std::nullopt;
    return RevocationList{
        list->version, {list->serials.begin(), list->serials.end()}, {signed_list.begin(), signed_list.end()}};
  }

 private:
  SimulatedCertificate certificate_;
};

}  // namespace

std::unique_ptr<SecurityProvider> create_simulated_security_provider(const Identity& identity, uint32_t space_id) {
  SimulatedCertificate certificate{space_id, identity};
  if (identity.limits.expiry_time) certificate.expiry_time_s = identity.limits.expiry_time->time_since_epoch().count();
  return std::make_unique<SimulatedSecurityProvider>(std::move(certificate));
}

CredentialSerial get_simulated_serial(const Identity& identity) {
  const ByteVector bytes = encode_message(SimulatedCertificate{.identity = identity});
  return CredentialSerial{XXH64(bytes.data(), bytes.size(), 0)};
}

ByteVector make_simulated_revocation_list(uint64_t version, std::span<const CredentialSerial> serials,
                                          uint32_t space_id) {
  return encode_message(SimulatedRevocationList{space_id, version, {serials.begin(), serials.end()}});
}

}  // namespace viewcast
