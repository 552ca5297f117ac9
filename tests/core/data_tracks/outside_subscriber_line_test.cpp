// A subscriber outside the studio, behind a line of limited rate. Its track takes about 1.9 Mbps per copy.
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/gateway/gateway_network.h"
#include "core/wire/data_repair_messages.h"

namespace viewcast::gateway_test {
namespace {

constexpr size_t kMessageCount = 2500;

struct Line {
  double mbps = 0;
  Duration queue_limit = 350ms;
  double loss_ratio = 0;
  std::optional<double> later_mbps;  // From 5 s after the first message.
};

struct Reception {
  size_t message_count = 0;
  Duration max_queue_delay{};
  DataTrackState state = DataTrackState::kAvailable;
};

// The subscription precedes the first message by 3 s, and the messages take 10 s.
Reception receive_track(Line line) {
  constexpr SocketAddress kHome = SocketAddress::from_ipv4(0xCB007105, 0);
  GatewayNetwork network;
  Reception reception;
  Duration idle_time{};
  Random random(1);
  network.enqueue_packet = [&](Duration now, const SocketAddress& destination, size_t size) -> std::optional<Duration> {
    if (random.draw_uniform(0, 1) < line.loss_ratio) return std::nullopt;
    if (destination.ip != kHome.ip) return 0us;
    if (idle_time > now + line.queue_limit) return std::nullopt;
    idle_time = std::max(idle_time, now) + BitRate::from_mbps(line.mbps).get_transfer_time(static_cast<double>(size));
    reception.max_queue_delay = std::max(reception.max_queue_delay, idle_time - now);
    return idle_time - now;
  };
  GatewayConfig config = make_config(0);
  config.uplink_capacity = BitRate::from_mbps(200);
  const GatewayNode& node = network.start_gateway(0, config);
  ScriptedPeer& subscriber = network.connect_peer(node, {Role::kViewer, "site0"}, kHome);
  ScriptedPeer& publisher = network.connect_peer(node, {Role::kTrack, "site0", 0, "data"});
  network.run_for(5s);
  const DataTrackDescriptor descriptor{"site0", "data", "", 1'600'000, 250};
  publisher.send_state(Topic::kDataPublication, DataPublication{descriptor});
  subscriber.send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network.run_for(3s);
  for (uint64_t number = 1; number <= kMessageCount + 100; ++number) {
    const DataPacket packet{.track = descriptor.get_id(),
                            .packet_number = number,
                            .sequence = number,
                            .capture_time = publisher.get_time(),
                            .payload = ByteVector(800)};
    if (number <= kMessageCount)
      publisher.transport.send_event(publisher.get_time(), publisher.gateway, Topic::kDataPacket,
                                     encode_message(packet));
    network.run_for(4ms);
    if (number == kMessageCount / 2) line.mbps = line.later_mbps.value_or(line.mbps);
  }
  reception.message_count = subscriber.data_packets.size();
  reception.state = subscriber.find_message<DataCatalog>(Topic::kDataCatalog).value().routes.at(0).state;
  return reception;
}

// A known issue: expect every repair once it is fixed. A backlog that is fetched this slowly outgrows the logs.
TEST(OutsideSubscriberLineTest, ExpectedFailureLiveCopiesLeaveRepairsLessThanHalfOfTheTracksRate) {
  GatewayNetwork network;
  GatewayConfig config = make_config(0);
  const DataTrackDescriptor descriptor{"site0", "data", "", 1'600'000, 250};
  config.uplink_capacity = descriptor.get_allocated_rate() * 21;  // The tracks' share holds 2.1 copies.
  const GatewayNode& node = network.start_gateway(0, config);
  std::vector<ScriptedPeer*> subscribers;
  for (const uint32_t address : {0xCB007105U, 0xCB007106U})
    subscribers.push_back(&network.connect_peer(node, {Role::kViewer, "site0"}, SocketAddress::from_ipv4(address, 0)));
  ScriptedPeer& publisher = network.connect_peer(node, {Role::kTrack, "site0", 0, "data"});
  network.run_for(5s);
  publisher.send_state(Topic::kDataPublication, DataPublication{descriptor});
  for (ScriptedPeer* subscriber : subscribers)
    subscriber->send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network.run_for(3s);
  const auto send_event = [](ScriptedPeer& peer, Topic topic, const auto& message) {
    peer.transport.send_event(peer.get_time(), peer.gateway, topic, encode_message(message), /*is_redundant=*/false);
  };
  for (uint64_t number = 1; number <= kMessageCount; ++number) {
    send_event(publisher, Topic::kDataPacket,
               DataPacket{.track = descriptor.get_id(),
                          .packet_number = number,
                          .sequence = number,
                          .capture_time = publisher.get_time(),
                          .payload = ByteVector(800)});
    send_event(*subscribers[0], Topic::kDataRepairRequest,
               DataRepairRequest{.track = descriptor.get_id(), .messages = {{1}}});
    network.run_for(4ms);
  }
  // Each repair states a larger clock_error, so none is a copy of another.
  const size_t repair_count = std::ranges::count_if(subscribers[0]->data_packets, [](const ByteVector& bytes) {
    return parse_data_packet(bytes).value().sequence == 1;
  });
  EXPECT_GT(repair_count, 100);
  EXPECT_LT(repair_count, kMessageCount / 2);
}

TEST(OutsideSubscriberLineTest, ALineThatCarriesTwoCopiesMakesNoMessageLate) {
  for (const double mbps : {4.0, 5.0, 5.5, 6.0, 7.0, 7.4, 20.0}) {
    SCOPED_TRACE(mbps);
    const Reception reception = receive_track({.mbps = mbps});
    EXPECT_EQ(reception.message_count, kMessageCount);
    EXPECT_LT(reception.max_queue_delay, 260ms);  // The deadline is 300 ms, and the line's delay 30 ms.
  }
}

TEST(OutsideSubscriberLineTest, AWideLossyLineGetsEnoughCopies) {
  EXPECT_GE(receive_track({.mbps = 20, .loss_ratio = 0.1}).message_count, kMessageCount - 2);
}

// The line's delay and the subscriber's clock error leave 20 ms of the deadline.
TEST(OutsideSubscriberLineTest, AllCopiesOfALargeMessageLeaveInTimeForADistantSubscriber) {
  constexpr SocketAddress kHome = SocketAddress::from_ipv4(0xCB007105, 0);
  const DataTrackDescriptor descriptor{"site0", "data", "", 128'000, 2};
  GatewayNetwork network;
  network.site_delay = 140ms;
  const GatewayNode& node = network.start_gateway(0, make_config(0));
  ScriptedPeer& subscriber = network.connect_peer(node, {Role::kViewer, "site0"}, kHome);
  ScriptedPeer& publisher = network.connect_peer(node, {Role::kTrack, "site0", 0, "data"});
  network.run_for(5s);
  publisher.send_state(Topic::kDataPublication, DataPublication{descriptor});
  subscriber.send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network.run_for(3s);
  std::vector<Duration> send_times;
  network.enqueue_packet = [&](Duration now, const SocketAddress& destination, size_t size) -> std::optional<Duration> {
    if (destination.ip == kHome.ip && size > kDataFragmentSize && size < 1100) send_times.push_back(now);
    return 0us;
  };
  DataPacket packet{.track = descriptor.get_id(),
                    .sequence = 1,
                    .fragment_count = 9,
                    .capture_time = publisher.get_time(),
                    .payload = ByteVector(kDataFragmentSize)};
  for (; packet.fragment_index < packet.fragment_count; ++packet.fragment_index) {
    ++packet.packet_number;
    publisher.transport.send_event(publisher.get_time(), publisher.gateway, Topic::kDataPacket, encode_message(packet));
  }
  network.run_for(300ms);

  ASSERT_GE(send_times.size(), 18);
  EXPECT_LT(send_times.back() - send_times.front(), 20ms);
}

TEST(OutsideSubscriberLineTest, ALineThatCarriesOneCopyMakesNoMessageLate) {
  const Reception reception = receive_track({.mbps = 2.2});
  EXPECT_EQ(reception.message_count, kMessageCount);
  EXPECT_LT(reception.max_queue_delay, 260ms);
}

TEST(OutsideSubscriberLineTest, ATrackThatExceedsItsLineIsRefused) {
  for (const Duration queue_limit : {50ms, 350ms})
    EXPECT_EQ(receive_track({.mbps = 1.2, .queue_limit = queue_limit}).state, DataTrackState::kBandwidth);
}

TEST(OutsideSubscriberLineTest, ARefusedTrackReturnsWithItsLine) {
  EXPECT_EQ(receive_track({.mbps = 1.2, .queue_limit = 50ms, .later_mbps = 20}).state, DataTrackState::kAvailable);
}

}  // namespace
}  // namespace viewcast::gateway_test
