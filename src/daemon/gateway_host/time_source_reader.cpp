#include "daemon/gateway_host/time_source_reader.h"

#include <condition_variable>
#include <mutex>
#include <utility>

#include "platform/files/write_file.h"
#include "platform/log/log.h"

namespace viewcast {
namespace {

void apply_result(const TimeSourceResult& result, Gateway& gateway) {
  if (result.is_present) gateway.set_time_source_state(TimeSourceState::kPresent);
  if (result.reading) gateway.record_reference_reading(*result.reading);
}

}  // namespace

TimeSourceReader::TimeSourceReader(const TimeSourceConfig& config, std::filesystem::path marker_path, Gateway& gateway,
                                   UdpHost& host)
    : config_(config), marker_path_(std::move(marker_path)) {
  std::error_code error;
  if (!config.chrony_address && !config.wall_clock_error) {
    gateway.set_time_source_state(TimeSourceState::kOff);
    std::filesystem::remove(marker_path_, error);
    return;
  }
  has_chronyd_answered_ = std::filesystem::exists(marker_path_, error);
  if (has_chronyd_answered_) gateway.set_time_source_state(TimeSourceState::kPresent);
  apply_result(take_reading(), gateway);
  thread_ = std::jthread([this, &gateway, &host](const std::stop_token& token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop_condition.wait_for(lock, token, kReferenceReadingInterval, [&] { return token.stop_requested(); })) {
      host.post_task([&gateway, result = take_reading()](TimePoint /*now*/) { apply_result(result, gateway); });
    }
  });
}

TimeSourceResult TimeSourceReader::take_reading() {
  TimeSourceResult result = read_time_source(config_);
  if (std::exchange(problem_, result.problem) != result.problem && !result.reading) {
    write_log_line("time source: {}", problem_);
  }
  if (result.is_present && config_.chrony_address && !std::exchange(has_chronyd_answered_, true)) write_marker();
  return result;
}

void TimeSourceReader::write_marker() const {
  try {
    std::filesystem::create_directories(std::filesystem::absolute(marker_path_).parent_path());
    write_text_file(marker_path_, "This gateway has had a time source.\n");
  } catch (const std::exception& error) {
    write_log_line("time source: {}", error.what());
  }
}

}  // namespace viewcast
