// Playout with SyncScope::kIndependent.
#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::SizeIs;

class IndependentSitesTest : public PlayoutTest {
 protected:
  IndependentSitesTest() : PlayoutTest(300ms, 66667us, {.sync_scope = SyncScope::kIndependent}) {}

  void TearDown() override {
    EXPECT_EQ(get_playout().get_statistics().withheld_frame_count, 0);
    EXPECT_THAT(select_events(Type::kViewRefused), IsEmpty());
  }
};

TEST_F(IndependentSitesTest, DeliversEachSiteWithItsOwnLatency) {
  request_view(0ms, "PAxBy");
  send_frames("xy", {.first_tick = 1, .end_tick = 60, .latency = 71ms});
  send_frames("A", {.first_tick = 1, .end_tick = 60, .latency = 85ms});
  send_frames("B", {.first_tick = 1, .end_tick = 60, .latency = 91ms});
  send_frames("P", {.first_tick = 1, .end_tick = 60, .latency = 232ms});
  run_until(TimePoint(4300ms));
  EXPECT_THAT(get_instants(6, 60), Each("xyABP"));
  EXPECT_EQ(get_last_latency('x'), 71ms);
  EXPECT_EQ(get_last_latency('A'), 91ms);
  EXPECT_EQ(get_last_latency('P'), 232ms);
  EXPECT_THAT(get_refusals(), IsEmpty());
  EXPECT_NEAR(get_playout().take_quality(TimePoint(4300ms), TimePoint(300ms)), 1, 0.03);
}

TEST_F(IndependentSitesTest, DeliversSitesOfAnyPhase) {
  request_view(0ms, "AP");
  send_frames("A", {.first_tick = 1, .end_tick = 30});
  send_frames("P", {.first_tick = 1, .end_tick = 30, .phase = 34ms});
  run_until(TimePoint(2100ms));
  EXPECT_THAT(get_instants(1, 30), Each("AP"));
}

TEST_F(IndependentSitesTest, RefusesAFrameOutsideTheWindowOfItsSite) {
  request_view(0ms, "AB");
  send_frames("A", {.first_tick = 1, .end_tick = 30});
  send_frames("B", {.first_tick = 1, .end_tick = 30, .phase = 33300us});
  run_until(TimePoint(2100ms));
  EXPECT_THAT(select_deliveries('B'), IsEmpty());
  EXPECT_THAT(get_refusals(), testing::Contains("B unsynchronized"));
}

TEST_F(IndependentSitesTest, DeliversALowerRankOnlyAfterAHigherRankOfAnotherSite) {
  request_view(0ms, "Px");
  send_frames("x", {.first_tick = 1, .end_tick = 30, .latency = 20ms, .keyframe_interval = 3});
  send_frames("P", {.first_tick = 3, .end_tick = 30, .latency = 200ms});
  run_until(TimePoint(2200ms));
  EXPECT_EQ(select_deliveries('x').front().time, select_deliveries('P').front().time);
  EXPECT_EQ(select_deliveries('x').front().event.frames.front().sequence, 3);
  EXPECT_LT(get_wakeup_count(), 200);
}

TEST_F(IndependentSitesTest, ContinuesThePreviousViewWhileADistantSiteJoins) {
  request_view(0ms, "x");
  request_view(1s, "Px");
  send_frames("x", {.first_tick = 1, .end_tick = 45, .latency = 20ms});
  send_frames("P", {.first_tick = 18, .end_tick = 45, .latency = 200ms});
  run_until(TimePoint(3200ms));
  ASSERT_THAT(select_deliveries('x'), SizeIs(44));
  for (const TimedEvent& timed : select_deliveries('x'))
    EXPECT_EQ(timed.time - timed.event.frames.front().capture_time, 20ms);
  EXPECT_THAT(select_deliveries('P'), SizeIs(27));
}

TEST_F(IndependentSitesTest, RefusesASiteThatStopsWithoutDelayingTheOthers) {
  request_view(0ms, "Px");
  send_frames("x", {.first_tick = 4, .end_tick = 45, .latency = 20ms});
  send_frames("P", {.first_tick = 1, .end_tick = 20, .latency = 200ms});
  run_until(TimePoint(3s));
  ASSERT_THAT(select_deliveries('x'), SizeIs(41));
  for (const TimedEvent& timed : select_deliveries('x'))
    EXPECT_EQ(timed.time - timed.event.frames.front().capture_time, 20ms);
  EXPECT_THAT(get_refusals(), testing::ElementsAre("P unreachable"));
}

}  // namespace
}  // namespace viewcast
