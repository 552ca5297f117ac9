// What site 0 and its three peers report about their lines when loss or delay changes.
#include <gtest/gtest.h>

#include "core/capacity/downlink_estimator.h"
#include "core/capacity/downlink_policer.h"
#include "core/capacity/drop_lease.h"
#include "core/capacity/rate_history.h"
#include "core/capacity/test_network.h"

namespace viewcast::testing {
namespace {

using scenario::LinkSettings;

constexpr size_t kSiteCount = 4;

// The parameter is the number of streams that site 0 exchanges with each peer. Three overload its line.
class LineConditionTest : public ::testing::TestWithParam<int> {
 protected:
  LineConditionTest() { scenario.rate_scale = 0.4; }

  void change_link(double time_s, size_t peer, double LinkSettings::* field, double value) {
    const scenario::SetLink change{.site_indexes = {0, peer}, .change = {{{field, value}}}};
    scenario.events.push_back({.time_s = time_s, .action = change});
  }

  static void request_streams(TestNetwork& network) {
    for (size_t peer = 1; peer < kSiteCount; ++peer) {
      network.get_flow(0, peer).demand = network.get_flow(peer, 0).demand = GetParam();
    }
  }

  static int count_line_problems(TestNetwork& network) {
    int problem_count = 0;
    for (size_t site = 0; site < kSiteCount; ++site) {
      const CapacityController& controller = network.get_controller(site);
      for (const LineCondition& condition :
           {controller.get_condition(std::nullopt), controller.get_condition(network.get_path(site, site == 0 ? 1 : 0)),
            controller.get_downlink_condition(network.get_local_time(site))}) {
        problem_count += describe_line_problem("the line", condition) ? 1 : 0;
      }
    }
    return problem_count;
  }

  scenario::Scenario scenario = make_mesh(kSiteCount, 110, {.mbps = 100, .delay_ms = 85, .jitter_ms = 1});
};

TEST_P(LineConditionTest, RandomLossIsNoPolicerAndItsEstimateFollowsWithinTwoSeconds) {
  change_link(3, 1, &LinkSettings::loss_percent, 20);
  change_link(9, 1, &LinkSettings::loss_percent, 0);
  TestNetwork network(scenario);
  request_streams(network);
  const auto expect_no_problem = [&] { ASSERT_EQ(count_line_problems(network), 0) << network.get_time_s(); };
  network.run_until(5, expect_no_problem);
  EXPECT_GT(network.get_estimate(0, 1).loss_ratio, 0.05);
  network.run_until(11, expect_no_problem);
  EXPECT_LT(network.get_estimate(0, 1).loss_ratio, 0.01);
  network.run_until(14, expect_no_problem);
  EXPECT_FALSE(network.get_controller(0).get_max_turn_interval(network.get_local_time(0)));
}

TEST_P(LineConditionTest, ALongerRouteIsNoQueue) {
  for (const size_t changed_peer_count : {1, 3}) {
    scenario.events.clear();
    for (size_t peer = 1; peer <= changed_peer_count; ++peer) change_link(3, peer, &LinkSettings::delay_ms, 180);
    TestNetwork network(scenario);
    request_streams(network);
    const auto expect_no_problem = [&] { ASSERT_EQ(count_line_problems(network), 0) << network.get_time_s(); };
    network.run_until(4.2, expect_no_problem);
    EXPECT_NEAR(to_milliseconds(network.get_estimate(0, 1).one_way_delay), 180, 4);
    network.run_until(10, expect_no_problem);
    EXPECT_NEAR(network.get_uplink_mbps(0), 110, 2);
  }
}

INSTANTIATE_TEST_SUITE_P(StreamCounts, LineConditionTest, ::testing::Values(1, 3));

TEST(DownlinkEstimatorTest, TwoLongerRoutesBesideAnIdlePathAreNoQueue) {
  constexpr BitRate kRate = BitRate::from_mbps(27);
  DownlinkEstimator estimator(kRate);
  std::array<DownlinkFlow, 3> flows;
  for (uint32_t step = 0; step < 1500; ++step) {
    const TimePoint now{step * 4ms};
    // The busy paths 0 and 1 carry a timestamp every 100 ms, and the idle path 2 every 300 ms.
    const uint32_t index = step % 75 == 10 ? 2 : step % 25 % 2;
    estimator.record_packet(flows.at(index), {.arrival_time = now, .wire_size = kTypicalPacketSize});
    if (index < 2 && step % 25 > 1) continue;
    const Duration transit_time = index < 2 && step > 250 * (index + 1) ? 100ms : 30ms;
    estimator.record_transit_time(now, PeerId{index}, SiteId{index + 1}, flows.at(index), transit_time);
    ASSERT_EQ(estimator.get_capacity(), kRate) << "step " << step;
  }
}

TEST(DownlinkPolicerTest, OneOverflowOfALinkAndRandomLossOnOthersAreNoPolicer) {
  constexpr BitRate kRate = BitRate::from_mbps(400);
  DownlinkPolicer policer;
  std::array<DownlinkPolicer::Flow, 3> flows;
  TimePoint now;
  for (int index = 0; index < 76; ++index)
    policer.record_packet(now, flows[0], kTypicalPacketSize, PacketKind::kFrame, index > 40, kRate);
  for (size_t index = 0; index < 5000; ++index) {
    ASSERT_FALSE(policer.record_packet(now += 1ms, flows.at(index % 3), kTypicalPacketSize, PacketKind::kFrame,
                                       index % 200 == 199, kRate));
  }
}

TEST(RateHistoryTest, AFailedIncreaseIsForgottenFarFromItsRate) {
  const auto mbps = BitRate::from_mbps;
  RateHistory history;
  history.record_increase(TimePoint(0s), mbps(50));
  history.record_decrease(TimePoint(1s), mbps(60), mbps(50));
  history.record_increase(TimePoint(5s), mbps(66));
  EXPECT_TRUE(history.has_increase_failed(TimePoint(5s)));
  history.record_increase(TimePoint(6s), mbps(88));
  EXPECT_FALSE(history.has_increase_failed(TimePoint(6s)));

  history.record_decrease(TimePoint(7s), mbps(100), mbps(80));
  EXPECT_TRUE(history.has_increase_failed(TimePoint(7s)));
  history.record_decrease(TimePoint(9s), mbps(80), mbps(5));
  EXPECT_FALSE(history.has_increase_failed(TimePoint(9s)));
}

TEST(RateHistoryTest, WithdrawingTheLastDecreaseKeepsThePeakRate) {
  const auto mbps = BitRate::from_mbps;
  RateHistory history;
  for (const auto& [time, old_mbps] : {std::pair{TimePoint{1s}, 120.0}, {TimePoint{3s}, 60.0}}) {
    history.record_peak(time, mbps(old_mbps));
    history.record_decrease(time, mbps(old_mbps), mbps(old_mbps / 2));
  }
  ASSERT_EQ(history.withdraw_decrease(TimePoint{2s}), mbps(60));
  EXPECT_EQ(history.get_peak_rate(TimePoint{4s}, mbps(60)), mbps(120));
}

TEST(DropLeaseTest, OneEpisodeExpiresUnreportedAndAReproducedThresholdLasts) {
  DropLease lease;
  EXPECT_FALSE(lease.is_active(TimePoint(0s)));
  lease.record_detection(TimePoint(0s), 60'000);
  lease.record_detection(TimePoint(300ms), 60'000);
  EXPECT_FALSE(lease.is_confirmed());
  EXPECT_TRUE(lease.is_active(TimePoint(3s)));
  EXPECT_FALSE(lease.is_active(TimePoint(4s)));

  lease.record_detection(TimePoint(5s), 14'000);
  EXPECT_FALSE(lease.is_confirmed());
  lease.record_detection(TimePoint(9200ms), 16'000);
  EXPECT_TRUE(lease.is_confirmed());
  EXPECT_TRUE(lease.is_active(TimePoint(40s)));
  lease.record_detection(TimePoint(42s), 16'000);
  EXPECT_TRUE(lease.is_active(TimePoint(290s)));
  EXPECT_FALSE(lease.is_active(TimePoint(300s)));
}

}  // namespace
}  // namespace viewcast::testing
