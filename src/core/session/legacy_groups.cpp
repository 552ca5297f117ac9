#include "core/session/legacy_groups.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace viewcast {
namespace {

constexpr uint64_t kGenerationMask = INT32_MAX;
constexpr uint64_t kChecksumFlag = 0x2000'0000;
constexpr uint64_t kChecksumMask = 0x3FFF'FE00;  // With the flag.

// The member's group, then the site's.
std::array<uint64_t, 2> list_groups(const Identity& holder, uint64_t generation) {
  const auto make_group = [&](RecordName name) {
    return (uint64_t{1} << 63) | (static_cast<uint64_t>(name) << 31) | generation;
  };
  return {make_group(make_member_record_name(holder)), make_group(make_site_record_name(holder.get_site_id()))};
}

}  // namespace

bool is_revoked_by_legacy_group(const SerialSet& serials, const Identity& holder, CredentialSerial serial) {
  const auto bits = static_cast<uint64_t>(serial);
  if (bits >> 62 == 1) {
    return std::ranges::any_of(list_groups(holder, 0),
                               [&](uint64_t group) { return serials.contains(CredentialSerial{group}); });
  }
  if (bits >> 61 != 1) return false;
  std::string text;
  const auto first_groups = list_groups(holder, (bits >> 30) & kGenerationMask);
  for (const uint64_t first_group : first_groups) {
    const auto end = serials.upper_bound(CredentialSerial{first_group | kGenerationMask});
    for (auto group = serials.lower_bound(CredentialSerial{first_group}); group != end; ++group) {
      text += fmt::format("{:x} ", static_cast<uint64_t>(*group));
    }
  }
  if (text.empty()) return false;
  const auto checksum = static_cast<uint64_t>(hash_record_name(fmt::format("{}{:x}", text, first_groups[0])));
  return (((kChecksumFlag | checksum) ^ bits) & kChecksumMask) != 0;
}

}  // namespace viewcast
