// Each cause is rejected on a healthy network, and accepted once the scenario makes it true.
#include "lab/checker/recorded_run.h"

namespace viewcast::checker {
namespace {

using namespace scenario;

class CauseOracleTest : public RecordedRun {
 protected:
  // b/2 stands refused from 8 s on.
  void expect_true_only_with(const std::string& reason, const history::RefusalDetail& detail, const auto& add_cause) {
    remove_frames("b/2", 80, kTickCount);
    add_event(8s, history::StreamStatus{"b/2", false, reason, detail});
    EXPECT_THAT(check_run(scenario_, history_, {.is_network_exact = true}).violation_counts,
                testing::Contains(testing::Key("rank_order.false_cause")));
    add_cause();
    const Report report = check_run(scenario_, history_, {.is_network_exact = true});
    EXPECT_TRUE(report.violations.empty()) << format_violations(report);
  }

  [[nodiscard]] bool has_false_cause() const {
    return check_run(scenario_, history_, {.is_network_exact = true})
        .violation_counts.contains("rank_order.false_cause");
  }

  LinkSettings& link_ = scenario_.links[0].settings;
};

TEST_F(CauseOracleTest, RefutesUplinkFull) {
  expect_true_only_with("bandwidth", {"uplink_full", "b"}, [&] { scenario_.sites[1].uplink_mbps = 4; });
}

TEST_F(CauseOracleTest, RefutesUplinkFullAtASiteOtherThanTheFullOne) {
  scenario_.sites[0].uplink_mbps = 4;
  expect_true_only_with("bandwidth", {"uplink_full", "b"}, [&] { scenario_.events = {{7, 20, CrossTraffic{1, 97}}}; });
}

TEST_F(CauseOracleTest, RefutesLinkFull) {
  expect_true_only_with("bandwidth", {"link_full", "b", "a"}, [&] { link_.mbps = 4; });
}

TEST_F(CauseOracleTest, RefutesDownlinkFull) {
  expect_true_only_with("bandwidth", {"downlink_full", "a"}, [&] { scenario_.sites[0].downlink_mbps = 4; });
}

TEST_F(CauseOracleTest, RefutesLastHopFull) {
  expect_true_only_with("bandwidth", {"last_hop_full", "a"}, [&] { scenario_.viewers[0].last_hop = {.mbps = 4}; });
}

TEST_F(CauseOracleTest, RefutesSiteDown) {
  expect_true_only_with("unreachable", {"site_down", "b"},
                        [&] { scenario_.events = {{7, 20, Partition{{{{0}, {1}}}}}}; });
}

TEST_F(CauseOracleTest, RefutesPathTooLong) {
  expect_true_only_with("unreachable", {"path_too_long", "b", "a", 310ms}, [&] { link_.delay_ms = 305; });
}

TEST_F(CauseOracleTest, AcceptsAQueueInALongPathOnlyIfTheDemandCanFillIt) {
  link_.delay_ms = 305;
  expect_true_only_with("unreachable", {"path_too_long", "b", "a", 360ms}, [&] { link_.mbps = 2; });
}

TEST_F(CauseOracleTest, RefutesAPathThatIsTooLongOnlyWithItsQueue) {
  link_.delay_ms = 280;
  link_.mbps = 2;
  expect_true_only_with("unreachable", {"path_too_long", "b", "a", 330ms}, [&] { link_.delay_ms = 305; });
}

TEST_F(CauseOracleTest, RefutesOutsideShareFull) {
  scenario_.sites[0].uplink_mbps = 4;
  expect_true_only_with("bandwidth", {"outside_share_full", "a"},
                        [&] { scenario_.viewers[0].last_hop = {.mbps = 40}; });
}

TEST_F(CauseOracleTest, RefutesOutsideShareFullOnAnAmpleUplink) {
  scenario_.viewers[0].last_hop = {.mbps = 40};
  expect_true_only_with("bandwidth", {"outside_share_full", "a"}, [&] { scenario_.sites[0].uplink_mbps = 4; });
}

TEST_F(CauseOracleTest, RefutesPathTooLongWithADelayThatMeetsTheDeadline) {
  expect_true_only_with("unreachable", {"path_too_long", "b", "a", 30ms},
                        [&] { scenario_.events = {{1, {}, SetCamera{"b/2", 270}}}; });
}

TEST_F(CauseOracleTest, RefutesMissedInstantsFarFromTheDeadline) {
  expect_true_only_with("unreachable", {"missed_instants", "b", "a", 40ms},
                        [&] { scenario_.viewers[0].deadline_ms = 140; });
}

TEST_F(CauseOracleTest, RefutesMissedInstantsBeyondTheDeadline) {
  expect_true_only_with("unreachable", {"missed_instants", "b", "a", 310ms}, [&] { scenario_.deadline_ms = 320; });
}

TEST_F(CauseOracleTest, RefutesAnUnboundedClockErrorThatPacketsBound) {
  for (Site& site : scenario_.sites) site.wall_clock_error_ms.reset();
  expect_true_only_with("unreachable", {"clock_error", "b"}, [&] {
    for (Site& site : scenario_.sites) site.is_behind_nat = true;
  });
}

TEST_F(CauseOracleTest, RefutesAnUnboundedClockErrorBetweenReferencesDuringAPartition) {
  for (Site& site : scenario_.sites) site.wall_clock_error_ms = 1;
  scenario_.events = {{7, 20, Partition{{{{0}, {1}}}}}};
  expect_true_only_with("unreachable", {"clock_error", "b"}, [&] { scenario_.sites[1].wall_clock_error_ms.reset(); });
}

TEST_F(CauseOracleTest, RefutesAClockErrorAfterOneWayChangesThatKeepTheDelays) {
  const auto change_both_directions = [&](double LinkSettings::* field, double value) {
    const LinkChange change{{{field, value}}};
    scenario_.events = {{1, {}, SetLink{{0, 1}, change, true}}, {2, {}, SetLink{{1, 0}, change, true}}};
  };
  for (Site& site : scenario_.sites) site.wall_clock_error_ms = 1;
  change_both_directions(&LinkSettings::loss_percent, 0.1);
  expect_true_only_with("unreachable", {"clock_error", "b", "", 50ms},
                        [&] { change_both_directions(&LinkSettings::delay_ms, 40); });
}

TEST_F(CauseOracleTest, RefutesBetweenCapturesIfOnlyAnUnrequestedCameraIsSlower) {
  const auto halve_frame_rate = [&](const std::string& stream) {
    std::erase_if(history_.frames, [&](const history::CapturedFrame& frame) {
      return frame.stream == stream && frame.capture_time % (2 * kPeriod) != 0ms;
    });
  };
  scenario_.sites[0].rig = {.sensor_fps = 10};
  remove_frames("b/2", 80, kTickCount);
  add_event(8s, history::StreamStatus{"b/2", false, "unsynchronized", {"between_captures", "b", "", 100ms}});
  halve_frame_rate("a/0");
  EXPECT_TRUE(has_false_cause());
  halve_frame_rate("b/1");
  EXPECT_FALSE(has_false_cause());
}

TEST_F(CauseOracleTest, RequiresSiteDownUnlessEveryGatewayOfTheViewersSiteIsDown) {
  for (Site& site : scenario_.sites) site.gateway_count = 2;
  remove_frames("b/2", 80, kTickCount);
  add_event(8s, history::StreamStatus{"b/2", false, "unreachable", {"no_frames", "b", "a"}});
  scenario_.events = {{7, 20, GatewayFault{1, 0}},
                      {7, 20, GatewayFault{1, 1}},
                      {7, 20, GatewayFault{0, 0}},
                      {7, 20, GatewayFault{0, 0}}};
  EXPECT_THAT(get_violation_kinds(), testing::Contains("rank_order.detail"));
  scenario_.events.back().action = GatewayFault{0, 1};
  EXPECT_THAT(get_violation_kinds(), testing::Not(testing::Contains("rank_order.detail")));
}

TEST_F(CauseOracleTest, RejectsBandwidthForAStoppedCameraUnlessADuplicatePublishes) {
  remove_frames("b/2", 80, kTickCount);
  refuse_stream(8s, "b/2", "bandwidth");
  scenario_.events = {{7, 20, CameraFault{"b/2"}}, {7, 5, DuplicateCamera{"b/2"}}};
  EXPECT_THAT(get_violation_kinds(), testing::Contains("rank_order.false_reason"));
  scenario_.events.back().duration_s = 20;
  EXPECT_THAT(get_violation_kinds(), testing::Not(testing::Contains("rank_order.false_reason")));
}

TEST_F(CauseOracleTest, RefutesLastingSilenceAlthoughNewViewsRepeatTheStream) {
  for (uint64_t view_id = 2; view_id < 13; ++view_id)
    add_event(7s + (view_id * 1s), history::ViewSent{view_id, ranking_});
  remove_frames("b/2", 80, kTickCount);
  add_event(8s, history::StreamStatus{"b/2", false, "unreachable", {"no_frames", "b", "a"}});
  EXPECT_TRUE(has_false_cause());
}

TEST_F(CauseOracleTest, RefutesBetweenCapturesWithTooShortAPeriod) {
  scenario_.sites[0].rig = {.sensor_fps = 10};
  scenario_.events.push_back({.action = SetCamera{.stream = "a/0", .fps = 10.1}});
  remove_frames("b/2", 80, kTickCount);
  add_event(8s, history::StreamStatus{"b/2", false, "unsynchronized", {"between_captures", "b", "", 50ms}});
  EXPECT_TRUE(has_false_cause());
}

TEST_F(CauseOracleTest, RejectsUnsynchronizedInAViewOfOneSiteWithoutATimeSource) {
  for (Site& site : scenario_.sites) site.wall_clock_error_ms.reset();
  remove_frames("b/2", 80, kTickCount);
  refuse_stream(8s, "b/2", "unsynchronized");
  EXPECT_THAT(get_violation_kinds(), testing::ElementsAre("rank_order.reason"));
}

TEST_F(CauseOracleTest, RefutesSlowCamera) {
  scenario_.events = {{1, {}, SetCamera{"b/2", 40}}};
  expect_true_only_with("unreachable", {"slow_camera", "b", "", 310ms},
                        [&] { scenario_.events = {{1, {}, SetCamera{"b/2", 305}}}; });
}

TEST_F(CauseOracleTest, RefutesPathLossy) {
  link_.loss_percent = 1;
  expect_true_only_with("unreachable", {"path_lossy", "b", "a", {}, 20}, [&] { link_.loss_percent = 18; });
}

TEST_F(CauseOracleTest, RefutesPathLossyBehindAPolicerThatTheDemandCannotFill) {
  scenario_.sites[1].uplink_queue = {.queue_ms = 0, .burst_kb = 16};
  expect_true_only_with("unreachable", {"path_lossy", "b", "a", {}, 5}, [&] { scenario_.sites[1].uplink_mbps = 4; });
}

TEST_F(CauseOracleTest, RefutesClockError) {
  for (Site& site : scenario_.sites) site.wall_clock_error_ms = 1;
  expect_true_only_with("unreachable", {"clock_error", "b", "", 50ms},
                        [&] { scenario_.sites[1].wall_clock_error_ms = 50; });
}

// The oracle refutes the spectator's error, but accepts it once the space has a distant edge outside its path.
TEST_F(CauseOracleTest, ExpectedFailureAnUnrelatedEdgeExcusesASpectatorsClockError) {
  scenario_.viewers[0].site_index = add_edge_site("eu", 30);
  expect_true_only_with("unreachable", {"clock_error", "b", "", 400ms}, [&] { add_edge_site("asia", 200); });
}

TEST_F(CauseOracleTest, RefutesPhaseGap) {
  scenario_.sites[0].rig = {.sensor_fps = 10};
  expect_true_only_with("unsynchronized", {"phase_gap", "b", "b", 40ms}, [&] {
    for (int tick = 80; tick < kTickCount; ++tick) get_frame("b/2", tick).capture_time -= 40ms;
  });
}

TEST_F(CauseOracleTest, RefutesBetweenCaptures) {
  scenario_.sites[0].rig = {.sensor_fps = 10};
  expect_true_only_with("unsynchronized", {"between_captures", "b", "", 100ms},
                        [&] { scenario_.events.push_back({.action = SetCamera{.stream = "a/0", .fps = 10.1}}); });
}

TEST_F(CauseOracleTest, AcceptsBetweenCapturesInASlowSpaceOnlyBeforeTheFirstFrame) {
  scenario_.stream.fps = 1;
  add_event(3s, history::StreamStatus{"b/2", false, "unsynchronized", {"between_captures", "b", "", 1s}});
  grant_stream(4s, "b/2");
  EXPECT_TRUE(has_false_cause());
  remove_frames("b/2", 0, 40);
  EXPECT_FALSE(has_false_cause());
  remove_frames("b/2", 40, 90);
  add_event(8s, history::StreamStatus{"b/2", false, "unsynchronized", {"between_captures", "b", "", 1s}});
  grant_stream(9s, "b/2");
  EXPECT_TRUE(has_false_cause());
}

TEST_F(CauseOracleTest, RefutesLastingSilenceOnAHealthyPath) {
  expect_true_only_with("unreachable", {"no_frames", "b", "a"}, [&] { link_.loss_percent = 30; });
}

TEST_F(CauseOracleTest, RefutesLateFramesThatMeetTheDeadline) {
  expect_true_only_with("unreachable", {"late_frames", "b", "a", 150ms},
                        [&] { scenario_.viewers[0].deadline_ms = 140; });
}

TEST_F(CauseOracleTest, RejectsASilenceThatIncludesADelivery) {
  add_event(8s, history::StreamStatus{"b/2", false, "unreachable", {"no_frames", "b", "a", 900ms}});
  grant_stream(8s + 1ms, "b/2");
  EXPECT_THAT(get_violation_kinds(), testing::ElementsAre("rank_order.detail"));
}

}  // namespace
}  // namespace viewcast::checker
