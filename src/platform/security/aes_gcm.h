// AES-128-GCM with a 96-bit nonce and a 128-bit tag.
#pragma once

#include <array>
#include <memory>

#include "core/base/bytes.h"

namespace viewcast {

class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 16>;  // The last 4 bytes are padding.

  virtual ~AesGcm() = default;
  // Both work in place, without associated data. The last 16 bytes of `packet` are the tag.
  virtual void encrypt_packet(const Nonce& nonce, MutableByteSpan packet) = 0;
  virtual bool decrypt_packet(const Nonce& nonce, MutableByteSpan packet) = 0;
  // Encrypts the concatenation of `parts`. `output` has its size plus 16 bytes for the tag, and overlaps no part.
  virtual void encrypt_parts(const Nonce& nonce, ByteSpan associated_data, std::span<const ByteSpan> parts,
                             MutableByteSpan output) = 0;
};

// Uses ipsec-mb on x86-64 CPUs with AES instructions, and create_portable_aes_gcm on others.
std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key);
std::unique_ptr<AesGcm> create_portable_aes_gcm(const AesGcm::Key& key);

}  // namespace viewcast
