// A studio with one gateway and a second site, and viewers with limits or from outside the studio.
#include "core/privacy/access_control.h"

#include <gmock/gmock.h>

#include "core/gateway/gateway_network.h"
#include "core/gateway/last_hop_admission.h"

namespace viewcast::gateway_test {
namespace {

using testing::ElementsAre;

constexpr SocketAddress kPrivateHost = SocketAddress::from_ipv4(0xC0A80105, 0);
constexpr SocketAddress kPublicHost = SocketAddress::from_ipv4(0xCB007105, 0);
constexpr SocketAddress kLoopbackHost = SocketAddress::from_ipv4(0x7F000001, 0);
constexpr size_t kFrameCount = 15;

class AccessControlTest : public testing::Test {
 protected:
  AccessControlTest() {
    GatewayConfig config = make_config(1);
    config.peers = {{make_site_name(0), {make_address(0, 0)}}};
    cameras_ = {&network_.connect_peer(node_, {Role::kCamera, "site0"}),
                &network_.connect_peer(network_.start_gateway(1, config), {Role::kCamera, "site1"})};
    network_.run_for(2s);
  }

  ScriptedPeer& connect_viewer(const SocketAddress& host, const ViewerLimits& limits = {}) {
    ScriptedPeer& viewer = network_.connect_peer(node_, {Role::kViewer, "site0", 0, "guest", limits}, host);
    network_.run_for(1s);
    viewer.send_state(Topic::kViewRequest,
                      ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0), make_stream(1, 0)}});
    return viewer;
  }

  // Of the studio's stream and of the other site's.
  std::array<size_t, 2> count_frames(ScriptedPeer& viewer, size_t frame_count = kFrameCount) {
    viewer.frame_counts.clear();
    for (size_t count = 0; count < frame_count; ++count) {
      for (const size_t index : {0, 1}) cameras_.at(index)->publish_frame(make_stream(index, 0));
      network_.run_for(100ms);
    }
    return {viewer.frame_counts[make_stream(0, 0)], viewer.frame_counts[make_stream(1, 0)]};
  }

  static RefusalCause get_cause(const ScriptedPeer& viewer, size_t rank_index) {
    return viewer.find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(rank_index).detail.cause;
  }

  void expect_location(ScriptedPeer& viewer, bool is_outside) {
    AirSwitch& air_switch = node_.gateway.get_air_switch();
    air_switch.apply_command(node_.get_time(), /*is_off_air=*/false, std::nullopt);
    count_frames(viewer, 2 * kFrameCount);
    EXPECT_THAT(count_frames(viewer), ElementsAre(kFrameCount, kFrameCount));
    air_switch.apply_command(node_.get_time(), /*is_off_air=*/true, std::nullopt);
    EXPECT_THAT(count_frames(viewer), ElementsAre(is_outside ? 0 : kFrameCount, kFrameCount));
    EXPECT_EQ(get_cause(viewer, 0) == RefusalCause::kOffAir, is_outside);
    EXPECT_EQ(node_.get_status().viewers.back().is_outside, is_outside);
  }

  GatewayNetwork network_;
  GatewayNode& node_ = network_.start_gateway(0, make_config(0));
  std::array<ScriptedPeer*, 2> cameras_{};
};

TEST_F(AccessControlTest, APrivateAddressIsInsideOnlyWithTheRoundTripOfALan) {
  expect_location(connect_viewer(kPrivateHost), /*is_outside=*/true);
  network_.site_delay = 2ms;
  expect_location(connect_viewer(kPrivateHost), /*is_outside=*/false);
  expect_location(connect_viewer(kPublicHost), /*is_outside=*/true);
}

TEST_F(AccessControlTest, LocalNetworksReplaceTheDefault) {
  GatewayConfig config = make_config(0);
  config.local_networks = {IpNetwork::from_ipv4(0xCB007100, 25)};
  node_.gateway.update_config(node_.get_time(), config);
  expect_location(connect_viewer(kPublicHost), /*is_outside=*/false);
  network_.site_delay = 2ms;
  expect_location(connect_viewer(kPrivateHost), /*is_outside=*/true);
}

TEST_F(AccessControlTest, ReloadedLocalNetworksApplyToConnectedViewersAndExcludeLoopback) {
  network_.site_delay = 2ms;
  ScriptedPeer& viewer = connect_viewer(kLoopbackHost);
  expect_location(viewer, /*is_outside=*/false);
  GatewayConfig config = make_config(0);
  config.local_networks = {IpNetwork::from_ipv4(0xCB007100, 25)};
  node_.gateway.update_config(node_.get_time(), config);
  expect_location(viewer, /*is_outside=*/true);
}

TEST_F(AccessControlTest, AGuestIsOutsideUnlessLocalNetworksCoverIt) {
  network_.site_delay = 2ms;
  ScriptedPeer& guest = connect_viewer(kPrivateHost, {.site_names = {"site0", "site1"}});
  expect_location(guest, /*is_outside=*/true);
  GatewayConfig config = make_config(0);
  config.local_networks = {{.ip = kPrivateHost.ip}};
  node_.gateway.update_config(node_.get_time(), config);
  expect_location(guest, /*is_outside=*/false);
}

TEST_F(AccessControlTest, AGatewaysSubnetCoversOnlyItsOwnAddressFamily) {
  network_.site_delay = 2ms;
  GatewayConfig config = make_config(0);
  config.site_gateways = config.lan_addresses = {SocketAddress{}};
  node_.gateway.update_config(node_.get_time(), config);
  ScriptedPeer& viewer = connect_viewer(kPublicHost);
  expect_location(viewer, /*is_outside=*/true);
  config.lan_addresses = {SocketAddress::from_ipv4(0xCB007101, 1)};
  node_.gateway.update_config(node_.get_time(), config);
  expect_location(viewer, /*is_outside=*/false);
}

TEST_F(AccessControlTest, AViewerStaysInsideOnlyWhileItsRoundTripIsShort) {
  network_.site_delay = 2ms;
  ScriptedPeer& viewer = connect_viewer(kPrivateHost);
  expect_location(viewer, /*is_outside=*/false);
  EXPECT_EQ(count_frames(viewer, 300)[0], 300);
  network_.site_delay = 15ms;
  count_frames(viewer, (LanEvidence::kSampleLifetime / 100ms) + 1);
  EXPECT_EQ(count_frames(viewer)[0], 0);
  network_.site_delay = 2ms;
  expect_location(viewer, /*is_outside=*/false);
}

TEST_F(AccessControlTest, AnOutageThatOutlastsItsEvidenceDoesNotMakeAViewerAnOutsideOne) {
  network_.site_delay = 2ms;
  connect_viewer(kPrivateHost);
  network_.run_for(3500ms);
  for (int step = 0; step < 160; ++step) {
    network_.site_delay = step < 120 ? Duration(1h) : Duration(2ms);
    network_.run_for(50ms);
    ASSERT_FALSE(node_.get_status().viewers.at(0).is_outside) << "at step " << step;
  }
}

TEST_F(AccessControlTest, AnOutsideViewerIsToldThatTheUplinkIsFull) {
  GatewayConfig config = make_config(0);
  config.uplink_limit = BitRate::from_mbps(0.2);
  node_.gateway.update_config(node_.get_time(), config);
  ScriptedPeer& viewer = connect_viewer(kPublicHost);
  count_frames(viewer, 3 * kFrameCount);
  EXPECT_EQ(get_cause(viewer, 1), RefusalCause::kOutsideShareFull);
}

TEST(LanEvidenceTest, RoundTripsThatSpanOneClockPauseAreNoEvidence) {
  LanEvidence evidence;
  const TimePoint pause_time(100s);
  for (int index = 0; index < 5; ++index) {
    evidence.record_round_trip(pause_time - 5ms + (index * 1ms), pause_time + (index * 1ms));
  }
  EXPECT_FALSE(evidence.is_valid_at(pause_time + 5ms));
}

TEST_F(AccessControlTest, ALimitedViewerGetsOnlyTheStreamsAndLayoutsOfItsSites) {
  ScriptedPeer& unlimited_viewer = connect_viewer(node_.address);
  ScriptedPeer& viewer = connect_viewer(node_.address, {.site_names = {"SITE1"}});
  viewer.transport.set_state(viewer.get_time(), viewer.gateway, Topic::kLayoutRequest, ByteVector{1});
  EXPECT_EQ(count_frames(viewer, 2 * kFrameCount)[0], 0);
  EXPECT_THAT(count_frames(viewer), ElementsAre(0, kFrameCount));
  EXPECT_THAT(count_frames(unlimited_viewer), ElementsAre(kFrameCount, kFrameCount));
  EXPECT_EQ(get_cause(viewer, 0), RefusalCause::kNotPermitted);
  EXPECT_THAT(viewer.find_message<SpaceLayout>(Topic::kSpaceLayout).value().sites,
              ElementsAre(testing::Field(&SiteLayout::site_name, "site1")));
}

TEST(OutsideViewerBudgetTest, BaseLayersGetOneSitesShareAndUpperLayersOnlyIdleCapacity) {
  const std::array layers{TrackDescriptor{.rate = BitRate::from_mbps(4), .utility = 0.5F},
                          TrackDescriptor{.rate = BitRate::from_mbps(12), .utility = 1}};
  const auto admit_streams = [&](double granted_mbps) {
    std::vector<LastHopStream> streams;
    for (const float weight : {1.0F, 0.9F, 0.8F, 0.7F}) streams.push_back({.layers = layers, .weight = weight});
    const TreeNodeStatus node{.children = {SiteId{1}}, .rate = BitRate::from_mbps(granted_mbps)};
    OutsideViewerBudget budget(BitRate::from_mbps(100), {&node, 1}, /*other_site_count=*/9, BitRate::from_mbps(16));
    std::vector<uint8_t> limits = admit_last_hop(streams, true, BitRate::from_mbps(1000), &budget);
    EXPECT_LE(budget.get_reserved_share(), 0.1);
    return limits;
  };
  EXPECT_THAT(admit_streams(0), testing::Each(kMaxLayerCount));
  EXPECT_THAT(admit_streams(60), ElementsAre(kMaxLayerCount, 1, 1, 1));
  EXPECT_THAT(admit_streams(95), ElementsAre(1, 1, 0, 0));
}

}  // namespace
}  // namespace viewcast::gateway_test
