#include "daemon/gateway_host/time_source_reader.h"

#include <condition_variable>
#include <ctime>
#include <fstream>
#include <mutex>
#include <utility>

#include "core/clock/reference_snapshot.h"
#include "core/wire/codec.h"
#include "platform/files/read_file.h"
#include "platform/files/sync_file.h"
#include "platform/log/log.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

constexpr size_t kMaxSnapshotFileSize = 4096;

// Names the clock and the source to which a snapshot applies.
std::string make_snapshot_header(const TimeSourceConfig& config) {
  return fmt::format("{}{}\n", read_file("/proc/sys/kernel/random/boot_id", kMaxSnapshotFileSize),
                     config.chrony_address ? format_socket_address(*config.chrony_address)
                                           : std::to_string(config.wall_clock_error.value_or(0us).count()));
}

// By how much a time namespace, as of a container, puts the process clock ahead of the machine's.
Duration read_time_namespace_offset() {
  std::ifstream file("/proc/self/timens_offsets");  // Absent if the kernel has no time namespaces.
  const auto read_offset = [&file] {
    std::string clock_name;
    int64_t seconds = 0;
    int64_t nanoseconds = 0;
    file >> clock_name >> seconds >> nanoseconds;
    return std::chrono::seconds(seconds) + Duration(nanoseconds / 1000);
  };
  const Duration monotonic_offset = read_offset();
  const Duration boot_offset = read_offset();
  if (boot_offset >= monotonic_offset) return boot_offset;
  // The process clock adds CLOCK_BOOTTIME less CLOCK_MONOTONIC only if that is positive.
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const Duration boot_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
  return boot_offset + std::max<Duration>(0us, read_host_monotonic_clock() - boot_time);
}

// Empty if `bytes` is no valid snapshot.
ByteVector shift_snapshot(ByteSpan bytes, Duration clock_offset) {
  std::optional<ReferenceSnapshot> snapshot = bytes.empty() ? std::nullopt : decode_message<ReferenceSnapshot>(bytes);
  if (!snapshot || !snapshot->is_valid()) return {};
  snapshot->shift_clock(clock_offset);
  return encode_message(*snapshot);
}

void remove_state_file(const std::filesystem::path& path) {
  try {
    if (std::filesystem::exists(path) && std::filesystem::remove(path)) sync_parent_directory(path);
  } catch (const std::exception& error) {
    write_log_line("time source: {}", error.what());
  }
}

void apply_result(const TimeSourceResult& result, Gateway& gateway) {
  if (result.is_present) gateway.set_time_source_state(TimeSourceState::kPresent);
  if (result.reading) gateway.record_reference_reading(*result.reading);
}

}  // namespace

TimeSourceReader::TimeSourceReader(const TimeSourceConfig& config, const std::filesystem::path& marker_path,
                                   Gateway& gateway, UdpHost& host)
    : config_(config), source_(config) {
  const auto snapshot_path = std::filesystem::path(marker_path).replace_extension(kReferenceSnapshotExtension);
  if (!config.chrony_address && !config.wall_clock_error) {
    gateway.set_time_source_state(TimeSourceState::kOff);
    remove_state_file(marker_path);
    remove_state_file(snapshot_path);
    return;
  }
  std::error_code error;
  has_chronyd_answered_ = std::filesystem::exists(marker_path, error);
  if (config.chrony_address && !has_chronyd_answered_) marker_writer_.emplace(marker_path);
  connect_snapshot_file(snapshot_path, gateway);
  if (has_chronyd_answered_) gateway.set_time_source_state(TimeSourceState::kPresent);
  apply_result(take_reading(), gateway);
  thread_ = std::jthread([this, &gateway, &host](const std::stop_token& token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop_condition.wait_for(lock, token, kReferenceReadingInterval, [&] { return token.stop_requested(); })) {
      host.post_task([&gateway, result = take_reading()](TimePoint /*now*/) { apply_result(result, gateway); });
      log_write_errors();
    }
  });
}

TimeSourceResult TimeSourceReader::take_reading() {
  TimeSourceResult result = source_.take_reading();
  if (std::exchange(problem_, result.problem) != result.problem && !result.reading) {
    write_log_line("time source: {}", problem_);
  }
  if (result.is_present && marker_writer_ && !std::exchange(has_chronyd_answered_, true))
    marker_writer_->request_write("This gateway has had a time source.\n");
  return result;
}

void TimeSourceReader::connect_snapshot_file(const std::filesystem::path& path, Gateway& gateway) {
  std::string header;
  std::string content;
  try {
    header = make_snapshot_header(config_);
    if (std::filesystem::exists(path)) content = read_file(path, kMaxSnapshotFileSize);
  } catch (const std::exception& error) {
    write_log_line("time source: earlier clock steps are unknown: {}", error.what());
  }
  if (header.empty()) return;
  content.erase(0, content.starts_with(header) ? header.size() : content.size());
  snapshot_writer_.emplace(path);
  // The file's times are on the machine's clock.
  const Duration clock_offset = read_time_namespace_offset();
  gateway.set_reference_store(read_process_clock(),
                              shift_snapshot(ByteVector(content.begin(), content.end()), clock_offset),
                              [this, header, clock_offset](ByteSpan snapshot) {
                                const ByteVector bytes = shift_snapshot(snapshot, -clock_offset);
                                snapshot_writer_->request_write(header + std::string(bytes.begin(), bytes.end()));
                              });
}

void TimeSourceReader::log_write_errors() {
  std::string error = marker_writer_ ? marker_writer_->take_progress().error : "";
  if (error.empty() && snapshot_writer_) error = snapshot_writer_->take_progress().error;
  if (!std::exchange(has_write_error_, !error.empty()) && has_write_error_) write_log_line("time source: {}", error);
}

}  // namespace viewcast
