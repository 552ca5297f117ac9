#include "tools/recording/stream_opening.h"

#include <gmock/gmock.h>

namespace viewcast::recording {
namespace {

using testing::ElementsAre;

class StreamOpeningTest : public testing::Test {
 protected:
  static constexpr uint64_t kPeriodNs = 100'000'000;

  // Layer 0 is intra-coded, and layer 1 has a key frame only at first_index.
  void add_frames(uint8_t first_index, uint8_t last_index) {
    for (index_ = first_index; index_ <= last_index; ++index_) {
      opening_.add_frame({.instant_time_ns = index_ * kPeriodNs,
                          .is_keyframe = true,
                          .upper_layers = {{index_ == first_index, ByteSpan(&index_, 1)}}});
    }
  }

  ByteVector request_keyframe(size_t layer_index) {
    opening_.record_request(layer_index);
    ByteVector indices;
    for (const RecordedFrame& frame : opening_.take_repeated_frames(index_ * kPeriodNs))
      indices.push_back(frame.upper_layers[0].payload[0]);
    return indices;
  }

  StreamOpening opening_{0};
  uint8_t index_ = 0;
};

TEST_F(StreamOpeningTest, RepeatsTheFirstFramesOfALateStreamUpToThreeTimes) {
  add_frames(30, 32);
  EXPECT_TRUE(opening_.take_repeated_frames(33 * kPeriodNs).empty());
  EXPECT_THAT(request_keyframe(0), ElementsAre());
  for (int count = 0; count < 3; ++count) EXPECT_THAT(request_keyframe(1), ElementsAre(30, 31, 32));
  EXPECT_THAT(request_keyframe(1), ElementsAre());
}

TEST_F(StreamOpeningTest, IgnoresRequestsAtTheStartOfTheTakeAndLongAfterAGap) {
  add_frames(0, 2);
  EXPECT_THAT(request_keyframe(1), ElementsAre());
  add_frames(30, 40);
  EXPECT_THAT(request_keyframe(1), ElementsAre());
  add_frames(60, 61);
  EXPECT_THAT(request_keyframe(1), ElementsAre(60, 61));
}

TEST_F(StreamOpeningTest, RepeatsTheFirstFramesAfterAGapOfUnderOneSecond) {
  add_frames(0, 30);
  add_frames(35, 36);
  EXPECT_THAT(request_keyframe(1), ElementsAre(35, 36));
}

TEST_F(StreamOpeningTest, DoesNotRepeatAnUpperLayerThatContinuesItsChainAfterAGap) {
  add_frames(0, 30);
  for (index_ = 50; index_ < 53; ++index_) {
    opening_.add_frame(
        {.instant_time_ns = index_ * kPeriodNs, .is_keyframe = true, .upper_layers = {{false, ByteSpan(&index_, 1)}}});
  }
  EXPECT_THAT(request_keyframe(1), ElementsAre());
}

}  // namespace
}  // namespace viewcast::recording
