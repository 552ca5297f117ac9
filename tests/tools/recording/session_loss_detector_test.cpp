#include "tools/recording/session_loss_detector.h"

#include <gtest/gtest.h>

namespace viewcast::recording {
namespace {

TEST(SessionLossDetectorTest, APublicationIsLostIfNoSessionFollowsWithinTheDeadline) {
  SessionLossDetector detector;
  detector.record_publication(TimePoint(1s), false);
  detector.record_publication(TimePoint(1200ms), false);
  detector.record_state(TimePoint(1300ms), false);
  detector.record_state(TimePoint(1400ms), true);
  EXPECT_TRUE(detector.has_loss());
}

TEST(SessionLossDetectorTest, AShortInterruptionAndAnIdleOneLoseNothing) {
  SessionLossDetector detector;
  detector.record_publication(TimePoint(1s), false);
  detector.record_publication(TimePoint(1100ms), true);
  detector.record_state(TimePoint(2s), false);
  detector.record_state(TimePoint(9s), false);
  EXPECT_FALSE(detector.has_loss());
}

// Publishes once a period for 2 s. The gateway is silent for silence_duration from 1 s on, and keeps its session.
bool detect_silent_loss(Duration silence_duration, Duration deadline, Duration period = 100ms) {
  SessionLossDetector detector;
  for (Duration time = 0s; time < 2s; time += period) {
    detector.record_publication(TimePoint(time), true);
    const bool is_silent = time > 1s && time < 1s + silence_duration;
    detector.record_silence(TimePoint(time), {.duration = is_silent ? time - 1s : 50ms, .deadline = deadline});
  }
  return detector.has_loss();
}

TEST(SessionLossDetectorTest, APublicationIsLostIfTheGatewayIsSilentUntilItsDeadline) {
  EXPECT_TRUE(detect_silent_loss(600ms, 300ms));
  EXPECT_FALSE(detect_silent_loss(300ms, 300ms));
  EXPECT_FALSE(detect_silent_loss(600ms, 1s));
}

TEST(SessionLossDetectorTest, APublicationIsLostIfTheGatewayIsTooDistantForTheDeadline) {
  for (const auto& [arrival_age, has_loss] : {std::pair(290ms, false), {310ms, true}}) {
    SessionLossDetector detector;
    detector.record_publication(TimePoint(1s), true);
    detector.record_silence(TimePoint(1s), {.deadline = 300ms, .arrival_age = arrival_age});
    EXPECT_EQ(detector.has_loss(), has_loss);
  }
}

// A known issue: expect true once it is fixed. The publication at 1.1 s expires 90 ms before the silence ends.
TEST(SessionLossDetectorTest, ExpectedFailureMissesASilenceThatEndsBetweenTwoPolls) {
  ASSERT_TRUE(detect_silent_loss(490ms, 300ms, 20ms));
  EXPECT_FALSE(detect_silent_loss(490ms, 300ms, 100ms));
}

// A known issue: expect true once it is fixed.
TEST(SessionLossDetectorTest, ExpectedFailureMissesASilenceAtThreeFramesPerSecond) {
  ASSERT_TRUE(detect_silent_loss(950ms, 300ms, 200ms));
  EXPECT_FALSE(detect_silent_loss(950ms, 300ms, 320ms));
}

TEST(SessionLossDetectorTest, ASuspendedProcessMayNotHaveReadTheAnswer) {
  SessionLossDetector detector;
  detector.record_publication(TimePoint(1s), true);
  detector.record_silence(TimePoint(1s), {.duration = 50ms});
  detector.record_silence(TimePoint(2s), {.duration = 1050ms});
  EXPECT_TRUE(detector.is_undecided());
  detector.record_silence(TimePoint(2020ms), {.duration = 19ms});
  EXPECT_FALSE(detector.is_undecided());
  EXPECT_FALSE(detector.has_loss());
}

}  // namespace
}  // namespace viewcast::recording
