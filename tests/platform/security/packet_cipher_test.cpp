#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "platform/security/aes_gcm.h"
#include "platform/security/gcm_packet_cipher.h"

namespace viewcast {
namespace {

TEST(AesGcmTest, BothImplementationsMatchTestCase2OfTheGcmSpecification) {
  const ByteVector expected = {0x03, 0x88, 0xda, 0xce, 0x60, 0xb6, 0xa3, 0x92, 0xf3, 0x28, 0xc2,
                               0xb9, 0x71, 0xb2, 0xfe, 0x78, 0xab, 0x6e, 0x47, 0xd4, 0x2c, 0xec,
                               0x13, 0xbd, 0xf5, 0x3a, 0x67, 0xb2, 0x12, 0x57, 0xbd, 0xdf};
  for (const auto create_cipher : {create_aes_gcm, create_portable_aes_gcm}) {
    ByteVector packet(32);
    create_cipher({})->encrypt_packet({}, packet);
    EXPECT_EQ(packet, expected);
  }
}

TEST(AesGcmTest, ImplementationsInteroperateAtEverySizeAndRejectAlteredPackets) {
  const std::array ciphers = {create_aes_gcm({1, 2, 3}), create_portable_aes_gcm({1, 2, 3})};
  for (size_t size = 0; size < 2100; ++size) {
    for (const size_t sender : {0, 1}) {
      const AesGcm::Nonce nonce = {static_cast<uint8_t>(size), static_cast<uint8_t>(size >> 8)};
      ByteVector plaintext(size + kAuthenticationTagSize);
      std::iota(plaintext.begin(), plaintext.end(), size);
      ByteVector packet = plaintext;
      ciphers.at(sender)->encrypt_packet(nonce, packet);
      ByteVector altered = packet;
      altered[(size * 7) % altered.size()] ^= 1;
      ASSERT_FALSE(ciphers.at(1 - sender)->decrypt_packet(nonce, altered)) << size;
      ASSERT_TRUE(ciphers.at(1 - sender)->decrypt_packet(nonce, packet)) << size;
      ASSERT_TRUE(std::equal(packet.begin(), packet.begin() + size, plaintext.begin())) << size;
    }
  }
}

TEST(GcmPacketCipherTest, PacketOpensOnlyAtThePeerAndUnderItsOwnNumber) {
  const auto sender = create_gcm_packet_cipher({1}, {2});
  const auto receiver = create_gcm_packet_cipher({2}, {1});
  ByteVector sealed(3 + kAuthenticationTagSize);
  sender->seal_packet(5, ByteVector{7}, ByteVector{8, 9}, sealed);
  const auto can_open = [&](PacketCipher& cipher, uint64_t packet_number) {
    ByteVector packet = sealed;
    return cipher.open_packet(packet_number, packet) && packet[0] == 7 && packet[2] == 9;
  };
  EXPECT_FALSE(can_open(*sender, 5));
  for (const uint64_t number : {uint64_t{4}, 5 + kPacketsPerKey, 5 + (2 * kPacketsPerKey), 5 + (uint64_t{1} << 63)}) {
    EXPECT_FALSE(can_open(*receiver, number)) << number;
  }
  EXPECT_TRUE(can_open(*receiver, 5));
}

TEST(AesGcm, BothImplementationsEncryptUnevenPartsLikeTheirConcatenation) {
  ByteVector text(5000);
  for (size_t index = 0; index < text.size(); ++index) text[index] = static_cast<uint8_t>(index * 7);
  std::vector<ByteSpan> parts;
  ByteSpan rest = text;
  for (size_t size = 0; !rest.empty(); size = ((size * 5) + 1) % 1021) {
    rest = rest.subspan(parts.emplace_back(rest.first(std::min(size, rest.size()))).size());
  }
  const AesGcm::Key key{1, 2, 3};
  const AesGcm::Nonce nonce{4, 5, 6};
  ByteVector expected = text;
  expected.resize(text.size() + 16);
  create_portable_aes_gcm(key)->encrypt_packet(nonce, expected);
  std::vector<ByteVector> authenticated_outputs;
  for (const auto create_cipher : {create_aes_gcm, create_portable_aes_gcm}) {
    ByteVector output(expected.size());
    create_cipher(key)->encrypt_parts(nonce, {}, parts, output);
    EXPECT_TRUE(output == expected);
    create_cipher(key)->encrypt_parts(nonce, ByteSpan(text).first(5), parts,
                                      authenticated_outputs.emplace_back(expected.size()));
  }
  EXPECT_TRUE(authenticated_outputs[0] == authenticated_outputs[1]);
  EXPECT_FALSE(authenticated_outputs[0] == expected);
}

}  // namespace
}  // namespace viewcast
