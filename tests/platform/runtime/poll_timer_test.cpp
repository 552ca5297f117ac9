#include "platform/runtime/poll_timer.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <thread>

namespace viewcast {
namespace {

TEST(PollTimerTest, AHandledSignalDoesNotEndTheWait) {
  const auto previous_handler = std::signal(SIGUSR1, [](int /*number*/) {});
  {
    const std::jthread sender([waiter = pthread_self()](const std::stop_token& token) {
      for (; !token.stop_requested(); std::this_thread::sleep_for(5ms)) pthread_kill(waiter, SIGUSR1);
    });
    const auto start_time = std::chrono::steady_clock::now();
    EXPECT_FALSE(PollTimer().wait_until_readable(200ms));
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, 200ms);
  }
  EXPECT_NE(std::signal(SIGUSR1, previous_handler), SIG_ERR);
}

}  // namespace
}  // namespace viewcast
