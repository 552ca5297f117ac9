// Edges, spectators and cameras that the space file lists, and what the monitor says when they fail.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/wire/codec.h"
#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/monitored_run.h"

namespace viewcast {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

// The studios a and b, the relay "hub", two edges at eu, and one at us that only they reach. Each edge site has three
// spectators.
scenario::Scenario make_show(const std::string& events) {
  auto document = nlohmann::json::parse(R"({
    "name": "show", "duration_s": 90, "queue_ms": 150, "stream": {"mbps": 1},
    "sites": [{"name": "a", "camera_count": 1, "uplink_mbps": 20, "downlink_mbps": 20},
              {"name": "b", "camera_count": 2, "uplink_mbps": 20, "downlink_mbps": 20},
              {"name": "hub", "camera_count": 0, "uplink_mbps": 20, "downlink_mbps": 20},
              {"name": "eu", "camera_count": 0, "uplink_mbps": 40, "downlink_mbps": 40, "role": "edge"},
              {"name": "us", "camera_count": 0, "uplink_mbps": 40, "downlink_mbps": 40, "role": "edge", "gateway_count": 1}],
    "links": [{"sites": ["a", "b"], "mbps": 20, "delay_ms": 20}, {"sites": ["a", "hub"], "mbps": 20, "delay_ms": 20},
              {"sites": ["b", "hub"], "mbps": 20, "delay_ms": 20}, {"sites": ["hub", "eu"], "mbps": 20, "delay_ms": 5},
              {"sites": ["eu", "us"], "mbps": 20, "delay_ms": 20}]})");
  for (int index = 0; index < 6; ++index) {
    document["viewers"].push_back(
        {{"name", fmt::format("fan{}", index)},
         {"site", index < 3 ? "eu" : "us"},
         {"rankings", nlohmann::json::parse(R"([{"time_s": 0, "streams": ["b/0", "b/1"]}])")}});
  }
  document["events"] = nlohmann::json::parse("[" + events + "]");
  std::vector<std::string> warnings;
  return scenario::parse_scenario(document.dump(), "show.json", warnings);
}

// The parameter is the interval between reports.
class MonitoredShow : public testing::TestWithParam<Duration> {
 protected:
  static std::unique_ptr<MonitoredRun> start_show(const std::string& events) {
    auto run = std::make_unique<MonitoredRun>(make_show(events), GetParam());
    run->files[2].edge_names = {"eu/0", "eu/1", "us/0"};
    return run;
  }
};

INSTANTIATE_TEST_SUITE_P(, MonitoredShow, testing::Values(1s, 4s));

TEST_P(MonitoredShow, ATakeoverAtTheOriginRaisesNoProblemOfAnEdge) {
  const auto run = start_show(R"({"time_s": 12.7, "type": "kill_gateway", "site": "hub", "gateway": 0})");
  EXPECT_THAT(run->list_faults_at(12s), IsEmpty());
  EXPECT_THAT(run->list_events_at(30s),
              testing::UnorderedElementsAre(StartsWith("takeover"), StartsWith("gateway_down")));
}

TEST_P(MonitoredShow, ADeadEdgeIsAWarningUntilItReturns) {
  const auto run =
      start_show(R"({"time_s": 6, "type": "kill_gateway", "site": "eu", "gateway": 0, "restart_after_s": 15})");
  const auto expected = ElementsAre("edge_down eu: edge eu/0 is not connected to an origin");
  EXPECT_THAT(run->list_faults_at(20s), expected);
  EXPECT_THAT(run->list_faults_at(35s), IsEmpty());
  EXPECT_THAT(run->list_events_at(35s), expected);
}

TEST_P(MonitoredShow, TheLossOfAllEdgesIsCritical) {
  const auto run = start_show(R"({"time_s": 6, "type": "set_link", "sites": ["hub", "eu"], "loss_percent": 100})");
  const std::vector<Problem> problems = run->list_problems_at(20s);
  EXPECT_THAT(describe_faults(problems, Severity::kCritical), testing::SizeIs(3));
  uint32_t viewer_count = 0;
  for (const Problem& problem : problems) viewer_count += problem.cost.viewer_count;
  EXPECT_EQ(viewer_count, 6);
}

TEST_P(MonitoredShow, ADeadOriginIsNoFaultOfItsEdges) {
  const auto run = start_show(R"({"time_s": 6, "type": "kill_gateway", "site": "hub", "gateway": 0},
                                 {"time_s": 6, "type": "kill_gateway", "site": "hub", "gateway": 1})");
  EXPECT_THAT(run->list_events_at(30s), ElementsAre(StartsWith("site_down hub")));
}

TEST_P(MonitoredShow, ABlankAudienceIsOneProblemAtItsCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"("type": "set_link", "sites": ["hub", "eu"], "mbps": 0.6)",
       "^link_full hub: the link from hub to eu .*; 6 viewers lose 100%"},
      {R"("type": "set_link", "sites": ["eu", "us"], "mbps": 0.6)",
       "^link_full eu: the link from eu to us .*; 3 viewers lose 100%"},
      {R"("type": "set_site", "site": "b", "uplink_mbps": 0.6)", "^uplink_full b: .*; 6 viewers lose 100%"},
      {R"("type": "kill_camera", "stream": "b/0")", "^camera_offline b: camera 0 .*; 6 viewers lose 67%"}};
  for (const auto& [event, expected] : cases) {
    EXPECT_THAT(start_show(R"({"time_s": 5, )" + event + "}")->list_faults_at(25s),
                ElementsAre(ContainsRegex(expected)))
        << event;
  }
}

std::vector<std::string> record_statuses(SpaceMonitor& monitor, const GatewayStatus& gateway, Duration start_time,
                                         Duration end_time) {
  for (Duration time = start_time; time < end_time; time += 1s)
    monitor.record_status(merge_reports(TimePoint(time), gateway, {}));
  return describe_faults(monitor.list_problems());
}

TEST(ListedMembers, AnEdgeThatNeverStartedIsAWarningUntilTheFileOmitsIt) {
  SpaceMonitor monitor;
  GatewayStatus gateway{.site_name = "hub", .is_active = true, .listed_edge_names = {"eu/0"}};
  EXPECT_THAT(record_statuses(monitor, gateway, 0s, 10s),
              ElementsAre("edge_down eu: edge eu/0 is not connected to an origin"));
  gateway.edges = {{.name = "eu/0"}};
  EXPECT_THAT(record_statuses(monitor, gateway, 10s, 20s), IsEmpty());
  EXPECT_THAT(record_statuses(monitor, {.site_name = "hub", .is_active = true}, 20s, 30s), IsEmpty());
}

TEST(ListedMembers, AnUnlistedEdgeIsMissedForAnHour) {
  SpaceMonitor monitor;
  record_statuses(monitor, {.site_name = "hub", .is_active = true, .edges = {{.name = "eu/0"}}}, 0s, 1s);
  const GatewayStatus gateway{.site_name = "hub", .is_active = true};
  EXPECT_THAT(record_statuses(monitor, gateway, 1s, 59min), ElementsAre(StartsWith("edge_down eu")));
  EXPECT_THAT(record_statuses(monitor, gateway, 59min, 61min), IsEmpty());
}

TEST(ListedMembers, AFullEdgeIsAWarningOnlyIfNoOtherHasRoom) {
  SpaceMonitor monitor;
  GatewayStatus gateway{.site_name = "hub", .is_active = true, .edges = {{.name = "eu/0"}, {.name = "eu/1"}}};
  gateway.edges[0].is_full = true;
  EXPECT_THAT(record_statuses(monitor, gateway, 0s, 10s), IsEmpty());
  EXPECT_THAT(describe_faults(monitor.list_problems(), Severity::kNotice),
              Contains("edge_full eu: edge eu/0 is full and refuses newcomers"));
  gateway.edges[1].is_full = true;
  EXPECT_THAT(record_statuses(monitor, gateway, 10s, 20s),
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::EndsWith("no other edge has room"))));
  gateway.edges = {{.name = "eu/0"}, {.name = "eu/1"}};
  EXPECT_THAT(record_statuses(monitor, gateway, 20s, 40s), IsEmpty());
}

TEST(ListedMembers, AnEdgeIsStalledIfMostOfItsViewersAre) {
  SpaceMonitor monitor;
  GatewayStatus gateway{.site_name = "hub",
                        .is_active = true,
                        .edges = {{.name = "eu/0", .viewer_count = 100, .stalled_count = 20},
                                  {.name = "eu/1", .viewer_count = 2, .stalled_count = 2}}};
  EXPECT_THAT(record_statuses(monitor, gateway, 0s, 10s), IsEmpty());
  gateway.edges[0].stalled_count = 90;
  EXPECT_THAT(record_statuses(monitor, gateway, 10s, 20s),
              ElementsAre(StartsWith("edge_stalled eu: edge eu/0 has no acknowledgements from 90 of its 100 viewers")));
}

TEST(ListedMembers, ACameraThatNeverStartedIsAProblemOfItsOwnSite) {
  scenario::Scenario scenario = make_scenario("");
  scenario.sites[1].camera_count = 2;
  MonitoredRun run(scenario);
  run.files[1].camera_count = 3;
  EXPECT_THAT(run.list_faults_at(10s),
              ElementsAre("camera_offline b: camera 2 is not connected; 1 viewer loses 18% of its view"));
}

TEST(ListedMembers, AnOriginWithoutSourcesHasNoNoticeOfStartingOffTheAir) {
  GatewayStatus gateway{.is_off_air = true, .is_off_air_since_start = true};
  EXPECT_THAT(diagnose_air_state(gateway), testing::SizeIs(1));
  gateway.listed_edge_names = {"eu/0"};
  EXPECT_THAT(diagnose_air_state(gateway), IsEmpty());
  gateway.has_track_source = true;
  EXPECT_THAT(diagnose_air_state(gateway), testing::SizeIs(1));
  gateway.has_track_source = false;
  add_listed_members(gateway, {.camera_count = 2, .edge_names = {"eu/0"}});
  EXPECT_THAT(describe_faults(diagnose_air_state(gateway), Severity::kNotice),
              ElementsAre("off_air : the site is off the air"));
}

TEST(ListedMembers, ARelayOfTheSpaceFileHasNoNoticeOfStartingOffTheAir) {
  const auto list_notices = [](const std::string& site_name, bool has_track_source) {
    GatewayStatus gateway{.site_name = site_name, .is_off_air = true, .is_off_air_since_start = true};
    gateway.has_track_source = has_track_source;
    add_listed_members(gateway, {.gateway = {.relay_site_names = {"hub"}}});
    return diagnose_air_state(decode_message<GatewayStatus>(encode_message(gateway)).value());
  };
  EXPECT_THAT(list_notices("hub", false), IsEmpty());
  EXPECT_THAT(list_notices("hub", true), testing::SizeIs(1));
  EXPECT_THAT(list_notices("studio", false), testing::SizeIs(1));
}

TEST(ListedMembers, AStudioThatIsOffTheAirCostsItsOwnAudience) {
  const AudienceStream stream{.status = {.stream = {make_site_id("a"), 0}}, .share = 1};
  GatewayStatus gateway{.site_name = "a", .is_off_air = true, .edges = {{.name = "eu/0", .viewer_count = 12}}};
  gateway.edges[0].streams = std::vector{stream};
  EXPECT_THAT(describe_faults(diagnose_site(gateway, {&gateway}), Severity::kNotice),
              Contains("off_air a: the site is off the air; 12 viewers lose 100% of their view"));
}

}  // namespace
}  // namespace viewcast
