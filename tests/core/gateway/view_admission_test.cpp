#include <gmock/gmock.h>

#include "core/forwarding/site_demand.h"
#include "core/gateway/last_hop_admission.h"

namespace viewcast {
namespace {

using ::testing::ElementsAre;
constexpr uint8_t kAll = kMaxLayerCount;

// Each element of rates_mbps is one stream's layers, of equal utility.
std::vector<uint8_t> admit_streams(const std::vector<std::vector<double>>& rates_mbps, double capacity_mbps,
                                   bool accepts_partial_frames, const std::vector<uint8_t>& previous_limits = {}) {
  std::vector<std::vector<TrackDescriptor>> layers(rates_mbps.size());
  std::vector<LastHopStream> streams;
  for (size_t index = 0; index < rates_mbps.size(); ++index) {
    const float utility = 1 / static_cast<float>(rates_mbps[index].size());
    for (const double mbps : rates_mbps[index])
      layers[index].push_back({.rate = BitRate::from_mbps(mbps), .utility = utility});
    streams.push_back({.layers = layers[index],
                       .weight = get_rank_weight(index),
                       .previous_limit = previous_limits.empty() ? kAll : previous_limits[index]});
  }
  return admit_last_hop(streams, accepts_partial_frames, BitRate::from_mbps(capacity_mbps));
}

TEST(ViewAdmissionTest, WholeStreamsGoInRankOrderAndOnlyOneThatCannotFitIsSkipped) {
  EXPECT_THAT(admit_streams({{30}, {5}, {5}, {5}}, 36, false), ElementsAre(kAll, kAll, 0, 0));
  EXPECT_THAT(admit_streams({{150}, {15}, {15}, {0.064}}, 24, false), ElementsAre(0, kAll, 0, kAll));
}

TEST(ViewAdmissionTest, PartialFramesLoseUpperLayersAndWholeFramesLoseStreams) {
  const std::vector<std::vector<double>> rates_mbps(3, {1, 10});
  EXPECT_THAT(admit_streams(rates_mbps, 14, true), ElementsAre(kAll, 1, 1));
  EXPECT_THAT(admit_streams(rates_mbps, 14, false), ElementsAre(kAll, 0, 0));
}

TEST(ViewAdmissionTest, ALayerTakesNoCapacityWithoutTheOneBelow) {
  EXPECT_THAT(admit_streams({{1, 20, 4}, {4}}, 6, true), ElementsAre(1, kAll));
}

TEST(ViewAdmissionTest, NoiseNearAStreamBoundaryChangesTheResultOnce) {
  const std::vector<std::vector<double>> rates_mbps(3, {10});
  std::vector<uint8_t> limits;
  for (const double capacity_mbps : {29.9, 30.2, 29.8, 30.25}) {
    limits = admit_streams(rates_mbps, capacity_mbps, false, limits);
    EXPECT_THAT(limits, ElementsAre(kAll, kAll, 0)) << capacity_mbps;
  }
  EXPECT_THAT(admit_streams(rates_mbps, 31, false, limits), ElementsAre(kAll, kAll, kAll));
}

TEST(ViewAdmissionTest, ExpectedWeightsReplaceRanksUnlessTheLastHopRefusesAStream) {
  const StreamId first{SiteId{1}, 0};
  const StreamId second{SiteId{1}, 1};
  const ViewRequest request{.ranking = {first, second}, .expected = {{first, 0.5F}, {second, 0.9F}}};
  const ViewDemand moving = make_view_demand(request, {});
  EXPECT_EQ(moving.streams.at(0).stream, second);
  EXPECT_NEAR(moving.streams.at(0).weight, 0.9, 0.02);
  const ViewDemand limited = make_view_demand(request, std::vector<uint8_t>{kAll, 0});
  EXPECT_EQ(limited.streams.at(0).weight, 1);
  EXPECT_EQ(limited.predicted.at(0).stream, second);
}

}  // namespace
}  // namespace viewcast
