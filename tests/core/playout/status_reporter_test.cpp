// When one refusal replaces another.
#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::ElementsAre;

class StatusReporterTest : public PlayoutTest {
 protected:
  StatusReporterTest() { request_view(0ms, "A"); }

  void schedule_refusal(Duration time, StreamState state, const RefusalDetail& detail) {
    schedule_status(TimePoint(time), {.stream = get_stream('A'), .state = state, .detail = detail});
  }
  void schedule_full_uplink(Duration time) {
    schedule_refusal(time, StreamState::kNoBandwidth, RefusalDetail::make_uplink_full(source_, {}));
  }
  void schedule_long_path(Duration time) {
    schedule_refusal(time, StreamState::kUnreachable, RefusalDetail::make_path_too_long(source_, {}, 290ms, 285ms));
  }

  SiteId source_ = get_stream('A').site;
};

TEST_F(StatusReporterTest, EachObservationReplacesTheLastAtOnce) {
  for (Duration time = 10ms; time < 400ms; time += 200ms) {
    schedule_long_path(time);
    schedule_full_uplink(time + 100ms);
  }
  run_until(TimePoint(320ms));
  EXPECT_THAT(list_status_causes('A'), ElementsAre("path_too_long", "uplink_full", "path_too_long", "uplink_full"));
}

TEST_F(StatusReporterTest, AnObservationExpiresASecondAfterItsLastRenewal) {
  schedule_full_uplink(10ms);
  schedule_state(TimePoint(3s), get_stream('A'), StreamState::kJoining);
  run_until(TimePoint(3990ms));
  EXPECT_THAT(list_status_causes('A'), ElementsAre("uplink_full"));
  run_until(TimePoint(4010ms));
  EXPECT_THAT(list_status_causes('A'), ElementsAre("uplink_full", "no_frames"));
}

TEST_F(StatusReporterTest, AnExpiredFigureIsReplaced) {
  schedule_refusal(10ms, StreamState::kUnreachable, RefusalDetail::make_clock_error(source_, 6s));
  schedule_refusal(100ms, StreamState::kUnreachable, RefusalDetail::make_clock_error(source_, 90ms));
  run_until(TimePoint(1020ms));
  EXPECT_EQ(get_last_detail('A').delay, 90ms);
}

TEST_F(StatusReporterTest, AJumpOfTheClockErrorIsStatedOnlyIfItLasts) {
  request_view(1ms, "AB");
  send_frames("B", {.end_tick = 75});
  send_frames("A", {.end_tick = 15});
  send_frames("A", {.first_tick = 15, .end_tick = 20, .error_bound = 280ms});
  send_frames("A", {.first_tick = 20, .end_tick = 60});
  send_frames("A", {.first_tick = 60, .end_tick = 75, .error_bound = 280ms});
  run_until(get_tick_time(60));
  EXPECT_THAT(list_status_causes('A'), testing::Not(testing::Contains("clock_error")));
  run_until(get_tick_time(75));
  EXPECT_EQ(get_last_detail('A').cause, RefusalCause::kClockError);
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

class MissedInstantsTest : public PlayoutTest {
 protected:
  MissedInstantsTest() : PlayoutTest(300ms, 66667us, {.sync_scope = SyncScope::kSite}) {}
};

TEST_F(MissedInstantsTest, StatesTheAgeOfTheStreamsOwnFrames) {
  request_view(0ms, "APx");
  send_frames("A", {.end_tick = 90, .latency = 220ms, .phase = 32ms, .has_reference = true});
  send_frames("P", {.end_tick = 90, .latency = 270ms, .phase = 63ms, .has_reference = true});
  send_frames("x", {.end_tick = 90, .latency = 1ms, .phase = 60ms, .has_reference = true});
  run_until(TimePoint(5s));
  EXPECT_STREQ(get_cause_name(get_last_detail('P').cause), "missed_instants");
  EXPECT_EQ(get_last_detail('P').delay, 270ms + 4124us);  // The latency and the clock error.
}

}  // namespace
}  // namespace viewcast
