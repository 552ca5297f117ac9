// A downlink that is the only bottleneck of several senders.
#include "system/system_test.h"

namespace viewcast {
namespace {

constexpr size_t kSourceCount = 6;
constexpr int kDurationS = 25;
constexpr int kWarmupS = 5;

class FullDownlinkTest : public SystemTest {
 protected:
  // The last site requests 3 streams of each other site, 50 Mbps in all, through a downlink of 30 Mbps.
  FullDownlinkTest() {
    scenario_ = scenario::make_mesh_scenario(kSourceCount + 1, 40);
    scenario_.warmup_s = kWarmupS;
    scenario_.stream = {.mbps = 2.75, .layers = {{0.25, 0.3}, {2.5, 1, 30, 4}}};
    for (scenario::Site& site : scenario_.sites) {
      site.gateway_count = 1;
      site.wall_clock_error_ms = 1;
      site.uplink_mbps = 30;
    }
    scenario_.sites.back().downlink_mbps = 30;
    for (scenario::Link& link : scenario_.links) {
      if (link.site_indexes[1] == kSourceCount)
        link.settings.delay_ms = 70 + (11 * static_cast<double>(link.site_indexes[0]));
    }
    for (size_t site_index = 0; site_index < kSourceCount; ++site_index) {
      add_changing_view(site_index);
      add_rate_steps(site_index);
    }
  }

  [[nodiscard]] std::string get_stream_name(size_t site_index, int camera_index) const {
    return fmt::format("{}/{}", scenario_.sites[site_index].name, camera_index % 4);
  }

  // A new stream takes the top rank every 2 s, and needs a key frame.
  void add_changing_view(size_t site_index) {
    scenario::Viewer& viewer = scenario::add_viewer(scenario_, kSourceCount, {});
    viewer.rankings.clear();
    for (int step = 0; 2 * step < kDurationS - 2; ++step) {
      scenario::RankingEntry& ranking = viewer.rankings.emplace_back();
      ranking.time_s = step == 0 ? 0 : (2 * step) + (0.3 * static_cast<double>(site_index));
      for (int rank = 0; rank < 3; ++rank) ranking.streams.push_back(get_stream_name(site_index, rank + (3 * step)));
    }
  }

  // All cameras of the site triple their rate, and return to it, in turns of 3 s.
  void add_rate_steps(size_t site_index) {
    for (size_t step = 0; step < 8; ++step) {
      for (int camera_index = 0; camera_index < 4; ++camera_index) {
        add_event(1 + (3 * static_cast<double>(step)) + (0.5 * static_cast<double>(site_index)), {},
                  scenario::SetCamera{.stream = get_stream_name(site_index, camera_index),
                                      .rate_factor = (step + site_index) % 2 == 0 ? 0.5 : 1.5});
      }
    }
  }
};

TEST_F(FullDownlinkTest, KeyFramesAndRateStepsOfSeveralSendersRarelyOverflowItsQueue) {
  constexpr int kSeedCount = 4;
  double loss_ratio = 0;
  double quality = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    scenario_.seed = seed;
    run_scenario(kDurationS);
    const network_model::FifoStatistics downlink =
        simulation_->get_network().get_downlink(kSourceCount).get_statistics(kDurationS * 1s);
    loss_ratio +=
        static_cast<double>(downlink.dropped_packet_count) / static_cast<double>(downlink.packet_count) / kSeedCount;
    quality += get_quality(kWarmupS, kDurationS - 1) / kSeedCount;
  }
  EXPECT_LT(loss_ratio, 0.025);
  EXPECT_GT(quality, 0.56);
}

// A known issue: expect no dropped packet once it is fixed.
TEST_F(FullDownlinkTest, ExpectedFailureSeveralSendersOverflowItsQueue) {
  start_scenario(kDurationS);
  simulation_->run_to_end();
  EXPECT_GT(simulation_->get_network().get_downlink(kSourceCount).get_statistics(kDurationS * 1s).dropped_packet_count,
            0);
}

using LongerRoutesTest = SystemTest;

// Three sites send 14.4 Mbps through a downlink of 18 Mbps, and all their routes become 45 ms longer at once.
TEST_F(LongerRoutesTest, AStepInTheDelayOfEveryPathIsNoFullDownlink) {
  scenario_ = scenario::make_mesh_scenario(4);
  scenario_.stream = {.mbps = 4.8, .layers = {{0.48, 0.25}, {4.32, 1}}};
  scenario_.sites[3].downlink_mbps = 18;
  add_viewer(scenario_, 3, {"a/0", "b/0", "c/0"});
  for (size_t index = 0; index < scenario_.links.size(); ++index) {
    const double delay_ms = scenario_.links[index].settings.delay_ms = 20 + (7 * static_cast<double>(index));
    if (scenario_.links[index].site_indexes[1] == 3)
      add_link_change(4, &scenario::LinkSettings::delay_ms, delay_ms + 45, index);
  }
  for (int seed = 1; seed <= 2; ++seed) {
    scenario_.seed = seed;
    run_scenario(15);
    EXPECT_GT(get_quality(11, 14), 0.97) << "seed " << seed;
  }
}

}  // namespace
}  // namespace viewcast
