// Faults of a simulated space, as the monitor of site a names them.
#include "daemon/monitoring/space_monitor.h"

#include <gmock/gmock.h>

#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/monitored_run.h"
#include "daemon/monitoring/watchers.h"

namespace viewcast {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(SpaceMonitor, HealthySpaceHasNoFault) {
  MonitoredRun run("");
  EXPECT_THAT(run.list_faults_at(15s), IsEmpty());
  EXPECT_THAT(describe_faults(run.monitor.get_history().events), IsEmpty());
}

TEST(SpaceMonitor, AnAnswerHasTheCurrentAirStateAndNotTheRecordedOne) {
  const SpaceStatus on_air = merge_reports(TimePoint(1s), {.site_name = "a", .is_active = true}, {});
  SpaceStatus off_air = on_air;
  off_air.gateway.is_off_air = true;
  SpaceStatus off_since_start = off_air;
  off_since_start.gateway.is_off_air_since_start = true;
  const auto list_remedies = [](const SpaceStatus& recorded_status, const SpaceStatus& current_status) {
    SpaceMonitor monitor;
    monitor.record_status(recorded_status);
    std::vector<std::string> remedies;
    for (const Problem& problem : monitor.list_current_problems(current_status)) {
      if (problem.kind == "off_air") remedies.push_back(problem.remedy);
    }
    return remedies;
  };
  EXPECT_THAT(list_remedies(off_since_start, on_air), IsEmpty());
  GatewayStatus old_report = off_air.gateway;
  old_report.cameras = {{.is_off_air = true}};
  EXPECT_THAT(list_remedies(off_air, merge_reports(TimePoint(1s), {.site_name = "a"}, {old_report})), IsEmpty());
  EXPECT_THAT(list_remedies(on_air, off_air), ElementsAre(HasSubstr("This is no fault")));
  EXPECT_THAT(list_remedies(off_since_start, off_air), ElementsAre(HasSubstr("This is no fault")));
}

TEST(SpaceMonitor, NamesEachFaultOnceAtItsCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"type": "stop_gateway", "site": "b", "gateway": 1}, {"time_s": 6, "type": "stop_gateway", "site": "b", "gateway": 0})",
       "^site_stopped b:"},
      {R"({"type": "kill_gateway", "site": "b", "gateway": 0})", "^gateway_down b: gateway 0 "},
      {R"({"type": "set_site", "site": "b", "uplink_mbps": 1.8})",
       "^uplink_full b: .* [01]\\.[0-9] of [12]\\.[0-9] Mbps in use; . streams refused; 1 viewer loses"},
      {R"({"type": "set_last_hop", "viewer": "wall", "mbps": 1.8})",
       "^last_hop_full c: .*viewer wall.* of [12]\\.[0-9] Mbps"},
      {R"({"type": "set_camera", "stream": "b/1", "publish_delay_ms": 220})",
       "^camera_slow b: camera 1 publishes 2[23]. ms"},
      {R"({"type": "kill_camera", "stream": "b/2"})", "^camera_offline b: camera 2 "}};
  for (const auto& [events, expected] : cases) {
    EXPECT_THAT(MonitoredRun(events).list_faults_at(18s), ElementsAre(ContainsRegex(expected))) << events;
  }
}

TEST(SpaceMonitor, BlamesTheCameraAndNotTheViewerForFramesThatItDoesNotSend) {
  const ViewerStatus viewer{.streams = {{.stream = {make_site_id("a"), 0}, .state = StreamState::kFlowing}},
                            .lost_share = 0.6F};
  const GatewayStatus destination{.site_name = "b", .viewers = {viewer}};
  const auto list_faults = [&](const CameraStatus& camera) {
    const GatewayStatus source{.site_name = "a", .cameras = {camera}};
    std::vector<Problem> problems = diagnose_site(source, {&source, &destination});
    std::ranges::move(diagnose_site(destination, {&source, &destination}), std::back_inserter(problems));
    return describe_faults(problems);
  };
  EXPECT_THAT(list_faults({.is_publishing = true, .is_keyframe_overdue = true}),
              ElementsAre(ContainsRegex("^keyframe_overdue a: camera 0 .*1 viewer loses 60%")));
  EXPECT_THAT(list_faults({.is_publishing = true, .skipped_share = 0.5F}), ElementsAre(HasSubstr("camera_skipping a")));
  EXPECT_THAT(list_faults({.is_publishing = true, .skipped_share = 0.2F}),
              Contains(HasSubstr("viewer_losing_frames b")));
  EXPECT_THAT(list_faults({.camera_index = 1, .is_publishing = true, .is_keyframe_overdue = true}),
              Contains(HasSubstr("viewer_losing_frames b")));
}

TEST(SpaceMonitor, CountsTheCostOfSkippedTicksThatTheViewerDoesNotReport) {
  const ViewerStatus viewer{.streams = {{.stream = {make_site_id("a"), 0}, .state = StreamState::kFlowing}}};
  GatewayStatus destination{.site_name = "b", .viewers = {viewer, viewer}};
  destination.viewers[1].is_paused = true;
  const GatewayStatus source{.site_name = "a", .cameras = {{.is_publishing = true, .skipped_share = 0.5F}}};
  EXPECT_THAT(describe_faults(diagnose_site(source, {&source, &destination})),
              ElementsAre(ContainsRegex("^camera_skipping a: .*1 viewer loses 50%")));
}

TEST(SpaceMonitor, NamesAStandbyThatReachesNoOtherSiteButNotOneBehindANat) {
  MonitoredRun run(R"({"type": "cut_gateway", "site": "b", "gateway": 1, "peers": "sites", "duration_s": 20})");
  EXPECT_THAT(run.list_faults_at(22s), ElementsAre(HasSubstr("standby_isolated b: gateway 1 ")));
  EXPECT_THAT(run.list_faults_at(45s), IsEmpty());

  scenario::Scenario scenario = make_scenario("");
  scenario.sites[1].is_behind_nat = true;
  EXPECT_THAT(MonitoredRun(scenario).list_faults_at(15s), IsEmpty());
}

TEST(SpaceMonitor, NamesARigThatTheViewerRefusesForItsPhase) {
  scenario::Scenario scenario = make_scenario("");
  for (size_t index = 0; index < 3; ++index) {
    scenario::Rig& rig = scenario.sites[index].rig.emplace();
    rig.sensor_fps = 15;
    rig.phase_ms = 22.2 * static_cast<double>(index);
  }
  scenario.viewers[0].rankings[0].streams = {"a/0", "c/0", "b/2"};
  EXPECT_THAT(MonitoredRun(scenario).list_faults_at(12s),
              Contains(ContainsRegex("^rig_out_of_phase .: the selected exposure of camera .*1 stream refused")));
}

TEST(SpaceMonitor, NamesTheQueueOfATcpTransfer) {
  MonitoredRun run(R"({"type": "tcp_transfer", "site": "b", "round_trip_ms": 20, "duration_s": 60})");
  EXPECT_THAT(run.list_faults_at(25s), Contains(ContainsRegex("^line_queue b: .*TCP")));
}

TEST(SpaceMonitor, NamesAKeyFrameThatIsTooLargeWithASizeThatFits) {
  const auto list_faults = [](double keyframe_size_kb) {
    scenario::Scenario scenario = make_scenario("");
    scenario.viewers[0].rankings[0].streams = {"b/0"};
    for (scenario::Link& link : scenario.links) link.settings.delay_ms = 180;
    scenario.stream = {.mbps = 4, .size_jitter = 0, .keyframe_interval = 30};
    scenario.stream.keyframe_size_ratio = 29 * keyframe_size_kb / (1000 - keyframe_size_kb);  // 30 frames are 1,000 kB.
    return MonitoredRun(scenario).list_faults_at(15s);
  };
  const std::vector<std::string> faults = list_faults(400);
  ASSERT_THAT(faults, ElementsAre(ContainsRegex(
                          "^keyframe_too_large b: layer 0 of camera 0 has key frames of (39.|40.) kB.* to c, where")));
  const double fitting_size_kb = std::stod(faults[0].substr(faults[0].find("where ") + 6));
  EXPECT_THAT(list_faults(1.25 * fitting_size_kb), testing::Not(IsEmpty()));
  EXPECT_THAT(list_faults(fitting_size_kb), IsEmpty());
}

TEST(SpaceMonitor, LogsAnOutageLeavesAGapAndPassesBothToARestartedSibling) {
  MonitoredRun run(R"({"time_s": 12, "type": "kill_gateway", "site": "b", "gateway": 0, "restart_after_s": 30},
                      {"time_s": 12, "type": "kill_gateway", "site": "b", "gateway": 1, "restart_after_s": 30})");
  EXPECT_THAT(run.list_faults_at(22s), ElementsAre(HasSubstr("site_down b:")));
  EXPECT_THAT(run.list_faults_at(55s), IsEmpty());
  SpaceMonitor sibling;
  sibling.load_history(TimePoint(1h + 55s), {.bytes = run.monitor.save_history(), .clock_offset = 1h});

  const SpaceHistory history = sibling.get_history();
  const auto outage = std::ranges::find(history.events, "site_down", &Problem::kind);
  ASSERT_NE(outage, history.events.end());
  EXPECT_NEAR(to_seconds(outage->start_time - TimePoint(1h)), 14, 2);
  EXPECT_NEAR(to_seconds(outage->end_time.value_or(kNever) - TimePoint(1h)), 44, 3);
  std::vector<bool> sample_flags;
  for (const auto& sample : history.series.at(1).samples) sample_flags.push_back(sample.has_value());
  EXPECT_THAT(sample_flags, ElementsAre(true, false, false, false, true));
}

TEST(SpaceMonitor, KeepsOneHourAndThenForgetsAStoppedSite) {
  SpaceMonitor monitor;
  const GatewayStatus gateway{.site_name = "a", .is_active = true, .departed_site_names = {"b"}};
  for (TimePoint now; now < TimePoint(70min); now += 2s) monitor.record_status(merge_reports(now, gateway, {}));
  EXPECT_EQ(monitor.get_history().series.at(0).samples.size(), SpaceHistory::kMaxSampleCount);
  EXPECT_THAT(describe_faults(monitor.list_problems()), IsEmpty());
  EXPECT_THAT(describe_faults(monitor.get_history().events), ElementsAre(HasSubstr("site_stopped b:")));
}

TEST(SpaceMonitor, ListsAFaultThroughoutTheOverlappingOutagesOfBothOtherSites) {
  SpaceMonitor monitor;
  for (Duration time{}; time < 40s; time += 1001ms) {
    GatewayStatus gateway{
        .site_name = "a", .is_active = true, .sites = {{make_site_id("b"), "b"}, {make_site_id("c"), "c"}}};
    if (time > 25s) gateway.sites[0].link.emplace();
    if (time < 10s) gateway.sites[1].link.emplace();
    monitor.record_status(merge_reports(TimePoint(time), gateway, {}));
    if (time < 4s) continue;
    EXPECT_THAT(describe_faults(monitor.list_problems()),
                Contains(ContainsRegex(time < 25s ? "^site_down b" : "^site_isolated a|^site_down c")))
        << to_seconds(time);
  }
}

TEST(ProblemTracker, ARecurringProblemHasNoCostWhileItIsAbsent) {
  ProblemTracker tracker;
  const Problem outage{.kind = "camera_offline", .cost = {2, 1}, .evidence = Evidence::kOutage};
  for (Duration time{}; time < 60s; time += 1s)
    tracker.record_problems(TimePoint(time), std::vector(time % 24s < 2s ? 1 : 0, outage), 0s);
  EXPECT_EQ(tracker.list_problems().at(0).cost.viewer_count, 0);
  EXPECT_THAT(tracker.list_problems().at(0).description, HasSubstr("recovered"));
  EXPECT_EQ(tracker.list_events().at(0).cost.viewer_count, 2);
}

TEST(Watchers, OmitAViewerThatHasStoppedResponding) {
  SpaceStatus status{.gateway = {.site_name = "a"}};
  ViewerStatus& viewer = status.gateway.viewers.emplace_back();
  viewer.streams = {{.stream = {make_site_id("a"), 0}, .state = StreamState::kFlowing}};
  EXPECT_EQ(list_watchers(status).size(), 1);
  viewer.is_paused = true;
  EXPECT_THAT(list_watchers(status), IsEmpty());
}

TEST(ProblemTracker, WaitsForASecondReportAndKeepsCriticalEventsInAFullLog) {
  ProblemTracker tracker;
  for (Duration time{}; time < 10s; time += 1s) tracker.record_problems(TimePoint(time), {{.kind = "link_full"}}, time);
  EXPECT_THAT(tracker.list_problems(), IsEmpty());
  tracker.record_problems(TimePoint(10s), {{.kind = "link_full"}}, 0s);
  EXPECT_EQ(tracker.list_problems().at(0).start_time, TimePoint());

  tracker.add_event({.kind = "site_down", .severity = Severity::kCritical, .start_time = TimePoint(-1s)});
  for (size_t count = 0; count < 2 * ProblemTracker::kMaxEventCount; ++count) tracker.add_event({});
  EXPECT_EQ(tracker.list_events().size(), ProblemTracker::kMaxEventCount + 1);
  EXPECT_EQ(tracker.list_events().back().kind, "site_down");
}

TEST(SiteDiagnosis, IgnoresTheQueueOfAnIdleLink) {
  const SiteId peer = make_site_id("b");
  GatewayStatus gateway{.sites = {{peer, "b", 0, LinkStatus{.queue_delay = 40ms, .is_in_use = true}}}};
  EXPECT_EQ(std::ranges::count(diagnose_site(gateway), "link_degraded", &Problem::kind), 0);
  gateway.tree_nodes = {{.state = StreamState::kFlowing, .children = {peer}, .rate = BitRate::from_mbps(1)}};
  EXPECT_EQ(std::ranges::count(diagnose_site(gateway), "link_degraded", &Problem::kind), 1);
  EXPECT_THAT(describe_faults(diagnose_site(gateway), Severity::kNotice),
              Contains("link_degraded : the link to b queues its packets for 40 ms"));
}

TEST(SiteDiagnosis, NamesBothEndsForAQueueOnTheOnlyLink) {
  const GatewayStatus gateway{.sites = {{make_site_id("b"), "b", 0, LinkStatus{}}},
                              .downlink_condition = {.competing_delay = 130ms}};
  EXPECT_THAT(describe_faults(diagnose_site(gateway)),
              ElementsAre(HasSubstr("130 ms in the downlink or the uplink of b")));
}

TEST(SiteDiagnosis, SplitsAnAddressProblemFromItsRemedy) {
  const Problem problem =
      diagnose_site({.address_problems = {"gw.example does not resolve; check its DNS record"}}).at(0);
  EXPECT_EQ(problem.description, "gw.example does not resolve");
  EXPECT_EQ(problem.remedy, "Check its DNS record.");
}

}  // namespace
}  // namespace viewcast
