#include "daemon/gateway_host/air_file.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/base/xxhash.h"
#include "platform/files/read_file.h"

namespace viewcast {
namespace {

constexpr Duration kWritePollInterval = 1ms;
constexpr Duration kRetryPollInterval = 20ms;
// The trailer is this prefix and fields with a space on either side: the address, and the configuration path's hash.
constexpr std::string_view kTrailerPrefix = "\nviewcast origin ";

struct StoredLedger {
  SiteId site = SiteId::kNone;
  AirLedger ledger;

  static auto tie_fields(auto& self) { return std::tie(self.site, self.ledger); }
};

// Files of releases 0.3.0 and 0.4.0 also hold other sites' ledgers, and further fields.
struct StoredAirState {
  static constexpr bool kIsCompact = true;

  std::vector<StoredLedger> sites;
  bool reserved_flag = false;
  bool is_state_missing = false;  // Those releases set it while a lost file kept the site off the air.

  [[nodiscard]] AirLedger find_ledger(SiteId site) const {
    const auto entry = std::ranges::find(sites, site, &StoredLedger::site);
    return entry == sites.end() ? AirLedger() : entry->ledger;
  }
  static auto tie_fields(auto& self) { return std::tie(self.sites, self.reserved_flag, self.is_state_missing); }
};

std::string format_header(std::string_view body) {
  return fmt::format("viewcast air state 1\n{:016x}\n", XXH64(body.data(), body.size(), 0));
}

std::string format_content(std::string_view body, const std::filesystem::path& /*new_file*/) {
  return format_header(body).append(body);
}

// The result has no sites if `body` is malformed.
StoredAirState parse_body(std::string_view body) {
  body = body.substr(0, body.rfind(kTrailerPrefix));
  return decode_message<StoredAirState>(ByteVector(body.begin(), body.end())).value_or(StoredAirState{});
}

bool has_trailer_field(std::string_view body, std::string_view field) {
  return body.find(fmt::format(" {} ", field), body.rfind(kTrailerPrefix)) != std::string_view::npos;
}

std::string format_path_hash(const AirFileOwner& owner) {
  return fmt::format("{:016x}", XXH64(owner.configuration_path.data(), owner.configuration_path.size(), 0));
}

bool has_other_owner(std::string_view body, const AirFileOwner& owner) {
  return body.rfind(kTrailerPrefix) != std::string_view::npos && !has_trailer_field(body, owner.address) &&
         !has_trailer_field(body, format_path_hash(owner));
}

// Throws InputError if the file is unreadable or damaged.
std::string read_body(const std::filesystem::path& path) {
  const size_t header_size = format_header({}).size();
  const std::string content = read_file(path, header_size + kMaxStateSize);
  std::string body = content.substr(std::min(header_size, content.size()));
  if (!content.starts_with(format_header(body)) || parse_body(body).sites.empty()) {
    throw InputError(path.string() + ": the file is damaged");
  }
  return body;
}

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
    : air_switch_(air_switch), site_(get_site_of_file(path)), owner_(std::move(owner)), writer_(path, format_content) {
  try {
    const std::vector<std::filesystem::path> own_paths = list_air_files(path, /*is_of_own_site=*/true);
    // Each start rewrites `path`, so any file that is older has been applied before.
    const auto write_time =
        std::filesystem::exists(path) ? std::filesystem::last_write_time(path) : std::filesystem::file_time_type::min();
    const auto is_new = [write_time](const std::filesystem::path& other_path) {
      std::error_code error;
      return std::filesystem::last_write_time(other_path, error) >= write_time;
    };
    for (const std::filesystem::path& own_path : own_paths) restore_own_file(now, own_path, is_new(own_path));
    for (const std::filesystem::path& other_path : list_air_files(path, /*is_of_own_site=*/false)) {
      if (is_new(other_path) && !owner_.peer_sites.contains(get_site_of_file(other_path))) {
        restore_other_file(now, other_path, /*has_own_file=*/!own_paths.empty());
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    start_off_air(now, error.what());
  }
}

void AirFile::restore_own_file(TimePoint now, const std::filesystem::path& path, bool is_new) {
  try {
    const std::string body = read_body(path);
    const StoredAirState state = parse_body(body);
    if (!air_switch_.restore_ledger(now, state.find_ledger(site_))) {
      throw InputError(path.string() + ": the file is damaged");
    }
    if (state.is_state_missing || has_trailer_field(body, "restored")) {
      throw InputError(path.string() + ": the previous release had lost its air state");
    }
  } catch (const InputError& error) {
    if (is_new) start_off_air(now, error.what());
  }
}

void AirFile::restore_other_file(TimePoint now, const std::filesystem::path& path, bool has_own_file) {
  try {
    const std::string body = read_body(path);
    if (has_own_file && has_other_owner(body, owner_)) return;
    const AirState state = parse_body(body).find_ledger(get_site_of_file(path)).combine_states({});
    for (const AirCommand& command : state.commands) {
      if (command.is_off_air) air_switch_.apply_command(now, /*is_off_air=*/true, command.camera_index);
    }
    if (state.commands.empty()) return;
    log_lines_.push_back(path.string() + ": this gateway keeps the `air off` of its site's earlier name");
  } catch (const InputError& error) {
    start_off_air(now, error.what());
  }
}

void AirFile::start_off_air(TimePoint now, std::string_view problem) {
  air_switch_.apply_command(now, /*is_off_air=*/true, std::nullopt);
  log_lines_.push_back(fmt::format("{}; the gateway starts off the air", problem));
}

AirFile::~AirFile() {
  request_write();
}

TimePoint AirFile::advance(TimePoint now) {
  request_write();
  if (!is_write_pending_) return kNever;
  const StateFileWriter::Progress progress = writer_.take_progress();
  is_write_pending_ = progress.is_pending;
  if (progress.stored_content) air_switch_.mark_stored(now, parse_body(*progress.stored_content).find_ledger(site_));
  if (std::exchange(write_error_, progress.error) != progress.error && !write_error_.empty()) {
    log_lines_.push_back(fmt::format("the air state is not stored: {}; check gateway.state_directory", write_error_));
  }
  if (!is_write_pending_) return kNever;
  return now + (write_error_.empty() ? kWritePollInterval : kRetryPollInterval);
}

void AirFile::request_write() {
  std::optional<AirLedger> ledger = air_switch_.take_unsaved_ledger();
  if (!ledger) return;
  const ByteVector bytes = encode_message(StoredAirState{.sites = {{site_, std::move(*ledger)}}});
  writer_.request_write(fmt::format("{}{}{} {} \n", std::string(bytes.begin(), bytes.end()), kTrailerPrefix,
                                    owner_.address, format_path_hash(owner_)));
  is_write_pending_ = true;
}

}  // namespace viewcast
