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

// FNV-1a. Only the operator chooses names, so nobody can aim at a collision.
CredentialSerial make_group_serial(std::string_view name, uint32_t generation) {
  uint64_t hash = 0xCBF29CE484222325;
  for (const char character : name) hash = (hash ^ static_cast<uint8_t>(character)) * 0x100000001B3;
  const auto folded_hash = static_cast<uint32_t>(hash ^ (hash >> 32));
  return CredentialSerial{kGroupBit | (uint64_t{folded_hash} << kGenerationBitCount) | generation};
}

std::array<CredentialSerial, 2> list_group_serials(const Identity& member, uint32_t generation) {
  return {make_member_group_serial(member, generation), make_site_group_serial(member.get_site_id(), generation)};
}

}  // namespace

CredentialSerial set_serial_generation(CredentialSerial random_serial, uint32_t generation) {
  const uint64_t random_bits = static_cast<uint64_t>(random_serial) % (uint64_t{1} << kRandomBitCount);
  return CredentialSerial{(uint64_t{1} << kPrefixShift) | (uint64_t{generation} << kRandomBitCount) | random_bits};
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
  if (generation > 0) return generation <= find_last_revoked_generation(revoked_serials, holder);
  return std::ranges::any_of(list_group_serials(holder, 0),
                             [&](CredentialSerial group) { return revoked_serials.contains(group); });
}

}  // namespace viewcast
