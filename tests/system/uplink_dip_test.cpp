// An uplink with a short queue falls twice from 200 to 3 Mbps, under two streams of 3.6 Mbps.
#include "system/system_test.h"

namespace viewcast {
namespace {

class UplinkDipTest : public SystemTest {
 protected:
  // The longest gap of the top rank after the second dip, for each of 12 seeds, in ascending order.
  std::vector<double> measure_gaps_s(double queue_ms, double dip_duration_s) {
    std::vector<double> gaps_s;
    for (int seed = 1; seed <= 12; ++seed) gaps_s.push_back(measure_gap_s(seed, queue_ms, dip_duration_s));
    std::ranges::sort(gaps_s);
    return gaps_s;
  }

 private:
  double measure_gap_s(int seed, double queue_ms, double dip_duration_s) {
    scenario_ = scenario::make_mesh_scenario(2, 40);
    scenario_.seed = seed;
    scenario_.stream.mbps = 3.6;
    scenario_.links[0].settings.mbps = 1000;
    scenario_.links[0].settings.jitter_ms = seed % 2 == 0 ? 0 : 0.3;
    for (scenario::Site& site : scenario_.sites) {
      site.uplink_mbps = site.downlink_mbps = 200;
      site.camera_count = 2;
      site.gateway_count = 1;
    }
    scenario_.sites[0].uplink_queue.queue_ms = queue_ms;
    add_viewer(scenario_, 1, {"a/0", "a/1"});
    const double start_s = 5 + (seed * 0.037);
    for (const double time_s : {start_s, start_s + 7}) {
      add_event(time_s, {}, scenario::SetSite{.uplink_mbps = 3});
      add_event(time_s + dip_duration_s, {}, scenario::SetSite{.uplink_mbps = 200});
    }
    start_scenario(25);
    simulation_->run_to_end();
    return std::max(find_longest_gap_s(start_s + dip_duration_s, start_s + 7),
                    find_longest_gap_s(start_s + 7 + dip_duration_s, scenario_.duration_s));
  }

  double find_longest_gap_s(double start_s, double end_s) {
    double previous_s = start_s;
    double gap_s = 0;
    for (const Delivery& delivery : list_deliveries("v0", "a/0")) {
      if (delivery.time_s > end_s) break;
      gap_s = std::max(gap_s, delivery.time_s - previous_s);
      previous_s = std::max(previous_s, delivery.time_s);
    }
    return std::max(gap_s, end_s - previous_s);
  }
};

TEST_F(UplinkDipTest, TheTopRankReturnsSoonAfterAShortDip) {
  for (const double queue_ms : {15, 19}) EXPECT_LT(measure_gaps_s(queue_ms, 1.5).back(), 2) << queue_ms << " ms";
}

// The dip lasts long enough for a drop_backlog just under kMaxDropBacklog.
TEST_F(UplinkDipTest, ProbesRefuteTheDropBacklogOfALongerDip) {
  const std::vector<double> gaps_s = measure_gaps_s(19, 4);
  EXPECT_LT(gaps_s[gaps_s.size() / 2], 4.2);
}

// The probes of the idle link overflow the queue during the dip, which must not raise the estimate.
TEST_F(UplinkDipTest, TheTopRankReturnsSoonAfterALongDip) {
  EXPECT_LT(measure_gaps_s(15, 4).back(), 2.5);
}

}  // namespace
}  // namespace viewcast
