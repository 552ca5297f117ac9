// Streams from site 0 to site 1. Each frame leaves in about 5 ms.
#include <gtest/gtest.h>

#include "core/capacity/test_network.h"

namespace viewcast::testing {
namespace {

double get_path_mbps(TestNetwork& network) {
  return std::min(network.get_link_mbps(0, 1), network.get_uplink_mbps(0));
}

TEST(BurstOverflowTest, AnUplinkThatFallsBehindAShortQueueIsMeasuredAndRecovers) {
  for (const double mbps : {3, 8, 12}) {
    for (const double queue_ms : {15, 20, 30}) {
      SCOPED_TRACE(::testing::Message() << mbps << " Mbps, " << queue_ms << " ms");
      scenario::Scenario scenario = make_mesh(2, 200, {.mbps = 1000, .delay_ms = 40, .jitter_ms = 1});
      scenario.sites[0].uplink_queue.queue_ms = queue_ms;
      scenario.events.push_back({.time_s = 5, .action = scenario::SetSite{.uplink_mbps = mbps}});
      scenario.events.push_back({.time_s = 7, .action = scenario::SetSite{.uplink_mbps = 200}});
      TestNetwork network(scenario);
      network.get_flow(0, 1).demand = 1;
      network.run_until(5);
      double min_mbps = get_path_mbps(network);
      network.run_until(7, [&] { min_mbps = std::min(min_mbps, get_path_mbps(network)); });
      EXPECT_NEAR(min_mbps / mbps, 1, 0.15);
      network.run_until(12);
      EXPECT_EQ(network.get_flow(0, 1).admitted_count, 1);
    }
  }
}

// Retransmissions make such traffic too.
TEST(BurstOverflowTest, BurstsThatMeetAPartlyFullQueueAreMeasured) {
  scenario::Scenario scenario = make_mesh(2, 200, {.mbps = 1000, .delay_ms = 40, .jitter_ms = 1});
  scenario.sites[0].uplink_queue.queue_ms = 30;
  scenario.events.push_back({.time_s = 5, .action = scenario::SetSite{.uplink_mbps = 3}});
  TestNetwork network(scenario);
  network.get_flow(0, 1).demand = 3;
  network.get_flow(0, 1).has_spread_phases = true;
  network.run_until(7);
  EXPECT_LT(get_path_mbps(network), 5);
}

TEST(BurstOverflowTest, RunsOfRandomLossOnAJitteryLinkAreNoOverflow) {
  for (const double loss_percent : {2, 10, 20}) {
    for (const double burst_length : {4, 20}) {
      SCOPED_TRACE(::testing::Message() << loss_percent << "% in runs of " << burst_length);
      TestNetwork network(make_mesh(2, 200,
                                    {.mbps = 400,
                                     .delay_ms = 40,
                                     .jitter_ms = 10,
                                     .loss_percent = loss_percent,
                                     .loss_burst_packets = burst_length}));
      network.get_flow(0, 1).demand = 1;
      network.run_until(1);
      network.run_until(60, [&] { ASSERT_GT(network.get_link_mbps(0, 1), 140); });
    }
  }
}

}  // namespace
}  // namespace viewcast::testing
