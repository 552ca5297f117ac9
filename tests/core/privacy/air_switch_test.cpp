#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/privacy/air_studio.h"

namespace viewcast::gateway_test {
namespace {

using testing::ElementsAre;
using AirSwitchTest = AirStudioTest;

TEST_P(AirSwitchTest, OnlyASiteWithoutStartsOffAirIsOnTheAirBeforeAnyCommand) {
  const size_t expected_count = GetParam() ? 0 : kFrameCount;
  EXPECT_EQ(publish_frames(3 * kFrameCount)[0] == 0, GetParam());
  EXPECT_THAT(publish_frames(), ElementsAre(expected_count, expected_count));
  EXPECT_EQ(gateways_[0]->get_status().is_off_air_since_start, GetParam());
}

TEST_P(AirSwitchTest, LocalViewingGoesOnAndRemoteViewersAreToldWhy) {
  ScriptedPeer& local_viewer = connect_viewer(*gateways_[0], 0);
  confirm_command(0, false);
  EXPECT_THAT(publish_after_settling(), ElementsAre(kFrameCount, kFrameCount));
  confirm_command(1, true);
  local_viewer.frame_counts.clear();
  EXPECT_THAT(publish_frames(), ElementsAre(0, 0));
  EXPECT_EQ(local_viewer.frame_counts[make_stream(0, 0)], kFrameCount);
  EXPECT_EQ(get_remote_status(0).state, StreamState::kOffline);
  EXPECT_EQ(get_remote_status(0).detail, RefusalDetail::make_off_air(make_stream(0, 0).site));
}

TEST_P(AirSwitchTest, TheNewerOfASiteCommandAndACameraCommandHolds) {
  if (!GetParam()) confirm_command(0, true);
  confirm_command(0, false, 1);
  EXPECT_THAT(publish_after_settling(), ElementsAre(0, kFrameCount));
  confirm_command(1, false);
  confirm_command(0, true, 1);
  EXPECT_FALSE(cameras_[0]->publisher.get_status().is_off_air);
  EXPECT_TRUE(cameras_[1]->publisher.get_status().is_off_air);
  EXPECT_THAT(publish_after_settling(), ElementsAre(kFrameCount, 0));
  EXPECT_EQ(get_remote_status(0).state, StreamState::kFlowing);
  EXPECT_EQ(get_remote_status(1).detail.cause, RefusalCause::kOffAir);
  confirm_command(0, false);
  publish_frames();
  publish_frames();
  EXPECT_EQ(remote_viewer_->frame_counts[make_stream(0, 1)], kFrameCount);
}

TEST_P(AirSwitchTest, CachedFramesStayInTheSiteWhenItReturnsToTheAir) {
  confirm_command(0, false);
  publish_after_settling();
  confirm_command(0, true);
  publish_frames(2);
  confirm_command(0, false);
  cut_siblings();  // The standby takes over, and the cameras resend their caches.
  run_for(500ms);
  ASSERT_TRUE(gateways_[1]->gateway.is_active());
  EXPECT_THAT(relayed_counts_, ElementsAre(0, 0));
}

TEST_P(AirSwitchTest, TheStateSurvivesWhileAnyProcessRunsEvenOnEmptyDisks) {
  confirm_command(0, true);
  confirm_command(0, false, 0);
  const auto expect_state = [this] {
    EXPECT_EQ(publish_frames(4 * kFrameCount)[1], 0);
    EXPECT_THAT(publish_frames(), ElementsAre(kFrameCount, 0));
  };
  for (const uint16_t index : {0, 1}) {
    disks_ = {};
    restart_gateway(index);
    for (const uint16_t camera_index : {0, 1}) restart_camera(camera_index);
    expect_state();
  }
  disks_ = {};
  for (const uint16_t index : {0, 1}) restart_gateway(index);
  expect_state();
}

TEST_P(AirSwitchTest, APowerCutKeepsAnOffAndEndsAnOnWithStartsOffAir) {
  confirm_command(0, false);
  confirm_command(0, true, 1);
  restart_studio();
  const Counts counts = publish_frames(4 * kFrameCount);
  EXPECT_EQ(counts[0] == 0, GetParam());
  EXPECT_EQ(counts[1], 0);
  EXPECT_EQ(get_remote_status(0).detail.cause == RefusalCause::kOffAir, GetParam());
}

TEST_P(AirSwitchTest, APowerCutWithOldDisksKeepsAnOffWithStartsOffAir) {
  confirm_command(0, false);
  const auto old_disks = disks_;
  confirm_command(0, true);
  disks_ = old_disks;
  restart_studio();
  EXPECT_EQ(publish_frames(4 * kFrameCount) == Counts{}, GetParam());
}

TEST_P(AirSwitchTest, ALongStoppedGatewayDoesNotBringBackAnEndedOff) {
  confirm_command(0, true);
  const AirLedger old_disk = disks_[0];
  confirm_command(0, false);
  for (int restart_count = 0; restart_count < 100; ++restart_count) {
    restart_gateway(1);
    run_for(1s);
    for (const bool is_off_air : {true, false}) run_command(1, is_off_air);
  }
  disks_[0] = old_disk;
  restart_gateway(0);
  run_for(3s);
  EXPECT_FALSE(gateways_[0]->get_status().is_off_air);
}

TEST_P(AirSwitchTest, AnOffNeedsTheDiskOfEveryGatewayOfTheSite) {
  failed_disk_index_ = 0;
  EXPECT_EQ(run_command(0, true), AirOutcome::kNotStored);
  EXPECT_EQ(run_command(1, true), AirOutcome::kGatewaysMissing);
  EXPECT_THAT(confirmation_.unconfirmed_gateways, ElementsAre(0));
  failed_disk_index_.reset();
  confirm_command(0, true);
  cut_siblings();
  EXPECT_EQ(run_command(0, true), AirOutcome::kGatewaysMissing);
}

TEST_P(AirSwitchTest, AnOffNamesACameraThatHasNotAcknowledgedItAndStillHidesIt) {
  confirm_command(0, false);
  publish_after_settling();
  cut_camera(1);
  for (const Duration outage : {0s, 15s}) {
    run_for(outage);
    // Without starts_off_air, the gateways' disks hold the `off`, so it does not depend on the camera.
    EXPECT_EQ(run_command(0, true), GetParam() ? AirOutcome::kSourcesMissing : AirOutcome::kConfirmed);
    EXPECT_EQ(confirmation_.unconfirmed_sources, std::vector<std::string>(GetParam() ? 1 : 0, "camera-1"));
    confirm_command(0, true, 0);
  }
  for (const uint16_t index : {0, 1}) restart_gateway(index);
  restart_camera(0);
  cut_paths_.clear();
  EXPECT_THAT(publish_frames(4 * kFrameCount), ElementsAre(0, 0));
}

TEST_P(AirSwitchTest, AnOffNamesATrackThatVanishedButNotOneThatClosed) {
  for (const auto& [name, phase] : {std::pair("audio", ProcessPhase::kRunning), {"cues", ProcessPhase::kClosed}}) {
    ScriptedPeer& track = network_.connect_peer(*gateways_[0], {Role::kTrack, "site0", 0, name});
    track.send_state(Topic::kAirReport, AirReport{.phase = phase});
    run_for(100ms);
    network_.kill_node(track);
  }
  for (const Duration outage : {0s, 15s}) {
    run_for(outage);
    run_command(0, true);
    EXPECT_EQ(confirmation_.unconfirmed_sources, std::vector<std::string>(GetParam() ? 1 : 0, "track-audio"));
    EXPECT_EQ(confirmation_.unconfirmed_sources.size() + confirmation_.silent_source_count, 1);
  }
}

TEST_P(AirSwitchTest, CamerasPassCommandsToASiblingThatIsCutOff) {
  cut_siblings();
  run_for(1s);
  confirm_command(0, false);
  EXPECT_FALSE(gateways_[1]->get_status().is_off_air);
  EXPECT_THAT(publish_after_settling(), ElementsAre(kFrameCount, kFrameCount));
  run_command(0, true);
  EXPECT_TRUE(gateways_[1]->get_status().is_off_air);
  EXPECT_THAT(publish_frames(), ElementsAre(0, 0));
}

TEST_P(AirSwitchTest, AnOnThatReachesNeitherTheSiblingNorEveryCameraIsNotConfirmed) {
  confirm_command(0, true);
  cut_siblings();
  cut_camera(0, {0});
  EXPECT_EQ(run_command(0, false, 0), AirOutcome::kGatewaysMissing);
  EXPECT_EQ(run_command(0, false), AirOutcome::kSourcesMissing);
  run_for(200ms);
  EXPECT_EQ(run_command(0, false), AirOutcome::kSourcesMissing) << "the relay still reaches the sibling";
}

TEST_P(AirSwitchTest, AnOnNeedsNoSiblingThatTheOtherSitesHaveLost) {
  confirm_command(0, true);
  cut_siblings();
  cut_paths_.emplace(make_address(0, 1), make_address(1, 0));
  for (const size_t index : {0, 1}) cut_camera(index);
  run_for(15s);
  const AirReceipt receipt = get_air_switch(0).apply_command(gateways_[0]->get_time(), /*is_off_air=*/false, {});
  run_for(200ms);
  EXPECT_EQ(judge_confirmation(get_air_switch(0).get_confirmation(receipt), false), AirOutcome::kConfirmed);
  cut_paths_.clear();
  EXPECT_THAT(publish_after_settling(), ElementsAre(kFrameCount, kFrameCount));
}

TEST_P(AirSwitchTest, TheGatewayMarksTheFramesOfACameraThatHasMissedAnOff) {
  confirm_command(0, false);
  publish_frames();
  std::vector<bool> marks;
  for (GatewayNode* node : gateways_)
    node->gateway.set_frame_observer(
        [&](TimePoint /*now*/, const FrameInfo& info) { marks.push_back(info.is_private); });
  network_.is_reachable = [](const SocketAddress& /*source*/, const SocketAddress& destination) {
    return destination != get_camera_address(0);
  };
  run_command(0, true);
  publish_frames(1);
  EXPECT_THAT(marks, ElementsAre(true, true));
}

TEST_P(AirSwitchTest, AnOnCannotEndAnOffThatItsGatewayHasNotSeen) {
  confirm_command(0, true);
  cut_siblings();
  for (const size_t index : {0, 1}) cut_camera(index, {0});
  run_command(1, true);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(run_command(0, false), AirOutcome::kGatewaysMissing);
  cut_paths_.clear();
  EXPECT_THAT(publish_frames(2 * kFrameCount), ElementsAre(0, 0));
  EXPECT_TRUE(get_air_switch(0).get_state().is_off_air(0));
}

TEST_P(AirSwitchTest, TheStatusListsADisconnectedCameraWhoseStateDiffersFromTheSites) {
  confirm_command(0, true);
  confirm_command(0, false, 7);
  const CameraStatus camera = gateways_[1]->get_status().cameras.back();
  EXPECT_EQ(camera.camera_index, 7);
  EXPECT_FALSE(camera.is_off_air);
}

TEST_P(AirSwitchTest, AFrameThatDependsOnAHiddenPictureStaysInTheSite) {
  ScriptedPeer& local_viewer = connect_viewer(*gateways_[0], 0);
  std::vector<bool> marks;
  gateways_[0]->gateway.set_frame_observer([&marks](TimePoint /*now*/, const FrameInfo& info) {
    if (info.track.camera_index == 0) marks.push_back(info.is_private);
  });
  confirm_command(0, true);
  publish_frames();
  cameras_[0]->sends_keyframes = false;
  confirm_command(0, false);
  local_viewer.frame_counts.clear();
  EXPECT_EQ(publish_frames()[0], 0);
  EXPECT_EQ(marks, std::vector(2 * kFrameCount, true));
  EXPECT_EQ(local_viewer.frame_counts[make_stream(0, 0)], kFrameCount);
  cameras_[0]->sends_keyframes = cameras_[0]->publisher.take_keyframe_request(0);
  publish_frames(1);
  cameras_[0]->sends_keyframes = false;
  EXPECT_EQ(publish_frames()[0], kFrameCount);
}

TEST_P(AirSwitchTest, AfterAnOnALowerLayerWaitsBrieflyForTheKeyFrameOfAnUpperOne) {
  CameraNode& camera =
      *(cameras_[0] = &network_.add_node<CameraNode>(get_camera_address(0), 0, remote_viewer_->true_time, 2, 2));
  publish_after_settling();
  confirm_command(0, true);
  std::array<std::vector<bool>, 2> marks;
  gateways_[0]->gateway.set_frame_observer([&marks](TimePoint /*now*/, const FrameInfo& info) {
    if (info.track.camera_index == 0) marks.at(info.track.layer).push_back(info.is_private);
  });
  camera.sends_upper_keyframes = false;
  confirm_command(0, false);
  publish_frames(6);
  EXPECT_THAT(marks[0], ElementsAre(true, true, true, true, false, false));
  EXPECT_EQ(marks[1], std::vector(6, true));
}

TEST_P(AirSwitchTest, ALookaheadDelaysAnOnButNotARestartedCamera) {
  ScriptedPeer& local_viewer = connect_viewer(*gateways_[0], 0);
  confirm_command(0, true);
  cameras_[0]->publisher.set_lookahead(3'000'000);
  confirm_command(0, false);
  EXPECT_EQ(publish_frames(44)[0], 0);
  EXPECT_GT(local_viewer.frame_counts[make_stream(0, 0)], 0);
  EXPECT_GT(publish_frames(3)[0], 0);
  run_for(3s);
  restart_camera(0);
  cameras_[0]->publisher.set_lookahead(3'000'000);
  EXPECT_GT(publish_frames()[0], 0);
}

// The encoder buffers 3 s, as above, so all 44 frames have pictures from before the `on`. It declares only 1 s.
TEST_P(AirSwitchTest, ExpectedFailureAnEncoderThatExceedsItsLookaheadLeaksHiddenPictures) {
  confirm_command(0, true);
  cameras_[0]->publisher.set_lookahead(1'000'000);
  confirm_command(0, false);
  EXPECT_EQ(publish_frames(14)[0], 0);
  EXPECT_GT(publish_frames(30)[0], 0);
}

TEST_P(AirSwitchTest, ARestartedGatewayDatesEachOnAsItsPeersDo) {
  const auto is_private = [this](size_t index, uint16_t camera_index, Duration age) {
    return get_air_switch(index).get_replica().is_private(camera_index, gateways_.at(index)->get_time() - age);
  };
  for (const bool is_off_air : {true, false}) confirm_command(0, is_off_air);
  run_for(10s);
  for (const bool is_off_air : {true, false}) confirm_command(0, is_off_air, 1);
  run_for(2s);
  disks_[0] = {};
  for (const uint16_t index : {0, 1}) {
    restart_gateway(index);
    run_for(2s);
    const Duration restart_duration = (index + 1) * 2s;
    EXPECT_FALSE(is_private(index, 0, restart_duration + 11s));
    EXPECT_TRUE(is_private(index, 0, restart_duration + 13s));
    EXPECT_FALSE(is_private(index, 1, restart_duration + 1s));
    EXPECT_TRUE(is_private(index, 1, restart_duration + 3s));
  }
}

TEST_P(AirSwitchTest, AProcessThatMissedAnOffPeriodDoesNotShortenIt) {
  confirm_command(0, false);
  run_for(10s);
  cut_siblings();
  for (const size_t index : {0, 1}) cut_camera(index, {0});
  for (const bool is_off_air : {true, false}) run_command(1, is_off_air);
  cut_paths_.clear();
  run_for(2s);
  for (const size_t index : {0, 1}) {
    const AirReplica& air = get_air_switch(index).get_replica();
    EXPECT_FALSE(air.is_private(0, gateways_.at(index)->get_time() - 1s));
    EXPECT_TRUE(air.is_private(0, gateways_.at(index)->get_time() - 3s));
  }
}

// With site.starts_off_air, a gateway restarts with any earlier content of its disk.
TEST_P(AirSwitchTest, NoFrameLeavesAfterAConfirmationUnderRandomFaults) {
  Random random(1);
  std::vector<AirLedger> disk_backups(50);  // These are empty.
  std::array<bool, 2> is_private{GetParam(), GetParam()};
  Counts totals{};  // Confirmed commands to go off the air, and frames that left.
  for (int step = 0; step < 1000; ++step) {
    const auto index = static_cast<uint16_t>(random.draw_index(2));
    const size_t action = random.draw_index(16);
    disk_backups.push_back(disks_.at(index));
    if (action == 0 && GetParam()) disks_.at(index) = disk_backups.at(random.draw_index(disk_backups.size()));
    if (action == 0) restart_gateway(index);
    if (action == 1) restart_camera(index);
    if (action == 2) cut_siblings();
    if (action == 3) cut_camera(random.draw_index(2), {index});
    if (action >= 4 && action < 8) cut_paths_.clear();
    if (action >= 8) {
      const bool is_off_air = action % 2 == 0;
      const auto camera = action >= 12 ? std::optional(static_cast<uint16_t>(random.draw_index(2))) : std::nullopt;
      const bool is_confirmed = run_command(index, is_off_air, camera) == AirOutcome::kConfirmed;
      totals[0] += is_confirmed && is_off_air ? 1 : 0;
      for (const uint16_t camera_index : {camera.value_or(0), camera.value_or(1)}) {
        is_private.at(camera_index) = is_off_air && (is_confirmed || is_private.at(camera_index));
      }
    }
    const Counts counts = publish_frames(8);
    ASSERT_FALSE((is_private[0] && counts[0] > 0) || (is_private[1] && counts[1] > 0)) << "step " << step;
    totals[1] += counts[0] + counts[1];
  }
  EXPECT_THAT(totals, ElementsAre(testing::Gt(30), testing::Gt(500)));
}

INSTANTIATE_TEST_SUITE_P(StartsOffAir, AirSwitchTest, testing::Bool());

}  // namespace
}  // namespace viewcast::gateway_test
