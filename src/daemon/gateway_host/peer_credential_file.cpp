#include "daemon/gateway_host/peer_credential_file.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/gateway/membership.h"
#include "core/wire/codec.h"
#include "platform/files/read_file.h"

namespace viewcast {
namespace {

ByteVector read_stored_bytes(const std::filesystem::path& path) {
  try {
    const std::string content = read_file(path, kMaxStateSize);
    return {content.begin(), content.end()};
  } catch (const InputError&) {
    return encode_message(GatewayCredentials{});
  }
}

}  // namespace

PeerCredentialFile::PeerCredentialFile(TimePoint now, const std::filesystem::path& path)
    : restore_time_(now + kRestoreDelay), stored_bytes_(read_stored_bytes(path)), writer_(path) {}

void PeerCredentialFile::update_credentials(TimePoint now, Gateway& gateway) {
  if (now < restore_time_) return;
  Membership& membership = gateway.get_membership();
  if (!std::exchange(is_restored_, true)) {
    membership.merge_credentials(decode_message<GatewayCredentials>(stored_bytes_).value_or(GatewayCredentials{}));
  }
  ByteVector bytes = encode_message(membership.list_credentials());
  if (bytes == stored_bytes_) return;
  writer_.request_write({bytes.begin(), bytes.end()});
  stored_bytes_ = std::move(bytes);
}

void add_absent_sites(GatewayStatus& status, const Membership& membership) {
  const GatewayCredentials known = membership.list_credentials();
  for (const GatewayCredential& credential : known.credentials) {
    if (membership.get_directory().get_entries().contains(make_site_id(credential.site_name))) continue;
    if (std::ranges::count(status.unknown_site_names, credential.site_name) == 0)
      status.unknown_site_names.push_back(credential.site_name);
  }
}

}  // namespace viewcast
