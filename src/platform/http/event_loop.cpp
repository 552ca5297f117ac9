#include "platform/http/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "platform/http/event_loop_implementation.h"
#include "platform/log/log.h"

namespace viewcast {

TimePoint compute_forced_time(BackgroundKind kind, TimePoint post_time, TimePoint previous_end_time,
                              Duration previous_duration) {
  // Several frame periods, so a loop that has enough spare time in each period sends its frames undisturbed.
  constexpr Duration kMaxSpareTimeWait = 250ms;
  // A longer task has most likely been preempted.
  constexpr Duration kMaxTaskDuration = 2ms;
  // The other tasks keep 2/3 of the time while newcomers wait, and 19/20 while only retries do.
  const int64_t pause_factor = kind == BackgroundKind::kRetryFirstStep ? 19 : 2;
  return std::max(post_time + (kind >= BackgroundKind::kFirstStep ? kMaxSpareTimeWait : 0ms),
                  previous_end_time + (pause_factor * std::min(previous_duration, kMaxTaskDuration)));
}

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

bool EventLoop::Implementation::is_background_task_due() const {
  if (!has_background_task()) return false;
  const auto& [task_id, task] = *background_tasks_.begin();
  return read_steady_clock() >=
         compute_forced_time(task_id.first, task.post_time, background_end_time_, background_duration_);
}

void EventLoop::Implementation::run_cycle() {
  while (poll_one() > 0) {
    if (is_background_task_due()) forced_time_ += run_background_task();
  }
  if (has_background_task() && !stopped()) {
    idle_time_ += run_background_task();
    return;
  }
  const TimePoint idle_start_time = read_steady_clock();
  run_one();
  idle_time_ += read_steady_clock() - idle_start_time;
}

Duration EventLoop::Implementation::run_background_task() {
  const TimePoint start_time = read_steady_clock();
  background_tasks_.extract(background_tasks_.begin()).mapped().run();
  background_end_time_ = read_steady_clock();
  return background_duration_ = background_end_time_ - start_time;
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

Duration EventLoop::get_forced_handshake_time() const {
  return implementation_->forced_time_;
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
