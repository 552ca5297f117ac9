#include "core/session/serial_groups.h"

#include <fmt/core.h>

namespace viewcast {
namespace {

constexpr uint64_t kGroupBit = uint64_t{1} << 63;
constexpr int kRandomBitCount = 48;
constexpr int kPrefixShift = 61;

// FNV-1a. Only the operator chooses names, so nobody can aim at a collision.
CredentialSerial make_group_serial(std::string_view name) {
  uint64_t hash = 0xCBF29CE484222325;
  for (const char character : name) hash = (hash ^ static_cast<uint8_t>(character)) * 0x100000001B3;
  return CredentialSerial{hash | kGroupBit};
}

}  // namespace

CredentialSerial set_serial_generation(CredentialSerial random_serial, uint16_t generation) {
  if (generation == 0) return random_serial;
  const uint64_t random_bits = static_cast<uint64_t>(random_serial) % (uint64_t{1} << kRandomBitCount);
  return CredentialSerial{(uint64_t{1} << kPrefixShift) | (uint64_t{generation} << kRandomBitCount) | random_bits};
}

uint16_t get_serial_generation(CredentialSerial serial) {
  const auto bits = static_cast<uint64_t>(serial);
  return bits >> kPrefixShift == 1 ? static_cast<uint16_t>((bits >> kRandomBitCount) & kMaxSerialGeneration) : 0;
}

CredentialSerial make_site_group_serial(SiteId site, uint16_t generation) {
  return make_group_serial(fmt::format("{} {}", generation, static_cast<uint32_t>(site)));
}

CredentialSerial make_member_group_serial(const Identity& member, uint16_t generation) {
  return make_group_serial(fmt::format("{} {} {} {} {}", generation, static_cast<uint32_t>(member.get_site_id()),
                                       static_cast<int>(member.role), member.index, member.viewer_name));
}

bool is_group_serial(CredentialSerial serial) {
  return (static_cast<uint64_t>(serial) & kGroupBit) != 0;
}

std::array<CredentialSerial, 3> list_revoking_serials(const Identity& holder, CredentialSerial serial) {
  const uint16_t generation = get_serial_generation(serial);
  return {serial, make_member_group_serial(holder, generation),
          make_site_group_serial(holder.get_site_id(), generation)};
}

}  // namespace viewcast
