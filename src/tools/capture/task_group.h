#pragma once

#include <future>
#include <stop_token>
#include <vector>

namespace viewcast::capture {

// Threads that all stop when one of them throws.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { stop_source_.request_stop(); }

  // `task` takes a std::stop_token.
  void start_task(auto task) {
    results_.push_back(std::async(std::launch::async, [this, task] {
      try {
        task(stop_source_.get_token());
      } catch (...) {
        stop_source_.request_stop();
        throw;
      }
    }));
  }

  // Returns whether all tasks have ended, and rethrows the exception of one.
  bool wait_for_tasks(std::chrono::microseconds timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (!results_.empty() && results_.back().wait_until(deadline) == std::future_status::ready) {
      std::future<void> result = std::move(results_.back());
      results_.pop_back();
      result.get();
    }
    return results_.empty();
  }

  // Waits until all tasks have stopped, and rethrows the exception of one.
  void stop_tasks() {
    stop_source_.request_stop();
    while (!wait_for_tasks(std::chrono::seconds(1))) continue;
  }

 private:
  std::stop_source stop_source_;
  std::vector<std::future<void>> results_;  // Destroying one waits for its task.
};

}  // namespace viewcast::capture
