#include "daemon/monitoring/monitor_thread.h"

#include <gtest/gtest.h>

#include <future>

namespace viewcast {
namespace {

TEST(MonitorThreadTest, PollsAgainAfterAnException) {
  std::promise<void> second_poll;
  int poll_count = 0;
  const MonitorThread thread([&](const StatusPoll&) -> std::optional<StatusReading> {
    if (++poll_count == 1) throw std::bad_alloc();
    if (poll_count == 2) second_poll.set_value();
    return std::nullopt;
  });
  EXPECT_EQ(second_poll.get_future().wait_for(60s), std::future_status::ready);
}

}  // namespace
}  // namespace viewcast
