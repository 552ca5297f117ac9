#include <gmock/gmock.h>

#include "core/base/error.h"
#include "tools/capture/frame_encoder.h"
#include "tools/capture/live_source.h"
#include "tools/capture/motion_log.h"

namespace viewcast::capture {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;
using testing::ThrowsMessage;

// The red value of each colour pixel is ten times its column.
DepthFrame make_frame(const Lens& color_lens) {
  DepthFrame frame{.sensor = {.depth = {4, 1, {10, 10}, {1.5F, 0}}, .color = color_lens},
                   .depths = {1000, 1000, 2000, 1000}};
  for (size_t pixel = 0; pixel < color_lens.get_pixel_count(); ++pixel)
    frame.colors.insert(frame.colors.end(), {static_cast<uint8_t>(pixel % color_lens.width * 10), 0, 0});
  return frame;
}

std::vector<int> list_red_values(const viewcast_rgbd_image& image, size_t count) {
  std::vector<int> values(count);
  for (size_t pixel = 0; pixel < count; ++pixel) values[pixel] = image.colors[3 * pixel];
  return values;
}

TEST(ColorRegistrationTest, FollowsTheParallaxAndRemovesDepthsWithoutAColor) {
  DepthFrame frame = make_frame({4, 1, {10, 10}, {1.5F, 0}});
  frame.sensor.depth_to_color_translation = {0.1F, 0, 0};
  ColorRegistration registration(frame.sensor, std::nullopt);
  const viewcast_rgbd_image image = registration.register_colors(frame, frame.depths.data());
  EXPECT_THAT(list_red_values(image, 3), ElementsAre(10, 20, 25));
  EXPECT_THAT(std::span(static_cast<const uint16_t*>(image.depths), 4), ElementsAre(1000, 1000, 2000, 0));
}

TEST(ColorRegistrationTest, RemovesDepthsThatADancerOrTheRoomHidesFromTheColorCamera) {
  const Lens lens{40, 1, {100, 100}, {19.5F, 0}};
  DepthFrame frame{
      .sensor = {lens, lens}, .depths = std::vector<uint16_t>(40, 5000), .colors = std::vector<uint8_t>(120)};
  std::fill_n(&frame.depths[10], 10, 1000);
  // The near pixels 10 to 19 shift by 10, and the far ones by 2. So the near ones hide the far pixels 20 to 27.
  frame.sensor.depth_to_color_translation = {0.1F, 0, 0};
  ColorRegistration registration(frame.sensor, std::nullopt);
  for (const uint16_t near_depth : {1000, 0}) {
    std::vector<uint16_t> foreground = frame.depths;
    std::fill_n(&foreground[10], 10, near_depth);
    const auto* depths = static_cast<const uint16_t*>(registration.register_colors(frame, foreground.data()).depths);
    EXPECT_TRUE(std::equal(depths, depths + 20, foreground.begin()));
    EXPECT_THAT(std::span(depths + 20, 8), testing::Each(0));
    EXPECT_THAT(std::span(depths + 29, 9), testing::Each(5000));
  }
}

TEST(ColorRegistrationTest, KeepsTheResolutionOfAFinerColorCamera) {
  const DepthFrame frame = make_frame({8, 2, {20, 20}, {3.5F, 0.5F}});
  ColorRegistration registration(frame.sensor, std::nullopt);
  EXPECT_EQ(registration.get_color_scale(), 2);
  EXPECT_THAT(list_red_values(registration.register_colors(frame, frame.depths.data()), 10),
              ElementsAre(0, 10, 20, 30, 40, 50, 60, 70, 0, 10));
}

TEST(CaptureTimeTest, AnArrivalTimeBecomesTheMiddleOfTheDeclaredDelays) {
  DepthFrame frame{.arrival_time_us = 90'000'000};
  resolve_capture_time({.min_capture_delay = 60ms, .max_capture_delay = 80ms}, 91'000'000, frame);
  EXPECT_EQ(frame.capture_time_us, 89'930'000);
  EXPECT_EQ(frame.capture_time_error_us, 10'000);
}

TEST(CaptureTimeTest, RefusesAMissingOrImpossibleTime) {
  const auto expect_error = [](DepthFrame frame, const char* text) {
    EXPECT_THAT([&] { resolve_capture_time({}, 90'000'000, frame); }, ThrowsMessage<InputError>(HasSubstr(text)));
  };
  expect_error({}, "neither capture_time_us nor arrival_time_us");
  expect_error({.capture_time_us = 90'000'001}, "CLOCK_MONOTONIC");
  expect_error({.capture_time_us = 90'000}, "CLOCK_MONOTONIC");
  expect_error({.arrival_time_us = 89'000'000}, "max_capture_delay_ms");
}

TEST(MotionLogTest, ReportsOnlyALastingChangeAndRepeatsItEachMinute) {
  constexpr CameraMotion kMoved{CameraMotion::Kind::kMoved, 0.024};
  MotionLog log;
  const auto record_motions = [&](const CameraMotion& motion, int count) {
    for (; count > 1; --count) EXPECT_EQ(log.record_motion(motion), std::nullopt);
    return log.record_motion(motion);
  };
  EXPECT_EQ(record_motions({CameraMotion::Kind::kUnrecognized}, 2), std::nullopt);
  EXPECT_EQ(record_motions({}, 100), std::nullopt);
  EXPECT_THAT(record_motions(kMoved, 3), Optional(HasSubstr("by 24 mm")));
  EXPECT_THAT(record_motions(kMoved, 57), Optional(HasSubstr("by 24 mm")));
  EXPECT_THAT(record_motions({}, 3), Optional(HasSubstr("matches its room again")));
}

}  // namespace
}  // namespace viewcast::capture
