// A studio with two gateways and two cameras, whose frames reach a viewer of site 2 through site 1. Its
// gateways have disks.
#include "core/privacy/air_switch.h"

#include <gmock/gmock.h>

#include <ranges>

#include "core/base/random.h"
#include "core/gateway/gateway_network.h"
#include "core/wire/camera_messages.h"

namespace viewcast::gateway_test {
namespace {

using testing::ElementsAre;

// The parameter is site.starts_off_air.
class AirSwitchTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr size_t kFrameCount = 30;
  static constexpr Duration kDiskStep = 10ms;
  static constexpr Duration kSiblingTimeout = 10ms + kDiskStep;
  static constexpr Duration kRemoteSiteTimeout = 200ms;
  using Counts = std::array<size_t, 2>;

  AirSwitchTest() {
    network_.is_reachable = [this](const SocketAddress& source, const SocketAddress& destination) {
      if (source.ip == destination.ip) return !is_partitioned_ || std::max(source.port, destination.port) > 2;
      if (is_isolated_ && (source.ip == make_address(0, 0).ip || destination.ip == make_address(0, 0).ip)) return false;
      if (is_inbound_path_cut_ && destination == make_address(0, 0)) return false;
      return source.ip == make_address(1, 0).ip || destination.ip == make_address(1, 0).ip;
    };
    restart_relay();
    GatewayConfig config = make_config(2);
    config.peers = {{make_site_name(1), {make_address(1, 0)}}};
    remote_viewer_ = &connect_viewer(network_.start_gateway(2, config), 2);
    for (const uint16_t index : {0, 1}) restart_gateway(index);
    network_.run_for(3s);
  }

  // With an empty disk.
  void restart_relay() {
    relay_ = &network_.start_gateway(1, make_config(1));
    relay_->gateway.set_frame_observer(
        [this](TimePoint /*now*/, const FrameInfo& info) { ++relayed_counts_.at(info.track.camera_index); });
  }

  AirSwitch& restart_remote_site(const ByteVector& disk) {
    GatewayConfig config = make_config(2);
    config.peers = {{make_site_name(1), {make_address(1, 0)}}};
    GatewayNode& node = network_.start_gateway(2, config);
    if (!disk.empty()) node.gateway.get_air_switch().restore_bytes(node.get_time(), disk);
    run_for(3s);
    return node.gateway.get_air_switch();
  }

  void evict_ended_issuers() {
    for (size_t count = 0; count <= AirLedger::kMaxEndedIssuerCount; ++count) {
      restart_gateway(1);
      run_for(1s);
      ASSERT_TRUE(run_command(1, true));
      ASSERT_TRUE(run_command(1, false));
    }
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kDiskStep) {
      network_.run_for(std::min(kDiskStep, duration - elapsed));
      for (const size_t index : {0, 1}) {
        GatewayNode& node = *gateways_.at(index);
        const auto bytes = node.gateway.get_air_switch().take_unsaved_bytes();
        if (bytes && index != failed_disk_index_)
          node.gateway.get_air_switch().mark_stored(node.get_time(), disks_.at(index) = *bytes);
      }
    }
    check_sent_frame_bytes();
  }

  // The relay discards off-air frames before relayed_counts_ counts them, so this checks the studio's own counters.
  void check_sent_frame_bytes() {
    const uint64_t previous_byte_count = std::exchange(checked_byte_count_, count_sent_frame_bytes());
    if (is_off_air_at_both_gateways_[0] && is_off_air_at_both_gateways_[1]) {
      EXPECT_EQ(checked_byte_count_, previous_byte_count) << "sent off the air at frame_number " << frame_number_;
    }
  }

  ScriptedPeer& connect_viewer(const Node& gateway, size_t site_index) {
    ScriptedPeer& viewer = network_.connect_peer(gateway, {Role::kViewer, make_site_name(site_index), 0, "wall"});
    viewer.send_state(Topic::kViewRequest,
                      ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0), make_stream(0, 1)}});
    return viewer;
  }

  // The cameras publish to both gateways, whatever their roles.
  void restart_gateway(uint16_t index) {
    GatewayConfig config = make_config(0, index, 2);
    config.peers = {{make_site_name(1), {make_address(1, 0)}}};
    config.starts_off_air = GetParam();
    gateways_.at(index) = &network_.start_gateway(0, config);
    checked_byte_count_ = count_sent_frame_bytes();  // The new gateway's counters start at 0.
    if (!disks_.at(index).empty()) {
      gateways_.at(index)->gateway.get_air_switch().restore_bytes(gateways_.at(index)->get_time(), disks_.at(index));
    }
    for (const uint16_t camera_index : {0, 1}) {
      ScriptedPeer*& camera = cameras_.at((2 * index) + camera_index);
      if (camera != nullptr) network_.kill_node(*camera);
      camera = &network_.connect_peer(*gateways_.at(index), {Role::kCamera, make_site_name(0), camera_index});
    }
  }

  // Returns whether the command is confirmed. After kSiblingTimeout, only confirmation by remote sites counts.
  bool run_command(size_t gateway_index, bool is_off_air, std::optional<uint16_t> camera_index = {},
                   Duration timeout = kSiblingTimeout) {
    const auto camera_flags = std::span<bool>(is_off_air_at_both_gateways_) |
                              std::views::drop(camera_index.value_or(0)) | std::views::take(camera_index ? 1 : 2);
    if (!is_off_air) std::ranges::fill(camera_flags, false);
    GatewayNode& node = *gateways_.at(gateway_index);
    AirSwitch& air_switch = node.gateway.get_air_switch();
    const AirReceipt receipt = air_switch.apply_command(node.get_time(), is_off_air, camera_index);
    confirmation_ = {};
    Duration elapsed{};
    for (; elapsed < timeout && !confirmation_.is_complete(); elapsed += kDiskStep) {
      run_for(kDiskStep);
      confirmation_ = air_switch.get_confirmation(receipt);
    }
    if (!confirmation_.is_complete()) return false;
    if (is_off_air && confirmation_.unconfirmed_gateways.empty()) std::ranges::fill(camera_flags, true);
    return elapsed <= kSiblingTimeout ||
           (confirmation_.unconfirmed_sites.empty() && confirmation_.confirmed_site_count > 0);
  }

  // The other site takes the command, which does not make it confirmed.
  void run_off_without_sibling(size_t gateway_index) {
    run_command(gateway_index, true, {}, kRemoteSiteTimeout);
    EXPECT_FALSE(confirmation_.is_complete());
    EXPECT_THAT(confirmation_.unconfirmed_gateways, ElementsAre(1 - gateway_index));
    EXPECT_EQ(confirmation_.confirmed_site_count, 1);
  }

  // Returns how many frames of each camera the relay has accepted since the previous call.
  Counts publish_frames(size_t frame_count = kFrameCount) {
    remote_viewer_->frame_counts.clear();
    for (size_t count = 0; count < frame_count; ++count, ++frame_number_) {
      for (uint16_t index = 0; index < 4; ++index) {
        cameras_.at(index)->next_frame_number = frame_number_;
        cameras_.at(index)->publish_frame(make_stream(0, index % 2));
      }
      run_for(67ms);
    }
    return std::exchange(relayed_counts_, {});
  }

  Counts publish_after_settling() {
    publish_frames(3 * kFrameCount);
    return publish_frames();
  }

  // Whether or not the relay discards them.
  [[nodiscard]] uint64_t count_sent_bytes(TrafficKind kind) const {
    uint64_t byte_count = 0;
    for (const GatewayNode* node : gateways_) {
      if (node == nullptr) continue;
      byte_count += node->gateway.get_transport_statistics().uplink_bytes.at(static_cast<size_t>(kind));
    }
    return byte_count;
  }

  [[nodiscard]] uint64_t count_sent_frame_bytes() const {
    return count_sent_bytes(TrafficKind::kPayload) + count_sent_bytes(TrafficKind::kRepair);
  }

  bool may_frame_leave(size_t gateway_index, uint16_t camera_index, Duration age) {
    GatewayNode& node = *gateways_.at(gateway_index);
    return node.gateway.get_air_switch().may_leave_site(PeerId::kNone, camera_index, node.get_time() - age);
  }

  [[nodiscard]] StreamStatus get_remote_status(size_t camera_index) const {
    return remote_viewer_->find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(camera_index);
  }

  GatewayNetwork network_;
  std::array<GatewayNode*, 2> gateways_{};
  std::array<ScriptedPeer*, 4> cameras_{};
  ScriptedPeer* remote_viewer_ = nullptr;
  Counts relayed_counts_{};
  uint32_t frame_number_ = 0;
  GatewayNode* relay_ = nullptr;
  std::array<ByteVector, 2> disks_;
  std::optional<size_t> failed_disk_index_;
  AirConfirmation confirmation_;  // Of the last command.
  // By camera index: both gateways have confirmed an `off` or started off the air, and no `on` has followed.
  std::array<bool, 2> is_off_air_at_both_gateways_{GetParam(), GetParam()};
  uint64_t checked_byte_count_ = 0;
  bool is_isolated_ = false;
  bool is_inbound_path_cut_ = false;  // No packet of another site reaches gateway 0.
  bool is_partitioned_ = false;
};

TEST_P(AirSwitchTest, LocalViewingGoesOnAndRemoteViewersAreToldWhy) {
  ScriptedPeer& local_viewer = connect_viewer(*gateways_[0], 0);
  ASSERT_TRUE(run_command(0, false));
  EXPECT_THAT(publish_after_settling(), ElementsAre(kFrameCount, kFrameCount));
  ASSERT_TRUE(run_command(1, true));
  local_viewer.frame_counts.clear();
  EXPECT_THAT(publish_frames(), ElementsAre(0, 0));
  EXPECT_EQ(local_viewer.frame_counts[make_stream(0, 0)], kFrameCount);
  EXPECT_EQ(get_remote_status(0).state, StreamState::kOffline);
  EXPECT_EQ(get_remote_status(0).detail, RefusalDetail::make_off_air(make_stream(0, 0).site));
}

TEST_P(AirSwitchTest, TheNewerOfASiteCommandAndACameraCommandHolds) {
  ASSERT_TRUE(GetParam() || run_command(0, true));
  ASSERT_TRUE(run_command(0, false, 1));
  EXPECT_THAT(publish_after_settling(), ElementsAre(0, kFrameCount));
  ASSERT_TRUE(run_command(1, false));
  ASSERT_TRUE(run_command(0, true, 1));
  EXPECT_THAT(publish_after_settling(), ElementsAre(kFrameCount, 0));
  EXPECT_EQ(get_remote_status(0).state, StreamState::kFlowing);
  EXPECT_EQ(get_remote_status(1).detail.cause, RefusalCause::kOffAir);
  ASSERT_TRUE(run_command(0, false));
  publish_frames();
  publish_frames();
  EXPECT_EQ(remote_viewer_->frame_counts[make_stream(0, 1)], kFrameCount);
}

TEST_P(AirSwitchTest, ASiteBehindARelayDoesNotBringBackAnEndedOff) {
  ASSERT_TRUE(run_command(0, true));
  AirSwitch& remote_switch = restart_remote_site({});
  ByteVector disk = remote_switch.take_unsaved_bytes().value();
  const ByteVector old_disk = disk;
  ASSERT_TRUE(run_command(0, false));
  run_for(1s);
  disk = remote_switch.take_unsaved_bytes().value_or(disk);
  // A site that was stopped during the `on` also learns of it.
  EXPECT_EQ(restart_remote_site(old_disk).take_unsaved_bytes(), disk);
  evict_ended_issuers();
  restart_remote_site(disk);
  EXPECT_FALSE(gateways_[0]->get_status().is_off_air);
}

// A known issue: expect that the site stays on the air once it is fixed.
TEST_P(AirSwitchTest, ExpectedFailureALongStoppedSiteBringsBackAnEndedOff) {
  ASSERT_TRUE(run_command(0, true));
  const ByteVector disk = restart_remote_site({}).take_unsaved_bytes().value();
  network_.kill_node(network_.start_gateway(2, make_config(2)));
  ASSERT_TRUE(run_command(0, false));
  restart_gateway(0);
  run_for(3s);
  evict_ended_issuers();
  ASSERT_FALSE(gateways_[0]->get_status().is_off_air);
  restart_remote_site(disk);
  EXPECT_TRUE(gateways_[0]->get_status().is_off_air);
}

TEST_P(AirSwitchTest, CachedFramesStayInTheSiteWhenItReturnsToTheAir) {
  ASSERT_TRUE(run_command(0, false));
  publish_after_settling();
  ASSERT_TRUE(run_command(0, true));
  publish_frames(2);
  ASSERT_TRUE(run_command(0, false));
  is_partitioned_ = true;  // The standby takes over, and resends its cache.
  run_for(500ms);
  ASSERT_TRUE(gateways_[1]->gateway.is_active());
  EXPECT_THAT(relayed_counts_, ElementsAre(0, 0));
}

TEST_P(AirSwitchTest, TheStateSurvivesARollingRestartAndWithoutStartsOffAirARestartOfBoth) {
  ASSERT_TRUE(GetParam() || run_command(0, true));
  ASSERT_TRUE(run_command(0, false, 0));
  for (const uint16_t index : {0, 1}) {
    restart_gateway(index);
    EXPECT_EQ(publish_frames(3 * kFrameCount)[1], 0);
    EXPECT_THAT(publish_frames(), ElementsAre(kFrameCount, 0));
  }
  is_partitioned_ = true;
  for (const uint16_t index : {0, 1}) restart_gateway(index);
  is_partitioned_ = false;
  const Counts counts = publish_frames(4 * kFrameCount);
  EXPECT_EQ(counts[0] == 0, GetParam());
  EXPECT_EQ(counts[1], 0);
  EXPECT_EQ(get_remote_status(0).detail.cause == RefusalCause::kOffAir, GetParam());
}

TEST_P(AirSwitchTest, AnOffNeedsTheDiskOfEveryGatewayOfTheSite) {
  failed_disk_index_ = 0;
  run_command(0, true, {}, kRemoteSiteTimeout);
  EXPECT_FALSE(confirmation_.is_complete());
  run_command(1, true, {}, kRemoteSiteTimeout);
  EXPECT_FALSE(confirmation_.is_complete());
  EXPECT_THAT(confirmation_.unconfirmed_gateways, ElementsAre(0));
  failed_disk_index_.reset();
  is_isolated_ = true;
  EXPECT_TRUE(run_command(0, true));
  is_isolated_ = false;
  is_partitioned_ = true;
  run_off_without_sibling(0);
}

TEST_P(AirSwitchTest, AnOnNeedsTheDiskAndEitherEverySiblingOrEveryConnectedSite) {
  const auto run_on_command = [this](size_t gateway_index) {
    run_command(gateway_index, true);
    run_command(gateway_index, false, {}, kRemoteSiteTimeout);
    return confirmation_.is_complete();
  };
  failed_disk_index_ = 0;
  EXPECT_FALSE(run_on_command(0));
  EXPECT_TRUE(run_on_command(1));
  EXPECT_THAT(confirmation_.unconfirmed_gateways, ElementsAre(0));
  failed_disk_index_.reset();
  is_isolated_ = true;
  EXPECT_TRUE(run_on_command(0));
  is_partitioned_ = true;
  EXPECT_FALSE(run_on_command(0));
  EXPECT_THAT(confirmation_.unconfirmed_gateways, ElementsAre(1));
  EXPECT_THAT(confirmation_.unconfirmed_sites, ElementsAre("site1"));
  run_for(11s);
  EXPECT_FALSE(run_on_command(0));
  EXPECT_THAT(confirmation_.unconfirmed_sites, ElementsAre());
}

TEST_P(AirSwitchTest, AnotherSiteConfirmsNoOnWhileItFollowsASiblingWithTheInitialOff) {
  is_partitioned_ = true;
  run_for(1s);
  EXPECT_EQ(run_command(0, false, {}, kAirConfirmationTimeout), !GetParam());
  EXPECT_TRUE(run_command(1, false, 0, kRemoteSiteTimeout));
  EXPECT_TRUE(run_command(0, false, 0, kRemoteSiteTimeout));
  EXPECT_EQ(run_command(0, false, 1, kAirConfirmationTimeout), !GetParam());
  EXPECT_TRUE(run_command(1, false, {}, kRemoteSiteTimeout));
  EXPECT_TRUE(run_command(0, false, {}, kRemoteSiteTimeout));
}

TEST_P(AirSwitchTest, AnUnreachableSiteConfirmsNoEndOfTheInitialOff) {
  is_partitioned_ = is_isolated_ = true;
  run_for(1s);
  EXPECT_EQ(run_command(0, false, {}, kAirConfirmationTimeout), !GetParam());
}

TEST_P(AirSwitchTest, AnotherSiteConfirmsAnOnAfterTheSiblingWithTheInitialOffHasStopped) {
  gateways_[0]->gateway.request_stop(gateways_[0]->get_time());
  run_for(2s);
  EXPECT_TRUE(run_command(1, false, {}, kRemoteSiteTimeout));
  EXPECT_THAT(confirmation_.unconfirmed_gateways, ElementsAre(0));
}

TEST_P(AirSwitchTest, OffLastsWhileOneDiskOrThePeerHasIt) {
  ASSERT_TRUE(run_command(0, false));
  const ByteVector old_disk = disks_[0];
  ASSERT_TRUE(run_command(0, true));
  run_for(100ms);
  for (const bool has_peer_forgotten : {false, true}) {
    disks_[0] = old_disk;
    has_peer_forgotten ? restart_relay() : disks_[1].clear();
    is_partitioned_ = true;
    for (const uint16_t index : {0, 1}) restart_gateway(index);
    is_partitioned_ = false;
    publish_frames(4 * kFrameCount);
    EXPECT_EQ(count_sent_frame_bytes(), 0);
  }
  ASSERT_TRUE(run_command(0, false));
  EXPECT_THAT(publish_after_settling(), ElementsAre(kFrameCount, kFrameCount));
}

TEST_P(AirSwitchTest, AnOnCannotEndAnOffThatItsGatewayHasNotSeen) {
  ASSERT_TRUE(run_command(0, true));
  is_partitioned_ = is_inbound_path_cut_ = true;
  run_off_without_sibling(1);
  for (int count = 0; count < 3; ++count) {
    run_command(0, false, {}, kRemoteSiteTimeout);
    EXPECT_FALSE(confirmation_.is_complete());
  }
  is_partitioned_ = is_inbound_path_cut_ = false;
  EXPECT_THAT(publish_frames(2 * kFrameCount), ElementsAre(0, 0));
  EXPECT_TRUE(gateways_[0]->gateway.get_air_switch().get_state().is_off_air(0));
}

TEST_P(AirSwitchTest, ASiteThatHasConfirmedDiscardsTheFramesOfAGatewayThatMissedTheCommand) {
  ASSERT_TRUE(run_command(0, false));
  publish_after_settling();
  is_partitioned_ = is_inbound_path_cut_ = true;
  run_off_without_sibling(1);
  const uint64_t byte_count = count_sent_bytes(TrafficKind::kPayload);
  EXPECT_THAT(publish_frames(3), ElementsAre(0, 0));
  EXPECT_GT(count_sent_bytes(TrafficKind::kPayload), byte_count);
}

TEST_P(AirSwitchTest, ACameraIsToldWhetherItIsOffTheAir) {
  ASSERT_TRUE(run_command(0, false));
  ASSERT_TRUE(run_command(0, true, 1));
  for (size_t index = 0; index < cameras_.size(); ++index) {
    EXPECT_EQ(cameras_.at(index)->find_message<CameraGrant>(Topic::kCameraGrant).value().is_off_air, index % 2 == 1);
  }
}

TEST_P(AirSwitchTest, TheStatusListsADisconnectedCameraWhoseStateDiffersFromTheSites) {
  ASSERT_TRUE(run_command(0, true));
  ASSERT_TRUE(run_command(0, false, 7));
  const CameraStatus camera = gateways_[1]->get_status().cameras.back();
  EXPECT_EQ(camera.camera_index, 7);
  EXPECT_FALSE(camera.is_off_air);
}

TEST_P(AirSwitchTest, AFrameStampedBeforeItsCameraCanKnowOfTheOnStaysInTheSite) {
  ASSERT_TRUE(run_command(0, true));
  const TimePoint on_time = gateways_[0]->get_time();
  ASSERT_TRUE(run_command(0, false));
  const AirSwitch& air_switch = gateways_[0]->gateway.get_air_switch();
  EXPECT_FALSE(air_switch.may_leave_site(PeerId::kNone, 0, on_time + 5ms));
  EXPECT_TRUE(air_switch.may_leave_site(PeerId::kNone, 0, on_time + 30ms));
}

TEST_P(AirSwitchTest, ARestartedGatewayDatesEachOnAsItsSiblingDoes) {
  ASSERT_TRUE(run_command(0, true));
  ASSERT_TRUE(run_command(0, false));
  run_for(10s);
  ASSERT_TRUE(run_command(0, true, 1));
  ASSERT_TRUE(run_command(0, false, 1));
  run_for(2s);
  disks_[0].clear();
  for (const uint16_t index : {0, 1}) {
    restart_gateway(index);
    run_for(2s);
    const Duration restart_duration = (index + 1) * 2s;
    EXPECT_TRUE(may_frame_leave(index, 0, restart_duration + 11s));
    EXPECT_FALSE(may_frame_leave(index, 0, restart_duration + 13s));
    EXPECT_TRUE(may_frame_leave(index, 1, restart_duration + 1s));
    EXPECT_FALSE(may_frame_leave(index, 1, restart_duration + 3s));
  }
}

TEST_P(AirSwitchTest, ARestartedGatewayDatesAnOnByItsDiskUnlessItMissedALaterOff) {
  ASSERT_TRUE(run_command(0, true));
  ASSERT_TRUE(run_command(0, false));
  run_for(10s);
  is_partitioned_ = true;
  for (int count = 0; count < 2; ++count) {
    restart_gateway(0);
    EXPECT_EQ(may_frame_leave(0, 0, 5s), !GetParam());
    EXPECT_FALSE(may_frame_leave(0, 0, 11s + count * 2s));
    run_for(2s);
  }
  for (const bool is_off_air : {true, false}) run_command(1, is_off_air);
  is_partitioned_ = false;
  run_for(2s);
  for (const size_t index : {0, 1}) {
    EXPECT_TRUE(may_frame_leave(index, 0, 1s));
    EXPECT_FALSE(may_frame_leave(index, 0, 3s));
  }
}

TEST_P(AirSwitchTest, NoFrameLeavesAfterAConfirmationUnderRandomFaults) {
  Random random(1);
  Random disk_random(2);
  std::vector<ByteVector> disk_backups(50);  // These are empty.
  std::array<bool, 2> is_private{GetParam(), GetParam()};
  Counts totals{};  // Confirmed commands to go off the air, and frames that left.
  for (int step = 0; step < 400; ++step) {
    const auto gateway_index = static_cast<uint16_t>(random.draw_index(2));
    const size_t action = random.draw_index(8);
    disk_backups.push_back(disks_.at(gateway_index));
    if (action == 0) {
      disks_.at(gateway_index) = disk_backups.at(disk_random.draw_index(disk_backups.size()));
      restart_gateway(gateway_index);
    }
    if (action >= 1 && action <= 3) is_partitioned_ = action == 1;
    if (action >= 4) {
      const bool is_off_air = action % 2 == 0;
      const auto camera = action >= 6 ? std::optional(static_cast<uint16_t>(random.draw_index(2))) : std::nullopt;
      totals[0] += run_command(gateway_index, is_off_air, camera, kRemoteSiteTimeout) && is_off_air ? 1 : 0;
      // The relay's acknowledgement binds the relay, even if the sibling has missed the command.
      const bool is_confirmed =
          confirmation_.is_complete() || (confirmation_.is_stored && confirmation_.confirmed_site_count > 0);
      for (const uint16_t index : {camera.value_or(0), camera.value_or(1)}) {
        is_private.at(index) = is_off_air && (is_confirmed || is_private.at(index));
      }
    }
    const Counts counts = publish_frames(8);
    for (const size_t index : {0, 1}) ASSERT_FALSE(is_private.at(index) && counts.at(index) > 0) << "step " << step;
    totals[1] += counts[0] + counts[1];
  }
  EXPECT_THAT(totals, ElementsAre(testing::Gt(30), testing::Gt(500)));
}

INSTANTIATE_TEST_SUITE_P(StartsOffAir, AirSwitchTest, testing::Bool());

}  // namespace
}  // namespace viewcast::gateway_test
