#include "platform/http/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <optional>

#include "platform/http/event_loop_implementation.h"
#include "platform/log/log.h"

namespace viewcast {

void EventLoop::Implementation::run_tasks() {
  const auto work_guard = boost::asio::make_work_guard(get_executor());
  while (!stopped()) {
    // An exception destroys its task, and with it the task's reference to a connection.
    try {
      run_cycle();
    } catch (const std::exception& error) {
      write_log_line("warning: a handler of the HTTP server failed: {}", error.what());
    }
  }
}

void EventLoop::Implementation::destroy_tasks() {
  std::exchange(background_tasks_, {}).clear();  // A connection's destructor cancels its task.
  shutdown();
}

BackgroundTaskId EventLoop::Implementation::post_background_task(BackgroundKind kind, Task task) {
  const BackgroundTaskId task_id(kind, ++posted_task_count_);
  background_tasks_.emplace(task_id, BackgroundTask{read_steady_clock(), std::move(task)});
  return task_id;
}

void EventLoop::Implementation::cancel_background_task(BackgroundTaskId task_id) {
  if (auto entry = background_tasks_.extract(task_id))
    boost::asio::post(*this, [task = std::move(entry.mapped().run)] {});
}

void EventLoop::Implementation::run_cycle() {
  std::optional<TimePoint> background_time;
  while (poll_one() > 0) {
    if (!has_background_task()) continue;
    const TimePoint now = read_steady_clock();
    if (!background_time) background_time = now + kMaxBackgroundDelay;
    if (now >= *background_time) return run_background_task();
  }
  const TimePoint idle_start_time = read_steady_clock();
  if (!has_background_task()) {
    run_one();
  } else {
    run_background_task();
  }
  idle_time_ += read_steady_clock() - idle_start_time;
}

void EventLoop::Implementation::run_background_task() {
  background_tasks_.extract(background_tasks_.begin()).mapped().run();
}

EventLoop::EventLoop() : implementation_(std::make_unique<Implementation>()) {}

EventLoop::~EventLoop() = default;

void EventLoop::post_task(Task task) {
  boost::asio::post(*implementation_, std::move(task));
}

void EventLoop::set_timer(Duration delay, Task task) {
  implementation_->timer_.expires_after(delay);
  implementation_->timer_.async_wait([task = std::move(task)](boost::system::error_code error) {
    if (!error) task();
  });
}

Duration EventLoop::get_idle_time() const {
  return implementation_->idle_time_;
}

Duration EventLoop::get_handshake_delay() const {
  Duration delay{};
  const auto& tasks = implementation_->background_tasks_;
  // Visits the oldest task of each kind.
  for (auto task = tasks.begin(); task != tasks.end(); task = tasks.upper_bound({task->first.first, UINT64_MAX}))
    delay = std::max(delay, read_steady_clock() - task->second.post_time);
  return delay;
}

}  // namespace viewcast
