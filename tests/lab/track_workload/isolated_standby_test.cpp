// A standby that is cut off from everything becomes active, and returns with a higher term.
#include <gmock/gmock.h>

#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

class IsolatedStandbyTest : public SystemTest {
 protected:
  // The path to the other site returns after outage_s, and those to the sibling and the clients after their lags.
  // Returns whether the first active gateway is still the active one.
  bool run_outage(size_t site_count, double outage_s, double sibling_lag_s = 0, double client_lag_s = 0) {
    using Peers = scenario::CutGateway::Peers;
    SCOPED_TRACE(testing::PrintToString(std::tuple(site_count, outage_s, sibling_lag_s, client_lag_s)));
    scenario_ = scenario::make_mesh_scenario(site_count, 20);
    for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
    add_event(4, outage_s + sibling_lag_s, scenario::PartitionGateways{.site_index = 0});
    add_event(4, outage_s + client_lag_s, scenario::CutGateway{.gateway_index = 1, .peers = Peers::kClients});
    if (site_count > 1) add_event(4, outage_s, scenario::CutGateway{.gateway_index = 1, .peers = Peers::kOtherSites});
    start_scenario(outage_s + 9);
    TrackWorkload workload(*simulation_);
    const auto& publisher = workload.add_publisher({});
    const auto& subscriber = workload.add_subscriber(site_count - 1);
    simulation_->run_until(3s);
    const Gateway* active_gateway = simulation_->find_active_gateway(0);
    finish_scenario();

    const TrackScore score = workload.score_track(publisher, subscriber, 2s, from_seconds(outage_s + 8));
    EXPECT_GT(score.published_count, 0);
    EXPECT_EQ(score.latencies.size(), score.published_count);
    return simulation_->find_active_gateway(0) == active_gateway;
  }
};

TEST_F(IsolatedStandbyTest, ItsReturnCostsNoTrackMessage) {
  for (const double outage_s : {1, 3, 8, 14}) EXPECT_TRUE(run_outage(2, outage_s)) << outage_s;
}

TEST_F(IsolatedStandbyTest, ItsReturnCostsNoTrackMessageIfItsSiblingAnswersLast) {
  for (const double outage_s : {3, 8, 14}) {
    for (const double lag_s : {0.1, 0.3, 1.0}) {
      run_outage(2, outage_s, lag_s);
      run_outage(2, outage_s, lag_s, lag_s);
    }
  }
}

TEST_F(IsolatedStandbyTest, ItDoesNotTakeOverInASpaceOfOneSite) {
  for (const double outage_s : {1, 3, 8, 14}) EXPECT_TRUE(run_outage(1, outage_s)) << outage_s;
}

TEST_F(IsolatedStandbyTest, LosingItsSiblingAndClientsAtOnceCostsItsSiteNoTrackMessage) {
  for (const auto& [site_count, delay_ms] : {std::pair(2, 20), {2, 80}, {3, 20}, {3, 80}}) {
    for (const size_t site_index : {0, 1}) {
      SCOPED_TRACE(testing::PrintToString(std::tuple(site_count, delay_ms, site_index)));
      scenario_ = scenario::make_mesh_scenario(site_count, delay_ms);
      for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
      add_event(4, 3, scenario::PartitionGateways{.site_index = site_index});
      add_event(4, 3,
                scenario::CutGateway{
                    .site_index = site_index, .gateway_index = 1, .peers = scenario::CutGateway::Peers::kClients});
      start_scenario(12);
      TrackWorkload workload(*simulation_);
      const auto& publisher = workload.add_publisher({.site_index = 1 - site_index});
      const auto& subscriber = workload.add_subscriber(site_index);
      finish_scenario();

      EXPECT_EQ(workload.score_track(publisher, subscriber, 2s, 11s).latencies.size(), 450);
    }
  }
}

}  // namespace
}  // namespace viewcast::simulator
