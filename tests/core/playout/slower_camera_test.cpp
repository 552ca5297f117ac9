// Cameras with a lower frame rate than the instants, beside faster ones.
#include <set>

#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class SlowerCameraTest : public PlayoutTest {
 protected:
  // The distinct causes of the stream's refusals, as far as they have one.
  [[nodiscard]] std::set<std::string> list_causes(char letter) const {
    std::set<std::string> causes;
    for (const TimedEvent& timed : select_events(Type::kStreamStatus)) {
      if (timed.event.stream == get_stream(letter) && timed.event.detail.cause != RefusalCause::kNone)
        causes.insert(get_cause_name(timed.event.detail.cause));
    }
    return causes;
  }
};

TEST_F(SlowerCameraTest, DeliversEveryFrameOfOneThatTrailsByMostOfTheDeadline) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 466669us}});
  send_frames("A", {.end_tick = 20, .latency = 250ms, .period = 466669us});
  send_frames("B", {.end_tick = 140, .latency = 5ms});
  run_until(get_tick_time(140));
  EXPECT_THAT(select_deliveries('A'), SizeIs(20));
  EXPECT_GE(select_deliveries('B').size(), 137);
  EXPECT_LE(get_longest_gap(), 160ms);
  EXPECT_THAT(list_causes('A'), ElementsAre("between_captures"));
  EXPECT_THAT(list_causes('B'), IsEmpty());
}

TEST_F(SlowerCameraTest, LosesOneFrameOfOneThatBeginsToTrail) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 1000005us}});
  send_frames("A", {.end_tick = 4, .latency = 5ms, .period = 1000005us});
  send_frames("A", {.first_tick = 4, .end_tick = 10, .latency = 250ms, .period = 1000005us});
  send_frames("B", {.end_tick = 150, .latency = 5ms});
  run_until(get_tick_time(150));
  EXPECT_THAT(select_deliveries('A'), SizeIs(9));
}

TEST_F(SlowerCameraTest, CatchesUpWhenOneThatTrailsStops) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 466669us}});
  send_frames("A", {.end_tick = 4, .latency = 250ms, .period = 466669us});
  send_frames("B", {.end_tick = 70, .latency = 5ms});
  run_until(get_tick_time(70));
  EXPECT_EQ(get_last_latency('B'), 5ms);
}

TEST_F(SlowerCameraTest, IsOnlyBetweenCapturesAtASlightlyLowerRate) {
  request_view(0ms, "AB");
  describe_stream(1ms, 'A', {{.period = 40ms, .is_inter_coded = true}});
  describe_stream(1ms, 'B', {{.period = 33333us, .is_inter_coded = true}});
  send_frames("A", {.end_tick = 250, .phase = 1ms, .keyframe_interval = 250, .clock_id = 5, .period = 40ms});
  send_frames("B", {.end_tick = 300, .keyframe_interval = 300, .clock_id = 5, .period = 33333us});
  run_until(TimePoint(10s));
  EXPECT_GE(select_deliveries('A').size(), 248);
  EXPECT_GE(select_deliveries('B').size(), 298);
  EXPECT_THAT(list_causes('A'), ElementsAre("between_captures"));
}

TEST_F(SlowerCameraTest, LeavesAFasterStreamBetweenTwoOfThemOnlyBetweenCaptures) {
  request_view(0ms, "APB");
  for (const char letter : {'A', 'B'}) describe_stream(1ms, letter, {{.period = 83333us}});
  send_frames("AB", {.end_tick = 132, .phase = 1ms, .clock_id = 5, .has_reference = true, .period = 83333us});
  send_frames("P", {.end_tick = 165, .has_reference = true});
  run_until(TimePoint(10500ms));
  EXPECT_GE(select_deliveries('A').size(), 120);
  EXPECT_GE(select_deliveries('B').size(), 120);
  EXPECT_GE(select_deliveries('P').size(), 150);
  EXPECT_THAT(list_causes('P'), ElementsAre("between_captures"));
}

TEST_F(SlowerCameraTest, LosesNoFrameBetweenTicksThatFollowAnUnevenCamera) {
  request_view(0ms, "xP");
  describe_stream(1ms, 'x', {{.period = 83333us}});
  send_frames("x", {.end_tick = 132, .latency = 1ms, .phase = 12ms, .has_reference = true, .period = 83333us});
  for (int tick = 0; tick < 165; ++tick) {
    // The exposure of a 25 fps sensor that is nearest to the tick.
    const Duration phase = std::array{0us, 13333us, -13333us}[tick % 3];
    send_frames("P",
                {.first_tick = tick, .end_tick = tick + 1, .latency = 41ms, .phase = phase, .has_reference = true});
  }
  run_until(TimePoint(10500ms));
  EXPECT_THAT(list_causes('x'), ElementsAre("between_captures"));
  EXPECT_GE(select_deliveries('x').size(), 124);
  EXPECT_GE(select_deliveries('P').size(), 155);
}

class QuarterFpsSpaceTest : public PlayoutTest {
 protected:
  QuarterFpsSpaceTest() : PlayoutTest(300ms, 4s) {}
};

TEST_F(QuarterFpsSpaceTest, RefusesNewStreamsWithinOneSecond) {
  request_view(500ms, "AB");
  describe_stream(510ms, 'A', {{.period = 4s}});
  send_frames("AB", {.first_tick = 1, .end_tick = 3});
  run_until(TimePoint(1500ms));
  EXPECT_EQ(get_last_detail('A').cause, RefusalCause::kBetweenCaptures);
  EXPECT_EQ(get_last_detail('B').cause, RefusalCause::kNoFrames);
  run_until(TimePoint(9s));
  EXPECT_THAT(get_instants(1, 3), Each("AB"));
}

// The parameters are the slower camera's frames per second, its phase in milliseconds, and its latency likewise.
class FreeRunningSlowerCameraTest : public SlowerCameraTest,
                                    public testing::WithParamInterface<std::tuple<int, int, int>> {
 protected:
  void run_cameras(std::string_view ranking, int first_keyframe_tick) {
    const auto [rate, phase_ms, latency_ms] = GetParam();
    const Duration period = Duration(1s) / rate;
    request_view(0ms, ranking);
    describe_stream(1ms, 'P', {{.period = period}});
    describe_stream(1ms, 'A', {{.is_inter_coded = true}});
    send_frames("P", {.end_tick = 11 * rate,
                      .latency = latency_ms * 1ms,
                      .phase = phase_ms * 1ms,
                      .has_reference = true,
                      .period = period});
    send_frames("A", {.first_tick = first_keyframe_tick,
                      .end_tick = 165,
                      .keyframe_interval = first_keyframe_tick,
                      .has_reference = true});
    run_until(TimePoint(10500ms));
  }
};

TEST_P(FreeRunningSlowerCameraTest, BreaksNoChainOfALowerRank) {
  run_cameras("PA", 7);
  EXPECT_GE(select_deliveries('P').size(), 10 * std::get<0>(GetParam()));
  const std::vector<TimedEvent> deliveries = select_deliveries('A');
  ASSERT_GE(deliveries.size(), 145);
  EXPECT_EQ(deliveries.back().event.frames[0].sequence, 6 + deliveries.size());
  EXPECT_THAT(list_causes('P'), ElementsAre("between_captures"));
  EXPECT_THAT(list_causes('A'), IsEmpty());
  EXPECT_EQ(get_playout().get_statistics().withheld_frame_count, 0);
}

class SiteScopePhaseTest : public PlayoutTest,
                           public testing::WithParamInterface<std::tuple<double, int, std::string>> {
 protected:
  SiteScopePhaseTest() : PlayoutTest(300ms, 66667us, {.sync_scope = SyncScope::kSite}) {}
};

TEST_P(SiteScopePhaseTest, ASlowerCameraAndAnotherSiteLoseNoFrame) {
  const auto [rate, phase_ms, ranking] = GetParam();
  const Duration period = from_seconds(1 / rate);
  const int frame_count = static_cast<int>(10 * rate);
  request_view(0ms, ranking);
  describe_stream(1ms, 'P', {{.period = period}});
  send_frames("P", {.end_tick = frame_count, .latency = 20ms, .phase = phase_ms * 1ms, .period = period});
  send_frames("A", {.end_tick = 150});
  run_until(TimePoint(10500ms));
  EXPECT_GE(select_deliveries('P').size(), frame_count - 1);
  EXPECT_GE(select_deliveries('A').size(), 149);
}

INSTANTIATE_TEST_SUITE_P(RatesAndPhases, SiteScopePhaseTest,
                         testing::Combine(testing::Values(6, 9.7, 10, 12), testing::Values(1, 17, 33, 50),
                                          testing::Values("PA", "AP")));

class SiteScopeRatesTest : public PlayoutTest, public testing::WithParamInterface<int> {
 protected:
  struct Camera {
    char letter;
    double rate;
    int phase_ms;
  };

  SiteScopeRatesTest() : PlayoutTest(300ms, 66667us, {.sync_scope = SyncScope::kSite}) {}

  void expect_all_frames(const std::vector<Camera>& cameras) {
    std::string ranking;
    for (const auto& [letter, rate, phase_ms] : cameras) {
      const Duration period = from_seconds(1 / rate);
      ranking += letter;
      describe_stream(1ms, letter, {{.period = period}});
      send_frames({&letter, 1}, {.end_tick = static_cast<int>(10 * rate), .phase = phase_ms * 1ms, .period = period});
    }
    request_view(0ms, ranking);
    run_until(TimePoint(10500ms));
    for (const Camera& camera : cameras)
      EXPECT_GE(select_deliveries(camera.letter).size(), (10 * camera.rate) - 2) << camera.letter;
  }
};

TEST_P(SiteScopeRatesTest, TwoSlowerCamerasOfOneSiteLoseNoFrame) {
  expect_all_frames({{'P', 15, GetParam()}, {'A', 7.5, 0}, {'B', 7.5, 50}});
}

TEST_P(SiteScopeRatesTest, SitesWithOnlySlowerCamerasLoseNoFrame) {
  expect_all_frames({{'P', 10, 5}, {'Q', 10, GetParam()}, {'R', 10, 25}});
}

INSTANTIATE_TEST_SUITE_P(Phases, SiteScopeRatesTest, testing::Values(0, 15, 25, 40, 55));

TEST_P(FreeRunningSlowerCameraTest, IsRefusedForItsPhaseAtALowerRank) {
  run_cameras("AP", 1);
  EXPECT_GE(select_deliveries('A').size(), 153);
  EXPECT_THAT(list_causes('P'), Each(testing::AnyOf("between_captures", "phase_gap")));
}

INSTANTIATE_TEST_SUITE_P(RatesAndPhases, FreeRunningSlowerCameraTest,
                         testing::Combine(testing::Values(6, 10, 12, 14), testing::Values(1, 15, 31, 36),
                                          testing::Values(20, 120)));

}  // namespace
}  // namespace viewcast
