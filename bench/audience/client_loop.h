// One thread's sockets and timers. It polls once a millisecond and never waits in epoll, because on loopback the server
// would pay for each wakeup of a client, which it does not on a real network.
#pragma once

#include <nlohmann/json.hpp>
#include <queue>
#include <vector>

#include "core/base/units.h"
#include "platform/files/file_descriptor.h"

namespace viewcast {

// CLOCK_MONOTONIC, which the publishers and the runner also use.
TimePoint read_monotonic_clock();

class SocketHandler {
 public:
  virtual ~SocketHandler() = default;
  virtual void handle_readiness() = 0;
};

class TimerHandler {
 public:
  virtual ~TimerHandler() = default;
  virtual void handle_timer() = 0;

 private:
  friend class ClientLoop;
  TimePoint timer_time_ = kNever;
};

// Handlers must outlive run_until. A handler may be called without a cause.
class ClientLoop {
 public:
  ClientLoop();

  // Level-triggered, until the descriptor is closed.
  void watch_socket(int descriptor, SocketHandler& handler, bool awaits_writability);
  // Calls `handler` at `time`, unless an earlier call is already due.
  void set_timer(TimerHandler& handler, TimePoint time);
  void run_until(TimePoint end_time);
  // The share of run_until's time in which the loop did not sleep. Near 1, the load generator limits the result.
  [[nodiscard]] double get_busy_share() const { return busy_share_; }
  // The longest time between two polls. A stall of the generator looks like one of the server.
  [[nodiscard]] Duration get_longest_turn() const { return longest_turn_; }

 private:
  using Timer = std::pair<TimePoint, TimerHandler*>;

  FileDescriptor epoll_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  double busy_share_ = 0;
  Duration longest_turn_{};
};

// Counts durations in whole milliseconds, up to a minute.
class DurationHistogram {
 public:
  void add_sample(Duration duration);
  void add_histogram(const DurationHistogram& other);
  // An object with the count of each number of milliseconds that occurred.
  [[nodiscard]] nlohmann::json format_counts() const;

 private:
  std::vector<uint64_t> counts_ = std::vector<uint64_t>(60'000);
};

}  // namespace viewcast
