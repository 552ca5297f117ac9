// Data that arrives before the air state under which it was marked, or before its viewer's location is known.
#include <gmock/gmock.h>

#include "core/privacy/air_studio.h"
#include "core/wire/data_repair_messages.h"

namespace viewcast::gateway_test {
namespace {

class StaleCameraTest : public AirStudioTest {
 protected:
  // Camera 0 sends frames to the gateways throughout, but receives nothing during `give_commands` and 10 more frames.
  // Returns how many of these frames have left the site.
  size_t publish_without_air_reports(const std::function<void()>& give_commands) {
    confirm_command(0, /*is_off_air=*/false);
    publish_after_settling();
    cameras_[0]->sends_keyframes = false;
    const auto is_reachable = network_.is_reachable;
    network_.is_reachable = [&](const SocketAddress& source, const SocketAddress& destination) {
      return destination != get_camera_address(0) && is_reachable(source, destination);
    };
    give_commands();
    const size_t frame_count = publish_frames(10)[0];
    network_.is_reachable = is_reachable;
    return frame_count;
  }
};

TEST_P(StaleCameraTest, FramesOfACameraThatMissedAnOffAndItsOnStayInsideUntilItsNextKeyFrame) {
  const auto give_commands = [this] {
    run_command(0, /*is_off_air=*/true);
    cameras_[0]->publish_frame();
    run_command(0, /*is_off_air=*/false);
  };
  EXPECT_EQ(publish_without_air_reports(give_commands), 0);
  EXPECT_EQ(publish_frames()[0], 0);
  cameras_[0]->sends_keyframes = cameras_[0]->publisher.take_keyframe_request(0);
  publish_frames(1);
  cameras_[0]->sends_keyframes = false;
  EXPECT_EQ(publish_frames()[0], kFrameCount);
}

TEST_P(StaleCameraTest, ACameraThatMissedOnlyAnotherCamerasCommandsLosesNoFrame) {
  const auto give_commands = [this] {
    run_command(0, /*is_off_air=*/true, /*camera_index=*/1);
    run_command(0, /*is_off_air=*/false, /*camera_index=*/1);
  };
  EXPECT_EQ(publish_without_air_reports(give_commands), 10);
  EXPECT_EQ(publish_frames()[0], kFrameCount);
}

INSTANTIATE_TEST_SUITE_P(StartsOffAir, StaleCameraTest, testing::Bool());

// The publisher never learns of an air command.
class RepairAccessTest : public testing::Test {
 protected:
  RepairAccessTest() {
    network_.site_delay = 2ms;
    publisher_.send_state(Topic::kDataPublication, DataPublication{descriptor_});
    network_.run_for(2s);
  }

  ScriptedPeer& connect_subscriber(const SocketAddress& host, const ViewerLimits& limits = {}) {
    ScriptedPeer& subscriber = network_.connect_peer(node_, {Role::kViewer, "site0", 0, "recorder", limits}, host);
    network_.run_for(1s);
    return subscriber;
  }

  void apply_command(bool is_off_air) {
    node_.gateway.get_air_switch().apply_command(node_.get_time(), is_off_air, std::nullopt);
    network_.run_for(100ms);
  }

  [[nodiscard]] DataPacket make_packet() const {
    return {.track = descriptor_.get_id(), .packet_number = 1, .sequence = 1, .capture_time = publisher_.get_time()};
  }

  void request_repair(ScriptedPeer& subscriber) {
    const DataRepairRequest request{.track = descriptor_.get_id(), .messages = {{.sequence = 1}}};
    subscriber.transport.send_event(subscriber.get_time(), subscriber.gateway, Topic::kDataRepairRequest,
                                    encode_message(request));
    network_.run_for(5ms);
  }

  // Caches a message that has no mark, and was captured before an `off` and its `on`.
  void cache_unmarked_message() {
    publisher_.transport.send_event(publisher_.get_time(), publisher_.gateway, Topic::kDataPacket,
                                    encode_message(make_packet()));
    network_.run_for(100ms);
    apply_command(/*is_off_air=*/true);
    apply_command(/*is_off_air=*/false);
  }

  static constexpr SocketAddress kPrivateHost = SocketAddress::from_ipv4(0xC0A80105, 0);
  DataTrackDescriptor descriptor_{"site0", "cues", "", 64'000, 10};
  GatewayNetwork network_;
  GatewayNode& node_ = network_.start_gateway(0, make_config(0));
  ScriptedPeer& publisher_ = network_.connect_peer(node_, {Role::kTrack, "site0", 0, "cues"});
};

TEST_F(RepairAccessTest, ARepairGetsTheMarkThatItsPublisherOmitted) {
  ScriptedPeer& subscriber = connect_subscriber(node_.address);
  apply_command(/*is_off_air=*/true);
  const DataPacket packet = make_packet();
  request_repair(subscriber);
  const DataRepair repair{publisher_.find_message<DataRepairRequest>(Topic::kDataRepairRequest).value().return_path,
                          packet};
  publisher_.transport.send_event(publisher_.get_time(), publisher_.gateway, Topic::kDataRepair,
                                  encode_message(repair));
  network_.run_for(100ms);
  EXPECT_TRUE(subscriber.find_message<DataPacket>(Topic::kDataPacket).value().is_private);
}

TEST_F(RepairAccessTest, ASubscriberWhoseEvidenceExpiredInACutGetsTheMessageAndNoGap) {
  cache_unmarked_message();
  ScriptedPeer& subscriber = connect_subscriber(kPrivateHost);
  network_.run_for(2500ms);
  network_.site_delay = 1h;
  network_.run_for(8s);
  network_.site_delay = 2ms;
  for (int count = 0; count < 200 && subscriber.data_packets.empty(); ++count) request_repair(subscriber);
  EXPECT_EQ(subscriber.data_packets.size(), 1);
  EXPECT_EQ(subscriber.message_counts[Topic::kDataRepair], 0);
}

TEST_F(RepairAccessTest, AnOutsideSubscriberGetsAWithheldGap) {
  cache_unmarked_message();
  ScriptedPeer& guest = connect_subscriber(kPrivateHost, {.site_names = {"site0"}});
  request_repair(guest);
  network_.run_for(100ms);
  EXPECT_EQ(guest.find_message<DataRepair>(Topic::kDataRepair).value().gap.value().reason, DataGapReason::kWithheld);
  EXPECT_THAT(guest.data_packets, testing::IsEmpty());
}

}  // namespace
}  // namespace viewcast::gateway_test
