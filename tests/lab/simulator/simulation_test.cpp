#include <fstream>
#include <nlohmann/json.hpp>

#include "lab/simulator/loss_breakdown.h"
#include "lab/simulator/simulated_run.h"
#include "platform/files/read_file.h"
#include "support/temporary_directory.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

class SimulationTest : public SystemTest {
 protected:
  SimulationTest() {
    scenario_ = scenario::make_mesh_scenario(3);
    add_viewer(scenario_, 1, {"a/0", "a/1", "a/2"});
    add_viewer(scenario_, 2, {"a/0", "b/0"});
  }

  void add_noise_and_a_crash() {
    for (scenario::Link& link : scenario_.links) {
      link.settings.jitter_ms = link.settings.loss_percent = link.settings.corrupt_percent = 1;
      link.settings.duplicate_percent = link.settings.reorder_percent = 2;
    }
    add_event(1.5, 1, scenario::GatewayFault{.site_index = 0});
  }

  history::RunHistory record_history(const SimulationOptions& options = {}) {
    run_scenario(4, options);
    return simulation_->collect_history();
  }

  // Also checks that the causes add up to the lost quality.
  LossShares compute_losses() {
    start_scenario(8);
    const LossShares losses = run_with_loss_breakdown(*simulation_).total;
    finish_scenario();
    EXPECT_NEAR(std::reduce(losses.begin(), losses.end()), 1 - report_.scores.view_quality, 0.02);
    return losses;
  }

  static LossCause find_largest_cause(const LossShares& losses) {
    return static_cast<LossCause>(std::ranges::max_element(losses) - losses.begin());
  }
};

TEST_F(SimulationTest, HistoriesDependOnTheSeedAndNotOnThreadsOrInterruptions) {
  add_noise_and_a_crash();
  const history::RunHistory expected = record_history();
  EXPECT_TRUE(record_history({.thread_count = 3}) == expected);
  start_scenario(4);
  simulation_->set_sampler(1700us, [] {});
  simulation_->run_to_end();
  EXPECT_TRUE(simulation_->collect_history() == expected);
  ++scenario_.seed;
  EXPECT_FALSE(record_history() == expected);
}

TEST_F(SimulationTest, RealTlsReplaysTooAndScoresLikeItsSubstitute) {
  add_noise_and_a_crash();
  record_history();
  // view_quality would count the frames that are still in flight at the end as lost.
  const double expected_quality = get_quality(2, 4);
  const history::RunHistory history = record_history({.uses_tls = true});
  EXPECT_NEAR(get_quality(2, 4), expected_quality, 0.03);
  EXPECT_GT(get_quality(2, 4), 0.9);
  EXPECT_TRUE(record_history({.uses_tls = true}) == history);
}

TEST_F(SimulationTest, LatencyIsTheLinkDelayPlusTransmissionWhateverTheSiteClocks) {
  scenario_.sites[0].clock_offset_ms = -5000;
  scenario_.sites[1].clock_offset_ms = 7000;
  run_scenario(4);
  EXPECT_THAT(report_.scores.latency_ms.p50, testing::AllOf(testing::Gt(30), testing::Lt(45)));
}

TEST_F(SimulationTest, BusiestSelectsTheGatewayThatSendsAndItRestartsOnTime) {
  add_event(1, 1, scenario::GatewayFault{.site_index = 0});
  add_event(4, 1, scenario::GatewayFault{.site_index = 0});
  start_scenario(6);
  const auto list_running = [this](Duration time) {
    simulation_->run_until(time);
    return std::array{simulation_->find_gateway(0, 0) != nullptr, simulation_->find_gateway(0, 1) != nullptr};
  };
  EXPECT_THAT(list_running(1999ms), testing::ElementsAre(false, true));
  EXPECT_THAT(list_running(2001ms), testing::ElementsAre(true, true));
  EXPECT_THAT(list_running(4001ms), testing::ElementsAre(true, false));
}

TEST_F(SimulationTest, TwoSitesBehindNatsCannotReachEachOtherDirectly) {
  scenario_.sites[0].is_behind_nat = scenario_.sites[1].is_behind_nat = true;
  run_scenario(4);
  EXPECT_GE(report_.scores.view_quality, 0.98);
  EXPECT_EQ(simulation_->find_active_gateway(1)->get_tree_nodes().at(0).parent, make_site_id("c"));
}

TEST_F(SimulationTest, CamerasOfferTheScenariosRateAndKeyFrameInterval) {
  scenario_.stream = {.fps = 20, .mbps = 1.6, .size_jitter = 0.1, .keyframe_interval = 10, .keyframe_size_ratio = 11};
  run_scenario(10);
  std::vector<history::CapturedFrame> frames = simulation_->collect_history().frames;
  std::erase_if(frames, [](const history::CapturedFrame& frame) { return frame.stream != "c/3"; });
  EXPECT_NEAR(frames.size(), 200, 1);
  EXPECT_NEAR(std::ranges::count(frames, true, &history::CapturedFrame::is_keyframe), 20.5, 0.5);
  for (const auto& frame : frames) EXPECT_NEAR(frame.size / (frame.is_keyframe ? 55000.0 : 5000.0), 1, 0.1001);
}

TEST_F(SimulationTest, LossBreakdownAttributesLossToAFullUplink) {
  scenario_.sites[0].uplink_mbps = get_copies_mbps(1.5);
  EXPECT_EQ(find_largest_cause(compute_losses()), LossCause::kBandwidthFull);
}

TEST_F(SimulationTest, LossBreakdownFindsCapacityThatDirectDeliveryLeavesIdle) {
  scenario_.policy = "direct";
  scenario_.viewers[1].rankings[0].streams = {"a/0", "a/1"};
  scenario_.links[1].settings.mbps = get_copies_mbps(1.5);
  EXPECT_EQ(find_largest_cause(compute_losses()), LossCause::kBandwidthIdleAtHolder);
}

TEST_F(SimulationTest, LossBreakdownTellsUnreachableSitesFromDeadCameras) {
  add_event(3, {}, scenario::CameraFault{"a/0"});
  EXPECT_EQ(find_largest_cause(compute_losses()), LossCause::kCamera);
  scenario_.events = {{3, {}, scenario::Partition{{{{0}, {1, 2}}}}}};
  EXPECT_EQ(find_largest_cause(compute_losses()), LossCause::kUnreachable);
}

TEST_F(SimulationTest, LossBreakdownAttributesARefusedUpperLayerToThatLayer) {
  scenario_.stream.layers = {{.mbps = 0.15, .utility = 0.25}, {.mbps = 1.35}};
  scenario_.sites[0].uplink_mbps = get_copies_mbps(1.7);
  start_scenario(8);
  const LossBreakdown breakdown = run_with_loss_breakdown(*simulation_);
  finish_scenario();
  const LossShares& upper = breakdown.by_layer.at(1);
  EXPECT_TRUE(is_bandwidth_cause(find_largest_cause(upper)));
  EXPECT_NEAR(std::reduce(upper.begin(), upper.end()), report_.scores.view_coverage - report_.scores.view_quality,
              0.02);
}

TEST_F(SimulationTest, LossBreakdownAttributesTheWaitForAKeyFrameToTheLossBeforeIt) {
  scenario_.stream.layers = {{.mbps = 0.15, .utility = 0.25}, {.mbps = 1.35, .keyframe_interval = 30}};
  scenario_.links = {{{0, 1}, {.mbps = 100, .delay_ms = 200}}};
  scenario_.viewers.pop_back();
  for (const double time_s : {3, 5, 7}) add_event(time_s, 0.07, scenario::Partition{{{{0}, {1}}}});
  EXPECT_EQ(find_largest_cause(compute_losses()), LossCause::kChainAfterLoss);
}

TEST_F(SimulationTest, RunDirectoryHoldsTrueFiguresBesideEstimatesAndTheOptionalReports) {
  const TemporaryDirectory directory;
  scenario_.duration_s = 4;
  const SimulatedRun run = simulate_to_directory(scenario_, {}, {true, true}, directory.get_path());
  EXPECT_GE(run.report.scores.view_quality, 0.98);
  const auto report = nlohmann::json::parse(std::ifstream(directory.get_path() / "gateways.json"));
  const nlohmann::json& link = report["sites"]["a"]["links"]["b"];
  EXPECT_EQ(link["delay_ms"], 30);
  EXPECT_NEAR(link["estimate"]["delay_ms"].get<double>(), 30, 2);
  EXPECT_THAT(read_file(directory.get_path() / "timeline.txt", 1 << 20), testing::HasSubstr("b a/1: flowing from a"));
  EXPECT_TRUE(std::filesystem::exists(directory.get_path() / "loss_breakdown.json"));
}

}  // namespace
}  // namespace viewcast::simulator
