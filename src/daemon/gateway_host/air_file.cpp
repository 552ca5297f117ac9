#include "daemon/gateway_host/air_file.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "core/base/error.h"
#include "core/base/xxhash.h"
#include "platform/files/birth_time.h"
#include "platform/files/read_file.h"

namespace viewcast {
namespace {

constexpr Duration kWritePollInterval = 1ms;
constexpr Duration kRetryPollInterval = 20ms;
// The trailer is this prefix, a boot id or one of the two words, the address, the configuration path's hash, the own
// serial while peers refuse it, and the birth time, separated by spaces.
constexpr std::string_view kTrailerPrefix = "\nviewcast origin ";
constexpr std::string_view kUnverifiedWord = "unverified";
constexpr std::string_view kRestoredWord = "restored";

// Empty if it is unavailable.
std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

std::string format_header(std::string_view bytes) {
  return fmt::format("viewcast air state 1\n{:016x}\n", XXH64(bytes.data(), bytes.size(), 0));
}

std::string format_birth_time(const std::filesystem::path& path) {
  return fmt::format(" {}\n", read_birth_time_ns(path));
}

std::string format_content(std::string_view content, const std::filesystem::path& new_file) {
  const std::string body = std::string(content) + format_birth_time(new_file);
  return format_header(body) + body;
}

ByteVector strip_trailer(std::string_view body) {
  body = body.substr(0, body.rfind(kTrailerPrefix));
  return {body.begin(), body.end()};
}

AirStateOrigin find_origin(std::string_view body, const std::filesystem::path& path, std::string_view boot_id) {
  const size_t offset = body.rfind(kTrailerPrefix);
  if (offset == std::string_view::npos) return AirStateOrigin::kUnverified;
  const std::string_view trailer = body.substr(offset + kTrailerPrefix.size());
  const std::string_view word = trailer.substr(0, trailer.find(' '));
  if (word == kRestoredWord || !trailer.ends_with(format_birth_time(path))) return AirStateOrigin::kRestored;
  if (word == kUnverifiedWord) return AirStateOrigin::kIsolated;
  return !boot_id.empty() && word == boot_id ? AirStateOrigin::kCurrent : AirStateOrigin::kUnverified;
}

bool has_trailer_field(std::string_view body, std::string_view field) {
  return body.find(fmt::format(" {} ", field), body.rfind(kTrailerPrefix)) != std::string_view::npos;
}

std::string format_path_hash(const AirFileOwner& owner) {
  return fmt::format("{:016x}", XXH64(owner.configuration_path.data(), owner.configuration_path.size(), 0));
}

std::string format_owner(const AirFileOwner& owner) {
  return owner.address + " " + format_path_hash(owner);
}

std::string format_refusal(const AirFileOwner& owner) {
  return fmt::format("refused={:016x}", static_cast<uint64_t>(owner.serial));
}

// Release 0.3.0 writes none.
bool has_trailer(std::string_view body) {
  return body.rfind(kTrailerPrefix) != std::string_view::npos;
}

// Returns no bytes if the checksum differs. Throws InputError.
std::string read_checked_bytes(const std::filesystem::path& path) {
  const size_t header_size = format_header({}).size();
  const std::string content = read_file(path, header_size + kMaxStateSize);
  const std::string body = content.substr(std::min(header_size, content.size()));
  return content.starts_with(format_header(body)) ? body : std::string();
}

bool is_owned_by_process_user(const std::filesystem::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && status.st_uid == geteuid();
}

// The file's name is SITE-gateway-INDEX.air.
SiteId get_site_of_file(const std::filesystem::path& path) {
  const std::string name = path.filename().string();
  return make_site_id(name.substr(0, name.rfind("-gateway-")));
}

// Throws std::filesystem::filesystem_error unless the directory is readable or absent.
std::vector<std::filesystem::path> list_air_files(const std::filesystem::path& own_path, bool is_of_own_site) {
  const std::filesystem::path directory = std::filesystem::absolute(own_path).parent_path();
  std::vector<std::filesystem::path> paths;
  if (!std::filesystem::exists(directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::filesystem::path& path = entry.path();
    if (path.extension() == own_path.extension() &&
        (get_site_of_file(path) == get_site_of_file(own_path)) == is_of_own_site) {
      paths.push_back(path);
    }
  }
  return paths;
}

}  // namespace

AirFile::AirFile(TimePoint now, const std::filesystem::path& path, AirSwitch& air_switch, AirFileOwner owner)
    : air_switch_(air_switch), boot_id_(read_boot_id()), owner_(std::move(owner)), writer_(path, format_content) {
  try {
    const std::vector<std::filesystem::path> paths = list_air_files(path, /*is_of_own_site=*/true);
    if (paths.empty()) air_switch_.mark_state_missing();
    bool is_own_file_current = true;
    std::vector<std::filesystem::path> damaged_paths;
    // The other files are never rewritten, so their origins count only until the own file exists.
    const bool has_own_file = std::filesystem::exists(path);
    AirStateOrigin site_origin = AirStateOrigin::kCurrent;
    for (const std::filesystem::path& found_path : paths) {
      const std::optional<AirStateOrigin> origin = restore_file(now, found_path);
      const bool is_own = found_path.filename() == path.filename();
      is_own_file_current &= origin == AirStateOrigin::kCurrent && is_own;
      if (origin && (is_own || !has_own_file)) site_origin = std::max(site_origin, *origin);
      if (!origin && !is_own) damaged_paths.push_back(found_path);
    }
    air_switch_.set_state_origin(now, site_origin);
    std::vector<std::filesystem::path> earlier_paths = list_air_files(path, /*is_of_own_site=*/false);
    std::erase_if(earlier_paths, [&](const auto& other_path) {
      const auto is_older = [&](const auto& own_path) {
        std::error_code error;  // Another gateway may replace its file meanwhile.
        return std::filesystem::last_write_time(own_path) < std::filesystem::last_write_time(other_path, error);
      };
      return !repeat_off_commands(now, other_path, std::ranges::all_of(paths, is_older));
    });
    // Nothing else rewrites those files, so each start would issue a new `off`. The `off` is stored first.
    if ((!damaged_paths.empty() || !earlier_paths.empty()) && store_state(path)) {
      rename_damaged_files(damaged_paths);
      remove_addresses(earlier_paths);
    }
    if (!is_own_file_current) air_switch_.request_save();
  } catch (const std::filesystem::filesystem_error& error) {
    air_switch_.restore_bytes(now, {});
    log_lines_.push_back(fmt::format("{}; the gateway starts off the air", error.what()));
  }
}

std::optional<AirStateOrigin> AirFile::restore_file(TimePoint now, const std::filesystem::path& path) {
  std::string body;
  std::string problem = path.string() + ": the file is damaged";
  try {
    body = read_checked_bytes(path);
  } catch (const InputError& error) {
    problem = error.what();
  }
  if (air_switch_.restore_bytes(now, strip_trailer(body))) {
    if (!has_trailer_field(body, format_owner(owner_))) air_switch_.request_save();
    was_refused_ |= has_trailer_field(body, format_refusal(owner_));
    air_switch_.set_refused(was_refused_);
    return find_origin(body, path, boot_id_);
  }
  log_lines_.push_back(problem + "; the gateway starts off the air");
  return std::nullopt;
}

bool AirFile::repeat_off_commands(TimePoint now, const std::filesystem::path& path, bool is_newest_file) {
  std::string body;
  std::string problem = path.string() + ": the file is damaged";
  try {
    body = read_checked_bytes(path);
  } catch (const InputError& error) {
    // Another user's gateway may share the directory.
    if (!owner_.owns_directory && !is_owned_by_process_user(path)) return false;
    problem = error.what();
  }
  // A file without a trailer may also be that of another site which shares the directory. In doubt, `off` wins.
  const bool is_own_file =
      has_trailer(body)
          ? has_trailer_field(body, owner_.address) || has_trailer_field(body, format_path_hash(owner_))
          : is_newest_file && (owner_.owns_directory || !owner_.peer_sites.contains(get_site_of_file(path)));
  if (!is_own_file) return false;
  if (body.empty()) {
    air_switch_.restore_bytes(now, {});
    log_lines_.push_back(problem + "; the gateway starts off the air");
    return false;
  }
  bool has_off = false;
  for (const auto& [site, ledger] : decode_message<AirLedgers>(strip_trailer(body)).value_or(AirLedgers{}).sites) {
    if (site != get_site_of_file(path)) continue;
    for (const AirCommand& command : ledger.combine_states({}).commands) {
      if (command.is_off_air) air_switch_.apply_command(now, /*is_off_air=*/true, command.camera_index);
      has_off |= command.is_off_air;
    }
  }
  if (has_off) log_lines_.push_back(path.string() + ": this gateway keeps the `air off` of its site's earlier name");
  return has_off;
}

std::string AirFile::append_origin(ByteSpan bytes) const {
  const AirStateOrigin origin = air_switch_.get_state_origin();
  std::string_view word = air_switch_.is_isolated_after_restart() ? kUnverifiedWord : boot_id_;
  if (origin != AirStateOrigin::kCurrent) word = origin == AirStateOrigin::kRestored ? kRestoredWord : kUnverifiedWord;
  std::string trailer = fmt::format("{}{} {}", kTrailerPrefix, word, format_owner(owner_));
  if (air_switch_.is_refused()) trailer += fmt::format(" {}", format_refusal(owner_));
  return std::string(bytes.begin(), bytes.end()).append(trailer);
}

bool AirFile::store_state(const std::filesystem::path& path) {
  air_switch_.request_save();
  const auto bytes = air_switch_.take_unsaved_bytes();
  air_switch_.request_save();  // Only the writer's result counts as stored.
  return bytes && write_state_file(path, append_origin(*bytes), format_content).empty();
}

void AirFile::rename_damaged_files(std::span<const std::filesystem::path> paths) {
  for (const std::filesystem::path& path : paths) {
    std::error_code error;
    std::filesystem::rename(path, path.string() + ".damaged", error);
    log_lines_.push_back(error ? fmt::format("{}: cannot rename: {}; remove it", path.string(), error.message())
                               : fmt::format("{0}: renamed to {0}.damaged", path.string()));
  }
}

// The files stay, because release 0.3.0 finds an `off` only under the site's name, and may return to the earlier one.
void AirFile::remove_addresses(std::span<const std::filesystem::path> paths) {
  for (const std::filesystem::path& path : paths) {
    try {
      const std::string body = read_checked_bytes(path);
      const ByteVector bytes = strip_trailer(body);
      if (bytes.empty() || (!has_trailer(body) && !owner_.owns_directory)) continue;  // Its gateway may be running.
      const std::string content = std::string(bytes.begin(), bytes.end()).append(kTrailerPrefix);
      if (std::string error = write_state_file(path, content, format_content); !error.empty())
        log_lines_.push_back(std::move(error));
    } catch (const InputError& error) {
      log_lines_.emplace_back(error.what());
    }
  }
}

AirFile::~AirFile() {
  request_write();
}

TimePoint AirFile::advance(TimePoint now) {
  const bool is_off_for_missing_state = air_switch_.is_off_for_missing_state();
  if (!std::exchange(was_off_for_missing_state_, is_off_for_missing_state) && is_off_for_missing_state) {
    log_lines_.emplace_back(
        air_switch_.get_state_origin() == AirStateOrigin::kRestored
            ? "the air state's file is a copy; the site is off the air until another gateway answers, or until `air on`"
            : "no air state is stored and no other site answers; the site is off the air until one does, or until `air "
              "on`");
  }
  const bool is_refusing = air_switch_.refuses_outside_viewers();
  if (std::exchange(was_refusing_outside_viewers_, is_refusing) != is_refusing) {
    log_lines_.emplace_back(is_refusing ? kIsolationNotice
                                        : "outside viewers are no longer refused for lack of contact");
  }
  const bool is_isolated = air_switch_.is_isolated_after_restart();
  if (std::exchange(was_isolated_after_restart_, is_isolated) != is_isolated) air_switch_.request_save();
  if (std::exchange(was_refused_, air_switch_.is_refused()) != air_switch_.is_refused()) air_switch_.request_save();
  request_write();
  if (!is_write_pending_) return kNever;
  const StateFileWriter::Progress progress = writer_.take_progress();
  is_write_pending_ = progress.is_pending;
  if (progress.stored_content) air_switch_.mark_stored(now, strip_trailer(*progress.stored_content));
  if (std::exchange(write_error_, progress.error) != progress.error && !write_error_.empty()) {
    log_lines_.push_back(fmt::format("the air state is not stored: {}; check gateway.state_directory", write_error_));
  }
  if (!is_write_pending_) return kNever;
  return now + (write_error_.empty() ? kWritePollInterval : kRetryPollInterval);
}

void AirFile::request_write() {
  const auto bytes = air_switch_.take_unsaved_bytes();
  if (!bytes) return;
  writer_.request_write(append_origin(*bytes));
  is_write_pending_ = true;
}

}  // namespace viewcast
