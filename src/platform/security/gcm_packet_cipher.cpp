#include "platform/security/gcm_packet_cipher.h"

#include <bit>

#include "platform/security/aes_gcm.h"
#include "platform/security/openssl_objects.h"

namespace viewcast {
namespace {

struct PacketKey {
  uint64_t generation = UINT64_MAX;
  AesGcm::Nonce iv{};
  std::unique_ptr<AesGcm> cipher;

  [[nodiscard]] AesGcm::Nonce make_nonce(uint64_t packet_number) const {
    // One 16-byte store: a load that spans two recent stores would wait for the previous packet's encryption.
    using Block [[gnu::vector_size(16)]] = uint64_t;
    static_assert(std::endian::native == std::endian::little);
    return std::bit_cast<AesGcm::Nonce>(std::bit_cast<Block>(iv) ^ Block{packet_number, 0});
  }
};

PacketKey derive_packet_key(const TrafficSecret& secret, uint64_t generation) {
  const OpenSslGuard guard;
  const std::string label = "viewcast packet key " + std::to_string(generation);
  struct {
    AesGcm::Key key;
    AesGcm::Nonce iv;
  } output{};
  size_t output_size = sizeof(output);
  const auto context = adopt_object(EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr));
  check_openssl(EVP_PKEY_derive_init(context.get()) == 1 &&
                EVP_PKEY_CTX_set_hkdf_mode(context.get(), EVP_PKEY_HKDEF_MODE_EXPAND_ONLY) == 1 &&
                EVP_PKEY_CTX_set_hkdf_md(context.get(), EVP_sha256()) == 1 &&
                EVP_PKEY_CTX_set1_hkdf_key(context.get(), secret.data(), static_cast<int>(secret.size())) == 1 &&
                EVP_PKEY_CTX_add1_hkdf_info(context.get(), reinterpret_cast<const uint8_t*>(label.data()),
                                            static_cast<int>(label.size())) == 1 &&
                EVP_PKEY_derive(context.get(), reinterpret_cast<uint8_t*>(&output), &output_size) == 1);
  PacketKey packet_key{generation, output.iv, create_aes_gcm(output.key)};
  OPENSSL_cleanse(&output, sizeof(output));
  return packet_key;
}

// The keys of one direction. Two are cached, because packets are reordered across a change of key.
class KeySchedule {
 public:
  explicit KeySchedule(const TrafficSecret& secret) : secret_(secret) {}
  ~KeySchedule() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

  PacketKey& get_key(uint64_t packet_number) {
    const uint64_t generation = packet_number / kPacketsPerKey;
    PacketKey& key = keys_[generation % keys_.size()];
    if (key.generation != generation) key = derive_packet_key(secret_, generation);
    return key;
  }

 private:
  TrafficSecret secret_;
  std::array<PacketKey, 2> keys_;
};

class GcmPacketCipher final : public PacketCipher {
 public:
  GcmPacketCipher(const TrafficSecret& seal_secret, const TrafficSecret& open_secret)
      : seal_keys_(seal_secret), open_keys_(open_secret) {}

  void seal_packet(uint64_t packet_number, ByteSpan header, ByteSpan body, MutableByteSpan output) override {
    assemble_plaintext(header, body, output);
    const PacketKey& key = seal_keys_.get_key(packet_number);
    key.cipher->encrypt_packet(key.make_nonce(packet_number), output);
  }

  bool open_packet(uint64_t packet_number, MutableByteSpan packet) override {
    const PacketKey& key = open_keys_.get_key(packet_number);
    return key.cipher->decrypt_packet(key.make_nonce(packet_number), packet);
  }

 private:
  KeySchedule seal_keys_;
  KeySchedule open_keys_;
};

}  // namespace

std::unique_ptr<PacketCipher> create_gcm_packet_cipher(const TrafficSecret& seal_secret,
                                                       const TrafficSecret& open_secret) {
  return std::make_unique<GcmPacketCipher>(seal_secret, open_secret);
}

}  // namespace viewcast
