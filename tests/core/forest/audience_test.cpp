#include <fmt/core.h>
#include <gtest/gtest.h>

#include "core/forest/forest_network.h"

namespace viewcast::testing {
namespace {

// Three regions of 14 sites. Site s0 can send one copy of each of its cameras, and no frame can visit a second distant
// region in time.
class AudienceTest : public ::testing::Test {
 protected:
  static constexpr int kRegionSize = 14;
  static constexpr int kSiteCount = 3 * kRegionSize;
  static constexpr int kCameraCount = 3;

  AudienceTest() {
    for (int index = 0; index < kSiteCount; ++index) {
      network_.add_site(get_name(index), index == 0 ? kCameraCount : 12, index == 0 ? kCameraCount : 0);
      for (int other = 0; other < index; ++other)
        network_.set_link(get_name(index), get_name(other), index / kRegionSize == other / kRegionSize ? 20ms : 150ms);
    }
    // The most distant sites ask first.
    for (int index = kSiteCount - 1; index > 0; --index) {
      network_.set_demand(get_name(index), {{"s0/0", 1}, {"s0/1", 1}, {"s0/2", 1}});
      network_.run_for(25ms);
    }
    network_.run_for(4500ms);
  }

  static std::string get_name(int index) { return fmt::format("s{}", index); }

  [[nodiscard]] int count_flowing_tracks(const std::string& absent_site = "") const {
    int count = 0;
    for (int index = kCameraCount; index < kSiteCount * kCameraCount; ++index) {
      const std::string site = get_name(index / kCameraCount);
      if (site != absent_site &&
          network_.get_state(site, fmt::format("s0/{}", index % kCameraCount)) == StreamState::kFlowing)
        ++count;
    }
    return count;
  }

  ForestNetwork network_;
};

TEST_F(AudienceTest, EverySiteGetsEveryTrackAndATakeoverAtTheSourceKeepsTheTrees) {
  EXPECT_EQ(count_flowing_tracks(), (kSiteCount - 1) * kCameraCount);
  network_.fail_over("s0");
  network_.run_for(20ms);
  const size_t edge_change_count = network_.get_edge_change_count();
  network_.run_for(2500ms);
  EXPECT_EQ(network_.get_edge_change_count(), edge_change_count);
  EXPECT_FALSE(network_.has_seen_loop());
}

TEST_F(AudienceTest, TreeIsRebuiltWhenItsRootFails) {
  std::string root = get_name(kSiteCount - 1);
  for (int depth = 0; depth < kSiteCount && network_.get_parent(root, "s0/0") != "s0"; ++depth)
    root = network_.get_parent(root, "s0/0");
  network_.remove_site(root);
  network_.run_for(2s);
  EXPECT_EQ(count_flowing_tracks(root), (kSiteCount - 2) * kCameraCount);
}

}  // namespace
}  // namespace viewcast::testing
