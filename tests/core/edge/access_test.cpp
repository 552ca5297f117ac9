// What an edge may do and get, against a production studio and scripted peers.
#include <gmock/gmock.h>

#include "core/edge/edge.h"
#include "core/privacy/air_studio.h"

namespace viewcast::gateway_test {
namespace {

constexpr SocketAddress kSiblingAddress = make_address(0, 51);

Identity make_edge_identity(uint16_t index) {
  return {.role = Role::kEdge, .site_name = "eu", .index = index};
}

// Its host has one browser, which ranks both cameras of site 0.
struct EdgeNode final : Node {
  EdgeNode(const SocketAddress& node_address, const EdgeConfig& config, uint64_t seed)
      : Node(node_address, make_edge_identity(0), seed * 7919ms), edge(config, *security, *this, seed) {
    LastHopReport report;
    for (const uint16_t camera_index : {0, 1}) {
      report.demand_change.streams[make_stream(0, camera_index)] = {
          .listing_count = 1, .viewer_counts = {1}, .weights = {kFirstRankWeight}};
    }
    edge.receive_report(get_time(), report);
  }

  Endpoint& get_endpoint() override { return edge; }

  // Returns the number of frames of each camera since the previous call.
  std::array<size_t, 2> take_frame_counts() {
    std::array<size_t, 2> counts{};
    for (const LastHopInput& input : edge.take_inputs()) {
      if (const auto* frame = std::get_if<SharedFramePointer>(&input)) ++counts.at((*frame)->info.track.camera_index);
      if (const auto* update = std::get_if<UpstreamStatuses>(&input)) {
        for (const StreamStatus& status : update->streams) causes.at(status.stream.camera_index) = status.detail.cause;
      }
    }
    return counts;
  }

  Edge edge;
  std::array<RefusalCause, 2> causes{};
};

// The edge is directly below the studio, on the studio's own address, so nothing but its role makes it an outsider.
class EdgeAccessTest : public AirStudioTest {
 protected:
  EdgeAccessTest() {
    edge_ = &network_.add_node<EdgeNode>(
        edge_address_, EdgeConfig{.parents = {{make_site_name(0), {make_address(0, 0), make_address(0, 1)}},
                                              {"eu", {edge_address_, kSiblingAddress}}}});
    confirm_command(0, /*is_off_air=*/false);
    publish_after_settling();
    edge_->take_frame_counts();
  }

  Counts publish_to_edge() {
    publish_frames();
    return edge_->take_frame_counts();
  }

  ScriptedPeer& connect_to_edge(const Identity& identity) {
    ScriptedPeer& peer = network_.connect_peer(*edge_, identity);
    run_for(200ms);
    return peer;
  }

  void cut_edge() {
    for (const size_t index : {0, 1}) cut_paths_.emplace(edge_address_, make_address(0, index));
  }

  static constexpr Counts kAllFrames{kFrameCount, kFrameCount};
  SocketAddress edge_address_ = make_address(0, 50);
  EdgeNode* edge_ = nullptr;
};

TEST_P(EdgeAccessTest, TheOriginKnowsWhileAnEdgeIsFull) {
  for (const bool is_full : {true, false}) {
    EdgeLoad load{.viewer_count = 7};
    if (is_full) load.is_full = true;
    edge_->edge.set_load(load);
    run_for(3s);
    const std::vector<EdgeLoad> loads = gateways_[0]->get_status().edges;
    ASSERT_THAT(loads, testing::SizeIs(1));
    EXPECT_EQ(loads[0].viewer_count, 7U);
    EXPECT_EQ(loads[0].is_full.value_or(false), is_full);
  }
}

TEST_P(EdgeAccessTest, AirOffHoldsForTheAudienceAndIsNamed) {
  ASSERT_EQ(publish_to_edge(), kAllFrames);
  confirm_command(0, /*is_off_air=*/true, /*camera_index=*/1);
  EXPECT_EQ(publish_to_edge(), (Counts{kFrameCount, 0}));
  EXPECT_THAT(edge_->causes, testing::ElementsAre(RefusalCause::kNone, RefusalCause::kOffAir));
  confirm_command(0, /*is_off_air=*/true);
  EXPECT_EQ(publish_to_edge(), Counts{});
  confirm_command(0, /*is_off_air=*/false);
  publish_to_edge();
  EXPECT_EQ(publish_to_edge(), kAllFrames);
}

TEST_P(EdgeAccessTest, AirOffNeedsNoAnswerFromAnEdgeThatIsCutOff) {
  cut_edge();
  confirm_command(0, /*is_off_air=*/true);
  EXPECT_EQ(publish_to_edge(), Counts{});
  EXPECT_THAT(edge_->causes, testing::Each(RefusalCause::kNoFrames));
  // The gateway's cache holds private frames when the edge returns.
  cut_paths_.clear();
  EXPECT_EQ(publish_to_edge(), Counts{});
  EXPECT_THAT(edge_->causes, testing::Each(RefusalCause::kOffAir));
}

TEST_P(EdgeAccessTest, AnEdgeCredentialPublishesAndCommandsNothing) {
  ScriptedPeer& thief = network_.connect_peer(*gateways_[0], make_edge_identity(5));
  run_for(500ms);
  ASSERT_NE(thief.gateway, PeerId::kNone);
  thief.publish_frame(make_stream(1, 0));
  const std::array topics{Topic::kCameraState, Topic::kAirReport,       Topic::kSiteRecord,   Topic::kGridPhase,
                          Topic::kViewRequest, Topic::kDataPublication, Topic::kViewerReport, Topic::kForestPeering};
  for (const Topic topic : topics) thief.send_state(topic, ViewerReport{});
  run_for(200ms);
  EXPECT_EQ(gateways_[0]->get_drop_count("unauthorized_frame"), 1);
  EXPECT_EQ(gateways_[0]->get_drop_count("unauthorized_message"), topics.size());
}

TEST_P(EdgeAccessTest, OnlyAnEdgeMaySendADemandAndAMalformedOneIsCounted) {
  const EdgeDemand demand{.is_selected = true, .deadline = 600ms, .streams = {{make_stream(0, 0), {1}}}};
  connect_viewer(*gateways_[0], 0).send_state(Topic::kEdgeDemand, demand);
  network_.connect_peer(*gateways_[0], make_edge_identity(5))
      .send_state(Topic::kEdgeDemand, EdgeDemand{.is_selected = true, .streams = {{make_stream(0, 0), {-1}}}});
  run_for(200ms);
  EXPECT_EQ(gateways_[0]->get_drop_count("unauthorized_message"), 1);
  EXPECT_EQ(gateways_[0]->get_drop_count("malformed_message"), 1);
}

TEST_P(EdgeAccessTest, AStudioFeedsOnlyOneEdge) {
  ScriptedPeer& second = network_.connect_peer(*gateways_[0], make_edge_identity(5));
  second.transport.set_heartbeat_interval(second.gateway, kEdgeHeartbeatInterval);
  second.send_state(Topic::kEdgeDemand,
                    EdgeDemand{.is_selected = true, .deadline = 600ms, .streams = {{make_stream(0, 0), {1}}}});
  EXPECT_EQ(publish_to_edge(), kAllFrames);
  EXPECT_THAT(second.frame_counts, testing::IsEmpty());
  cut_edge();
  publish_frames();
  EXPECT_GT(second.frame_counts[make_stream(0, 0)], kFrameCount / 2);
}

TEST_P(EdgeAccessTest, AnEdgeAtAnUnlistedAddressDoesNotBecomeAParent) {
  cut_edge();
  ScriptedPeer& thief = connect_to_edge(make_edge_identity(1));
  thief.transport.set_heartbeat_interval(thief.gateway, kEdgeHeartbeatInterval);
  thief.send_state(Topic::kGatewayRole, ClientGatewayRole{.role = {.is_active = true, .term = 1}});
  thief.send_state(
      Topic::kEdgeOffer,
      EdgeOffer{.is_available = true, .origin_name = make_site_name(0), .path = {{make_site_id("eu"), 1}}});
  run_for(1s);
  thief.publish_frame(make_stream(0, 0));
  EXPECT_EQ(publish_to_edge(), Counts{});
  EXPECT_EQ(edge_->edge.get_state(), EdgeState::kNoParent);
}

TEST_P(EdgeAccessTest, AnEdgeAcceptsOnlyViewersOfEdgeSites) {
  EXPECT_NE(connect_to_edge({Role::kViewer, "eu", 0, "guest"}).gateway, PeerId::kNone);
  EXPECT_EQ(connect_to_edge({Role::kViewer, make_site_name(0), 0, "wall"}).gateway, PeerId::kNone);
  EXPECT_EQ(connect_to_edge({Role::kCamera, "eu", 0}).gateway, PeerId::kNone);
}

TEST_P(EdgeAccessTest, ANativeViewersLimitsApply) {
  constexpr std::chrono::sys_seconds kExpiryTime{1000s};
  edge_->edge.set_wall_time(kExpiryTime - 1s);
  const auto start_viewer = [&](const char* name, const ViewerLimits& limits) -> ScriptedPeer& {
    ScriptedPeer& viewer = connect_to_edge({Role::kViewer, "eu", 0, name, limits});
    viewer.send_state(Topic::kEdgeSelection, EdgeSelection{.term = 1});
    viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0)}});
    return viewer;
  };
  ScriptedPeer& expiring = start_viewer("expiring", {.expiry_time = kExpiryTime});
  ScriptedPeer& excluded = start_viewer("excluded", {.site_names = {make_site_name(1)}});
  publish_frames();
  EXPECT_GE(std::exchange(expiring.frame_counts[make_stream(0, 0)], 0), kFrameCount);
  edge_->edge.set_wall_time(kExpiryTime);
  run_for(200ms);
  publish_frames();
  for (ScriptedPeer* viewer : {&expiring, &excluded}) {
    EXPECT_EQ(viewer->frame_counts[make_stream(0, 0)], 0);
    EXPECT_EQ(viewer->find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(0).detail.cause,
              RefusalCause::kNotPermitted);
  }
}

TEST_P(EdgeAccessTest, RevocationsReachAnEdgesViewersAndEndAnEdge) {
  const Identity identity{Role::kViewer, "eu", 0, "guest"};
  ScriptedPeer& viewer = connect_to_edge(identity);
  const auto revoke = [&](uint64_t version, const Identity& member) {
    gateways_[0]->gateway.update_revocation_list(
        gateways_[0]->get_time(), make_simulated_revocation_list(version, std::array{get_simulated_serial(member)}));
    run_for(1s);
  };
  revoke(1, identity);
  EXPECT_EQ(viewer.gateway, PeerId::kNone);
  revoke(2, make_edge_identity(0));
  EXPECT_EQ(publish_to_edge(), Counts{});
  EXPECT_THAT(edge_->edge.get_status(edge_->get_time()).parent_error, testing::HasSubstr("revoked"));
}

TEST_P(EdgeAccessTest, AListFromTheHostIsPassedOnAndConfirmed) {
  const Identity revoked{Role::kViewer, "eu", 0, "guest"};
  ScriptedPeer& viewer = connect_to_edge({Role::kViewer, "eu", 0, "screen"});
  ScriptedPeer& child = connect_to_edge(make_edge_identity(5));
  child.transport.set_heartbeat_interval(child.gateway, kEdgeHeartbeatInterval);
  const ByteVector list = make_simulated_revocation_list(1, std::array{get_simulated_serial(revoked)});
  edge_->edge.update_revocation_list(edge_->get_time(), list);
  run_for(200ms);
  EXPECT_EQ(viewer.messages[Topic::kRevocationList], list);
  EXPECT_EQ(child.messages[Topic::kRevocationList], list);
  gateways_[0]->gateway.update_revocation_list(gateways_[0]->get_time(), list);
  run_for(1s);
  EXPECT_THAT(gateways_[0]->gateway.get_status(gateways_[0]->get_time()).revocations.unconfirmed_members,
              testing::Not(testing::Contains("edge eu/0")));
}

TEST_P(EdgeAccessTest, NewViewerSitesApplyToNewAndConnectedViewers) {
  edge_->edge.set_viewer_sites(edge_->get_time(), {"us"});
  ScriptedPeer& own = connect_to_edge({Role::kViewer, "eu", 0, "screen"});
  ScriptedPeer& removed = connect_to_edge({Role::kViewer, "us", 0, "screen"});
  ASSERT_NE(removed.gateway, PeerId::kNone);
  edge_->edge.set_viewer_sites(edge_->get_time(), {"asia"});
  EXPECT_NE(connect_to_edge({Role::kViewer, "asia", 0, "screen"}).gateway, PeerId::kNone);
  EXPECT_EQ(removed.gateway, PeerId::kNone);
  EXPECT_NE(own.gateway, PeerId::kNone);
}

// Sets each state, with up to `max_change_count` random bytes replaced.
void send_mutated_states(ScriptedPeer& peer, const std::map<Topic, ByteVector>& states, Random& random,
                         size_t max_change_count) {
  for (auto [topic, value] : states) {
    for (size_t count = random.draw_index(max_change_count + 1); count > 0 && !value.empty(); --count)
      value[random.draw_index(value.size())] = static_cast<uint8_t>(random.draw_bits());
    peer.transport.set_state(peer.get_time(), peer.gateway, topic, value);
  }
}

TEST_P(EdgeAccessTest, AnEdgeServesAgainAfterMutatedMessagesOfItsParentChildAndViewer) {
  const EdgeDemand demand{.is_selected = true, .deadline = 600ms, .streams = {{make_stream(0, 0), {1, 1}}}};
  const std::map<Topic, ByteVector> child_states{
      {Topic::kEdgeDemand, encode_message(demand)},
      {Topic::kEdgeLoads, encode_message(EdgeLoads{.edges = {{.name = "eu/5", .parent_name = "edge eu/0"}}})}};
  const std::map<Topic, ByteVector> viewer_states{
      {Topic::kEdgeSelection, encode_message(EdgeSelection{.term = 1})},
      {Topic::kViewRequest, encode_message(ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0)}})}};
  Random random(1);
  ScriptedPeer& child = connect_to_edge(make_edge_identity(5));
  ScriptedPeer& viewer = connect_to_edge({Role::kViewer, "eu", 0, "guest"});
  child.transport.set_heartbeat_interval(child.gateway, kEdgeHeartbeatInterval);
  send_mutated_states(child, child_states, random, 0);
  publish_frames();
  // What the edge sends to a child has the topics of any parent.
  std::map<Topic, ByteVector> parent_states = child.messages;
  ASSERT_TRUE(parent_states.contains(Topic::kEdgeStatuses));
  parent_states[Topic::kEdgeOffer] =
      encode_message(EdgeOffer{.is_available = true, .origin_name = "hub", .path = {{make_site_id("eu"), 1}}});
  cut_edge();
  auto& parent = network_.add_node<ScriptedPeer>(kSiblingAddress, make_edge_identity(1), ProtocolSupport{});
  run_for(3s);
  ASSERT_NE(parent.gateway, PeerId::kNone);
  parent.transport.set_heartbeat_interval(parent.gateway, kEdgeHeartbeatInterval);
  const auto send_round = [&](size_t max_change_count) {
    send_mutated_states(parent, parent_states, random, max_change_count);
    send_mutated_states(child, child_states, random, max_change_count);
    send_mutated_states(viewer, viewer_states, random, max_change_count);
    parent.publish_frame(make_stream(0, 0));
    run_for(33ms);
  };
  for (int round = 0; round < 1000; ++round) send_round(2);
  EXPECT_GT(edge_->edge.get_status(edge_->get_time()).rejected_input_count, 0);
  for (int round = 0; round < 60; ++round) send_round(0);
  child.frame_counts.clear();
  for (int round = 0; round < 30; ++round) send_round(0);
  EXPECT_EQ(edge_->edge.get_status(edge_->get_time()).parent_name, "edge eu/1");
  EXPECT_EQ(child.frame_counts[make_stream(0, 0)], 30);
}

INSTANTIATE_TEST_SUITE_P(StartsOffAir, EdgeAccessTest, testing::Values(true));

}  // namespace
}  // namespace viewcast::gateway_test
