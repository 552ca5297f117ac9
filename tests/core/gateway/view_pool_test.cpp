#include "core/gateway/view_pool.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr StreamId kFirst{SiteId{7}, 0};
constexpr StreamId kSecond{SiteId{7}, 1};

std::vector<ViewDemand> list_bids(const ViewPool& pool) {
  std::vector<ViewDemand> bids;
  pool.append_bids(bids);
  return bids;
}

TEST(ViewPoolTest, RemovingAViewRestoresTheWeightsAndLayerLimits) {
  ViewPool pool;
  const ViewDemand preview{.streams = {{kFirst, 0.5, 1}}};
  const ViewDemand full{.streams = {{kSecond, 1}, {kFirst, 1.0F / 3}}, .predicted = {{kFirst, 0.1}}};
  pool.add_view(preview, false);
  for (int count = 0; count < 1000; ++count) pool.add_view(full, false);
  const ViewDemand sum = list_bids(pool).at(0);
  EXPECT_EQ(sum.streams.at(0).stream, kSecond);
  EXPECT_EQ(sum.streams.at(0).weight, 1000);
  EXPECT_EQ(sum.streams.at(1).layer_limit, kMaxLayerCount);

  for (int count = 0; count < 1000; ++count) pool.remove_view(full, false);
  const ViewDemand rest = list_bids(pool).at(0);
  ASSERT_EQ(rest.streams.size(), 1);
  EXPECT_EQ(rest.streams[0].weight, 0.5);
  EXPECT_EQ(rest.streams[0].layer_limit, 1);
  EXPECT_TRUE(rest.predicted.empty());
  pool.remove_view(preview, false);
  EXPECT_TRUE(list_bids(pool).empty());
}

TEST(ViewPoolTest, AShorterDeadlineAndGuestsHaveBidsOfTheirOwn) {
  ViewPool pool;
  pool.add_view({.streams = {{kFirst, 1}}}, false);
  pool.add_view({.streams = {{kFirst, 1}}, .deadline = 100ms}, false);
  for (int count = 0; count < 100; ++count) pool.add_view({.streams = {{kFirst, 1}, {kSecond, 0.5}}}, true);
  const std::vector<ViewDemand> bids = list_bids(pool);
  ASSERT_EQ(bids.size(), 3);
  EXPECT_EQ(bids[1].deadline, 100ms);
  EXPECT_NE(bids[0].viewer, bids[1].viewer);
  EXPECT_FLOAT_EQ(bids[2].streams.at(0).weight, 4);
  EXPECT_FLOAT_EQ(bids[2].streams.at(1).weight, 2);
}

}  // namespace
}  // namespace viewcast
