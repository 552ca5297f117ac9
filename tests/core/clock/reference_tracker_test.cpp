#include "core/clock/reference_tracker.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// A source with a bound of 2 ms, on an oscillator that is 300 ppm slow.
class ReferenceTrackerTest : public testing::Test {
 protected:
  [[nodiscard]] Duration get_true_offset() const {
    return 1'800'000'000s + (now_.time_since_epoch() * 300 / 1'000'000);
  }
  [[nodiscard]] TimeReference get_reference() const { return tracker_.get_reference(now_); }
  [[nodiscard]] bool is_true(const TimeReference& reference) const {
    return std::chrono::abs(reference.offset - get_true_offset()) <= reference.error;
  }

  void run_tracker(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kReferenceReadingInterval;
      if (source_error_)
        tracker_.record_reading({now_, now_.time_since_epoch() + get_true_offset() + *source_error_, source_bound_});
      tracker_.update_trust(
          now_,
          [&](const TimeReference& reference) { return is_true(reference) ? verdict_if_true_ : verdict_if_false_; },
          evidence_);
    }
  }

  void record_sibling(const TimeReference& reference) {
    const ReferenceModel source{.time = reference.time, .offset = reference.offset, .error = reference.error};
    tracker_.record_sibling(1, {.source = source, .reading_time = reference.time}, true);
  }

  ReferenceTracker tracker_;
  TimePoint now_{1000s};
  std::optional<Duration> source_error_ = 1ms;
  Duration source_bound_ = 2ms;
  ReferenceVerdict verdict_if_true_ = ReferenceVerdict::kUndecided;
  ReferenceVerdict verdict_if_false_ = ReferenceVerdict::kUndecided;
  StepEvidence evidence_;
};

TEST_F(ReferenceTrackerTest, JumpWithinTheBoundChangesNeitherStateNorSkew) {
  run_tracker(10s);
  source_error_ = -2ms;
  for (int index = 0; index < 40; ++index) {
    run_tracker(kReferenceReadingInterval);
    ASSERT_EQ(get_reference().state, ReferenceState::kTracking);
    ASSERT_NEAR(get_reference().skew, 300e-6, 1e-6);
  }
}

TEST_F(ReferenceTrackerTest, StepBeyondACoarseBoundIsCoveredThoughTheReadingsOverlap) {
  source_bound_ = 12ms;
  source_error_ = 0ms;
  run_tracker(10s);
  source_error_ = 15ms;
  run_tracker(60s);
  EXPECT_TRUE(is_true(get_reference()));
  source_error_ = 0ms;
  run_tracker(1s);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

TEST_F(ReferenceTrackerTest, RestoredSkewOutlastsASiblingsReportWithoutOne) {
  run_tracker(10s);
  source_error_.reset();
  const ReferenceSnapshot snapshot = tracker_.get_snapshot().value_or(ReferenceSnapshot{});
  tracker_ = {};
  tracker_.restore_snapshot(snapshot);
  run_tracker(5s);
  record_sibling(get_reference());
  run_tracker(60s);
  EXPECT_LT(get_reference().error, 4ms);
  EXPECT_TRUE(is_true(get_reference()));
}

TEST_F(ReferenceTrackerTest, HoldsOverUntilARestartedSourceHasConverged) {
  run_tracker(10s);
  source_bound_ = 1s;
  run_tracker(60s);
  EXPECT_EQ(get_reference().state, ReferenceState::kHoldover);
  EXPECT_LT(get_reference().error, 4ms);
  EXPECT_TRUE(is_true(get_reference()));
  source_bound_ = 4ms;
  run_tracker(1s);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

TEST_F(ReferenceTrackerTest, HoldoverCoversTheFrequencyErrorThatTheSourceStates) {
  for (int index = 0; index < 40; ++index) {
    source_error_ = index * 100us;
    source_bound_ += 100us;
    run_tracker(kReferenceReadingInterval);
  }
  source_error_.reset();
  run_tracker(60s);
  EXPECT_TRUE(is_true(get_reference()));
}

TEST_F(ReferenceTrackerTest, HoldoverOfASourceThatHasNotConvergedStaysValid) {
  for (source_bound_ = 250ms; source_bound_ < 16s; source_bound_ += 250ms) run_tracker(kReferenceReadingInterval);
  source_error_.reset();
  run_tracker(9min);
  EXPECT_LT(get_reference().error, 17s);
}

TEST_F(ReferenceTrackerTest, InheritsAFinerReferenceOfASibling) {
  source_bound_ = 1s;
  run_tracker(kReferenceReadingInterval);
  record_sibling({.state = ReferenceState::kHoldover, .time = now_, .offset = get_true_offset(), .error = 3ms});
  run_tracker(5s);
  EXPECT_LE(get_reference().error, 8ms);
  EXPECT_TRUE(is_true(get_reference()));
}

TEST_F(ReferenceTrackerTest, StepIsBridgedUntilTheSourceReturns) {
  run_tracker(10s);
  source_error_ = 8ms;
  run_tracker(5min);
  EXPECT_EQ(get_reference().state, ReferenceState::kStepped);
  EXPECT_TRUE(is_true(get_reference()));
  source_error_ = 0ms;
  run_tracker(1s);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

TEST_F(ReferenceTrackerTest, StepInTwoJumpsIsCoveredLikeOneJump) {
  source_bound_ = 5ms;
  source_error_ = 0ms;
  run_tracker(10s);
  source_error_ = -150ms;
  run_tracker(4s);
  source_error_ = -9ms;
  run_tracker(10s);
  EXPECT_TRUE(is_true(get_reference()));
  source_error_ = 0ms;
  run_tracker(1s);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

TEST_F(ReferenceTrackerTest, StepThatThePacketsPreferIsCoveredAtOnceAndAcceptedAfterTheHoldover) {
  verdict_if_true_ = ReferenceVerdict::kConfirmed;
  evidence_.is_later_nearer = true;
  source_error_ = 30ms;
  run_tracker(10s);
  source_error_ = 0ms;
  run_tracker(kReferenceReadingInterval);
  EXPECT_TRUE(is_true(get_reference()));
  run_tracker(ReferenceTracker::kMaxHoldoverTime);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
  EXPECT_TRUE(is_true(get_reference()));
}

TEST_F(ReferenceTrackerTest, WrongStepThatAnAsymmetricRouteConfirmsIsOnlyCovered) {
  verdict_if_false_ = ReferenceVerdict::kConfirmed;
  run_tracker(10s);
  source_error_ = 30ms;
  run_tracker(1min);
  EXPECT_TRUE(is_true(get_reference()));
}

TEST_F(ReferenceTrackerTest, StepFromARefutedTimeIsACorrection) {
  source_error_ = 300ms;
  run_tracker(10s);
  source_error_ = 0ms;
  verdict_if_false_ = ReferenceVerdict::kRefuted;
  run_tracker(2s);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

TEST_F(ReferenceTrackerTest, UnconfirmedStepIsNeverAccepted) {
  verdict_if_true_ = ReferenceVerdict::kConfirmed;
  run_tracker(10s);
  for (const Duration step : {9ms, 60ms}) {
    source_error_ = step;
    run_tracker(2h);
    EXPECT_TRUE(is_true(get_reference()));
    EXPECT_LE(get_reference().error, source_bound_ + (step / 2));
    source_error_ = 1ms;
    run_tracker(10s);
    EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
  }
}

TEST_F(ReferenceTrackerTest, TwoReadingsGiveNoSkew) {
  for (const Duration error : {1500us, -1500us}) {
    source_error_ = error;
    run_tracker(kReferenceReadingInterval);
  }
  source_error_.reset();
  run_tracker(10s);
  EXPECT_TRUE(is_true(get_reference()));
}

TEST_F(ReferenceTrackerTest, SourceThatMovesFasterThanAnOscillatorGivesNoSkew) {
  source_bound_ = 16ms;
  for (source_error_ = -15ms; source_error_ < 15ms; *source_error_ += 1ms) run_tracker(kReferenceReadingInterval);
  source_error_.reset();
  run_tracker(5s);
  EXPECT_TRUE(is_true(get_reference()));
}

// As chronyd after a change of its routes.
TEST_F(ReferenceTrackerTest, HoldoverAfterASlewOfTheSourceIsTrue) {
  source_bound_ = 6ms;
  source_error_ = 0ms;
  run_tracker(20s);
  for (; source_error_ < 5ms; *source_error_ += 125us) {
    run_tracker(kReferenceReadingInterval);
    const TimePoint end_time = now_ + 60s;
    const TimeReference holdover = tracker_.get_reference(end_time);
    EXPECT_LE(std::chrono::abs(holdover.offset - (get_true_offset() + 18ms)), holdover.error);
  }
}

TEST_F(ReferenceTrackerTest, SourceThatMovesWhileItIsCoarseHasNotStepped) {
  source_bound_ = 9ms;
  source_error_ = -8ms;
  run_tracker(10s);
  source_bound_ = 25ms;
  for (; source_error_ < 8ms; *source_error_ += 1ms) run_tracker(kReferenceReadingInterval);
  source_bound_ = 9ms;
  run_tracker(1s);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

TEST_F(ReferenceTrackerTest, CoarseSteppedSiblingGivesNothingToAGatewayWithoutReadings) {
  record_sibling({.state = ReferenceState::kStepped, .time = now_, .offset = get_true_offset() + 1s, .error = 30ms});
  run_tracker(1s);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

TEST_F(ReferenceTrackerTest, SilentSourceIsHeldOverWithAGrowingErrorAndThenDropped) {
  run_tracker(10s);
  source_error_.reset();
  run_tracker(100s);
  EXPECT_EQ(get_reference().state, ReferenceState::kHoldover);
  EXPECT_NEAR(to_milliseconds(get_reference().error), 3.5, 0.1);
  EXPECT_TRUE(is_true(get_reference()));
  run_tracker(ReferenceTracker::kMaxHoldoverTime);
  EXPECT_EQ(get_reference().state, ReferenceState::kNone);
}

TEST_F(ReferenceTrackerTest, InvalidationOutlastsTheConflict) {
  verdict_if_false_ = ReferenceVerdict::kRefuted;
  source_error_ = 100ms;
  run_tracker(3s);
  verdict_if_false_ = ReferenceVerdict::kUndecided;
  run_tracker(ReferenceTracker::kInvalidationTime - 1s);
  EXPECT_EQ(get_reference().state, ReferenceState::kContradicted);
  source_error_ = 0ms;
  run_tracker(2s);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

}  // namespace
}  // namespace viewcast
