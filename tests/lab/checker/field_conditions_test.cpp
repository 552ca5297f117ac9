// The checks of layers, rigs, scopes, viewer deadlines, timing claims and standing reasons.
#include "lab/checker/recorded_run.h"

namespace viewcast::checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each frame has an inter-coded upper layer, with a key frame in every tenth tick.
class LayeredRun : public RecordedRun {
 protected:
  static constexpr uint64_t kUpperDigestOffset = 1000;

  LayeredRun() {
    scenario_.stream.layers = {{.mbps = 0.5, .utility = 0.25}, {.mbps = 1, .utility = 1, .keyframe_interval = 10}};
    for (history::CapturedFrame& frame : history_.frames) {
      frame.upper_layers = {{frame.digest + kUpperDigestOffset, frame.size, frame.digest % 10 == 0}};
    }
    for (int tick = 0; tick < kTickCount; ++tick) {
      for (auto& frame : get_instant(tick).frames) frame.upper_digests = {frame.digest + kUpperDigestOffset};
    }
  }

  void remove_upper_layer(int first_tick, int end_tick) {
    for (int tick = first_tick; tick < end_tick; ++tick) get_instant(tick).frames[0].upper_digests.clear();
  }
};

TEST_F(LayeredRun, FrameEarnsTheUtilityOfItsHighestLayer) {
  remove_upper_layer(55, 100);
  const Report report = check();
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_NEAR(report.scores.view_quality, 1 - (0.25 * 0.75 * 6 / 11), 1e-9);
  EXPECT_NEAR(report.scores.view_coverage, 1, 1e-9);
  EXPECT_NEAR(report.scores.layer_drops_per_viewer_minute, 60.0 / 18, 1e-9);
}

TEST_F(LayeredRun, UpperLayerResumesOnlyAtItsKeyFrame) {
  remove_upper_layer(55, 57);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.undecodable"));
}

TEST_F(LayeredRun, UpperLayerOfAnotherCaptureIsRejected) {
  --get_instant(59).frames[0].upper_digests[0];
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.digest"));
}

TEST_F(LayeredRun, LayerBeyondTheCapturedOnesIsRejected) {
  get_instant(59).frames[0].upper_digests.push_back(1);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.digest"));
}

TEST_F(LayeredRun, ViewerOfWholeFramesGetsEveryLayer) {
  scenario_.viewers[0].accepts_partial_frames = false;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  remove_upper_layer(59, 60);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.partial"));
}

TEST_F(LayeredRun, UpperLayerCausesAKeyFrameRefusalOnlyForWholeFrames) {
  refuse_stream(5s, "b/2", "keyframe");
  grant_stream(5s + 1ms, "b/2");
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.reason"));
  scenario_.viewers[0].accepts_partial_frames = false;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(LayeredRun, EachLayerMustOfferItsLoad) {
  for (int tick = 0; tick < kTickCount; ++tick) get_frame("a/0", tick).upper_layers[0].size /= 2;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.camera"));
}

TEST_F(RecordedRun, RateFactorRaisesTheExpectedLoad) {
  scenario_.events.push_back({.time_s = 10, .action = scenario::SetCamera{.stream = "a/0", .rate_factor = 2}});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.camera"));
  for (int tick = 100; tick < kTickCount; ++tick) get_frame("a/0", tick).size *= 2;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(RecordedRun, CapturesMustBeExposuresOfTheRig) {
  scenario_.sites[0].rig = {.sensor_fps = 30};
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  scenario_.sites[0].rig = {.sensor_fps = 30, .phase_ms = 5};
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.camera"));
}

TEST_F(RecordedRun, ViewerDeadlineReplacesThatOfTheSpace) {
  scenario_.viewers[0].deadline_ms = 79;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.late"));
}

TEST_F(RecordedRun, DeadlineAppliesToSitesWithoutATimeSource) {
  scenario_.viewers[0].deadline_ms = 79;
  for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms.reset();
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.late"));
}

TEST_F(RecordedRun, ClaimedSpreadMustContainTheTrueOne) {
  get_frame("b/1", 50).capture_time += 10ms;
  get_instant(50).timing.max_spread = 10ms;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  get_instant(50).timing.max_spread = 9ms;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("synchronization.claim"));
}

TEST_F(RecordedRun, SiteScopeWidensTheWindowOnlyBetweenSites) {
  change_view({"b/0", "b/1", "a/0"}, 100);
  get_frame("a/0", 150).capture_time += 60ms;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("synchronization.spread"));
  scenario_.viewers[0].sync_scope = scenario::SyncScope::kSite;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  get_frame("b/1", 150).capture_time += 34ms;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("synchronization.spread"));
}

TEST_F(RecordedRun, RigsPermitUnsynchronizedOnlyInTheSpaceScope) {
  scenario_.sites[0].rig = {.sensor_fps = 10};
  refuse_stream(5s, "b/2", "unsynchronized");
  remove_frames("b/2", 50, kTickCount);
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  scenario_.viewers[0].sync_scope = scenario::SyncScope::kSite;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.reason"));
}

TEST_F(RecordedRun, SlowerCameraMayNotBeAbsentWithoutARefusal) {
  scenario_.events.push_back({.action = scenario::SetCamera{.stream = "b/0", .fps = 2}});
  std::erase_if(history_.frames, [](const auto& frame) { return frame.stream == "b/0" && frame.digest % 5 != 0; });
  for (int tick = 0; tick < kTickCount; tick += 5) remove_frames("b/0", tick + 1, tick + 5);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.gap"));
}

TEST_F(RecordedRun, ReplacedCameraProcessDoesNotReturn) {
  get_frame("b/0", 50).process_start_time = 4s;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.replaced"));
}

// From 5 s on, every stream stands refused.
class StandingRefusal : public RecordedRun {
 protected:
  std::vector<std::string> check_refusal(const std::string& reason, const history::RefusalDetail& detail = {}) {
    std::erase_if(events_, [](const history::ViewerEvent& event) { return event.time >= 5s; });
    for (const std::string& stream : ranking_) add_event(5s, history::StreamStatus{stream, false, reason, detail});
    return get_violation_kinds();
  }
};

TEST_F(StandingRefusal, SiteThatIsDownForTwoSecondsIsUnreachable) {
  scenario_.events = {{5, 9, scenario::GatewayFault{1, 0}}, {6, 1.9, scenario::GatewayFault{1, 1}}};
  EXPECT_THAT(check_refusal("bandwidth"), IsEmpty());
  scenario_.events[1].duration_s = 2.2;
  EXPECT_THAT(check_refusal("bandwidth"), ElementsAre("rank_order.false_reason"));
  EXPECT_THAT(check_refusal("unreachable"), IsEmpty());
  EXPECT_THAT(check_refusal("unreachable", {"path_lossy", "b", "a"}), ElementsAre("rank_order.detail"));
}

TEST_F(StandingRefusal, OnlyAPartitionTowardsTheViewerRulesOutBandwidth) {
  scenario_.events = {{5, 3, scenario::Partition{{{{0}, {1}}}, true}}};
  EXPECT_THAT(check_refusal("bandwidth"), IsEmpty());
  scenario_.events = {{5, 3, scenario::Partition{{{{1}, {0}}}, true}}};
  EXPECT_THAT(check_refusal("bandwidth"), ElementsAre("rank_order.false_reason"));
}

TEST_F(StandingRefusal, PathBeyondTheDeadlineRulesOutBandwidth) {
  scenario_.events = {{5, {}, scenario::SetLink{{0, 1}, make_link_change(&scenario::LinkSettings::delay_ms, 301)}}};
  EXPECT_THAT(check_refusal("bandwidth"), ElementsAre("rank_order.false_reason"));
  EXPECT_THAT(check_refusal("unreachable", {"path_too_long", "b", "a"}), IsEmpty());
  EXPECT_THAT(check_refusal("unreachable", {"slow_camera", "b"}), ElementsAre("rank_order.detail"));
  EXPECT_THAT(check_refusal("unreachable", {"site_down", "b"}), ElementsAre("rank_order.detail"));
  EXPECT_THAT(check_refusal("unreachable", {"uplink_full", "b"}), ElementsAre("rank_order.detail"));
}

TEST_F(StandingRefusal, OffAirNeedsTheTallyLightOfTheCamera) {
  const auto set_off_air_interval = [&](Duration start_time, Duration end_time) {
    for (history::CapturedFrame& frame : history_.frames)
      frame.is_off_air = frame.capture_time >= start_time && frame.capture_time < end_time;
  };
  const auto both_violations = ElementsAre("rank_order.false_reason", "rank_order.reason");
  EXPECT_THAT(check_refusal("offline", {"off_air", "b"}), both_violations);
  set_off_air_interval(5s, 20s);
  EXPECT_THAT(check_refusal("offline", {"off_air", "b"}), IsEmpty());
  EXPECT_THAT(check_refusal("offline", {"camera_offline", "b"}), both_violations);
  set_off_air_interval(5s, 10s);
  EXPECT_THAT(check_refusal("offline", {"off_air", "b"}), ElementsAre("rank_order.false_reason"));
}

TEST_F(StandingRefusal, SlowCameraIsNotOffline) {
  for (const std::string& stream : ranking_) scenario_.events.push_back({5, {}, scenario::SetCamera{stream, 350}});
  EXPECT_THAT(check_refusal("offline"), ElementsAre("rank_order.false_reason"));
  EXPECT_THAT(check_refusal("unreachable", {"slow_camera", "b"}), IsEmpty());
  EXPECT_THAT(check_refusal("unreachable", {"slow_camera", "a"}), ElementsAre("rank_order.detail"));
  EXPECT_THAT(check_refusal("unreachable", {"path_too_long", "b", "a"}), ElementsAre("rank_order.detail"));
}

}  // namespace
}  // namespace viewcast::checker
