#pragma once

#include <cstdint>
#include <tuple>

namespace viewcast {

// Summarizes the serials of all revocation lists that a process has.
struct RevocationDigest {
  static constexpr bool kIsCompact = true;

  uint32_t serial_count = 0;
  uint64_t hash = 0;

  // Whether `other` certainly has a serial that this digest's process lacks.
  [[nodiscard]] bool lacks_serials_of(const RevocationDigest& other) const {
    return serial_count <= other.serial_count && *this != other;
  }

  bool operator==(const RevocationDigest&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.serial_count, self.hash); }
};

}  // namespace viewcast
