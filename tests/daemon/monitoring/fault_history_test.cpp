// Faults that one moment's status does not show, or shows at the wrong site.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/monitored_run.h"

namespace viewcast {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

// Eight events with `fields`, from start_s on.
std::string repeat_event(const std::string& fields, double start_s, double period_s, double duration_s) {
  std::string events;
  for (int index = 0; index < 8; ++index) {
    events += fmt::format(R"({}{{"time_s": {}, "duration_s": {}, {}}})", index > 0 ? "," : "",
                          start_s + (index * period_s), duration_s, fields);
  }
  return events;
}

// The parameters are the interval between reports, and the start of the fault in seconds.
class SampledFault : public testing::TestWithParam<std::tuple<Duration, double>> {};

INSTANTIATE_TEST_SUITE_P(, SampledFault,
                         testing::Combine(testing::Values(1s, 4s), testing::Values(5.1, 6.3, 7.6, 8.8)));

TEST_P(SampledFault, RecurringCameraPauseIsOneProblemAndLowersTheGraph) {
  const auto [report_interval, start_s] = GetParam();
  for (const std::string site : {"a", "b"}) {
    scenario::Scenario scenario =
        make_scenario(repeat_event(fmt::format(R"("type": "pause_camera", "stream": "{}/0")", site), start_s, 4, 2.5));
    scenario.viewers[0].rankings[0].streams[0] = site + "/0";
    MonitoredRun run(scenario, report_interval);
    for (Duration time = 22s; time <= 35s; time += 1s) {
      EXPECT_THAT(run.list_faults_at(time), ElementsAre(ContainsRegex("^camera_offline " + site +
                                                                      ": camera 0 .*1 viewer loses 55% of its view")));
    }
    // The camera has 55% of the ranking's weight, and is paused for 62.5% of the time.
    const SiteSample sample = run.monitor.get_history().series.at(2).samples.back().value_or(SiteSample{});
    EXPECT_NEAR(sample.quality.value_or(0), 0.66, 0.08);
    EXPECT_THAT(run.list_faults_at(55s), IsEmpty());
    EXPECT_THAT(run.list_events_at(55s), ElementsAre(StartsWith("camera_offline " + site)));
  }
}

TEST_P(SampledFault, RecurringPartitionIsBlamedOnTheSiteThatIsCutOff) {
  const auto [report_interval, start_s] = GetParam();
  for (const auto& [sides, expected] :
       {std::pair(R"([["c"], ["a", "b"]])", "site_down c:"), std::pair(R"([["a"], ["b", "c"]])", "site_isolated a:")}) {
    scenario::Scenario scenario =
        make_scenario(repeat_event(fmt::format(R"("type": "partition", "sides": {})", sides), start_s, 5, 2.5));
    scenario.viewers[0].rankings[0].streams = {"a/0", "b/0"};
    MonitoredRun run(scenario, report_interval);
    for (Duration time = 30s; time <= 42s; time += 1s)
      EXPECT_THAT(run.list_faults_at(time), ElementsAre(StartsWith(expected))) << to_seconds(time);
    EXPECT_THAT(run.list_faults_at(70s), IsEmpty());
    EXPECT_THAT(run.list_events_at(70s), Each(StartsWith(expected)));
  }
}

TEST_P(SampledFault, SiteThatIsCutOffBlamesNoOtherSite) {
  const auto [report_interval, start_s] = GetParam();
  scenario::Scenario scenario = make_scenario(
      fmt::format(R"({{"time_s": {}, "type": "partition", "sides": [["a"], ["b", "c"]], "duration_s": 12}})", start_s));
  scenario.viewers[0].site_index = 0;
  MonitoredRun run(scenario, report_interval);
  const auto expected =
      ElementsAre("site_isolated a: it is cut off from all 2 other sites; 1 viewer loses 100% of its view");
  EXPECT_THAT(run.list_faults_at(from_seconds(start_s) + 5500ms), expected);
  EXPECT_THAT(run.list_faults_at(32s), IsEmpty());
  EXPECT_THAT(run.list_events_at(32s), expected);
}

TEST_P(SampledFault, TakeoverRaisesNoProblemButTheDeadGateway) {
  const auto [report_interval, start_s] = GetParam();
  for (const char* site : {"a", "b", "c"}) {
    MonitoredRun run(
        fmt::format(R"({{"time_s": {}, "type": "kill_gateway", "site": "{}", "gateway": 0}})", start_s, site),
        report_interval);
    EXPECT_THAT(run.list_events_at(25s),
                testing::UnorderedElementsAre(StartsWith("takeover"), StartsWith("gateway_down")));
  }
}

TEST(FaultHistory, LossyLinkIsAnEventThatClearsInSeconds) {
  MonitoredRun run(R"({"time_s": 5, "type": "set_link", "sites": ["b", "c"], "loss_percent": 20},
                      {"time_s": 35, "type": "set_link", "sites": ["b", "c"], "loss_percent": 0})");
  for (const Duration time : {12s, 34s})
    EXPECT_THAT(run.list_faults_at(time), Contains(ContainsRegex("^path_lossy b: the link to c loses [123].% of")));
  EXPECT_THAT(describe_faults(run.list_problems_at(45s), Severity::kNotice), Each(StartsWith("timing_unverified")));
  EXPECT_THAT(run.list_events_at(45s), Each(StartsWith("path_lossy")));
}

TEST(FaultHistory, DelayStepIsALongerRouteAndNoTransfer) {
  scenario::Scenario scenario =
      make_scenario(R"({"time_s": 10, "type": "set_link", "sites": ["b", "c"], "delay_ms": 180})");
  for (scenario::Link& link : scenario.links) link.settings.delay_ms = 85;
  EXPECT_THAT(
      MonitoredRun(scenario).list_events_at(30s),
      testing::UnorderedElementsAre(
          ContainsRegex("^route_changed b: the route to c became longer: its delay went from 8[4-6] to 1(79|80|81) ms"),
          ContainsRegex("^route_changed c: the route to b became longer")));
}

TEST(FaultHistory, ViewerThatDiesIsAnEventUntilItReturns) {
  MonitoredRun run(R"({"type": "kill_viewer", "viewer": "wall", "restart_after_s": 25})");
  ASSERT_THAT(run.list_events_at(40s), ElementsAre("viewer_silent c: viewer wall has stopped responding"));
  EXPECT_NEAR(to_seconds(run.monitor.get_history().events[0].end_time.value_or(kNever) - TimePoint()), 28, 1.5);
}

TEST(FaultHistory, SitesThatNeedARelayAreHealthyButAFailedLinkIsAnEvent) {
  scenario::Scenario scenario = make_scenario("");
  scenario.links.pop_back();
  for (scenario::Site& site : scenario.sites) site.wall_clock_error_ms = 0.5;
  EXPECT_THAT(describe_faults(MonitoredRun(scenario).list_problems_at(20s), Severity::kNotice), IsEmpty());
  EXPECT_THAT(MonitoredRun(R"({"type": "set_link", "sites": ["b", "c"], "loss_percent": 100})").list_events_at(20s),
              ElementsAre(StartsWith("link_down b: the direct link to c")));
}

TEST(FaultHistory, CostliestProblemComesFirstAlthoughItIsTheNewest) {
  MonitoredRun run(R"({"type": "kill_camera", "stream": "a/0"}, {"time_s": 5, "type": "kill_camera", "stream": "b/2"},
                      {"time_s": 7, "type": "kill_camera", "stream": "b/0"})");
  EXPECT_THAT(run.list_faults_at(15s), ElementsAre(ContainsRegex("b: camera 0 .*; 1 viewer loses 55% of its view$"),
                                                   ContainsRegex("b: camera 2 .*; 1 viewer loses 18% of its view$"),
                                                   ContainsRegex("a: camera 0 [^;]*$")));
}

TEST(FaultHistory, StreamThatDoesNotExistIsAProblemButOneThatIsNotPermittedIsNone) {
  const SiteId other_site = make_site_id("b");
  const ViewerStatus viewer{
      .viewer_name = "wall",
      .streams = {{{make_site_id("a"), 7}, StreamState::kOffline},
                  {{other_site, 0}, StreamState::kOffline, RefusalDetail::make_not_permitted(other_site)}}};
  SpaceMonitor monitor;
  for (TimePoint now; now < TimePoint(5s); now += 1s)
    monitor.record_status(merge_reports(now, {.site_name = "a", .is_active = true, .viewers = {viewer}}, {}));
  EXPECT_THAT(describe_faults(monitor.list_problems()),
              ElementsAre(StartsWith("stream_missing a: viewer wall requests a/7")));
}

TEST(FaultHistory, MistypedSiteIsAProblemOfTheViewersSiteAndHasNoTree) {
  const StreamId stream{make_site_id("mistyped"), 0};
  const ViewerStatus viewer{
      .viewer_name = "wall",
      .streams = {{stream, StreamState::kUnreachable, RefusalDetail::make_site_down(stream.site)}}};
  const SpaceStatus status = merge_reports(
      {},
      {.site_name = "a", .is_active = true, .tree_nodes = {{.track = make_track_id(stream, 0)}}, .viewers = {viewer}},
      {});
  EXPECT_THAT(
      describe_faults(diagnose_space(status)),
      ElementsAre(StartsWith("stream_missing a: viewer wall requests a stream of a site that is not in the space")));
  EXPECT_THAT(nlohmann::json::parse(format_status_json(status)).at("trees"), IsEmpty());
}

TEST(FaultHistory, CameraThatStartsSoonAfterItsGatewayLeavesNoEvent) {
  const auto list_events = [](Duration camera_start_time) {
    SpaceMonitor monitor;
    for (Duration time{}; time < 30s; time += 1s) {
      const bool has_started = time >= camera_start_time;
      const CameraStatus camera{.is_publishing = has_started,
                                .frame_count = has_started ? 1U : 0U,
                                .outage_duration = std::min(time, camera_start_time)};
      GatewayStatus gateway{.site_name = "a", .is_active = true, .cameras = {camera}};
      gateway.uptime = time;
      monitor.record_status(merge_reports(TimePoint(time), gateway, {}));
    }
    return describe_faults(monitor.get_history().events);
  };
  EXPECT_THAT(list_events(6s), IsEmpty());
  EXPECT_THAT(list_events(15s), ElementsAre(StartsWith("camera_offline a")));
}

TEST(FaultHistory, EventOfALateCameraSaysThatItWasNotConnected) {
  SpaceMonitor monitor;
  for (Duration time{}; time < 60s; time += 1s) {
    const CameraStatus camera{.is_connected = time >= 44s, .is_publishing = time >= 46s};
    monitor.record_status(
        merge_reports(TimePoint(time), {.site_name = "a", .is_active = true, .uptime = time, .cameras = {camera}}, {}));
  }
  EXPECT_THAT(describe_faults(monitor.get_history().events),
              ElementsAre("camera_offline a: camera 0 is not connected"));
}

TEST(FaultHistory, EventOfAFullUplinkHasTheFiguresOfTheFault) {
  MonitoredRun run(R"({"type": "set_site", "site": "b", "uplink_mbps": 1.8},
                      {"time_s": 38, "type": "set_site", "site": "b", "uplink_mbps": 20})",
                   4s);
  EXPECT_THAT(run.list_faults_at(60s), IsEmpty());
  EXPECT_THAT(run.list_events_at(60s),
              Contains(ContainsRegex("^uplink_full b: .* is full: .* of [12]\\.[0-9] Mbps in use")));
}

TEST(FaultHistory, GatewayLogsItsOwnSuspension) {
  SpaceMonitor monitor;
  for (const Duration time : {1s, 2s, 21s, 22s})
    monitor.record_status(merge_reports(TimePoint(time), {.site_name = "a", .is_active = true}, {}));
  const std::vector<Problem> events = monitor.get_history().events;
  ASSERT_THAT(describe_faults(events), ElementsAre(StartsWith("gateway_down a: gateway 0 does not respond")));
  EXPECT_EQ(events[0].end_time, events[0].start_time + 19s);
}

TEST(FaultHistory, ProblemNamesTheSitesOfTheViewersThatItAffects) {
  MonitoredRun run(R"({"type": "set_site", "site": "b", "uplink_mbps": 1.8})");
  const Problem problem = run.list_problems_at(18s).at(0);
  EXPECT_EQ(problem.site_name, "b");
  EXPECT_THAT(problem.cost.viewer_site_names, ElementsAre("c"));
}

}  // namespace
}  // namespace viewcast
