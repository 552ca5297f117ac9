// A waitable timer. It stays signaled until it is set again, and has a high resolution (Windows 10 1803 and later)
// whatever the system's timer period is.
#include <windows.h>

#include <algorithm>
#include <system_error>
#include <tuple>

#include "platform/runtime/poll_timer.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

constexpr DWORD kHighResolutionFlag = 2;  // CREATE_WAITABLE_TIMER_HIGH_RESOLUTION
constexpr Duration kMaxDelay = std::chrono::days(365);
using TimerTicks = std::chrono::duration<int64_t, std::ratio<1, 10'000'000>>;

}  // namespace

PollTimer::PollTimer() {
  const HANDLE handle = CreateWaitableTimerExW(
      nullptr, nullptr, CREATE_WAITABLE_TIMER_MANUAL_RESET | kHighResolutionFlag, TIMER_ALL_ACCESS);
  if (handle == nullptr) {
    throw std::system_error(static_cast<int>(GetLastError()), std::system_category(), "CreateWaitableTimerExW");
  }
  timer_.reset(handle, CloseHandle);
}

// A negative due time is relative. CancelWaitableTimer would leave the timer signaled, so kNever is a long delay.
void PollTimer::set_time(TimePoint time) {
  time_ = time;
  const Duration delay = std::clamp(time - read_process_clock(), 1us, kMaxDelay);
  const LARGE_INTEGER due_time{.QuadPart = -TimerTicks(delay).count()};
  SetWaitableTimer(timer_.get(), &due_time, 0, nullptr, nullptr, FALSE);
}

// The system signals the timer only at its next tick, even if the time had passed when it was set.
bool PollTimer::wait_until_readable(Duration timeout) const {
  if (time_.load() <= read_process_clock()) return true;
  const auto limit = std::chrono::ceil<std::chrono::milliseconds>(std::clamp(timeout, 0us, kMaxDelay));
  const auto timeout_ms = static_cast<DWORD>(std::min<int64_t>(limit.count(), INFINITE - 1));
  return WaitForSingleObject(timer_.get(), timeout < 0us ? INFINITE : timeout_ms) == WAIT_OBJECT_0;
}

// Sleep would round up to the system's timer period, which is 15.6 ms by default.
void sleep_precisely(Duration duration) {
  try {
    PollTimer timer;
    timer.set_time(read_process_clock() + std::min(duration, kMaxDelay));
    std::ignore = timer.wait_until_readable(-1us);
  } catch (const std::system_error&) {
    Sleep(1);
  }
}

}  // namespace viewcast
