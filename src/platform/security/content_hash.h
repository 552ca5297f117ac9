#pragma once

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <string>

#include "core/base/bytes.h"

namespace viewcast {

// The first 16 hexadecimal digits of the SHA-256. In a file's name, it distinguishes foreign from damaged content.
inline std::string format_hash(ByteSpan bytes) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(bytes.data(), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

inline std::string format_hash(std::string_view text) {
  return format_hash(ByteSpan(reinterpret_cast<const uint8_t*>(text.data()), text.size()));
}

}  // namespace viewcast
