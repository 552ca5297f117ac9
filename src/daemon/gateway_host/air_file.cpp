#include "daemon/gateway_host/air_file.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/base/xxhash.h"
#include "platform/files/read_file.h"

namespace viewcast {
namespace {

constexpr Duration kWritePollInterval = 1ms;
constexpr Duration kRetryPollInterval = 20ms;

std::string format_header(ByteSpan bytes) {
  return fmt::format("viewcast air state 1\n{:016x}\n", XXH64(bytes.data(), bytes.size(), 0));
}

std::string format_content(ByteSpan bytes) {
  return format_header(bytes).append(bytes.begin(), bytes.end());
}

// Returns no bytes if the checksum differs. Throws InputError.
ByteVector read_checked_bytes(const std::filesystem::path& path) {
  const size_t header_size = format_header({}).size();
  const std::string content = read_file(path, header_size + kMaxStateSize);
  const std::string_view body = std::string_view(content).substr(std::min(header_size, content.size()));
  const ByteVector bytes(body.begin(), body.end());
  return content.starts_with(format_header(bytes)) ? bytes : ByteVector{};
}

// The file's name is SITE-gateway-INDEX.air.
SiteId get_site_of_file(const std::filesystem::path& path) {
  const std::string name = path.filename().string();
  return make_site_id(name.substr(0, name.rfind("-gateway-")));
}

// Throws std::filesystem::filesystem_error unless the directory is readable or absent.
std::vector<std::filesystem::path> list_files_of_site(const std::filesystem::path& own_path) {
  const std::filesystem::path directory = std::filesystem::absolute(own_path).parent_path();
  std::vector<std::filesystem::path> paths;
  if (!std::filesystem::exists(directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::filesystem::path& path = entry.path();
    if (path.extension() == own_path.extension() && get_site_of_file(path) == get_site_of_file(own_path)) {
      paths.push_back(path);
    }
  }
  return paths;
}

}  // namespace

AirFile::AirFile(TimePoint now, const std::filesystem::path& path, AirSwitch& air_switch)
    : air_switch_(air_switch), writer_(path) {
  try {
    const std::vector<std::filesystem::path> paths = list_files_of_site(path);
    if (paths.empty()) air_switch_.mark_state_missing();
    bool is_own_file_current = true;
    std::vector<std::filesystem::path> damaged_paths;
    for (const std::filesystem::path& found_path : paths) {
      const bool is_valid = restore_file(now, found_path);
      const bool is_own = found_path.filename() == path.filename();
      is_own_file_current &= is_valid && is_own;
      if (!is_valid && !is_own) damaged_paths.push_back(found_path);
    }
    if (!damaged_paths.empty()) rename_damaged_files(damaged_paths, path);
    if (!is_own_file_current) air_switch_.request_save();
  } catch (const std::filesystem::filesystem_error& error) {
    air_switch_.restore_bytes(now, {});
    log_lines_.push_back(fmt::format("{}; the gateway starts off the air", error.what()));
  }
}

bool AirFile::restore_file(TimePoint now, const std::filesystem::path& path) {
  ByteVector bytes;
  std::string problem = path.string() + ": the file is damaged";
  try {
    bytes = read_checked_bytes(path);
  } catch (const InputError& error) {
    problem = error.what();
  }
  const bool is_valid = air_switch_.restore_bytes(now, bytes);
  if (!is_valid) log_lines_.push_back(problem + "; the gateway starts off the air");
  return is_valid;
}

// Nothing rewrites damaged_paths, so each start would issue a new `off`. The `off` is stored in own_path first.
void AirFile::rename_damaged_files(std::span<const std::filesystem::path> damaged_paths,
                                   const std::filesystem::path& own_path) {
  air_switch_.request_save();
  const auto bytes = air_switch_.take_unsaved_bytes();
  if (!bytes || !write_state_file(own_path, format_content(*bytes)).empty()) return;
  for (const std::filesystem::path& path : damaged_paths) {
    std::error_code error;
    std::filesystem::rename(path, path.string() + ".damaged", error);
    log_lines_.push_back(error ? fmt::format("{}: cannot rename: {}; remove it", path.string(), error.message())
                               : fmt::format("{0}: renamed to {0}.damaged", path.string()));
  }
}

AirFile::~AirFile() {
  request_write();
}

TimePoint AirFile::advance(TimePoint now) {
  const bool is_off_for_missing_state = air_switch_.is_off_for_missing_state();
  if (!std::exchange(was_off_for_missing_state_, is_off_for_missing_state) && is_off_for_missing_state) {
    log_lines_.emplace_back(
        "no air state is stored and no other site answers; the site is off the air until one does, or until `air on`");
  }
  request_write();
  if (!is_write_pending_) return kNever;
  const StateFileWriter::Progress progress = writer_.take_progress();
  is_write_pending_ = progress.is_pending;
  if (progress.stored_content) {
    const std::string_view body = std::string_view(*progress.stored_content).substr(format_header({}).size());
    air_switch_.mark_stored(now, ByteVector(body.begin(), body.end()));
  }
  if (std::exchange(write_error_, progress.error) != progress.error && !write_error_.empty()) {
    log_lines_.push_back(fmt::format("the air state is not stored: {}; check gateway.state_directory", write_error_));
  }
  if (!is_write_pending_) return kNever;
  return now + (write_error_.empty() ? kWritePollInterval : kRetryPollInterval);
}

void AirFile::request_write() {
  const auto bytes = air_switch_.take_unsaved_bytes();
  if (!bytes) return;
  writer_.request_write(format_content(*bytes));
  is_write_pending_ = true;
}

}  // namespace viewcast
