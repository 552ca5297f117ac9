#include "platform/runtime/liveness_sender.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include "platform/runtime/native_address.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

constexpr Duration kRearmInterval = 5ms;

// Since Linux 6.12, the thread with the shortest time slice runs first after a wakeup. Older kernels ignore the slice,
// and prefer a thread that has slept. See sched_setattr(2), for which glibc has no declaration.
void request_short_time_slice() {
  const struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t runtime_ns = 100'000;
    uint64_t deadline_ns = 0;
    uint64_t period_ns = 0;
  } attributes;
  if (sched_getscheduler(0) == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &attributes, 0);
}

timespec to_timespec(Duration duration) {
  return {.tv_sec = 0, .tv_nsec = std::chrono::nanoseconds(duration).count()};
}

}  // namespace

LivenessSender::LivenessSender(const UdpSocket& socket)
    : socket_(socket),
      timer_(check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      thread_(&LivenessSender::run_thread, this) {}

LivenessSender::~LivenessSender() {
  is_stopping_ = true;
  set_timer(1us);
  thread_.join();
}

void LivenessSender::set_entries(std::vector<Entry> entries) {
  const std::scoped_lock lock(mutex_);
  entries_ = std::move(entries);
}

void LivenessSender::record_turn(TimePoint advance_time) {
  if (advance_time < advance_time_.load() + kRearmInterval) return;
  advance_time_ = advance_time;
  set_timer(std::max<Duration>(advance_time + kLivenessDelay - read_process_clock(), 1us));
}

void LivenessSender::set_timer(Duration delay) {
  const itimerspec times{.it_interval = to_timespec(kLivenessInterval), .it_value = to_timespec(delay)};
  timerfd_settime(timer_.get(), 0, &times, nullptr);
}

void LivenessSender::run_thread() {
  request_short_time_slice();
  while (!is_stopping_) {
    uint64_t expiration_count = 0;
    if (read(timer_.get(), &expiration_count, sizeof(expiration_count)) < 0) continue;
    if (is_stopping_ || read_process_clock() > advance_time_.load() + kMaxLivenessTime) continue;
    const std::scoped_lock lock(mutex_);
    for (const auto& [notice, scope_id] : entries_) {
      NativeAddress address = to_native_address(notice.destination, socket_.get_family());
      if (scope_id != 0) address.ipv6.sin6_scope_id = scope_id;
      sendto(socket_.get_descriptor(), notice.datagram.data(), notice.datagram.size(), 0, &address.generic,
             sizeof(address));
    }
  }
}

}  // namespace viewcast
