// The signals of a process that lacks CPU time.
#include <gtest/gtest.h>

#include "core/session/session_network.h"
#include "core/session/session_packets.h"

namespace viewcast {
namespace {

class SessionOverloadTest : public testing::Test {
 protected:
  SessionNetwork network_;
  SessionNetwork::Node& gateway_ = network_.add_node(1, make_gateway_identity("nyc"));
  SessionNetwork::Node& viewer_ = network_.add_node(2, {.role = Role::kViewer, .site_name = "nyc"});
  SessionNetwork::Node& camera_ = network_.add_node(3, {.role = Role::kCamera, .site_name = "nyc"});
};

TEST_F(SessionOverloadTest, ADeferredViewerIsToldAndConnectsOnceThereIsRoom) {
  gateway_.accepts_viewers = false;
  viewer_.dial_node(gateway_);
  camera_.dial_node(gateway_);
  for (int count = 0; count < 50; ++count) {
    network_.run_for(100ms);
    ASSERT_EQ(viewer_.table.get_dial_status(gateway_.address), DialStatus::kOverloaded);
  }
  EXPECT_EQ(camera_.events, "+");
  gateway_.accepts_viewers = true;
  network_.run_for(1s);
  EXPECT_EQ(viewer_.events, "+");
}

TEST_F(SessionOverloadTest, TheHintOfAStoppedGatewayExpires) {
  gateway_.accepts_viewers = false;
  viewer_.dial_node(gateway_);
  network_.run_for(1s);
  gateway_.is_running = false;
  network_.run_for(2s);
  EXPECT_EQ(viewer_.table.get_dial_status(gateway_.address), DialStatus::kNoResponse);
}

TEST_F(SessionOverloadTest, OnlyTheLivenessNoticeOfTheSameSessionCounts) {
  camera_.dial_node(gateway_);
  network_.run_for(100ms);
  const PeerId peer = camera_.get_first_peer();
  const LivenessNotice notice = gateway_.table.make_liveness_notice(gateway_.get_first_peer());
  const auto deliver_datagram = [&](const ByteVector& bytes) {
    network_.inject_datagram({gateway_.address, notice.destination, bytes});
    network_.run_for(20ms);
    return camera_.table.get_liveness_time(peer);
  };
  Signal forged = decode_signal(notice.datagram).value();
  forged.sealed_message.back() ^= 1;
  EXPECT_EQ(deliver_datagram(encode_signal(forged)), kDistantPast);
  for (int count = 0; count < 2; ++count) {
    const TimePoint time = deliver_datagram(notice.datagram);
    EXPECT_EQ(time, network_.now - 10ms);
    EXPECT_EQ(deliver_datagram(encode_signal(forged)), time);
  }
}

}  // namespace
}  // namespace viewcast
