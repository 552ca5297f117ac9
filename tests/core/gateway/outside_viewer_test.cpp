// Viewers outside a studio with an uplink of 20 Mbps, which another site needs too.
#include <gtest/gtest.h>

#include "core/data_tracks/data_allocator.h"
#include "core/gateway/gateway_network.h"
#include "core/wire/data_messages.h"

namespace viewcast::gateway_test {
namespace {

class OutsideViewerTest : public testing::Test {
 protected:
  OutsideViewerTest() {
    GatewayConfig config = make_config(1);
    config.peers = {{make_site_name(0), {make_address(0, 0)}}};
    remote_viewer_ = &network_.connect_peer(network_.start_gateway(1, config), {Role::kViewer, "site1"});
    for (ScriptedPeer*& guest : guests_) {
      guest = &network_.connect_peer(node_, {Role::kViewer, "site0"}, SocketAddress::from_ipv4(0xCB007105, 0));
    }
    network_.run_for(8s);
  }

  static GatewayConfig make_limited_config() {
    GatewayConfig config = make_config(0);
    config.uplink_limit = config.uplink_capacity;
    return config;
  }

  GatewayNetwork network_;
  GatewayNode& node_ = network_.start_gateway(0, make_limited_config());
  ScriptedPeer* remote_viewer_ = nullptr;
  std::array<ScriptedPeer*, 30> guests_{};
};

TEST_F(OutsideViewerTest, ListenersGetWhatTheSitesLeaveOfTheShareForTracks) {
  const DataTrackDescriptor descriptor{"site0", "music", "", 256'000, 50};
  const DataTrackId track = descriptor.get_id();
  ScriptedPeer& publisher = network_.connect_peer(node_, {Role::kTrack, "site0", 0, "music"});
  publisher.send_state(Topic::kDataPublication, DataPublication{descriptor});
  for (ScriptedPeer* guest : guests_) guest->send_state(Topic::kDataRequest, DataRequest{{track}});
  network_.run_for(1s);
  remote_viewer_->send_state(Topic::kDataRequest, DataRequest{{track}});
  network_.run_for(1s);
  for (uint64_t number = 1; number <= 50; ++number) {
    const DataPacket packet{
        .track = track, .packet_number = number, .capture_time = publisher.get_time(), .payload = ByteVector(640)};
    publisher.transport.send_event(publisher.get_time(), publisher.gateway, Topic::kDataPacket, encode_message(packet));
    network_.run_for(20ms);
  }
  network_.run_for(200ms);

  EXPECT_EQ(remote_viewer_->message_counts[Topic::kDataPacket], 50);
  int served_count = 0;
  for (ScriptedPeer* guest : guests_) {
    const DataTrackState state = guest->find_message<DataCatalog>(Topic::kDataCatalog).value().routes.at(0).state;
    const bool is_served = guest->message_counts[Topic::kDataPacket] > 0;
    EXPECT_EQ(guest->message_counts[Topic::kDataPacket], is_served ? 50 : 0);
    EXPECT_EQ(state, is_served ? DataTrackState::kAvailable : DataTrackState::kBandwidth);
    served_count += is_served ? 1 : 0;
  }
  EXPECT_EQ(served_count, static_cast<int>(BitRate::from_mbps(2) / descriptor.get_wire_rate()) - 2);
}

TEST_F(OutsideViewerTest, FramesArePacedToTheUplink) {
  const StreamId stream = make_stream(0, 0);
  ScriptedPeer& camera = network_.connect_peer(node_, {Role::kCamera, "site0"});
  for (ScriptedPeer* guest : guests_)
    guest->send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {stream}});
  const auto take_frame_count = [&] {
    size_t frame_count = 0;
    for (ScriptedPeer* guest : guests_) frame_count += std::exchange(guest->frame_counts[stream], 0);
    return frame_count;
  };
  for (int count = 0; count < 30; ++count) {
    camera.publish_frame(stream);
    network_.run_for(100ms);
  }
  take_frame_count();

  // The 30 copies of 2,000 bytes take 24 ms.
  camera.publish_frame(stream);
  network_.run_for(network_.site_delay + 10ms);
  const size_t early_count = take_frame_count();
  EXPECT_LE(early_count, 20);
  network_.run_for(40ms);
  EXPECT_EQ(early_count + take_frame_count(), guests_.size());
}

TEST_F(OutsideViewerTest, Layer0WithinTheShareOutlastsTheUpperLayersOfSites) {
  const StreamId stream = make_stream(0, 0);
  ScriptedPeer& camera = network_.connect_peer(node_, {Role::kCamera, "site0"});
  ScriptedPeer& guest = *guests_[0];
  ViewRequest request{.view_id = 1, .ranking = {stream}};
  request.accepts_partial_frames = true;
  remote_viewer_->send_state(Topic::kViewRequest, request);
  request.layer_limits = {1};
  request.deadline = 150ms;
  guest.send_state(Topic::kViewRequest, request);
  const auto publish_frames = [&](int frame_count, uint32_t upper_layer_size) {
    for (int count = 0; count < frame_count; ++count, ++camera.next_frame_number) {
      const TimePoint now = camera.get_time();
      for (const uint8_t layer : {0, 1}) {
        const FrameInfo info{make_track_id(stream, layer), camera.next_frame_number, now,
                             layer == 0 ? 40'000 : upper_layer_size};
        camera.transport.send_frame(now, camera.gateway, camera.transport.create_frame(info, {}, ByteVector(info.size)),
                                    {1, now + 300ms, now + 300ms});
      }
      network_.run_for(67ms);
    }
  };
  publish_frames(90, 100'000);
  network_.run_for(300ms);
  guest.layer_frame_counts = {};
  for (int count = 0; count < 5; ++count) {
    publish_frames(6, 300'000);  // 36 Mbps.
    publish_frames(24, 60'000);
  }
  network_.run_for(300ms);
  EXPECT_EQ(guest.layer_frame_counts[0], 150);
}

TEST(OutsideListenerTest, AnIdleShareGivesFourCopiesAgainstLoss) {
  const DataTrackId track = make_data_track_id("site0", "music");
  DataAllocator allocator;
  allocator.allocate_copies(TimePoint(), BitRate::from_mbps(20), {}, {});
  allocator.allocate_viewer_copies({{.viewer = PeerId{1}, .track = track, .wire_rate = BitRate::from_mbps(0.3)}});
  EXPECT_EQ(allocator.get_viewer_copy_counts(track).at(PeerId{1}), 4);
}

void check_subscribers_after_takeover(bool reports_refusals) {
  constexpr size_t kRefusedCount = 8;
  const DataTrackDescriptor descriptor{"site0", "music", "", 256'000, 50};
  GatewayNetwork network;
  const GatewayNode& active = network.start_gateway(0, make_config(0, 0, 2));
  network.run_for(3s);
  const GatewayNode& standby = network.start_gateway(0, make_config(0, 1, 2));
  network.run_for(3s);
  // The active gateway has as many clients, so that the standby has no reason to replace it.
  std::array<ScriptedPeer*, kRefusedCount + 4> guests{};
  const auto connect_client = [&](const Identity& identity, const SocketAddress& host) {
    ScriptedPeer* client = nullptr;
    for (const GatewayNode* node : {&active, &standby}) {
      client = &network.connect_peer(*node, identity, host);
      network.run_for(200ms);
      client->transport.set_heartbeat_interval(client->gateway, 100ms);
    }
    return client;
  };
  for (ScriptedPeer*& guest : guests)
    guest = connect_client({Role::kViewer, "site0"}, SocketAddress::from_ipv4(0xCB007105, 0));
  connect_client({Role::kTrack, "site0", 0, "music"}, active.address)
      ->send_state(Topic::kDataPublication, DataPublication{descriptor});
  DataRequest request{.tracks = {descriptor.get_id()}};
  if (!reports_refusals) {
    for (ScriptedPeer* guest : std::span(guests).subspan(kRefusedCount))
      guest->send_state(Topic::kDataRequest, request);
    network.run_for(1s);
  }
  for (ScriptedPeer* guest : guests) guest->send_state(Topic::kDataRequest, request);
  network.run_for(1s);
  if (reports_refusals) request.refused_track_indices = {0};
  for (ScriptedPeer* guest : std::span(guests).first(kRefusedCount)) guest->send_state(Topic::kDataRequest, request);
  network.run_for(1s);
  ASSERT_FALSE(guests[0]->find_message<DataCatalog>(Topic::kDataCatalog));
  network.kill_node(active);
  network.run_for(2s);

  for (const ScriptedPeer* guest : std::span(guests).subspan(kRefusedCount))
    EXPECT_EQ(guest->find_message<DataCatalog>(Topic::kDataCatalog).value().routes.at(0).state,
              DataTrackState::kAvailable);
}

TEST(OutsideSubscriberTakeoverTest, TheSuccessorServesTheSubscribersThatItsPredecessorAdmitted) {
  check_subscribers_after_takeover(/*reports_refusals=*/true);
}

// A subscriber reports no refusal of a track that is off the air, and one of 0.3.0 reports none at all.
TEST(OutsideSubscriberTakeoverTest, WithoutReportedRefusalsTheSuccessorServesTheEarliestSubscriptions) {
  check_subscribers_after_takeover(/*reports_refusals=*/false);
}

}  // namespace
}  // namespace viewcast::gateway_test
