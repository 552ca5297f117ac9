#include "core/session/serial_groups.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace viewcast {
namespace {

constexpr uint64_t kGroupBit = uint64_t{1} << 63;
constexpr int kRandomBitCount = 30;
constexpr int kGenerationBitCount = 31;
constexpr int kPrefixShift = 61;
constexpr uint64_t kChecksumFlag = uint64_t{1} << (kRandomBitCount - 1);
constexpr uint64_t kChecksumMask = ((uint64_t{1} << kRandomBitCount) - 1) & ~uint64_t{0x1FF};  // With the flag.

// FNV-1a. Only the operator chooses names, so nobody can aim at a collision.
uint32_t compute_hash(std::string_view text) {
  uint64_t hash = 0xCBF29CE484222325;
  for (const char character : text) hash = (hash ^ static_cast<uint8_t>(character)) * 0x100000001B3;
  return static_cast<uint32_t>(hash ^ (hash >> 32));
}

CredentialSerial make_group_serial(std::string_view name, uint32_t generation) {
  return CredentialSerial{kGroupBit | (uint64_t{compute_hash(name)} << kGenerationBitCount) | generation};
}

std::array<CredentialSerial, 2> list_group_serials(const Identity& member, uint32_t generation) {
  return {make_member_group_serial(member, generation), make_site_group_serial(member.get_site_id(), generation)};
}

// The bits of kChecksumMask for the groups in revoked_serials that contain `generation`, or 0 if there is none.
uint64_t compute_group_checksum(const std::set<CredentialSerial>& revoked_serials, const Identity& holder,
                                uint32_t generation) {
  std::string text;
  const auto first_groups = list_group_serials(holder, generation);
  for (const CredentialSerial first_group : first_groups) {
    const auto end =
        revoked_serials.upper_bound(CredentialSerial{static_cast<uint64_t>(first_group) | kMaxSerialGeneration});
    for (auto group = revoked_serials.lower_bound(first_group); group != end; ++group) {
      text += fmt::format("{:x} ", static_cast<uint64_t>(*group));
    }
  }
  if (text.empty()) return 0;
  // The members of a site get different checksums, because 9 random bits would not keep their serials apart.
  text += fmt::format("{:x}", static_cast<uint64_t>(first_groups[0]));
  return kChecksumFlag | (compute_hash(text) & kChecksumMask);
}

}  // namespace

CredentialSerial make_credential_serial(CredentialSerial random_serial, uint32_t generation, const Identity& holder,
                                        const std::set<CredentialSerial>& revoked_serials) {
  uint64_t low_bits = static_cast<uint64_t>(random_serial) % kChecksumFlag;
  if (const uint64_t checksum = compute_group_checksum(revoked_serials, holder, generation); checksum != 0) {
    low_bits = checksum | (low_bits & ~kChecksumMask);
  }
  return CredentialSerial{(uint64_t{1} << kPrefixShift) | (uint64_t{generation} << kRandomBitCount) | low_bits};
}

uint32_t get_serial_generation(CredentialSerial serial) {
  const auto bits = static_cast<uint64_t>(serial);
  return bits >> kPrefixShift == 1 ? static_cast<uint32_t>((bits >> kRandomBitCount) & kMaxSerialGeneration) : 0;
}

CredentialSerial make_site_group_serial(SiteId site, uint32_t generation) {
  return make_group_serial(fmt::format("{}", static_cast<uint32_t>(site)), generation);
}

CredentialSerial make_member_group_serial(const Identity& member, uint32_t generation) {
  return make_group_serial(fmt::format("{} {} {} {}", static_cast<uint32_t>(member.get_site_id()),
                                       static_cast<int>(member.role), member.index, member.viewer_name),
                           generation);
}

bool is_group_serial(CredentialSerial serial) {
  return (static_cast<uint64_t>(serial) & kGroupBit) != 0;
}

uint32_t find_last_revoked_generation(const std::set<CredentialSerial>& revoked_serials, const Identity& member) {
  uint32_t generation = 0;
  for (const CredentialSerial last_group : list_group_serials(member, kMaxSerialGeneration)) {
    const auto next = revoked_serials.upper_bound(last_group);
    if (next == revoked_serials.begin()) continue;
    const auto bits = static_cast<uint64_t>(*std::prev(next));
    if (CredentialSerial{bits | kMaxSerialGeneration} != last_group) continue;
    generation = std::max(generation, static_cast<uint32_t>(bits & kMaxSerialGeneration));
  }
  return generation;
}

bool contains_credential(const std::set<CredentialSerial>& revoked_serials, const Identity& holder,
                         CredentialSerial serial) {
  if (revoked_serials.contains(serial)) return true;
  const uint32_t generation = get_serial_generation(serial);
  if (generation > 0) {
    const uint64_t checksum = compute_group_checksum(revoked_serials, holder, generation);
    return checksum != 0 && checksum != (static_cast<uint64_t>(serial) & kChecksumMask);
  }
  return std::ranges::any_of(list_group_serials(holder, 0),
                             [&](CredentialSerial group) { return revoked_serials.contains(group); });
}

}  // namespace viewcast
