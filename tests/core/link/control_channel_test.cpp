#include "core/link/test_network.h"

namespace viewcast::link_test {
namespace {

class ControlChannelTest : public TestNetwork {
 protected:
  void connect_pair(const LinkSettings& settings = {.mbps = 100, .delay_ms = 90}) {
    connect_nodes(sender, receiver, settings);
    run_for(5s);
    ASSERT_NE(sender.get_peer(receiver), PeerId::kNone);
  }
  void set_state(Topic topic, const ByteVector& value, bool is_urgent = true) {
    sender.transport.set_state(sender.get_local_time(), sender.get_peer(receiver), topic, value, is_urgent);
  }
  void drop_next_packet() {
    drop_filter = [this, count = 0](const TestNode& source, size_t) mutable {
      return &source == &sender && count++ == 0;
    };
  }
  static ByteVector make_value(uint32_t size, uint32_t number) {
    const ByteSpan bytes = get_expected_bytes({.frame_number = number, .size = size});
    return {bytes.begin(), bytes.end()};
  }

  TestNode& sender = add_gateway();
  TestNode& receiver = add_gateway();
};

TEST_F(ControlChannelTest, DeliversOnlyTheNewestValueAndOnlyOnce) {
  connect_pair();
  set_state(Topic::kForestAdvert, {1});
  set_state(Topic::kForestAdvert, {2});
  run_for(1s);
  set_state(Topic::kForestAdvert, {2});
  run_for(1s);
  ASSERT_EQ(receiver.messages.size(), 1);
  EXPECT_EQ(receiver.messages[0].bytes, ByteVector{2});
}

TEST_F(ControlChannelTest, DropsAndCountsAnOversizedValueOrEvent) {
  connect_pair();
  set_state(Topic::kForestCatalog, ByteVector(kMaxStateSize + 1));
  sender.transport.send_event(sender.get_local_time(), sender.get_peer(receiver), Topic::kDataPacket,
                              ByteVector(kMaxEventSize + 1));
  run_for(1s);
  EXPECT_TRUE(receiver.messages.empty());
  EXPECT_EQ(sender.transport.get_statistics().drop_counts.at(static_cast<size_t>(DropCause::kMessageOversized)), 2);
}

TEST_F(ControlChannelTest, SpreadsValuesThatAreNotUrgentAndLetsAnUrgentOnePass) {
  TestNode& slow_sender = add_gateway(10);
  connect_nodes(slow_sender, receiver, {.mbps = 100, .delay_ms = 20});
  run_for(5s);
  const PeerId peer = slow_sender.get_peer(receiver);
  const auto get_control_bytes = [&] {
    return slow_sender.transport.get_statistics().get_sent_bytes(TrafficKind::kControl);
  };
  const uint64_t initial_bytes = get_control_bytes();
  slow_sender.transport.set_state(slow_sender.get_local_time(), peer, Topic::kSpaceLayout, make_value(50'000, 0),
                                  false);
  run_for(1ms);
  slow_sender.transport.set_state(slow_sender.get_local_time(), peer, Topic::kForestPeering, ByteVector{1}, true);
  run_for(40ms);
  EXPECT_LT(get_control_bytes() - initial_bytes, 25'000);
  ASSERT_EQ(receiver.messages.size(), 1);
  EXPECT_EQ(receiver.messages[0].topic, Topic::kForestPeering);
  run_for(1s);
  EXPECT_EQ(receiver.messages.size(), 2);
}

TEST_F(ControlChannelTest, DeliversValuesOfEverySizeOverALossyReorderingLink) {
  connect_pair({.mbps = 100, .delay_ms = 20, .loss_percent = 5, .reorder_percent = 5, .duplicate_percent = 5});
  for (const uint32_t size : {0U, 1U, 1100U, 1101U, 2200U, 70'000U, uint32_t{kMaxStateSize}}) {
    receiver.messages.clear();
    set_state(Topic::kSpaceLayout, make_value(size, size), false);
    run_for(30s);
    ASSERT_EQ(receiver.messages.size(), 1) << size;
    EXPECT_EQ(receiver.messages[0].bytes, make_value(size, size));
  }
}

TEST_F(ControlChannelTest, NeverMixesOrReordersVersions) {
  connect_pair({.mbps = 100, .delay_ms = 20, .loss_percent = 10, .reorder_percent = 30});
  for (uint8_t version = 1; version <= 200; ++version) {
    set_state(Topic::kForestRoutes, ByteVector(3000, version));
    run_for(3ms);
  }
  run_for(2s);
  uint8_t last_version = 0;
  for (const TestNode::Message& message : receiver.messages) {
    EXPECT_GT(message.bytes[0], last_version);
    last_version = message.bytes[0];
    EXPECT_EQ(message.bytes, ByteVector(3000, last_version));
  }
  EXPECT_EQ(last_version, 200);
}

TEST_F(ControlChannelTest, SmallChangesTravelAsDeltasAndArriveExactly) {
  connect_pair({.mbps = 100, .delay_ms = 40, .loss_percent = 10, .reorder_percent = 20});
  const auto get_control_bytes = [&] {
    return sender.transport.get_statistics().get_sent_bytes(TrafficKind::kControl);
  };
  const uint64_t initial_bytes = get_control_bytes();
  Random random(1);
  std::vector<ByteVector> values = {make_value(1100, 1)};
  for (int step = 0; step < 1000; ++step) {
    ByteVector value = values.back();
    value.resize(step % 200 == 199 ? 1101 : 1100 - (step % 2));
    ++value[random.draw_index(1000)];
    set_state(Topic::kForestAdvert, values.emplace_back(std::move(value)), false);
    run_for(step % 100 < 20 ? 1ms : 200ms);  // The quick changes outrun every acknowledged base.
  }
  run_for(3s);
  auto next = values.begin();
  for (const TestNode::Message& message : receiver.messages) {
    next = std::find(next, values.end(), message.bytes);
    ASSERT_NE(next++, values.end());
  }
  EXPECT_EQ(next, values.end());
  EXPECT_EQ(receiver.transport.get_statistics().get_drop_count(DropCause::kPacketMalformed), 0);
  EXPECT_LT(get_control_bytes() - initial_bytes, 1000 * 1100 / 2);
}

TEST_F(ControlChannelTest, AnUrgentValueSurvivesALossWithoutARoundTrip) {
  connect_pair();
  drop_next_packet();
  const Duration start_time = now;
  set_state(Topic::kForestPeering, {7});
  run_for(1s);
  ASSERT_EQ(receiver.messages.size(), 1);
  EXPECT_LT(receiver.messages[0].time - start_time, 105ms);
}

TEST_F(ControlChannelTest, ALostValueDoesNotDelayAnotherTopic) {
  connect_pair();
  drop_next_packet();
  set_state(Topic::kForestAdvert, {1}, false);
  run_for(1ms);
  set_state(Topic::kForestRoutes, {2}, false);
  run_for(100ms);
  ASSERT_EQ(receiver.messages.size(), 1);
  EXPECT_EQ(receiver.messages[0].topic, Topic::kForestRoutes);
  run_for(1s);
  EXPECT_EQ(receiver.messages.size(), 2);
}

TEST_F(ControlChannelTest, TopicsShareOnePacket) {
  connect_pair();
  const uint64_t packet_count = sender.transport.get_statistics().sent_packet_count;
  for (const Topic topic : {Topic::kForestAdvert, Topic::kForestRoutes, Topic::kForestPeering}) set_state(topic, {1});
  run_for(1us);
  EXPECT_EQ(sender.transport.get_statistics().sent_packet_count, packet_count + 1);
}

TEST_F(ControlChannelTest, EachEventArrivesOnceDespiteALoss) {
  connect_pair();
  drop_next_packet();
  for (int index = 0; index < 3; ++index) {
    sender.transport.send_event(sender.get_local_time(), sender.get_peer(receiver), Topic::kKeyframeRequest,
                                ByteVector(kMaxEventSize, 1));
  }
  run_for(1s);
  EXPECT_EQ(receiver.messages.size(), 3);
}

TEST_F(ControlChannelTest, ControlOvertakesQueuedFrames) {
  connect_pair();
  subscribe_tracks(sender, {&receiver}, 12);
  for (uint16_t index = 0; index < 12; ++index) sender.publish_frame(make_track(index), kFrameSize);
  run_for(20ms);
  set_state(Topic::kForestPeering, {1});
  run_for(115ms);
  EXPECT_EQ(receiver.messages.size(), 1);
  EXPECT_LT(receiver.frame_delays.size(), 6);
}

TEST_F(ControlChannelTest, HeartbeatsBoundTheSilence) {
  connect_pair();
  sender.transport.set_heartbeat_interval(sender.get_peer(receiver), 50ms);
  run_for(200ms);
  for (int step = 0; step < 100; ++step) {
    run_for(7ms);
    EXPECT_LE(receiver.get_local_time() - receiver.get_path_status(sender).last_receive_time, 51ms);
  }
}

}  // namespace
}  // namespace viewcast::link_test
