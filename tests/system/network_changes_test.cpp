#include "system/system_test.h"

namespace viewcast {
namespace {

using scenario::LinkSettings;

class NetworkChangesTest : public SystemTest {
 protected:
  NetworkChangesTest() { add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"}); }

  LinkSettings& link_ = scenario_.links[0].settings;
};

TEST_F(NetworkChangesTest, RefusedStreamsReturnUnaidedAfterALinkWasBelowOneStream) {
  add_link_change(2, &LinkSettings::mbps, 0.7);
  add_link_change(7, &LinkSettings::mbps, 100);
  run_scenario(14);
  EXPECT_THAT(get_stream_status("v0", "a/0", 6.9), testing::AnyOf("bandwidth", "unreachable"));
  EXPECT_GE(get_quality(12, 14), 0.98);
}

TEST_F(NetworkChangesTest, ALongLinkThatFallsToAFifthRecoversWithinFiveSeconds) {
  link_ = {.mbps = 10, .delay_ms = 180};
  add_link_change(3, &LinkSettings::mbps, 2);
  add_link_change(8, &LinkSettings::mbps, 10);
  run_scenario(15);
  EXPECT_LE(count_missed_frames("v0", "a/0", 5, 8), 2);
  EXPECT_GE(get_quality(13, 15), 0.98);
}

TEST_F(NetworkChangesTest, AHeldStreamLosesNothingWhenFourTimesTheCapacityIsRequestedAfterIdling) {
  scenario_.sites[0].camera_count = 10;
  link_.mbps = get_copies_mbps(2.5);
  auto& rankings = scenario_.viewers[0].rankings = {{0, {"a/0"}}, {10, {}}};
  for (int index = 0; index < 10; ++index) rankings[1].streams.push_back(fmt::format("a/{}", index));
  run_scenario(15);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 2, 14.5), 0);
  EXPECT_EQ(get_stream_status("v0", "a/1", 15), "granted");
  EXPECT_EQ(get_stream_status("v0", "a/9", 15), "bandwidth");
}

TEST_F(NetworkChangesTest, AmpleLinksWithJitterAndSchedulingNoiseGiveNoRefusal) {
  link_.jitter_ms = 10;
  Random random(1);
  for (int index = 0; index < 100; ++index) {
    add_event(index * 0.1, random.draw_uniform(0.001, 0.02),
              scenario::GatewayFault{random.draw_index(2), 0, scenario::Signal::kStop});
  }
  run_scenario(10);
  EXPECT_EQ(report_.scores.refusal_count, 0);
  EXPECT_GE(report_.scores.view_quality, 0.99);
  for (const size_t site_index : {0, 1}) {
    EXPECT_EQ(simulation_->get_gateway_status(site_index, *simulation_->find_gateway(site_index, 1)).takeover_count, 0);
  }
}

TEST_F(NetworkChangesTest, CapacityNearAStreamBoundaryCausesNoOscillation) {
  scenario_.warmup_s = 5;
  for (const double copy_count : {2.85, 2.95, 3.0, 3.05, 3.15}) {
    link_.mbps = get_copies_mbps(copy_count);
    run_scenario(35);
    EXPECT_LE(report_.scores.status_flips_per_viewer_minute, 4) << copy_count << " copies";
  }
}

TEST_F(NetworkChangesTest, ASlowRampEndsWhereAFreshStartWould) {
  link_.mbps = get_copies_mbps(3.5);
  run_scenario(10);
  const double fresh_quality = get_quality(7, 10);
  link_.mbps = get_copies_mbps(1.2);
  for (int step = 1; step <= 23; ++step)
    add_link_change(step, &LinkSettings::mbps, get_copies_mbps(1.2 + (0.1 * step)));
  run_scenario(33);
  EXPECT_NEAR(fresh_quality, 0.88, 0.02);
  EXPECT_NEAR(get_quality(30, 33), fresh_quality, 0.02);
}

TEST_F(NetworkChangesTest, AStepInPathDelayDoesNotMoveTheCaptureGrid) {
  scenario_.sites[0].clock_skew_ppm = scenario_.sites[1].clock_skew_ppm = 0;
  scenario_.viewers[0].rankings[0].streams = {"a/0", "b/0"};
  add_link_change(4, &LinkSettings::delay_ms, 150);
  add_link_change(9, &LinkSettings::delay_ms, 10);
  run_scenario(14);
  const double first_capture_time_s = find_first_delivery("v0", "a/0", 2).capture_time_s;
  for (const history::CapturedFrame& frame : simulation_->collect_history().frames) {
    if (frame.capture_time < 2s) continue;
    EXPECT_NEAR(std::remainder(to_seconds(frame.capture_time) - first_capture_time_s, 1 / 15.0), 0, 0.002);
  }
}

TEST_F(NetworkChangesTest, A1280BytePathWorksFromTheStartAndWhenItAppearsMidRun) {
  link_.mtu = 1280;
  add_link_change(3, &LinkSettings::mtu, 1500);
  run_scenario(3);
  EXPECT_GE(get_quality(1, 3), 0.98);
  link_.mtu = 1500;
  add_link_change(4, &LinkSettings::mtu, 1280);
  run_scenario(9);
  EXPECT_LE(count_missed_frames("v0", "a/0", 1, 8.5), 10);
  EXPECT_GE(get_quality(7, 9), 0.98);
}

TEST_F(NetworkChangesTest, AViewerOnASlowLastHopGetsItsTopRanksAndIsToldOfTheRest) {
  scenario_.viewers[0].last_hop = {.mbps = get_copies_mbps(2.5), .delay_ms = 2};
  add_viewer(scenario_, 1, scenario_.viewers[0].rankings[0].streams);
  run_scenario(10);
  EXPECT_LE(count_missed_frames("v0", "a/0", 4, 9.5), 1);
  EXPECT_EQ(get_stream_status("v0", "a/3", 10), "bandwidth");
  EXPECT_EQ(count_missed_frames("v1", "a/3", 1, 9.5), 0);
}

TEST_F(NetworkChangesTest, ALastHopWhoseQueueOverflowsAndDrainsInEveryFrameIsMeasured) {
  for (const double mbps : {5, 8, 10}) {
    SCOPED_TRACE(mbps);
    scenario_ = scenario::make_mesh_scenario(2);
    scenario_.rate_scale = 1;
    scenario_.stream.mbps = 5.5;
    scenario_.stream.layers = {
        {.mbps = 0.5, .utility = 0.3}, {.mbps = 1.4, .utility = 0.6}, {.mbps = 3.6, .utility = 1}};
    scenario_.sites[0].uplink_mbps = 100;
    add_viewer(scenario_, 0, {"a/0", "a/1"}).last_hop = {
        .mbps = mbps, .delay_ms = 8, .jitter_ms = 0.3, .queue = {.queue_ms = 50}};
    run_scenario(5);
    const GatewayStatus status = simulation_->get_gateway_status(0, *simulation_->find_active_gateway(0));
    EXPECT_NEAR(status.viewers.at(0).capacity.to_mbps() / mbps, 1, 0.2);
  }
}

TEST_F(NetworkChangesTest, DuplicationReorderingCorruptionAndLossCostAlmostNothing) {
  link_.loss_percent = link_.corrupt_percent = 1;
  link_.duplicate_percent = link_.reorder_percent = 10;
  run_scenario(8);
  EXPECT_GE(report_.scores.view_quality, 0.98);
}

}  // namespace
}  // namespace viewcast
