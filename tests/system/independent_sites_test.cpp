// Viewers with the sync scope `independent` in whole systems.
#include "core/edge/audience_scenario.h"
#include "system/system_test.h"

namespace viewcast {
namespace {

// Site b is 20 ms from a, and c is 160 ms from both.
class IndependentSitesTest : public SystemTest {
 protected:
  IndependentSitesTest() {
    scenario_ = scenario::make_mesh_scenario(3);
    for (scenario::Link& link : scenario_.links) link.settings.delay_ms = link.site_indexes[1] == 2 ? 160 : 20;
  }

  scenario::Viewer& add_independent_viewer(size_t site_index) {
    scenario::Viewer& viewer = add_viewer(scenario_, site_index, streams_);
    viewer.sync_scope = scenario::SyncScope::kIndependent;
    return viewer;
  }

  [[nodiscard]] double get_latency_ms(const std::string& viewer_name, const std::string& stream, double time_s) const {
    const Delivery delivery = find_first_delivery(viewer_name, stream, time_s);
    return 1000 * (delivery.time_s - delivery.capture_time_s);
  }

  std::vector<std::string> streams_{"c/0", "b/0", "a/0", "c/1", "b/1", "a/1"};
};

TEST_F(IndependentSitesTest, EachSiteKeepsItsOwnLatencyAcrossAGatewayCrash) {
  add_independent_viewer(0);
  add_viewer(scenario_, 0, streams_);
  add_event(4, {}, scenario::GatewayFault{0, 0});
  run_scenario(8);
  for (const double time_s : {3.0, 7.0}) {
    EXPECT_LT(get_latency_ms("v0", "a/1", time_s), 10);
    EXPECT_LT(get_latency_ms("v0", "b/1", time_s), 35);
    EXPECT_GT(get_latency_ms("v1", "a/1", time_s), 160);
  }
  for (const std::string& stream : streams_) EXPECT_EQ(count_missed_frames("v0", stream, 5, 7.5), 0) << stream;
}

TEST_F(IndependentSitesTest, ASpectatorOfAnEdgeGetsANearSiteSooner) {
  const size_t edge_site_index = edge_test::add_edge_site(scenario_, "eu", 1, {0});
  add_independent_viewer(edge_site_index).last_hop = {.mbps = 50, .delay_ms = 10};
  run_scenario(6);
  EXPECT_LT(get_latency_ms("v0", "a/1", 5), 50);
  EXPECT_GT(get_latency_ms("v0", "c/1", 5), 190);
  for (const std::string& stream : streams_) EXPECT_EQ(count_missed_frames("v0", stream, 3, 5.5), 0) << stream;
}

}  // namespace
}  // namespace viewcast
