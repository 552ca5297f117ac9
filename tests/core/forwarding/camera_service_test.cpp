// Scripted publishers that share one credential, or declare what no library would.
#include <gmock/gmock.h>

#include "core/gateway/gateway_network.h"
#include "core/gateway/simulated_run.h"
#include "core/wire/camera_messages.h"
#include "core/wire/keyframe_request.h"

namespace viewcast::gateway_test {
namespace {

class CameraSessionsTest : public testing::Test {
 protected:
  void SetUp() override { network.run_for(2s); }

  ScriptedPeer& connect_camera(Duration age, CameraState state = {.is_publishing = true}) {
    ScriptedPeer& camera = network.connect_peer(node, {.role = Role::kCamera, .site_name = "site0"});
    camera.next_frame_number = static_cast<uint32_t>(age.count());
    state.start_time = camera.get_time() - age;
    if (state.layer_utilities.empty()) state.layer_utilities = {1};
    camera.send_state(Topic::kCameraState, state);
    network.run_for(10ms);
    return camera;
  }

  // Returns whether the gateway took the frame.
  bool publish_frame(ScriptedPeer& camera, Duration interval = 67ms) {
    const uint64_t frame_count = node.get_status().cameras.at(0).frame_count;
    camera.publish_frame(make_stream(0, 0));
    network.run_for(interval);
    return node.get_status().cameras.at(0).frame_count > frame_count;
  }

  static bool is_replaced(const ScriptedPeer& camera) {
    return camera.find_message<CameraGrant>(Topic::kCameraGrant).value().is_replaced;
  }

  GatewayNetwork network;
  GatewayNode& node = network.start_gateway(0, make_config(0));
};

TEST(SlowSpaceCameraTest, IsNotSlowMerelyBecauseTheGatewayAwaitsItsFirstFrame) {
  GatewayNetwork network;
  GatewayConfig config = make_config(0);
  config.frames_per_second = 0.25F;
  GatewayNode& node = network.start_gateway(0, config);
  ScriptedPeer& camera = network.connect_peer(node, {.role = Role::kCamera, .site_name = "site0"});
  camera.transport.set_heartbeat_interval(camera.gateway, kClientHeartbeatInterval);
  ScriptedPeer& viewer = network.connect_peer(node, {.role = Role::kViewer, .site_name = "site0"});
  viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0)}});
  const auto get_cause = [&](Duration publish_delay, Duration duration) {
    camera.send_state(Topic::kCameraState, CameraState{.is_publishing = true, .publish_delay = publish_delay});
    network.run_for(duration);
    return viewer.find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(0).detail.cause;
  };
  EXPECT_NE(get_cause(200ms, 3s), RefusalCause::kSlowCamera);
  EXPECT_NE(get_cause(5ms, 4s), RefusalCause::kSlowCamera);
  EXPECT_EQ(get_cause(290ms, 1s), RefusalCause::kSlowCamera);
}

TEST_F(CameraSessionsTest, ReportsAKeyframeAsOverdueOnlyAfterLongRepeatedRequests) {
  ScriptedPeer& camera = connect_camera(1s);
  ScriptedPeer& viewer = network.connect_peer(node, {.role = Role::kViewer, .site_name = "site0"});
  const StreamId stream = make_stream(0, 0);
  viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {stream}});
  for (const int keyframe_interval : {30, 900, 30}) {
    for (int index = 0; index < 90; ++index) {
      const KeyframeRequest request{.track = make_track_id(stream, 0), .newest_frame_number = camera.next_frame_number};
      camera.publish_frame(stream, index % keyframe_interval == 0);
      network.run_for(33ms);
      viewer.transport.send_event(viewer.get_time(), viewer.gateway, Topic::kKeyframeRequest, encode_message(request));
      network.run_for(34ms);
    }
    EXPECT_EQ(node.get_status().cameras.at(0).is_keyframe_overdue, keyframe_interval == 900);
  }
}

TEST_F(CameraSessionsTest, CountsSkippedTicksButNotASteadyLowerRate) {
  ScriptedPeer& camera = connect_camera(1s);
  for (int index = 0; index < 50; ++index) publish_frame(camera, 200ms);
  EXPECT_LT(node.get_status().cameras.at(0).skipped_share, 0.02);
  for (int index = 0; index < 80; ++index) publish_frame(camera, index % 4 == 0 ? 333ms : 67ms);
  EXPECT_GT(node.get_status().cameras.at(0).skipped_share, 0.3);
}

TEST_F(CameraSessionsTest, CountsNoSkippedTicksForASteadyRateThatIsRoundedToTicks) {
  ScriptedPeer& camera = connect_camera(1s);
  for (const int cycle_frame_count : {2, 4, 5}) {  // 10, 12 and 12.5 fps.
    for (int index = 0; index < 100; ++index) publish_frame(camera, index % cycle_frame_count == 0 ? 133ms : 67ms);
    EXPECT_LT(node.get_status().cameras.at(0).skipped_share, 0.02) << cycle_frame_count;
  }
}

TEST_F(CameraSessionsTest, RejectsTheFramesOfAReplacedPublisher) {
  ScriptedPeer& older = connect_camera(1h);
  EXPECT_TRUE(publish_frame(older));
  ScriptedPeer& newer = connect_camera(1s);
  EXPECT_FALSE(publish_frame(older));
  EXPECT_TRUE(publish_frame(newer));
  EXPECT_TRUE(is_replaced(older));
  EXPECT_FALSE(is_replaced(newer));
}

TEST_F(CameraSessionsTest, TheOlderPublisherLosesAlsoIfItConnectsLater) {
  ScriptedPeer& newer = connect_camera(1s);
  ScriptedPeer& older = connect_camera(2s);
  EXPECT_FALSE(publish_frame(older));
  EXPECT_TRUE(is_replaced(older));
  EXPECT_FALSE(is_replaced(newer));
}

TEST_F(CameraSessionsTest, ASuccessorDoesNotRepeatTheLastTickOfItsPredecessor) {
  ScriptedPeer& newer = connect_camera(1s, {.is_publishing = false});
  EXPECT_TRUE(publish_frame(connect_camera(1h), 10ms));
  EXPECT_FALSE(publish_frame(newer));
  EXPECT_TRUE(publish_frame(newer));
}

TEST_F(CameraSessionsTest, AnIdleOrDeadPublisherReplacesNobody) {
  network.kill_node(connect_camera(1s));
  network.run_for(1500ms);
  connect_camera(0s, {.is_publishing = false});
  ScriptedPeer& older = connect_camera(1h);
  EXPECT_TRUE(publish_frame(older));
  EXPECT_FALSE(is_replaced(older));
}

TEST_F(CameraSessionsTest, ReportsTheDelayOfACameraWhoseFramesAreAllLate) {
  connect_camera(1s, {.is_publishing = true, .publish_delay = 350ms});
  const CameraStatus status = node.get_status().cameras.at(0);
  EXPECT_TRUE(status.is_slow);
  EXPECT_EQ(status.publish_delay, 350ms);
}

TEST_F(CameraSessionsTest, ForgetsARevokedCameraThatHasNoPose) {
  const Identity identity{.role = Role::kCamera, .site_name = "site0", .index = 9};
  network.connect_peer(node, identity);
  const auto count_cameras = [&] {
    network.run_for(1s);
    return std::ranges::count(node.get_status().cameras, identity.index, &CameraStatus::camera_index);
  };
  EXPECT_EQ(count_cameras(), 1);
  const std::array serials = {get_simulated_serial(identity)};
  node.gateway.update_revocation_list(node.get_time(), make_simulated_revocation_list(1, serials));
  EXPECT_EQ(count_cameras(), 0);
}

TEST_F(CameraSessionsTest, CountsInvalidUtilitiesAsMalformed) {
  const std::vector<std::vector<float>> cases{{0.5F}, {0, 1}, {0.6F, 0.4F, 1}, {0.1F, 0.2F, 0.3F, 0.4F, 1}};
  for (const std::vector<float>& utilities : cases) connect_camera(1s, {.layer_utilities = utilities});
  EXPECT_EQ(node.get_drop_count("malformed_message"), cases.size());
}

TEST(CameraStatusTest, NamesOnlyTheRigsThatDoNotFitTheWindow) {
  for (const double sensor_fps : {15, 30}) {
    scenario::Scenario scenario = scenario::make_mesh_scenario(3);
    scenario.duration_s = 3;
    for (size_t index = 0; index < 3; ++index) {
      scenario.sites[index].rig = {.sensor_fps = sensor_fps, .phase_ms = 19 * static_cast<double>(index)};
    }
    scenario::add_viewer(scenario, 0, {"b/0"});
    SimulatedRun run(scenario);
    run.finish_run();
    int off_grid_count = 0;
    for (size_t index = 0; index < 3; ++index)
      off_grid_count += run.get_status(index, 0).cameras.at(0).is_off_grid ? 1 : 0;
    EXPECT_EQ(off_grid_count, sensor_fps == 15 ? 2 : 0);
  }
}

}  // namespace
}  // namespace viewcast::gateway_test
