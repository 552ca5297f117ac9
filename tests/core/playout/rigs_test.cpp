// Cameras with their own phase or frame rate.
#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using RigsTest = PlayoutTest;

TEST_F(RigsTest, VerifiesRigsThatSpanNearlyTheWholeWindowOnAsymmetricRoutes) {
  request_view(0ms, "PQ");
  send_frames("P",
              {.end_tick = 20, .latency = 120ms, .clock_error = -50ms, .has_reference = true, .transfer_time = 20ms});
  send_frames("Q", {.end_tick = 20,
                    .latency = 120ms,
                    .phase = 28ms,
                    .clock_error = 50ms,
                    .has_reference = true,
                    .transfer_time = 20ms});
  run_until(get_tick_time(23));
  EXPECT_THAT(get_instants(0, 20), Each("PQ"));
  const ViewerEvent instant = select_events(Type::kInstant).back().event;
  EXPECT_TRUE(instant.is_deadline_verified && instant.is_window_verified);
  EXPECT_EQ(instant.worst_case_spread / 1ms, 32);
}

TEST_F(RigsTest, PacketsVerifyTimingWithoutReferences) {
  request_view(0ms, "PQ");
  send_frames("PQ", {.end_tick = 1});
  run_until(get_tick_time(1));
  const ViewerEvent instant = select_events(Type::kInstant).at(0).event;
  EXPECT_TRUE(instant.is_deadline_verified && instant.is_window_verified);
}

TEST_F(RigsTest, LosesNoFrameWhenARigSwitchesToItsOtherExposures) {
  request_view(0ms, "AB");
  for (int tick = 0; tick < 40; tick += 10) {
    const Duration phase = tick % 20 == 0 ? 0us : 33333us;
    send_frames("A", {.first_tick = tick, .end_tick = tick + 10, .phase = phase, .clock_error = -300us});
    send_frames("B", {.first_tick = tick, .end_tick = tick + 10, .phase = phase, .clock_error = 300us});
  }
  run_until(get_tick_time(42));
  EXPECT_THAT(select_events(Type::kInstant), SizeIs(40));
  EXPECT_THAT(get_instants(0, 40), Each("AB"));
}

TEST_F(RigsTest, RefusesAFreeRunningTopStreamThatWeighsLessThanTheCamerasOnTheGrid) {
  request_view(0ms, "PABC");
  send_frames("ABC", {.end_tick = 40, .has_reference = true});
  send_frames("P", {.end_tick = 40, .phase = 33ms, .has_reference = true});
  run_until(get_tick_time(43));
  EXPECT_THAT(get_instants(3, 40), Each("ABC"));
  EXPECT_THAT(get_refusals(), ElementsAre("P unsynchronized"));
  EXPECT_EQ(get_last_detail('P'), RefusalDetail::make_phase_gap(get_stream('P').site, kRemoteSite, 33ms));
}

TEST_F(RigsTest, KeepsTheReasonOfAnUnsynchronizedStreamThatLosesAFrame) {
  request_view(0ms, "AP");
  send_frames("A", {.end_tick = 60});
  send_frames("P", {.end_tick = 40, .latency = 240ms, .phase = 25ms});
  send_frames("P", {.first_tick = 41, .end_tick = 60, .latency = 240ms, .phase = 25ms});
  run_until(get_tick_time(60));
  EXPECT_THAT(get_refusals(), ElementsAre("P unsynchronized"));
}

TEST_F(RigsTest, FindsTheBestSetOnBothSidesOfATicksBoundary) {
  request_view(0ms, "APQR");
  send_frames("A", {.end_tick = 60, .has_reference = true});
  send_frames("P", {.first_tick = 20, .end_tick = 60, .phase = 31ms, .has_reference = true});
  send_frames("QR", {.first_tick = 20, .end_tick = 60, .phase = 36ms, .has_reference = true});
  run_until(get_tick_time(64));
  EXPECT_THAT(get_instants(26, 59), Each("PQR"));
}

TEST_F(RigsTest, RefusesARigOnceWhileItDriftsAlongTheWindowsEdge) {
  request_view(0ms, "AP");
  send_frames("A", {.end_tick = 200, .has_reference = true});
  for (int tick = 0; tick < 200; tick += 5) {
    const Duration noise = tick % 10 == 0 ? 200us : -200us;
    send_frames(
        "P", {.first_tick = tick, .end_tick = tick + 5, .phase = 28ms + (10us * tick) + noise, .has_reference = true});
  }
  run_until(get_tick_time(200));
  EXPECT_THAT(get_refusals(), ElementsAre("P unsynchronized"));
}

TEST_F(RigsTest, TakesTheNearestFramesOfAFasterIntraCodedCamera) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'B', {{.period = 33333us}});
  send_frames("A", {.end_tick = 30});
  send_frames("B", {.end_tick = 60, .phase = 1ms, .period = 33333us});
  run_until(get_tick_time(31));
  EXPECT_THAT(select_events(Type::kInstant), SizeIs(30));
  EXPECT_THAT(select_deliveries('B'), SizeIs(30));
  EXPECT_THAT(get_refusals(), IsEmpty());
}

TEST_F(RigsTest, DeliversEveryFrameOfAFasterInterCodedCamera) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'B', {{.period = 33333us, .is_inter_coded = true}});
  send_frames("A", {.end_tick = 30, .latency = 90ms});
  send_frames("B", {.end_tick = 60, .keyframe_interval = 60, .period = 33333us});
  run_until(get_tick_time(31));
  EXPECT_THAT(select_deliveries('A'), SizeIs(30));
  EXPECT_THAT(select_deliveries('B'), SizeIs(60));
  expect_refusals_between_captures('A', 30);
}

TEST_F(RigsTest, RefusesASlowerCameraOnlyBetweenCapturesUntilItStops) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 1s}});
  send_frames("A", {.end_tick = 6, .latency = 40ms, .period = 1s});
  send_frames("B", {.end_tick = 110});
  run_until(get_tick_time(85));
  EXPECT_THAT(select_deliveries('A'), SizeIs(6));
  EXPECT_THAT(select_deliveries('B'), SizeIs(85));
  EXPECT_EQ(get_longest_gap(), 66667us);
  expect_refusals_between_captures('A', 6);
  run_until(get_tick_time(110));
  ASSERT_THAT(get_refusals(), SizeIs(7));
  EXPECT_EQ(get_refusals().back(), "A unreachable");
}

TEST_F(RigsTest, RefusesTheOnlyCameraBetweenCapturesOverASecondApart) {
  request_view(0ms, "A");
  describe_stream(1ms, 'A', {{.period = 2s}});
  send_frames("A", {.end_tick = 3, .period = 2s});
  run_until(TimePoint(5s));
  EXPECT_THAT(select_deliveries('A'), SizeIs(3));
  expect_refusals_between_captures('A', 3);
}

TEST_F(RigsTest, DeliversNoLowerRankUntilASlowerCameraArrivesOrIsRefused) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 1s}});
  send_frames("A", {.end_tick = 2, .phase = 466669us, .period = 1s});
  send_frames("B", {.end_tick = 20});
  run_until(get_tick_time(7));
  EXPECT_THAT(select_events(Type::kInstant), IsEmpty());
  run_until(get_tick_time(21));
  EXPECT_THAT(select_events(Type::kInstant).at(0).event.frames, SizeIs(2));
  EXPECT_THAT(get_instants(8, 20), Each("B"));
  expect_refusals_between_captures('A', 1);
}

TEST_F(RigsTest, RefusesASlowerCameraWhoseFrameExpiredBetweenTwoInstants) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 1s}});
  send_frames("A", {.end_tick = 2, .period = 1s});
  send_frames("B", {.end_tick = 22});
  schedule_pause(TimePoint(1s), TimePoint(1320ms));
  run_until(get_tick_time(22));
  EXPECT_THAT(get_refusals(), ElementsAre("A unsynchronized", "A unreachable"));
}

TEST_F(RigsTest, IgnoresAPeriodThatTheFramesContradict) {
  request_view(0ms, "AB");
  describe_stream(200ms, 'A', {{.period = 1s}});
  send_frames("A", {.end_tick = 10, .latency = 90ms});
  send_frames("B", {.end_tick = 14});
  run_until(get_tick_time(18));
  EXPECT_THAT(get_instants(0, 10), Each("AB"));
  EXPECT_THAT(get_refusals(), ElementsAre("A unreachable"));
}

TEST_F(RigsTest, RefusesForAMissedSecondExposureAndKeepsTheAbsenceAllowance) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 133333us}});
  send_frames("B", {.end_tick = 40});
  send_frames("A", {.end_tick = 1});
  for (int tick = 1; tick < 40; tick += 10)
    send_frames("A", {.first_tick = tick, .end_tick = tick + 9, .phase = 66667us});
  run_until(get_tick_time(40));
  expect_refusals_between_captures('A', 1);
}

class SlowSpaceTest : public PlayoutTest {
 protected:
  SlowSpaceTest() : PlayoutTest(300ms, 1s) {}
};

TEST_F(SlowSpaceTest, RefusesAHealthyStreamOnlyIfItsFirstFrameTakesOverOneSecond) {
  request_view(100ms, "AB");
  for (const char letter : {'A', 'B'}) describe_stream(101ms, letter, {{.period = 1s}});
  request_view(4100ms, "CA");
  send_frames("AC", {.first_tick = 1, .end_tick = 10, .latency = 150ms});
  send_frames("B", {.first_tick = 1, .end_tick = 5});
  run_until(get_tick_time(10));
  EXPECT_THAT(get_instants(1, 4), Each("AB"));
  EXPECT_THAT(get_instants(4, 10), Each("CA"));
  EXPECT_THAT(get_refusals(), testing::ElementsAre("A unsynchronized", "B unsynchronized"));
}

class SiteScopeTest : public PlayoutTest {
 protected:
  SiteScopeTest() : PlayoutTest(300ms, 66667us, {.sync_scope = SyncScope::kSite}) {}
};

TEST_F(SiteScopeTest, LosesNoFrameWhileRigsDriftPastEachOther) {
  request_view(0ms, "ABPQ");
  send_frames("A", {.end_tick = 1500, .keyframe_interval = 1500, .clock_id = 5});
  send_frames("B", {.end_tick = 1500, .keyframe_interval = 1500, .clock_id = 5, .clock_error = 1ms});
  send_frames("P", {.end_tick = 1500, .latency = 200ms, .phase = 22ms, .keyframe_interval = 1500, .period = 66733us});
  send_frames("Q", {.end_tick = 1500, .latency = 120ms, .phase = 44ms, .keyframe_interval = 1500, .period = 66622us});
  run_until(get_tick_time(1499));
  EXPECT_THAT(get_refusals(), IsEmpty());
  run_until(get_tick_time(1510));
  for (const char letter : {'A', 'B', 'P', 'Q'}) EXPECT_EQ(select_deliveries(letter).size(), 1500) << letter;
  EXPECT_LE(select_events(Type::kInstant).size(), 1505);
}

TEST_F(SiteScopeTest, AFasterCameraContributesTheFrameThatFitsItsSitesOtherCamera) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 33333us}});
  send_frames("A", {.end_tick = 200, .clock_id = 5, .period = 33333us});
  send_frames("B", {.first_tick = 20, .end_tick = 100, .phase = 33333us, .clock_id = 5});
  run_until(get_tick_time(100));
  EXPECT_GE(select_deliveries('A').size(), 88);
  EXPECT_GE(select_deliveries('B').size(), 77);
}

}  // namespace
}  // namespace viewcast
