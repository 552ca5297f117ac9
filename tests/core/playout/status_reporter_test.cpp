// When one refusal replaces another.
#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::ElementsAre;

class StatusReporterTest : public PlayoutTest {
 protected:
  StatusReporterTest() { request_view(0ms, "A"); }

  void schedule_refusal(Duration time, StreamState state, const RefusalDetail& detail, bool exceeds_deadline = false) {
    schedule_status(
        TimePoint(time),
        {.stream = get_stream('A'), .state = state, .detail = detail, .exceeds_deadline = exceeds_deadline});
  }
  void schedule_full_uplink(Duration time) {
    schedule_refusal(time, StreamState::kNoBandwidth, RefusalDetail::make_uplink_full(source_, {}));
  }
  void schedule_long_path(Duration time, bool exceeds_deadline = false) {
    schedule_refusal(time, StreamState::kUnreachable, RefusalDetail::make_path_too_long(source_, {}, 290ms, 285ms),
                     exceeds_deadline);
  }

  SiteId source_ = get_stream('A').site;
};

TEST_F(StatusReporterTest, MarginalReasonsReplaceEachOtherAtMostEveryFiveSeconds) {
  for (Duration time = 10ms; time < 30s; time += 4s) {
    schedule_long_path(time);
    schedule_full_uplink(time + 2s);
  }
  run_until(TimePoint(30s));
  const auto statuses = select_events(ViewerEvent::Type::kStreamStatus);
  ASSERT_GE(statuses.size(), 4);
  for (size_t index = 2; index < statuses.size(); ++index)
    EXPECT_GE(statuses[index].time - statuses[index - 1].time, 5s);
}

TEST_F(StatusReporterTest, KeyFramesThatAreAlwaysLateAreReportedAsLateFrames) {
  constexpr int kInterval = 30;
  describe_stream(1ms, 'A', {{.is_inter_coded = true}});
  for (int tick = 0; tick < 10 * kInterval; tick += kInterval) {
    send_frames("A", {.first_tick = tick, .end_tick = tick + 1, .latency = 310ms, .keyframe_interval = kInterval});
    send_frames("A", {.first_tick = tick + 1, .end_tick = tick + kInterval, .keyframe_interval = kInterval});
  }
  run_until(get_tick_time(10 * kInterval));
  EXPECT_THAT(get_refusals(), ElementsAre("A keyframe", "A unreachable"));
  EXPECT_EQ(get_last_detail('A').cause, RefusalCause::kLateFrames);
}

TEST_F(StatusReporterTest, AnOutageReplacesANewReasonAtOnce) {
  schedule_long_path(10ms);
  schedule_full_uplink(100ms);
  schedule_refusal(200ms, StreamState::kUnreachable, RefusalDetail::make_site_down(source_));
  run_until(TimePoint(210ms));
  EXPECT_THAT(get_refusals(), ElementsAre("A unreachable", "A bandwidth", "A unreachable"));
}

TEST_F(StatusReporterTest, APathBeyondTheDeadlineReplacesANewReasonAtOnce) {
  schedule_long_path(10ms);
  schedule_full_uplink(100ms);
  schedule_long_path(200ms, /*exceeds_deadline=*/true);
  run_until(TimePoint(210ms));
  EXPECT_THAT(get_refusals(), ElementsAre("A unreachable", "A bandwidth", "A unreachable"));
}

TEST_F(StatusReporterTest, ABriefAttemptAtAFullParentDoesNotExplainALongSilence) {
  const RefusalDetail silence = RefusalDetail::make_no_frames(source_, {}, 0s);
  schedule_refusal(10ms, StreamState::kUnreachable, silence);
  schedule_refusal(1500ms, StreamState::kRejoining, RefusalDetail::make_uplink_full(source_, {}));
  schedule_refusal(2300ms, StreamState::kUnreachable, silence);
  run_until(TimePoint(4s));
  EXPECT_THAT(get_refusals(), ElementsAre("A unreachable"));
}

TEST_F(StatusReporterTest, ASilentCameraEndsARefusalForBandwidthAtOnce) {
  schedule_refusal(10ms, StreamState::kNoBandwidth, RefusalDetail::make_uplink_full(source_, BitRate::from_mbps(5)));
  schedule_refusal(2s, StreamState::kUnreachable, RefusalDetail::make_no_frames(source_, source_, 600ms));
  run_until(TimePoint(2010ms));
  EXPECT_THAT(get_refusals(), ElementsAre("A bandwidth", "A unreachable"));
}

TEST_F(StatusReporterTest, ASlowCameraIsNoLongerNamedOnceTheGatewayWithdrawsThatCause) {
  schedule_refusal(10ms, StreamState::kUnreachable, RefusalDetail::make_slow_camera(source_, 290ms, 233ms));
  schedule_refusal(2s, StreamState::kUnreachable, RefusalDetail::make_no_frames(source_, {}, 0s));
  run_until(TimePoint(2010ms));
  EXPECT_EQ(get_last_detail('A').cause, RefusalCause::kNoFrames);
}

TEST_F(StatusReporterTest, ACameraIsNotOfflineUntilItsLastFrameIsOldEnough) {
  send_frames("A", {.end_tick = 16});
  send_frames("A", {.first_tick = 22, .end_tick = 31});
  schedule_state(TimePoint(1100ms), get_stream('A'), StreamState::kOffline);
  schedule_state(TimePoint(1500ms), get_stream('A'), StreamState::kFlowing);
  schedule_state(TimePoint(2100ms), get_stream('A'), StreamState::kOffline);
  run_until(TimePoint(2590ms));
  EXPECT_THAT(get_refusals(), ElementsAre());
  run_until(TimePoint(2610ms));
  EXPECT_THAT(get_refusals(), ElementsAre("A offline"));
}

TEST_F(StatusReporterTest, BandwidthIsNotReportedWithoutAFullResource) {
  schedule_refusal(10ms, StreamState::kNoBandwidth, RefusalDetail::make_no_frames(source_, {}, 0s));
  run_until(TimePoint(3s));
  EXPECT_THAT(get_refusals(), ElementsAre("A unreachable"));
}

TEST_F(StatusReporterTest, AFirstGrantByAFullParentDoesNotExplainASilence) {
  const RefusalDetail silence = RefusalDetail::make_no_frames(source_, {}, 0s);
  schedule_refusal(10ms, StreamState::kUnreachable, silence);
  schedule_refusal(300ms, StreamState::kJoining, RefusalDetail::make_uplink_full(source_, {}));
  schedule_refusal(700ms, StreamState::kUnreachable, silence);
  run_until(TimePoint(4s));
  EXPECT_THAT(get_refusals(), ElementsAre("A unreachable"));
}

TEST_F(StatusReporterTest, APriceFromBeforeAnOutageIsNotReportedAfterABriefSilence) {
  schedule_refusal(10ms, StreamState::kUnreachable, RefusalDetail::make_site_down(source_));
  schedule_refusal(2000ms, StreamState::kUnreachable, RefusalDetail::make_no_frames(source_, {}, 0s));
  schedule_full_uplink(2020ms);
  schedule_refusal(2300ms, StreamState::kOffline, RefusalDetail::make_camera_offline(source_));
  run_until(TimePoint(4s));
  EXPECT_THAT(get_refusals(), testing::Not(testing::Contains("A bandwidth")));
  EXPECT_EQ(get_last_detail('A').cause, RefusalCause::kCameraOffline);
}

}  // namespace
}  // namespace viewcast
