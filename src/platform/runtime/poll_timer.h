// A file descriptor that is readable from a set time on. One thread can move the time without waking the thread that
// waits for it.
#pragma once

#include <atomic>
#include <memory>

#include "core/base/units.h"
#include "platform/files/file_descriptor.h"

namespace viewcast {

class PollTimer {
 public:
  // Throws std::system_error.
  PollTimer();

  // `time` is on the process clock, and may be kNever. Not thread-safe. The kernel's timer runs on a clock that may be
  // slewed, and then expires early or late. Setting the same time again corrects it.
  void set_time(TimePoint time);
  // Returns whether the descriptor became readable. A negative timeout has no limit. A signal ends the wait.
  [[nodiscard]] bool wait_until_readable(Duration timeout) const;
#ifdef _WIN32
  [[nodiscard]] static int get_file_descriptor() { return -1; }
  [[nodiscard]] void* get_handle() const { return timer_.get(); }

 private:
  std::shared_ptr<void> timer_;
  std::atomic<TimePoint> time_ = kNever;
#else
  [[nodiscard]] int get_file_descriptor() const { return timer_.get(); }

 private:
  FileDescriptor timer_;
  TimePoint time_ = kNever;
  Duration host_time_{};  // time_ on the timer's clock, as it was last converted.
#endif
};

// Sleeps with the resolution of PollTimer. It may return early.
void sleep_precisely(Duration duration);

}  // namespace viewcast
