// The task queue and the timer of one thread of an HttpServer, which runs the loop.
#pragma once

#include <functional>
#include <memory>

#include "core/base/units.h"

namespace viewcast {

// Must outlive the HttpServer that runs it. No task runs before that server exists or after it is destroyed.
class EventLoop {
 public:
  class Implementation;
  using Task = std::function<void()>;

  EventLoop();
  ~EventLoop();

  // Thread-safe. Tasks run in order of posting. The loop polls its sockets before it runs a task that a task posted.
  void post_task(Task task);

  // The other functions are for the loop's thread.

  // Runs `task` after `delay`. The loop has one timer, so this cancels the previous call's task unless that is due.
  void set_timer(Duration delay, Task task);
  // The total time for which the loop has waited for events, or has used its spare time for handshakes. It includes the
  // first task after each wait, so a task that an event starts must post any long work.
  [[nodiscard]] Duration get_idle_time() const;
  // The total time that handshakes have taken while other tasks were ready. It is at most about a third of the loop's.
  [[nodiscard]] Duration get_forced_handshake_time() const;
  // The longest time for which a step of a handshake has now been waiting for spare time.
  [[nodiscard]] Duration get_handshake_delay() const;

  Implementation& get_implementation() { return *implementation_; }

 private:
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast
