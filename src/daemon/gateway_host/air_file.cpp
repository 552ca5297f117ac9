#include "daemon/gateway_host/air_file.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/base/xxhash.h"
#include "platform/files/read_file.h"
#include "platform/security/private_file.h"

namespace viewcast {
namespace {

constexpr Duration kWritePollInterval = 1ms;
constexpr Duration kRetryInterval = 1s;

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

AirFile::AirFile(TimePoint now, std::filesystem::path path, AirSwitch& air_switch)
    : path_(std::move(path)), air_switch_(air_switch) {
  if (std::error_code error; !std::filesystem::exists(path_, error) && !error) return;
  ByteVector bytes;
  std::string problem = path_.string() + ": the file is damaged";
  try {
    bytes = read_checked_bytes(path_);
  } catch (const InputError& error) {
    problem = error.what();
  }
  if (!air_switch_.restore_bytes(now, bytes)) log_lines_.push_back(problem + "; the gateway starts off the air");
}

AirFile::~AirFile() {
  if (pending_write_.valid()) pending_write_.wait();
  if (auto bytes = air_switch_.take_unsaved_bytes()) {
    unsaved_bytes_ = std::move(*bytes);
    start_write();  // The future's destructor waits for it.
  }
}

TimePoint AirFile::advance(TimePoint now) {
  if (pending_write_.valid()) {
    if (pending_write_.wait_for(0s) != std::future_status::ready) return now + kWritePollInterval;
    finish_write(now);
  }
  if (auto bytes = air_switch_.take_unsaved_bytes()) {
    unsaved_bytes_ = std::move(*bytes);
  } else if (now < retry_time_) {
    return retry_time_;
  }
  start_write();
  return now + kWritePollInterval;
}

void AirFile::start_write() {
  retry_time_ = kNever;
  std::string content = format_header(unsaved_bytes_).append(unsaved_bytes_.begin(), unsaved_bytes_.end());
  pending_write_ = std::async(std::launch::async, [path = path_, content = std::move(content)] {
    std::filesystem::create_directories(std::filesystem::absolute(path).parent_path());
    write_private_file(path, content);
  });
}

void AirFile::finish_write(TimePoint now) {
  try {
    pending_write_.get();
    air_switch_.mark_stored(now, unsaved_bytes_);
    write_error_.clear();
  } catch (const std::runtime_error& error) {
    retry_time_ = now + kRetryInterval;
    if (std::exchange(write_error_, error.what()) != error.what()) {
      log_lines_.push_back(fmt::format("the air state is not stored: {}; check gateway.state_directory", write_error_));
    }
  }
}

}  // namespace viewcast
