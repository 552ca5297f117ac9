// A starting gateway of site 0 with an empty disk. Sites 1 and 2 run, and the tests make them unreachable.
#include "core/privacy/start_barrier.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/forest/source_routing/routing_messages.h"
#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

class StartBarrierTest : public testing::Test {
 protected:
  StartBarrierTest() {
    network_.is_reachable = [this](const SocketAddress& source, const SocketAddress& /*destination*/) {
      return std::ranges::none_of(silent_site_indexes_,
                                  [&](size_t site_index) { return source.ip == make_address(site_index, 0).ip; });
    };
    for (const size_t site_index : {1, 2}) {
      network_.start_gateway(site_index, make_config(site_index));
      config_.peers.push_back({make_site_name(site_index), {make_address(site_index, 0)}});
    }
    network_.run_for(StartBarrier::kJointStartWindow);
  }

  void start_studio() {
    studio_ = &network_.start_gateway(0, config_);
    camera_ = &network_.connect_peer(*studio_, {Role::kCamera, "site0"});
    inside_viewer_ = &network_.connect_peer(*studio_, {Role::kViewer, "site0", 0, "wall"});
    guest_ = &network_.connect_peer(*studio_, {Role::kViewer, "site0", 0, "guest", {.site_names = {"site0"}}});
    request_views();
  }

  void request_views() {
    for (ScriptedPeer* viewer : {inside_viewer_, guest_}) {
      viewer->frame_counts.clear();
      viewer->send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0)}});
    }
  }

  void publish_frames(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      camera_->publish_frame(make_stream(0, 0));
      network_.run_for(50ms);
    }
  }

  GatewayNetwork network_;
  GatewayConfig config_ = make_config(0);
  std::vector<size_t> silent_site_indexes_;
  GatewayNode* studio_ = nullptr;
  ScriptedPeer* camera_ = nullptr;
  ScriptedPeer* inside_viewer_ = nullptr;
  ScriptedPeer* guest_ = nullptr;
};

TEST_F(StartBarrierTest, EndsOnceEverySiteHasAnswered) {
  start_studio();
  publish_frames(1500ms);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_FALSE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, LastsUntilItsTimeoutIfOneOfTwoSitesAnswers) {
  silent_site_indexes_ = {2};
  start_studio();
  publish_frames(1700ms);
  EXPECT_TRUE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  publish_frames(1s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_FALSE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, OutlastsItsTimeoutWhileAPeerIsSendingANewerList) {
  std::vector serials{get_simulated_serial({Role::kViewer, "site0", 0, "guest", {.site_names = {"site0"}}})};
  for (Random random(1); serials.size() < 90'000;) serials.push_back(CredentialSerial{random.draw_bits()});
  GatewayNode& informed = network_.start_gateway(1, make_config(1));
  ASSERT_TRUE(informed.gateway.update_revocation_list(informed.get_time(), make_simulated_revocation_list(1, serials)));
  start_studio();
  publish_frames(StartBarrier::kRevocationTimeout + 500ms);
  ASSERT_NE(guest_->gateway, PeerId::kNone);
  publish_frames(8s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, OffersItsUplinkToOtherSitesOnlyAfterItHasEnded) {
  silent_site_indexes_ = {2};
  // Gateways exchange LoadReports only in a space with an inter-coded upper layer.
  ScriptedPeer& camera = network_.connect_peer(network_.start_gateway(1, make_config(1)), {Role::kCamera, "site1"});
  const auto publish_for_1500_ms = [&] {
    for (int index = 0; index < 30; ++index) {
      camera.publish_layers(make_stream(1, 0), {index == 0, index == 0});
      network_.run_for(50ms);
    }
  };
  for (int count = 0; count < 2; ++count) publish_for_1500_ms();
  start_studio();
  ScriptedPeer& neighbor = network_.connect_peer(*studio_, {.site_name = "site3"});
  neighbor.transport.set_heartbeat_interval(neighbor.gateway, 50ms);
  neighbor.send_state(Topic::kGatewayRole, GatewayRole{.is_active = true, .term = 1});
  const auto get_offered_rate = [&] {
    const ForestEnvelope envelope = neighbor.find_message<ForestEnvelope>(Topic::kLoadReport).value();
    return decode_message<LoadReport>(envelope.message).value().uplink.capacity;
  };
  publish_for_1500_ms();
  EXPECT_LT(get_offered_rate().to_mbps(), 0.02);
  publish_for_1500_ms();
  EXPECT_GT(get_offered_rate().to_mbps(), 1);
}

TEST_F(StartBarrierTest, AReplacedGatewayServesNobodyUntilItHasThePeersStateAgain) {
  start_studio();
  publish_frames(2s);
  ASSERT_FALSE(guest_->frame_counts.empty());
  GatewayNode& successor = network_.start_gateway(0, config_, /*node_index=*/5);
  network_.run_for(500ms);
  const auto watch_frames = [&] {
    network_.run_for(8s);
    request_views();
    publish_frames(2s);
  };
  watch_frames();
  EXPECT_TRUE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  network_.kill_node(successor);
  watch_frames();
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
}

TEST_F(StartBarrierTest, ReplacedGatewaysDoNotReopenEachOther) {
  start_studio();
  ScriptedPeer& observer = network_.connect_peer(*studio_, {.site_name = "site3"});
  observer.transport.set_heartbeat_interval(observer.gateway, 50ms);
  publish_frames(6s);
  ASSERT_FALSE(guest_->frame_counts.empty());
  network_.start_gateway(0, config_, /*node_index=*/5);
  network_.run_for(2s);
  silent_site_indexes_ = {1, 2};  // No further notice closes the gateway again.
  network_.run_for(1s);
  const StartReport replaced_report = observer.find_message<StartReport>(Topic::kStartReport).value();
  ScriptedPeer& peer = network_.connect_peer(*studio_, {.site_name = "site4"});
  peer.transport.set_heartbeat_interval(peer.gateway, 50ms);
  for (const bool is_peer_replaced : {true, false}) {
    peer.send_state(Topic::kStartReport, is_peer_replaced ? replaced_report : StartReport{.awaits_peers = false});
    network_.run_for(1s);
    request_views();
    publish_frames(2s);
    EXPECT_EQ(guest_->frame_counts.empty(), is_peer_replaced);
  }
}

TEST_F(StartBarrierTest, AReplacedGatewayThatReceivesNothingServesItsStudioAgain) {
  start_studio();
  publish_frames(2s);
  const GatewayNode& successor = network_.start_gateway(0, config_, /*node_index=*/5);
  network_.run_for(6s);
  EXPECT_FALSE(studio_->get_status().is_active);
  network_.kill_node(successor);
  silent_site_indexes_ = {1, 2};
  network_.run_for(12s);
  ScriptedPeer& starting_site = network_.connect_peer(*studio_, {.site_name = "site3"});
  starting_site.transport.set_heartbeat_interval(starting_site.gateway, 50ms);
  starting_site.send_state(Topic::kStartReport, StartReport{});
  request_views();
  publish_frames(2s);
  EXPECT_TRUE(studio_->get_status().is_active);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_FALSE(guest_->frame_counts.empty());
}

class IsolatedGatewayTest : public StartBarrierTest {
 protected:
  void add_absent_sibling() { config_.site_gateways = config_.public_addresses = make_config(0, 0, 2).site_gateways; }

  bool is_guest_served_after(Duration duration) {
    publish_frames(duration);
    inside_viewer_->frame_counts.clear();
    guest_->frame_counts.clear();
    publish_frames(1s);
    EXPECT_FALSE(inside_viewer_->frame_counts.empty());
    return !guest_->frame_counts.empty();
  }
};

TEST_F(IsolatedGatewayTest, ASurvivorKeepsItsOutsideViewersWhenItsSiblingAndTheOtherSitesFail) {
  add_absent_sibling();
  start_studio();
  EXPECT_TRUE(is_guest_served_after(6s));
  silent_site_indexes_ = {1, 2};
  EXPECT_TRUE(is_guest_served_after(15s));
}

TEST_F(IsolatedGatewayTest, ASitesOnlyGatewayKeepsItsOutsideViewersWhenTheOtherSitesFail) {
  start_studio();
  EXPECT_TRUE(is_guest_served_after(2s));
  silent_site_indexes_ = {1, 2};
  EXPECT_TRUE(is_guest_served_after(15s));
}

TEST_F(IsolatedGatewayTest, ASurvivorKeepsItsOutsideViewersAfterTheOtherSitesHaveStoppedGracefully) {
  add_absent_sibling();
  std::vector<GatewayNode*> sites;
  for (const size_t site_index : {1, 2}) sites.push_back(&network_.start_gateway(site_index, make_config(site_index)));
  start_studio();
  EXPECT_TRUE(is_guest_served_after(6s));
  for (GatewayNode* site : sites) site->gateway.request_stop(site->get_time());
  EXPECT_TRUE(is_guest_served_after(15s));
}

TEST_F(StartBarrierTest, ASiteWithoutPeersWaitsForItsSibling) {
  config_ = make_config(0, 0, 2);
  config_.public_addresses.clear();
  start_studio();
  publish_frames(1700ms);
  EXPECT_TRUE(inside_viewer_->frame_counts.empty());
  publish_frames(1s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
}

}  // namespace
}  // namespace viewcast::gateway_test
