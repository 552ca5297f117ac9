// The Asio side of an EventLoop. Only this module includes this file.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>

#include "platform/http/event_loop.h"

namespace viewcast {

using LoopExecutor = boost::asio::io_context::executor_type;
using LoopTimer = boost::asio::basic_waitable_timer<std::chrono::steady_clock,
                                                    boost::asio::wait_traits<std::chrono::steady_clock>, LoopExecutor>;

inline TimePoint read_steady_clock() {
  return TimePoint(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

// The steps of a connection's setup, most urgent first.
enum class BackgroundKind : uint8_t {
  // Of a connection that has begun its handshake. In a burst, each connection then completes as early as it can, and
  // its client cancels the attempts that it has started at other servers.
  kLaterStep,
  kLocalFirstStep,    // From the listener's own machine, so an operator's `air off` passes the burst.
  kMonitorFirstStep,  // From an address whose last request was a health check or had the operator's token.
  kFirstStep,
  kRetryFirstStep,  // From an address whose last WebSocket was refused. That client has been told why.
};
// Tasks run in the order of these. The second element counts the posted tasks.
using BackgroundTaskId = std::pair<BackgroundKind, uint64_t>;

// When a background task runs although other tasks are ready. The last two parameters describe the previous one.
TimePoint compute_forced_time(BackgroundKind kind, TimePoint post_time, TimePoint previous_end_time,
                              Duration previous_duration);

class EventLoop::Implementation : public boost::asio::io_context {
 public:
  Implementation() : io_context(/*concurrency_hint=*/1) {}

  // Returns after stop().
  void run_tasks();
  // After run_tasks has returned. Destroys the waiting tasks, and with them the connections.
  void destroy_tasks();
  // For work that may wait, such as a TLS handshake. Such a task runs when no other is ready, so a burst of them takes
  // only the spare time. A loop without enough of that gives them a limited share of its time, by compute_forced_time.
  // An open connection has at most one, so the connection limit bounds the queue.
  BackgroundTaskId post_background_task(BackgroundKind kind, Task task);
  // Does nothing if the task has started. The task is destroyed after the caller's task has returned.
  void cancel_background_task(BackgroundTaskId task_id);

 private:
  friend class EventLoop;

  struct BackgroundTask {
    TimePoint post_time;
    Task run;
  };

  [[nodiscard]] bool has_background_task() const { return !background_tasks_.empty(); }
  [[nodiscard]] bool is_background_task_due() const;
  // Returns the task's duration.
  Duration run_background_task();
  // Returns after one background task, or after one wait for events.
  void run_cycle();

  LoopTimer timer_{get_executor()};
  std::map<BackgroundTaskId, BackgroundTask> background_tasks_;
  uint64_t posted_task_count_ = 0;
  TimePoint background_end_time_ = kDistantPast;  // Of the last background task.
  Duration background_duration_{};                // Likewise.
  Duration idle_time_{};
  Duration forced_time_{};
};

}  // namespace viewcast
