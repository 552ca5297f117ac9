#include "core/session/revocation_set.h"

#include <algorithm>

#include "core/base/random.h"

namespace viewcast {

bool RevocationSet::add_list(RevocationList list) {
  const uint64_t highest_version = lists_.empty() ? 0 : lists_[0].version;
  const auto is_known = [this](CredentialSerial serial) { return is_revoked(serial); };
  if (list.version <= highest_version && std::ranges::all_of(list.serials, is_known)) return false;
  std::erase_if(lists_, [&](const RevocationList& other) {
    return other.version <= list.version && std::ranges::includes(list.serials, other.serials);
  });
  for (const CredentialSerial serial : list.serials) {
    if (serials_.insert(serial).second) digest_.hash ^= Random(static_cast<uint64_t>(serial)).draw_bits();
  }
  digest_.serial_count = static_cast<uint32_t>(serials_.size());
  version_ = std::max(version_ + 1, list.version);
  const auto position = std::ranges::upper_bound(lists_, list.version, std::greater(), &RevocationList::version);
  lists_.insert(position, std::move(list));
  return true;
}

bool RevocationSet::has_list(ByteSpan signed_bytes) const {
  return std::ranges::any_of(
      lists_, [&](const RevocationList& list) { return std::ranges::equal(list.signed_bytes, signed_bytes); });
}

}  // namespace viewcast
