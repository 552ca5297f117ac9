#include "tools/capture/frame_sampler.h"

#include <gmock/gmock.h>

namespace viewcast::capture {
namespace {

DepthFrame make_frame(int64_t index, float focal_length = 500, int width = 640) {
  const Lens lens{width, 480, {focal_length, focal_length}, {320, 240}};
  return {.sensor = {.depth = lens, .color = lens}, .colors = {1, 2, 3}, .capture_time_us = index * 40'000};
}

TEST(FrameSamplerTest, SpreadsItsFramesAlthoughTheirIntrinsicsVary) {
  FrameSampler sampler(200ms, 0);
  for (int index = 0; index < 200; ++index) {
    EXPECT_EQ(sampler.is_full(), index >= 30);
    EXPECT_EQ(sampler.is_complete(), index > 29 * 5);
    sampler.add_frame(make_frame(index, static_cast<float>(500 + (index % 7))));
  }
  for (int64_t index = 0; const DepthFrame& frame : sampler.take_frames()) {
    EXPECT_EQ(frame.capture_time_us, index++ * 200'000);
    EXPECT_TRUE(frame.sensor == make_frame(0).sensor);
  }
}

TEST(FrameSamplerTest, AnotherModeStartsTheSampleAgain) {
  for (const DepthFrame& other_frame : {make_frame(0, 600), make_frame(0, 500, 848)}) {
    FrameSampler sampler(0s, 1);
    sampler.add_frame(other_frame);
    sampler.add_frame(make_frame(1));
    sampler.add_frame(make_frame(2));
    const std::vector<DepthFrame> frames = sampler.take_frames();
    ASSERT_EQ(frames.size(), 2U);
    EXPECT_TRUE(frames[0].sensor == make_frame(0).sensor);
    EXPECT_FALSE(frames[0].colors.empty());
    EXPECT_TRUE(frames[1].colors.empty());
  }
}

}  // namespace
}  // namespace viewcast::capture
