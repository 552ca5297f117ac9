#include "client_loop.h"

#include <malloc.h>
#include <sys/epoll.h>

#include <span>
#include <thread>

namespace viewcast {

TimePoint read_monotonic_clock() {
  return TimePoint(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

ClientLoop::ClientLoop() : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  // Returning memory to the kernel would stall all threads of the process.
  [[maybe_unused]] static const bool is_heap_kept =
      mallopt(M_TRIM_THRESHOLD, 1 << 30) + mallopt(M_TOP_PAD, 64 << 20) == 2;  // NOLINT(concurrency-mt-unsafe)
}

void ClientLoop::watch_socket(int descriptor, SocketHandler& handler, bool awaits_writability) {
  epoll_event event{.events = awaits_writability ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.ptr = &handler}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event) == 0) return;
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void ClientLoop::set_timer(TimerHandler& handler, TimePoint time) {
  if (time >= handler.timer_time_) return;
  handler.timer_time_ = time;
  timers_.emplace(time, &handler);
}

void ClientLoop::run_until(TimePoint end_time) {
  const TimePoint start_time = read_monotonic_clock();
  Duration sleep_time{};
  std::array<epoll_event, 256> events{};
  for (TimePoint turn_time = start_time; turn_time < end_time;) {
    const auto event_count =
        static_cast<size_t>(std::max(epoll_wait(epoll_.get(), events.data(), events.size(), 0), 0));
    for (const epoll_event& event : std::span(events).first(event_count))
      static_cast<SocketHandler*>(event.data.ptr)->handle_readiness();
    for (const TimePoint now = read_monotonic_clock(); !timers_.empty() && timers_.top().first < now;) {
      const auto [time, handler] = timers_.top();
      timers_.pop();
      if (handler->timer_time_ != time) continue;
      handler->timer_time_ = kNever;
      handler->handle_timer();
    }
    const TimePoint sleep_start_time = read_monotonic_clock();
    if (event_count < events.size() / 8) std::this_thread::sleep_for(1ms);
    const TimePoint now = read_monotonic_clock();
    sleep_time += now - sleep_start_time;
    longest_turn_ = std::max(longest_turn_, now - std::exchange(turn_time, now));
  }
  busy_share_ = 1 - (to_seconds(sleep_time) / to_seconds(end_time - start_time));
}

void DurationHistogram::add_sample(Duration duration) {
  ++counts_[std::clamp<int64_t>(duration / 1ms, 0, std::ssize(counts_) - 1)];
}

void DurationHistogram::add_histogram(const DurationHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
}

nlohmann::json DurationHistogram::format_counts() const {
  nlohmann::json counts = nlohmann::json::object();
  for (size_t index = 0; index < counts_.size(); ++index) {
    if (counts_[index] > 0) counts[std::to_string(index)] = counts_[index];
  }
  return counts;
}

}  // namespace viewcast
