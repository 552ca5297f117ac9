#include "daemon/monitoring/monitor_thread.h"

#include <algorithm>
#include <condition_variable>

#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMinIdleInterval = 4s;
// If every site monitors the space, each then sends two reports a second, whatever the number of sites.
constexpr Duration kIdleIntervalPerSite = 500ms;

}  // namespace

StatusReading poll_exchange(TimePoint now, const StatusPoll& poll, GatewayStatus own_status, StatusExchange& exchange) {
  if (!poll.own_history.empty()) exchange.set_history(poll.own_history);
  exchange.request_statuses(now, poll.request_interval);
  return {.status = merge_reports(now, exchange.extend_status(std::move(own_status)), exchange.get_remote_statuses()),
          .sibling_history = poll.takes_sibling_history ? exchange.take_sibling_history() : std::nullopt};
}

MonitorThread::MonitorThread(StatusReader reader)
    : reader_(std::move(reader)), idle_interval_(kMinIdleInterval), thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          try {
            run_monitor(stop_token);
          } catch (const std::exception& error) {
            write_log_line("warning: the monitor failed, and restarts: {}", error.what());
            std::this_thread::sleep_for(kPollInterval);
          }
        }
      }) {}

void MonitorThread::run_monitor(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  ByteVector history;
  TimePoint save_time = kDistantPast;
  while (!stop_token.stop_requested()) {
    const auto reading = reader_(
        {.request_interval = idle_interval_, .takes_sibling_history = true, .own_history = std::exchange(history, {})});
    std::unique_lock lock(mutex_);
    if (reading) {
      const SpaceStatus& status = reading->status;
      if (reading->sibling_history) monitor_.load_history(status.time, *reading->sibling_history);
      monitor_.record_status(status);
      idle_interval_ = std::max(kMinIdleInterval, std::ssize(status.gateway.sites) * kIdleIntervalPerSite);
      if (status.time >= save_time + (idle_interval_.load() / 4)) {
        save_time = status.time;
        history = monitor_.save_history();
      }
    }
    stop_condition.wait_for(lock, stop_token, kPollInterval, [] { return false; });
  }
}

std::optional<SpaceStatus> MonitorThread::read_status(StatusScope scope) {
  auto reading = reader_({.request_interval = scope == StatusScope::kSpace ? kPollInterval : idle_interval_.load()});
  if (!reading) return std::nullopt;
  SpaceStatus& status = reading->status;
  if (scope == StatusScope::kSite) status.remote_gateways.clear();
  status.unix_offset = sample_wall_clock().get_offset();
  const std::scoped_lock lock(mutex_);
  status.problems = monitor_.list_current_problems(status);
  return std::move(status);
}

std::string MonitorThread::format_history() {
  const ClockSample wall_clock = sample_wall_clock();
  const std::scoped_lock lock(mutex_);
  return format_history_json(monitor_.get_history(), wall_clock.time, wall_clock.get_offset());
}

}  // namespace viewcast
