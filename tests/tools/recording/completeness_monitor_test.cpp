#include "tools/recording/completeness_monitor.h"

#include <gmock/gmock.h>

#include <array>

namespace viewcast::recording {
namespace {

using testing::ElementsAre;

constexpr viewcast_camera_layout kCamera{};
constexpr std::array kLateSiteLayout{viewcast_site_layout{.site_name = "sao", .cameras = &kCamera, .camera_count = 1}};

class CompletenessMonitorTest : public testing::Test {
 protected:
  CompletenessMonitorTest() {
    set_ranking(0s, {"NYC/0", "lon/0"});
    deliver_frames("nyc/0", 0s, 60s);
  }

  void set_ranking(Duration time, const std::vector<const char*>& ranking,
                   std::span<const viewcast_site_layout> layout = {}) {
    monitor_.record_event(
        TimePoint(time),
        {.type = VIEWCAST_EVENT_VIEW_SENT, .ranking = ranking.data(), .ranking_length = ranking.size()}, layout);
  }
  void deliver_frames(const char* stream, Duration first_time, Duration last_time, Duration period = 100ms,
                      Duration delay = 0s) {
    for (Duration time = first_time; time <= last_time; time += period) {
      const viewcast_frame frame{.stream = stream, .sequence = ++sequence_, .capture_time_us = time.count()};
      monitor_.record_event(TimePoint(time + delay),
                            {.type = VIEWCAST_EVENT_INSTANT, .frames = &frame, .frame_count = 1});
    }
  }
  void set_reason(Duration time, viewcast_reason reason) {
    monitor_.record_event(TimePoint(time), {.type = VIEWCAST_EVENT_STREAM_STATUS,
                                            .stream = "lon/0",
                                            .is_granted = reason == VIEWCAST_REASON_NONE,
                                            .reason = reason});
  }
  std::vector<std::string> find_missing_streams() { return monitor_.find_missing_streams(TimePoint(60s), 2s); }

  CompletenessMonitor monitor_{TimePoint()};
  uint64_t sequence_ = 0;
};

TEST_F(CompletenessMonitorTest, AStreamWithoutAFrameIsMissingWithItsReason) {
  set_reason(1s, VIEWCAST_REASON_OFFLINE);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has no frame (offline)"));
}

TEST_F(CompletenessMonitorTest, ConsecutiveRefusalsAreOneGapAlsoAtTheEnd) {
  deliver_frames("lon/0", 0s, 1s);
  set_reason(1s, VIEWCAST_REASON_UNREACHABLE);
  set_reason(2500ms, VIEWCAST_REASON_BANDWIDTH);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has a gap of 59.0 s (bandwidth)"));
  set_reason(4s, VIEWCAST_REASON_NONE);
  deliver_frames("lon/0", 4s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has a gap of 3.0 s (bandwidth)"));
}

TEST_F(CompletenessMonitorTest, AShortRefusalLeavesTheRecordingComplete) {
  deliver_frames("lon/0", 0s, 1s);
  set_reason(1s, VIEWCAST_REASON_UNREACHABLE);
  deliver_frames("lon/0", 2s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

TEST_F(CompletenessMonitorTest, AnOfflineCameraIsAGap) {
  deliver_frames("lon/0", 0s, 1s);
  set_reason(2s, VIEWCAST_REASON_OFFLINE);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has a gap of 59.0 s (offline)"));
}

TEST_F(CompletenessMonitorTest, AGapNeedsNoRefusal) {
  deliver_frames("lon/0", 0s, 3s);
  deliver_frames("lon/0", 11s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has a gap of 8.0 s"));
}

TEST_F(CompletenessMonitorTest, ALateFirstFrameIsAGap) {
  deliver_frames("lon/0", 9s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has a gap of 8.0 s"));
}

TEST_F(CompletenessMonitorTest, FramesInTransitAtTheEndAreNoGap) {
  deliver_frames("lon/0", 0s, 56s, 100ms, 4s);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

TEST_F(CompletenessMonitorTest, AStreamWhoseSiteLeavesTheLayoutRemainsExpected) {
  deliver_frames("lon/0", 0s, 4s);
  set_ranking(4s, {"nyc/0"});
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has a gap of 56.0 s"));
  EXPECT_THAT(monitor_.describe_streams(), ElementsAre("NYC/0: 601 frames", "lon/0: 41 frames"));
}

TEST_F(CompletenessMonitorTest, AStreamThatTheViewpointRanksOnlyAtTimesHasNoGap) {
  const viewcast_camera_layout camera{};
  const std::array layout{viewcast_site_layout{.site_name = "lon", .cameras = &camera, .camera_count = 1}};
  deliver_frames("lon/0", 0s, 4s);
  set_ranking(4s, {"nyc/0"}, layout);
  set_ranking(50s, {"nyc/0", "lon/0"}, layout);
  deliver_frames("lon/0", 50s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

TEST_F(CompletenessMonitorTest, AStreamThatIsRankedWhenItsSiteEntersTheLayoutWasExpectedFromTheStart) {
  deliver_frames("lon/0", 0s, 60s);
  monitor_.record_layout(TimePoint(8900ms), kLateSiteLayout);
  set_ranking(9s, {"nyc/0", "lon/0", "sao/0"}, kLateSiteLayout);
  deliver_frames("sao/0", 9s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre("sao/0 has a gap of 8.0 s"));
}

TEST_F(CompletenessMonitorTest, AStreamWhoseSiteEntersTheLayoutOutOfViewIsExpectedFromItsRanking) {
  deliver_frames("lon/0", 0s, 60s);
  monitor_.record_layout(TimePoint(9s), kLateSiteLayout);
  set_ranking(11s, {"nyc/0", "lon/0", "sao/0"}, kLateSiteLayout);
  deliver_frames("sao/0", 11s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

TEST_F(CompletenessMonitorTest, AStreamThatIsRankedOnlyUntilItsSitesDancersArriveIsNotExpected) {
  deliver_frames("lon/0", 0s, 60s);
  set_ranking(9s, {"nyc/0", "lon/0", "sao/0"}, kLateSiteLayout);
  deliver_frames("sao/0", 9s, 9200ms);
  set_ranking(9300ms, {"nyc/0", "lon/0"}, kLateSiteLayout);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

TEST_F(CompletenessMonitorTest, AStreamThatIsRankedWhenItsSiteReturnsWasExpectedSinceItLeftTheLayout) {
  deliver_frames("lon/0", 0s, 60s);
  monitor_.record_layout(TimePoint(0s), kLateSiteLayout);
  monitor_.record_layout(TimePoint(20s), {});
  set_ranking(25s, {"nyc/0", "lon/0", "sao/0"}, kLateSiteLayout);
  deliver_frames("sao/0", 25s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre("sao/0 has a gap of 4.0 s"));
}

TEST_F(CompletenessMonitorTest, ARecordedStreamThatTheViewpointAvoidsHasAGapWhileItIsOffline) {
  const std::array<viewcast_camera_layout, 3> cameras{{{}, {.camera_index = 1}, {.camera_index = 2}}};
  const std::array layout{viewcast_site_layout{.site_name = "lon", .cameras = cameras.data(), .camera_count = 3}};
  const std::array streams{parse_stream_name("lon/0").value(), parse_stream_name("lon/1").value()};
  monitor_.record_layout(TimePoint(0s), layout);
  set_ranking(3s, {"nyc/0", "lon/0", "lon/1"}, layout);
  deliver_frames("lon/0", 0s, 4s);
  monitor_.set_offline_streams(TimePoint(4s), streams);
  set_ranking(4s, {"nyc/0", "lon/2"}, layout);
  deliver_frames("lon/2", 4s, 60s);
  EXPECT_THAT(find_missing_streams(),
              ElementsAre("lon/0 has a gap of 56.0 s (offline)", "lon/1 has no frame (offline)"));
  monitor_.set_offline_streams(TimePoint(5s), {});
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

class OfflineCameraTest : public CompletenessMonitorTest {
 protected:
  static constexpr std::array kCameras{viewcast_camera_layout{}, viewcast_camera_layout{.camera_index = 1}};
  static constexpr std::array kLayout{
      viewcast_site_layout{.site_name = "sao", .cameras = kCameras.data(), .camera_count = kCameras.size()}};

  OfflineCameraTest() {
    deliver_frames("lon/0", 0s, 60s);
    set_ranking(0s, {"nyc/0", "lon/0", "sao/0"}, kLayout);
    monitor_.set_offline_streams(TimePoint(10ms), std::array{parse_stream_name("sao/0").value()});
  }
};

TEST_F(OfflineCameraTest, IsNotExpectedWhileItsSiteIsOutOfView) {
  set_ranking(100ms, {"nyc/0", "lon/0"}, kLayout);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

TEST_F(OfflineCameraTest, HasAGapUntilItsSiteLeavesTheView) {
  set_ranking(9s, {"nyc/0", "lon/0"}, kLayout);
  EXPECT_THAT(find_missing_streams(), ElementsAre("sao/0 has a gap of 8.0 s (offline)"));
}

TEST_F(OfflineCameraTest, IsExpectedAgainWhenASubstituteIsRanked) {
  set_ranking(100ms, {"nyc/0", "lon/0"}, kLayout);
  set_ranking(30s, {"nyc/0", "lon/0", "sao/1"}, kLayout);
  deliver_frames("sao/1", 30s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre("sao/0 has no frame (offline)"));
}

TEST_F(OfflineCameraTest, RemainsExpectedWhenItsSiteLeavesTheLayout) {
  set_ranking(100ms, {"nyc/0", "lon/0"});
  EXPECT_THAT(find_missing_streams(), ElementsAre("sao/0 has no frame (offline)"));
}

class MovingDancerTest : public OfflineCameraTest {
 protected:
  static constexpr std::array kTwoSiteLayout{
      kLayout[0], viewcast_site_layout{.site_name = "lon", .cameras = &kCamera, .camera_count = 1}};

  MovingDancerTest() { monitor_ = CompletenessMonitor(TimePoint()); }

  // The ranking changes between `streams` every 500 ms. They have no frame from gap_start_time to gap_end_time.
  void alternate_streams(std::array<const char*, 2> streams, Duration start_time, Duration gap_start_time,
                         Duration gap_end_time) {
    for (Duration time = start_time; time < 60s; time += 500ms) {
      const char* stream = streams.at(time / 500ms % 2);
      set_ranking(time, {stream}, kTwoSiteLayout);
      if (time < gap_start_time || time >= gap_end_time) deliver_frames(stream, time, time + 400ms);
    }
  }
};

TEST_F(MovingDancerTest, ASitesGapContinuesAcrossItsStreams) {
  alternate_streams({"sao/0", "sao/1"}, 0s, 8s, 20s);
  EXPECT_THAT(find_missing_streams(), ElementsAre("sao has a gap of 12.1 s"));
}

TEST_F(MovingDancerTest, TheViewsGapContinuesAcrossSites) {
  alternate_streams({"sao/0", "lon/0"}, 0s, 50s, 60s);
  EXPECT_THAT(find_missing_streams(), ElementsAre("the view has a gap of 10.1 s"));
}

TEST_F(MovingDancerTest, ASitesGapMayIncludeTheJoinTime) {
  alternate_streams({"sao/0", "sao/1"}, 0s, 8s, 10500ms);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

TEST_F(MovingDancerTest, AStreamThatIsRankedJustBeforeTheEndMayStillBeJoining) {
  set_ranking(0s, {"sao/0"}, kTwoSiteLayout);
  deliver_frames("sao/0", 0s, 60s);
  set_ranking(59500ms, {"sao/0", "lon/0"}, kTwoSiteLayout);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
  EXPECT_THAT(monitor_.find_missing_streams(TimePoint(61s), 2s), ElementsAre("lon/0 has no frame (still joining)"));
  set_reason(59900ms, VIEWCAST_REASON_BANDWIDTH);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has no frame (bandwidth)"));
}

TEST_F(MovingDancerTest, AShortTakeNeedsAFrameOfEachStreamOfItsFirstRanking) {
  set_ranking(0s, {"sao/0", "lon/0"}, kTwoSiteLayout);
  deliver_frames("sao/0", 0s, 500ms);
  EXPECT_THAT(monitor_.find_missing_streams(TimePoint(500ms), 2s), ElementsAre("lon/0 has no frame (still joining)"));
}

TEST_F(CompletenessMonitorTest, TheIntervalOfASlowCameraIsNoGap) {
  deliver_frames("lon/0", 0s, 60s, 3s);
  const viewcast_refusal_detail detail{.cause = VIEWCAST_CAUSE_BETWEEN_CAPTURES, .message = ""};
  monitor_.record_event(TimePoint(1s), {.type = VIEWCAST_EVENT_STREAM_STATUS,
                                        .stream = "lon/0",
                                        .reason = VIEWCAST_REASON_UNSYNCHRONIZED,
                                        .detail = &detail});
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

}  // namespace
}  // namespace viewcast::recording
