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
  EXPECT_EQ(publisher.get_announced_sequence(), 0);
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
  EXPECT_EQ(publisher.get_announced_sequence(), 2);
  const DataRepairRequest request{.track = descriptor.get_id(), .messages = {{2}, {3}}};
  publisher.receive_repair_request(peer.get_time(), peer.gateway, encode_message(request));
  EXPECT_EQ(publisher.count_undelivered_messages(), 0);

  // A repair may be lost, so an exit waits for its receipt.
  EXPECT_TRUE(publisher.has_undelivered_message(3, 3));

  // A receipt also counts after the deadline.
  publish_message(10);
  network.run_for(1s);
  publisher.send_packets(peer.get_time());
  EXPECT_EQ(publisher.count_undelivered_messages(), 1);
  publisher.receive_grant(peer.gateway, encode_message(DataGrant{.deadline = 300ms, .receipt = {.next_number = 99}}));
  EXPECT_EQ(publisher.count_undelivered_messages(), 0);
  EXPECT_EQ(publisher.get_announced_sequence(), 4);
  EXPECT_FALSE(publisher.has_undelivered_message(1, 4));

  // The rest of a backlog stays undelivered while it is being fetched.
  for (int index = 0; index < 2; ++index)
    EXPECT_FALSE(publisher.queue_message(peer.get_time(), ByteVector(10), peer.get_time() - 1s, 0us));
  const DataRepairRequest slow_request{.track = descriptor.get_id(), .messages = {{5}}};
  publisher.receive_repair_request(peer.get_time() + 50s, peer.gateway, encode_message(slow_request));
  publisher.send_packets(peer.get_time() + 100s);
  EXPECT_EQ(publisher.count_undelivered_messages(), 1);
}

class LateMessageTest : public testing::Test {
 protected:
  void start_publisher(const DataTrackDescriptor& descriptor, Duration deadline = 300ms) {
    publisher_.emplace(DataPublication{.descriptor = descriptor}, peer_.transport, clock_, air_);
    publisher_->receive_grant(peer_.gateway, encode_message(DataGrant{.deadline = deadline}));
  }

  bool publish_message(Duration time, Duration capture_time, size_t payload_size = 160) {
    const TimePoint start_time = peer_.get_time();
    return !publisher_.value().queue_message(start_time + time, ByteVector(payload_size), start_time + capture_time,
                                             0us);
  }

  // Of an endless burst that was captured at time 0, with all headers.
  double measure_drain_bps(const DataTrackDescriptor& descriptor, size_t payload_size) {
    start_publisher(descriptor);
    size_t wire_size = 0;
    for (Duration time = 1s; time < 21s; time += 100ms) {
      while (publish_message(time, 0s, payload_size))
        wire_size += time >= 11s ? get_data_wire_size(descriptor.name, payload_size) : 0;
    }
    return static_cast<double>(wire_size) * 8 / 10;
  }

 private:
  GatewayNetwork network_;
  ScriptedPeer& peer_ =
      network_.connect_peer(network_.start_gateway(0, make_config(0)), {Role::kTrack, "site0", 0, "cues"});
  GatewaySelector selector_;
  PublisherClock clock_{peer_.transport, selector_};
  AirFollower air_{peer_.transport, peer_.security->get_identity()};
  std::optional<TrackPublisher> publisher_;
};

TEST_F(LateMessageTest, ABurstOfASlowTrackDrainsAtTheMinimumRateOfRepairs) {
  EXPECT_NEAR(measure_drain_bps({"site0", "cues", "", 64'000, 100}, 236), 450'000, 10'000);
}

TEST_F(LateMessageTest, ABurstDrainsAtTwiceTheWireRate) {
  const DataTrackDescriptor descriptor{"site0", "cues", "", 256'000, 100};
  EXPECT_NEAR(measure_drain_bps(descriptor, 236) / descriptor.get_wire_rate().to_bps(), 2, 0.05);
}

TEST_F(LateMessageTest, ABurstOfTheFastestTrackDrainsAtItsDeclaredRate) {
  const DataTrackDescriptor descriptor{"site0", "cues", "", kMaxDataBitsPerSecond, kMaxDataMessagesPerSecond};
  const double message_bit_count = 8.0 * static_cast<double>(get_data_wire_size(descriptor.name, 500));
  EXPECT_NEAR(measure_drain_bps(descriptor, 500) / message_bit_count, kMaxDataMessagesPerSecond, 15);
}

TEST_F(LateMessageTest, ATimelyBacklogUsesTheRateSinceItsCaptureAndFitsTheGatewaysLimit) {
  constexpr Duration kDeadline = 1s;
  start_publisher({"site0", "music", "", 64'000, 50}, kDeadline);
  for (Duration time = 0s; time < 3s; time += 20ms)
    ASSERT_TRUE(publish_message(std::max<Duration>(time, 900ms), time)) << time.count();
  int accepted_count = 0;
  for (int index = 0; index < 500; ++index) accepted_count += publish_message(10s, 10s - kDeadline) ? 1 : 0;
  EXPECT_NEAR(accepted_count, 50 * to_seconds(get_max_gateway_data_burst(kDeadline)), 2);
}

TEST_F(LateMessageTest, ABacklogUsesTheRateSinceItsCaptureAtOnce) {
  start_publisher({"site0", "cues", "", 64'000, 50});
  // A source delivers the messages of a stall of 10 s at once, and continues.
  for (Duration time = 0s; time < 11s; time += 20ms) ASSERT_TRUE(publish_message(std::max<Duration>(time, 10s), time));
  // A burst was captured at 11 s, and has waited for 10 s.
  int accepted_count = 0;
  for (int index = 0; index < 5000; ++index) accepted_count += publish_message(21s, 11s) ? 1 : 0;
  EXPECT_NEAR(accepted_count, 50 * to_seconds(10s + kMaxDataBurst), 15);
}

}  // namespace
}  // namespace viewcast::gateway_test
