// A route's delay is below the deadline, and its messages still cannot be delivered.
#include <gmock/gmock.h>

#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

using LateTrackTest = SystemTest;

TEST_F(LateTrackTest, ATrackIsAvailableOnlyIfItsMessagesAreDelivered) {
  for (const auto& [delay_ms, error_ms] : {std::pair{270, 1}, {270, 20}, {290, 1}, {290, 20}}) {
    SCOPED_TRACE(fmt::format("delay_ms = {}, error_ms = {}", delay_ms, error_ms));
    scenario_ = scenario::make_mesh_scenario(2, delay_ms);
    scenario_.deadline_ms = 300;
    for (scenario::Site& site : scenario_.sites) {
      site.camera_count = 0;
      site.wall_clock_error_ms = error_ms;
    }
    start_scenario(6);
    TrackWorkload workload(*simulation_);
    const auto& publisher = workload.add_publisher({});
    const auto& subscriber = workload.add_subscriber(1);
    finish_scenario();

    EXPECT_EQ(workload.score_track(publisher, subscriber, 3s, 5s).latencies.size(), error_ms == 1 ? 100 : 0);
    EXPECT_EQ(subscriber.routes.at(workload.get_track_id(publisher)).state,
              error_ms == 1 ? DataTrackState::kAvailable : DataTrackState::kUnreachable);
  }
}

}  // namespace
}  // namespace viewcast::simulator
