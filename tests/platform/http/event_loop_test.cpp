#include <gmock/gmock.h>

#include <thread>

#include "platform/http/event_loop_implementation.h"

namespace viewcast {
namespace {

TEST(EventLoopTest, BackgroundTasksRunByKindAndACancelledOneTakesNoTurn) {
  EventLoop::Implementation loop;
  std::vector<std::string> names;
  const auto post_task = [&](BackgroundKind kind, const std::string& name) {
    return loop.post_background_task(kind, [&names, name] { names.push_back(name); });
  };
  const BackgroundTaskId evicted_id = post_task(BackgroundKind::kFirstStep, "evicted");
  post_task(BackgroundKind::kFirstStep, "remote");
  post_task(BackgroundKind::kLocalFirstStep, "local");
  post_task(BackgroundKind::kLaterStep, "later");
  loop.post_background_task(BackgroundKind::kFirstStep, [&loop] { loop.stop(); });
  loop.cancel_background_task(evicted_id);
  loop.run_tasks();
  EXPECT_THAT(names, testing::ElementsAre("later", "local", "remote"));
}

TEST(EventLoopTest, ABusyLoopGivesNewcomersAThirdOfItsTimeAndRetriesATwentieth) {
  const auto compute_delay = [](BackgroundKind kind, Duration waiting_time, Duration previous_duration) {
    return compute_forced_time(kind, TimePoint(-waiting_time), TimePoint(), previous_duration) - TimePoint();
  };
  EXPECT_EQ(compute_delay(BackgroundKind::kFirstStep, 1s, 300us), 600us);
  EXPECT_EQ(compute_delay(BackgroundKind::kRetryFirstStep, 1s, 300us), 5700us);
  EXPECT_EQ(compute_delay(BackgroundKind::kFirstStep, 1s, 1s), 4ms);
  // Only a newcomer first waits for spare time.
  EXPECT_EQ(compute_delay(BackgroundKind::kFirstStep, 0s, 300us), 250ms);
  EXPECT_EQ(compute_delay(BackgroundKind::kMonitorFirstStep, 0s, 300us), 600us);
}

TEST(EventLoopTest, ALoopWithoutSpareTimeStillRunsBackgroundTasks) {
  EventLoop loop;
  std::function<void()> repost_task = [&] { loop.post_task(repost_task); };
  repost_task();
  loop.get_implementation().post_background_task(BackgroundKind::kRetryFirstStep, [&loop] {
    std::this_thread::sleep_for(1ms);
    loop.get_implementation().stop();
  });
  loop.get_implementation().run_tasks();
  EXPECT_GE(loop.get_forced_handshake_time(), 1ms);
}

}  // namespace
}  // namespace viewcast
