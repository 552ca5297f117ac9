#include <gmock/gmock.h>

#include <algorithm>
#include <bit>

#include "lab/network_model/packet_queue.h"
#include "lab/scenario/scenario_builder.h"

namespace viewcast::network_model {
namespace {

using scenario::LinkSettings;
using scenario::make_link_change;
using testing::DoubleNear;

// 1,250 bytes on the wire: 100 packets a second are 1 Mbps.
constexpr size_t kPayloadSize = 1250 - kIpAndUdpHeaderSize;
constexpr Route kForward = make_site_route(0, 1);
constexpr Route kBackward = make_site_route(1, 0);

struct Reception {
  int packet_index = 0;
  double send_time_s = 0;
  double delay_ms = 0;
  bool is_corrupted = false;
};

class NetworkModelTest : public testing::Test {
 protected:
  // Offers `mbps` on each of `routes`, evenly spaced, and returns what arrives.
  std::vector<Reception> send_traffic(double mbps, double duration_s, const std::vector<Route>& routes = {kForward},
                                      size_t payload_size = kPayloadSize) {
    model_ = std::make_unique<NetworkModel>(scenario_);
    PacketQueue<int> queue(*model_);
    const Time interval{static_cast<int64_t>(1e7 / mbps)};
    std::vector<Reception> receptions;
    const auto receive_packets = [&](Time now) {
      while (const auto delivery = queue.pop_delivery(now)) {
        const std::chrono::duration<double> send_time = interval * delivery->packet;
        receptions.push_back({delivery->packet, send_time.count(),
                              std::chrono::duration<double, std::milli>(delivery->time - send_time).count(),
                              delivery->is_corrupted});
      }
    };
    for (int index = 0; interval * index < from_seconds(duration_s); ++index) {
      receive_packets(interval * index);
      for (const Route& route : routes) queue.send_packet(interval * index, route, payload_size, index);
    }
    receive_packets(1h);
    return receptions;
  }

  // The rate of the received packets that were sent in the second from `start_s`.
  static double measure_mbps(const std::vector<Reception>& receptions, double start_s) {
    const auto is_inside = [&](double time_s) { return time_s >= start_s && time_s < start_s + 1; };
    return static_cast<double>(std::ranges::count_if(receptions, is_inside, &Reception::send_time_s)) / 100;
  }

  scenario::Scenario scenario_ = scenario::make_mesh_scenario(3);
  LinkSettings& link_ = scenario_.links[0].settings;
  std::unique_ptr<NetworkModel> model_;
};

TEST_F(NetworkModelTest, IdlePathAddsItsDelayAndThreeTransmissionTimes) {
  const auto receptions = send_traffic(1, 1);
  ASSERT_EQ(receptions.size(), 100);
  for (const Reception& reception : receptions) EXPECT_NEAR(reception.delay_ms, 30.3, 1e-3);
}

TEST_F(NetworkModelTest, EachOfTheThreeQueuesLimitsTheScaledRate) {
  scenario_.rate_scale = 0.5;
  for (double* mbps : {&scenario_.sites[0].uplink_mbps, &link_.mbps, &scenario_.sites[1].downlink_mbps}) {
    *mbps = 20;
    EXPECT_NEAR(measure_mbps(send_traffic(30, 2), 1), 10, 0.02);
    *mbps = 100;
  }
}

TEST_F(NetworkModelTest, RoutesShareUplinkAndDownlinkButDirectionsShareNothing) {
  EXPECT_NEAR(measure_mbps(send_traffic(80, 2, {kForward, make_site_route(0, 2)}), 1), 100, 0.1);
  EXPECT_NEAR(measure_mbps(send_traffic(80, 2, {kForward, make_site_route(2, 1)}), 1), 100, 0.1);
  EXPECT_NEAR(measure_mbps(send_traffic(80, 2, {kForward, kBackward}), 1), 160, 0.1);
}

TEST_F(NetworkModelTest, FullQueueHoldsQueueMsAndReportsItsStatistics) {
  scenario_.queue_ms = 20;
  link_.mbps = 10;
  const auto receptions = send_traffic(20, 5);
  EXPECT_NEAR(receptions.back().delay_ms, 50, 0.6);
  const FifoStatistics statistics = model_->find_link(kForward)->get_fifo().get_statistics(5s);
  EXPECT_NEAR(statistics.utilization, 1, 0.01);
  EXPECT_NEAR(statistics.queue_delay_p50_ms, 19, 0.6);
  EXPECT_EQ(statistics.dropped_packet_count, 10000 - receptions.size());
  EXPECT_NEAR(model_->get_uplink(0).get_statistics(5s).utilization, 0.2, 0.001);
}

TEST_F(NetworkModelTest, LossHasItsRateAndBurstLength) {
  link_.loss_percent = 5;
  for (const double burst_length : {1.0, 4.0}) {
    link_.loss_burst_packets = burst_length;
    const auto receptions = send_traffic(50, 40);
    const double lost_count = 200000 - static_cast<double>(receptions.size());
    double burst_count = 0;
    for (size_t index = 1; index < receptions.size(); ++index) {
      if (receptions[index].packet_index > receptions[index - 1].packet_index + 1) ++burst_count;
    }
    EXPECT_NEAR(lost_count / 2000, 5, 0.35);
    EXPECT_NEAR(lost_count / burst_count, burst_length, burst_length * 0.08);
  }
}

TEST_F(NetworkModelTest, JitterSpansItsRangeWithoutReordering) {
  link_.jitter_ms = 5;
  const auto [shortest, longest] = std::ranges::minmax(send_traffic(1, 20), {}, &Reception::delay_ms);
  EXPECT_NEAR(shortest.delay_ms, 30.3, 0.05);
  EXPECT_NEAR(longest.delay_ms, 35.3, 0.05);
  EXPECT_TRUE(std::ranges::is_sorted(send_traffic(90, 1), {}, &Reception::packet_index));
}

TEST_F(NetworkModelTest, ReordersDuplicatesAndCorruptsAtTheirRates) {
  link_.reorder_percent = 2;
  link_.duplicate_percent = 3;
  link_.corrupt_percent = 4;
  const auto receptions = send_traffic(50, 20);
  EXPECT_NEAR(receptions.size(), 103000, 200);
  EXPECT_NEAR(std::ranges::count(receptions, true, &Reception::is_corrupted), 4000, 250);
  EXPECT_NEAR(std::ranges::count_if(receptions, [](const Reception& reception) { return reception.delay_ms > 35; }),
              2060, 200);
  EXPECT_FALSE(std::ranges::is_sorted(receptions, {}, &Reception::packet_index));
  std::array<uint8_t, 1> payload{};
  model_->corrupt_payload(payload);
  EXPECT_EQ(std::popcount(payload[0]), 1);
}

TEST_F(NetworkModelTest, DropsPacketsAboveTheMtuAndBetweenUnlinkedSites) {
  link_.mtu = 1250;
  EXPECT_EQ(send_traffic(1, 1).size(), 100);
  EXPECT_EQ(send_traffic(1, 1, {kForward}, kPayloadSize + 1).size(), 0);
  scenario_.links.erase(scenario_.links.begin());
  EXPECT_EQ(send_traffic(1, 1).size(), 0);
}

TEST_F(NetworkModelTest, EventsChangeRatesAtTheirTimes) {
  scenario_.events = {{1, {}, scenario::SetLink{{0, 1}, make_link_change(&LinkSettings::mbps, 20), true}},
                      {3, {}, scenario::SetSite{.site_index = 0, .uplink_mbps = 10}},
                      {5, {}, scenario::SetSite{.site_index = 1, .downlink_mbps = 0}}};
  const auto receptions = send_traffic(50, 7);
  EXPECT_NEAR(measure_mbps(receptions, 0), 50, 0.1);
  EXPECT_NEAR(measure_mbps(receptions, 2), 20, 0.1);
  EXPECT_NEAR(measure_mbps(receptions, 3.5), 10, 0.1);
  EXPECT_EQ(measure_mbps(receptions, 6), 0);
  EXPECT_NEAR(measure_mbps(send_traffic(50, 3, {kBackward}), 2), 50, 0.1);
}

TEST_F(NetworkModelTest, OverlappingPartitionsHealWhenTheLastEnds) {
  scenario_.events = {{1, 2, scenario::Partition{{{{0}, {1, 2}}}, true}}, {1, 1, scenario::Partition{{{{0}, {1}}}}}};
  const auto get_rates = [this](Route route) {
    const auto receptions = send_traffic(1, 4, {route});
    return std::array{measure_mbps(receptions, 1), measure_mbps(receptions, 2), measure_mbps(receptions, 3)};
  };
  EXPECT_THAT(get_rates(kForward), testing::Pointwise(DoubleNear(0.02), std::array{0.0, 0.0, 1.0}));
  EXPECT_THAT(get_rates(kBackward), testing::Pointwise(DoubleNear(0.02), std::array{0.0, 1.0, 1.0}));
}

TEST_F(NetworkModelTest, CrossTrafficCompetesForTheUplinkWhileItLasts) {
  scenario_.events = {{0, 2, scenario::CrossTraffic{0, 61}}};
  const auto receptions = send_traffic(70, 4);
  EXPECT_THAT(measure_mbps(receptions, 1), testing::AllOf(testing::Ge(39), testing::Lt(68)));
  EXPECT_NEAR(measure_mbps(receptions, 3), 70, 0.1);
}

TEST_F(NetworkModelTest, LastHopIsShapedApartFromTheSiteQueues) {
  add_viewer(scenario_, 0, {}).last_hop = LinkSettings{.mbps = 200, .delay_ms = 3};
  scenario_.events = {{1, {}, scenario::SetLastHop{0, make_link_change(&LinkSettings::mbps, 5)}}};
  const auto receptions = send_traffic(150, 3, {{Route::Kind::kToViewer, 0, 0}});
  EXPECT_NEAR(receptions.front().delay_ms, 3.05, 1e-3);
  EXPECT_NEAR(measure_mbps(receptions, 0), 150, 0.1);
  EXPECT_NEAR(measure_mbps(receptions, 2), 5, 0.1);
}

TEST_F(NetworkModelTest, LastHopThatUsesTheAccessLineIsLimitedByItInBothDirections) {
  scenario_.sites[0].uplink_mbps = 20;
  scenario_.sites[0].downlink_mbps = 40;
  scenario::Viewer& viewer = add_viewer(scenario_, 0, {});
  viewer.last_hop = LinkSettings{.mbps = 200, .delay_ms = 3};
  viewer.uses_access_line = true;
  EXPECT_NEAR(measure_mbps(send_traffic(150, 3, {{Route::Kind::kToViewer, 0, 0}}), 1), 20, 0.1);
  EXPECT_NEAR(measure_mbps(send_traffic(150, 3, {{Route::Kind::kFromViewer, 0, 0}}), 1), 40, 0.1);
}

}  // namespace
}  // namespace viewcast::network_model
