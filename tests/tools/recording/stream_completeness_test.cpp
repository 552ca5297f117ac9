#include "tools/recording/stream_completeness.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace viewcast::recording {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kPeriod = 100ms;

StreamId make_stream(const char* site_name, uint16_t camera_index) {
  return {.site = make_site_id(site_name), .camera_index = camera_index};
}

// The frame of tick N has the sequence number 1000 + N and two layers.
class StreamCompletenessTest : public testing::Test {
 protected:
  StreamCompletenessTest() { require_streams(0, {stream}); }

  static TimePoint get_tick_time(int tick) { return TimePoint(tick * kPeriod); }

  [[nodiscard]] Capture make_capture(int tick, size_t received_layer_count = 2, bool is_keyframe = true) const {
    Capture capture{.stream = stream, .envelope = envelope, .capture_time = get_tick_time(tick)};
    capture.envelope.sequence = sequence_offset + tick;
    std::fill_n(capture.layers.begin(), received_layer_count, Capture::Layer{.is_keyframe = is_keyframe});
    return capture;
  }

  void record_ticks(int first_tick, int last_tick) {
    for (int tick = first_tick; tick <= last_tick; ++tick) completeness.record_capture(make_capture(tick));
  }

  void require_streams(int tick, const std::vector<StreamId>& streams) {
    completeness.set_required_streams(get_tick_time(tick), streams);
  }

  void refuse_stream(int first_tick, int last_tick, const StreamRefusal& refusal) {
    completeness.record_refusal(get_tick_time(first_tick), stream, {});
    completeness.record_refusal(get_tick_time(last_tick), stream, refusal);
  }

  // The recording stops at tick 100.
  Verdict finish_recording(bool has_later_frame = true) {
    require_streams(100, {});
    if (has_later_frame) record_ticks(101, 101);
    Verdict verdict;
    completeness.append_verdict(
        get_tick_time(100), tolerances, [](StreamId id) { return fmt::format("a/{}", id.camera_index); }, verdict);
    return verdict;
  }

  StreamCompleteness completeness{TimePoint()};
  StreamId stream = make_stream("a", 0);
  FrameEnvelope envelope{.epoch = 7, .layer_count = 2};
  int sequence_offset = 1000;
  Tolerances tolerances;
};

TEST_F(StreamCompletenessTest, ConsecutiveFramesAreCompleteAndTheFrameAfterTheStopIsNotRecorded) {
  record_ticks(3, 100);
  const Verdict verdict = finish_recording();
  EXPECT_THAT(verdict.details, ElementsAre("a/0: 98 frames, 0 lost", "  recorded from 0.30 to 10.00 s"));
  EXPECT_THAT(verdict.failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, APathFailureWithinTheTimeToJoinFailsTheRecording) {
  refuse_stream(5, 20, {.text = "no gateway of a can be reached", .cause = RefusalCause::kSiteDown});
  record_ticks(21, 100);
  EXPECT_THAT(finish_recording().failures,
              ElementsAre("a/0 has a gap, unverified from 0.00 to 2.10 s (no gateway of a can be reached)"));
}

TEST_F(StreamCompletenessTest, ACameraMayStartWithinTheTimeToJoin) {
  completeness.set_tick_period(kPeriod);
  refuse_stream(0, 20, {.text = "offline", .cause = RefusalCause::kCameraOffline});
  sequence_offset = -20;
  record_ticks(21, 100);
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, ARunningCameraThatIsOutOfReachDuringTheJoinFailsTheRecording) {
  for (const StreamRefusal& refusal :
       {StreamRefusal{"offline", RefusalCause::kCameraOffline}, StreamRefusal{"no active gateway answers"}}) {
    completeness = StreamCompleteness(TimePoint());
    completeness.set_tick_period(kPeriod);
    require_streams(0, {stream});
    refuse_stream(0, 20, refusal);
    record_ticks(21, 100);
    EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("unverified from 0.00 to 2.10 s"))) << refusal.text;
  }
}

TEST_F(StreamCompletenessTest, AnOutageDuringTheJoinThatTheCacheCoversIsNoGap) {
  refuse_stream(0, 20, {.text = "no frames", .cause = RefusalCause::kNoFrames});
  record_ticks(0, 100);
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, AStreamIsNotSilentWhileItsFirstCaptureWaitsInTheQueue) {
  const auto make_account = [this](int tick, Duration queue_delay) {
    return completeness.make_account(get_tick_time(tick), stream, "a/0", queue_delay);
  };
  EXPECT_TRUE(make_account(29, 0s).is_joining);
  EXPECT_FALSE(make_account(29, 0s).is_silent);
  EXPECT_TRUE(make_account(30, 0s).is_silent);
  EXPECT_FALSE(make_account(30, 3s).is_joining);
  EXPECT_FALSE(make_account(30, 3s).is_silent);
  EXPECT_TRUE(make_account(60, 3s).is_silent);
}

TEST_F(StreamCompletenessTest, TheTimeToJoinIncludesAFramePeriod) {
  completeness.set_tick_period(10s);
  const SourceAccount account = completeness.make_account(get_tick_time(99), stream, "a/0", 0s);
  EXPECT_TRUE(account.is_joining);
  EXPECT_FALSE(account.is_silent);
  record_ticks(100, 100);
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, OneLostFrameFailsTheRecording) {
  record_ticks(1, 9);
  record_ticks(11, 100);
  EXPECT_THAT(finish_recording().failures, ElementsAre("a/0 has a gap, lost from 0.90 to 1.10 s: frames 1010 to 1010"));
}

TEST_F(StreamCompletenessTest, AToleratedLossIsStillReported) {
  tolerances.max_gap = 250ms;
  record_ticks(1, 9);
  record_ticks(11, 100);
  const Verdict verdict = finish_recording();
  EXPECT_THAT(verdict.details, Contains("a/0: 99 frames, 1 lost"));
  EXPECT_THAT(verdict.failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, ALossJustBeforeTheStopIsFound) {
  record_ticks(1, 99);
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("frames 1100 to 1100")));
}

TEST_F(StreamCompletenessTest, TheEndIsUnverifiedWithoutALaterFrame) {
  record_ticks(1, 90);
  refuse_stream(96, 100, {.text = "offline"});
  EXPECT_THAT(finish_recording(/*has_later_frame=*/false).failures,
              ElementsAre("a/0 has a gap, unverified from 9.00 to 10.00 s (offline)"));
}

TEST_F(StreamCompletenessTest, ALateStartAndARestartAreUnverified) {
  record_ticks(31, 50);
  ++envelope.epoch;
  record_ticks(51, 100);
  const Verdict verdict = finish_recording();
  EXPECT_THAT(verdict.details, Contains("  unverified from 5.00 to 5.10 s (the camera restarted)"));
  EXPECT_THAT(verdict.failures, ElementsAre(HasSubstr("2 gaps, the longest unverified from 0.00 to 3.10 s")));
}

TEST_F(StreamCompletenessTest, AStreamWithoutAFrameFailsAtAnyTolerance) {
  tolerances.max_gap = 1h;
  EXPECT_THAT(finish_recording(/*has_later_frame=*/false).failures, ElementsAre(HasSubstr("a/0 has no frame")));
}

TEST_F(StreamCompletenessTest, SilenceFailsOnlyPastAStatedLimit) {
  Capture capture = make_capture(99);
  capture.capture_time = get_tick_time(1);
  completeness.record_capture(capture);
  record_ticks(100, 100);
  tolerances.max_silences = {{"a/1", 1s}, {"*/0", 10s}, {"A/*", 9s}};
  EXPECT_THAT(finish_recording().failures,
              ElementsAre("a/0 has no frame for 9.90 s, which exceeds --max-silence-s A/* 9"));
}

TEST_F(StreamCompletenessTest, ExposuresAndLayersThatThePublisherNeverSentAreNoLoss) {
  record_ticks(1, 9);
  Capture capture = make_capture(11, 1);
  capture.envelope.follows_skipped_frame = true;
  capture.envelope.layer_count = 1;
  completeness.record_capture(capture);
  record_ticks(12, 100);
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, ASentLayerThatIsMissingFailsTheRecording) {
  record_ticks(1, 9);
  for (const int tick : {10, 11}) EXPECT_EQ(completeness.record_capture(make_capture(tick, 1)), 1);
  record_ticks(12, 100);
  EXPECT_THAT(finish_recording().failures,
              ElementsAre("a/0 has a gap, without all layers from 0.90 to 1.10 s: frames 1010 to 1011"));
}

TEST_F(StreamCompletenessTest, ALayerThatNeverJoinsFailsTheRecording) {
  for (int tick = 1; tick <= 100; ++tick) completeness.record_capture(make_capture(tick, 1));
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("frames 1031 to 1100")));
}

TEST_F(StreamCompletenessTest, EachLayerStartsWithAKeyFrameAndKeepsEveryFrameAfterALoss) {
  EXPECT_EQ(completeness.record_capture(make_capture(1, 2, /*is_keyframe=*/false)), 0);
  EXPECT_EQ(completeness.record_capture(make_capture(2, 1)), 1);
  EXPECT_EQ(completeness.record_capture(make_capture(3, 2, /*is_keyframe=*/false)), 1);
  EXPECT_EQ(completeness.record_capture(make_capture(4)), 2);
  EXPECT_EQ(completeness.record_capture(make_capture(6, 2, /*is_keyframe=*/false)), 2);
  record_ticks(7, 100);
  EXPECT_THAT(finish_recording().details, Contains("a/0: 98 frames, 1 lost"));
}

TEST_F(StreamCompletenessTest, PrivateFramesAreWithheldAndNotLost) {
  record_ticks(1, 19);
  refuse_stream(20, 60, {.text = "off the air", .cause = RefusalCause::kOffAir});
  record_ticks(20, 20);
  envelope.private_frame_count = 40;
  record_ticks(61, 100);
  const Verdict verdict = finish_recording();
  EXPECT_THAT(verdict.details, Contains("  withheld from 2.00 to 6.10 s: frames 1021 to 1060 (off the air)"));
  EXPECT_THAT(verdict.failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, WithheldFramesHideNoLossBesideThem) {
  record_ticks(1, 20);
  refuse_stream(20, 60, {.text = "off the air", .cause = RefusalCause::kOffAir});
  envelope.private_frame_count = 40;
  record_ticks(63, 100);
  const Verdict verdict = finish_recording();
  EXPECT_THAT(verdict.details, Contains("a/0: 58 frames, 2 lost, 40 withheld"));
  EXPECT_EQ(verdict.failures.size(), 1);
}

TEST_F(StreamCompletenessTest, APrivateFrameIsLostForARecorderThatMayReceiveIt) {
  record_ticks(1, 20);
  envelope.private_frame_count = 1;
  record_ticks(22, 100);
  EXPECT_THAT(finish_recording().details, Contains("a/0: 99 frames, 1 lost"));
}

TEST_F(StreamCompletenessTest, AnEndOffTheAirIsUnverified) {
  record_ticks(1, 20);
  refuse_stream(21, 100, {.text = "off the air", .cause = RefusalCause::kOffAir});
  const Verdict verdict = finish_recording(/*has_later_frame=*/false);
  EXPECT_THAT(verdict.failures, ElementsAre("a/0 has a gap, unverified from 2.00 to 10.00 s (off the air)"));
}

TEST_F(StreamCompletenessTest, AStartOffTheAirIsWithheld) {
  refuse_stream(0, 50, {.text = "off the air", .cause = RefusalCause::kOffAir});
  record_ticks(51, 100);
  const Verdict verdict = finish_recording();
  EXPECT_THAT(verdict.details, Contains("  withheld from 0.00 to 5.10 s (off the air)"));
  EXPECT_THAT(verdict.failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, AStartOffTheAirPostponesTheJoinOfUpperLayers) {
  refuse_stream(0, 50, {.text = "off the air", .cause = RefusalCause::kOffAir});
  for (int tick = 51; tick <= 100; ++tick) completeness.record_capture(make_capture(tick, 1));
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("frames 1081 to 1100")));
}

TEST_F(StreamCompletenessTest, AShortTakeNeedsAFrameOfEachStream) {
  require_streams(20, {});
  record_ticks(21, 21);
  Verdict verdict;
  completeness.append_verdict(get_tick_time(20), tolerances, [](StreamId) { return "a/0"; }, verdict);
  EXPECT_THAT(verdict.failures, ElementsAre(HasSubstr("a/0 has no frame")));
}

TEST_F(StreamCompletenessTest, AStreamWhoseSiteLeavesTheRankingWithoutALaterFrameIsUnverified) {
  record_ticks(1, 40);
  stream = make_stream("b", 1);
  require_streams(40, {stream});
  record_ticks(41, 100);
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("a/0 has a gap, unverified from 4.00 to 10.00 s")));
}

TEST_F(StreamCompletenessTest, AnEndOffTheAirHidesNoEarlierOutage) {
  record_ticks(1, 20);
  refuse_stream(40, 100, {.text = "off the air", .cause = RefusalCause::kOffAir});
  EXPECT_THAT(finish_recording(/*has_later_frame=*/false).failures, ElementsAre(HasSubstr("unverified from 2.00")));
}

TEST_F(StreamCompletenessTest, AStreamThatLeavesTheRankingStaysSubscribedUntilItsNextFrame) {
  record_ticks(1, 20);
  require_streams(20, {});
  EXPECT_THAT(completeness.list_subscribed_streams(), ElementsAre(stream));
  record_ticks(21, 21);
  EXPECT_THAT(completeness.list_subscribed_streams(), IsEmpty());
  require_streams(80, {stream});
  record_ticks(22, 22);  // It was still in the queue.
  record_ticks(83, 100);
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, ABriefRankingHidesNoOutage) {
  require_streams(5, {});
  record_ticks(70, 70);
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("unverified from 0.00")));
}

TEST_F(StreamCompletenessTest, ASiteThatLeavesTheViewWhileItJoinsIsNotRequired) {
  require_streams(0, {stream, make_stream("b", 1)});
  require_streams(2, {stream});
  record_ticks(1, 100);
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(StreamCompletenessTest, TheTimeBeforeACameraEntersTheLayoutIsUnverified) {
  completeness.record_late_camera(stream, get_tick_time(5));
  completeness.record_late_camera(stream, get_tick_time(50));
  record_ticks(1, 100);
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("a gap, unverified from 0.00 to 5.00 s")));
}

TEST(SourceReportTest, AnUnlistedGapStillCounts) {
  SourceReport report("frame", TimePoint());
  report.add_item(TimePoint());
  for (uint64_t index = 0; index < 300; ++index)
    report.add_gap({GapKind::kLost, TimePoint(), TimePoint(index == 200 ? 2s : 0s), 2 * index, 1});
  Verdict verdict;
  report.append_verdict("a/0", TimePoint(), {.max_gap = 1s}, verdict);
  EXPECT_EQ(verdict.details.front(), "a/0: 1 frames, 300 lost");
  EXPECT_EQ(verdict.details.back(), "  and 199 more gaps");
  EXPECT_THAT(verdict.failures, ElementsAre(HasSubstr("frames 400 to 400")));
}

}  // namespace
}  // namespace viewcast::recording
