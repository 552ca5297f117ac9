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

}  // namespace
}  // namespace viewcast::recording
