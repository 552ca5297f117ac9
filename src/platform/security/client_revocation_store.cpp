#include "platform/security/client_revocation_store.h"

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/files/signal_block.h"
#include "platform/security/content_hash.h"
#include "platform/security/openssl_guard.h"
#include "platform/security/private_file.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;

constexpr const char* kExtension = ".revoked";
constexpr std::chrono::seconds kRetryInterval{1};

fs::path make_list_path(fs::path credential_path, ByteSpan list) {
  const OpenSslGuard guard;
  return credential_path += fmt::format(".{}{}", format_hash(list), kExtension);
}

}  // namespace

ClientRevocationStore::ClientRevocationStore(const fs::path& credential_path, const SecurityProvider& security)
    : credential_path_(fs::absolute(credential_path)) {
  while (!load_files(security)) {
  }
}

ClientRevocationStore::~ClientRevocationStore() {
  if (!thread_.joinable()) return;
  {
    const std::scoped_lock lock(mutex_);
    should_stop_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

bool ClientRevocationStore::load_files(const SecurityProvider& security) {
  std::error_code error;
  for (fs::directory_iterator entry(credential_path_.parent_path(), error); entry != end(entry);
       entry.increment(error)) {
    const fs::path& path = entry->path();
    if (path.extension() != kExtension || path.stem().stem() != credential_path_.filename()) continue;
    ByteVector content;
    try {
      const std::string text = read_file(path, kMaxRevocationListSize);
      content.assign(text.begin(), text.end());
    } catch (const InputError&) {
      if (fs::exists(fs::symlink_status(path))) throw;
      return false;
    }
    if (std::optional<RevocationList> list = security.verify_revocation_list(content)) {
      revocations_.add_list(std::move(*list));
      files_[path] = {std::move(content), true};
    } else if (path.filename() != make_list_path(credential_path_, content).filename()) {
      throw InputError(path.string() + ": the stored revocation list is damaged; remove it, and copy the space's " +
                       "revocations.crl beside the credential");
    }
  }
  return true;
}

RevocationSet ClientRevocationStore::get_revocations() const {
  const std::scoped_lock lock(mutex_);
  return revocations_;
}

void ClientRevocationStore::add_list(const RevocationList& list) {
  if (list.serials.empty()) return;
  const fs::path path = make_list_path(credential_path_, list.signed_bytes);
  const std::scoped_lock lock(mutex_);
  if (!revocations_.add_list(list)) return;
  files_[path] = {list.signed_bytes};
  has_new_list_ = true;
  condition_.notify_one();
  if (thread_.joinable()) return;
  const SignalBlock signal_block;
  thread_ = std::thread([this] { run_writer(); });
}

bool ClientRevocationStore::store_files(std::unique_lock<std::mutex>& lock) {
  try {
    const std::map<fs::path, ListFile> files = files_;
    const RevocationSet revocations = revocations_;
    lock.unlock();
    for (const auto& [path, file] : files) {
      if (file.is_stored || !revocations.has_list(file.content)) continue;
      write_private_file(path, std::string(file.content.begin(), file.content.end()));
      std::error_code ignored_error;  // Some file systems have no modes.
      fs::permissions(path, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add, ignored_error);
    }
    for (const auto& [path, file] : files) {
      std::error_code ignored_error;  // A list that another contains revokes nothing more.
      if (!revocations.has_list(file.content)) fs::remove(path, ignored_error);
    }
    lock.lock();
    for (const auto& [path, file] : files) {
      files_.at(path).is_stored = true;
      if (!revocations.has_list(file.content)) files_.erase(path);
    }
    return true;
  } catch (const std::exception&) {
    if (!lock.owns_lock()) lock.lock();
    return false;
  }
}

// Never calls OpenSSL, whose exit handler may run while the client exists.
void ClientRevocationStore::run_writer() {
  const auto has_request = [this] { return has_new_list_ || should_stop_; };
  std::unique_lock lock(mutex_);
  for (bool is_last_attempt = false; !is_last_attempt;) {
    is_last_attempt = should_stop_;
    has_new_list_ = false;
    if (store_files(lock)) {
      condition_.wait(lock, has_request);
    } else {
      condition_.wait_for(lock, kRetryInterval, has_request);
    }
  }
}

}  // namespace viewcast
