// A standby that is cut off from everything becomes active, and returns with a higher term.
#include <gmock/gmock.h>

#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

using IsolatedStandbyTest = SystemTest;

TEST_F(IsolatedStandbyTest, ItsReturnCostsNoTrackMessage) {
  using Peers = scenario::CutGateway::Peers;
  for (const double outage_s : {1, 3, 8, 14}) {
    SCOPED_TRACE(outage_s);
    scenario_ = scenario::make_mesh_scenario(2, 20);
    for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
    add_event(4, outage_s, scenario::PartitionGateways{.site_index = 0});
    for (const Peers peers : {Peers::kClients, Peers::kOtherSites})
      add_event(4, outage_s, scenario::CutGateway{.site_index = 0, .gateway_index = 1, .peers = peers});
    start_scenario(outage_s + 9);
    TrackWorkload workload(*simulation_);
    const auto& publisher = workload.add_publisher({});
    const auto& subscriber = workload.add_subscriber(1);
    simulation_->run_until(3s);
    const Gateway* active_gateway = simulation_->find_active_gateway(0);
    finish_scenario();

    const TrackScore score = workload.score_track(publisher, subscriber, 2s, from_seconds(outage_s + 8));
    EXPECT_GT(score.published_count, 0);
    EXPECT_EQ(score.latencies.size(), score.published_count);
    EXPECT_EQ(simulation_->find_active_gateway(0), active_gateway);
  }
}

}  // namespace
}  // namespace viewcast::simulator
