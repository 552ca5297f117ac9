#include "tools/stream_io/burst_spacer.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

using testing::ElementsAre;

constexpr int kPeriodMs = 60;

class BurstSpacerTest : public testing::Test {
 protected:
  // The last timely frame arrives at 0 ms.
  BurstSpacerTest() {
    for (int index = -20; index <= 0; ++index) add_frames({index * kPeriodMs});
    capture_times_ms_.clear();
    release_times_ms_.clear();
  }

  // Returns after the release of all frames.
  void add_frames(const std::vector<int>& arrival_times_ms, EncodedFrame frame = {}) {
    for (const int time_ms : arrival_times_ms) {
      const TimePoint now(time_ms * 1ms);
      release_frames(std::min(now, spacer_.get_release_time()));
      frame.estimated_capture_time = now;
      spacer_.add_frame(now, frame);
      release_frames(now);
    }
    release_frames(spacer_.get_release_time());
  }

  void release_frames(TimePoint now) {
    for (const EncodedFrame& frame : spacer_.take_frames(now)) {
      capture_times_ms_.push_back(frame.estimated_capture_time.time_since_epoch() / 1ms);
      release_times_ms_.push_back(now.time_since_epoch() / 1ms);
    }
  }

  BurstSpacer spacer_;
  std::vector<int64_t> capture_times_ms_;
  std::vector<int64_t> release_times_ms_;
};

TEST_F(BurstSpacerTest, DatesALateFrameOnePeriodBeforeItsSuccessor) {
  add_frames({105, 120, 180});
  EXPECT_THAT(capture_times_ms_, ElementsAre(60, 120, 180));
  EXPECT_THAT(release_times_ms_, ElementsAre(120, 120, 180));
}

TEST_F(BurstSpacerTest, SpacesTheFramesOfAnEncoderThatCatchesUp) {
  add_frames({200, 210, 220, 240, 300});
  EXPECT_THAT(capture_times_ms_, ElementsAre(60, 120, 180, 240, 300));
}

TEST_F(BurstSpacerTest, FramesBehindALongStallKeepTheirAge) {
  add_frames(std::vector(20, 20 * kPeriodMs));
  for (int index = 0; index < 20; ++index) EXPECT_EQ(capture_times_ms_.at(index), (index + 1) * kPeriodMs);
}

TEST_F(BurstSpacerTest, KeepsTheTimeOfAFrameAfterASkippedExposureOrAPause) {
  add_frames({120, 180, 1005, 1065});
  EXPECT_THAT(capture_times_ms_, ElementsAre(120, 180, 1005, 1065));
  EXPECT_THAT(release_times_ms_, ElementsAre(150, 180, 1035, 1065));
}

TEST_F(BurstSpacerTest, HoldsNoFrameThatIsUpToHalfAPeriodLate) {
  add_frames({90, 120, 185});
  EXPECT_THAT(capture_times_ms_, ElementsAre(90, 120, 185));
  EXPECT_EQ(release_times_ms_, capture_times_ms_);
}

TEST_F(BurstSpacerTest, HoldsNoFrameWithATimestampOrAStatedTime) {
  add_frames({105, 120}, {.timestamp = 1s});
  add_frames({225, 240}, {.capture_time = TimePoint(1s)});
  EXPECT_THAT(capture_times_ms_, ElementsAre(105, 120, 225, 240));
  EXPECT_EQ(release_times_ms_, capture_times_ms_);
}

TEST_F(BurstSpacerTest, LimitsTheHoldOfASourceThatResumesAtAHigherRate) {
  add_frames({5000, 5025, 5050, 5075, 5100});
  EXPECT_THAT(release_times_ms_, ElementsAre(5080, 5080, 5080, 5080, 5100));
}

TEST_F(BurstSpacerTest, StopsHoldingTheFramesOfASourceThatOnlySkipsExposures) {
  std::vector<int> held_indexes;
  for (int index = 2; index < 100; ++index) {
    if (index % 20 == 1) continue;
    add_frames({index * kPeriodMs});
    if (release_times_ms_.back() > capture_times_ms_.back()) held_indexes.push_back(index);
  }
  EXPECT_THAT(held_indexes, ElementsAre(2, 22));
}

TEST_F(BurstSpacerTest, HoldsNoFrameThatWouldMissItsDeadline) {
  spacer_.set_deadline(30ms);
  add_frames({120, 180});
  spacer_.set_deadline(50ms);
  add_frames({300});
  EXPECT_THAT(release_times_ms_, ElementsAre(120, 180, 330));
}

TEST_F(BurstSpacerTest, ResumesHoldingAfterABurst) {
  for (int index = 1; index <= 60; ++index) {
    if (index % 15 != 1) add_frames({index * kPeriodMs});
  }
  capture_times_ms_.clear();
  add_frames({3705, 3720, 3780, 3885, 3900});
  EXPECT_THAT(capture_times_ms_, ElementsAre(3705, 3720, 3780, 3840, 3900));
}

TEST_F(BurstSpacerTest, SpacesFramesThatArriveInPairs) {
  for (int index = 2; index <= 40; index += 2) add_frames({index * kPeriodMs, index * kPeriodMs});
  for (int index = 0; index < 40; ++index) EXPECT_EQ(capture_times_ms_.at(index), (index + 1) * kPeriodMs);
}

}  // namespace
}  // namespace viewcast
