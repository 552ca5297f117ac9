#include "daemon/gateway_host/known_site_file.h"

#include "core/base/error.h"
#include "core/wire/codec.h"
#include "platform/files/read_file.h"

namespace viewcast {
namespace {

ByteVector read_stored_bytes(const std::filesystem::path& path) {
  try {
    const std::string content = read_file(path, kMaxStateSize);
    return {content.begin(), content.end()};
  } catch (const InputError&) {
    return encode_message(KnownSites{});
  }
}

}  // namespace

KnownSiteFile::KnownSiteFile(TimePoint now, const std::filesystem::path& path)
    : restore_time_(now + kRestoreDelay), stored_bytes_(read_stored_bytes(path)), writer_(path) {}

void KnownSiteFile::update_sites(TimePoint now, Membership& membership) {
  if (now < restore_time_) return;
  if (!std::exchange(is_restored_, true)) {
    membership.set_former_sites(decode_message<KnownSites>(stored_bytes_).value_or(KnownSites{}));
  }
  ByteVector bytes = encode_message(membership.list_known_sites());
  if (bytes == stored_bytes_) return;
  writer_.request_write({bytes.begin(), bytes.end()});
  stored_bytes_ = std::move(bytes);
}

}  // namespace viewcast
