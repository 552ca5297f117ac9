#include "daemon/gateway_host/peer_credential_file.h"

#include "core/base/error.h"
#include "core/gateway/membership.h"
#include "core/gateway/start_barrier.h"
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
    : start_time_(now), stored_bytes_(read_stored_bytes(path)), writer_(path) {}

void PeerCredentialFile::update_credentials(TimePoint now, Gateway& gateway) {
  if (now < start_time_ + StartBarrier::kRevocationTimeout) return;
  Membership& membership = gateway.get_membership();
  if (!restorable_credentials_) {
    restorable_credentials_ = decode_message<GatewayCredentials>(stored_bytes_).value_or(GatewayCredentials{});
    membership.erase_revoked_credentials(*restorable_credentials_);
  }
  if (now < start_time_ + kRestoreDelay) return;
  if (!std::exchange(is_restored_, true)) membership.merge_credentials(*restorable_credentials_);
  ByteVector bytes = encode_message(membership.list_credentials());
  if (bytes == stored_bytes_) return;
  writer_.request_write({bytes.begin(), bytes.end()});
  stored_bytes_ = std::move(bytes);
}

}  // namespace viewcast
