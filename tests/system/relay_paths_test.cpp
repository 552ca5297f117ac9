#include "system/system_test.h"

namespace viewcast {
namespace {

// Only site a has cameras, with two layers of which the upper one is inter-coded.
class RelayPathsTest : public SystemTest {
 protected:
  void create_space(size_t site_count, double delay_ms = 30) {
    scenario_ = scenario::make_mesh_scenario(site_count, delay_ms);
    scenario_.stream.mbps = 3;
    scenario_.stream.layers = {{.mbps = 0.3, .utility = 0.25},
                               {.mbps = 2.7, .utility = 1, .keyframe_interval = 30, .keyframe_size_ratio = 2}};
    for (size_t index = 1; index < site_count; ++index) {
      scenario_.sites[index].name = fmt::format("s{}", index);
      scenario_.sites[index].camera_count = 0;
      scenario_.sites[index].gateway_count = 1;
    }
  }

  // first_index is less than second_index.
  scenario::LinkSettings& get_link(size_t first_index, size_t second_index) {
    return std::ranges::find(scenario_.links, std::array{first_index, second_index}, &scenario::Link::site_indexes)
        ->settings;
  }
};

TEST_F(RelayPathsTest, AViewerOfWholeFramesBypassesAFullLink) {
  create_space(3, 10);
  get_link(0, 1).mbps = 8;
  add_viewer(scenario_, 1, {"a/0", "a/1"}).accepts_partial_frames = false;
  scenario_.viewers[0].rankings.push_back({5, {"a/0", "a/1", "a/2", "a/3"}});
  run_scenario(14);
  EXPECT_GT(get_quality(9, 13), 0.97);
}

TEST_F(RelayPathsTest, ARentedRelayServesViewersOfWholeFrames) {
  create_space(5);
  scenario_.sites[0].uplink_mbps = 5.5;
  for (const size_t site_index : {1, 2, 3}) {
    scenario_.sites[site_index].uplink_mbps = 2;
    add_viewer(scenario_, site_index, {"a/0"}).accepts_partial_frames = false;
  }
  run_scenario(14);
  EXPECT_GT(get_quality(9, 13), 0.97);
}

TEST_F(RelayPathsTest, TheOnlyChildOfAFullSourceMovesBelowAWaitingRelay) {
  create_space(4);
  scenario_.sites[0].uplink_mbps = 4.5;
  for (const size_t site_index : {1, 2}) {
    scenario_.sites[site_index].uplink_mbps = 2;
    add_viewer(scenario_, site_index, {"a/0"}).accepts_partial_frames = false;
  }
  run_scenario(9);
  EXPECT_GT(get_quality(5, 8), 0.97);
}

TEST_F(RelayPathsTest, CopiesMergeAtARelayUntilTheLowestRankFits) {
  for (const bool has_layers : {true, false}) {
    create_space(5);
    if (!has_layers) scenario_.stream.layers.clear();
    scenario_.sites[0].camera_count = 5;
    scenario_.sites[0].uplink_mbps = 18.5;
    for (const size_t site_index : {1, 2, 3}) {
      scenario_.sites[site_index].uplink_mbps = 2;
      add_viewer(scenario_, site_index, {"a/0", "a/1", "a/2", "a/3", "a/4"}).accepts_partial_frames = false;
    }
    run_scenario(14);
    EXPECT_GT(get_quality(9, 13), 0.97) << has_layers;
  }
}

TEST_F(RelayPathsTest, ALargeSpaceRelaysAnInterCodedLayerAroundALateLink) {
  create_space(18, 150);
  get_link(0, 1).delay_ms = 290;
  get_link(0, 2).delay_ms = get_link(1, 2).delay_ms = 60;
  add_viewer(scenario_, 1, {"a/0"}).accepts_partial_frames = false;
  scenario_.viewers[0].rankings.push_back({3, {"a/1"}});
  run_scenario(8);
  EXPECT_GT(get_quality(5, 7), 0.99);
}

TEST_F(RelayPathsTest, EachOfManySitesWithOneRelayAsItsOnlyNeighborGetsAStream) {
  create_space(33);
  scenario_.stream = {.mbps = 0.1};
  std::erase_if(scenario_.links, [](const scenario::Link& link) { return link.site_indexes[1] != 32; });
  for (size_t index = 1; index < 32; ++index) add_viewer(scenario_, index, {"a/0"});
  run_scenario(6);
  EXPECT_GT(get_quality(3, 5), 0.99);
}

TEST_F(RelayPathsTest, ARelayUsesANewRouteWithNearlyTheDelayOfTheLostOne) {
  create_space(4);
  scenario_.stream = {.mbps = 1};
  scenario_.links = {{{0, 1}, {.mbps = 100, .delay_ms = 40}},
                     {{0, 2}, {.mbps = 100, .delay_ms = 42}},
                     {{1, 2}, {.mbps = 100, .delay_ms = 3}},
                     {{1, 3}, {.mbps = 100, .delay_ms = 30}}};
  add_viewer(scenario_, 3, {"a/0"});
  add_event(3, 10, scenario::Partition{{{{0}, {1}}}});
  run_scenario(10);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 6, 9), 0);
}

TEST_F(RelayPathsTest, ARoutedLayerAvoidsALossyLink) {
  create_space(3, 40);
  get_link(0, 1).delay_ms = 20;
  get_link(0, 2).delay_ms = 80;
  add_link_change(3, &scenario::LinkSettings::loss_percent, 50);
  add_viewer(scenario_, 2, {"a/0"});
  run_scenario(16);
  EXPECT_GT(get_quality(8, 15), 0.99);
}

TEST_F(RelayPathsTest, ARoutedLayerTakesAPathOfThreeHops) {
  create_space(4, 290);
  for (const size_t index : {0, 1, 2}) get_link(index, index + 1).delay_ms = 20;
  add_viewer(scenario_, 3, {"a/0"});
  run_scenario(8);
  EXPECT_GT(get_quality(4, 7), 0.99);
}

TEST_F(RelayPathsTest, ASourceShedsTheLayersThatItsUplinkNoLongerCarries) {
  create_space(2, 5);
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  add_event(4, {}, scenario::SetSite{.site_index = 0, .uplink_mbps = 9});
  start_scenario(13);
  simulation_->run_until(12s);
  std::vector<uint16_t> refused_camera_indexes;
  for (const TreeNodeStatus& node : simulation_->find_active_gateway(1)->get_tree_nodes()) {
    if (node.state == StreamState::kNoBandwidth) refused_camera_indexes.push_back(node.track.camera_index);
  }
  EXPECT_THAT(refused_camera_indexes, testing::ElementsAre(2, 3));
  finish_scenario();
}

}  // namespace
}  // namespace viewcast
