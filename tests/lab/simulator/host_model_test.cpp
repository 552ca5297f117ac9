#include "lab/simulator/host_model.h"

#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

class HostModelTest : public SystemTest {
 protected:
  HostModelTest() { add_viewer(scenario_, 1, {"a/0"}); }

  // The mean time from capture to the gateway of site b, of the frames of site a in the last second of a run of 3 s.
  double measure_arrival_delay_ms() {
    start_scenario(3);
    std::vector<double> delays_ms;
    simulation_->set_frame_observer([&](const FrameArrival& arrival) {
      if (arrival.site_index == 1 && arrival.track.site == make_site_id("a") && arrival.capture_time >= 2s)
        delays_ms.push_back(to_milliseconds(arrival.arrival_time - arrival.capture_time));
    });
    finish_scenario();
    EXPECT_GE(delays_ms.size(), 12);
    return std::reduce(delays_ms.begin(), delays_ms.end()) / static_cast<double>(delays_ms.size());
  }
};

TEST_F(HostModelTest, EachSettingDelaysFrames) {
  scenario_.sites[1].host.emplace();
  const double idle_delay_ms = measure_arrival_delay_ms();
  for (const scenario::HostSettings settings :
       {scenario::HostSettings{.wakeup_delay_ms = 4}, {.turn_ms = 8}, {.delivery_delay_ms = 4}}) {
    scenario_.sites[0].host = scenario_.sites[1].host = settings;
    EXPECT_THAT(measure_arrival_delay_ms() - idle_delay_ms, testing::AllOf(testing::Gt(1), testing::Lt(40)));
  }
}

// The viewer shares the camera's site, and a site's `host` key does not delay clients.
TEST_F(HostModelTest, WakeupDelayOptionAlsoDelaysClients) {
  add_viewer(scenario_, 0, {"a/0"});
  scenario_.sites[0].host.emplace();
  const auto measure_latency_ms = [&](const SimulationOptions& options) {
    run_scenario(3, options);
    const std::vector deliveries = list_deliveries(scenario_.viewers.back().name, "a/0");
    EXPECT_GE(deliveries.size(), 30);
    double sum_s = 0;
    for (const Delivery& delivery : deliveries) sum_s += delivery.time_s - delivery.capture_time_s;
    return 1000 * sum_s / static_cast<double>(deliveries.size());
  };
  const double idle_latency_ms = measure_latency_ms({});
  EXPECT_THAT(measure_latency_ms({.wakeup_delay_ms = 4}) - idle_latency_ms,
              testing::AllOf(testing::Gt(2), testing::Lt(40)));
}

TEST_F(HostModelTest, LoadHostEventAppliesOnlyDuringItsDuration) {
  add_event(0.5, 1, scenario::LoadHost{0, {.turn_ms = 8}});
  run_scenario(3);
  const HostStatistics* statistics = simulation_->find_host_statistics(0, 0);
  ASSERT_NE(statistics, nullptr);
  EXPECT_EQ(statistics->max_turn_duration, 8ms);
  EXPECT_LE(statistics->busy_time, 1s + 8ms);
  EXPECT_EQ(simulation_->find_host_statistics(1, 0), nullptr);
}

TEST_F(HostModelTest, GatewayServesAgainAfterARestartOrPauseWithinATurn) {
  scenario_.sites[0].gateway_count = 1;
  scenario_.sites[0].host = {.wakeup_delay_ms = 1, .turn_ms = 8};
  add_event(0.3, 0.001, scenario::GatewayFault{0, 0, scenario::Signal::kKill});
  add_event(0.6, 0.05, scenario::GatewayFault{0, 0, scenario::Signal::kStop});
  run_scenario(3);
  EXPECT_EQ(count_missed_frames(scenario_.viewers[0].name, "a/0", 2, 2.6), 0);
}

// The source's uplink carries 6 of the 12 requested copies, so the other sites must relay.
TEST_F(HostModelTest, FullUplinksLoseUnderThreePointsOnMachinesWithSchedulingJitter) {
  scenario_ = scenario::make_mesh_scenario(4);
  scenario_.warmup_s = 3;
  for (size_t site_index = 1; site_index < 4; ++site_index) {
    add_viewer(scenario_, site_index, {"a/0", "a/1", "a/2", "a/3"});
    scenario_.sites[site_index].uplink_mbps = get_copies_mbps(2);
  }
  scenario_.sites[0].uplink_mbps = get_copies_mbps(6);
  run_scenario(8);
  const double expected_quality = report_.scores.view_quality;
  EXPECT_GT(expected_quality, 0.85);
  for (scenario::Site& site : scenario_.sites)
    site.host = {.wakeup_delay_ms = 0.3, .turn_ms = 1, .delivery_delay_ms = 1};
  run_scenario(8);
  EXPECT_GT(report_.scores.view_quality, expected_quality - 0.03);
}

TEST_F(HostModelTest, CpuTimeFactorMakesTurnsTakeTime) {
  start_scenario(1, {.cpu_time_factor = 1});
  simulation_->run_until(0s);
  const HostStatistics* statistics = simulation_->find_host_statistics(0, 0);
  ASSERT_NE(statistics, nullptr);
  EXPECT_GT(statistics->busy_time, 0us);
}

}  // namespace
}  // namespace viewcast::simulator
