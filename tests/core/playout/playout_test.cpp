#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(PlayoutTest, ReleasesAnInstantWhenItsLastFrameArrives) {
  request_view(0ms, "AxB");
  send_frames("x", {.end_tick = 10, .latency = 5ms});
  send_frames("AB", {.end_tick = 10, .latency = 90ms});
  run_until(get_tick_time(11));
  EXPECT_THAT(get_instants(0, 10), Each("AxB"));
  for (const TimedEvent& timed : select_events(Type::kInstant)) {
    EXPECT_EQ(timed.time - timed.event.frames.front().capture_time, 90ms);
  }
  EXPECT_THAT(get_refusals(), IsEmpty());
}

TEST_F(PlayoutTest, KeepsCadenceAndEveryFrameWhenAStreamStartsToTrailBy150Milliseconds) {
  request_view(0ms, "ABC");
  send_frames("AC", {.end_tick = 40});
  send_frames("B", {.end_tick = 20});
  send_frames("B", {.first_tick = 20, .end_tick = 40, .latency = 200ms});
  run_until(get_tick_time(43));
  EXPECT_THAT(get_instants(0, 40), Each("ABC"));
  EXPECT_LE(get_longest_gap(), 250ms);
}

TEST_F(PlayoutTest, GoesOnWithoutAStreamThatMissesTheDeadlineAndSaysSo) {
  request_view(0ms, "ABC");
  send_frames("AC", {.end_tick = 60});
  send_frames("B", {.end_tick = 20});
  send_frames("B", {.first_tick = 20, .end_tick = 60, .latency = 295ms});
  run_until(get_tick_time(65));
  EXPECT_THAT(get_instants(20, 60), Each("AC"));
  EXPECT_THAT(get_refusals(), ElementsAre("B unreachable"));
  EXPECT_LE(get_longest_gap(), 250ms);
  EXPECT_EQ(select_events(Type::kInstant).back().time, get_tick_time(59) + 50ms);
  EXPECT_EQ(get_drop_count(FrameDropCause::kLate), 40);
}

TEST_F(PlayoutTest, AStatusPrecedesEachInstantThatLacksAHigherRank) {
  request_view(0ms, "AB");
  send_frames("B", {.end_tick = 99});
  for (int tick = 0; tick < 100; tick += 20) send_frames("A", {.first_tick = tick, .end_tick = tick + 19});
  run_until(get_tick_time(25));
  EXPECT_THAT(get_instants(18, 21), ElementsAre("AB", "B", "AB"));
  EXPECT_THAT(list_status_causes('A'), ElementsAre("none", "frame_missing", "none"));
  run_until(get_tick_time(90));
  EXPECT_THAT(list_status_causes('A'), testing::Contains("frame_missing").Times(4));
  EXPECT_THAT(get_refusals(), IsEmpty());
}

TEST_F(PlayoutTest, RefusesAMissingLowestRankAtItsThirdAbsence) {
  request_view(0ms, "AB");
  send_frames("A", {.end_tick = 23});
  send_frames("B", {.end_tick = 20});
  run_until(get_tick_time(22) + 280ms);
  EXPECT_THAT(get_refusals(), IsEmpty());
  run_until(get_tick_time(22) + 290ms);
  EXPECT_THAT(get_instants(20, 23), Each("A"));
  EXPECT_THAT(get_refusals(), ElementsAre("B unreachable"));
}

TEST_F(PlayoutTest, WaitsForARepairedFrameThatItsSuccessorOvertook) {
  request_view(0ms, "AB");
  send_frames("B", {.end_tick = 30});
  send_frames("A", {.end_tick = 20});
  send_frames("A", {.first_tick = 20, .end_tick = 21, .latency = 170ms});
  send_frames("A", {.first_tick = 21, .end_tick = 30});
  run_until(get_tick_time(31));
  EXPECT_THAT(get_instants(0, 30), Each("AB"));
}

TEST_F(PlayoutTest, ReportsTheGatewaysReasonAndGrantsAgain) {
  request_view(0ms, "AB");
  send_frames("B", {.end_tick = 60});
  schedule_state(TimePoint(10ms), get_stream('A'), StreamState::kNoBandwidth);
  schedule_state(get_tick_time(30), get_stream('A'), StreamState::kJoining);
  send_frames("A", {.first_tick = 30, .end_tick = 60, .latency = 200ms});
  run_until(get_tick_time(63));
  EXPECT_THAT(get_instants(0, 30), Each("B"));
  EXPECT_THAT(get_instants(30, 60), Each("AB"));
  EXPECT_THAT(get_refusals(), ElementsAre("A bandwidth"));
}

TEST_F(PlayoutTest, BlamesBandwidthForADisplacedStreamThatIsRejoining) {
  request_view(0ms, "AB");
  send_frames("B", {.end_tick = 60});
  send_frames("A", {.end_tick = 20});
  schedule_state(get_tick_time(21), get_stream('A'), StreamState::kRejoining);
  send_frames("A", {.first_tick = 45, .end_tick = 60});
  run_until(get_tick_time(63));
  EXPECT_THAT(get_refusals(), ElementsAre("A bandwidth"));
  EXPECT_THAT(get_instants(45, 60), Each("AB"));
}

TEST_F(PlayoutTest, WaitsForANewStreamThatIsRejoining) {
  request_view(0ms, "AB");
  schedule_state(TimePoint(10ms), get_stream('A'), StreamState::kRejoining);
  send_frames("B", {.end_tick = 10});
  send_frames("A", {.end_tick = 10, .latency = 250ms});
  run_until(get_tick_time(13));
  EXPECT_THAT(get_refusals(), IsEmpty());
  EXPECT_THAT(get_instants(1, 10), Each("AB"));
}

TEST_F(PlayoutTest, DoesNotRunAheadOfAFarStreamThatJoins) {
  request_view(0ms, "xy");
  send_frames("xy", {.end_tick = 40, .latency = 5ms});
  request_view(1300ms, "Ax");
  send_frames("A", {.first_tick = 22, .end_tick = 40, .latency = 250ms});
  run_until(get_tick_time(44));
  EXPECT_THAT(get_instants(20, 22), Each("xy"));
  EXPECT_THAT(get_instants(22, 40), Each("Ax"));
  EXPECT_THAT(get_refusals(), IsEmpty());
  EXPECT_THAT(select_events(Type::kViewRefused), IsEmpty());
}

TEST_F(PlayoutTest, DoesNotWaitForTicksBeforeAJoiningStreamsFirstFrame) {
  request_view(0ms, "x");
  send_frames("x", {.end_tick = 30, .latency = 5ms});
  request_view(1300ms, "Ax");
  send_frames("A", {.first_tick = 21, .end_tick = 30, .latency = 20ms});
  run_until(get_tick_time(21) + 20ms);
  EXPECT_THAT(get_instants(20, 22), ElementsAre("x", "Ax"));
}

TEST_F(PlayoutTest, ChoosesTheNewViewsPrefixWhenItIsWorthMoreThanThePreviousView) {
  request_view(0ms, "CD");
  send_frames("CD", {.end_tick = 40});
  request_view(1300ms, "ABC");
  send_frames("A", {.first_tick = 21, .end_tick = 40});
  send_frames("B", {.first_tick = 23, .end_tick = 40});
  run_until(get_tick_time(41));
  EXPECT_THAT(get_instants(20, 24), ElementsAre("CD", "A", "A", "ABC"));
  EXPECT_THAT(get_refusals(), IsEmpty());
}

TEST_F(PlayoutTest, RefusesTheViewAndThenItsStreamsWhenNothingAnswers) {
  request_view(0ms, "AB", 1h);
  run_until(TimePoint(499ms));
  ASSERT_EQ(select_events(Type::kViewRefused).size(), 1);
  EXPECT_EQ(select_events(Type::kViewRefused).front().event.reason, RefusalReason::kTimeout);
  EXPECT_THAT(get_refusals(), IsEmpty());
  run_until(TimePoint(999ms));
  EXPECT_THAT(get_refusals(), ElementsAre("A unreachable", "B unreachable"));
}

TEST_F(PlayoutTest, AnswersAViewWithAnOverdueInstantRatherThanATimeout) {
  request_view(1000ms, "ABC");
  send_frames("AB", {.first_tick = 15, .end_tick = 16, .latency = 200ms});
  send_frames("AC", {.first_tick = 19, .end_tick = 22, .latency = 180ms});
  run_until(TimePoint(1500ms));
  EXPECT_THAT(select_events(Type::kViewRefused), IsEmpty());
  EXPECT_THAT(get_instants(19, 20), ElementsAre("AC"));
  EXPECT_THAT(list_status_causes('B'), ElementsAre("none", "frame_missing"));
}

TEST_F(PlayoutTest, TakesEachFramesErrorBoundFromItsDeadline) {
  request_view(0ms, "x");
  send_frames("x", {.end_tick = 1, .latency = 271ms, .error_bound = 28ms});
  send_frames("x", {.first_tick = 1, .end_tick = 2, .latency = 273ms, .error_bound = 28ms});
  send_frames("x", {.first_tick = 2, .end_tick = 3, .latency = 299ms});
  run_until(get_tick_time(8));
  EXPECT_THAT(get_instants(0, 3), ElementsAre("x", "", "x"));
}

TEST_F(PlayoutTest, AddsPathAsymmetryToTheErrorBoundOfARemoteFrame) {
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 1, .latency = 273ms, .error_bound = 16ms});
  send_frames("A", {.first_tick = 1, .end_tick = 2, .latency = 274ms, .error_bound = 16ms});
  run_until(get_tick_time(7));
  EXPECT_THAT(get_instants(0, 2), ElementsAre("A", ""));
}

TEST_F(PlayoutTest, DoesNotJoinNeighbouringTicksThatAClockErrorMakesLookSimultaneous) {
  request_view(0ms, "AB");
  send_frames("A", {.end_tick = 30, .latency = 100ms});
  send_frames("B", {.end_tick = 30, .latency = 100ms, .clock_error = 62ms, .error_bound = 55ms});
  run_until(get_tick_time(34));
  EXPECT_THAT(get_instants(3, 30), Each("A"));
  EXPECT_THAT(get_refusals(), ElementsAre("B unreachable"));
}

TEST_F(PlayoutTest, AddsAllWorstCasesAlsoForFramesInPhase) {
  request_view(0ms, "ABC");
  send_frames("A", {.end_tick = 10, .error_bound = 4ms});
  send_frames("B", {.end_tick = 10, .clock_error = 4ms, .error_bound = 4ms});
  send_frames("C", {.end_tick = 10, .clock_error = 5ms, .error_bound = 4ms});
  run_until(get_tick_time(12));
  EXPECT_THAT(get_instants(1, 10), Each("AB"));
}

TEST_F(PlayoutTest, DeliversAFrameWhoseCameraWokeUpTo8MsLate) {
  request_view(0ms, "AB");
  send_frames("A", {.end_tick = 10, .error_bound = 2ms});
  send_frames("B", {.end_tick = 10, .phase = 8ms, .error_bound = 2ms});
  run_until(get_tick_time(12));
  EXPECT_THAT(get_instants(1, 10), Each("AB"));
}

TEST_F(PlayoutTest, LeavesTheSharedLastHopOutOfTheSyncWindow) {
  request_view(0ms, "AB");
  send_frames("AB", {.end_tick = 10, .error_bound = 21ms, .last_hop_error_bound = 20ms});
  run_until(get_tick_time(12));
  EXPECT_THAT(get_instants(1, 10), Each("AB"));
}

TEST_F(PlayoutTest, KeepsThePreviousViewCompleteWhileTheNewOneIsRefused) {
  request_view(0ms, "xA");
  send_frames("x", {.end_tick = 40, .latency = 5ms});
  send_frames("A", {.end_tick = 40});
  request_view(1000ms, "B");
  schedule_state(TimePoint(1010ms), get_stream('B'), StreamState::kNoBandwidth);
  run_until(get_tick_time(41));
  EXPECT_THAT(get_instants(0, 40), Each("xA"));
}

TEST_F(PlayoutTest, RefusesAViewAtOnceWhenAllItsStreamsAreRefused) {
  request_view(0ms, "A");
  schedule_state(TimePoint(10ms), get_stream('A'), StreamState::kNoBandwidth);
  run_until(TimePoint(10ms));
  ASSERT_EQ(select_events(Type::kViewRefused).size(), 1);
  EXPECT_EQ(select_events(Type::kViewRefused).front().event.reason, RefusalReason::kBandwidth);
}

TEST_F(PlayoutTest, DeliversNothingBeforeTheViewIsAcknowledged) {
  request_view(0ms, "A", 200ms);
  send_frames("A", {.end_tick = 5});
  run_until(TimePoint(199ms));
  EXPECT_THAT(select_events(Type::kInstant), IsEmpty());
  run_until(get_tick_time(6));
  EXPECT_THAT(get_instants(0, 5), Each("A"));
}

TEST_F(PlayoutTest, KeepsTheBestSetThatFitsTheSyncWindow) {
  request_view(0ms, "ABCD");
  send_frames("ACD", {.end_tick = 30});
  send_frames("B", {.end_tick = 30, .phase = 30ms});
  run_until(get_tick_time(32));
  EXPECT_THAT(get_instants(0, 30), Each("ACD"));
  EXPECT_THAT(get_refusals(), ElementsAre("B unsynchronized"));
}

TEST_F(PlayoutTest, FollowsOffGridCamerasWhenTheyAreWorthMore) {
  request_view(0ms, "ABC");
  send_frames("AB", {.end_tick = 30, .phase = 45ms});
  send_frames("C", {.end_tick = 31});
  run_until(get_tick_time(32));
  EXPECT_THAT(get_instants(3, 29), Each("AB"));
}

TEST_F(PlayoutTest, SettlesOnOneSetOfFreeRunningCameras) {
  request_view(0ms, "ABCD");
  for (const auto& [letter, phase] : {std::pair{"A", 0ms}, {"B", 43ms}, {"C", 24ms}, {"D", 35ms}}) {
    send_frames(letter, {.end_tick = 40, .latency = 30ms, .phase = phase, .clock_id = 5});
  }
  run_until(get_tick_time(15));
  const size_t status_count = select_events(Type::kStreamStatus).size();
  const size_t instant_count = select_events(Type::kInstant).size();
  run_until(get_tick_time(35));
  EXPECT_EQ(select_events(Type::kInstant).size(), instant_count + 20);
  EXPECT_EQ(select_events(Type::kStreamStatus).size(), status_count);
}

TEST_F(PlayoutTest, AllowsLocalStreamsMoreSpreadThanRemoteOnes) {
  request_view(0ms, "xy");
  send_frames("x", {.end_tick = 10});
  send_frames("y", {.end_tick = 10, .phase = 30ms});
  run_until(get_tick_time(12));
  EXPECT_THAT(get_instants(0, 10), Each("xy"));
}

TEST_F(PlayoutTest, ComparesFramesOfOneSiteOnItsGatewaysClock) {
  request_view(0ms, "ABC");
  send_frames("A", {.end_tick = 10, .clock_id = 5});
  send_frames("B", {.end_tick = 10, .phase = 28ms, .clock_id = 5});
  send_frames("C", {.end_tick = 10, .clock_id = 5, .clock_error = -10ms});
  run_until(get_tick_time(12));
  EXPECT_THAT(get_instants(1, 10), Each("ABC"));
}

TEST_F(PlayoutTest, DoesNotAttributeAClockErrorToCamerasOnTheGrid) {
  request_view(0ms, "AB");
  send_frames("A", {.end_tick = 30, .clock_error = -8ms});
  send_frames("B", {.end_tick = 30, .clock_error = 8ms});
  run_until(get_tick_time(32));
  EXPECT_THAT(get_refusals(), ElementsAre("B unreachable"));
}

TEST_F(PlayoutTest, DoesNotBlameCamerasOnTheGridWhenTheirSitesGridsDisagree) {
  request_view(0ms, "xA");
  send_frames("x", {.end_tick = 30});
  send_frames("A", {.end_tick = 30, .clock_error = 28ms});
  run_until(get_tick_time(32));
  EXPECT_THAT(get_refusals(), ElementsAre("A unsynchronized"));
  EXPECT_EQ(select_events(Type::kStreamStatus).back().event.detail.cause, RefusalCause::kClockError);
}

TEST_F(PlayoutTest, ReplacesAWithdrawnReasonByTheTrueOne) {
  request_view(0ms, "AB");
  schedule_state(TimePoint(1ms), get_stream('B'), StreamState::kOffline);
  schedule_state(get_tick_time(5), get_stream('B'), StreamState::kFlowing);
  send_frames("A", {.end_tick = 10, .latency = 200ms});
  send_frames("B", {.first_tick = 5, .end_tick = 10, .phase = 30ms});
  run_until(get_tick_time(12));
  EXPECT_THAT(get_refusals(), ElementsAre("B offline", "B unsynchronized"));
}

TEST_F(PlayoutTest, WaitsForAKeyFrameAfterALostFrame) {
  request_view(0ms, "AB");
  send_frames("B", {.end_tick = 40, .keyframe_interval = 10});
  send_frames("A", {.end_tick = 22, .keyframe_interval = 10});
  send_frames("A", {.first_tick = 23, .end_tick = 40, .keyframe_interval = 10});
  run_until(get_tick_time(41));
  EXPECT_THAT(get_instants(22, 30), Each("B"));
  EXPECT_THAT(get_instants(30, 40), Each("AB"));
  EXPECT_THAT(get_refusals(), ElementsAre("A keyframe"));
  EXPECT_EQ(get_drop_count(FrameDropCause::kUndecodable), 7);
}

TEST_F(PlayoutTest, AwaitsTheRepairOfAnOvertakenFrameOfItsOnlyInterCodedStream) {
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 12, .keyframe_interval = 10});
  send_frames("A", {.first_tick = 12, .end_tick = 13, .latency = 270ms, .keyframe_interval = 10});
  send_frames("A", {.first_tick = 13, .end_tick = 22, .keyframe_interval = 10});
  send_frames("A", {.first_tick = 23, .end_tick = 35, .keyframe_interval = 10});
  run_until(get_tick_time(36));
  EXPECT_THAT(get_instants(0, 22), Each("A"));
  EXPECT_THAT(get_instants(22, 30), Each(""));
  EXPECT_THAT(get_instants(30, 35), Each("A"));
}

TEST_F(PlayoutTest, AShortStallAtTheDeadlineDoesNotBreakAnInterCodedStream) {
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 20, .keyframe_interval = 20});
  request_view(get_tick_time(5).time_since_epoch(), "AB");  // B is awaited, and never arrives.
  for (int tick = 5; tick < 10; ++tick) schedule_pause(get_tick_time(tick) + 286ms, get_tick_time(tick) + 292ms);
  run_until(get_tick_time(25));
  EXPECT_THAT(get_instants(0, 20), Each("A"));
}

TEST_F(PlayoutTest, ResumesAtTheLiveEdgeWithoutRefusalsAfterTheApplicationPauses) {
  request_view(0ms, "Ax");
  send_frames("Ax", {.end_tick = 70});
  schedule_pause(get_tick_time(10), get_tick_time(60) + 25ms);
  run_until(get_tick_time(71));
  EXPECT_THAT(get_instants(10, 57), Each(""));
  EXPECT_THAT(get_instants(57, 70), Each("Ax"));
  EXPECT_THAT(get_refusals(), IsEmpty());
}

TEST_F(PlayoutTest, DeliversARestartedCameraAtOnceAndIgnoresDuplicates) {
  request_view(0ms, "A");
  send_frames("AA", {.end_tick = 10, .epoch = 9});
  send_frames("A", {.end_tick = 10, .latency = 120ms, .epoch = 9});
  send_frames("A", {.first_tick = 0, .end_tick = 5, .phase = 10 * 66667us, .epoch = 2});
  run_until(get_tick_time(16));
  EXPECT_EQ(select_events(Type::kInstant).size(), 15);
}

TEST_F(PlayoutTest, IgnoresAFrameFromTheFuture) {
  request_view(0ms, "A");
  schedule_frame(TimePoint(5ms),
                 {.track = make_track_id(get_stream('A'), 0),
                  .capture_time = TimePoint(1h),
                  .sender_stamp = {kGatewayClockId, TimePoint(1h + kGatewayClockOffset)}},
                 {.epoch = 7});
  send_frames("A", {.end_tick = 5});
  run_until(get_tick_time(6));
  EXPECT_THAT(get_instants(0, 5), Each("A"));
  EXPECT_EQ(get_drop_count(FrameDropCause::kMalformed), 1);
}

TEST_F(PlayoutTest, BoundsItsViewsWhenTheApplicationNeverPolls) {
  schedule_pause(TimePoint(0ms), TimePoint(1h));
  for (int index = 0; index < 1000; ++index) request_view(1ms * index, index % 2 == 0 ? "AB" : "BA");
  run_until(TimePoint(2s));
  EXPECT_EQ(get_playout().get_views().get_views().size(), ViewHistory::kMaxViewCount);
}

class FastPlayoutTest : public PlayoutTest {
 protected:
  FastPlayoutTest() : PlayoutTest(120ms, 16667us) {}
};

TEST_F(FastPlayoutTest, SkipsOneTickToAdmitAStreamInCaptureOrder) {
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 60});
  request_view(500ms, "AB");
  send_frames("B", {.first_tick = 30, .end_tick = 60});
  run_until(get_tick_time(64));
  EXPECT_THAT(get_instants(29, 32), ElementsAre("A", "", "AB"));
  EXPECT_THAT(get_instants(32, 60), Each("AB"));
}

}  // namespace
}  // namespace viewcast
