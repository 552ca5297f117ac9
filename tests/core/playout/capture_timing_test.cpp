#include "core/playout/capture_timing.h"

#include <gtest/gtest.h>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr SiteId kViewerSite{1};
constexpr TimePoint kOrigin(50s);               // On the viewer's clock.
constexpr TimePoint kGatewayOrigin(900s);       // The same moment on its gateway's clock,
constexpr Duration kReferenceOrigin = 70'000s;  // and in reference time.

struct Capture {
  uint32_t site = 2;
  Duration time{};
  Duration hop_bias{};  // What asymmetry adds to the time that the hops translate.
  std::optional<Duration> source_error = 2ms;
  std::optional<Duration> viewer_error = 2ms;
  std::optional<Duration> packet_error;  // Of the offset that packets prove, whose middle has hop_bias.
  std::optional<Duration> reference_correction;
};

CaptureTiming make_timing(const Capture& capture) {
  GatewayReferences references;
  GatewayClock clock;
  if (capture.viewer_error) {
    clock.reference = {.state = ReferenceState::kTracking,
                       .offset = kReferenceOrigin - kGatewayOrigin.time_since_epoch(),
                       .error = *capture.viewer_error};
  }
  if (capture.packet_error) {
    clock.peer_clocks = {{.clock_id = capture.site,
                          .offset = kGatewayOrigin.time_since_epoch() + capture.hop_bias,
                          .error = *capture.packet_error}};
  }
  clock.reference_correction = capture.reference_correction;
  references.receive_reference(PeerId{7}, encode_message(clock));
  FrameEnvelope envelope{.site_stamp = {capture.site, TimePoint(capture.time)}};
  if (capture.source_error) envelope.reference_stamp = {kReferenceOrigin + capture.time, *capture.source_error, 0us};
  const Duration hop_time = capture.time + capture.hop_bias;
  const FrameInfo info{.track = {.site = SiteId{capture.site}},
                       .capture_time = kOrigin + hop_time,
                       .clock_error = 1500us,
                       .sender_stamp = {7, kGatewayOrigin + hop_time, 1ms}};
  return make_capture_timing(kOrigin + 200ms, kViewerSite, info, envelope, references);
}

TEST(CaptureTimingTest, StatedErrorHoldsAtAnyAsymmetry) {
  for (const Duration hop_bias : {-200ms, -19ms, 19ms, 100ms, 190ms}) {
    const CaptureTiming timing = make_timing(
        {.hop_bias = hop_bias, .source_error = std::nullopt, .viewer_error = std::nullopt, .packet_error = 200ms});
    EXPECT_GE(compute_max_capture_error(timing), std::chrono::abs(timing.capture_time - kOrigin));
  }
  EXPECT_LT(compute_max_capture_error(make_timing({.hop_bias = 19ms})), 5ms);
}

TEST(CaptureTimingTest, ReferencesBoundTheCaptureEndToEnd) {
  const CaptureTiming timing = make_timing({.hop_bias = 50ms});
  EXPECT_EQ(timing.capture_time, kOrigin);
  EXPECT_NEAR(to_milliseconds(kOrigin - timing.earliest_time), 2 + 2 + 0.5, 0.15);
}

TEST(CaptureTimingTest, RemoteDeadlineNeedsAProofAndALocalOneNoReference) {
  EXPECT_LT(make_timing({.source_error = std::nullopt}).earliest_time, kOrigin - 59s);
  EXPECT_LT(make_timing({.viewer_error = std::nullopt}).earliest_time, kOrigin - 59s);
  EXPECT_LT(make_timing({.viewer_error = 100ms}).earliest_time, kOrigin - 102ms);
  EXPECT_GT(make_timing({.site = 1, .source_error = std::nullopt, .viewer_error = std::nullopt}).earliest_time,
            kOrigin - 2ms);
}

TEST(CaptureTimingTest, IntervalContainsACaptureThatIsOlderThanTheLargestClockError) {
  const CaptureTiming timing = make_timing({.time = -61s});
  EXPECT_LE(timing.earliest_time, kOrigin - 61s);
  EXPECT_GE(timing.latest_time, kOrigin - 61s);
}

TEST(CaptureTimingTest, StampFromTheFutureProvesNothing) {
  const CaptureTiming timing = make_timing({.time = 1s, .hop_bias = -1s});
  EXPECT_LT(timing.earliest_time, kOrigin - 59s);
  EXPECT_EQ(timing.capture_time, kOrigin);
}

TEST(CaptureTimingTest, SiteWithoutAReferenceGetsOnlyWhatPacketsProve) {
  Capture capture{.hop_bias = 40ms, .source_error = std::nullopt, .viewer_error = std::nullopt};
  EXPECT_LT(make_timing(capture).earliest_time, kOrigin - 59s);
  capture.packet_error = 100ms;
  EXPECT_NEAR(to_milliseconds(kOrigin - make_timing(capture).earliest_time), 60.5, 0.15);
}

TEST(CaptureTimingTest, PacketsProveACaptureWhileTheReferencesConverge) {
  const CaptureTiming timing = make_timing({.hop_bias = 50ms, .source_error = 2s, .packet_error = 100ms});
  EXPECT_NEAR(to_milliseconds(kOrigin - timing.earliest_time), 50.5, 0.15);
}

TEST(CaptureTimingTest, IntervalIsTheIntersectionOfReferencesAndPackets) {
  const CaptureTiming timing = make_timing({.hop_bias = 15ms, .source_error = 20ms, .packet_error = 20ms});
  EXPECT_NEAR(to_milliseconds(kOrigin - timing.earliest_time), 5.5, 0.15);
  EXPECT_NEAR(to_milliseconds(timing.latest_time - kOrigin), 22.5, 0.15);
}

TEST(CaptureTimingTest, EstimateUnderACoarseReferenceDoesNotDependOnTheRoute) {
  EXPECT_EQ(make_timing({.hop_bias = 40ms, .source_error = 50ms}).capture_time, kOrigin);
}

TEST(CaptureTimingTest, SitesWithAndWithoutASessionShareTheCorrectionOfACoarseViewerReference) {
  Capture capture{.hop_bias = 40ms, .viewer_error = 50ms, .reference_correction = 38ms};
  EXPECT_EQ(make_timing(capture).capture_time, kOrigin + 38ms);
  capture.packet_error = 10ms;
  EXPECT_EQ(make_timing(capture).capture_time, kOrigin + 38ms);
}

TEST(CaptureTimingTest, PreciseReferencesAloneDecideTheWindow) {
  const CaptureTiming first = make_timing({.viewer_error = 20ms});
  const auto measure = [&](Duration time, Duration hop_bias) {
    return measure_spread(first, make_timing({.site = 3, .time = time, .hop_bias = hop_bias, .viewer_error = 20ms}));
  };
  EXPECT_TRUE(measure(28800us, 50ms).fits_window(33ms));
  EXPECT_FALSE(measure(29100us, -29ms).fits_window(33ms));
  EXPECT_TRUE(measure(5ms, -50ms).is_ascending());
  EXPECT_FALSE(measure(3ms, 50ms).is_ascending());
}

TEST(CaptureTimingTest, CoarseReferencesAdmitOnlyWhatTheyProve) {
  const CaptureTiming first = make_timing({.source_error = 10ms});
  const CaptureTiming second = make_timing({.site = 3, .time = 25ms, .source_error = 10ms});
  EXPECT_FALSE(measure_spread(first, second).fits_window(33ms));
  EXPECT_TRUE(measure_spread(first, make_timing({.site = 3, .time = 12ms, .source_error = 10ms})).fits_window(33ms));
  EXPECT_NEAR(to_milliseconds(measure_spread(first, second).worst_case), 45, 0.15);
  const CaptureTiming biased = make_timing({.site = 3, .time = 60ms, .hop_bias = -60ms, .source_error = 10ms});
  EXPECT_FALSE(measure_spread(first, biased).fits_window(33ms));
}

TEST(CaptureTimingTest, WithoutReferencesTheErrorsOfBothSessionsCount) {
  const CaptureTiming first = make_timing({.source_error = std::nullopt, .packet_error = 12ms});
  const CaptureTiming second =
      make_timing({.site = 3, .time = 10ms, .source_error = std::nullopt, .packet_error = 15ms});
  EXPECT_NEAR(to_milliseconds(measure_spread(first, second).worst_case), 37, 0.15);
}

}  // namespace
}  // namespace viewcast
