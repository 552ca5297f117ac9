// One site's gateways, with scripted cameras and viewers.
#include <gmock/gmock.h>

#include "core/gateway/gateway_network.h"
#include "core/wire/camera_messages.h"
#include "core/wire/keyframe_request.h"
#include "core/wire/view_messages.h"

namespace viewcast::gateway_test {
namespace {

const Identity kCamera{.role = Role::kCamera, .site_name = "site0", .index = 0};
const Identity kViewer{.role = Role::kViewer, .site_name = "site0", .viewer_name = "headset"};

class ClientServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    network.run_for(2s);  // A gateway that hears no other site opens to its clients after 1.8 s.
    viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {stream}});
    network.run_for(10ms);
  }

  void publish_frames(size_t count, bool is_keyframe = true) { publish_layers(count, {is_keyframe}); }
  void publish_layers(size_t count, const std::vector<bool>& keyframe_flags) {
    for (size_t index = 0; index < count; ++index) {
      camera.publish_layers(stream, keyframe_flags);
      network.run_for(67ms);
    }
  }

  [[nodiscard]] StreamState get_track_state() const {
    return viewer.find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(0).state;
  }

  StreamId stream = make_stream(0, 0);
  GatewayNetwork network;
  GatewayNode& node = network.start_gateway(0, make_config(0));
  ScriptedPeer& camera = network.connect_peer(node, kCamera);
  ScriptedPeer& viewer = network.connect_peer(node, kViewer);
};

TEST_F(ClientServiceTest, ViewerGetsEveryFrameOfItsRankedStream) {
  publish_frames(10);
  EXPECT_EQ(viewer.frame_counts[stream], 10);
  const ViewStatus status = viewer.find_message<ViewStatus>(Topic::kViewStatus).value();
  EXPECT_EQ(status.view_id, 1);
  EXPECT_EQ(status.streams.at(0).state, StreamState::kFlowing);
}

TEST(ClientHeartbeatTest, IsFastOnlyWhileASiblingMayBeActiveToo) {
  GatewayNetwork network;
  const GatewayNode& first = network.start_gateway(0, make_config(0, 0, 2));
  const GatewayNode& second = network.start_gateway(0, make_config(0, 1, 2));
  const ScriptedPeer& first_viewer = network.connect_peer(first, kViewer);
  const ScriptedPeer& second_viewer = network.connect_peer(second, kViewer);
  const auto measure_max_silence = [&](const ScriptedPeer& viewer) {
    network.run_for(3s);
    Duration silence{};
    for (int step = 0; step < 1000; ++step) {
      network.run_for(1ms);
      silence = std::max(silence, viewer.get_time() - viewer.transport.get_last_receive_time(viewer.gateway));
    }
    return silence;
  };
  EXPECT_GT(measure_max_silence(first_viewer), 2 * kSplitBrainHeartbeatInterval);
  EXPECT_LE(measure_max_silence(first_viewer), get_heartbeat_interval({.is_active = true}) + 5ms);
  for (const bool is_first_packet : {false, true}) {
    network.is_reachable = [&, is_first_packet](const SocketAddress& source, const SocketAddress& destination) {
      if (source == first.address && destination == second.address) return is_first_packet;
      return source != second.address || destination != first.address;
    };
    EXPECT_LE(measure_max_silence(first_viewer), kSplitBrainHeartbeatInterval + 5ms);
    EXPECT_LE(measure_max_silence(second_viewer), kSplitBrainHeartbeatInterval + 5ms);
    ASSERT_TRUE(first.gateway.is_active() && second.gateway.is_active());
  }
}

TEST_F(ClientServiceTest, CameraIsNotOfflineWhileItMayStillBeConnectingAfterTheGatewaysStart) {
  viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 2, .ranking = {make_stream(0, 1)}});
  network.run_for(2500ms);
  EXPECT_EQ(get_track_state(), StreamState::kJoining);
  network.run_for(1s);
  EXPECT_EQ(get_track_state(), StreamState::kOffline);
}

TEST_F(ClientServiceTest, CameraWhoseFramesDoNotArriveIsOfflineOnlyIfItSaysSo) {
  camera.transport.set_heartbeat_interval(camera.gateway, kClientHeartbeatInterval);
  camera.send_state(Topic::kCameraState, CameraState{.is_publishing = true});
  network.run_for(6s);
  EXPECT_EQ(get_track_state(), StreamState::kJoining);
  camera.send_state(Topic::kCameraState, CameraState{.is_publishing = false});
  network.run_for(1s);
  EXPECT_EQ(get_track_state(), StreamState::kOffline);
}

TEST_F(ClientServiceTest, StalledGatewayDoesNotBlameTheCamera) {
  camera.send_state(Topic::kCameraState, CameraState{.is_publishing = true});
  publish_frames(60);
  // The gateway's timers run after a stall of 2 s, before it has read any of the camera's packets.
  network.kill_node(camera);
  node.clock_offset += 2s;
  viewer.clock_offset += 2s;
  network.run_for(500ms);
  EXPECT_EQ(get_track_state(), StreamState::kFlowing);
  network.run_for(2s);
  EXPECT_EQ(get_track_state(), StreamState::kOffline);
}

TEST_F(ClientServiceTest, NewViewerStartsWithTheCachedFramesThatAreStillInTime) {
  publish_frames(10);
  ScriptedPeer& new_viewer = network.connect_peer(node, kViewer);
  new_viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {stream}});
  network.run_for(5ms);
  EXPECT_EQ(new_viewer.frame_counts[stream], 4);
}

TEST_F(ClientServiceTest, RaisedLayerLimitStartsWithTheCachedFramesOfTheNewLayer) {
  ViewRequest request{.view_id = 2, .ranking = {stream}, .accepts_partial_frames = true, .layer_limits = {1}};
  viewer.send_state(Topic::kViewRequest, request);
  network.run_for(5ms);
  publish_layers(10, {true, true, true});
  EXPECT_THAT(viewer.layer_frame_counts, testing::ElementsAre(10, 0, 0, 0));
  EXPECT_EQ(viewer.find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(0).layers.size(), 3);
  request.layer_limits = {2};
  viewer.send_state(Topic::kViewRequest, request);
  network.run_for(10ms);
  EXPECT_THAT(viewer.layer_frame_counts, testing::ElementsAre(10, 4, 0, 0));
}

TEST_F(ClientServiceTest, ViewerThatNeedsWholeFramesGetsEveryLayer) {
  publish_layers(10, {true, true, true});
  EXPECT_THAT(viewer.layer_frame_counts, testing::ElementsAre(10, 10, 10, 0));
  EXPECT_EQ(get_track_state(), StreamState::kFlowing);
}

TEST_F(ClientServiceTest, CachedFramesPastTheViewersOwnDeadlineAreNotSent) {
  publish_frames(10);
  ScriptedPeer& new_viewer = network.connect_peer(node, kViewer);
  new_viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {stream}, .deadline = 120ms});
  network.run_for(5ms);
  EXPECT_EQ(new_viewer.frame_counts[stream], 1);
}

TEST_F(ClientServiceTest, TopicOfALaterVersionIsNeitherUnauthorizedNorMalformed) {
  ScriptedPeer& remote = network.connect_peer(node, {.site_name = "site1"});
  network.run_for(500ms);
  for (ScriptedPeer* peer : {&viewer, &camera, &remote}) peer->send_state(Topic{7}, ViewerReport{});
  publish_frames(2);
  EXPECT_EQ(viewer.frame_counts[stream], 2);
  EXPECT_EQ(node.get_drop_count("unknown_topic"), 3);
  EXPECT_EQ(node.get_drop_count("unauthorized_message") + node.get_drop_count("malformed_message"), 0);
}

TEST_F(ClientServiceTest, KeepsAtMostOneRankingOfAViewersReport) {
  viewer.send_state(Topic::kViewerReport, ViewerReport{.unsynchronized_streams = std::vector<StreamStatus>(500)});
  network.run_for(200ms);
  EXPECT_EQ(node.get_status().viewers.at(0).unsynchronized_streams.size(), kMaxRankingLength);
}

TEST_F(ClientServiceTest, RetainedStreamFlowsUntilTheViewDropsIt) {
  viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 2, .retained = {stream}});
  publish_frames(3);
  viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 2});
  network.run_for(5ms);
  publish_frames(3);
  EXPECT_EQ(viewer.frame_counts[stream], 3);
}

TEST_F(ClientServiceTest, StandbyAcknowledgesAViewWithoutStreamStates) {
  network.start_gateway(1, make_config(1, 0, 2));
  const GatewayNode& standby = network.start_gateway(1, make_config(1, 1, 2));
  network.run_for(2s);
  ScriptedPeer& client =
      network.connect_peer(standby, {.role = Role::kViewer, .site_name = "site1", .viewer_name = "a"});
  client.send_state(Topic::kViewRequest, ViewRequest{.view_id = 7, .ranking = {stream}});
  network.run_for(3ms);
  EXPECT_FALSE(client.find_message<GatewayRole>(Topic::kGatewayRole).value().is_active);
  EXPECT_EQ(client.find_message<ViewStatus>(Topic::kViewStatus).value().view_id, 7);
  EXPECT_THAT(client.find_message<ViewStatus>(Topic::kViewStatus).value().streams, testing::IsEmpty());
}

// Unlimited demand makes the site's requests exceed one forest message, which the source rejects as a whole.
TEST_F(ClientServiceTest, RequestsForThousandsOfUnknownStreamsDoNotBlockOtherViewers) {
  GatewayConfig config = make_config(1);
  config.peers = {{.addresses = {node.address}}};
  const GatewayNode& remote_node = network.start_gateway(1, config);
  const Identity identity{.role = Role::kViewer, .site_name = "site1", .viewer_name = "lobby"};
  network.run_for(2s);
  for (uint16_t camera_index = 1; camera_index < 5000;) {
    ViewRequest request{.view_id = 1};
    while (request.expected.size() < kMaxExpectedCount) request.expected.push_back({make_stream(0, camera_index++), 1});
    network.connect_peer(remote_node, identity).send_state(Topic::kViewRequest, request);
  }
  ScriptedPeer& remote_viewer = network.connect_peer(remote_node, identity);
  remote_viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {make_stream(0, 1), stream}});
  publish_frames(15);
  const size_t previous_count = remote_viewer.frame_counts[stream];
  publish_frames(8);
  EXPECT_EQ(remote_viewer.frame_counts[stream] - previous_count, 8);
  EXPECT_EQ(node.get_drop_count("malformed_message"), 0);
}

TEST_F(ClientServiceTest, CameraCannotPublishAnotherCamerasStream) {
  ScriptedPeer& other_camera = network.connect_peer(node, {.role = Role::kCamera, .site_name = "site0", .index = 1});
  other_camera.publish_frame(stream);
  network.run_for(20ms);
  EXPECT_EQ(viewer.frame_counts[stream], 0);
  EXPECT_EQ(node.get_drop_count("unauthorized_frame"), 1);
}

TEST_F(ClientServiceTest, ViewerAndRemoteGatewayCannotPublishALocalStream) {
  network.connect_peer(node, kViewer).publish_frame(stream);
  network.connect_peer(node, {.site_name = "site1"}).publish_frame(stream);
  network.run_for(200ms);
  EXPECT_EQ(viewer.frame_counts[stream], 0);
  EXPECT_EQ(node.get_drop_count("unauthorized_frame"), 2);
}

TEST_F(ClientServiceTest, ClientOfAnotherSiteIsDisconnected) {
  const ScriptedPeer& foreign_client =
      network.connect_peer(node, {.role = Role::kViewer, .site_name = "site1", .viewer_name = "a"});
  EXPECT_THAT(foreign_client.messages, testing::IsEmpty());
  EXPECT_GE(node.get_drop_count("unauthorized_peer"), 1);
  EXPECT_EQ(node.get_status().viewers.size(), 1);
}

TEST_F(ClientServiceTest, TopicOfAnotherRoleIsCountedAndIgnored) {
  viewer.send_state(Topic::kSiblingState, SiblingState{.role = {.is_active = true, .term = 99}});
  camera.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {stream}});
  publish_frames(2);
  EXPECT_TRUE(node.gateway.is_active());
  EXPECT_EQ(camera.frame_counts[stream], 0);
  EXPECT_EQ(node.get_drop_count("unauthorized_message"), 2);
}

TEST_F(ClientServiceTest, InvalidRankingLeavesThePreviousViewInEffect) {
  ViewRequest oversized{.view_id = 3};
  for (uint16_t index = 0; index <= kMaxRankingLength; ++index) oversized.ranking.push_back(make_stream(0, index));
  for (const ViewRequest& request : {ViewRequest{.view_id = 2, .ranking = {stream, stream}}, oversized}) {
    viewer.send_state(Topic::kViewRequest, request);
    network.run_for(10ms);
  }
  EXPECT_EQ(viewer.find_message<ViewStatus>(Topic::kViewStatus).value().view_id, 1);
  EXPECT_EQ(node.get_drop_count("malformed_message"), 2);
}

TEST_F(ClientServiceTest, LayoutIsSentOnlyOnRequest) {
  EXPECT_FALSE(viewer.messages.contains(Topic::kSpaceLayout));
  viewer.transport.set_state(viewer.get_time(), viewer.gateway, Topic::kLayoutRequest, ByteVector{1});
  network.run_for(10ms);
  EXPECT_EQ(viewer.find_message<SpaceLayout>(Topic::kSpaceLayout).value().sites.at(0).site_name, "site0");
}

TEST_F(ClientServiceTest, SimultaneousKeyframeRequestsReachTheCameraOnce) {
  publish_frames(1);
  publish_frames(10, false);
  for (int index = 0; index < 30; ++index) {
    const KeyframeRequest request{.track = make_track_id(stream, 0),
                                  .newest_frame_number = camera.next_frame_number - 1};
    viewer.transport.send_event(viewer.get_time(), viewer.gateway, Topic::kKeyframeRequest, encode_message(request));
    network.run_for(1ms);
  }
  EXPECT_EQ(camera.message_counts[Topic::kKeyframeRequest], 1);
}

TEST_F(ClientServiceTest, APredictedRequestIsNotSatisfiedByACachedKeyframe) {
  publish_frames(1);
  publish_frames(2, false);
  for (const bool is_predicted : {false, true}) {
    const KeyframeRequest request{.track = make_track_id(stream, 0),
                                  .weight = 1,
                                  .kind = is_predicted ? KeyframeRequestKind::kPredicted : KeyframeRequestKind::kPlain};
    viewer.transport.send_event(viewer.get_time(), viewer.gateway, Topic::kKeyframeRequest, encode_message(request));
    network.run_for(10ms);
    EXPECT_EQ(camera.message_counts[Topic::kKeyframeRequest], is_predicted ? 1 : 0);
  }
}

TEST_F(ClientServiceTest, KeyframeOnItsWaySatisfiesARequest) {
  publish_frames(1);
  publish_frames(10, false);
  const KeyframeRequest request{.track = make_track_id(stream, 0), .newest_frame_number = camera.next_frame_number - 1};
  publish_frames(1);
  viewer.transport.send_event(viewer.get_time(), viewer.gateway, Topic::kKeyframeRequest, encode_message(request));
  network.run_for(10ms);
  EXPECT_EQ(camera.message_counts[Topic::kKeyframeRequest], 0);
}

TEST_F(ClientServiceTest, GatewayRequestsAKeyframeAfterALostFrame) {
  publish_frames(1);
  publish_frames(10, false);
  EXPECT_EQ(camera.message_counts[Topic::kKeyframeRequest], 0);
  ++camera.next_frame_number;
  publish_frames(2, false);
  EXPECT_EQ(camera.message_counts[Topic::kKeyframeRequest], 1);
}

TEST_F(ClientServiceTest, RevokedViewerLosesItsSession) {
  const std::array serials = {get_simulated_serial(kViewer)};
  EXPECT_TRUE(node.gateway.update_revocation_list(node.get_time(), make_simulated_revocation_list(1, serials)));
  publish_frames(3);
  EXPECT_EQ(viewer.frame_counts[stream], 0);
  EXPECT_TRUE(camera.messages.contains(Topic::kRevocationList));
}

}  // namespace
}  // namespace viewcast::gateway_test
