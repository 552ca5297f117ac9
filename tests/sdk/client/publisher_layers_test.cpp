#include "sdk/client/publisher_layers.h"

#include <gtest/gtest.h>

#include <array>

namespace viewcast {
namespace {

constexpr std::array<viewcast_layer, 2> kKeyframes{{{.is_keyframe = true}, {.is_keyframe = true}}};
constexpr std::array<viewcast_layer, 2> kInterCoded{{{.is_keyframe = true}, {.is_keyframe = false}}};

TEST(PublisherLayersTest, RequestsAKeyFrameOnlyOfTheLayerThatNeedsOne) {
  PublisherLayers layers(2);
  layers.record_sent_frame(1, kKeyframes);
  layers.record_sent_frame(2, std::array<viewcast_layer, 2>{});
  layers.record_request({.track = {.layer = 1}, .is_optional = true});
  layers.record_request({.track = {.layer = 200}});
  EXPECT_FALSE(layers.take_request(0));
  EXPECT_TRUE(layers.take_request(1));
  EXPECT_FALSE(layers.take_request(200));
}

TEST(PublisherLayersTest, KeysAllLayersOfOneFrameForAViewerThatNeedsThemAll) {
  PublisherLayers layers(2);
  layers.record_sent_frame(1, kKeyframes);
  layers.record_request({.track = {.layer = 1}, .is_optional = false});
  layers.record_sent_frame(2, std::array<viewcast_layer, 2>{{{.is_keyframe = false}, {.is_keyframe = true}}});
  EXPECT_TRUE(layers.take_request(0));
  EXPECT_TRUE(layers.take_request(1));
  EXPECT_FALSE(layers.take_request(1));
}

TEST(PublisherLayersTest, JointAndSingleRequestsShareTheLimitOfEachLayer) {
  constexpr int kFrameCount = 240;
  PublisherLayers layers(2);
  std::array<int, 2> request_counts{};
  int joint_count = 0;
  for (uint32_t number = 0; number < kFrameCount; ++number) {
    layers.record_request({.track = {.layer = 0}});
    if (number % 12 == 3) layers.record_request({.track = {.layer = 1}, .is_optional = false});
    if (number % 12 == 9) layers.record_request({.track = {.layer = 1}, .is_optional = true});
    const std::array<viewcast_layer, 2> frame{
        {{.is_keyframe = layers.take_request(0)}, {.is_keyframe = layers.take_request(1)}}};
    for (size_t index = 0; index < frame.size(); ++index) request_counts.at(index) += frame.at(index).is_keyframe;
    joint_count += frame[0].is_keyframe && frame[1].is_keyframe;
    layers.record_sent_frame(number, frame);
  }
  for (const int count : request_counts)
    EXPECT_LE(count, KeyframeLimiter::kMaxBurstCount + (kFrameCount / KeyframeLimiter::kRefillFrameCount));
  EXPECT_GE(joint_count, kFrameCount / 12);
}

TEST(PublisherLayersTest, AnOmittedLayerWithoutCreditDoesNotBlockAJointRequest) {
  PublisherLayers layers(3);
  uint32_t number = 0;
  for (int index = 0; index < 10; ++index) {
    layers.record_request({.track = {.layer = 1}, .is_optional = false});
    EXPECT_TRUE(layers.take_request(0));
    EXPECT_TRUE(layers.take_request(1));
    layers.record_sent_frame(++number, kKeyframes);
    for (int count = 0; count < KeyframeLimiter::kRefillFrameCount; ++count)
      layers.record_sent_frame(++number, kInterCoded);
  }
}

TEST(PublisherLayersTest, StopsSkippingAndRequestsAKeyFrameWhenAFrameDependsOnASkippedOne) {
  PublisherLayers layers(2);
  EXPECT_FALSE(layers.try_skip_frame(kKeyframes));
  layers.record_sent_frame(1, kKeyframes);
  EXPECT_TRUE(layers.try_skip_frame(kKeyframes));
  EXPECT_FALSE(layers.depends_on_skipped_frame(kKeyframes));
  EXPECT_TRUE(layers.depends_on_skipped_frame(kInterCoded));
  layers.record_sent_frame(3, kInterCoded);
  EXPECT_TRUE(layers.take_request(1));
  EXPECT_FALSE(layers.try_skip_frame(kKeyframes));
}

}  // namespace
}  // namespace viewcast
