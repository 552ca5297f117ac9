#include "capacity/capacity_controller.h"

#include <gtest/gtest.h>

#include "capacity/test_network.h"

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

TEST(CapacityControllerTest, ALocalPathIsNotReadyWithAnOffsetFromAStalledExchange) {
  CapacityController gateway(kConfig);
  CapacityController camera({});
  const PathId gateway_path = gateway.add_path(kNow, PeerId{1}, PathKind::kLocal);
  const PathId camera_path = camera.add_path(kNow, PeerId{1}, PathKind::kLocal);
  TimePoint now = kNow;
  const auto send_block = [&](CapacityController& sender, PathId sender_path, CapacityController& receiver,
                              PathId receiver_path, uint64_t packet_number, Duration delay) {
    ByteVector block(kMaxFeedbackSize);
    block.resize(sender.write_feedback(now, sender_path, block));
    sender.record_sent_packet(now, sender_path, packet_number, 80, PacketKind::kControl);
    now += delay;
    receiver.record_received_packet(now, receiver_path, packet_number, 80, PacketKind::kControl);
    ASSERT_TRUE(receiver.read_feedback(now, receiver_path, block));
  };
  send_block(gateway, gateway_path, camera, camera_path, 0, 300ms);
  send_block(camera, camera_path, gateway, gateway_path, 0, 100us);
  EXPECT_FALSE(gateway.is_path_ready(gateway_path));
  send_block(gateway, gateway_path, camera, camera_path, 1, 100us);
  send_block(camera, camera_path, gateway, gateway_path, 1, 100us);
  ASSERT_TRUE(gateway.is_path_ready(gateway_path));
  EXPECT_LT(std::chrono::abs(gateway.to_local_time(gateway_path, now) - now), 200us);
}

TEST(CapacityControllerTest, TheAllowanceStartsExactlyAtTheNextSendTime) {
  CapacityController controller(kConfig);
  const PathId path = controller.add_path(kNow, PeerId{1}, PathKind::kRemote);
  controller.seed_path(kNow, path, BitRate::from_mbps(1000), 0);
  uint64_t packet_number = 0;
  size_t byte_count = 0;
  int train_count = 0;
  for (TimePoint now = kNow; now < kNow + 1s; ++train_count) {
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
  controller.seed_path(kNow, path, BitRate::from_mbps(123), 0.01);
  controller.seed_site_capacity(kNow, BitRate::from_mbps(100), BitRate::from_mbps(300));
  EXPECT_DOUBLE_EQ(controller.get_path_estimate(path).capacity.to_mbps(), 123);
  EXPECT_NEAR(controller.get_path_estimate(path).loss_ratio, 0.01, 1e-9);
  EXPECT_NEAR(controller.get_uplink_capacity().to_mbps(), 100, 0.01);
  EXPECT_DOUBLE_EQ(controller.get_downlink_capacity().to_mbps(), 300);
}

TEST(CapacityControllerTest, ARemovedPathIsNeverPolled) {
  CapacityController controller(kConfig);
  const PathId removed_path = controller.add_path(kNow, PeerId{1}, PathKind::kRemote);
  controller.add_path(kNow, PeerId{2}, PathKind::kLocal);
  controller.remove_path(removed_path);
  EXPECT_EQ(controller.poll_due_feedback(kNow), PeerId{2});
  EXPECT_EQ(controller.poll_due_feedback(kNow), std::nullopt);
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
