#include "sdk/client/unacknowledged_frames.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(UnacknowledgedFramesTest, OneMissingLayerLeavesItsFrameUnacknowledgedUntilAnotherGatewayHasIt) {
  constexpr uint32_t kMissingNumber = 5;
  UnacknowledgedFrames frames;
  FrameReceipt receipt;
  for (uint32_t number = UINT32_MAX - 100; number != 100; ++number) {
    frames.add_frame(number, 2);
    receipt.add_frame(0, number);
    if (number != kMissingNumber) receipt.add_frame(1, number);
  }
  EXPECT_EQ(receipt.ranges.size(), 3);
  frames.apply_receipt(receipt);
  EXPECT_EQ(frames.get_frame_count(), 1);

  FrameReceipt successor_receipt;
  successor_receipt.add_frame(1, kMissingNumber);
  frames.apply_receipt(successor_receipt);
  EXPECT_EQ(frames.get_frame_count(), 0);
}

TEST(UnacknowledgedFramesTest, TheLimitsAcknowledgeNoLostFrame) {
  constexpr uint32_t kLostCount = UnacknowledgedFrames::kMaxPendingCount + 10;
  UnacknowledgedFrames frames;
  for (uint32_t number = 0; number < kLostCount; ++number) frames.add_frame(number, 1);
  FrameReceipt receipt;
  for (uint32_t number = kLostCount; number < kLostCount + 100; ++number) {
    frames.add_frame(number, 1);
    if (number % 2 == 0) receipt.add_frame(0, number);
    frames.apply_receipt(receipt);
  }
  EXPECT_EQ(receipt.ranges.size(), FrameReceipt::kMaxRangeCount);
  EXPECT_EQ(frames.get_frame_count(), kLostCount + 50);
}

}  // namespace
}  // namespace viewcast
