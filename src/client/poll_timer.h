// A file descriptor that is readable from a set time on. The kernel wakes the application itself, so an instant that is
// released at its deadline suffers one wake-up delay and not two.
#pragma once

#include "base/file_descriptor.h"
#include "base/units.h"

namespace viewcast {

class PollTimer {
 public:
  // Throws std::system_error.
  PollTimer();

  // `time` is on the process clock, and may be kNever. Not thread-safe.
  void set_time(TimePoint time);
  // Returns whether the descriptor became readable. A negative timeout has no limit. A signal ends the wait.
  [[nodiscard]] bool wait_until_readable(Duration timeout) const;
  [[nodiscard]] int get_file_descriptor() const { return timer_.get(); }

 private:
  FileDescriptor timer_;
  TimePoint time_ = kNever;
};

}  // namespace viewcast
