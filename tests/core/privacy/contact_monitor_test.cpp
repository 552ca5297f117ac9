#include "core/privacy/contact_monitor.h"

#include <gmock/gmock.h>

#include "core/privacy/air_studio.h"

namespace viewcast::gateway_test {
namespace {

using testing::ElementsAre;

// Site 0 dials site 1. Its camera 0 has connected before, and runs only if a test starts it.
class ContactTest : public testing::Test {
 protected:
  ContactTest() {
    network_.is_reachable = [this](const SocketAddress& source, const SocketAddress& destination) {
      return cut_addresses_.contains(source) == cut_addresses_.contains(destination);
    };
    network_.start_gateway(1, make_config(1));
  }

  // With address_index, the gateway replaces the one with `index` at another address.
  GatewayNode& start_gateway(uint16_t index, size_t gateway_count, std::optional<size_t> address_index = {}) {
    GatewayConfig config = make_config(0, index, gateway_count);
    config.peers = peers_;
    config.site_gateways.at(index) = make_address(0, address_index.value_or(index));
    config.public_addresses = config.site_gateways;
    config.layout.cameras.clear();
    GatewayNode& node = network_.start_gateway(0, config, address_index);
    node.gateway.set_expected_cameras(expected_cameras_);
    network_.run_for(6s);
    return node;
  }

  AirOutcome run_off_command(GatewayNode& node, std::vector<GatewayNode*> siblings = {},
                             std::optional<uint16_t> camera_index = {}) {
    AirSwitch& air_switch = node.gateway.get_air_switch();
    const AirReceipt receipt = air_switch.apply_command(node.get_time(), /*is_off_air=*/true, camera_index);
    network_.run_for(100ms);
    siblings.push_back(&node);
    for (GatewayNode* gateway : siblings) {
      AirSwitch& writer = gateway->gateway.get_air_switch();
      writer.mark_stored(gateway->get_time(), writer.take_unsaved_ledger().value());
    }
    network_.run_for(100ms);
    confirmation_ = air_switch.get_confirmation(receipt);
    return judge_confirmation(confirmation_, /*is_off_air=*/true);
  }

  // Starts the camera and a guest, which are cut off together with gateway 0.
  void start_clients(const GatewayNode& gateway, size_t dialed_gateway_count) {
    camera_ = &network_.add_node<CameraNode>(kCameraAddress, 0, gateway.true_time, dialed_gateway_count, 1);
    Identity identity{Role::kViewer, make_site_name(0), 0, "guest"};
    identity.limits.site_names = {make_site_name(0)};
    guest_ = &network_.connect_peer(gateway, identity);
    guest_->send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0)}});
  }

  void cut_off_gateway() { cut_addresses_ = {make_address(0, 0), kCameraAddress, guest_->address}; }

  bool is_guest_served_after(Duration duration) {
    for (const Duration period : {duration, Duration(1s)}) {
      guest_->frame_counts.clear();
      for (Duration elapsed{}; elapsed < period; elapsed += 67ms) {
        camera_->publish_frame();
        network_.run_for(67ms);
      }
    }
    return !guest_->frame_counts.empty();
  }

  static inline const SocketAddress kCameraAddress = make_address(0, 10);

  GatewayNetwork network_;
  std::vector<PeerSiteConfig> peers_{{make_site_name(1), {make_address(1, 0)}}};
  std::set<SocketAddress> cut_addresses_;
  std::vector<uint16_t> expected_cameras_{0};
  CameraNode* camera_ = nullptr;
  ScriptedPeer* guest_ = nullptr;
  AirConfirmation confirmation_;  // Of the last command.
};

TEST_F(ContactTest, AGatewayWithoutContactWithholdsACameraThatDialsOnlyIt) {
  GatewayNode& gateway = start_gateway(0, 2);
  start_gateway(1, 2);
  start_clients(gateway, 1);
  EXPECT_TRUE(is_guest_served_after(3s));
  cut_off_gateway();
  EXPECT_FALSE(is_guest_served_after(ContactMonitor::kContactTimeout + 200ms));
  EXPECT_TRUE(gateway.get_status().refuses_outside_viewers);
  EXPECT_EQ(guest_->find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(0).detail.cause,
            RefusalCause::kOffAir);
  cut_addresses_.clear();
  EXPECT_TRUE(is_guest_served_after(10s));
}

TEST_F(ContactTest, AnOnEndsTheWithholdingAndARestartDoesNot) {
  start_clients(start_gateway(0, 2), 1);
  cut_off_gateway();
  GatewayNode& gateway = start_gateway(0, 2);
  guest_->send_state(Topic::kViewRequest, ViewRequest{.view_id = 2, .ranking = {make_stream(0, 0)}});
  EXPECT_FALSE(is_guest_served_after(10s));
  gateway.gateway.get_air_switch().apply_command(gateway.get_time(), /*is_off_air=*/false, {});
  EXPECT_TRUE(is_guest_served_after(2s));
}

TEST_F(ContactTest, AGatewayWithoutContactServesACameraThatItsSiblingNames) {
  expected_cameras_.clear();
  GatewayNode& gateway = start_gateway(0, 2);
  GatewayNode& sibling = start_gateway(1, 2);
  start_clients(gateway, 2);
  EXPECT_TRUE(is_guest_served_after(3s));
  cut_off_gateway();
  EXPECT_TRUE(is_guest_served_after(15s));
  EXPECT_EQ(run_off_command(sibling, {&start_gateway(0, 2, 5)}), AirOutcome::kSourcesMissing);
  EXPECT_THAT(confirmation_.unconfirmed_sources, ElementsAre("camera-0"));
}

TEST_F(ContactTest, AnOffNeedsNoAbsentCameraWhileAnotherSiteAcceptsTheGateway) {
  start_gateway(0, 1);
  EXPECT_EQ(run_off_command(start_gateway(0, 1)), AirOutcome::kConfirmed);
}

TEST_F(ContactTest, AnOffNeedsEveryCameraWithoutContact) {
  GatewayNode& gateway = start_gateway(0, 1);
  cut_addresses_ = {gateway.address};
  network_.run_for(4s);
  EXPECT_EQ(run_off_command(gateway), AirOutcome::kSourcesMissing);
  gateway.gateway.set_expected_cameras({});
  EXPECT_EQ(run_off_command(gateway), AirOutcome::kNoSource);
}

TEST_F(ContactTest, ASiteWithoutPeersNeedsOnlyAListedCameraThatHasNeverConnected) {
  peers_.clear();
  GatewayNode& gateway = start_gateway(0, 1);
  EXPECT_EQ(run_off_command(gateway), AirOutcome::kConfirmed);
  EXPECT_EQ(run_off_command(gateway, {}, 1), AirOutcome::kConfirmed);
  GatewayConfig config = make_config(0);
  config.peers.clear();
  config.layout.cameras = {{.camera_index = 1}};
  gateway.gateway.update_config(gateway.get_time(), config);
  EXPECT_EQ(run_off_command(gateway, {}, 1), AirOutcome::kSourcesMissing);
}

TEST_F(ContactTest, AConfirmedOffHidesAnUnlistedCameraThatConnectsLater) {
  peers_.clear();
  expected_cameras_.clear();
  GatewayNode& gateway = start_gateway(0, 1);
  ASSERT_EQ(run_off_command(gateway, {}, 0), AirOutcome::kConfirmed);
  start_clients(gateway, 1);
  for (int second = 0; second < 5; ++second) EXPECT_FALSE(is_guest_served_after(0s)) << second;
  gateway.gateway.get_air_switch().apply_command(gateway.get_time(), /*is_off_air=*/false, 0);
  EXPECT_TRUE(is_guest_served_after(2s));
}

TEST_F(ContactTest, AGatewayThatHasLostItsPeersNeedsAnUnlistedCameraThatHasNeverConnected) {
  cut_addresses_ = {make_address(1, 0)};
  EXPECT_EQ(run_off_command(start_gateway(0, 1), {}, 1), AirOutcome::kSourcesMissing);
  EXPECT_THAT(confirmation_.unconfirmed_sources, ElementsAre("camera-1"));
}

TEST_F(ContactTest, AReplacementNeedsEveryCameraIfThePreviousProcessMayRun) {
  cut_addresses_ = {start_gateway(0, 1).address};
  GatewayNode& replacement = start_gateway(0, 1, 5);
  EXPECT_EQ(run_off_command(replacement), AirOutcome::kSourcesMissing);
  replacement.gateway.set_expected_cameras({});
  EXPECT_EQ(run_off_command(replacement), AirOutcome::kSourcesMissing);
  EXPECT_THAT(confirmation_.replaced_indexes, ElementsAre(0));
}

TEST_F(ContactTest, AnOffNeedsAReplacedProcessUntilTheOperatorStatesThatItIsStopped) {
  start_gateway(0, 2);
  GatewayNode* sibling = &start_gateway(1, 2);
  cut_addresses_ = {make_address(0, 0)};
  GatewayNode* replacement = &start_gateway(0, 2, 5);
  EXPECT_EQ(run_off_command(*replacement, {sibling}), AirOutcome::kSourcesMissing);
  replacement->gateway.mark_previous_processes_stopped(1);
  EXPECT_EQ(run_off_command(*replacement, {sibling}), AirOutcome::kSourcesMissing);
  EXPECT_THAT(confirmation_.replaced_indexes, ElementsAre(0));
  replacement->gateway.mark_previous_processes_stopped(0);
  EXPECT_EQ(run_off_command(*replacement, {sibling}), AirOutcome::kConfirmed);
  EXPECT_EQ(run_off_command(*sibling, {replacement}), AirOutcome::kConfirmed);

  network_.kill_node(*sibling);
  replacement = &start_gateway(0, 2, 5);
  sibling = &start_gateway(1, 2);
  EXPECT_EQ(run_off_command(*sibling, {replacement}), AirOutcome::kConfirmed);
  cut_addresses_.insert(replacement->address);
  EXPECT_EQ(run_off_command(*sibling, {&start_gateway(0, 2, 6)}), AirOutcome::kSourcesMissing);
}

TEST_F(ContactTest, AReplacementIsRememberedWhileTheSiteAndItsPeerRestartInTurn) {
  expected_cameras_.clear();
  start_gateway(0, 1);
  cut_addresses_ = {make_address(0, 0)};
  start_gateway(0, 1, 5);
  network_.start_gateway(1, make_config(1));
  network_.run_for(10s);
  GatewayNode& replacement = start_gateway(0, 1, 5);
  replacement.gateway.request_stop(replacement.get_time());
  network_.run_for(5s);
  EXPECT_EQ(run_off_command(start_gateway(0, 1, 5)), AirOutcome::kSourcesMissing);
  EXPECT_THAT(confirmation_.replaced_indexes, ElementsAre(0));
}

TEST_F(ContactTest, AnOffNeedsNoProcessThatHasAnnouncedItsStop) {
  GatewayNode& gateway = start_gateway(0, 2);
  GatewayNode& sibling = start_gateway(1, 2);
  gateway.gateway.request_stop(gateway.get_time());
  network_.run_for(5s);
  network_.kill_node(gateway);
  EXPECT_EQ(run_off_command(sibling, {&start_gateway(0, 2, 5)}), AirOutcome::kConfirmed);
}

TEST_F(ContactTest, AnAnnouncedStopCountsAfterMoreProcessesThanASiteHasRecords) {
  GatewayNode* gateway = &start_gateway(0, 1);
  for (size_t address_index = 1; address_index <= PreviousProcess::kMaxCountPerSite + 8; ++address_index) {
    gateway->gateway.request_stop(gateway->get_time());
    network_.run_for(5s);
    network_.kill_node(*gateway);
    gateway = &start_gateway(0, 1, address_index);
    ASSERT_EQ(run_off_command(*gateway), AirOutcome::kConfirmed) << address_index;
  }
  cut_addresses_ = {gateway->address};
  EXPECT_EQ(run_off_command(start_gateway(0, 1)), AirOutcome::kSourcesMissing);
  EXPECT_THAT(confirmation_.replaced_indexes, ElementsAre(0));
}

TEST_F(ContactTest, AReplacementNamesASourceThatOnlyThePreviousProcessKnew) {
  expected_cameras_.clear();
  start_clients(start_gateway(0, 1), 1);
  EXPECT_TRUE(is_guest_served_after(3s));
  cut_off_gateway();
  GatewayNode& replacement = start_gateway(0, 1, 5);
  EXPECT_TRUE(is_guest_served_after(5s));
  EXPECT_EQ(run_off_command(replacement), AirOutcome::kSourcesMissing);
  EXPECT_THAT(confirmation_.unconfirmed_sources, ElementsAre("camera-0"));
}

// As above, but the only peer restarts, so no reachable gateway knows of the replaced process.
TEST_F(ContactTest, ExpectedFailureAnOffIsConfirmedAlthoughAnUnknownReplacedProcessServesAGuest) {
  expected_cameras_.clear();
  start_clients(start_gateway(0, 1), 1);
  EXPECT_TRUE(is_guest_served_after(3s));
  cut_off_gateway();
  network_.start_gateway(1, make_config(1));
  EXPECT_EQ(run_off_command(start_gateway(0, 1, 5)), AirOutcome::kConfirmed);
  EXPECT_TRUE(is_guest_served_after(5s));
}

TEST_F(ContactTest, AGatewayWithoutContactWithholdsASourceThatNoPeerHasRecorded) {
  expected_cameras_.clear();
  GatewayNode& gateway = start_gateway(0, 1);
  cut_addresses_ = {make_address(1, 0)};
  start_clients(gateway, 1);
  EXPECT_FALSE(is_guest_served_after(ContactMonitor::kContactTimeout + 200ms));
  EXPECT_TRUE(gateway.get_status().refuses_outside_viewers);
  gateway.gateway.get_air_switch().apply_command(gateway.get_time(), /*is_off_air=*/false, {});
  EXPECT_TRUE(is_guest_served_after(2s));
}

TEST_F(ContactTest, TheStatusListsNoWithheldTrackForAGuest) {
  GatewayNode& gateway = start_gateway(0, 2);
  start_clients(gateway, 2);
  const DataTrackDescriptor descriptor{make_site_name(0), "voice", "", 64'000, 10};
  ScriptedPeer& publisher = network_.connect_peer(gateway, {Role::kTrack, make_site_name(0), 0, "voice"});
  publisher.send_state(Topic::kAirReport, AirReport{.phase = ProcessPhase::kRunning, .dialed_address_count = 1});
  publisher.send_state(Topic::kDataPublication, DataPublication{descriptor});
  guest_->send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network_.run_for(3s);
  EXPECT_THAT(gateway.get_status().viewers.at(0).data_tracks, ElementsAre(descriptor.get_id()));
  cut_addresses_ = {make_address(1, 0)};
  network_.run_for(ContactMonitor::kContactTimeout + 1s);
  EXPECT_THAT(gateway.get_status().viewers.at(0).data_tracks, testing::IsEmpty());
}

TEST_F(ContactTest, AReplacementNeedsNoAbsentCameraIfTheSiteHadLeft) {
  GatewayNode& gateway = start_gateway(0, 1);
  gateway.gateway.request_stop(gateway.get_time());
  network_.run_for(5s);
  network_.kill_node(gateway);
  EXPECT_EQ(run_off_command(start_gateway(0, 1, 5)), AirOutcome::kConfirmed);
}

}  // namespace
}  // namespace viewcast::gateway_test
