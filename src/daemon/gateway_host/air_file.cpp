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

// Returns no bytes if the checksum differs. Throws InputError.
ByteVector read_checked_bytes(const std::filesystem::path& path) {
  const size_t header_size = format_header({}).size();
  const std::string content = read_file(path, header_size + kMaxStateSize);
  const std::string_view body = std::string_view(content).substr(std::min(header_size, content.size()));
  const ByteVector bytes(body.begin(), body.end());
  return content.starts_with(format_header(bytes)) ? bytes : ByteVector{};
}

}  // namespace

AirFile::AirFile(TimePoint now, const std::filesystem::path& path, AirSwitch& air_switch)
    : air_switch_(air_switch), writer_(path) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return;
  ByteVector bytes;
  std::string problem = path.string() + ": the file is damaged";
  try {
    bytes = read_checked_bytes(path);
  } catch (const InputError& error) {
    problem = error.what();
  }
  if (!air_switch_.restore_bytes(now, bytes)) log_lines_.push_back(problem + "; the gateway starts off the air");
}

AirFile::~AirFile() {
  request_write();
}

TimePoint AirFile::advance(TimePoint now) {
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
  writer_.request_write(format_header(*bytes).append(bytes->begin(), bytes->end()));
  is_write_pending_ = true;
}

}  // namespace viewcast
