#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/forest/forest_network.h"

namespace viewcast::testing {
namespace {

constexpr int kCameraCount = 10;

// Four sites request all 20 streams of two sources. The sources and the relay are 10 ms apart, so each can relieve the
// others, and their uplinks carry the 80 copies at a utilization of over 80%.
class SpeedMoveTest : public ::testing::TestWithParam<std::tuple<int, uint64_t>> {
 protected:
  SpeedMoveTest() : network_(Policy::kViewcast, std::get<1>(GetParam())) {
    const int uplink_count = std::get<0>(GetParam());
    for (const char* name : {"a", "b"}) network_.add_site(name, uplink_count, kCameraCount);
    network_.add_site("relay", uplink_count);
    for (const char* name : {"x", "y", "z"}) network_.add_site(name, 0);
    network_.link_all_sites(60ms);
    network_.set_link("a", "b", 10ms);
    network_.set_link("a", "relay", 10ms);
    network_.set_link("b", "relay", 10ms);
    network_.run_for(1s);
  }

  // The weights change slightly every 100 ms, like those of a moving viewer. Each change halves the move hysteresis.
  void run_with_changing_weights(Duration duration) {
    for (int64_t step = 0; step < duration / 100ms; ++step) {
      std::map<std::string, float> weights;
      for (const char* source : {"a", "b"}) {
        for (int index = 0; index < kCameraCount; ++index)
          weights[fmt::format("{}/{}", source, index)] = step % 2 == 0 ? 0.5F : 0.501F;
      }
      for (const char* name : {"x", "y", "z", "relay"}) network_.set_demand(name, weights);
      network_.run_for(100ms);
    }
  }

  ForestNetwork network_;
};

TEST_P(SpeedMoveTest, CopiesDoNotOscillateBetweenNearlyFullParents) {
  run_with_changing_weights(3s);
  const size_t initial_change_count = network_.get_edge_change_count();
  run_with_changing_weights(5s);
  // A move adds one edge and removes one. With 400 changes, each of the 80 copies would move every 2 s.
  EXPECT_LT(network_.get_edge_change_count() - initial_change_count, 400U);
}

INSTANTIATE_TEST_SUITE_P(UplinksAndSeeds, SpeedMoveTest,
                         ::testing::Combine(::testing::Values(30, 32), ::testing::Values(1U, 2U, 3U)));

}  // namespace
}  // namespace viewcast::testing
