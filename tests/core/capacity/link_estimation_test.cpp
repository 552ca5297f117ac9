// One link from site 0 to site 1, between uplinks and downlinks that are no bottleneck.
#include <gtest/gtest.h>

#include "core/capacity/test_network.h"

namespace viewcast::testing {
namespace {

using scenario::LinkSettings;

constexpr int kOverloadDemand = 40;

scenario::Scenario make_link(const LinkSettings& link, double rate_scale = 0.1) {
  scenario::Scenario scenario = make_mesh(2, 1000, link);
  scenario.rate_scale = rate_scale;
  return scenario;
}

struct LinkCase {
  LinkSettings link;
  double rate_scale = 1;
  double tolerance = 0;
};

class LinkAccuracyTest : public ::testing::TestWithParam<LinkCase> {};

TEST_P(LinkAccuracyTest, EstimateIsAccurateAndStableUnderOverload) {
  const LinkCase& link_case = GetParam();
  TestNetwork network(make_link(link_case.link, link_case.rate_scale));
  network.get_flow(0, 1).demand = kOverloadDemand;
  network.run_until(5);
  network.run_until(15,
                    [&] { ASSERT_NEAR(network.get_link_mbps(0, 1) / link_case.link.mbps, 1, link_case.tolerance); });
  const PathEstimate estimate = network.get_estimate(0, 1);
  EXPECT_NEAR(estimate.loss_ratio * 100, link_case.link.loss_percent, 0.4 * link_case.link.loss_percent);
  EXPECT_NEAR(estimate.mean_loss_burst_length, link_case.link.loss_burst_packets, 0.5);
  EXPECT_NEAR(to_milliseconds(estimate.one_way_delay), link_case.link.delay_ms, 3 + (0.2 / link_case.rate_scale));
  EXPECT_NEAR(to_milliseconds(estimate.round_trip_time), 2 * link_case.link.delay_ms + 10, 15);
}

INSTANTIATE_TEST_SUITE_P(
    Links, LinkAccuracyTest,
    ::testing::Values(
        LinkCase{{.mbps = 80, .delay_ms = 180, .jitter_ms = 1}, 1, 0.015},
        LinkCase{{.mbps = 400, .delay_ms = 20, .jitter_ms = 1}, 0.1, 0.015},
        LinkCase{{.mbps = 100, .delay_ms = 60, .jitter_ms = 1}, 0.02, 0.02},
        LinkCase{{.mbps = 100, .delay_ms = 60, .jitter_ms = 5, .loss_percent = 1, .loss_burst_packets = 2}, 1, 0.025},
        LinkCase{{.mbps = 100, .delay_ms = 60, .jitter_ms = 1, .loss_percent = 10}, 0.5, 0.025}));

TEST(LinkEstimationTest, ProbesMeasureAnIdleLinkBeforeTheCamerasStart) {
  for (const double mbps : {80, 400, 900}) {
    TestNetwork network(make_link({.mbps = mbps, .delay_ms = 90, .jitter_ms = 1}));
    network.run_until(0);
    EXPECT_NEAR(network.get_link_mbps(0, 1) / mbps, 1, 0.04) << mbps;
  }
}

TEST(LinkEstimationTest, AnUnprobedLinkLearnsFromItsFirstFrames) {
  TestNetwork network(make_link({.mbps = 100, .delay_ms = 40, .jitter_ms = 1}), {.is_probing_enabled = false});
  network.get_flow(0, 1).demand = 4;
  network.run_until(1);
  EXPECT_NEAR(network.get_link_mbps(0, 1), 100, 4);
  EXPECT_EQ(network.get_flow(0, 1).probe_byte_count, 0);
}

TEST(LinkEstimationTest, AnOverloadedLinkIsNearlyFullWithAShortQueue) {
  for (const Duration max_wake_delay : {0ms, 4ms}) {
    TestNetwork network(make_link({.mbps = 193, .delay_ms = 60, .jitter_ms = 1}, 0.5),
                        {.max_wake_delay = max_wake_delay});
    network.get_flow(0, 1).demand = kOverloadDemand;
    network.run_until(3);
    network.reset_statistics();
    network.run_until(13);
    const Flow& flow = network.get_flow(0, 1);
    EXPECT_EQ(flow.on_time_frame_count, flow.frame_count);
    EXPECT_GT(flow.on_time_frame_count / 150.0 * kStreamMbps, 0.95 * 193);
    EXPECT_LT(network.get_link(0, 1).get_fifo().get_statistics(13s).queue_delay_p95_ms, 11);
  }
}

TEST(LinkEstimationTest, FollowsAHalvingAndTheReturnOfCapacity) {
  scenario::Scenario scenario = make_link({.mbps = 200, .delay_ms = 60, .jitter_ms = 1});
  add_link_event(scenario, 5, 1, &LinkSettings::mbps, 100);
  add_link_event(scenario, 10, 1, &LinkSettings::mbps, 200);
  TestNetwork network(scenario);
  network.get_flow(0, 1).demand = kOverloadDemand;
  network.run_until(5.5);
  EXPECT_NEAR(network.get_link_mbps(0, 1), 100, 8);
  network.run_until(11.5);
  EXPECT_GT(network.get_link_mbps(0, 1), 185);
  // One round trip of 2 frames, plus 3.
  EXPECT_LE(network.get_flow(0, 1).top_stream_miss_count, 5);
}

TEST(LinkEstimationTest, RecoversFrom80To400MbpsAt180MsWithinThreeSeconds) {
  scenario::Scenario scenario = make_link({.mbps = 400, .delay_ms = 180, .jitter_ms = 1});
  add_link_event(scenario, 5, 1, &LinkSettings::mbps, 80);
  add_link_event(scenario, 10, 1, &LinkSettings::mbps, 400);
  TestNetwork network(scenario);
  network.get_flow(0, 1).demand = kOverloadDemand;
  network.run_until(5.6);
  EXPECT_GT(network.get_link_mbps(0, 1), 70);
  EXPECT_LT(network.get_link_mbps(0, 1), 100);
  network.run_until(6.5);
  EXPECT_NEAR(network.get_link_mbps(0, 1), 80, 2);
  network.run_until(13);
  EXPECT_GT(network.get_link_mbps(0, 1), 380);
  // One round trip of 5 frames, plus 3.
  EXPECT_LE(network.get_flow(0, 1).top_stream_miss_count, 8);
}

TEST(LinkEstimationTest, ALinkShapedBelowOneStreamRecoversUnaided) {
  scenario::Scenario scenario = make_link({.mbps = 100, .delay_ms = 40, .jitter_ms = 1});
  add_link_event(scenario, 3, 1, &LinkSettings::mbps, 8);
  add_link_event(scenario, 20, 1, &LinkSettings::mbps, 100);
  TestNetwork network(scenario);
  network.get_flow(0, 1).demand = 4;
  network.run_until(19);
  EXPECT_EQ(network.get_flow(0, 1).admitted_count, 0);
  network.run_until(24);
  EXPECT_EQ(network.get_flow(0, 1).admitted_count, 4);
}

TEST(LinkEstimationTest, AnIdleEstimateDoesNotInflate) {
  TestNetwork network(make_link({.mbps = 100, .delay_ms = 40, .jitter_ms = 1}));
  network.get_flow(0, 1).demand = 1;
  network.run_until(60);
  network.get_flow(0, 1).demand = 26;
  network.run_until(65);
  EXPECT_EQ(network.get_flow(0, 1).admitted_count, 6);
  EXPECT_EQ(network.get_flow(0, 1).on_time_frame_count, network.get_flow(0, 1).frame_count);
}

TEST(LinkEstimationTest, ASlowRampEndsWhereAFreshStartWould) {
  scenario::Scenario scenario = make_link({.mbps = 100, .delay_ms = 40, .jitter_ms = 1});
  for (int step = 1; step <= 50; ++step) add_link_event(scenario, step * 0.5, 1, &LinkSettings::mbps, 100 + step);
  TestNetwork network(scenario);
  network.get_flow(0, 1).demand = kOverloadDemand;
  network.run_until(30);
  EXPECT_NEAR(network.get_link_mbps(0, 1), 150, 3);
}

TEST(LinkEstimationTest, CapacityAtAStreamBoundaryCausesNoOscillation) {
  for (const double mbps : {92.0, 94.0, 94.5, 95.0, 97.0}) {
    TestNetwork network(make_link({.mbps = mbps, .delay_ms = 40, .jitter_ms = 1, .loss_percent = 0.1}));
    network.get_flow(0, 1).demand = kOverloadDemand;
    network.run_until(5);
    network.reset_statistics();
    network.run_until(45);
    EXPECT_LE(network.get_flow(0, 1).admission_change_count, 1) << mbps;
  }
}

TEST(LinkEstimationTest, DelayStepsAndRandomLossLeaveTheCapacityAlone) {
  scenario::Scenario scenario = make_link({.mbps = 100, .delay_ms = 40, .jitter_ms = 1}, 0.5);
  add_link_event(scenario, 3, 1, &LinkSettings::delay_ms, 46);
  add_link_event(scenario, 5, 1, &LinkSettings::delay_ms, 190);
  add_link_event(scenario, 5, 1, &LinkSettings::loss_percent, 15);
  add_link_event(scenario, 9, 1, &LinkSettings::delay_ms, 30);
  add_link_event(scenario, 12, 1, &LinkSettings::loss_percent, 0);
  TestNetwork network(scenario);
  network.get_flow(0, 1).demand = 4;
  network.run_until(2);
  const auto expect_true_capacity = [&] { ASSERT_NEAR(network.get_link_mbps(0, 1), 100, 4) << network.get_time_s(); };
  network.run_until(6.5, expect_true_capacity);
  EXPECT_NEAR(to_milliseconds(network.get_estimate(0, 1).one_way_delay), 190, 3);
  network.run_until(15, expect_true_capacity);
  // Without time references, the delays of 30 and 40 ms converge to their mean.
  const PathEstimate estimate = network.get_estimate(0, 1);
  EXPECT_NEAR(to_milliseconds(estimate.one_way_delay), 35, 3);
  EXPECT_NEAR(to_milliseconds(estimate.one_way_delay + estimate.inbound_delay), 70, 3);
}

TEST(LinkEstimationTest, AnOutageIsNeitherCongestionNorRandomLoss) {
  scenario::Scenario scenario = make_link({.mbps = 100, .delay_ms = 40, .jitter_ms = 1});
  scenario.events.push_back({.time_s = 3, .duration_s = 1, .action = scenario::Partition{.sides = {{{0}, {1}}}}});
  TestNetwork network(scenario);
  network.get_flow(0, 1).demand = 5;
  network.run_until(2);
  network.run_until(8, [&] {
    ASSERT_NEAR(network.get_link_mbps(0, 1), 100, 4);
    ASSERT_LT(network.get_estimate(0, 1).loss_ratio, 0.005);
  });
}

TEST(LinkEstimationTest, FindsTheCapacityBehindAShortQueue) {
  for (const double queue_ms : {5, 10, 20}) {
    scenario::Scenario scenario = make_link({.mbps = 100, .delay_ms = 40, .jitter_ms = 1}, 1);
    scenario.queue_ms = queue_ms;
    TestNetwork network(scenario);
    network.get_flow(0, 1).demand = kOverloadDemand;
    network.run_until(3);
    network.reset_statistics();
    network.run_until(8);
    EXPECT_NEAR(network.get_link_mbps(0, 1), 100, 4) << queue_ms;
    EXPECT_GT(network.get_flow(0, 1).on_time_frame_count, 0.95 * network.get_flow(0, 1).frame_count) << queue_ms;
  }
}

TEST(LinkEstimationTest, DrainsALongQueueAfterADecrease) {
  scenario::Scenario scenario = make_link({.mbps = 100, .delay_ms = 40, .jitter_ms = 1});
  scenario.queue_ms = 300;
  add_link_event(scenario, 3, 1, &LinkSettings::mbps, 50);
  TestNetwork network(scenario);
  network.get_flow(0, 1).demand = kOverloadDemand;
  network.run_until(7);
  network.reset_statistics();
  network.run_until(10);
  EXPECT_LT(network.get_link(0, 1).get_fifo().get_statistics(10s).queue_delay_p95_ms, 16);
}

TEST(LinkEstimationTest, WorksAcrossTheWrapOfThePacketNumber) {
  for (const uint64_t first_number : {(uint64_t{1} << 21) - 5000, (uint64_t{1} << 32) - 5000, UINT64_MAX - 5000}) {
    scenario::Scenario scenario = make_link({.mbps = 200, .delay_ms = 40, .jitter_ms = 1});
    add_link_event(scenario, 6, 1, &LinkSettings::mbps, 150);
    TestNetwork network(scenario, {.first_packet_number = first_number});
    network.get_flow(0, 1).demand = kOverloadDemand;
    network.run_until(1);
    network.run_until(6, [&] { ASSERT_NEAR(network.get_link_mbps(0, 1), 200, 5); });
    network.run_until(9);
    EXPECT_NEAR(network.get_link_mbps(0, 1), 150, 4);
  }
}

TEST(LastHopTest, ASlowViewerLinkIsMeasuredAndRecovers) {
  scenario::Scenario scenario = make_link({.mbps = 60, .delay_ms = 2, .jitter_ms = 3}, 1);
  add_link_event(scenario, 5, 1, &LinkSettings::mbps, 300);
  TestNetwork network(scenario, {.path_kind = PathKind::kLocal});
  network.get_flow(0, 1).demand = 6;
  network.run_until(0.6);
  network.run_until(5, [&] { ASSERT_EQ(network.get_flow(0, 1).admitted_count, 3) << network.get_time_s(); });
  network.run_until(8);
  EXPECT_EQ(network.get_flow(0, 1).admitted_count, 6);
}

TEST(LastHopTest, AViewerLinkRecoversFromBelowOneStream) {
  for (const double low_mbps : {2.0, 4.5, 10.0}) {
    scenario::Scenario scenario = make_mesh(2, 10'000, {.mbps = 50, .delay_ms = 1, .jitter_ms = 0.3});
    add_link_event(scenario, 2, 1, &LinkSettings::mbps, low_mbps);
    add_link_event(scenario, 5, 1, &LinkSettings::mbps, 50);
    TestNetwork network(scenario, {.path_kind = PathKind::kLocal});
    network.get_flow(0, 1).demand = 3;
    network.run_until(10);
    EXPECT_NEAR(network.get_link_mbps(0, 1), 50, 5) << low_mbps;
  }
}

TEST(LastHopTest, AFastViewerLinkIsNeitherLimitedNorProbed) {
  TestNetwork network(make_link({.mbps = 10'000, .delay_ms = 0.1, .jitter_ms = 2}, 1),
                      {.path_kind = PathKind::kLocal, .max_wake_delay = 3ms});
  network.get_flow(0, 1).demand = 6;
  for (int second = 1; second <= 8; ++second) {
    network.run_until(second, [&] { ASSERT_GT(network.get_link_mbps(0, 1), 1000); });
    network.pause_site(1, second % 2 == 0 ? 11ms : 400ms);
  }
  EXPECT_EQ(network.get_flow(0, 1).probe_byte_count, 0);
}

TEST(LastHopTest, ViewersThatOverflowOneLinkTogetherDivideIt) {
  for (const double queue_ms : {5, 10, 20}) {
    scenario::Scenario scenario = make_mesh(5, 10'000, {.mbps = 10'000, .delay_ms = 0.2});
    scenario.sites[0].uplink_mbps = 100;  // No kLocal path is paced to it.
    scenario.sites[0].uplink_queue.queue_ms = queue_ms;
    TestNetwork network(scenario, {.path_kind = PathKind::kLocal});
    for (size_t index = 1; index <= 4; ++index) network.get_flow(0, index).demand = 4;
    network.run_until(3);
    network.reset_statistics();
    network.run_until(43);
    for (size_t index = 1; index <= 4; ++index) {
      const Flow& flow = network.get_flow(0, index);
      EXPECT_GE(flow.on_time_frame_count, 0.85 * std::max(40 * 15, flow.frame_count)) << queue_ms;
    }
  }
}

TEST(LastHopTest, ViewersDoNotCompeteInASharedQueueThatExceedsTheDeadline) {
  int frame_count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    scenario::Scenario scenario = make_mesh(5, 10'000, {.mbps = 10'000, .delay_ms = 1});
    scenario.seed = seed;
    scenario.rate_scale = 0.1;
    scenario.sites[0].uplink_queue.queue_ms = 1000;
    scenario.events.push_back({.time_s = 4, .action = scenario::SetSite{.site_index = 0, .uplink_mbps = 100}});
    TestNetwork network(scenario, {.path_kind = PathKind::kLocal, .max_wake_delay = 1ms});
    network.get_controller(0).set_deadline(300ms);
    for (size_t index = 1; index <= 4; ++index) network.get_flow(0, index).demand = 4;
    network.run_until(5);
    network.reset_statistics();
    network.run_until(65);
    for (size_t index = 1; index <= 4; ++index) frame_count += network.get_flow(0, index).on_time_frame_count;
  }
  EXPECT_GE(frame_count / 8, 60 * 15 * 4);  // The link carries 6 streams.
}

// Two viewers share a line of 10 Mbps, on which a TCP transfer starts between 4 and 5.1 s. A stream has 1 Mbps.
scenario::Scenario make_line_with_download(uint64_t seed, double queue_ms) {
  scenario::Scenario scenario = make_mesh(3, 10'000, {.mbps = 10'000, .delay_ms = 5});
  scenario.seed = seed;
  scenario.rate_scale = 0.066;
  scenario.sites[0].uplink_mbps = 150;
  scenario.sites[0].uplink_queue.queue_ms = queue_ms;
  scenario.events.push_back({.time_s = 4 + (static_cast<double>(seed % 16) * 0.071),
                             .duration_s = 100,
                             .action = scenario::TcpTransfer{.round_trip_ms = 10}});
  return scenario;
}

// The timely frames of the viewer that gets fewer, from 15 to 35 s. A stream has 300.
int count_min_timely_frames(const scenario::Scenario& scenario, int demand) {
  TestNetwork network(scenario, {.path_kind = PathKind::kLocal, .max_wake_delay = 1ms});
  network.get_controller(0).set_deadline(300ms);
  for (size_t index = 1; index <= 2; ++index) network.get_flow(0, index).demand = demand;
  network.run_until(15);
  network.reset_statistics();
  network.run_until(35);
  return std::min(network.get_flow(0, 1).on_time_frame_count, network.get_flow(0, 2).on_time_frame_count);
}

TEST(LastHopTest, ARefusedViewerCompetesWithADownload) {
  for (uint64_t seed = 1; seed <= 32; ++seed) {
    for (const int demand : {1, 4})
      EXPECT_GE(count_min_timely_frames(make_line_with_download(seed, 100), demand), 270) << seed << " " << demand;
  }
}

TEST(LastHopTest, ADelaySpikeDoesNotSuspendTheCompetitionWithADownload) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    for (const auto& [queue_ms, spike_ms] : {std::pair{50, 350}, {250, 130}}) {
      scenario::Scenario scenario = make_line_with_download(seed, queue_ms);
      for (size_t index = 1; index <= 2; ++index) {
        add_link_event(scenario, 12, index, &LinkSettings::delay_ms, spike_ms);
        add_link_event(scenario, 13, index, &LinkSettings::delay_ms, 5);
      }
      EXPECT_GE(count_min_timely_frames(scenario, 1), 270) << seed << " " << queue_ms;
    }
  }
}

TEST(LastHopTest, RandomLossOfSeveralViewersIsNoSharedLink) {
  TestNetwork network(make_mesh(5, 10'000, {.mbps = 10'000, .delay_ms = 0.2, .loss_percent = 10}),
                      {.path_kind = PathKind::kLocal});
  for (size_t index = 1; index <= 4; ++index) network.get_flow(0, index).demand = 4;
  network.run_until(1);
  network.run_until(10, [&] { ASSERT_EQ(network.get_flow(0, 1).admitted_count, 4); });
}

}  // namespace
}  // namespace viewcast::testing
