#include "system/system_test.h"

namespace viewcast {
namespace {

using scenario::SetCamera;
using scenario::Signal;
using scenario::ViewerFault;

class ClientFaultsTest : public SystemTest {
 protected:
  ClientFaultsTest() { add_viewer(scenario_, 1, {"a/0", "a/1", "b/0", "a/2"}); }
};

TEST_F(ClientFaultsTest, ARestartedCameraIsReportedOfflineAndThenFlowsAtOnce) {
  add_event(2, 2, scenario::CameraFault{"a/1"});
  run_scenario(6);
  EXPECT_EQ(get_stream_status("v0", "a/1", 3.9), "offline");
  EXPECT_LE(find_first_delivery("v0", "a/1", 4).time_s, 4.5);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 1, 5.5), 0);
}

TEST_F(ClientFaultsTest, FramesFromBeforeTheFirstConnectionLastUntilTheDeadlineOfTheSpace) {
  scenario_.deadline_ms = 5000;
  scenario_.sites[0].gateway_count = 1;
  add_event(1, 1.1, scenario::CameraFault{"a/1"});
  add_event(2, 1.5, scenario::CutGateway{.gateway_index = 0, .peers = scenario::CutGateway::Peers::kCameras});
  start_scenario(7);
  const auto count_received_frames = [this](Duration time) {
    simulation_->run_until(time);
    return simulation_->get_gateway_status(0, *simulation_->find_active_gateway(0)).cameras.at(1).frame_count;
  };
  const auto earlier_count = count_received_frames(2s);
  EXPECT_GE(count_received_frames(6100ms) - earlier_count, (4 * 15) - 2);
}

TEST_F(ClientFaultsTest, DeliveryResumesAtTheLiveEdgeAfterAPauseOrRestart) {
  for (const auto signal : std::initializer_list<std::optional<Signal>>{{}, Signal::kStop, Signal::kKill}) {
    scenario_.events = {{2, 2, ViewerFault{0, signal}}};
    run_scenario(6);
    const Delivery first = find_first_delivery("v0", "a/0", 2.001);
    EXPECT_THAT(first.time_s, testing::AllOf(testing::Ge(4), testing::Le(4.4)));
    EXPECT_GE(first.capture_time_s, 3.7);
    EXPECT_EQ(count_missed_frames("v0", "a/2", 4.5, 5.5), 0);
  }
}

TEST_F(ClientFaultsTest, APausedViewerChangesNeitherTheLatencyOfOthersNorGatewayMemory) {
  add_viewer(scenario_, 1, scenario_.viewers[0].rankings[0].streams);
  add_event(4, {}, ViewerFault{1, Signal::kStop});
  start_scenario(12);
  std::array<uint64_t, 2> peak_cache_bytes{};
  for (Duration time = 2s; time < 12s; time += 10ms) {
    simulation_->run_until(time);
    uint64_t& peak = peak_cache_bytes.at(time < 4s ? 0 : 1);
    peak = std::max(peak, simulation_->find_active_gateway(1)->get_transport_statistics().cache_bytes);
  }
  finish_scenario();
  EXPECT_LE(peak_cache_bytes[1], peak_cache_bytes[0] * 11 / 10);
  std::array<double, 2> peak_latencies_s{};
  for (const Delivery& delivery : list_deliveries("v0", "a/0")) {
    double& peak = peak_latencies_s.at(delivery.time_s < 4 ? 0 : 1);
    if (delivery.time_s > 2) peak = std::max(peak, delivery.time_s - delivery.capture_time_s);
  }
  EXPECT_LE(peak_latencies_s[1], peak_latencies_s[0] + 0.002);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 2, 11.5), 0);
}

TEST_F(ClientFaultsTest, OneFreeRunningCameraFlowsWithTheTriggeredOnesAtAnyPhase) {
  // Free-running cameras draw their phases from the seed.
  add_event(0, {}, SetCamera{.stream = "a/2", .ignores_grid = true});
  for (scenario_.seed = 1; scenario_.seed <= 8; ++scenario_.seed) {
    run_scenario(4);
    EXPECT_EQ(get_stream_status("v0", "a/2", 4), "granted");
    for (const char* stream : {"a/0", "b/0", "a/1", "a/2"})
      EXPECT_EQ(count_missed_frames("v0", stream, 2, 3.5), 0) << stream;
  }
}

TEST_F(ClientFaultsTest, ASiteOffTheGridStillYieldsTheBestSetThatFits) {
  for (const char* stream : {"a/0", "a/1", "a/2", "b/0"})
    add_event(0, {}, SetCamera{.stream = stream, .ignores_grid = true});
  int refusal_count = 0;
  for (scenario_.seed = 1; scenario_.seed <= 6; ++scenario_.seed) {
    run_scenario(4);
    double granted_weight = 0;
    for (double rank = 1; const std::string& stream : scenario_.viewers[0].rankings[0].streams) {
      const std::string status = get_stream_status("v0", stream, 4);
      EXPECT_THAT(status, testing::AnyOf("granted", "unsynchronized"));
      refusal_count += status == "unsynchronized" ? 1 : 0;
      granted_weight += (status == "granted" ? 1 : 0) / rank++;
    }
    EXPECT_GE(granted_weight, 1) << "seed " << scenario_.seed;
    EXPECT_NEAR(get_quality(2, 4), granted_weight * 12 / 25, 0.03) << "seed " << scenario_.seed;
  }
  EXPECT_GT(refusal_count, 0);
}

TEST_F(ClientFaultsTest, ACameraWithAConstantPhaseErrorIsSteeredOntoTheGrid) {
  add_event(2, {}, SetCamera{.stream = "a/1", .phase_ms = 30});
  run_scenario(6);
  EXPECT_GE(get_quality(4, 6), 0.98);
}

TEST_F(ClientFaultsTest, AStreamThatTrailsBy150MsDoesNotStallTheRender) {
  add_event(3, {}, SetCamera{.stream = "a/1", .publish_delay_ms = 150});
  run_scenario(7);
  EXPECT_LE(report_.scores.blank_ms.max, 250);
  EXPECT_GE(get_quality(5, 7), 0.98);
}

TEST_F(SystemTest, ASwitchAtAnyKeyFramePhaseIsDecodableWithin500Ms) {
  scenario_.stream.keyframe_interval = 30;
  scenario_.stream.keyframe_size_ratio = 3;
  auto& rankings = add_viewer(scenario_, 1, {"a/0"}).rankings;
  for (int index = 1; index <= 12; ++index) rankings.push_back({index * 1.23, {fmt::format("a/{}", index % 4)}});
  run_scenario(16);
  EXPECT_EQ(report_.scores.view_refused_share, 0);
  EXPECT_LE(report_.scores.switch_ms.max, 500);
}

TEST_F(SystemTest, ThirtyViewersThatSwitchAtOnceCostTheCameraFewKeyFrames) {
  scenario_ = scenario::make_mesh_scenario(4);
  scenario_.stream.keyframe_interval = 1000;
  for (size_t index = 0; index < 30; ++index) {
    add_viewer(scenario_, 1 + (index % 3), {"a/0"})
        .rankings.push_back({2 + (0.001 * static_cast<double>(index)), {"a/1"}});
  }
  run_scenario(4);
  EXPECT_EQ(report_.scores.view_refused_share, 0);
  const auto is_requested_keyframe = [](const history::CapturedFrame& frame) {
    return frame.stream == "a/1" && frame.is_keyframe && frame.capture_time > 1s;
  };
  EXPECT_THAT(std::ranges::count_if(simulation_->collect_history().frames, is_requested_keyframe),
              testing::AnyOf(1, 2));
}

}  // namespace
}  // namespace viewcast
