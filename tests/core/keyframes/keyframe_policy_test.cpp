#include "core/keyframes/keyframe_policy.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

KeyframeDemand make_demand(float weight, bool is_optional, Duration wait_time = {}) {
  KeyframeDemand demand(67ms);
  demand.add_waiter(weight, is_optional, wait_time);
  return demand;
}

TEST(KeyframePolicyTest, TopRankRequestsAnUpperLayersKeyFrameUnlessThePeriodicOneIsNear) {
  EXPECT_TRUE(make_demand(0.75, true).is_request_due(1, 1s));
  EXPECT_FALSE(make_demand(0.75, true).is_request_due(1, 67ms));
}

TEST(KeyframePolicyTest, LowRankWaitsForAnUpperLayerOnlyWhileCapacityHasAPrice) {
  EXPECT_FALSE(make_demand(0.1F, true, 1s).is_request_due(2, 900ms));
  EXPECT_TRUE(make_demand(0.1F, true).is_request_due(0, 900ms));
}

TEST(KeyframePolicyTest, NobodyWaitsForEverForACameraWithoutPeriodicKeyFrames) {
  EXPECT_FALSE(make_demand(0.1F, true, 500ms).is_request_due(2, std::nullopt));
  EXPECT_TRUE(make_demand(0.1F, true, 6s).is_request_due(2, std::nullopt));
}

TEST(KeyframePolicyTest, BlankIsBoundedAtAnyPrice) {
  EXPECT_TRUE(make_demand(1, false).is_request_due(1000, 1s));
  EXPECT_FALSE(make_demand(0.1F, false).is_request_due(1000, 1s));
  EXPECT_TRUE(make_demand(0.1F, false, 600ms).is_request_due(1000, 1s));
  EXPECT_EQ(make_demand(0.1F, false, 600ms).get_expected_loss(), make_demand(1, false, 600ms).get_expected_loss());
}

TEST(KeyframePolicyTest, AnOverdueWaiterThatKeepsLosingKeyFramesIgnoresTheirPriceButJustifiesLessLoss) {
  KeyframeDemand demand(67ms);
  demand.add_waiter(1, /*is_optional=*/false, kMaxKeyframeWaitTime, /*answer_count=*/4);
  EXPECT_TRUE(demand.is_request_due(1000, 1s));
  EXPECT_LT(demand.get_expected_loss(), make_demand(1, false, kMaxKeyframeWaitTime).get_expected_loss() / 4);
}

}  // namespace
}  // namespace viewcast
