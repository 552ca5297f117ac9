// Real datagrams through the emulator. A busy machine can only make a packet later, so the tests bound times from
// below, and compare losses with what the network model computes for the same seed.
#include "lab/emulator/link_emulator.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <bit>
#include <cstring>
#include <numeric>

#include "lab/scenario/scenario_builder.h"
#include "lab/testbed/placement.h"
#include "platform/runtime/process_clock.h"

namespace viewcast::emulator {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

constexpr int kReceiveTimeoutMs = 60'000;

struct Datagram {
  SocketAddress source;
  Time time;
  ByteVector bytes;

  [[nodiscard]] uint16_t get_number() const { return bytes[0] | (bytes[1] << 8); }
};

// Gateways 0 and 1 are at site a, 2 and 3 at site b, 4 and 5 at site c.
class LinkEmulatorTest : public testing::Test {
 protected:
  void start_emulator(std::optional<size_t> remote_site_index = std::nullopt) {
    placement_.emplace(scenario_, std::nullopt, true);
    std::vector<GatewayAttachment> attachments;
    for (const testbed::GatewayPlacement& gateway : placement_->get_gateways()) {
      sockets_.push_back(EmulatorSocket::try_bind(gateway.listen_address).value());
      attachments.push_back({gateway.site_index, gateway.listen_address, gateway.site_index == remote_site_index});
    }
    plan_.emplace(scenario_, attachments, [&] { return placement_->bind_emulator_socket(); });
    emulator_.emplace(scenario_, *plan_, clock_, 2);
  }

  // Sends `count` datagrams as one train, so the emulator sees them at one time. They are numbered across calls.
  void send_train(const EmulatorSocket& socket, const SocketAddress& destination, size_t count = 1, size_t size = 100) {
    std::vector<ByteVector> payloads(count, ByteVector(size));
    std::vector<iovec> datagrams;
    for (ByteVector& payload : payloads) {
      std::memcpy(payload.data(), &next_number_, sizeof next_number_);
      ++next_number_;
      datagrams.push_back({payload.data(), size});
    }
    ASSERT_TRUE(socket.send_train(destination, datagrams));
  }
  void send_between(size_t sender, size_t receiver, size_t count = 1, size_t size = 100) {
    send_train(sockets_[sender], plan_->get_public_address(receiver), count, size);
  }

  [[nodiscard]] std::vector<Datagram> receive_datagrams(const EmulatorSocket& socket, size_t count) const {
    std::vector<Datagram> datagrams;
    pollfd request{.fd = socket.get_descriptor(), .events = POLLIN};
    while (datagrams.size() < count && poll(&request, 1, kReceiveTimeoutMs) > 0) {
      socket.receive_trains([&](const ReceivedTrain& train) {
        for (size_t offset = 0; offset < train.bytes.size(); offset += train.segment_size) {
          const ByteSpan bytes = train.bytes.subspan(offset, std::min(train.segment_size, train.bytes.size() - offset));
          datagrams.push_back({train.source, clock_.read_precise_time(), {bytes.begin(), bytes.end()}});
        }
      });
    }
    return datagrams;
  }
  std::vector<int> receive_numbers(size_t receiver, size_t count) {
    std::vector<int> numbers;
    for (const Datagram& datagram : receive_datagrams(sockets_[receiver], count))
      numbers.push_back(datagram.get_number());
    return numbers;
  }

  scenario::Scenario scenario_ = scenario::make_mesh_scenario(3);
  scenario::LinkSettings& link_ = scenario_.links[0].settings;  // Between a and b.
  RunClock clock_{read_host_monotonic_clock()};
  std::optional<testbed::Placement> placement_;
  std::vector<EmulatorSocket> sockets_;
  std::optional<AddressPlan> plan_;
  std::optional<LinkEmulator> emulator_;
  uint16_t next_number_ = 0;
};

TEST_F(LinkEmulatorTest, DeliversFromTheSendersPublicAddressAfterTheDelay) {
  link_.delay_ms = 200;
  start_emulator();
  const Time send_time = clock_.read_precise_time();
  send_between(1, 2);
  send_between(4, 2);
  std::vector<Datagram> datagrams = receive_datagrams(sockets_[2], 2);
  std::ranges::sort(datagrams, {}, &Datagram::get_number);
  ASSERT_EQ(datagrams.size(), 2);
  EXPECT_EQ(datagrams[0].source, plan_->get_public_address(1));
  EXPECT_EQ(datagrams[1].source, plan_->get_public_address(4));
  EXPECT_GE(datagrams[0].time - send_time, 199ms);
  EXPECT_EQ(emulator_->get_sent_byte_count(1), 100);
  EXPECT_EQ(emulator_->stop().packet_count, 2);
}

// The test stands in for the emulator of site b, and returns each datagram as if site b had sent it.
TEST_F(LinkEmulatorTest, HoldsAPacketFromAnotherMachineUntilTheArrivalTimeThatItsSenderComputed) {
  link_.delay_ms = 400;
  start_emulator(1);
  for (const size_t size : {100, 1472}) {
    const Time send_time = clock_.read_precise_time();
    send_between(0, 2, 3, size);
    for (Datagram& datagram : receive_datagrams(sockets_[2], 3)) {
      iovec bytes{datagram.bytes.data(), datagram.bytes.size()};
      ASSERT_TRUE(sockets_[2].send_train(datagram.source, {&bytes, 1}));
    }
    const std::vector<Datagram> datagrams = receive_datagrams(sockets_[0], 3);
    ASSERT_EQ(datagrams.size(), 3);
    for (int number = next_number_ - 3; const Datagram& datagram : datagrams) {
      EXPECT_EQ(datagram.get_number(), number++);
      EXPECT_EQ(datagram.bytes.size(), size);
      EXPECT_GE(datagram.time - send_time, 399ms);
    }
  }
}

TEST_F(LinkEmulatorTest, SendsAPacketToAnotherMachineWithoutWaitingForTheLinksDelay) {
  link_.delay_ms = 2 * kReceiveTimeoutMs;
  start_emulator(1);
  send_between(0, 2);
  EXPECT_THAT(receive_numbers(2, 1), ElementsAre(0));
}

// At 0.8 Mbps a datagram of 972 bytes takes 10 ms, so a queue of 205 ms holds 20.
class BottleneckTest : public LinkEmulatorTest, public testing::WithParamInterface<int> {};

TEST_P(BottleneckTest, PacesAtItsRateAndDropsBeyondItsQueue) {
  scenario_.queue_ms = 205;
  scenario_.warmup_s = 1000;
  *std::array{&scenario_.sites[0].uplink_mbps, &link_.mbps, &scenario_.sites[1].downlink_mbps}[GetParam()] = 0.8;
  start_emulator();
  const Time send_time = clock_.read_precise_time();
  send_between(0, 2, 40, 972);
  const std::vector<Datagram> datagrams = receive_datagrams(sockets_[2], 20);
  ASSERT_EQ(datagrams.size(), 20);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(datagrams[index].get_number(), index);
    EXPECT_GE(datagrams[index].time - send_time, 39ms + index * 10ms);
  }
  const EmulatorReport report = emulator_->stop();
  const std::array drop_counts{report.sites[0].uplink.dropped_packet_count, report.sites[0].link_queue_drop_count,
                               report.sites[1].downlink.dropped_packet_count};
  EXPECT_EQ(drop_counts[GetParam()], 20);
}

INSTANTIATE_TEST_SUITE_P(UplinkLinkAndDownlink, BottleneckTest, testing::Values(0, 1, 2));

TEST_F(LinkEmulatorTest, LosesAndDuplicatesTheSamePacketsAsTheModel) {
  link_.loss_percent = 10;
  link_.duplicate_percent = 5;
  network_model::NetworkModel model(scenario_);
  std::vector<int> expected_numbers;
  for (int number = 0; number < 600; ++number) {
    expected_numbers.insert(expected_numbers.end(),
                            model.send_packet(0s, {.source_index = 0, .destination_index = 1}, 20).copy_count, number);
  }
  EXPECT_NEAR(expected_numbers.size(), 600 * 0.9 * 1.05, 30);
  start_emulator();
  for (int train = 0; train < 10; ++train) send_between(0, 2, 60, 20);
  EXPECT_THAT(receive_numbers(2, expected_numbers.size()), ElementsAreArray(expected_numbers));
}

TEST_F(LinkEmulatorTest, CorruptsOneBit) {
  link_.corrupt_percent = 100;
  start_emulator();
  send_between(0, 2);
  const ByteVector bytes = receive_datagrams(sockets_[2], 1).at(0).bytes;
  EXPECT_EQ(std::transform_reduce(bytes.begin(), bytes.end(), 0, std::plus{}, std::popcount<uint8_t>), 1);
}

TEST_F(LinkEmulatorTest, DropsDatagramsAboveTheMtu) {
  link_.mtu = 1280;
  start_emulator();
  send_between(0, 2, 1, 1253);
  send_between(0, 2, 1, 1252);
  EXPECT_THAT(receive_numbers(2, 1), ElementsAre(1));
}

TEST_F(LinkEmulatorTest, DropsAcrossPartitionsAndFromUnknownSources) {
  scenario_.events.push_back({0, 1000, scenario::Partition{.sides = {{{0}, {1}}}}});
  scenario_.events.push_back({0, 1000, scenario::PartitionGateways{1}});
  start_emulator();
  send_between(0, 2);
  send_between(3, 2);
  send_train(placement_->bind_emulator_socket(), plan_->get_public_address(2));
  send_between(4, 2);
  EXPECT_THAT(receive_numbers(2, 1), ElementsAre(3));
}

TEST_F(LinkEmulatorTest, NatAdmitsOnlyRepliesToItsCurrentPort) {
  scenario_.sites[1].is_behind_nat = true;
  scenario_.events.push_back({0, {}, scenario::RebindNat{1}});
  start_emulator();
  send_between(2, 0);
  const SocketAddress mapped_address = receive_datagrams(sockets_[0], 1).at(0).source;
  EXPECT_NE(mapped_address, plan_->get_public_address(2));
  send_between(0, 2);
  send_train(sockets_[1], mapped_address);
  send_train(sockets_[0], mapped_address);
  EXPECT_THAT(receive_numbers(2, 1), ElementsAre(3));
}

TEST_F(LinkEmulatorTest, ShapesBothDirectionsOfALastHop) {
  scenario::add_viewer(scenario_, 0, {"b/0"}).last_hop = {.mbps = 10, .delay_ms = 50};
  start_emulator();
  const EmulatorSocket viewer = placement_->bind_emulator_socket();
  const SocketAddress gateway_address = plan_->get_last_hop_addresses(0).at(1);
  const Time send_time = clock_.read_precise_time();
  send_train(viewer, gateway_address);
  send_train(sockets_[1], receive_datagrams(sockets_[1], 1).at(0).source);
  const Datagram reply = receive_datagrams(viewer, 1).at(0);
  EXPECT_EQ(reply.source, gateway_address);
  EXPECT_GE(reply.time - send_time, 99ms);
}

TEST_F(LinkEmulatorTest, ReportsThatItFellBehind) {
  start_emulator();
  emulator_->stop();
  // Nothing reads the sockets now, so they overflow.
  for (int train = 0; train < 1000; ++train) send_between(0, 2, 60, 1000);
  EXPECT_TRUE(LinkEmulator(scenario_, *plan_, clock_, 1).stop().has_fallen_behind());
}

}  // namespace
}  // namespace viewcast::emulator
