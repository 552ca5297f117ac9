#include "core/session/security_provider.h"

#include "core/session/legacy_groups.h"
#include "core/wire/codec.h"

namespace viewcast {

bool SecurityProvider::update_revocation_list(ByteSpan signed_list) {
  if (revocations_.has_list(signed_list)) return false;
  std::optional<RevocationList> list = verify_revocation_list(signed_list);
  return list && revocations_.add_list(std::move(*list));
}

bool is_credential_revoked(const RevocationSet& revocations, const PeerCredential& credential) {
  if (revocations.get_serials().empty()) return false;
  if (revocations.is_revoked(credential.serial) || is_revoked_by_record(revocations.get_serials(), credential.identity))
    return true;
  return std::ranges::any_of(revocations.get_lists(), [&](const RevocationList& list) {
    return is_revoked_by_legacy_group(list.serials, credential.identity, credential.serial);
  });
}

ByteSpan SecurityProvider::get_revocation_list() const {
  return revocations_.get_lists().empty() ? ByteSpan() : ByteSpan(revocations_.get_lists()[0].signed_bytes);
}

ByteVector SecurityProvider::encode_divergent_lists() const {
  DivergentRevocationLists message;
  for (size_t index = 1, count = count_sendable_lists(); index < count; ++index) {
    message.signed_lists.push_back(revocations_.get_lists()[index].signed_bytes);
  }
  return encode_message(message);
}

bool SecurityProvider::update_divergent_lists(ByteSpan message) {
  const auto lists = decode_message<DivergentRevocationLists>(message);
  if (!lists || lists->signed_lists.size() > kMaxDivergentListCount) return false;
  bool has_changed = false;
  for (const ByteVector& list : lists->signed_lists) has_changed |= update_revocation_list(list);
  return has_changed;
}

size_t SecurityProvider::count_sendable_lists() const {
  constexpr size_t kMaxFramingSize = 16;
  const std::vector<RevocationList>& lists = revocations_.get_lists();
  size_t message_size = 0;
  for (size_t index = 1; index < lists.size(); ++index) {
    message_size += kMaxFramingSize + lists[index].signed_bytes.size();
    if (message_size > kMaxRevocationListSize || index > kMaxDivergentListCount) return index;
  }
  return lists.size();
}

}  // namespace viewcast
