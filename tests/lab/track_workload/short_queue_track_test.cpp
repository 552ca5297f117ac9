// An uplink with a queue of 15 ms falls from 200 to 3 Mbps for 35 s. It then carries a track, and refuses both streams.
#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

// The parameter is the seed.
class ShortQueueTrackTest : public SystemTest, public testing::WithParamInterface<int> {};

TEST_P(ShortQueueTrackTest, ProbesDropFewPacketsAndTheEstimateRecovers) {
  scenario_ = scenario::make_mesh_scenario(2, 40);
  for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms.reset();
  scenario_.seed = GetParam();
  scenario_.stream.mbps = 3.6;
  scenario_.links[0].settings.mbps = 1000;
  for (scenario::Site& site : scenario_.sites) site.uplink_mbps = site.downlink_mbps = 200;
  scenario_.sites[0].camera_count = 2;
  scenario_.sites[0].uplink_queue.queue_ms = 15;
  add_viewer(scenario_, 1, {"a/0", "a/1"});
  add_event(5, {}, scenario::SetSite{.uplink_mbps = 3});
  add_event(40, {}, scenario::SetSite{.uplink_mbps = 200});
  start_scenario(48);
  TrackWorkload workload(*simulation_);
  const auto& publisher = workload.add_publisher({.payload_size = 100});
  const auto& subscriber = workload.add_subscriber(1);
  const auto count_drops_until = [&](Duration time) {
    simulation_->run_until(time);
    return simulation_->get_network().get_uplink(0).get_statistics(time).dropped_packet_count;
  };
  const uint64_t initial_drop_count = count_drops_until(10s);
  // One probe runs each second, and its train of kMinTrainSize still exceeds this queue.
  EXPECT_LE(count_drops_until(40s) - initial_drop_count, 3 * 30);
  simulation_->run_to_end();

  const TrackScore score = workload.score_track(publisher, subscriber, 10s, 47s);
  EXPECT_EQ(score.latencies.size(), score.published_count);
  EXPECT_LT(find_first_delivery("v0", "a/0", 40).time_s, 42.5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShortQueueTrackTest, testing::Range(1, 9));

}  // namespace
}  // namespace viewcast::simulator
