#include "platform/runtime/turn_limiter.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// Runs a loop that always has work for `duration`, with turns of 10 us.
int count_turns(TurnLimiter& limiter, TimePoint start_time, Duration duration, size_t batch_size = 0) {
  int turn_count = 0;
  for (TimePoint now = start_time; now < start_time + duration; ++turn_count) {
    limiter.record_turn(now, batch_size);
    now = std::max(now + 10us, limiter.get_next_turn_time());
  }
  return turn_count;
}

TEST(TurnLimiterTest, BurstAfterRestIsNotDelayedAndSustainedLoadIsBatched) {
  TurnLimiter limiter(2ms, 4 << 20);
  EXPECT_EQ(count_turns(limiter, TimePoint{0s}, 600us), 60);
  EXPECT_NEAR(count_turns(limiter, TimePoint{1s}, 1s), 500 + TurnLimiter::kBurstTurnCount, 1);
  EXPECT_EQ(count_turns(limiter, TimePoint{3s}, 600us), 60);
}

TEST(TurnLimiterTest, DefaultSocketBufferShortensTheIntervalAndZeroDisablesIt) {
  TurnLimiter small_buffer_limiter(2ms, 212'992);
  EXPECT_GT(count_turns(small_buffer_limiter, TimePoint{0s}, 1s), 5000);
  TurnLimiter disabled_limiter(0ms, 4 << 20);
  EXPECT_EQ(count_turns(disabled_limiter, TimePoint{0s}, 1s), 100'000);
}

TEST(TurnLimiterTest, MostlyIdleLoopUsesAQuarterOfTheIntervalUntilItIsBusy) {
  TurnLimiter limiter(2ms, 4 << 20);
  for (int index = 0; index < 20; ++index) limiter.record_busy_share(0.3);
  EXPECT_NEAR(count_turns(limiter, TimePoint{0s}, 1s), 2000 + TurnLimiter::kBurstTurnCount, 1);
  limiter.record_busy_share(0.7);
  EXPECT_NEAR(count_turns(limiter, TimePoint{2s}, 1s), 500 + TurnLimiter::kBurstTurnCount, 1);
}

void record_wakeup_delays(TurnLimiter& limiter, Duration delay) {
  for (int index = 0; index < 1000; ++index) limiter.record_wakeup_delay(delay);
}

TEST(TurnLimiterTest, LateWakeupsExtendTheIntervalForAtMost20SecondsAfterTheyEnd) {
  TurnLimiter limiter(2ms, 4 << 20);
  record_wakeup_delays(limiter, 1ms);
  EXPECT_NEAR(count_turns(limiter, TimePoint{0s}, 7s), 1000 + TurnLimiter::kBurstTurnCount, 1);
  record_wakeup_delays(limiter, 100us);
  EXPECT_LT(count_turns(limiter, TimePoint{8s}, 1s), 250);
  EXPECT_NEAR(count_turns(limiter, TimePoint{28s}, 1s), 500 + TurnLimiter::kBurstTurnCount, 1);
}

TEST(TurnLimiterTest, LateWakeupsOnIdleCoresDoNotExtendTheInterval) {
  TurnLimiter limiter(2ms, 4 << 20);
  record_wakeup_delays(limiter, 1ms);
  limiter.record_idle_share(0.5);
  EXPECT_NEAR(count_turns(limiter, TimePoint{0s}, 1s), 500 + TurnLimiter::kBurstTurnCount, 1);
  limiter.record_idle_share(0.2);
  EXPECT_NEAR(count_turns(limiter, TimePoint{1s}, 7s), 1000, 1);
}

TEST(TurnLimiterTest, BatchesThatMightFillTheSocketBufferPreventAnExtension) {
  TurnLimiter limiter(2ms, 4 << 20);
  record_wakeup_delays(limiter, 1ms);
  EXPECT_NEAR(count_turns(limiter, TimePoint{0s}, 1s, 2 << 20), 500 + TurnLimiter::kBurstTurnCount, 1);
}

}  // namespace
}  // namespace viewcast
