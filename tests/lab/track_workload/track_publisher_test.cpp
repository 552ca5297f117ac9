#include "sdk/client/track_publisher.h"

#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

TEST(TrackPublisherTest, CountsTheMessagesThatNoGatewayHasAcknowledged) {
  GatewayNetwork network;
  const GatewayNode& node = network.start_gateway(0, make_config(0));
  ScriptedPeer& peer = network.connect_peer(node, {Role::kTrack, "site0", 0, "cues"});
  ScriptedPeer& viewer = network.connect_peer(node, {Role::kViewer, "site0"});
  const DataTrackDescriptor descriptor{"site0", "cues", "", 64'000, 50};
  const GatewaySelector selector;
  const PublisherClock clock(peer.transport, selector);
  AirFollower air(peer.transport, peer.security->get_identity());
  TrackPublisher publisher({.descriptor = descriptor}, peer.transport, clock, air);
  publisher.add_gateway(peer.get_time(), peer.gateway);
  viewer.send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network.run_for(3s);
  air.receive_report(peer.get_time(), peer.gateway, peer.messages.at(Topic::kAirReport));

  const auto publish_message = [&](size_t size) {
    EXPECT_FALSE(publisher.queue_message(peer.get_time(), ByteVector(size), peer.get_time(), 0us));
    publisher.send_packets(peer.get_time());
  };
  publisher.receive_grant(peer.gateway, encode_message(DataGrant{.deadline = 300ms}));
  publish_message(10);
  publish_message(2 * kDataFragmentSize);
  EXPECT_EQ(publisher.count_unacknowledged_messages(), 2);
  publisher.receive_grant(peer.gateway, encode_message(DataGrant{.deadline = 300ms, .receipt = {.next_number = 3}}));
  EXPECT_EQ(publisher.count_unacknowledged_messages(), 1);
  network.run_for(1s);
  publisher.send_packets(peer.get_time());
  EXPECT_EQ(publisher.count_unacknowledged_messages(), 1);

  // A silent publisher sends only idle reports.
  network.run_for(kIdleReportInterval);
  viewer.data_packets.clear();
  publisher.record_admission(peer.gateway);
  for (int index = 0; index < 4; ++index) {
    publisher.send_packets(peer.get_time());
    network.run_for(kIdleReportInterval);
  }
  EXPECT_EQ(viewer.data_packets.size(), 4);
  EXPECT_EQ(publisher.count_unacknowledged_messages(), 1);

  // A late message is only stored. It is undelivered, as the second one is, until a subscriber requests it.
  EXPECT_FALSE(publisher.queue_message(peer.get_time(), ByteVector(10), peer.get_time() - 1s, 0us));
  EXPECT_EQ(publisher.count_undelivered_messages(), 2);
  const DataRepairRequest request{.track = descriptor.get_id(), .messages = {{2}, {3}}};
  publisher.receive_repair_request(peer.get_time(), peer.gateway, encode_message(request));
  EXPECT_EQ(publisher.count_undelivered_messages(), 0);
}

TEST(TrackPublisherTest, LateMessagesUseOnlyTheRateSinceTheirCapture) {
  GatewayNetwork network;
  const GatewayNode& node = network.start_gateway(0, make_config(0));
  ScriptedPeer& peer = network.connect_peer(node, {Role::kTrack, "site0", 0, "cues"});
  const GatewaySelector selector;
  const PublisherClock clock(peer.transport, selector);
  const AirFollower air(peer.transport, peer.security->get_identity());
  TrackPublisher publisher({.descriptor = {"site0", "cues", "", 64'000, 50}}, peer.transport, clock, air);
  publisher.receive_grant(peer.gateway, encode_message(DataGrant{.deadline = 300ms}));
  const TimePoint start_time = peer.get_time();
  const auto publish_message = [&](Duration time, Duration capture_time) {
    return !publisher.queue_message(start_time + time, ByteVector(160), start_time + capture_time, 0us);
  };

  // A source delivers the messages of a stall of 10 s at once, and continues.
  for (Duration time = 0s; time < 11s; time += 20ms) ASSERT_TRUE(publish_message(std::max<Duration>(time, 10s), time));
  // A burst was captured at 11 s, and has waited for 10 s.
  int accepted_count = 0;
  for (int index = 0; index < 5000; ++index) accepted_count += publish_message(21s, 11s) ? 1 : 0;
  EXPECT_NEAR(accepted_count, 50 * to_seconds(10s + kMaxDataBurst), 15);
}

}  // namespace
}  // namespace viewcast::gateway_test
