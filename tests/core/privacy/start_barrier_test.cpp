// A starting gateway of site 0 with an empty disk. Sites 1 and 2 run, and the tests make them unreachable.
#include "core/privacy/start_barrier.h"

#include <gtest/gtest.h>

#include "core/forest/source_routing/routing_messages.h"
#include "core/gateway/gateway_network.h"
#include "core/session/session_packets.h"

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
    network_.run_for(StartBarrier::kAirStateTimeout);
  }

  void start_studio() {
    studio_ = &network_.start_gateway(0, config_);
    studio_->gateway.get_air_switch().mark_state_missing();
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

TEST_F(StartBarrierTest, LastsUntilItsTimeoutsIfOneOfTwoSitesAnswers) {
  silent_site_indexes_ = {2};
  start_studio();
  publish_frames(1700ms);
  EXPECT_TRUE(inside_viewer_->frame_counts.empty());
  publish_frames(3s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  publish_frames(1s);
  EXPECT_FALSE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, TheStandbyOfAnOldSiblingServesOutsideViewersAfterAnEarlyTakeover) {
  silent_site_indexes_ = {2};
  config_.gateway_index = 1;
  config_.site_gateways = config_.public_addresses = make_config(0, 1, 2).site_gateways;
  start_studio();
  ScriptedPeer& sibling =
      network_.connect_peer(*studio_, {.site_name = "site0"}, studio_->address, {.capabilities = kAirLedgerCapability});
  sibling.transport.set_heartbeat_interval(sibling.gateway, 10ms);
  sibling.send_state(Topic::kSiblingState, SiblingState{.role = {.is_active = true, .term = 5}, .highest_term = 5});
  sibling.send_state(Topic::kAirLedgers, AirLedgers{});
  publish_frames(2s);
  ASSERT_FALSE(studio_->gateway.is_active());
  network_.kill_node(sibling);
  publish_frames(1s);
  EXPECT_FALSE(guest_->frame_counts.empty());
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
  successor.gateway.get_air_switch().apply_command(successor.get_time(), /*is_off_air=*/true, {});
  const auto watch_frames = [&] {
    network_.run_for(8s);
    request_views();
    publish_frames(2s);
  };
  watch_frames();
  EXPECT_TRUE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  EXPECT_FALSE(studio_->gateway.get_air_switch().get_confirmation({.is_off_air = true}).is_confirmed_by_peers());
  network_.kill_node(successor);
  watch_frames();
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, ARevokedGatewayConfirmsNoAirOffAndServesOnlyItsStudio) {
  start_studio();
  publish_frames(2s);
  const auto is_off_confirmed = [&] {
    return studio_->gateway.get_air_switch().get_confirmation({.is_off_air = true}).is_confirmed_by_peers();
  };
  silent_site_indexes_ = {1, 2};
  network_.run_for(15s);
  EXPECT_TRUE(is_off_confirmed());
  GatewayConfig config = make_config(3);
  config.peers = config_.peers;
  GatewayNode& informed_site = network_.start_gateway(3, config);
  const std::array serials = {get_simulated_serial({.site_name = "site0"})};
  informed_site.gateway.update_revocation_list(informed_site.get_time(), make_simulated_revocation_list(1, serials));
  network_.run_for(3s);
  for (const std::vector<size_t>& silent_site_indexes : {std::vector<size_t>{}, {1, 2, 3}}) {
    silent_site_indexes_ = silent_site_indexes;
    network_.run_for(15s);
    request_views();
    publish_frames(2s);
    EXPECT_FALSE(is_off_confirmed());
    EXPECT_FALSE(inside_viewer_->frame_counts.empty());
    EXPECT_TRUE(guest_->frame_counts.empty());
  }
}

TEST_F(StartBarrierTest, AGatewayThatItsOwnListRevokesConfirmsNoAirOff) {
  config_.peers.clear();
  start_studio();
  const std::array serials = {get_simulated_serial({.site_name = "site0"})};
  studio_->gateway.update_revocation_list(studio_->get_time(), make_simulated_revocation_list(1, serials));
  network_.run_for(100ms);
  EXPECT_FALSE(studio_->gateway.get_air_switch().get_confirmation({.is_off_air = true}).is_confirmed_by_peers());
}

TEST_F(StartBarrierTest, ARevokedGatewayThatDialsNobodyConfirmsNoAirOff) {
  config_.peers.clear();
  GatewayConfig config = make_config(3);
  config.public_addresses.clear();
  config.peers = {{make_site_name(0), {make_address(0, 0)}}};
  GatewayNode& dialing_site = network_.start_gateway(3, config);
  start_studio();
  network_.run_for(3s);
  const std::array serials = {get_simulated_serial({.site_name = "site0"})};
  dialing_site.gateway.update_revocation_list(dialing_site.get_time(), make_simulated_revocation_list(1, serials));
  network_.run_for(50ms);
  EXPECT_FALSE(studio_->gateway.get_air_switch().get_confirmation({.is_off_air = true}).is_confirmed_by_peers());
  start_studio();
  network_.run_for(3s);
  EXPECT_FALSE(studio_->gateway.get_air_switch().get_confirmation({.is_off_air = true}).is_confirmed_by_peers());
}

TEST_F(StartBarrierTest, AnOnlyGatewayMayBeRefusedUntilAnotherSiteHasItsAirOff) {
  silent_site_indexes_ = {1, 2};
  start_studio();
  AirSwitch& air_switch = studio_->gateway.get_air_switch();
  const AirReceipt receipt = air_switch.apply_command(studio_->get_time(), /*is_off_air=*/true, std::nullopt);
  network_.run_for(1s);
  EXPECT_TRUE(air_switch.get_confirmation(receipt).may_be_refused);
  silent_site_indexes_ = {2};
  network_.run_for(3s);
  EXPECT_FALSE(air_switch.get_confirmation(receipt).may_be_refused);
}

TEST_F(StartBarrierTest, AFalseRefusalOfARedundantDialEndsWithThePeersNextAcknowledgement) {
  start_studio();
  publish_frames(2s);
  // The outage starts dials beside the sessions. Their first Finish is answered with a refusal.
  silent_site_indexes_ = {0, 1, 2};
  network_.run_for(5s);
  silent_site_indexes_ = {0};
  size_t refusal_count = 0;
  network_.is_reachable = [&](const SocketAddress& source, const SocketAddress& destination) {
    if (source != studio_->address) return true;
    bool is_delivered = refusal_count > 0 || destination.ip == source.ip;
    for (const auto& [address, bytes] : studio_->outbox) {
      const std::optional<Signal> signal = decode_signal(bytes);
      if (!signal || address != destination) continue;
      is_delivered |= signal->type == SignalType::kHello;
      if (signal->type != SignalType::kFinish || refusal_count > 0) continue;
      ByteVector refusal =
          encode_signal({.type = SignalType::kCredentialRefused, .handshake_id = signal->handshake_id});
      studio_->gateway.receive_datagram(studio_->get_time(), destination, refusal);
      ++refusal_count;
      break;
    }
    return is_delivered;
  };
  network_.run_for(3s);
  ASSERT_EQ(refusal_count, 1);
  EXPECT_FALSE(studio_->gateway.get_air_switch().refuses_outside_viewers());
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
  network_.run_for(8s);
  const StartReport replaced_report = observer.find_message<AirLedgers>(Topic::kAirLedgers).value().start_report;
  ScriptedPeer& peer = network_.connect_peer(*studio_, {.site_name = "site4"});
  peer.transport.set_heartbeat_interval(peer.gateway, 50ms);
  for (const bool is_peer_replaced : {true, false}) {
    peer.send_state(Topic::kAirLedgers, AirLedgers{.start_report = is_peer_replaced ? replaced_report : StartReport{}});
    network_.run_for(1s);
    request_views();
    publish_frames(2s);
    EXPECT_EQ(guest_->frame_counts.empty(), is_peer_replaced);
  }
}

TEST_F(StartBarrierTest, AReplacedGatewayThatHearsNobodyServesOnlyItsStudio) {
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
  starting_site.send_state(Topic::kAirLedgers, AirLedgers{.start_report = {.awaits_peers = true}});
  request_views();
  publish_frames(2s);
  EXPECT_TRUE(studio_->get_status().is_active);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  silent_site_indexes_ = {};
  publish_frames(5s);
  EXPECT_FALSE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, ACamerasLookaheadDelaysAnOnOnlyOutsideTheStudio) {
  start_studio();
  camera_->send_state(Topic::kCameraLookahead, CameraLookahead{1s});
  publish_frames(2s);
  EXPECT_FALSE(guest_->frame_counts.empty());
  for (const bool is_off_air : {true, false}) {
    network_.run_for(500ms);
    studio_->gateway.get_air_switch().apply_command(studio_->get_time(), is_off_air, {});
  }
  request_views();
  publish_frames(1s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  publish_frames(200ms);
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

  void apply_on_command() {
    studio_->gateway.get_air_switch().apply_command(studio_->get_time(), /*is_off_air=*/false, {});
  }
};

TEST_F(IsolatedGatewayTest, WithoutItsSiblingAndEverySiteItServesNoOutsideViewerUntilOneAnswersOrAnOn) {
  add_absent_sibling();
  start_studio();
  apply_on_command();
  silent_site_indexes_ = {1};
  EXPECT_TRUE(is_guest_served_after(8s));
  for (const bool has_on_command : {false, true, false}) {
    silent_site_indexes_ = {1, 2};
    EXPECT_FALSE(is_guest_served_after(3500ms));
    EXPECT_EQ(guest_->find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(0).detail.cause,
              RefusalCause::kOffAir);
    if (has_on_command) apply_on_command();
    EXPECT_EQ(is_guest_served_after(12s), has_on_command);
    silent_site_indexes_ = {1};
    EXPECT_TRUE(is_guest_served_after(3s));
  }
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

TEST_F(StartBarrierTest, AnIsolatedGatewayWithAnEmptyDiskIsOffTheAirUntilASiteAnswers) {
  silent_site_indexes_ = {1, 2};
  start_studio();
  publish_frames(10s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  EXPECT_TRUE(studio_->get_status().is_off_air);
  silent_site_indexes_ = {2};
  publish_frames(5s);
  EXPECT_FALSE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, ASiteThatMissedAnOffPassesItOnFromAThirdSite) {
  silent_site_indexes_ = {2};
  start_studio();
  network_.run_for(2s);
  studio_->gateway.get_air_switch().apply_command(studio_->get_time(), /*is_off_air=*/true, {});
  network_.run_for(1s);
  silent_site_indexes_ = {0};
  GatewayConfig relay_config = make_config(2);
  relay_config.peers = {config_.peers[0]};
  network_.start_gateway(2, relay_config);
  network_.run_for(2s);
  silent_site_indexes_ = {1};
  const GatewayNode& restarted_node = network_.start_gateway(0, config_);
  network_.run_for(1s);
  EXPECT_TRUE(restarted_node.get_status().is_off_air);
}

TEST_F(StartBarrierTest, AnOnEndsTheOffOfAnEmptyDiskOnlyForItsSources) {
  silent_site_indexes_ = {1, 2};
  start_studio();
  publish_frames(6s);
  studio_->gateway.get_air_switch().apply_command(studio_->get_time(), /*is_off_air=*/false, 0);
  publish_frames(2s);
  EXPECT_FALSE(guest_->frame_counts.empty());
  EXPECT_TRUE(studio_->get_status().is_off_air);
}

}  // namespace
}  // namespace viewcast::gateway_test
