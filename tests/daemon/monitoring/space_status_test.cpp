#include "daemon/monitoring/space_status.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/monitored_run.h"
#include "daemon/monitoring/problem_tracker.h"

namespace viewcast {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

// nyc/3 goes from nyc through lon to ber, which does not report. sao is refused.
SpaceStatus make_status() {
  const SiteId nyc = make_site_id("nyc");
  const SiteId lon = make_site_id("lon");
  const SiteId ber = make_site_id("ber");
  const StreamId stream{nyc, 3};
  const ViewerStatus viewer{
      .viewer_name = "browser", .streams = {{{lon, 0}, StreamState::kNoBandwidth}}, .quality = 0.75};
  return {
      .gateway =
          {.site_name = "nyc",
           .is_active = true,
           .sites = {{lon, "lon", 10, LinkStatus{.one_way_delay = 38ms, .capacity = BitRate::from_mbps(200)}},
                     {ber, "ber"}},
           .tree_nodes = {{.track = make_track_id(stream, 0), .state = StreamState::kFlowing, .children = {lon}}},
           .viewers = {viewer, viewer},
           .cameras = {{.camera_index = 3, .is_publishing = true, .grid_offset = 25ms, .is_off_grid = true}},
           .drops = {{"send_deadline", 12}, {"send_overload", 0}}},
      .remote_gateways = {{.site_name = "lon",
                           .tree_nodes = {{.track = make_track_id(stream, 0),
                                           .state = StreamState::kFlowing,
                                           .parent = nyc,
                                           .arrival_delay = 45ms,
                                           .children = {ber}}}},
                          {.site_name = "sao",
                           .tree_nodes = {{.track = make_track_id(stream, 0), .state = StreamState::kNoBandwidth}}}},
      .active_index = 0};
}

SpaceStatus add_problems(SpaceStatus status) {
  status.problems = diagnose_space(status);
  status.time += 42s;
  return status;
}

std::string format_diagnosed_text(const SpaceStatus& status) {
  return format_status_text(format_status_json(add_problems(status)));
}

TEST(StatusJson, JoinsTheSitesNodesIntoOneTree) {
  EXPECT_EQ(nlohmann::json::parse(format_status_json(make_status())).at("trees"), nlohmann::json::parse(R"([
    {"stream": "nyc/3", "source": "nyc", "nodes": [
      {"site": "ber", "parent": "lon", "state": "unknown", "arrival_delay_ms": null},
      {"site": "lon", "parent": "nyc", "state": "flowing", "arrival_delay_ms": 45},
      {"site": "nyc", "parent": null, "state": "flowing", "arrival_delay_ms": 0},
      {"site": "sao", "parent": null, "state": "bandwidth", "arrival_delay_ms": 0}]}])"));
}

TEST(StatusText, ShowsLinksViewersCamerasDropsAndTrees) {
  const std::string text = format_diagnosed_text(make_status());
  EXPECT_THAT(text, ContainsRegex("nyc +lon +200.0 +38.0"));
  EXPECT_THAT(text, ContainsRegex("browser +0.75 .* lon/0:bandwidth"));
  EXPECT_THAT(text, HasSubstr("nyc, for 42 s: camera 3 captures 25 ms from the space's tick"));
  EXPECT_THAT(text, ContainsRegex("send_deadline +12"));
  EXPECT_THAT(text, Not(HasSubstr("send_overload")));
  EXPECT_THAT(text, ContainsRegex("nyc/3 +nyc > lon > ber:unknown +sao:bandwidth"));
}

TEST(SpaceStatus, ShowsUpperLayersApartFromTheStreamsTree) {
  SpaceStatus status = make_status();
  const auto base_nodes = nlohmann::json::parse(format_status_json(status)).at("trees").at(0).at("nodes");
  status.gateway.tree_nodes.push_back(
      {.track = {make_site_id("nyc"), 3, 1}, .state = StreamState::kFlowing, .children = {make_site_id("ber")}});
  status.gateway.cameras[0].layers = {{BitRate::from_mbps(1.5), 12'000, 66'667us, 0.25},
                                      {BitRate::from_mbps(15), 800'000, 66'667us, 0.75, 2, true}};
  status.gateway.viewers[0].streams = {
      {{make_site_id("lon"), 1}, StreamState::kFlowing, {}, {{StreamState::kFlowing}, {StreamState::kNoBandwidth}}}};
  const std::string json = format_status_json(status);
  EXPECT_EQ(nlohmann::json::parse(json).at("trees").at(0).at("nodes"), base_nodes);
  EXPECT_THAT(format_status_text(json), ContainsRegex("nyc/3 layer 1 +nyc > ber:unknown"));
  EXPECT_THAT(format_status_text(json), ContainsRegex("nyc/3 +1 +15.00 +66.7 +800000 +0.75 +yes"));
  EXPECT_THAT(format_status_text(json), HasSubstr("lon/1[1/2]"));
  EXPECT_THAT(format_metrics(status), HasSubstr("viewcast_streams{state=\"flowing\"} 1\n"));
  EXPECT_THAT(format_metrics(status), HasSubstr("viewcast_tracks{state=\"flowing\",layer=\"1\"} 1\n"));
}

TEST(SpaceStatus, NamesTheCauseOfARefusalAndASlowCamera) {
  SpaceStatus status = make_status();
  status.gateway.viewers[0].streams[0].detail = RefusalDetail::make_uplink_full(make_site_id("lon"), {});
  status.gateway.cameras = {{.camera_index = 4, .is_connected = true, .publish_delay = 350ms, .is_slow = true}};
  const std::string json = format_status_json(status);
  EXPECT_THAT(json, HasSubstr(R"("detail":{"cause":"uplink_full","site":"lon","peer_site":null,)"));
  EXPECT_THAT(format_status_text(json), ContainsRegex("browser +lon/0 +bandwidth +[^\n]*uplink"));
  EXPECT_THAT(format_diagnosed_text(status), HasSubstr("nyc, for 42 s: camera 4 publishes 350 ms after capture"));
  EXPECT_THAT(format_metrics(status), HasSubstr("viewcast_refused_streams{cause=\"uplink_full\"} 1"));
  EXPECT_THAT(format_metrics(status), HasSubstr("viewcast_camera_slow{camera=\"4\"} 1"));
}

TEST(SpaceStatus, ShowsAMissingTimeSourceAndIncompatibleVersions) {
  SpaceStatus status = make_status();
  status.gateway.time.sourceless_site_count = 2;
  status.gateway.version_mismatches = {{.remote = {.min_version = 7, .max_version = 8}}};
  const std::string text = format_diagnosed_text(status);
  EXPECT_THAT(text, HasSubstr(describe_time_status(status.gateway.time)));
  EXPECT_THAT(text, HasSubstr(format_version_mismatch(status.gateway.version_mismatches[0])));
  EXPECT_THAT(text, HasSubstr("run chronyd"));
  EXPECT_THAT(format_status_json(status), HasSubstr(R"("sourceless_site_count":2)"));
}

TEST(SpaceStatus, ShowsTheDeadlineAndTheWindowApart) {
  SpaceStatus status = make_status();
  status.gateway.time.deadline_proof = TimingProof::kPrecise;
  EXPECT_THAT(format_status_json(status),
              HasSubstr(R"("is_window_verified":true,"deadline_proof":"precise","window_proof":"coarse")"));
  EXPECT_THAT(format_metrics(status), HasSubstr("\nviewcast_deadline_verified 1\n"));
}

TEST(StatusText, NamesTheRemedyForARigThatDoesNotFit) {
  SpaceStatus status = make_status();
  status.gateway.cameras[0].sensor_period_s = 1.0F / 15;
  EXPECT_THAT(format_diagnosed_text(status),
              HasSubstr("Run its sensor at 30 fps or more, or view with sync_scope = site"));
}

TEST(StatusText, ListsACycleBetweenReportsOfDifferentMomentsAsNotAttached) {
  SpaceStatus status = make_status();
  status.remote_gateways[0].tree_nodes[0].parent = make_site_id("ber");
  EXPECT_THAT(format_status_text(format_status_json(status)), HasSubstr("lon<ber ber:unknown<lon"));
}

TEST(StatusText, RejectsOtherDocuments) {
  for (const char* text : {"", "<html>", "{}", R"({"version": 2})", R"({"version": 1, "gateways": [{}]})"}) {
    EXPECT_THROW(format_status_text(text), std::runtime_error) << text;
  }
}

TEST(Metrics, UseBaseUnitsAndGiveViewersOfOneNameDistinctSeries) {
  const std::string text = format_metrics(make_status());
  EXPECT_THAT(text, HasSubstr("# TYPE viewcast_drops_total counter\nviewcast_drops_total{cause=\"send_deadline\"} 12"));
  EXPECT_THAT(text, HasSubstr("viewcast_link_capacity_bytes_per_second{peer_site=\"lon\"} 25000000"));
  EXPECT_THAT(text, HasSubstr("viewcast_link_up{peer_site=\"ber\"} 0"));
  EXPECT_THAT(text, HasSubstr("viewcast_viewer_quality_ratio{viewer=\"browser\",session=\"1\"} 0.75"));
}

TEST(Metrics, LabelEachProblemWithItsSiteAndRemedy) {
  EXPECT_THAT(format_metrics(add_problems(make_status())),
              ContainsRegex(R"(viewcast_problem_duration_seconds.kind="site_down",severity="critical",)"
                            R"(problem_site="ber",subject="",remedy="Check[^"]*". 42)"));
}

TEST(Metrics, GiveARecoveredSiteNoProblemDuration) {
  const std::vector<Problem> outage{
      {.kind = "site_down", .severity = Severity::kCritical, .evidence = Evidence::kOutage}};
  ProblemTracker tracker;
  SpaceStatus status = make_status();
  for (int second = 0; second < 45; ++second)
    tracker.record_problems(status.time += 1s, second % 15 < 3 ? outage : std::vector<Problem>(), 0s);
  status.problems = tracker.list_problems();
  EXPECT_THAT(format_metrics(status), ContainsRegex("problem_duration_seconds.kind=\"site_down\"[^ ]* 0\n"));
}

TEST(SpaceStatus, StandbyShowsTheFiguresOfTheActiveGatewayOrNone) {
  const GatewayStatus standby{.site_name = "nyc",
                              .gateway_index = 1,
                              .viewers = {{.viewer_name = "browser"}},
                              .cameras = {{.camera_index = 3}}};
  const std::string text = format_metrics(merge_reports({}, standby, {make_status().gateway}));
  EXPECT_THAT(text, HasSubstr("\nviewcast_gateway_active 0"));
  EXPECT_THAT(text, HasSubstr(R"(viewcast_camera_publishing{camera="3"} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(viewcast_viewer_quality_ratio{viewer="browser",session="0"} 0.75)"));
  const std::string lone_text = format_metrics(add_problems(merge_reports({}, standby, {})));
  EXPECT_THAT(lone_text, Not(ContainsRegex("viewcast_(camera|viewer)_")));
  EXPECT_THAT(lone_text, HasSubstr("no_active_gateway"));
}

// The wall at lon ranks nyc/3 and hears nyc/music. ber does not report.
SpaceStatus make_watched_status(bool is_off_air) {
  SpaceStatus status = make_status();
  const SiteId nyc = make_site_id("nyc");
  status.gateway.viewers.clear();
  status.gateway.is_off_air = is_off_air;
  status.gateway.cameras = {{.camera_index = 3, .is_publishing = true, .is_off_air = is_off_air}};
  const StreamStatus stream = is_off_air
                                  ? StreamStatus{{nyc, 3}, StreamState::kOffline, RefusalDetail::make_off_air(nyc)}
                                  : StreamStatus{{nyc, 3}, StreamState::kFlowing};
  status.remote_gateways[0].viewers = {{.viewer_name = "wall", .streams = {stream}, .data_tracks = {{nyc, "music"}}}};
  return status;
}

TEST(SpaceStatus, ListsWhoIsWatchingAndTheSitesThatHaveNotReported) {
  const std::string json = format_status_json(make_watched_status(false));
  EXPECT_THAT(format_status_text(json), ContainsRegex("Watching nyc\n.*\n +lon +wall +3 +music\n +ber +.no report"));
  EXPECT_THAT(json, HasSubstr(R"("is_off_air":false,"is_sent":true)"));
  EXPECT_THAT(format_status_json(make_watched_status(true)), HasSubstr(R"("watchers":[])"));
}

TEST(SpaceStatus, ASiteThatReportsWithoutItsSiblingIsNotCalledUnreported) {
  SpaceStatus status = make_watched_status(false);
  status.remote_gateways[0].siblings = {{.is_alive = false}};
  EXPECT_THAT(format_status_text(format_status_json(status)),
              ContainsRegex("\n +lon +wall +3 +music\n +ber +.no report.\n +lon +.a gateway is unreachable"));
}

TEST(SpaceStatus, OffTheAirIsAtOnceANoticeAnEventAMetricAndAField) {
  SpaceStatus status = make_watched_status(true);
  status.gateway.sites.pop_back();
  EXPECT_THAT(format_status_json(status), HasSubstr(R"("is_off_air":true,"is_sent":false)"));
  EXPECT_THAT(format_metrics(status), HasSubstr("\nviewcast_site_off_air 1\n"));
  EXPECT_THAT(format_metrics(status), HasSubstr("viewcast_camera_off_air{camera=\"3\"} 1"));
  SpaceMonitor monitor;
  monitor.record_status(status);
  const auto expected = testing::ElementsAre("off_air nyc: the site is off the air; 1 viewer loses 100% of its view");
  EXPECT_THAT(describe_faults(monitor.get_history().events, Severity::kNotice), expected);
  for (; status.time <= TimePoint(10s); status.time += 1s) monitor.record_status(status);
  EXPECT_EQ(monitor.get_history()
                .series.at(1)
                .samples.at(0)
                .value_or(SiteSample{.refused_stream_count = 1})
                .refused_stream_count,
            0);

  SpaceStatus later_status = make_watched_status(false);
  later_status.time = status.time;
  monitor.record_status(later_status);
  EXPECT_EQ(std::ranges::count(monitor.list_problems(), "off_air", &Problem::kind), 0);
  EXPECT_THAT(describe_faults(monitor.get_history().events, Severity::kNotice), expected);
}

TEST(SpaceStatus, ATimeOnTheAirBetweenTwoSamplesSplitsTheEvent) {
  SpaceStatus status = make_watched_status(true);
  SpaceMonitor monitor;
  for (const uint64_t on_air_count : {0, 0, 1, 1}) {
    status.time += 1s;
    status.gateway.cameras[0].on_air_count = on_air_count;
    monitor.record_status(status);
  }
  EXPECT_EQ(std::ranges::count(monitor.get_history().events, "off_air", &Problem::kind), 2);
  EXPECT_EQ(std::ranges::count(monitor.list_problems(), "off_air", &Problem::kind), 1);
}

TEST(SpaceStatus, SoundAloneOffTheAirIsANotice) {
  SpaceStatus status = make_watched_status(false);
  status.gateway.is_off_air = true;
  SpaceMonitor monitor;
  monitor.record_status(status);
  EXPECT_EQ(std::ranges::count(monitor.list_problems(), "the sound is off the air", &Problem::description), 1);
}

TEST(SpaceStatus, RefusingOutsideViewersIsAProblemUnlessTheSiteIsOffTheAir) {
  for (const bool is_off_air : {false, true}) {
    SpaceStatus status = make_watched_status(is_off_air);
    status.gateway.refuses_outside_viewers = true;
    SpaceMonitor monitor;
    monitor.record_status(status);
    EXPECT_EQ(std::ranges::count(monitor.list_problems(), "outside_viewers_refused", &Problem::kind), !is_off_air);
  }
}

TEST(SpaceStatus, ASiteThatStartedOffTheAirIsToldWhy) {
  SpaceStatus status = make_watched_status(true);
  status.gateway.is_off_air_since_start = true;
  SpaceMonitor monitor;
  monitor.record_status(status);
  EXPECT_TRUE(std::ranges::any_of(monitor.list_problems(), [](const Problem& problem) {
    return problem.remedy.starts_with("The site has had no `air on` since it started");
  }));
}

TEST(SpaceStatus, AStandbyShowsItsOwnAirStateForTheSiteAndTheCameras) {
  for (const bool is_off_air : {false, true}) {
    const GatewayStatus active = make_watched_status(!is_off_air).gateway;
    const SpaceStatus status =
        merge_reports({}, {.site_name = active.site_name, .gateway_index = 1, .is_off_air = is_off_air}, {active});
    EXPECT_EQ(status.gateway.is_off_air, is_off_air);
    EXPECT_EQ(status.gateway.cameras.at(0).is_off_air, is_off_air);
  }
}

TEST(SpaceStatus, KeepsANameWithSpecialCharactersAsText) {
  SpaceStatus status = make_status();
  status.gateway.viewers[0].viewer_name = "a\"\n\x1B[2J\xFF";
  EXPECT_THAT(format_metrics(status), HasSubstr(R"(viewer="a\"\n)"));
  EXPECT_THAT(format_status_text(format_status_json(status)), HasSubstr("a\"??[2J???"));
}

}  // namespace
}  // namespace viewcast
