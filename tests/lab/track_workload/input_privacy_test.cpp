#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"
#include "core/privacy/air_switch.h"
#include "sdk/client/air_follower.h"

namespace viewcast::gateway_test {
namespace {

// The follower gets the gateway's reports only through deliver_report, so it is stale in between.
class InputPrivacyTest : public testing::Test {
 protected:
  InputPrivacyTest() {
    network_.run_for(3s);
    air_.add_gateway(peer_.get_time(), peer_.gateway, 1);
    deliver_report();
  }

  void deliver_report() {
    network_.run_for(100ms);
    air_.receive_report(peer_.get_time(), peer_.gateway, peer_.messages.at(Topic::kAirReport));
  }

  void apply_command(bool is_off_air, std::optional<uint16_t> camera_index = std::nullopt) {
    node_.gateway.get_air_switch().apply_command(node_.get_time(), is_off_air, camera_index);
    network_.run_for(1s);
  }

  InputPrivacy poll_privacy(TimePoint input_time, std::optional<uint16_t> camera_index = std::nullopt) {
    return air_.poll_input_privacy(peer_.get_time(), input_time, camera_index);
  }

  GatewayNetwork network_;
  GatewayNode& node_ = network_.start_gateway(0, make_config(0));
  ScriptedPeer& peer_ = network_.connect_peer(node_, {Role::kTrack, "site0", 0, "cues"});
  AirFollower air_{peer_.transport, peer_.security->get_identity()};
};

TEST_F(InputPrivacyTest, AnInputFromAMissedOffPeriodIsNeverPublic) {
  apply_command(/*is_off_air=*/true);
  const TimePoint private_time = peer_.get_time();
  network_.run_for(1s);
  apply_command(/*is_off_air=*/false);
  const TimePoint public_time = peer_.get_time();
  EXPECT_FALSE(air_.is_private(private_time));
  EXPECT_EQ(poll_privacy(private_time), InputPrivacy::kUndecided);
  deliver_report();
  EXPECT_EQ(poll_privacy(private_time), InputPrivacy::kPrivate);
  EXPECT_EQ(poll_privacy(public_time), InputPrivacy::kPublic);
}

TEST_F(InputPrivacyTest, AReportFromBeforeTheQueryDecidesNothing) {
  const TimePoint input_time = peer_.get_time();
  const ByteVector old_report = peer_.messages.at(Topic::kAirReport);
  EXPECT_EQ(poll_privacy(input_time), InputPrivacy::kUndecided);
  air_.receive_report(peer_.get_time(), peer_.gateway, old_report);
  EXPECT_EQ(poll_privacy(input_time), InputPrivacy::kUndecided);
  deliver_report();
  EXPECT_EQ(poll_privacy(input_time), InputPrivacy::kPublic);
  EXPECT_EQ(poll_privacy(peer_.get_time()), InputPrivacy::kUndecided);
}

TEST_F(InputPrivacyTest, OnlyTheFramesOfTheHiddenCameraArePrivate) {
  apply_command(/*is_off_air=*/true, /*camera_index=*/1);
  const TimePoint input_time = peer_.get_time();
  EXPECT_EQ(poll_privacy(input_time, 1), InputPrivacy::kUndecided);
  deliver_report();
  EXPECT_EQ(poll_privacy(input_time, 1), InputPrivacy::kPrivate);
  EXPECT_EQ(poll_privacy(input_time, 0), InputPrivacy::kPublic);
}

}  // namespace
}  // namespace viewcast::gateway_test
