#include "daemon/gateway_host/revocation_file.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <regex>
#include <utility>

#include "core/base/error.h"
#include "daemon/gateway_host/state_file_writer.h"
#include "platform/files/read_file.h"
#include "platform/security/content_hash.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;

// The operator may be copying a newer list to gateway.revocations, which a repair would replace.
constexpr size_t kRepairPollCount = 10;

struct StateFileName {
  std::string site_name;  // Empty for a copy by the installer.
  std::string hash;       // Empty unless the file is a copy.
};

StateFileName parse_file_name(const fs::path& path) {
  static const std::regex kPattern(R"((?:(.+)-gateway-\d+|revocations)(?:\.([0-9a-f]{16}))?\.crl)");
  const std::string name = path.filename();
  std::smatch match;
  return std::regex_match(name, match, kPattern) ? StateFileName{match[1], match[2]} : StateFileName{};
}

bool is_absence(int error_number) {
  return error_number == ENOENT || error_number == ENOTDIR;
}

std::string write_list(const fs::path& path, const RevocationList& list) {
  return write_state_file(path, std::string(list.signed_bytes.begin(), list.signed_bytes.end()));
}

}  // namespace

std::string format_divergence(const SecurityProvider& security) {
  return fmt::format("{} divergent revocation lists apply, as after a restored backup; peers receive {} of them",
                     security.get_revocations().get_lists().size(), security.count_sendable_lists());
}

RevocationFile::RevocationFile(const GatewayFile& file, const fs::path& file_path, SecurityProvider& security)
    : state_path_(fs::absolute(get_state_path(file, file_path, "crl"))),
      stored_path_(file.revocation_file.empty() ? state_path_ : fs::absolute(file.revocation_file)),
      adjacent_path_(fs::absolute(file_path).replace_filename("revocations.crl")),
      site_(make_site_id(file.gateway.layout.site_name)),
      security_(security) {
  load_lists();
  for (const auto& [path, followed_file] : files_) {
    if (followed_file.problem.empty() || is_replaceable(path)) continue;
    throw InputError(fmt::format("{}; repair it, or remove it and copy the space's newest revocations.crl to {}",
                                 followed_file.problem, adjacent_path_.string()));
  }
  load_lists_of_other_sites();
  files_.clear();  // The next load_lists() reports the replaceable files.
  for (const RevocationList& list : lists_.get_lists()) security.update_revocation_list(list.signed_bytes);
}

std::set<fs::path> RevocationFile::list_paths() const {
  std::set<fs::path> paths{stored_path_, adjacent_path_};
  std::error_code error;
  for (fs::directory_iterator entry(state_path_.parent_path(), error); entry != end(entry); entry.increment(error)) {
    const StateFileName name = parse_file_name(entry->path());
    if (name.site_name.empty() ? !name.hash.empty() : make_site_id(name.site_name) == site_)
      paths.insert(entry->path());
  }
  // read_list() fails on the directory, and names the cause.
  if (error && !is_absence(error.value())) paths.insert(state_path_.parent_path());
  return paths;
}

// Another space's or user's gateway may share the directory, so a file that holds no list of the space is no problem.
void RevocationFile::load_lists_of_other_sites() {
  std::error_code error;
  for (fs::directory_iterator entry(state_path_.parent_path(), error); entry != end(entry); entry.increment(error)) {
    if (!files_.contains(entry->path()) && !parse_file_name(entry->path()).site_name.empty()) read_list(entry->path());
  }
}

std::vector<std::string> RevocationFile::load_lists() {
  std::vector<std::string> problems;
  std::map<fs::path, FollowedFile> previous_files = std::exchange(files_, {});
  for (const fs::path& path : list_paths()) {
    struct stat status{};
    const int error_number = stat(path.c_str(), &status) == 0 ? 0 : errno;
    // The change time also moves on chmod, and on a copy that preserves the modification time.
    const std::array<int64_t, 4> stamp{static_cast<int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
                                       status.st_ctim.tv_nsec};
    FollowedFile& previous = previous_files[path];
    const bool is_unchanged = previous.stamp == stamp;
    FollowedFile& file = files_[path];
    if (is_unchanged && error_number == 0 && previous.problem.empty()) {
      file.list = std::move(previous.list);
    } else if (!is_absence(error_number)) {
      file = read_list(path);
    }
    file.stamp = stamp;
    file.unchanged_poll_count = is_unchanged ? previous.unchanged_poll_count + 1 : 0;
    if (!file.problem.empty() && (!is_unchanged || file.problem != previous.problem)) problems.push_back(file.problem);
  }
  return problems;
}

RevocationFile::FollowedFile RevocationFile::read_list(const fs::path& path) {
  ByteVector bytes;
  try {
    const std::string content = read_file(path, kMaxRevocationListSize);
    bytes.assign(content.begin(), content.end());
  } catch (const InputError& error) {
    // A sibling with the same state directory removes its copies.
    if (std::error_code code; !fs::exists(path, code) && !code) return {};
    return {.problem = error.what()};
  }
  if (std::optional<RevocationList> list = security_.verify_revocation_list(bytes)) {
    lists_.add_list(std::move(*list));
    return {.list = std::move(bytes)};
  }
  // An intact state file that does not verify is from the authority that this machine had before.
  std::error_code ignored_error;
  const bool is_intact = parse_file_name(path).hash == format_hash(bytes) ||
                         (path != adjacent_path_ && fs::exists(get_copy_path(bytes), ignored_error));
  if (is_intact) return {};
  return {.problem = path.string() + ": expected a revocation list that this space's authority signed"};
}

bool RevocationFile::is_replaceable(const fs::path& damaged_path) const {
  const StateFileName name = parse_file_name(damaged_path);
  if (name.hash.empty() && name.site_name.empty() && damaged_path != stored_path_) return false;
  return std::ranges::any_of(files_, [&](const auto& entry) {
    if (entry.second.list.empty()) return false;
    if (!name.hash.empty()) return format_hash(entry.second.list) == name.hash;
    const StateFileName other_name = parse_file_name(entry.first);  // A gateway stores its copies first.
    return !other_name.hash.empty() && !other_name.site_name.empty();
  });
}

bool RevocationFile::has_content(const fs::path& path, const RevocationList& list) const {
  const auto file = files_.find(path);
  return file != files_.end() && file->second.list == list.signed_bytes;
}

fs::path RevocationFile::get_copy_path(ByteSpan list) const {
  return fs::path(state_path_).replace_extension(format_hash(list) + ".crl");
}

std::string RevocationFile::store_lists() {
  if (lists_.get_lists().empty()) return {};
  std::string first_error;
  const auto store_list = [&](const fs::path& path, const RevocationList& list) {
    std::string error = has_content(path, list) ? "" : write_list(path, list);
    if (first_error.empty()) first_error = std::move(error);
  };
  for (const RevocationList& list : lists_.get_lists()) store_list(get_copy_path(list.signed_bytes), list);
  if (stored_version_ != lists_.get_version() || files_[stored_path_].unchanged_poll_count >= kRepairPollCount ||
      !files_[stored_path_].list.empty()) {
    store_list(stored_path_, lists_.get_lists()[0]);
  }
  if (!first_error.empty()) return first_error;
  stored_version_ = lists_.get_version();
  remove_contained_copies();
  return {};
}

void RevocationFile::remove_contained_copies() const {
  for (const auto& [path, file] : files_) {
    const StateFileName name = parse_file_name(path);
    if (name.hash.empty() || file.list.empty() || lists_.has_list(file.list)) continue;
    std::error_code ignored_error;  // A copy that remains revokes nothing more.
    if (name.site_name.empty() || path == get_copy_path(file.list)) fs::remove(path, ignored_error);
  }
}

}  // namespace viewcast
