// A studio's gateway that feeds a LastHop, and a second site. Each has one camera.
#include "core/gateway/browser_service.h"

#include <gmock/gmock.h>

#include "core/gateway/gateway_network.h"
#include "core/privacy/air_switch.h"

namespace viewcast::gateway_test {
namespace {

using testing::ElementsAre;

constexpr size_t kFrameCount = 15;
constexpr SocketAddress kStudioHost = SocketAddress::from_ipv4(0xC0A80105, 0);
constexpr SocketAddress kPublicHost = SocketAddress::from_ipv4(0xCB007105, 0);

struct RecordedSession final : SessionSink {
  void send_state(Topic topic, ByteSpan value) override { states[topic].assign(value.begin(), value.end()); }
  void send_event(Topic /*topic*/, ByteSpan /*event*/) override {}
  void send_packet(const SharedPacket& /*packet*/) override {}
  void send_frame(const SharedFramePointer& frame, float /*weight*/, TimePoint /*deadline*/) override {
    ++frame_counts[frame->info.track.get_stream()];
  }
  void cancel_track(TrackId /*track*/) override {}

  [[nodiscard]] RefusalCause get_cause(size_t rank_index) const {
    return decode_message<ViewStatus>(states.at(Topic::kViewStatus)).value().streams.at(rank_index).detail.cause;
  }
  [[nodiscard]] std::array<size_t, 2> get_counts() {
    return {frame_counts[make_stream(0, 0)], frame_counts[make_stream(1, 0)]};
  }

  std::map<Topic, ByteVector> states;
  std::map<StreamId, size_t> frame_counts;
};

class BrowserServiceTest : public testing::Test, LastHopSink {
 protected:
  BrowserServiceTest() {
    node_.gateway.attach_last_hop(*this);
    GatewayConfig config = make_config(1);
    config.peers = {{make_site_name(0), {make_address(0, 0)}}};
    cameras_ = {&network_.connect_peer(node_, {Role::kCamera, "site0"}),
                &network_.connect_peer(network_.start_gateway(1, config), {Role::kCamera, "site1"})};
    network_.run_for(2s);
  }

  static GatewayConfig make_studio_config() {
    GatewayConfig config = make_config(0);
    config.local_networks = {{.ip = kStudioHost.ip}};
    return config;
  }

  RecordedSession& add_browser(ViewerSessionConfig config) {
    const PeerId id{static_cast<uint32_t>(0x80000000 + sessions_.size())};
    config.kind = SessionKind::kDatagram;
    config.location = SessionLocation::kByRoundTrip;
    EXPECT_EQ(last_hop_.open_session(node_.get_time(), id, std::move(config)), std::nullopt);
    const ViewRequest request{.view_id = 1, .ranking = {make_stream(0, 0), make_stream(1, 0)}};
    last_hop_.receive_control(node_.get_time(), id, Topic::kViewRequest, encode_message(request));
    last_hop_.receive_control(node_.get_time(), id, Topic::kLayoutRequest, ByteVector{1});
    return sessions_[id];
  }

  void publish_frames(size_t frame_count = kFrameCount) {
    for (auto& [id, session] : sessions_) session.frame_counts.clear();
    BrowserService& service = node_.gateway.get_browser_service();
    for (size_t count = 0; count < frame_count; ++count) {
      for (const size_t index : {0, 1}) cameras_.at(index)->publish_frame(make_stream(index, 0));
      for (int step = 0; step < 20; ++step) {
        network_.run_for(5ms);
        const TimePoint now = node_.get_time();
        last_hop_.advance(now);
        for (const PeerId id : last_hop_.take_ready_sessions()) last_hop_.take_output(now, id, sessions_.at(id));
        if (const auto report = last_hop_.take_report()) service.receive_report(now, *report);
      }
      service.set_statistics(last_hop_.get_statistics(node_.get_time()));
      service.set_sessions(last_hop_.list_sessions());
    }
  }

  void send_input(LastHopInput input) override { last_hop_.receive_input(node_.get_time(), input); }
  void set_budget(const LastHopBudget& budget) override { last_hop_.set_budget(node_.get_time(), budget); }

  LastHop last_hop_{{.site_name = "site0", .max_own_bid_count = 1}};
  std::map<PeerId, RecordedSession> sessions_;
  GatewayNetwork network_;
  GatewayNode& node_ = network_.start_gateway(0, make_studio_config());
  std::array<ScriptedPeer*, 2> cameras_{};
};

TEST_F(BrowserServiceTest, EachKindOfBidBringsARemoteStreamAndTheGatewayListsTheBrowser) {
  for (const SocketAddress& address : {kPublicHost, kStudioHost}) {
    RecordedSession& browser = add_browser({.viewer_name = "wall", .address = address});
    publish_frames(2 * kFrameCount);
    publish_frames();
    EXPECT_THAT(browser.get_counts(), ElementsAre(kFrameCount, kFrameCount));
    EXPECT_TRUE(decode_message<GatewayRole>(browser.states.at(Topic::kGatewayRole)).value().is_active);
    EXPECT_EQ(decode_message<SpaceLayout>(browser.states.at(Topic::kSpaceLayout)).value().sites.size(), 2);
    EXPECT_THAT(node_.get_status().viewers, ElementsAre(testing::Field(&ViewerStatus::viewer_name, "wall")));
    last_hop_.close_session(node_.get_time(), sessions_.begin()->first);
    sessions_.clear();
    publish_frames(4 * kFrameCount);
    EXPECT_THAT(
        node_.gateway.get_tree_nodes(),
        testing::Not(testing::Contains(testing::Field(&TreeNodeStatus::track, make_track_id(make_stream(1, 0), 0)))));
  }
}

TEST_F(BrowserServiceTest, OffTheAirOnlyABrowserInsideTheStudioGetsItsCameras) {
  RecordedSession& inside = add_browser({.address = kStudioHost});
  RecordedSession& outside = add_browser({.address = kPublicHost});
  publish_frames(2 * kFrameCount);
  for (const std::optional<uint16_t> camera_index : {std::optional<uint16_t>(), {0}}) {
    node_.gateway.get_air_switch().apply_command(node_.get_time(), /*is_off_air=*/true, camera_index);
    publish_frames();
    EXPECT_THAT(inside.get_counts(), ElementsAre(kFrameCount, kFrameCount));
    EXPECT_THAT(outside.get_counts(), ElementsAre(0, kFrameCount));
    EXPECT_EQ(outside.get_cause(0), RefusalCause::kOffAir);
    node_.gateway.get_air_switch().apply_command(node_.get_time(), /*is_off_air=*/false, std::nullopt);
    publish_frames();
    publish_frames();
    EXPECT_THAT(outside.get_counts(), ElementsAre(kFrameCount, kFrameCount));
  }
}

TEST_F(BrowserServiceTest, ReloadedLocalNetworksApplyToConnectedBrowsers) {
  RecordedSession& browser = add_browser({.address = kStudioHost});
  node_.gateway.get_air_switch().apply_command(node_.get_time(), /*is_off_air=*/true, std::nullopt);
  publish_frames(2 * kFrameCount);
  EXPECT_GT(browser.get_counts()[0], 0);
  GatewayConfig config = make_studio_config();
  config.local_networks = {{.ip = kPublicHost.ip}};
  node_.gateway.update_config(node_.get_time(), config);
  publish_frames();
  EXPECT_THAT(browser.get_counts(), ElementsAre(0, kFrameCount));
}

TEST_F(BrowserServiceTest, OutsideBrowsersShareTheUplinkByRank) {
  // Each stream has 0.16 Mbps, and the uplink carries between one and two of them to each browser.
  const auto browser_count = static_cast<size_t>(make_studio_config().uplink_capacity.to_mbps() / 0.16 * 0.6);
  for (size_t count = 0; count < browser_count; ++count) add_browser({.address = kPublicHost});
  RecordedSession& inside = add_browser({.address = kStudioHost});
  publish_frames(3 * kFrameCount);
  publish_frames();
  size_t refused_count = 0;
  for (auto& [id, session] : sessions_) {
    EXPECT_EQ(session.get_counts()[0], kFrameCount);
    refused_count += session.get_cause(1) == RefusalCause::kOutsideShareFull ? 1 : 0;
  }
  EXPECT_GT(refused_count, browser_count / 4);
  EXPECT_THAT(inside.get_counts(), ElementsAre(kFrameCount, kFrameCount));
}

struct RoleRecorder final : LastHopSink {
  void send_input(LastHopInput input) override {
    const auto* state = std::get_if<UpstreamState>(&input);
    if (state != nullptr && state->topic == Topic::kGatewayRole)
      role = decode_message<ClientGatewayRole>(state->value).value();
  }
  void set_budget(const LastHopBudget& /*budget*/) override {}

  ClientGatewayRole role;
};

TEST(BrowserDeferral, AStandbyTellsOnlyItsBrowsersThatTheActiveGatewayDefersThem) {
  RoleRecorder browsers;
  GatewayNetwork network;
  GatewayNode& active = network.start_gateway(0, make_config(0, 0, 2));
  network.run_for(2s);
  GatewayNode& standby = network.start_gateway(0, make_config(0, 1, 2));
  standby.gateway.attach_last_hop(browsers);
  network.connect_peer(active, {Role::kViewer, "site0"});
  const ScriptedPeer& native_viewer = network.connect_peer(standby, {Role::kViewer, "site0"});
  network.run_for(3s);
  ASSERT_TRUE(active.gateway.is_active());
  EXPECT_FALSE(browsers.role.is_sibling_deferring);
  active.gateway.get_browser_service().record_deferral(active.get_time());
  network.run_for(50ms);
  EXPECT_TRUE(browsers.role.is_sibling_deferring);
  EXPECT_FALSE(native_viewer.find_message<ClientGatewayRole>(Topic::kGatewayRole).value().is_sibling_deferring);
  network.run_for(1s);
  EXPECT_FALSE(browsers.role.is_sibling_deferring);
}

}  // namespace
}  // namespace viewcast::gateway_test
