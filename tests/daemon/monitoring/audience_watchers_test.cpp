// The tally light, the list of watchers and the uplink's use while spectators watch, in the simulator.
#include <gmock/gmock.h>

#include "core/edge/audience_scenario.h"
#include "daemon/monitoring/site_usage.h"
#include "daemon/monitoring/watchers.h"
#include "lab/track_workload/track_workload.h"

namespace viewcast::edge_test {
namespace {

using testing::ElementsAre;

TEST(AudienceWatchers, AStudioThatFeedsAnEdgeReportsItsAudience) {
  Scenario scenario = scenario::make_mesh_scenario(2);
  const size_t edge_site_index = add_edge_site(scenario, "eu", 1, {0});
  add_spectator(scenario, edge_site_index, {"a/1"});
  AudienceRun run(scenario);
  simulator::TrackWorkload workload(run.simulation);
  workload.add_publisher({.site_index = 0});
  workload.add_subscriber(edge_site_index, {"*/*"}, Duration::max(), DataDeliveryMode::kLive);
  run.simulation.run_until(4s);
  const SpaceStatus status{.gateway = run.get_status(0, 0)};
  EXPECT_FALSE(is_camera_sent_out(status.gateway, status.gateway.cameras.at(0)));
  EXPECT_TRUE(is_camera_sent_out(status.gateway, status.gateway.cameras.at(1)));
  EXPECT_EQ(SiteUsage(status.gateway).get_uplink_rate(), status.gateway.cameras.at(1).rate);
  const std::vector<Watcher> watchers = list_watchers(status);
  ASSERT_EQ(watchers.size(), 1);
  EXPECT_EQ(watchers[0].viewer_name, "audience of edge eu/0");
  EXPECT_TRUE(watchers[0].is_outside);
  EXPECT_THAT(watchers[0].camera_indexes, ElementsAre(1));
  EXPECT_EQ(watchers[0].track_names.size(), 1);
}

TEST(AudienceWatchers, AStudioListsTheAudienceBelowARelay) {
  AudienceRun run(make_show_scenario(1));
  run.simulation.run_until(4s);
  const SpaceStatus status{.gateway = run.get_status(1, 0), .remote_gateways = {run.get_status(kRelayIndex, 0)}};
  const std::vector<Watcher> watchers = list_watchers(status);
  ASSERT_EQ(watchers.size(), 1);
  EXPECT_EQ(watchers[0].site_name, "hub");
  EXPECT_THAT(watchers[0].camera_indexes, ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace viewcast::edge_test
