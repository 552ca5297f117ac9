#include "tools/stream_io/live_tick.h"

#include <gtest/gtest.h>

#include "tools/stream_io/frame_backlog.h"

namespace viewcast {
namespace {

constexpr TimePoint kTick{100s};

// The period is 100 ms. Returns how long before the current tick the selected one is.
Duration get_tick_age(Duration frame_age, Duration previous_age) {
  return kTick - select_live_tick(kTick - frame_age, kTick - previous_age, kTick, 10).time;
}

TEST(LiveTickTest, ALateFrameGetsTheTickThatItMissed) {
  EXPECT_EQ(get_tick_age(120ms, 200ms), 0ms);
  EXPECT_EQ(get_tick_age(170ms, 200ms), 100ms);
  EXPECT_EQ(get_tick_age(320ms, 300ms), 200ms);
  EXPECT_EQ(get_tick_age(320ms, 10s), 300ms);
}

TEST(LiveTickTest, AFrameOfAFasterInputSharesNoTick) {
  const LiveTick tick = select_live_tick(kTick - 150ms, kTick - 100ms, kTick, 10);
  EXPECT_EQ(tick.time, kTick);
  EXPECT_DOUBLE_EQ(tick.wait_periods, 1.5);
}

TEST(LiveTickTest, ABacklogOmitsAFrameOnlyIfNoLayerOfTheNextDependsOnIt) {
  for (const bool is_upper_keyframe : {false, true}) {
    FrameBacklog backlog(/*is_live=*/true);
    backlog.add_frame({.is_keyframe = true, .upper_layers = {{.is_keyframe = true}}});
    backlog.take_frame();
    EXPECT_FALSE(backlog.omit_taken_frame());
    backlog.add_frame({.is_keyframe = true, .upper_layers = {{.is_keyframe = is_upper_keyframe}}});
    EXPECT_EQ(backlog.omit_taken_frame(), is_upper_keyframe);
    EXPECT_EQ(backlog.get_dropped_frame_count(), is_upper_keyframe ? 1 : 0);
  }
}

}  // namespace
}  // namespace viewcast
