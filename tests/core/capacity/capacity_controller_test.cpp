#include "core/capacity/capacity_controller.h"

#include <gtest/gtest.h>

#include "core/capacity/test_network.h"

namespace viewcast::testing {
namespace {

constexpr TimePoint kNow{1000s};
constexpr CapacityConfig kConfig{.uplink_capacity = BitRate::from_mbps(200),
                                 .downlink_capacity = BitRate::from_mbps(400)};

// Sends all that is allowed at `now`, and returns its size.
size_t send_allowance(CapacityController& controller, TimePoint now, PathId path, uint64_t& packet_number) {
  size_t byte_count = 0;
  for (; controller.get_send_allowance(now, path) > 0; byte_count += kTypicalPacketSize) {
    controller.record_sent_packet(now, path, packet_number++, kTypicalPacketSize, PacketKind::kFrame);
  }
  return byte_count;
}

TEST(CapacityControllerTest, APathIsReadyAfterOneRoundTrip) {
  TestNetwork network(make_mesh(2, 400, {.mbps = 100, .delay_ms = 50}));
  network.run_until(-1.91);
  EXPECT_FALSE(network.get_controller(0).is_path_ready(network.get_path(0, 1)));
  network.run_until(-1.895);
  ASSERT_TRUE(network.get_controller(0).is_path_ready(network.get_path(0, 1)));
  const TimePoint time = network.get_controller(0).to_local_time(network.get_path(0, 1), network.get_local_time(1));
  EXPECT_LT(std::chrono::abs(time - network.get_local_time(0)), 200us);
  EXPECT_NEAR(to_milliseconds(network.get_estimate(0, 1).one_way_delay), 50, 0.3);
}

// A path of `local` to a peer with the same clock.
class Session {
 public:
  Session(CapacityController& local, TimePoint& now, PathKind kind)
      : now_(&now),
        local_(&local),
        local_path_(local.add_path(now, PeerId{1}, kind)),
        peer_path_(peer_.add_path(now, PeerId{1}, kind)) {
    local.set_peer_site(local_path_, make_site_id("lon"));
  }

  void exchange_blocks(Duration outbound_delay, Duration inbound_delay) {
    send_block(*local_, local_path_, peer_, peer_path_, outbound_delay);
    send_block(peer_, peer_path_, *local_, local_path_, inbound_delay);
    ++packet_number_;
  }
  [[nodiscard]] bool is_ready() const { return local_->is_path_ready(local_path_); }
  [[nodiscard]] Duration get_error() const {
    return std::chrono::abs(local_->to_local_time(local_path_, *now_) - *now_);
  }

 private:
  void send_block(CapacityController& sender, PathId sender_path, CapacityController& receiver, PathId receiver_path,
                  Duration delay) {
    ByteVector block(kMaxFeedbackSize);
    block.resize(sender.write_feedback(*now_, sender_path, block));
    sender.record_sent_packet(*now_, sender_path, packet_number_, 80, PacketKind::kControl);
    *now_ += delay;
    receiver.record_received_packet(*now_, receiver_path, packet_number_, 80, PacketKind::kControl);
    ASSERT_TRUE(receiver.read_feedback(*now_, receiver_path, block));
  }

  TimePoint* now_;
  CapacityController* local_;
  CapacityController peer_{kConfig};
  PathId local_path_;
  PathId peer_path_;
  uint64_t packet_number_ = 0;
};

TEST(CapacityControllerTest, ALocalPathIsNotReadyWithAnOffsetFromAStalledExchange) {
  CapacityController controller(kConfig);
  TimePoint now = kNow;
  Session session(controller, now, PathKind::kLocal);
  session.exchange_blocks(300ms, 100us);
  EXPECT_FALSE(session.is_ready());
  session.exchange_blocks(100us, 100us);
  ASSERT_TRUE(session.is_ready());
  EXPECT_LT(session.get_error(), 200us);
}

TEST(CapacityControllerTest, ASessionWithALongerRoundTripThanEarlierOnesIsReadyAtOnce) {
  CapacityController controller(kConfig);
  TimePoint now = kNow;
  Session old_session(controller, now, PathKind::kRemote);
  for (int index = 0; index < 100; ++index) old_session.exchange_blocks(25ms, 25ms);
  Session new_session(controller, now, PathKind::kRemote);
  new_session.exchange_blocks(25ms, 125ms);
  EXPECT_TRUE(new_session.is_ready());
}

TEST(CapacityControllerTest, TheAllowanceStartsExactlyAtTheNextSendTime) {
  CapacityController controller(kConfig);
  const PathId path = controller.add_path(kNow, PeerId{1}, PathKind::kRemote);
  controller.seed_path(kNow, path, {.capacity = BitRate::from_mbps(1000)});
  uint64_t packet_number = 0;
  size_t byte_count = 0;
  for (TimePoint now = kNow; now < kNow + 1s;) {
    byte_count += send_allowance(controller, now, path, packet_number);
    now = controller.get_next_send_time(now, path);
    ASSERT_EQ(controller.get_send_allowance(now - 1us, path), 0U);
    ASSERT_GT(controller.get_send_allowance(now, path), 0U);
  }
  EXPECT_NEAR(static_cast<double>(byte_count), 25e6, 0.3e6);
}

TEST(CapacityControllerTest, CapacitiesAreNetOfControlTraffic) {
  CapacityController controller(kConfig);
  const PathId path = controller.add_path(kNow, PeerId{1}, PathKind::kRemote);
  for (int index = 0; index < 20'000; ++index) {
    controller.record_sent_packet(kNow + (1ms * index), path, index, 1250, PacketKind::kControl);
    controller.record_received_packet(kNow + (1ms * index), path, index, 1250, PacketKind::kControl);
  }
  EXPECT_NEAR(controller.get_uplink_capacity().to_mbps(), 190, 1);
  EXPECT_NEAR(controller.get_downlink_capacity().to_mbps(), 390, 2);
}

TEST(CapacityControllerTest, AStandbyStartsFromTheSeeds) {
  CapacityController controller(kConfig);
  const PathId path = controller.add_path(kNow, PeerId{1}, PathKind::kRemote);
  controller.seed_path(kNow, path, {.capacity = BitRate::from_mbps(123), .loss_ratio = 0.01F});
  controller.seed_site(kNow, {.uplink_rate = BitRate::from_mbps(100), .downlink_rate = BitRate::from_mbps(300)});
  EXPECT_DOUBLE_EQ(controller.get_path_estimate(path).capacity.to_mbps(), 123);
  EXPECT_NEAR(controller.get_path_estimate(path).loss_ratio, 0.01, 1e-9);
  EXPECT_NEAR(controller.get_uplink_capacity().to_mbps(), 100, 0.01);
  EXPECT_NEAR(controller.get_downlink_capacity().to_mbps(), 300, 1e-4);
}

TEST(CapacityControllerTest, AStandbyReservesItsPredecessorsControlRate) {
  CapacityController controller(kConfig);
  controller.seed_site(kNow, {.uplink_rate = BitRate::from_mbps(200),
                              .uplink_control_rate = BitRate::from_mbps(10),
                              .downlink_rate = BitRate::from_mbps(400)});
  EXPECT_NEAR(controller.get_uplink_pacing_rate().to_mbps(), 200, 1e-4);
  EXPECT_NEAR(controller.get_uplink_capacity().to_mbps(), 190, 0.01);
}

TEST(CapacityControllerTest, ARemovedPathIsNeverPolled) {
  CapacityController controller(kConfig);
  const PathId removed_path = controller.add_path(kNow, PeerId{1}, PathKind::kRemote);
  controller.add_path(kNow, PeerId{2}, PathKind::kLocal);
  controller.remove_path(removed_path);
  EXPECT_EQ(controller.poll_due_feedback(kNow), PeerId{2});
  EXPECT_EQ(controller.poll_due_feedback(kNow), std::nullopt);
}

TEST(CapacityControllerTest, TheDelayOfALongTurnIsNoQueueInTheLastHop) {
  for (const bool is_own_delay : {false, true}) {
    CapacityController gateway(kConfig);
    CapacityController viewer({});
    const PathId viewer_path = gateway.add_path(kNow, PeerId{1}, PathKind::kLocal);
    const PathId gateway_path = viewer.add_path(kNow, PeerId{1}, PathKind::kLocal);
    uint64_t packet_number = 0;
    BitRate min_rate = BitRate::from_mbps(10'000);
    for (TimePoint now = kNow; now < kNow + 2s; now += 66ms) {
      const Duration delay = now < kNow + 1s ? 100us : 40ms;
      gateway.start_turn(now, 0us);
      for (int index = 0; index < 10; ++index, ++packet_number) {
        gateway.record_sent_packet(now, viewer_path, packet_number, kTypicalPacketSize, PacketKind::kFrame);
        viewer.record_received_packet(now + delay, gateway_path, packet_number, kTypicalPacketSize, PacketKind::kFrame);
      }
      gateway.start_turn(now + delay, is_own_delay ? delay : 0us);
      ByteVector block(kMaxFeedbackSize);
      block.resize(viewer.write_feedback(now + delay, gateway_path, block));
      ASSERT_TRUE(gateway.read_feedback(now + delay + 100us, viewer_path, block));
      min_rate = std::min(min_rate, gateway.get_pacing_rate(viewer_path));
    }
    EXPECT_EQ(min_rate > BitRate::from_mbps(1000), is_own_delay);
  }
}

TEST(CapacityControllerTest, TenCamerasTogetherFitTheDefaultSocketBuffer) {
  CapacityController gateway(kConfig);
  std::vector<PathId> paths;
  for (uint32_t index = 1; index <= 10; ++index) {
    paths.push_back(gateway.add_path(kNow, PeerId{index}, PathKind::kLocal));
    gateway.record_received_packet(kNow, paths.back(), 0, 1500, PacketKind::kFrame);
  }
  ByteVector block(kMaxFeedbackSize);
  block.resize(gateway.write_feedback(kNow, paths.front(), block));
  CapacityController camera({});
  const PathId path = camera.add_path(kNow, PeerId{1}, PathKind::kLocal);
  ASSERT_TRUE(camera.read_feedback(kNow, path, block));

  uint64_t packet_number = 0;
  size_t byte_count = 0;
  for (Duration elapsed{}; elapsed <= 12ms; elapsed += 100us) {
    byte_count += send_allowance(camera, kNow + elapsed, path, packet_number);
    if (elapsed == 500us) {
      EXPECT_LT(10 * byte_count, kConfig.receive_buffer_size);
    }
  }
  EXPECT_GT(byte_count, 137'500U);
}

}  // namespace
}  // namespace viewcast::testing
