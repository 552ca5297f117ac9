#include "core/session/revocation_record.h"

#include <fmt/core.h>

#include <algorithm>

namespace viewcast {
namespace {

constexpr int kIdBitCount = 27;
constexpr uint64_t kIdMask = (uint64_t{1} << kIdBitCount) - 1;
constexpr uint64_t kSupersededBit = uint64_t{1} << 59;
constexpr uint64_t kCredentialBit = uint64_t{1} << 60;

}  // namespace

// FNV-1a. Only the operator chooses names, so nobody can aim at a collision.
RecordName hash_record_name(std::string_view text) {
  uint64_t hash = 0xCBF29CE484222325;
  for (const char character : text) hash = (hash ^ static_cast<uint8_t>(character)) * 0x100000001B3;
  return RecordName{static_cast<uint32_t>(hash ^ (hash >> 32))};
}

RecordName make_member_record_name(const Identity& member) {
  return hash_record_name(fmt::format("{} {} {} {}", static_cast<uint32_t>(member.get_site_id()),
                                      static_cast<int>(member.role), member.index, member.viewer_name));
}

RecordName make_site_record_name(SiteId site) {
  return hash_record_name(fmt::format("{}", static_cast<uint32_t>(site)));
}

RecordName make_removal_record_name(SiteId site) {
  return hash_record_name(fmt::format("{} removal", static_cast<uint32_t>(site)));
}

bool is_credential_serial(CredentialSerial serial) {
  return serial >= CredentialSerial{kCredentialBit} && serial <= CredentialSerial{INT64_MAX};
}

CredentialSerial make_credential_serial(uint64_t random_bits) {
  return CredentialSerial{kCredentialBit | (random_bits % kCredentialBit)};
}

CredentialSerial make_record_serial(RecordName name, uint64_t random_bits) {
  return CredentialSerial{(static_cast<uint64_t>(name) << kIdBitCount) | (random_bits & kIdMask)};
}

CredentialSerial make_superseded_mark(RecordName name, RevocationId id) {
  return CredentialSerial{kSupersededBit | static_cast<uint64_t>(make_record_serial(name, static_cast<uint64_t>(id)))};
}

std::optional<RevocationId> find_record_id(CredentialSerial serial, RecordName name) {
  const auto bits = static_cast<uint64_t>(serial);
  if (make_record_serial(name, bits) != serial) return std::nullopt;
  return static_cast<RevocationId>(bits & kIdMask);
}

std::vector<RevocationId> list_current_records(const SerialSet& serials, RecordName name) {
  std::vector<RevocationId> ids;
  for (auto serial = serials.lower_bound(make_record_serial(name, 0)); serial != serials.end(); ++serial) {
    const std::optional<RevocationId> id = find_record_id(*serial, name);
    if (!id) break;
    if (!serials.contains(make_superseded_mark(name, *id))) ids.push_back(*id);
  }
  return ids;
}

bool has_unlisted_record(const SerialSet& serials, RecordName name, std::span<const RevocationId> listed_ids) {
  return std::ranges::any_of(list_current_records(serials, name),
                             [&](RevocationId id) { return std::ranges::count(listed_ids, id) == 0; });
}

bool is_revoked_by_record(const SerialSet& serials, const Identity& holder) {
  return has_unlisted_record(serials, make_member_record_name(holder), holder.revocation_ids) ||
         has_unlisted_record(serials, make_site_record_name(holder.get_site_id()), holder.revocation_ids);
}

}  // namespace viewcast
