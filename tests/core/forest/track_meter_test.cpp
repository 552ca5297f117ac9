#include "core/forest/track_meter.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace viewcast {
namespace {

constexpr Duration kPeriod = 50ms;

class TrackMeterTest : public ::testing::Test {
 protected:
  void record_frame(double size, bool is_keyframe = true, Duration interval = kPeriod) {
    frame_ = {.frame_number = frame_.frame_number + 1,
              .capture_time = frame_.capture_time + interval,
              .size = static_cast<uint32_t>(size),
              .is_keyframe = is_keyframe};
    meter_.record_frame(frame_, 40ms, kPeriod);
  }
  // Each interval is a key frame of 30,000 bytes, then frames of 10,000.
  void record_intervals(int interval_count, int frame_count) {
    for (int index = 0; index < interval_count * frame_count; ++index) {
      record_frame(index % frame_count == 0 ? 30'000 : 10'000, index % frame_count == 0);
    }
  }
  [[nodiscard]] double get_mean_size() const { return meter_.get_descriptor().rate.get_byte_count(kPeriod); }

  TrackMeter meter_;
  FrameInfo frame_;
};

TEST_F(TrackMeterTest, NeitherAPauseNorAStepInPhaseChangesThePeriod) {
  record_intervals(1, 30);
  for (const Duration interval : {2000ms, 50ms, 50ms, 1ms, 30ms, 50ms, 50ms}) {
    record_frame(10'000, false, interval);
    EXPECT_NEAR(to_seconds(meter_.get_descriptor().period), 0.05, 0.001);
  }
}

TEST_F(TrackMeterTest, NoiseRarelyChangesTheDescriptorAndAStepDoesWithinTwoFrames) {
  Random random(1);
  for (const double size : {100'000, 8'000'000, 100'000, 30'000}) {
    int change_count = 0;
    for (int index = 0; index < 300; ++index) {
      const TrackDescriptor previous = meter_.get_descriptor();
      record_frame(size * random.draw_uniform(0.9, 1.1));
      change_count += meter_.get_descriptor() == previous || index < 20 ? 0 : 1;
      EXPECT_TRUE(index == 0 || std::abs(get_mean_size() - size) < size * 0.1) << size << " " << index;
    }
    EXPECT_LE(change_count, 4) << size;
    EXPECT_FALSE(meter_.get_descriptor().is_inter_coded);
  }
}

TEST_F(TrackMeterTest, AStepWithinTheNoiseOfSingleFramesIsFollowedWithinASecond) {
  Random random(1);
  for (int index = 0; index < 300; ++index) record_frame(100'000 * random.draw_uniform(0.85, 1.15));
  for (int index = 0; index < 20; ++index) record_frame(78'000 * random.draw_uniform(0.85, 1.15));
  EXPECT_NEAR(get_mean_size(), 78'000, 5'000);
}

TEST_F(TrackMeterTest, ThePeriodIsTheCamerasOwn) {
  for (const Duration period : {25ms, 1000ms}) {
    meter_ = {};
    for (int index = 0; index < 2; ++index) record_frame(10'000, true, period);
    EXPECT_EQ(meter_.get_descriptor().period, period);
    EXPECT_NEAR(meter_.get_descriptor().rate.get_byte_count(period), 10'000, 200);
  }
}

TEST_F(TrackMeterTest, AMissedExposureDoesNotChangeThePeriod) {
  for (const int period_count : {1, 2, 1, 1, 1}) {
    record_frame(10'000, true, kPeriod * period_count);
    EXPECT_EQ(meter_.get_descriptor().period, kPeriod);
  }
}

TEST_F(TrackMeterTest, PeriodicKeyFramesDoNotMoveTheRate) {
  record_intervals(15, 20);
  const TrackDescriptor descriptor = meter_.get_descriptor();
  EXPECT_NEAR(get_mean_size(), 11'000, 280);
  EXPECT_NEAR(descriptor.burst_size, 30'000, 100);
  EXPECT_TRUE(descriptor.is_inter_coded);
  record_intervals(1, 1);
  EXPECT_EQ(meter_.get_descriptor(), descriptor);
}

TEST_F(TrackMeterTest, ABurstOfKeyFramesLeavesTheRateAndFrequentOnesRaiseIt) {
  record_intervals(15, 20);
  const double size = get_mean_size();
  record_intervals(5, 3);
  EXPECT_EQ(get_mean_size(), size);
  record_intervals(150, 4);
  EXPECT_NEAR(get_mean_size(), 15'000, 400);
}

TEST_F(TrackMeterTest, ATrackThatStartsBetweenKeyFramesHasTheSizeOfItsFrames) {
  for (int index = 0; index < 3; ++index) record_frame(10'000, false);
  EXPECT_NEAR(get_mean_size(), 10'000, 10);
  EXPECT_TRUE(meter_.get_descriptor().is_inter_coded);
}

TEST_F(TrackMeterTest, AStepAfterAKeyFrameKeepsTheRatioOfKeyFrames) {
  record_intervals(3, 10);
  record_frame(30'000);
  for (int index = 0; index < 5; ++index) record_frame(2'000, false);
  record_frame(6'000);
  for (int index = 0; index < 5; ++index) record_frame(2'000, false);
  for (int index = 0; index < 5; ++index) record_frame(10'000, false);
  EXPECT_NEAR(meter_.get_descriptor().burst_size, 30'000, 1'000);
}

TEST_F(TrackMeterTest, ACappedKeyFrameCountsAlsoIfTheRateChangesAfterIt) {
  record_intervals(3, 10);
  record_frame(8'000);
  for (int index = 0; index < 5; ++index) record_frame(6'000, false);
  EXPECT_NEAR(meter_.get_descriptor().burst_size, 8'000, 500);
}

TEST_F(TrackMeterTest, TheFirstLargeFrameOfEitherKindShowsTheGrowth) {
  record_intervals(3, 10);
  EXPECT_EQ(meter_.estimate_frame_size({.size = 10'500, .is_keyframe = false}).growth_factor, 1);
  EXPECT_EQ(meter_.estimate_frame_size({.size = 30'000, .is_keyframe = true}).growth_factor, 1);
  EXPECT_NEAR(meter_.estimate_frame_size({.size = 40'000, .is_keyframe = false}).growth_factor, 4, 0.1);
  EXPECT_NEAR(meter_.estimate_frame_size({.size = 120'000, .is_keyframe = true}).growth_factor, 4, 0.1);
}

}  // namespace
}  // namespace viewcast
