#include "system/system_test.h"

namespace viewcast {
namespace {

// Only site a has cameras. Their upper layers have key frames only on request, so one lost frame shows in the quality.
class SourceRoutingTest : public SystemTest {
 protected:
  void create_space(size_t site_count) {
    scenario_ = scenario::make_mesh_scenario(site_count);
    scenario_.stream.mbps = 3.3;
    scenario_.stream.layers = {{.mbps = 0.3, .utility = 0.25},
                               {.mbps = 3, .utility = 1, .keyframe_interval = 3000, .keyframe_size_ratio = 2}};
    for (scenario::Site& site : std::span(scenario_.sites).subspan(1)) site.camera_count = 0;
  }

  void set_rate_factors(double time_s, double rate_factor) {
    for (const char* stream : {"a/0", "a/1", "a/2", "a/3"})
      add_event(time_s, {}, scenario::SetCamera{.stream = stream, .rate_factor = rate_factor});
  }

  // The instants of `viewer_name` from start_s on that lack layer 1 of `stream`.
  [[nodiscard]] int64_t count_blurred_instants(const std::string& viewer_name, const std::string& stream,
                                               double start_s) const {
    return std::ranges::count_if(get_events(viewer_name), [&](const history::ViewerEvent& event) {
      const auto* instant = std::get_if<history::Instant>(&event.detail);
      return instant != nullptr && to_seconds(event.time) >= start_s &&
             std::ranges::none_of(instant->frames, [&](const history::DeliveredFrame& frame) {
               return frame.stream == stream && !frame.upper_digests.empty();
             });
    });
  }

  // Of layer 1 of a/0.
  [[nodiscard]] SiteId get_parent_at(Duration time, size_t site_index) const {
    simulation_->run_until(time);
    for (const TreeNodeStatus& node : simulation_->find_active_gateway(site_index)->get_tree_nodes()) {
      if (node.track == TrackId{make_site_id("a"), 0, 1}) return node.parent;
    }
    return SiteId::kNone;
  }
};

TEST_F(SourceRoutingTest, ARentedRelayCarriesInterCodedLayers) {
  create_space(5);
  scenario_.sites[0].uplink_mbps = 11;
  for (const size_t site_index : {1, 2, 3}) {
    scenario_.sites[site_index].uplink_mbps = 2;
    add_viewer(scenario_, site_index, {"a/0", "a/1"});
  }
  run_scenario(9);
  EXPECT_GT(get_quality(5, 8), 0.99);
  scenario_.sites[4].uplink_mbps = 2;
  run_scenario(9);
  EXPECT_LT(get_quality(5, 8), 0.8);
}

TEST_F(SourceRoutingTest, AChangeOfParentLosesNoFrame) {
  create_space(3);
  scenario_.links[0].settings.mbps = 5;  // From a to b.
  add_viewer(scenario_, 1, {"a/0"});
  add_viewer(scenario_, 2, {"a/0"});
  add_viewer(scenario_, 1, {"a/0"}).rankings.push_back({4, {"a/0", "a/1"}});
  scenario_.links[1].settings.mbps = 5;  // From a to c.
  start_scenario(10);
  EXPECT_EQ(get_parent_at(3900ms, 1), make_site_id("a"));
  EXPECT_EQ(get_parent_at(3900ms, 2), make_site_id("a"));
  // Either site may move, so that its link from a can carry a/1.
  EXPECT_NE(get_parent_at(7s, 1) == make_site_id("c"), get_parent_at(7s, 2) == make_site_id("b"));
  finish_scenario();
  EXPECT_GT(get_quality(7, 9), 0.99);
  EXPECT_EQ(report_.scores.layer_drops_per_viewer_minute, 0);
}

// The uplink has the rate for all four streams, and the time for two.
TEST_F(SourceRoutingTest, AdmitsOnlyTheCopiesThatCanLeaveInTime) {
  create_space(2);
  scenario_.sites[0].uplink_mbps = 18;
  scenario_.links[0].settings.delay_ms = 215;
  for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms = 5;
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  run_scenario(10);
  EXPECT_GT(get_quality(3, 9), 0.75);
  EXPECT_LT(get_quality(3, 9), 0.95);
  EXPECT_EQ(report_.scores.layer_drops_per_viewer_minute, 0);
}

TEST_F(SourceRoutingTest, AnotherRelayReplacesOneThatIsCutOff) {
  create_space(4);
  scenario_.links[0].settings.mbps = 2;
  scenario_.links[3].settings.delay_ms = 60;  // From a to d.
  add_viewer(scenario_, 1, {"a/0"});
  add_event(5, 4, scenario::Partition{{{{2}, {0, 1, 3}}}});
  start_scenario(9);
  EXPECT_EQ(get_parent_at(4900ms, 1), make_site_id("c"));
  EXPECT_EQ(get_parent_at(6s, 1), make_site_id("d"));
  finish_scenario();
  EXPECT_GT(get_quality(6, 8), 0.99);
}

TEST_F(SourceRoutingTest, ASiteWithoutALinkToTheSourceGetsItsLayersFromTheAuction) {
  create_space(3);
  scenario_.links.erase(scenario_.links.begin());
  add_viewer(scenario_, 1, {"a/0"});
  add_viewer(scenario_, 2, {"a/0"});
  run_scenario(7);
  EXPECT_GT(get_quality(3, 6), 0.99);
}

// The source's uplink carries one copy, which the auction takes for a viewer with its own deadline.
TEST_F(SourceRoutingTest, AnAuctionedCopyAlsoServesTheRoutedViewers) {
  create_space(4);
  scenario_.sites[0].uplink_mbps = 5.5;
  for (const size_t site_index : {1, 2, 3}) add_viewer(scenario_, site_index, {"a/0"});
  add_viewer(scenario_, 2, {"a/0"}).deadline_ms = 280;
  run_scenario(8);
  EXPECT_GT(get_quality(4, 7), 0.99);
}

TEST_F(SourceRoutingTest, AViewerOfTheAuctionThatComesAndGoesBreaksNoChain) {
  create_space(2);
  add_viewer(scenario_, 1, {"a/0"});
  scenario::Viewer& visitor = add_viewer(scenario_, 1, {"a/1"});
  visitor.deadline_ms = 280;
  // A return to the source leaves a gap of under a frame period, so the visits end at several phases of the tick.
  for (const double time_s : {3.0, 5.01, 7.02, 9.03, 11.04, 13.05})
    visitor.rankings.insert(visitor.rankings.end(), {{time_s, {"a/0"}}, {time_s + 1, {"a/1"}}});
  // A longer visit also outlasts the timers of 1 s.
  visitor.rankings.insert(visitor.rankings.end(), {{15, {"a/0"}}, {17, {"a/1"}}});
  run_scenario(21);
  EXPECT_EQ(report_.scores.layer_drops_per_viewer_minute, 0);
}

TEST_F(SourceRoutingTest, SourcesThatCompeteForRelaysComeToRest) {
  create_space(5);
  for (size_t site_index = 0; site_index < 5; ++site_index) {
    scenario_.sites[site_index].camera_count = site_index < 3 ? 2 : 0;
    scenario_.sites[site_index].uplink_mbps = site_index < 3 ? 11 : 16;
    add_viewer(scenario_, site_index, {"a/0", "b/0", "c/0", "a/1", "b/1", "c/1"});
  }
  scenario_.warmup_s = 10;
  run_scenario(16);
  EXPECT_GT(report_.scores.view_quality, 0.75);
  EXPECT_LT(report_.scores.view_quality, 0.97);
  EXPECT_LE(report_.scores.layer_drops_per_viewer_minute, 4);
}

TEST_F(SourceRoutingTest, AStepInAllRatesKeepsTheMostValuableChainWhole) {
  create_space(3);
  scenario_.sites[0].uplink_mbps = 32;
  for (scenario::Link& link : scenario_.links) link.settings.delay_ms = link.site_indexes[0] == 0 ? 150 : 20;
  for (const size_t site_index : {1, 2}) add_viewer(scenario_, site_index, {"a/3", "a/2", "a/1", "a/0"});
  set_rate_factors(5, 4);
  run_scenario(8);
  for (const char* viewer_name : {"v0", "v1"}) {
    EXPECT_EQ(count_blurred_instants(viewer_name, "a/3", 4), 0);
    EXPECT_GT(count_blurred_instants(viewer_name, "a/0", 4), 30);
  }
}

TEST_F(SourceRoutingTest, OneTickOfLargeFramesBreaksNoChain) {
  create_space(2);
  scenario_.sites[0].uplink_mbps = 25;
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  set_rate_factors(5, 2.5);
  set_rate_factors(5 + (1 / scenario_.stream.fps), 1);
  for (scenario_.seed = 1; scenario_.seed <= 10; ++scenario_.seed) {
    run_scenario(7);
    for (const char* stream : {"a/0", "a/1", "a/2", "a/3"})
      EXPECT_EQ(count_blurred_instants("v0", stream, 4), 0) << stream << ", seed " << scenario_.seed;
  }
}

// A key frame takes 100 ms of the uplink, and the link 165 ms.
TEST_F(SourceRoutingTest, ASiteThatIsRefusedForItsKeyFramesCostsAnotherNoFrame) {
  create_space(3);
  scenario_.stream.mbps = 2.3;
  scenario_.stream.layers[1].mbps = 2;
  scenario_.stream.layers[1].keyframe_size_ratio = 24;
  scenario_.sites[0].uplink_mbps = 20;
  for (scenario::Link& link : scenario_.links) link.settings.delay_ms = link.site_indexes[1] == 2 ? 180 : 20;
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  add_viewer(scenario_, 2, {}).rankings.push_back({12, {"a/0", "a/1", "a/2", "a/3"}});
  scenario_.warmup_s = 12;
  run_scenario(25);
  EXPECT_EQ(count_blurred_instants("v0", "a/0", 12), 0);
  EXPECT_EQ(report_.scores.layer_drops_per_viewer_minute, 0);
}

TEST_F(SourceRoutingTest, AKeyFrameThatBarelyFitsTheDeadlineIsAdmitted) {
  create_space(2);
  scenario_.stream.layers[1].keyframe_interval = 30;
  scenario_.stream.layers[1].keyframe_size_ratio = 21;
  scenario_.sites[0].uplink_mbps = 25;
  scenario_.links[0].settings.delay_ms = 165;
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  run_scenario(16);
  EXPECT_EQ(count_blurred_instants("v0", "a/0", 10), 0);

  for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms = 4;
  // With its headers this takes 111 ms. The link, the first hop and the rest of the tick take the other 177 ms until
  // the viewer's release.
  constexpr uint32_t kMaxTimelySize = 335'000;
  for (const double size_jitter : {0.0, 0.1}) {
    scenario_.stream.size_jitter = size_jitter;
    run_scenario(16);
    int64_t undeliverable_count = 0;
    bool is_keyframe_too_large = false;
    for (const history::CapturedFrame& frame : simulation_->collect_history().frames) {
      if (frame.stream != "a/0") continue;
      if (frame.get_layer(1).is_keyframe) is_keyframe_too_large = frame.get_layer(1).size > kMaxTimelySize;
      if (is_keyframe_too_large && frame.capture_time >= 9700ms) ++undeliverable_count;
    }
    EXPECT_LE(undeliverable_count, size_jitter > 0 ? 6 : 0);
    EXPECT_LE(count_blurred_instants("v0", "a/0", 10), undeliverable_count) << size_jitter;
  }
}

}  // namespace
}  // namespace viewcast
