#include "core/forest/source_routing/tree_search.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/forest/forest_types.h"

namespace viewcast {
namespace {

constexpr float kRate = 1000;
constexpr float kPeriodMs = 66;

// Four sites, 20 ms apart. Site 0 is the source.
class TreeSearchTest : public testing::Test {
 protected:
  TreeSearchTest() {
    for (size_t sender = 0; sender < sites_.size(); ++sender) {
      sites_[sender].uplink.rate = sites_[sender].downlink.rate = 100 * kRate;
      for (size_t receiver = 0; receiver < sites_.size(); ++receiver) {
        sites_[sender].links[receiver].rate = receiver == sender ? 0 : 100 * kRate;
        sites_[sender].delays_ms[receiver] = receiver == sender ? 0 : 20;
      }
    }
  }

  RoutedTrack& add_track(const PerSite<float>& values, float budget_ms = 280) {
    tracks_.push_back({.index = static_cast<uint16_t>(tracks_.size()),
                       .rate = kRate,
                       .frame_size = kRate * kPeriodMs,
                       .values = values});
    tracks_.back().budgets_ms.fill(budget_ms);
    tracks_.back().is_reviewed.fill(true);
    return tracks_.back();
  }

  void run_plans() {
    for (int count = 0; count < 5; ++count) {
      SpaceLoad load;
      load.reset_network(sites_);
      load.add_copies(foreign_copies_);
      TreeSearch search(load, tracks_, random_);
      search.improve_trees();
      search.add_edge_requests();
    }
  }

  // The parents of sites 1 to 3, with '-' for a site outside the tree.
  [[nodiscard]] std::string format_tree(size_t track_index) const {
    const SiteTree& tree = tracks_.at(track_index).tree;
    std::string text;
    for (SiteIndex site = 1; site < 4; ++site)
      text += tree.contains(site) ? std::to_string(tree.get_parent(site)) : "-";
    return text;
  }

  std::vector<SiteNetwork> sites_{4};
  std::vector<RoutedTrack> tracks_;
  std::vector<RoutedCopy> foreign_copies_;
  Random random_{1};
};

TEST_F(TreeSearchTest, SendsDirectlyWhileCapacityIsSpare) {
  add_track({0, 1, 1, 0.001F});
  run_plans();
  EXPECT_EQ(format_tree(0), "000");
}

TEST_F(TreeSearchTest, TheSlowPathOfARequestForEdgesDoesNotKeepItsSiteFromRelaying) {
  sites_[0].delays_ms[1] = sites_[2].delays_ms[1] = 200;
  sites_[2].delays_ms[3] = 100;
  RoutedTrack& track = add_track({0, 1, 1, kMaxEdgeValue / 10}, 120);
  track.budgets_ms[3] = 280;
  track.is_reviewed[3] = false;
  track.tree.set_parent(2, 0);
  track.tree.set_parent(3, 2);
  run_plans();
  EXPECT_EQ(format_tree(0), "300");
}

TEST_F(TreeSearchTest, ARequestForEdgesKeepsItsPathUntilAViewerNeedsTheUplink) {
  sites_[0].uplink.rate = 1.4F * kRate;
  add_track({0, 0, 0, kMaxEdgeValue / 10});
  run_plans();
  tracks_[0].is_reviewed.fill(false);
  run_plans();
  EXPECT_EQ(format_tree(0), "--0");
  add_track({0, 0.1F});
  run_plans();
  EXPECT_EQ(format_tree(0), "---");
  EXPECT_EQ(format_tree(1), "0--");
}

TEST_F(TreeSearchTest, ARequestForEdgesIsServedAfterTheViewersHaveUsedTheWorkBudget) {
  for (SiteNetwork& site : sites_) {
    site.uplink.rate = site.downlink.rate = 10'000 * kRate;
    for (QueueCapacity& link : site.links) link.rate *= 100;
  }
  for (int index = 0; index < 600; ++index) add_track({0, 1, 1});
  add_track({0, 0, 0, kMaxEdgeValue / 10});
  run_plans();
  EXPECT_EQ(format_tree(600), "--0");
}

TEST_F(TreeSearchTest, ARequestForEdgesIsServedAlthoughItsBestPathWouldMoveAViewer) {
  sites_[0].delays_ms[1] = 250;
  sites_[0].delays_ms[2] = sites_[2].delays_ms[1] = 1;
  RoutedTrack& track = add_track({0, 1, 0, kMaxEdgeValue / 10}, 400);
  track.is_reviewed[1] = false;
  track.tree.set_parent(1, 0);
  run_plans();
  EXPECT_EQ(tracks_[0].tree.get_parent(1), 0);
  EXPECT_TRUE(tracks_[0].tree.contains(3));
}

TEST_F(TreeSearchTest, ShedsALargeOverloadInPlansOfBoundedWork) {
  for (int index = 0; index < 400; ++index) {
    const float value = 1 + (static_cast<float>(index) / 400);
    RoutedTrack& track = add_track({0, value, value, value});
    for (SiteIndex site = 1; site < 4; ++site) track.tree.set_parent(site, 0);
  }
  for (int count = 0; count < 10; ++count) {
    SpaceLoad load;
    load.reset_network(sites_);
    TreeSearch search(load, tracks_, random_);
    const size_t initial_count = load.get_visited_copy_count();
    search.improve_trees();
    EXPECT_LT(load.get_visited_copy_count() - initial_count, 1'000'000);
  }
  EXPECT_LE(std::ranges::count_if(tracks_, [](const RoutedTrack& track) { return track.tree.contains(1); }), 100);
}

TEST_F(TreeSearchTest, AFullSourceSendsOneCopyOfEachTrack) {
  sites_[0].uplink.rate = 2.6F * kRate;
  add_track({0, 1, 1, 1});
  add_track({0, 0.5F, 0.5F, 0.5F});
  run_plans();
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(std::ranges::count(format_tree(index), '0'), 1) << format_tree(index);
    EXPECT_EQ(std::ranges::count(format_tree(index), '-'), 0) << format_tree(index);
  }
}

TEST_F(TreeSearchTest, SeveralLowRequestsTogetherDisplaceAHigherOne) {
  sites_[0].uplink.rate = 1.4F * kRate;
  add_track({0, 0.6F});
  run_plans();
  ASSERT_EQ(format_tree(0), "0--");
  add_track({0, 0.5F, 0.5F, 0.5F});
  run_plans();
  EXPECT_EQ(format_tree(0), "---");
  EXPECT_EQ(std::ranges::count(format_tree(1), '-'), 0);
}

TEST_F(TreeSearchTest, AKeyFrameTakesADetourAroundASlowLink) {
  sites_[0].links[1].rate = 2 * kRate;
  sites_[0].links[3].rate = 0;
  add_track({0, 1});
  run_plans();
  ASSERT_EQ(format_tree(0), "0--");
  tracks_[0].keyframe_excess = 9 * kRate * kPeriodMs;
  run_plans();
  EXPECT_EQ(format_tree(0), "20-");
}

TEST_F(TreeSearchTest, SlackLimitsTheCopiesOfOneTick) {
  sites_[0].uplink.rate = 4 * kRate;  // A frame takes 16.5 ms.
  add_track({0, 0.5F}, 55);
  add_track({0, 1}, 55);
  add_track({0, 0, 0.1F});
  run_plans();
  EXPECT_EQ(format_tree(0), "---");
  EXPECT_EQ(format_tree(1), "0--");
  EXPECT_EQ(format_tree(2), "-0-");
}

TEST_F(TreeSearchTest, OverloadsARelayOnlyToDisplaceALowerValue) {
  sites_[0].links[1].rate = sites_[0].links[3].rate = 0;
  sites_[2].uplink.rate = 1.4F * kRate;
  add_track({0, 1});
  for (const auto& [foreign_value, expected_tree] : {std::pair(2.F, "---"), std::pair(0.3F, "20-")}) {
    foreign_copies_ = {{.slack_ms = 250,
                        .rate = kRate,
                        .frame_size = kRate * kPeriodMs,
                        .value = foreign_value,
                        .source = 2,
                        .sender = 2,
                        .receiver = 3}};
    run_plans();
    EXPECT_EQ(format_tree(0), expected_tree);
  }
}

TEST_F(TreeSearchTest, SendsALayerOnlyWithTheOneBelow) {
  add_track({0, 1, 1}).budgets_ms[2] = 10;
  add_track({0, 1, 1}).needs_previous_track.fill(true);
  run_plans();
  EXPECT_EQ(format_tree(0), "0--");
  EXPECT_EQ(format_tree(1), "0--");
}

// The uplink has time for two frames. The review of the most valuable copy finds it late behind the others.
TEST_F(TreeSearchTest, CopiesOfLessValueGiveWayToALateOne) {
  for (const float value : {0.1F, 0.11F, 0.12F, 0.13F, 0.14F, 0.15F, 1.F}) add_track({0, value}, 60);
  run_plans();
  for (RoutedTrack& track : tracks_) {
    ASSERT_EQ(format_tree(track.index), "0--");
    track.is_reviewed.fill(track.index == 6);
  }
  sites_[0].uplink.rate = 8 * kRate;
  run_plans();
  EXPECT_EQ(format_tree(0), "---");
  EXPECT_EQ(format_tree(6), "0--");
}

}  // namespace
}  // namespace viewcast
