// Streams that are too slow for a viewer, and the causes that it names.
#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class SlowCameraTest : public PlayoutTest {
 protected:
  explicit SlowCameraTest(Duration deadline = 0ms) : PlayoutTest(300ms, 66667us, {.deadline = deadline}) {
    describe_stream(1ms, 'F', {{.publish_delay = 170ms}});
    send_frames("ABCDE", {.end_tick = 40, .latency = 88ms});
    send_frames("F", {.end_tick = 70, .latency = 213ms});
  }
};

TEST_F(PlayoutTest, InterCodedStreamsThatResumeTogetherKeepTheirChains) {
  request_view(0ms, "AB");
  for (const auto& [letters, latency] : {std::pair("A", 50ms), {"B", 55ms}}) {
    describe_stream(2ms, letters[0], {{.is_inter_coded = true}});
    send_frames(letters, {.end_tick = 10, .latency = latency, .keyframe_interval = 100});
    send_frames(letters, {.first_tick = 10,
                          .end_tick = 20,
                          .latency = latency,
                          .phase = get_tick_time(45) - get_tick_time(0),
                          .keyframe_interval = 100});
  }
  run_until(get_tick_time(70));
  EXPECT_THAT(get_instants(0, 20), Each("AB"));
}

TEST_F(PlayoutTest, AnUndecodableStreamThatResumesFirstBreaksNoOtherChain) {
  request_view(0ms, "AB");
  for (const auto& [letters, latency] : {std::pair("A", 55ms), {"B", 50ms}}) {
    describe_stream(2ms, letters[0], {{.is_inter_coded = true}});
    send_frames(
        letters,
        {.first_tick = letters[0] == 'A' ? 0 : 5, .end_tick = 20, .latency = latency, .keyframe_interval = 100});
    send_frames(letters, {.first_tick = 20,
                          .end_tick = 30,
                          .latency = latency,
                          .phase = get_tick_time(45) - get_tick_time(0),
                          .keyframe_interval = 100});
  }
  run_until(get_tick_time(80));
  EXPECT_THAT(get_instants(0, 30), Each("A"));
}

// A is inter-coded and never pauses. B has its usual latency up to tick 20.
class PausedStreamTest : public PlayoutTest {
 protected:
  PausedStreamTest() {
    request_view(0ms, "AB");
    for (const char letter : {'A', 'B'}) describe_stream(2ms, letter, {{.is_inter_coded = true}});
    send_frames("A", {.end_tick = 40, .latency = 170ms, .keyframe_interval = 100});
    send_frames("B", {.end_tick = 20, .latency = 170ms, .keyframe_interval = 100});
  }

  // Continues the chain of B.
  void send_dependent_frames(int first_tick, int end_tick, Duration latency) {
    send_frames("B", {.first_tick = first_tick, .end_tick = end_tick, .latency = latency, .keyframe_interval = 100});
  }
};

TEST_F(PausedStreamTest, ALatePollInTheSecondTickBreaksNoOtherChain) {
  schedule_pause(get_tick_time(21) + 280ms, get_tick_time(21) + 305ms);
  run_until(get_tick_time(50));
  EXPECT_THAT(get_instants(20, 40), Each("A"));
}

TEST_F(PausedStreamTest, ExpectedFailureALatePollInTheFirstTickBreaksAnotherChain) {
  schedule_pause(get_tick_time(20) + 280ms, get_tick_time(20) + 305ms);
  run_until(get_tick_time(50));
  EXPECT_THAT(get_instants(20, 40), Each(""));
}

TEST_F(PausedStreamTest, ARepairIsAwaitedUntilTheDeadline) {
  send_dependent_frames(20, 21, 280ms);
  send_dependent_frames(21, 40, 170ms);
  run_until(get_tick_time(50));
  EXPECT_THAT(get_instants(0, 40), Each("AB"));
}

TEST_F(PausedStreamTest, AStreamWithARisingLatencyIsAwaitedUntilTheDeadline) {
  send_dependent_frames(20, 21, 230ms);
  send_dependent_frames(21, 40, 280ms);
  run_until(get_tick_time(50));
  EXPECT_THAT(get_instants(0, 40), Each("AB"));
}

TEST_F(PausedStreamTest, AStreamWhoseLatencyJumpsIsAwaitedUntilTheDeadline) {
  send_dependent_frames(20, 40, 280ms);
  run_until(get_tick_time(50));
  EXPECT_THAT(get_instants(0, 40), Each("AB"));
}

TEST_F(PlayoutTest, ALatePollBesideAnUndecodableUpperLayerBreaksNoChain) {
  request_view(0ms, "AB");
  describe_stream(2ms, 'A', {{.is_inter_coded = true}});
  describe_stream(2ms, 'B', {{}, {.is_inter_coded = true}});
  send_frames("A", {.end_tick = 20, .latency = 170ms, .keyframe_interval = 100});
  send_frames("B", {.end_tick = 20, .latency = 170ms, .layer_count = 2, .dependent_layer_mask = 2});
  schedule_pause(get_tick_time(10) + 280ms, get_tick_time(10) + 305ms);
  run_until(get_tick_time(30));
  EXPECT_THAT(get_instants(0, 20), Each("A"));
}

class PausedLayerTest : public PlayoutTest {
 protected:
  PausedLayerTest() : PlayoutTest(300ms, 66667us, {.accepts_partial_frames = true}) {}
};

TEST_F(PausedLayerTest, AnUpperLayerIsAwaitedAfterInstantsWithoutItsStream) {
  request_view(0ms, "AB");
  describe_stream(2ms, 'A', {{}, {.is_inter_coded = true}});
  send_frames("B", {.end_tick = 40});
  for (const int first_tick : {0, 10}) {
    Flow flow{.first_tick = first_tick,
              .end_tick = first_tick + 10,
              .phase = get_tick_time(first_tick) - get_tick_time(0),
              .layer_count = 2,
              .dependent_layer_mask = 2};
    send_frames("A", flow);
    flow.layer = 1;
    flow.latency += first_tick * 1ms;
    flow.keyframe_interval = 100;
    send_frames("A", flow);
  }
  run_until(get_tick_time(40));
  const std::vector<TimedEvent> instants = select_deliveries('A');
  ASSERT_EQ(instants.size(), 20);
  for (const TimedEvent& instant : instants) EXPECT_EQ(instant.event.frames.front().get_layer_count(), 2);
}

TEST_F(SlowCameraTest, RefusesItAtALowRank) {
  request_view(0ms, "ABCDEF");
  run_until(get_tick_time(40));
  EXPECT_EQ(get_last_latency('A'), 88ms);
  EXPECT_THAT(get_refusals(), ElementsAre("F unreachable"));
  EXPECT_EQ(get_last_detail('F'), RefusalDetail::make_slow_camera(kRemoteSite, 170ms, {}));
}

TEST_F(SlowCameraTest, WaitsForItAtAHighRank) {
  request_view(0ms, "AFBCDE");
  run_until(get_tick_time(40));
  EXPECT_THAT(get_instants(0, 35), Each("AFBCDE"));
  EXPECT_THAT(get_refusals(), IsEmpty());
}

TEST_F(SlowCameraTest, KeepsItBesideAStreamThatIsAsLateByDistance) {
  request_view(0ms, "ABCDFP");
  send_frames("P", {.end_tick = 40, .latency = 210ms});
  run_until(get_tick_time(40));
  EXPECT_THAT(get_instants(0, 35), Each("ABCDFP"));
}

TEST_F(SlowCameraTest, GrantsItWhenTheOtherStreamsStop) {
  request_view(0ms, "ABCDEF");
  run_until(get_tick_time(75));
  EXPECT_THAT(get_instants(45, 70), Each("F"));
}

class OwnDeadlineTest : public SlowCameraTest {
 protected:
  OwnDeadlineTest() : SlowCameraTest(120ms) {}
};

TEST_F(OwnDeadlineTest, DropsLaterFramesAndNamesEachCause) {
  request_view(0ms, "AFPQ");
  send_frames("P", {.end_tick = 40, .latency = 130ms});
  send_frames("Q", {.end_tick = 40, .latency = 80ms, .error_bound = 40ms});
  run_until(get_tick_time(41));
  EXPECT_THAT(get_instants(0, 40), Each("A"));
  for (const TimedEvent& timed : select_deliveries('A'))
    EXPECT_LE(timed.time - timed.event.frames.front().capture_time, 120ms);
  EXPECT_THAT(get_refusals(), testing::UnorderedElementsAre("F unreachable", "P unreachable", "Q unreachable"));
  EXPECT_EQ(get_last_detail('F').cause, RefusalCause::kSlowCamera);
  EXPECT_EQ(get_last_detail('P').cause, RefusalCause::kLateFrames);
  EXPECT_EQ(get_last_detail('Q').cause, RefusalCause::kClockError);
}

TEST_F(PlayoutTest, NamesNoSitesClockForTheErrorOfALongLastHop) {
  request_view(0ms, "P");
  send_frames("P", {.end_tick = 40, .latency = 180ms, .error_bound = 132ms, .last_hop_error_bound = 130ms});
  run_until(get_tick_time(40));
  EXPECT_THAT(get_refusals(), ElementsAre("P unreachable"));
  const RefusalDetail detail = get_last_detail('P');
  EXPECT_EQ(detail.cause, RefusalCause::kLateFrames);
  EXPECT_EQ(detail.delay, 180ms + 142'500us);  // The latency and the whole clock error.
  EXPECT_EQ(detail.delay_limit, 300ms);
}

TEST_F(PlayoutTest, WaitForALostFrameEndsBeforeTheNextOneExpires) {
  request_view(0ms, "Px");
  send_frames("P", {.end_tick = 20, .latency = 115ms, .error_bound = 110ms});
  send_frames("P", {.first_tick = 21, .end_tick = 40, .latency = 115ms, .error_bound = 110ms});
  send_frames("x", {.end_tick = 40, .latency = 1ms});
  run_until(get_tick_time(45));
  EXPECT_THAT(get_instants(21, 40), testing::Each("P"));
}

TEST_F(PlayoutTest, DeliversRepairedFramesThatALaterOneHasOvertaken) {
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 12});
  send_frames("A", {.first_tick = 12, .end_tick = 14, .latency = 200ms});
  send_frames("A", {.first_tick = 14, .end_tick = 30});
  run_until(get_tick_time(31));
  EXPECT_THAT(get_instants(0, 30), testing::Each("A"));
}

TEST_F(PlayoutTest, WaitsOnlyBrieflyForALostFrameDespiteALongDeadline) {
  get_playout().set_timing(5s, 66667us);
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 12});
  send_frames("A", {.first_tick = 13, .end_tick = 30});
  run_until(get_tick_time(31));
  EXPECT_THAT(select_deliveries('A'), testing::SizeIs(29));
  EXPECT_LT(get_longest_gap(), 305ms);
}

// A known issue: expect 30 deliveries and no drop once it is fixed.
TEST_F(PlayoutTest, ExpectedFailureDropsTimelyRepairsThatTrailALaterFrameByOver170Ms) {
  get_playout().set_timing(5s, 66667us);
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 12});
  send_frames("A", {.first_tick = 12, .end_tick = 14, .latency = 600ms});
  send_frames("A", {.first_tick = 14, .end_tick = 30});
  run_until(get_tick_time(31));
  EXPECT_THAT(select_deliveries('A'), testing::SizeIs(28));
  EXPECT_EQ(get_drop_count(FrameDropCause::kOvertaken), 2);
}

TEST_F(PlayoutTest, CountsEachFrameOnceThatArrivesAfterALaterOneWasDelivered) {
  get_playout().set_timing(1s, 66667us);
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 12});
  for (const Duration latency : {570ms, 580ms})
    send_frames("A", {.first_tick = 12, .end_tick = 14, .latency = latency});
  send_frames("A", {.first_tick = 14, .end_tick = 30});
  run_until(get_tick_time(31));
  EXPECT_EQ(get_drop_count(FrameDropCause::kOvertaken), 2);
  EXPECT_THAT(get_refusals(), testing::IsEmpty());
}

class LongDeadlineTest : public PlayoutTest, public testing::WithParamInterface<int> {
 protected:
  LongDeadlineTest() : PlayoutTest(10s, 16667us, {.accepts_partial_frames = true}) {}
};

TEST_P(LongDeadlineTest, HoldsEveryLayerOfAStreamUntilTheTrailingTopRankArrives) {
  request_view(0ms, "AB");
  send_frames("A", {.end_tick = 1800, .latency = 9s, .clock_id = 5});
  for (const uint8_t layer : {0, 1})
    send_frames("B",
                {.end_tick = 1800, .keyframe_interval = GetParam(), .clock_id = 5, .layer = layer, .layer_count = 2});
  run_until(TimePoint(40s));
  EXPECT_THAT(get_instants(1200, 1800), testing::Each("AB"));
  const auto is_partial = [](const TimedEvent& timed) {
    return timed.event.frames[0].sequence >= 1200 && timed.event.frames[0].get_layer_count() < 2;
  };
  EXPECT_EQ(std::ranges::count_if(select_deliveries('B'), is_partial), 0);
}

INSTANTIATE_TEST_SUITE_P(KeyframeIntervals, LongDeadlineTest, testing::Values(1, 60));

}  // namespace
}  // namespace viewcast
