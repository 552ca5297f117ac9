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

// A step of a connection that has begun its handshake runs before any new connection's. In a burst, each connection
// then completes as early as it can, and its client cancels the attempts that it has started at other servers.
// Among the new ones, those from the listener's own machine are first, so an operator's `air off` passes the burst.
enum class BackgroundKind : uint8_t { kLaterStep, kLocalFirstStep, kFirstStep };
// Tasks run in the order of these. The second element counts the posted tasks.
using BackgroundTaskId = std::pair<BackgroundKind, uint64_t>;

class EventLoop::Implementation : public boost::asio::io_context {
 public:
  // While other tasks keep the loop busy, one background task runs after each such time.
  static constexpr Duration kMaxBackgroundDelay = 3ms;

  Implementation() : io_context(/*concurrency_hint=*/1) {}

  // Returns after stop().
  void run_tasks();
  // After run_tasks has returned. Destroys the waiting tasks, and with them the connections.
  void destroy_tasks();
  // For work that may wait, such as a TLS handshake. Such a task runs when no other is ready, so a burst of them takes
  // only the spare time. An open connection has at most one, so the connection limit bounds the queue.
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
  void run_background_task();
  // Returns after one background task, or after one wait for events.
  void run_cycle();

  LoopTimer timer_{get_executor()};
  std::map<BackgroundTaskId, BackgroundTask> background_tasks_;
  uint64_t posted_task_count_ = 0;
  Duration idle_time_{};
};

}  // namespace viewcast
