#include "platform/runtime/poll_timer.h"

#include <poll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

constexpr Duration kMaxConversionChange = 10us;

timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = std::chrono::nanoseconds(duration % 1s).count()};
}

}  // namespace

PollTimer::PollTimer()
    : timer_(check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create")) {}

// Setting a timerfd also clears its expirations, so the descriptor is never read.
void PollTimer::set_time(TimePoint time) {
  // The conversion rounds, and the application must not wake before `time`.
  const Duration host_time = time == kNever ? 0us : std::max(to_host_monotonic(time), 0us) + 3us;
  if (time == time_ && std::chrono::abs(host_time - host_time_) <= kMaxConversionChange) return;
  time_ = time;
  host_time_ = host_time;
  const itimerspec setting{.it_value = to_timespec(host_time)};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

bool PollTimer::wait_until_readable(Duration timeout) const {
  pollfd descriptor{.fd = timer_.get(), .events = POLLIN};
  const auto start_time = std::chrono::steady_clock::now();
  for (Duration elapsed{};; elapsed = std::chrono::floor<Duration>(std::chrono::steady_clock::now() - start_time)) {
    const timespec limit = to_timespec(std::max(timeout, elapsed) - elapsed);
    const int ready_count = ppoll(&descriptor, 1, timeout < 0us ? nullptr : &limit, nullptr);
    if (ready_count >= 0 || errno != EINTR) return ready_count > 0;
  }
}

void sleep_precisely(Duration duration) {
  std::this_thread::sleep_for(duration);
}

}  // namespace viewcast
