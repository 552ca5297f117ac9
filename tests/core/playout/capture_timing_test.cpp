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
  bool has_time_source = false;          // Of both sites, though their references may be missing.
  std::optional<Duration> packet_error;  // Of the offset that packets prove, whose middle has hop_bias.
  bool is_message = false;               // Of an audio or data track.
  std::optional<Duration> reference_correction;
};

CaptureTiming make_timing(const Capture& capture) {
  GatewayReferences references;
  GatewayClock clock{.source_state = capture.has_time_source ? TimeSourceState::kPresent : TimeSourceState::kUnknown};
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
  FrameEnvelope envelope{.site_stamp = {capture.site, TimePoint(capture.time)},
                         .has_time_source = capture.has_time_source};
  if (capture.source_error) envelope.reference_stamp = {kReferenceOrigin + capture.time, *capture.source_error, 0us};
  const Duration hop_time = capture.time + capture.hop_bias;
  const FrameInfo info{.track = {.site = SiteId{capture.site}},
                       .capture_time = kOrigin + hop_time,
                       .clock_error = 1500us,
                       .sender_stamp = {7, kGatewayOrigin + hop_time, 1ms}};
  if (capture.is_message) {
    return make_message_timing(kOrigin + 200ms, kViewerSite, info, envelope.site_stamp, envelope.reference_stamp,
                               references);
  }
  return make_capture_timing(kOrigin + 200ms, kViewerSite, info, envelope, references);
}

// The message takes 200 ms, and the reverse route from 600 ms down to 0 ms.
TEST(CaptureTimingTest, StatedErrorOfAMessageHoldsAtAnyAsymmetry) {
  for (const Duration hop_bias : {-200ms, -19ms, 19ms, 100ms}) {
    const CaptureTiming timing = make_timing(
        {.hop_bias = hop_bias, .source_error = std::nullopt, .viewer_error = std::nullopt, .is_message = true});
    EXPECT_EQ(timing.capture_time, kOrigin + hop_bias);
    EXPECT_GE(compute_max_capture_error(timing), std::chrono::abs(hop_bias));
  }
  EXPECT_LT(compute_max_capture_error(make_timing({.hop_bias = 19ms, .is_message = true})), 5ms);
}

// The message seems to take 10 ms, and the reverse route 200 ms.
TEST(CaptureTimingTest, StatedErrorOfAMessageCoversTheReturnDelay) {
  CaptureTiming timing =
      make_timing({.hop_bias = 190ms, .source_error = std::nullopt, .viewer_error = std::nullopt, .is_message = true});
  timing.return_delay = 200ms;
  EXPECT_GE(compute_max_capture_error(timing), 200ms);
}

TEST(CaptureTimingTest, ReferencesBoundTheCaptureEndToEnd) {
  const CaptureTiming timing = make_timing({.hop_bias = 50ms});
  EXPECT_TRUE(timing.is_deadline_verified);
  EXPECT_EQ(timing.capture_time, kOrigin);
  EXPECT_NEAR(to_milliseconds(kOrigin - timing.earliest_time), 2 + 2 + 0.5, 0.15);
}

TEST(CaptureTimingTest, RemoteDeadlineNeedsBothReferencesAndALocalOneNone) {
  EXPECT_FALSE(make_timing({.source_error = std::nullopt}).is_deadline_verified);
  EXPECT_FALSE(make_timing({.viewer_error = std::nullopt}).is_deadline_verified);
  EXPECT_LT(make_timing({.viewer_error = 100ms}).earliest_time, kOrigin - 102ms);
  EXPECT_EQ(make_timing({.viewer_error = std::nullopt}).earliest_time, kOrigin - 12ms);
  EXPECT_TRUE(
      make_timing({.site = 1, .source_error = std::nullopt, .viewer_error = std::nullopt}).is_deadline_verified);
}

TEST(CaptureTimingTest, StampFromTheFutureProvesNothing) {
  const CaptureTiming timing = make_timing({.time = 1s, .hop_bias = -1s});
  EXPECT_LT(timing.earliest_time, kOrigin - 59s);
  EXPECT_EQ(timing.capture_time, kOrigin);
}

TEST(CaptureTimingTest, SiteThatHasLostItsReferenceGetsOnlyWhatPacketsProve) {
  Capture capture{
      .hop_bias = 40ms, .source_error = std::nullopt, .viewer_error = std::nullopt, .has_time_source = true};
  EXPECT_LT(make_timing(capture).earliest_time, kOrigin - 59s);
  capture.packet_error = 100ms;
  EXPECT_TRUE(make_timing(capture).is_deadline_verified);
  EXPECT_NEAR(to_milliseconds(kOrigin - make_timing(capture).earliest_time), 60.5, 0.15);
}

TEST(CaptureTimingTest, PacketsProveAMessageWhileTheReferencesConverge) {
  const CaptureTiming timing = make_timing(
      {.hop_bias = 50ms, .source_error = 2s, .has_time_source = true, .packet_error = 100ms, .is_message = true});
  EXPECT_TRUE(timing.is_deadline_verified);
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

TEST(CaptureTimingTest, ClientRemembersTheTimeSourceUntilItIsTurnedOff) {
  GatewayReferences references;
  references.receive_reference(PeerId{1}, encode_message(GatewayClock{.source_state = TimeSourceState::kPresent}));
  references.remove_gateway(PeerId{1});
  references.receive_reference(PeerId{2}, encode_message(GatewayClock{}));
  EXPECT_TRUE(references.has_time_source());
  references.receive_reference(PeerId{2}, encode_message(GatewayClock{.source_state = TimeSourceState::kOff}));
  EXPECT_FALSE(references.has_time_source());
}

TEST(CaptureTimingTest, PreciseReferencesAloneDecideTheWindow) {
  const CaptureTiming first = make_timing({.viewer_error = 20ms});
  const auto measure = [&](Duration time, Duration hop_bias) {
    return measure_spread(first, make_timing({.site = 3, .time = time, .hop_bias = hop_bias, .viewer_error = 20ms}));
  };
  EXPECT_TRUE(measure(28800us, 50ms).fits_window(33ms));
  EXPECT_TRUE(measure(28800us, 50ms).is_verified);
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

TEST(CaptureTimingTest, WithoutReferencesBothAsymmetryMarginsCount) {
  const CaptureTiming first = make_timing({.source_error = std::nullopt});
  const CaptureSpread spread = measure_spread(first, make_timing({.site = 3, .time = 10ms}));
  EXPECT_EQ(spread.bound, 33ms);
  EXPECT_FALSE(spread.is_verified);
}

}  // namespace
}  // namespace viewcast
