// The off-air promise in a site whose gateway 1 runs release 0.2.0, and is absent during `air off`. That release has no
// AirLedger: it follows the newest command in its siblings' AirReport.
#include <gtest/gtest.h>

#include "core/gateway/air_switch.h"
#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

class AirCompatibilityTest : public testing::Test {
 protected:
  AirCompatibilityTest() {
    GatewayConfig config = make_config(0, 0, 2);
    config.peers = {{make_site_name(1), {make_address(1, 0)}}};
    studio_gateway_ = &network_.start_gateway(0, config);
    network_.run_for(3s);
  }

  void apply_command(bool is_off_air, std::optional<uint16_t> camera_index = {}) {
    studio_gateway_->gateway.get_air_switch().apply_command(studio_gateway_->get_time(), is_off_air, camera_index);
    network_.run_for(200ms);
  }

  ScriptedPeer& connect_old_gateway(const GatewayNode& node, uint64_t capabilities = 0) {
    ScriptedPeer& peer = network_.connect_peer(node, {.site_name = make_site_name(0), .index = 1}, make_address(0, 1),
                                               {.capabilities = capabilities});
    network_.run_for(500ms);
    return peer;
  }

  GatewayNetwork network_;
  GatewayNode* remote_gateway_ = &network_.start_gateway(1, make_config(1));
  GatewayNode* studio_gateway_ = nullptr;
};

TEST_F(AirCompatibilityTest, AReturningOldSiblingLearnsAnOffThatOutranksItsOwnOn) {
  apply_command(/*is_off_air=*/true);
  ScriptedPeer& sibling = connect_old_gateway(*studio_gateway_);
  const auto get_reported_state = [&] {
    return sibling.find_message<AirReport>(Topic::kAirReport).value_or(AirReport{}).state;
  };
  EXPECT_TRUE(get_reported_state().is_off_air(0));

  constexpr AirCommand kEarlierOnCommand{.version = 9, .is_off_air = false};
  sibling.send_state(Topic::kAirReport, AirReport{.state = {{kEarlierOnCommand}}});
  network_.run_for(20ms);
  AirState sibling_state = get_reported_state();
  sibling_state.merge_command(kEarlierOnCommand);
  EXPECT_TRUE(sibling_state.is_off_air(0));
  EXPECT_TRUE(studio_gateway_->gateway.get_air_switch().get_state().is_off_air(0));
}

TEST_F(AirCompatibilityTest, OnlyASiblingWithTheAirGuardConfirmsAnOff) {
  AirSwitch& air_switch = studio_gateway_->gateway.get_air_switch();
  for (const uint64_t capabilities : {uint64_t{0}, kAirLedgerCapability, kAirLedgerCapability | kAirGuardCapability}) {
    ScriptedPeer& sibling = connect_old_gateway(*studio_gateway_, capabilities);
    const AirReceipt receipt = air_switch.apply_command(studio_gateway_->get_time(), /*is_off_air=*/true, {});
    sibling.send_state(Topic::kAirReport, AirReport{.state = receipt.volatile_state, .starts_off_air = true});
    sibling.send_state(Topic::kAirLedgers,
                       AirLedgers{.sites = {{make_stream(0, 0).site, receipt.ledger}}, .is_stored = true});
    network_.run_for(200ms);
    EXPECT_EQ(air_switch.get_confirmation(receipt).is_confirmed_by_peers(), (capabilities & kAirGuardCapability) != 0);
    network_.kill_node(sibling);
  }
}

TEST(MixedSiteTest, AnOnHoldsWithTwoUpgradedGatewaysAndAnOldOne) {
  GatewayNetwork network;
  const std::array nodes{&network.start_gateway(0, make_config(0, 0, 3)),
                         &network.start_gateway(0, make_config(0, 1, 3))};
  for (const GatewayNode* node : nodes) {
    network.connect_peer(*node, {.site_name = make_site_name(0), .index = 2}, make_address(0, 2), {.capabilities = 0});
  }
  network.run_for(3s);
  for (const bool is_off_air : {true, false}) {
    nodes[0]->gateway.get_air_switch().apply_command(nodes[0]->get_time(), is_off_air, {});
    network.run_for(500ms);
    for (const GatewayNode* node : nodes) EXPECT_EQ(node->get_status().is_off_air, is_off_air);
  }
}

TEST_F(AirCompatibilityTest, AnotherSiteWithholdsWhatWasCapturedBeforeAnOn) {
  const AirSwitch& air_switch = remote_gateway_->gateway.get_air_switch();
  const SiteId studio = make_stream(0, 0).site;
  apply_command(/*is_off_air=*/true, 0);
  const TimePoint capture_time = remote_gateway_->get_time();
  apply_command(/*is_off_air=*/false);
  EXPECT_TRUE(air_switch.was_off_air(studio, 0, capture_time));
  EXPECT_FALSE(air_switch.was_off_air(studio, 1, capture_time));
  EXPECT_FALSE(air_switch.was_off_air(studio, 0, remote_gateway_->get_time()));
}

TEST_F(AirCompatibilityTest, AnOnWithoutALedgerAgeIsDatedByItsArrival) {
  apply_command(/*is_off_air=*/true);
  ScriptedPeer& sibling = connect_old_gateway(*remote_gateway_, kAirLedgerCapability);
  AirLedgers message{.sites = sibling.find_message<AirLedgers>(Topic::kAirLedgers).value().sites};
  message.sites.at(0).ledger.add_on_command({});
  const TimePoint capture_time = remote_gateway_->get_time();
  sibling.send_state(Topic::kAirLedgers, message);
  network_.run_for(100ms);
  EXPECT_TRUE(remote_gateway_->gateway.get_air_switch().was_off_air(make_stream(0, 0).site, 0, capture_time));
}

// The parameter is the index of the site from which site 1 learns of the `on`: the studio, or a third site.
class LateAirOnTest : public AirCompatibilityTest, public testing::WithParamInterface<size_t> {};

TEST_P(LateAirOnTest, OnlyCapturesOfOffPeriodsAreWithheld) {
  GatewayConfig config = make_config(2);
  config.peers = {{make_site_name(1), {make_address(1, 0)}}};
  GatewayNode& third_gateway = network_.start_gateway(2, config);
  apply_command(/*is_off_air=*/true);
  network_.run_for(3s);
  std::optional<SocketAddress> reachable_address;
  network_.is_reachable = [&](const SocketAddress& source, const SocketAddress& destination) {
    return destination != remote_gateway_->address || source == reachable_address;
  };
  apply_command(/*is_off_air=*/false);
  apply_command(/*is_off_air=*/true);
  const TimePoint on_time = remote_gateway_->get_time();
  apply_command(/*is_off_air=*/false, 0);
  const SiteId studio = make_stream(0, 0).site;
  ASSERT_TRUE(third_gateway.gateway.get_air_switch().was_off_air(studio, 0, kDistantPast));
  network_.run_for(1s);

  reachable_address = make_address(GetParam(), 0);
  const AirSwitch& air_switch = remote_gateway_->gateway.get_air_switch();
  for (int step = 0; step < 500 && !air_switch.was_off_air(studio, 0, kDistantPast); ++step) network_.run_for(10ms);
  network_.run_for(100ms);
  EXPECT_TRUE(air_switch.was_off_air(studio, 0, on_time));
  EXPECT_FALSE(air_switch.was_off_air(studio, 0, on_time + 1s));
  EXPECT_TRUE(air_switch.was_off_air(studio, 1, on_time + 1s));
}

INSTANTIATE_TEST_SUITE_P(Senders, LateAirOnTest, testing::Values(0, 2));

TEST_F(AirCompatibilityTest, AnotherSiteDiscardsTheOffAirFramesOfAnOldSiblingThatMissedTheCommand) {
  std::vector<uint16_t> accepted_camera_indexes;
  remote_gateway_->gateway.set_frame_observer(
      [&](TimePoint /*now*/, const FrameInfo& info) { accepted_camera_indexes.push_back(info.track.camera_index); });
  apply_command(/*is_off_air=*/true, 0);
  ScriptedPeer& sibling = connect_old_gateway(*remote_gateway_);
  for (const uint16_t camera_index : {0, 1}) sibling.publish_frame(make_stream(0, camera_index));
  network_.run_for(300ms);
  EXPECT_EQ(accepted_camera_indexes, std::vector<uint16_t>{1});
}

}  // namespace
}  // namespace viewcast::gateway_test
