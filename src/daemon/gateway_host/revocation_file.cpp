#include "daemon/gateway_host/revocation_file.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <utility>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/security/private_file.h"

namespace viewcast {

RevocationFile::RevocationFile(const GatewayFile& file, const std::filesystem::path& file_path,
                               const SecurityProvider& security, ListUpdater update_list)
    : stored_file_{file.revocation_file.empty() ? get_state_path(file, file_path, "crl") : file.revocation_file},
      adjacent_file_{file_path.parent_path() / "revocations.crl"},
      security_(security),
      update_list_(std::move(update_list)) {
  // One of the two files is normally older than the other, which is no error.
  std::string configured_file_error;
  for (FollowedFile* followed_file : {&stored_file_, &adjacent_file_}) {
    try {
      load_changed_list(*followed_file);
    } catch (const InputError& error) {
      if (followed_file->path == file.revocation_file) configured_file_error = error.what();
    }
  }
  if (!configured_file_error.empty() && security_.get_revocation_version() == 0) {
    throw InputError(configured_file_error);
  }
}

void RevocationFile::synchronize_list() {
  load_changed_list(stored_file_);
  load_changed_list(adjacent_file_);
  const uint64_t version = security_.get_revocation_version();
  if (std::exchange(stored_version_, version) == version) return;
  const ByteSpan list = security_.get_revocation_list();
  std::error_code ignored_error;  // The write then fails, and names the cause.
  std::filesystem::create_directories(stored_file_.path.parent_path(), ignored_error);
  write_private_file(stored_file_.path, std::string(list.begin(), list.end()));
}

void RevocationFile::load_changed_list(FollowedFile& file) {
  struct stat status{};
  if (stat(file.path.c_str(), &status) != 0) return;
  // The change time also moves on chmod, and on a copy that preserves the modification time.
  const std::array<int64_t, 4> stamp{static_cast<int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
                                     status.st_ctim.tv_nsec};
  if (std::exchange(file.loaded_stamp, stamp) == stamp) return;
  const std::string content = read_file(file.path, kMaxRevocationListSize);
  const ByteVector list(content.begin(), content.end());
  if (!update_list_(list) && !std::ranges::equal(list, security_.get_revocation_list())) {
    throw InputError(
        fmt::format("{}: expected a revocation list that this space's authority signed, newer than version {}",
                    file.path.string(), security_.get_revocation_version()));
  }
  if (&file == &stored_file_) stored_version_ = security_.get_revocation_version();
}

}  // namespace viewcast
