#include "system/system_test.h"

namespace viewcast {
namespace {

// Site a has four cameras whose upper layer takes 3 Mbps at full quality, with key frames of 8 times the size.
class EncoderAdviceTest : public SystemTest {
 protected:
  EncoderAdviceTest() {
    scenario_ = scenario::make_mesh_scenario(3);
    scenario_.stream.mbps = 3.3;
    scenario_.stream.layers = {{.mbps = 0.3, .utility = 0.25},
                               {.mbps = 3, .utility = 1, .keyframe_interval = 3000, .keyframe_size_ratio = 8}};
    scenario_.stream.follows_advice = true;
    scenario_.sites[1].camera_count = scenario_.sites[2].camera_count = 0;
    scenario_.links.pop_back();  // Sites b and c cannot relay for each other.
  }

  // Records the advice for each upper layer of site a ten times a second, from settle_time on.
  void run_advised_scenario(double duration_s, Duration settle_time) {
    start_scenario(duration_s);
    for (Duration time = settle_time; time < from_seconds(duration_s); time += 100ms) {
      simulation_->run_until(time);
      for (const CameraStatus& camera : get_cameras()) advice_[camera.camera_index].push_back(camera.advice.at(1));
    }
    simulation_->run_to_end();
    report_ = checker::check_run(scenario_, simulation_->collect_history());
    // The cameras offer less than the scenario's load.
    report_.violation_counts.erase("load.camera");
    EXPECT_TRUE(report_.violation_counts.empty()) << format_report_text(report_);
  }

  [[nodiscard]] std::vector<CameraStatus> get_cameras() const {
    return simulation_->get_gateway_status(0, *simulation_->find_gateway(0, 0)).cameras;
  }

  // The rate that the encoder takes from the advice. Expects that it did not change.
  [[nodiscard]] double get_settled_mbps(uint16_t camera_index) const {
    const auto [least, most] = std::ranges::minmax(advice_.at(camera_index), {}, &LayerAdvice::target_rate);
    const double mbps = std::min(least.target_rate.to_mbps(), 3.0);
    EXPECT_EQ(mbps, std::min(most.target_rate.to_mbps(), 3.0)) << camera_index;
    return mbps;
  }

  std::map<uint16_t, std::vector<LayerAdvice>> advice_;
};

TEST_F(EncoderAdviceTest, RatesSettleSoThatAnUplinkOfHalfTheDemandCarriesEveryLayer) {
  scenario_.sites[0].uplink_mbps = 13;
  for (const size_t site_index : {1, 2}) add_viewer(scenario_, site_index, {"a/0", "a/1", "a/2", "a/3"});
  run_advised_scenario(12, 5s);
  EXPECT_GT(get_quality(5, 11), 0.99);
  EXPECT_GT(get_settled_mbps(0), 1.5 * get_settled_mbps(3));
  EXPECT_GT(2 * (get_settled_mbps(0) + get_settled_mbps(1) + get_settled_mbps(2) + get_settled_mbps(3)), 6.5);
}

TEST_F(EncoderAdviceTest, RatesRiseAgainWhenDemandFalls) {
  scenario_.sites[0].uplink_mbps = 8;
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"}).rankings.push_back({5, {"a/3"}});
  run_advised_scenario(9, 7s);
  EXPECT_EQ(get_settled_mbps(3), 3);
}

TEST_F(EncoderAdviceTest, ALowRankBehindASlowLinkDoesNotBlurTheOtherViewers) {
  scenario_.links[1].settings.mbps = 4;
  for (int index = 0; index < 3; ++index) add_viewer(scenario_, 1, {"a/3"});
  add_viewer(scenario_, 2, {"a/0", "a/1", "a/2", "a/3"});
  run_advised_scenario(10, 7s);
  EXPECT_EQ(get_settled_mbps(3), 3);
  EXPECT_LT(get_settled_mbps(0), 1.5);
}

class SeededEncoderAdviceTest : public EncoderAdviceTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(SeedOffsets, SeededEncoderAdviceTest, testing::Range(0, 8));

TEST_P(SeededEncoderAdviceTest, KeyFramesShrinkToFitALongLink) {
  scenario_.seed += GetParam();
  scenario_.links[0].settings = {.mbps = 16, .delay_ms = 180};
  scenario_.sites[0].rig = {.publish_delay_ms = 55};
  add_viewer(scenario_, 1, {"a/0"});
  add_viewer(scenario_, 2, {"a/0"});
  run_advised_scenario(10, 5s);
  EXPECT_GT(get_quality(5, 9), 0.99);
  EXPECT_EQ(get_settled_mbps(0), 3);
}

TEST_F(EncoderAdviceTest, ALayerRestsUntilAViewerRequestsIt) {
  add_viewer(scenario_, 1, {"a/0"}).rankings.push_back({5.4, {"a/1"}});
  run_advised_scenario(8, 3s);
  EXPECT_FALSE(advice_.at(1).front().is_requested);
  EXPECT_TRUE(advice_.at(1).back().is_requested);
  EXPECT_GT(get_quality(6, 7), 0.99);
}

}  // namespace
}  // namespace viewcast
