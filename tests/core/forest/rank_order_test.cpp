// Sites that share a view get its top ranks from a full source, whatever happened before.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "core/forest/forest_network.h"

namespace viewcast::testing {
namespace {

constexpr uint16_t kCameraCount = 6;

TEST(PooledBids, SitesThatNoRelayCanServeDoNotCount) {
  ForestNetwork network;
  network.add_site("source", 1, 2);
  for (const char* name : {"a", "b", "c"}) network.add_site(name, 0);
  network.link_all_sites(30ms);
  network.set_demand("a", {{"source/0", 1}, {"source/1", 0.5F}});
  for (const char* name : {"b", "c"}) network.set_demand(name, {{"source/1", 0.5F}});
  network.run_for(4s);
  const size_t edge_change_count = network.get_edge_change_count();
  network.run_for(10s);
  EXPECT_EQ(network.get_state("a", "source/0"), StreamState::kFlowing);
  EXPECT_EQ(network.get_edge_change_count(), edge_change_count);
}

class SharedView : public ::testing::TestWithParam<uint64_t> {};

TEST_P(SharedView, KeepsItsTopRanksAfterTheSourceUplinkHasVaried) {
  Random random(GetParam());
  ForestNetwork network(Policy::kViewcast, GetParam());
  network.add_site("source", kCameraCount, kCameraCount);
  std::vector<std::string> names;
  for (const uint64_t site_count = 2 + random.draw_index(4); names.size() < site_count;) {
    const std::string name = fmt::format("s{}", names.size());
    network.add_site(name, 40);
    network.set_link(name, "source", from_milliseconds(random.draw_uniform(20, 100)));
    for (const std::string& other : names)
      network.set_link(name, other, from_milliseconds(random.draw_uniform(20, 80)));
    names.push_back(name);
  }
  std::map<std::string, float> weights;
  for (int index = 0; index < kCameraCount; ++index)
    weights[fmt::format("source/{}", index)] = 1.F / static_cast<float>(index + 1);
  for (const std::string& name : names) network.set_demand(name, weights);

  uint64_t copy_count = 0;
  for (int change_index = 0; change_index < 8; ++change_index) {
    copy_count = 1 + random.draw_index(kCameraCount);
    network.set_uplink("source", static_cast<double>(copy_count));
    network.run_for(from_milliseconds(random.draw_uniform(50, 900)));
  }
  network.run_for(3s);
  EXPECT_EQ(network.count_copies("source"), copy_count);
  for (const std::string& name : names) {
    std::vector<bool> flows_by_rank;
    flows_by_rank.reserve(weights.size());
    for (const auto& [track, weight] : weights)
      flows_by_rank.push_back(network.get_state(name, track) == StreamState::kFlowing);
    EXPECT_TRUE(flows_by_rank.front()) << name;
    EXPECT_TRUE(std::ranges::is_sorted(flows_by_rank, std::greater()))
        << name << ::testing::PrintToString(flows_by_rank);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedView, ::testing::Range<uint64_t>(0, 60));

}  // namespace
}  // namespace viewcast::testing
