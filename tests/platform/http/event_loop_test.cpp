#include <gmock/gmock.h>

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

}  // namespace
}  // namespace viewcast
