// Shapers, policers, TCP and Wi-Fi on the access line of site 0, which exchanges six streams with three peers.
#include <gtest/gtest.h>

#include "core/capacity/bottleneck_model.h"
#include "core/capacity/loss_histogram.h"
#include "core/capacity/test_network.h"

namespace viewcast::testing {
namespace {

using scenario::QueueSettings;

constexpr size_t kSiteCount = 4;

scenario::Scenario make_sites(double line_mbps = 120) {
  scenario::Scenario scenario =
      make_mesh(kSiteCount, 300, {.mbps = 1000, .delay_ms = 40, .jitter_ms = 0.3, .loss_percent = 0.001});
  scenario.sites[0].uplink_mbps = scenario.sites[0].downlink_mbps = line_mbps;
  return scenario;
}

Flow& get_flow(TestNetwork& network, size_t peer, bool is_outbound) {
  return is_outbound ? network.get_flow(0, peer) : network.get_flow(peer, 0);
}

void request_streams(TestNetwork& network, bool is_outbound = true) {
  for (size_t peer = 1; peer < kSiteCount; ++peer) get_flow(network, peer, is_outbound).demand = 2;
}

// The streams' worth of frames that arrive whole and on time from start_s to end_s.
double measure_stream_count(TestNetwork& network, double start_s, double end_s, bool is_outbound = true) {
  network.run_until(start_s);
  network.reset_statistics();
  network.run_until(end_s);
  int frame_count = 0;
  for (size_t peer = 1; peer < kSiteCount; ++peer)
    frame_count += get_flow(network, peer, is_outbound).on_time_frame_count;
  return frame_count / (15 * (end_s - start_s));
}

class TokenBucketTest : public ::testing::TestWithParam<QueueSettings> {};

TEST_P(TokenBucketTest, TheConfiguredRateHolds) {
  scenario::Scenario scenario = make_sites(70);
  scenario.sites[0].uplink_queue = GetParam();
  TestNetwork network(scenario);
  request_streams(network);
  EXPECT_GT(measure_stream_count(network, 6, 16), 0.99 * 4);
  EXPECT_NEAR(network.get_uplink_mbps(0), 70, 3.5);
  const bool is_policer = GetParam().queue_ms == 0;
  EXPECT_EQ(network.get_controller(0).get_condition(std::nullopt).is_policed, is_policer);
}

TEST_P(TokenBucketTest, ARateBelowTheConfiguredOneIsFound) {
  scenario::Scenario scenario = make_sites();
  scenario.sites[0].uplink_queue = GetParam();
  scenario.events.push_back({.time_s = 0, .action = scenario::SetSite{.uplink_mbps = 70}});
  TestNetwork network(scenario);
  request_streams(network);
  EXPECT_GT(measure_stream_count(network, 8, 18), 0.98 * 4);
  EXPECT_NEAR(network.get_uplink_mbps(0), 70, 3.5);
}

INSTANTIATE_TEST_SUITE_P(Shapers, TokenBucketTest,
                         ::testing::Values(QueueSettings{.burst_kb = 32}, QueueSettings{.burst_kb = 128},
                                           QueueSettings{.burst_kb = 1000}));
INSTANTIATE_TEST_SUITE_P(Policers, TokenBucketTest,
                         ::testing::Values(QueueSettings{.queue_ms = 0, .burst_kb = 16},
                                           QueueSettings{.queue_ms = 0, .burst_kb = 64},
                                           QueueSettings{.queue_ms = 0, .burst_kb = 1000}));

TEST(AccessLineTest, OnlyASmallBurstAllowanceNeedsFrequentTurns) {
  for (const bool is_policed : {false, true}) {
    scenario::Scenario scenario = make_sites();
    if (is_policed) scenario.sites[0].uplink_queue = {.queue_ms = 0, .burst_kb = 16};
    TestNetwork network(scenario);
    request_streams(network);
    network.run_until(3);
    EXPECT_EQ(network.get_controller(0).get_max_turn_interval(network.get_local_time(0)).value_or(1s) < 500us,
              is_policed);
  }
}

TEST(AccessLineTest, LateWakeupsDoNotLowerThePolicedRate) {
  scenario::Scenario scenario = make_sites();
  scenario.sites[0].uplink_queue = {.queue_ms = 0, .burst_kb = 16};
  TestNetwork network(scenario);
  request_streams(network);
  for (int step = 0; step < 700; ++step) {
    network.run_until((0.01 * step) - 2);
    network.pause_site(0, 3ms);
  }
  EXPECT_NEAR(network.get_uplink_mbps(0), 120, 2);
}

TEST(AccessLineTest, AnOverloadedPolicerIsNotTakenForATinyBucketAtTheConfiguredRate) {
  for (const double burst_kb : {32, 100, 300}) {
    scenario::Scenario scenario = make_sites(130);
    scenario.rate_scale = 0.6;
    scenario.sites[0].uplink_queue = {.queue_ms = 0, .burst_kb = burst_kb};
    scenario.events.push_back({.time_s = 0, .action = scenario::SetSite{.uplink_mbps = 80}});
    TestNetwork network(scenario);
    request_streams(network);
    EXPECT_GT(measure_stream_count(network, 4, 8), 0.95 * 4) << burst_kb;
  }
}

TEST(AccessLineTest, SendersShareAPolicedDownlink) {
  scenario::Scenario scenario = make_sites(200);
  scenario.sites[0].downlink_queue = {.queue_ms = 0, .burst_kb = 64};
  TestNetwork network(scenario);
  request_streams(network, false);
  EXPECT_GT(measure_stream_count(network, 3, 8, false), 0.99 * 6);
  EXPECT_TRUE(network.get_controller(0).get_downlink_condition(network.get_local_time(0)).is_policed);
}

TEST(AccessLineTest, ADownlinkThatFallsBehindAShortQueueOrAPolicerIsMeasuredAndRecovers) {
  for (const QueueSettings& queue : {QueueSettings{.queue_ms = 10}, QueueSettings{.queue_ms = 0, .burst_kb = 64}}) {
    scenario::Scenario scenario = make_sites(200);
    scenario.sites[0].downlink_queue = queue;
    scenario.events.push_back({.time_s = 3, .action = scenario::SetSite{.downlink_mbps = 60}});
    scenario.events.push_back({.time_s = 9, .action = scenario::SetSite{.downlink_mbps = 200}});
    TestNetwork network(scenario);
    request_streams(network, false);
    EXPECT_GT(measure_stream_count(network, 6, 8, false), 0.95 * 3);
    EXPECT_NEAR(network.get_downlink_mbps(0), 57, 4);
    EXPECT_GT(measure_stream_count(network, 38, 40, false), 0.95 * 6);
  }
}

TEST(AccessLineTest, RandomLossOnSaturatedPathsIsNoOverflowOfTheDownlink) {
  scenario::Scenario scenario = make_sites(200);
  for (scenario::Link& link : scenario.links) link.settings.loss_percent = 15;
  for (size_t peer = 1; peer < kSiteCount; ++peer) scenario.sites[peer].uplink_mbps = 34;
  TestNetwork network(scenario);
  request_streams(network, false);
  network.run_until(10, [&] { ASSERT_GT(network.get_downlink_mbps(0), 190) << "at " << network.get_time_s(); });
}

TEST(AccessLineTest, AnUplinkLimitBelowTheLeastEstimateHolds) {
  const BitRate limit = kMinCapacity / 4;
  const CapacityController controller({.uplink_capacity = BitRate::from_mbps(10), .uplink_limit = limit});
  EXPECT_EQ(controller.get_uplink_pacing_rate(), limit);
  EXPECT_LE(controller.get_uplink_capacity(), limit);
}

TEST(AccessLineTest, ATcpUploadGetsWhatTheStreamsLeave) {
  scenario::Scenario scenario = make_sites();
  scenario.events.push_back({.time_s = 2, .action = scenario::TcpTransfer{}});
  TestNetwork network(scenario);
  request_streams(network);
  network.run_until(10);
  const uint64_t byte_count = network.get_model().get_uplink(0).get_tcp_byte_count();
  network.run_until(30, [&] { ASSERT_GT(network.get_uplink_mbps(0), 100) << network.get_time_s(); });
  EXPECT_GT(network.get_model().get_uplink(0).get_tcp_byte_count() - byte_count,
            BitRate::from_mbps(20).get_byte_count(20s));
}

TEST(AccessLineTest, UnderFqCodelAdmissionLeavesATcpUploadItsFairShareWhileItLasts) {
  scenario::Scenario scenario = make_sites();
  scenario.sites[0].uplink_queue = {.discipline = QueueSettings::Discipline::kFqCodel, .queue_ms = 1000};
  scenario.events.push_back({.time_s = 3, .duration_s = 8, .action = scenario::TcpTransfer{}});
  TestNetwork network(scenario);
  request_streams(network);
  network.get_flow(0, 1).demand = 1;
  const auto get_admissible_mbps = [&] {
    return network.get_controller(0).get_admissible_capacity(network.get_local_time(0), std::nullopt).to_mbps();
  };
  network.run_until(3);
  EXPECT_NEAR(get_admissible_mbps(), 120, 2);
  network.run_until(5);
  // Three of the four flows are the gateway's.
  network.run_until(11, [&] { ASSERT_NEAR(get_admissible_mbps(), 90, 2) << network.get_time_s(); });
  network.run_until(12);
  EXPECT_NEAR(get_admissible_mbps(), 120, 2);
}

TEST(AccessLineTest, AQueueThatTcpFillsIsReportedAndTheRateReturnsWithinASecond) {
  for (const bool is_download : {false, true}) {
    scenario::Scenario scenario = make_sites();
    scenario.sites[0].uplink_queue.queue_ms = scenario.sites[0].downlink_queue.queue_ms = 500;
    scenario.events.push_back(
        {.time_s = 2, .duration_s = 25, .action = scenario::TcpTransfer{.is_download = is_download}});
    TestNetwork network(scenario);
    request_streams(network, !is_download);
    const auto get_condition = [&] {
      const CapacityController& controller = network.get_controller(0);
      return is_download ? controller.get_downlink_condition(network.get_local_time(0))
                         : controller.get_condition(std::nullopt);
    };
    network.run_until(27);
    EXPECT_GT(get_condition().competing_delay, 200ms) << is_download;
    EXPECT_TRUE(describe_line_problem("the line", get_condition()));
    // The queue takes 0.5 s to drain, and a frame is counted 0.3 s after its capture.
    EXPECT_GT(measure_stream_count(network, 28.8, 31, !is_download), 0.97 * 6) << is_download;
    EXPECT_FALSE(describe_line_problem("the line", get_condition()));
  }
}

TEST(AccessLineTest, AQueueThatGrowsOnAnIdlePathSaysNothingOfItsRate) {
  scenario::Scenario scenario = make_mesh(2, 400, {.mbps = 100, .delay_ms = 40});
  for (int step = 1; step <= 50; ++step) {
    add_link_event(scenario, 3 + (0.1 * step), 1, &scenario::LinkSettings::delay_ms, 40 + (12 * step));
  }
  TestNetwork network(scenario);
  network.run_until(1);
  network.run_until(10, [&] { ASSERT_NEAR(network.get_link_mbps(0, 1), 100, 4) << network.get_time_s(); });
}

TEST(AccessLineTest, WiFiAggregationAndPausesLeaveTheEstimateAlone) {
  const QueueSettings wifi{.queue_ms = 250, .aggregation_ms = 30, .pause_ms = 150};
  TestNetwork network(make_mesh(2, 10'000, {.mbps = 70, .delay_ms = 1, .queue = wifi}),
                      {.path_kind = PathKind::kLocal});
  network.get_flow(0, 1).demand = 6;
  network.run_until(3);
  network.run_until(15, [&] { ASSERT_EQ(network.get_flow(0, 1).admitted_count, 4) << network.get_time_s(); });
}

TEST(AccessLineTest, AWiFiHopRecoversFromAFade) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const QueueSettings wifi{.queue_ms = 250, .aggregation_ms = 30};
    scenario::Scenario scenario = make_mesh(2, 10'000, {.mbps = 70, .delay_ms = 1, .queue = wifi});
    scenario.seed = seed;
    add_link_event(scenario, 2, 1, &scenario::LinkSettings::mbps, 4);
    add_link_event(scenario, 4, 1, &scenario::LinkSettings::mbps, 70);
    TestNetwork network(scenario, {.path_kind = PathKind::kLocal});
    network.get_flow(0, 1).demand = 3;
    network.run_until(9);
    EXPECT_EQ(network.get_flow(0, 1).admitted_count, 3) << "seed " << seed;
  }
}

TEST(AccessLineTest, AShapedUplinkRecoversFromOtherTraffic) {
  for (const double burst_kb : {128, 400, 1000}) {
    scenario::Scenario scenario = make_sites();
    scenario.rate_scale = 0.1;
    scenario.sites[0].uplink_queue = {.burst_kb = burst_kb};
    scenario.events.push_back({.time_s = 2, .duration_s = 6, .action = scenario::CrossTraffic{.mbps = 65}});
    TestNetwork network(scenario);
    request_streams(network);
    EXPECT_GT(measure_stream_count(network, 13, 15), 0.98 * 6) << burst_kb;
  }
}

TEST(AccessLineTest, AdmissionLeavesRoomToRecoverFromWiFiPauses) {
  const QueueSettings wifi{.queue_ms = 250, .aggregation_ms = 30, .pause_ms = 150};
  TestNetwork network(make_mesh(2, 10'000, {.mbps = 70, .delay_ms = 1, .queue = wifi}),
                      {.path_kind = PathKind::kLocal});
  network.get_flow(0, 1).demand = 6;
  network.run_until(10);
  const BitRate capacity =
      network.get_controller(0).get_admissible_capacity(network.get_local_time(0), network.get_path(0, 1));
  // The pauses take 3.75% of the time.
  EXPECT_NEAR(capacity.to_mbps() / 70, 0.93, 0.03);
}

TEST(AccessLineTest, AFullUplinkWithItsConfiguredRateKeepsAShortQueue) {
  TestNetwork network(make_sites(96), {.max_wake_delay = 2ms});
  request_streams(network);
  EXPECT_GT(measure_stream_count(network, 2, 6), 0.99 * 6);
  EXPECT_LE(network.get_model().get_uplink(0).get_statistics(6s).queue_delay_p99_ms, 4);
}

TEST(AccessLineTest, LowLatencyHalvesTheQueueOfAFullUplink) {
  TestNetwork network(make_sites(96));
  network.get_controller(0).set_low_latency(true);
  request_streams(network);
  EXPECT_GT(measure_stream_count(network, 2, 6), 0.99 * 6);
  EXPECT_LE(network.get_model().get_uplink(0).get_statistics(6s).queue_delay_p99_ms, 5);
}

TEST(AccessLineTest, AChangedConfigurationAppliesAtOnceAndAnUnchangedOneKeepsTheEstimate) {
  const auto mbps = BitRate::from_mbps;
  CapacityController controller({.uplink_capacity = mbps(200), .downlink_capacity = mbps(200)});
  controller.seed_site({}, {.uplink_rate = mbps(100), .downlink_rate = mbps(100)});
  controller.set_configured_rates({}, mbps(200), mbps(200), std::nullopt);
  EXPECT_NEAR(controller.get_uplink_capacity().to_mbps(), 100, 0.01);
  EXPECT_NEAR(controller.get_downlink_capacity().to_mbps(), 100, 0.01);
  controller.set_configured_rates({}, mbps(200), mbps(300), mbps(50));
  EXPECT_NEAR(controller.get_uplink_capacity().to_mbps(), 50, 0.01);
  EXPECT_NEAR(controller.get_downlink_capacity().to_mbps(), 300, 0.01);
  controller.set_configured_rates({}, mbps(200), mbps(300), std::nullopt);
  EXPECT_NEAR(controller.get_uplink_capacity().to_mbps(), 200, 0.01);
}

TEST(LossHistogramTest, TellsAThresholdFromRandomLoss) {
  for (const bool has_threshold : {false, true}) {
    Random random(1);
    LossHistogram histogram;
    for (int index = 0; index < 5000; ++index) {
      const double backlog_bytes = random.draw_uniform(0, 66'000);
      histogram.add_packet(backlog_bytes);
      if (random.draw_uniform() < 0.01 || (has_threshold && backlog_bytes > 64'000)) histogram.add_loss(backlog_bytes);
    }
    const auto threshold = histogram.find_threshold();
    ASSERT_EQ(threshold.has_value(), has_threshold);
    EXPECT_NEAR(threshold.value_or(LossHistogram::Threshold{64'000}).backlog_bytes, 64'000, 8000);
  }
}

}  // namespace
}  // namespace viewcast::testing
