// The simulator and the synthetic clients produce the conditions that a scenario states.
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

class FieldConditionsTest : public SystemTest {
 protected:
  FieldConditionsTest() { add_viewer(scenario_, 1, {"a/0"}); }

  [[nodiscard]] std::vector<history::CapturedFrame> list_frames(const std::string& stream) const {
    std::vector<history::CapturedFrame> frames = simulation_->collect_history().frames;
    std::erase_if(frames, [&](const history::CapturedFrame& frame) { return frame.stream != stream; });
    return frames;
  }
};

TEST_F(FieldConditionsTest, RigPublishesEverySecondExposureAfterItsDelay) {
  const scenario::Rig rig{.sensor_fps = 30, .phase_ms = 11, .drift_ppm = -1000, .publish_delay_ms = 68};
  scenario_.sites[0].rig = rig;
  run_scenario(4);
  EXPECT_NEAR(list_frames("a/0").size(), 59, 2);
  for (const history::CapturedFrame& frame : list_frames("a/0")) {
    EXPECT_EQ(frame.capture_time, rig.get_exposure_time(rig.find_next_exposure(frame.capture_time)));
  }
  EXPECT_GT(report_.scores.latency_ms.p50, 68 + 30);
}

TEST_F(FieldConditionsTest, RateFactorScalesEachLayerAndKeyFramesAreByLayer) {
  scenario_.stream = {.fps = 10, .mbps = 1.2, .size_jitter = 0, .layers = {{0.4, 0.5}, {0.8, 1, 10, 11}}};
  add_event(1, {}, scenario::SetCamera{.stream = "b/3", .rate_factor = 3});
  run_scenario(3);
  EXPECT_NEAR(list_frames("b/3").size(), 30, 1);
  for (const history::CapturedFrame& frame : list_frames("b/3")) {
    const uint32_t factor = frame.capture_time < 1s ? 1 : 3;
    EXPECT_EQ(frame.get_layer(0), (history::CapturedLayer{frame.digest, 5000 * factor, true}));
    EXPECT_EQ(frame.get_layer(1).size, (frame.get_layer(1).is_keyframe ? 55000 : 5000) * factor);
  }
}

TEST_F(FieldConditionsTest, EventsAtTimeZeroPrecedeEveryHandshake) {
  add_event(0, {}, scenario::Partition{{{{0}, {1}}}});
  add_event(0, 1, scenario::GatewayFault{0, 0});
  start_scenario(2);
  simulation_->run_until(-1ms);
  EXPECT_EQ(simulation_->get_network().get_downlink(1).get_byte_count(), 0);
  EXPECT_EQ(simulation_->find_gateway(0, 0), nullptr);
  simulation_->run_until(1001ms);
  EXPECT_NE(simulation_->find_gateway(0, 0), nullptr);
}

TEST_F(FieldConditionsTest, CutDropsOnlyThePacketsOfItsPeersUntilItsEnd) {
  using enum scenario::CutGateway::Peers;
  scenario_.sites[0].gateway_count = 1;
  for (const auto peers : {kCameras, kViewers, kOtherSites}) {
    scenario_.events = {{1, 1, scenario::CutGateway{0, 0, peers}}};
    run_scenario(5);
    EXPECT_NEAR(count_missed_frames("v0", "a/0", 1, 1.6), peers == kViewers ? 0 : 9, 1);
    EXPECT_EQ(count_missed_frames("v0", "a/0", 4, 4.6), 0);
  }
}

TEST_F(FieldConditionsTest, CutOfOnePairSeparatesOnlyThoseTwoGateways) {
  scenario_.sites[0].gateway_count = 3;
  for (const int peer_index : {1, 2}) {
    scenario_.events = {{1, {}, scenario::CutGateway{.gateway_index = 0, .peer_gateway = {{0, peer_index}}}}};
    run_scenario(3);
    // Gateway 2 leaves the takeover to gateway 1, which still hears gateway 0.
    EXPECT_EQ(simulation_->find_gateway(0, 1)->is_active(), peer_index == 1);
  }
}

TEST_F(FieldConditionsTest, DuplicateCameraReplacesTheOlderProcess) {
  add_event(1, 3, scenario::DuplicateCamera{"a/0"});
  run_scenario(4);
  for (const history::CapturedFrame& frame : list_frames("a/0")) {
    EXPECT_TRUE(frame.process_start_time == 0us ? frame.capture_time < 2s : frame.capture_time >= 1s);
  }
  EXPECT_EQ(count_missed_frames("v0", "a/0", 2, 3.6), 0);
}

}  // namespace
}  // namespace viewcast::simulator
