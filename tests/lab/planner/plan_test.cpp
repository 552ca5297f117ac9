#include "lab/planner/plan.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numbers>

#include "core/base/error.h"
#include "daemon/monitoring/space_status.h"
#include "lab/planner/space_recording.h"
#include "lab/simulator/simulation.h"

namespace viewcast::planner {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The viewer at "b" has the worst quality, but the cause is the uplink of "a", which carries two of four streams.
scenario::Scenario make_thin_uplink_scenario() {
  return {.name = "thin",
          .duration_s = 6,
          .warmup_s = 2,
          .stream = {.mbps = 1},
          .sites = {{"a", 3, 20, 1, 4}, {"b", 20, 20, 1, 1}},
          .links = {{{0, 1}, {.mbps = 8, .delay_ms = 30}}},
          .viewers = {{"near", 0, {{0, {"b/0"}}}}, {"far", 1, {{0, {"a/0", "a/1", "a/2", "a/3"}}}}}};
}

// Takes a status once a second, from 5 s on, of the first `site_count` sites.
SpaceRecording record_simulation(scenario::Scenario scenario, size_t site_count) {
  scenario.duration_s = 10;
  simulator::Simulation simulation(scenario);
  const auto get_status = [&](size_t site_index) {
    return simulation.get_gateway_status(site_index, *simulation.find_active_gateway(site_index));
  };
  SpaceRecording recording;
  for (int second = 0; second < 4; ++second) {
    simulation.run_until(5s + (second * 1s));
    SpaceStatus status{.gateway = get_status(0)};
    if (site_count > 1) status.remote_gateways.push_back(get_status(1));
    add_status(recording, second, format_status_json(status));
  }
  return recording;
}

TEST(Gain, IsAPairedStudentIntervalThatWidensWithTheComparisonCount) {
  const std::vector baseline{0.5, 0.9, 0.7};
  const std::vector values{0.509, 0.91, 0.711};
  const Gain gain = estimate_gain(values, baseline, 1);
  EXPECT_NEAR(gain.mean, 0.01, 1e-9);
  EXPECT_NEAR(gain.margin, 4.303 * 0.001 / std::numbers::sqrt3, 1e-6);
  EXPECT_NEAR(estimate_gain(values, baseline, 5).margin, 9.925 * 0.001 / std::numbers::sqrt3, 1e-6);
}

TEST(Plan, RecommendsNoNoiseAndReportsTies) {
  Plan plan{.baseline = {{0.5, 0.6, 0.7}},
            .options = {{.description = "small", .samples = {{0.51, 0.61, 0.71}}},
                        {.description = "second", .samples = {{0.551, 0.649, 0.749}}},
                        {.description = "first", .samples = {{0.55, 0.65, 0.75}}},
                        {.description = "noisy", .samples = {{0.9, 0.5, 0.7}}}}};
  rank_options(plan);
  const std::string text = format_plan_text(plan);
  EXPECT_THAT(text,
              testing::ContainsRegex("noisy[^\n]*within noise\nfirst[^\n]*best\nsecond[^\n]*best\nsmall[^\n]*helps\n"));
  EXPECT_THAT(text, HasSubstr("Largest clear gain: first.\nThe 2 options"));
}

TEST(Plan, RanksTheBottleneckAboveTheSiteWithTheWorstQuality) {
  const scenario::Scenario scenario = make_thin_uplink_scenario();
  const Plan plan = make_plan(scenario, list_upgrades(scenario, {.added_mbps = 3, .relay_mbps = 20}),
                              {.seed_count = 4, .thread_count = 2});
  ASSERT_EQ(plan.options.size(), 3);
  EXPECT_EQ(plan.options[0].description, "upgrade a from 3/20 to 6/23 Mbps up/down");
  EXPECT_TRUE(plan.options[0].gain.is_significant()) << format_plan_text(plan);
  EXPECT_FALSE(plan.options[1].ties_with_best) << format_plan_text(plan);
}

TEST(Plan, RunsEveryOptionOnTheSameSeeds) {
  scenario::Scenario scenario = make_thin_uplink_scenario();
  scenario.links[0].settings.loss_percent = 30;
  const Plan plan = make_plan(scenario, {{.scenario = scenario}}, {.seed_count = 4});
  EXPECT_LT(std::ranges::min(plan.baseline.view_qualities), std::ranges::max(plan.baseline.view_qualities));
  EXPECT_EQ(plan.options[0].samples.view_qualities, plan.baseline.view_qualities);
  EXPECT_THAT(format_plan_text(plan), HasSubstr("No option has a gain"));
}

TEST(Plan, FindsTheGainOfARelayWhenNoStudioCanForward) {
  scenario::Scenario scenario = make_thin_uplink_scenario();
  scenario.sites = {{"a", 3, 20, 1, 2}};
  scenario.links.clear();
  scenario.viewers.clear();
  for (const char* name : {"b", "c", "d", "relay"}) {
    scenario.links.push_back({{0, scenario.sites.size()}, {.mbps = 20, .delay_ms = 30}});
    scenario.viewers.push_back({name, scenario.sites.size(), {{0, {"a/0", "a/1"}}}});
    scenario.sites.push_back({name, 1, 20, 1, 0});
  }
  const Plan plan =
      make_plan(scenario, list_upgrades(scenario, {.added_mbps = 3, .relay_mbps = 20, .site_names = {"a"}}),
                {.seed_count = 2, .thread_count = 2});
  EXPECT_EQ(plan.options[0].description, "add a relay of 20 Mbps near a") << format_plan_text(plan);
  EXPECT_GT(compute_mean(plan.options[0].samples.view_qualities), 0.9);
}

TEST(Plan, RejectsAnUnknownSiteAndASpaceWithoutViews) {
  scenario::Scenario scenario = make_thin_uplink_scenario();
  EXPECT_THROW(list_upgrades(scenario, {.relay_site_names = {"z"}}), InputError);
  scenario.viewers.clear();
  EXPECT_THROW(make_plan(scenario, {}, {}), InputError);
}

TEST(Upgrades, RaiseTheCapacityThatAnEventSets) {
  scenario::Scenario scenario = make_thin_uplink_scenario();
  scenario.events.push_back({1, {}, scenario::SetSite{.uplink_mbps = 2}});
  const std::vector<Upgrade> upgrades = list_upgrades(scenario, {.added_mbps = 4});
  EXPECT_EQ(std::get<scenario::SetSite>(upgrades[0].scenario.events[0].action).uplink_mbps, 6);
  EXPECT_EQ(std::get<scenario::SetSite>(upgrades[1].scenario.events[0].action).uplink_mbps, 2);
}

TEST(Upgrades, ARelayHasTheSameGainWhetherALinkOrAnEventSetsItsRoutes) {
  scenario::Scenario by_event = make_thin_uplink_scenario();
  scenario::Scenario by_link = by_event;
  by_link.links[0].settings.mbps = 0.5;
  by_event.events.push_back({0, {}, scenario::SetLink{{1, 0}, {{{&scenario::LinkSettings::mbps, 0.5}}}}});
  const auto get_gain = [](const scenario::Scenario& scenario) {
    return make_plan(scenario, {list_upgrades(scenario, {.relay_mbps = 20}).back()}, {.seed_count = 2})
        .options[0]
        .gain.mean;
  };
  EXPECT_NEAR(get_gain(by_event), get_gain(by_link), 0.01);
}

TEST(SpaceRecording, KeepsBothDirectionsDelaysAndContinuesAtTheSiblingAfterAFailure) {
  scenario::Scenario original = make_thin_uplink_scenario();
  original.duration_s = 12;
  for (scenario::Site& site : original.sites) site.wall_clock_error_ms = 1;
  original.events.push_back({0, {}, scenario::SetLink{{1, 0}, {{{&scenario::LinkSettings::delay_ms, 90}}}, true}});
  simulator::Simulation simulation(original);
  Duration time = 4s;
  const auto fetch_status = [&](const std::string& url) {
    simulation.run_until(time += 1s);
    if (url == "first" && time > 6s) throw std::runtime_error("connection refused");
    SpaceStatus status{.gateway = simulation.get_gateway_status(0, *simulation.find_active_gateway(0))};
    status.remote_gateways = {simulation.get_gateway_status(1, *simulation.find_active_gateway(1))};
    status.site_urls = {"first", "second"};
    return format_status_json(status);
  };
  std::vector<std::string> warnings;
  const scenario::Scenario recorded = convert_to_scenario(
      record_space({fetch_status, [&] { return to_seconds(time); }}, "first", 5, warnings), warnings);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("spans 5 s, and lacks 1 samples")));
  scenario::LinkSettings reverse_direction = recorded.links.at(0).settings;
  std::get<scenario::SetLink>(recorded.events.back().action).change.apply_to(reverse_direction);
  EXPECT_NEAR(recorded.links.at(0).settings.delay_ms, 30, 5);
  EXPECT_NEAR(reverse_direction.delay_ms, 90, 5);
  EXPECT_TRUE(recorded.sites.at(1).wall_clock_error_ms);
}

TEST(SpaceRecording, ReproducesTheLinesViewsAndBestUpgradeOfTheSpace) {
  scenario::Scenario original = make_thin_uplink_scenario();
  original.stream.layers = {{0.25, 0.5}, {0.75, 1}};
  original.viewers[0].rankings.push_back({6.5, {"a/1", "b/0"}});
  std::vector<std::string> warnings;
  const scenario::Scenario recorded = convert_to_scenario(record_simulation(original, 2), warnings);
  EXPECT_THAT(warnings, ElementsAre());
  EXPECT_NEAR(recorded.sites.at(0).uplink_mbps, 3, 0.5);
  EXPECT_NEAR(recorded.links.at(0).settings.delay_ms, 30, 5);
  EXPECT_NEAR(recorded.stream.layers.at(1).mbps, 0.75, 0.1);
  EXPECT_NEAR(recorded.stream.layers.at(0).utility, 0.5, 0.01);
  EXPECT_EQ(recorded.viewers.at(0).rankings.at(1).time_s, recorded.warmup_s + 2);
  EXPECT_THAT(recorded.viewers.at(0).rankings.at(1).streams, ElementsAre("a/1", "b/0"));

  const Plan plan = make_plan(recorded, list_upgrades(recorded, {.added_mbps = 3, .relay_mbps = 20}),
                              {.seed_count = 2, .thread_count = 2});
  EXPECT_THAT(plan.options[0].description, HasSubstr("upgrade a"));
  EXPECT_GT(plan.options[0].gain.mean, 0.03) << format_plan_text(plan);
}

double compute_recorded_gain(const scenario::Scenario& original) {
  std::vector<std::string> warnings;
  const scenario::Scenario recorded = convert_to_scenario(record_simulation(original, 2), warnings);
  const Plan plan = make_plan(recorded, {list_upgrades(recorded, {}).front()}, {.seed_count = 2, .thread_count = 2});
  EXPECT_EQ(plan.baseline.violating_run_count, 0);
  return plan.options[0].gain.mean;
}

// Its only viewer ranks 8 Mbps behind an uplink of 3 Mbps, of which layer 0 takes 0.6.
scenario::Scenario make_layered_scenario() {
  scenario::Scenario scenario = make_thin_uplink_scenario();
  scenario.stream = {.mbps = 2, .layers = {{0.15, 0.5}, {1.85, 1}}};
  scenario.links[0].settings.mbps = 1000;
  scenario.viewers.erase(scenario.viewers.begin());
  return scenario;
}

TEST(SpaceRecording, PromisesNoGainForLayersThatTheViewerExcludes) {
  scenario::Scenario scenario = make_layered_scenario();
  EXPECT_GT(compute_recorded_gain(scenario), 0.1);
  scenario::RankingEntry& ranking = scenario.viewers[0].rankings[0];
  for (const std::string& stream : ranking.streams) ranking.layer_limits[stream] = 1;
  EXPECT_LT(compute_recorded_gain(scenario), 0.02);
}

TEST(SpaceRecording, FindsTheGainForCamerasThatFollowTheirAdvice) {
  scenario::Scenario scenario = make_layered_scenario();
  scenario.stream.follows_advice = true;
  scenario.viewers[0].rankings[0].time_s = 0.5;
  EXPECT_GT(compute_recorded_gain(scenario), 0.1);
}

TEST(SpaceRecording, TakesThePresentRateOfACameraThatTheOperatorHasLowered) {
  // The viewer joins before or after the change, so the cameras have ignored their advice, or have had none.
  for (const double join_time_s : {0.0, 5.0}) {
    scenario::Scenario scenario = make_thin_uplink_scenario();
    scenario.viewers[1].rankings[0].time_s = join_time_s;
    for (const std::string& stream : scenario.viewers[1].rankings[0].streams)
      scenario.events.push_back({4.5, {}, scenario::SetCamera{.stream = stream, .rate_factor = 0.45}});
    const SpaceRecording recording = record_simulation(scenario, 2);
    for (const auto& [index, rates_mbps] : recording.sites.at("a").camera_rates_mbps)
      EXPECT_NEAR(rates_mbps.back(), 0.45, 0.1) << "camera " << index << ", join_time_s " << join_time_s;
  }
}

TEST(SpaceRecording, RenumbersCamerasWhoseIndexesExceedThoseOfAScenario) {
  SpaceRecording recording{.deadline_ms = 300, .fps = 15};
  recording.sites["a"] = {.uplinks_mbps = {10},
                          .downlinks_mbps = {10},
                          .camera_rates_mbps = {{7, {1}}, {256, {1}}},
                          .publish_delays_ms = {{7, {5}}, {256, {5}}}};
  recording.sites["a"].viewers["wall"].rankings = {{0, {"a/256", "a/0", "a/7"}, {{"a/256", 1}}}};
  std::vector<std::string> warnings;
  const scenario::RankingEntry ranking = convert_to_scenario(recording, warnings).viewers.at(0).rankings.at(0);
  EXPECT_THAT(ranking.streams, ElementsAre("a/1", "a/0"));
  EXPECT_THAT(ranking.layer_limits, ElementsAre(testing::Pair("a/1", 1)));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("from 0"), HasSubstr("stream \"a/0\" is left out")));
}

TEST(SpaceRecording, KeepsTheFrameRateAndFrameSizeOfASlowerCamera) {
  scenario::Scenario scenario = make_thin_uplink_scenario();
  scenario.events.push_back({0, {}, scenario::SetCamera{.stream = "a/0", .rate_factor = 15, .fps = 1}});
  std::vector<std::string> warnings;
  const scenario::Scenario recorded = convert_to_scenario(record_simulation(scenario, 2), warnings);
  const auto& camera = std::get<scenario::SetCamera>(recorded.events.at(0).action);
  EXPECT_EQ(camera.fps, 1);
  EXPECT_NEAR(camera.rate_factor.value_or(0), 15, 2);
  EXPECT_FALSE(std::get<scenario::SetCamera>(recorded.events.at(1).action).fps);
}

TEST(SpaceRecording, CountsNoLossForTheTicksBetweenTheCapturesOfASlowerCamera) {
  for (const auto& [rate_factor, expected_quality] : {std::pair(1.0, 1.0), std::pair(30.0, 1.0 / 3)}) {
    scenario::Scenario scenario = make_thin_uplink_scenario();
    scenario.viewers = {{"far", 1, {{0, {"a/0", "b/0"}}}}};
    scenario.events.push_back({0, {}, scenario::SetCamera{.stream = "a/0", .rate_factor = rate_factor, .fps = 5}});
    std::vector<std::string> warnings;
    const scenario::Scenario recorded = convert_to_scenario(record_simulation(scenario, 2), warnings);
    const Plan plan = make_plan(recorded, {}, {.seed_count = 2, .thread_count = 2});
    EXPECT_NEAR(compute_mean(plan.baseline.view_qualities), expected_quality, 0.03) << rate_factor;
  }
}

TEST(SpaceRecording, TakesThePresentRateOfASlowerCameraWhoseAdviceIsNearThatRate) {
  scenario::Scenario scenario = make_thin_uplink_scenario();
  scenario.viewers = {{"far", 1, {{0, {"a/0"}}}}};
  scenario.events.push_back({0, {}, scenario::SetCamera{.stream = "a/0", .rate_factor = 3.6, .fps = 7.5}});
  const SiteSamples samples = record_simulation(scenario, 2).sites.at("a");
  EXPECT_FALSE(samples.has_advised_rates);
  EXPECT_NEAR(samples.camera_rates_mbps.at(0).back(), 1.8, 0.2);
}

TEST(SpaceRecording, FindsTheGainForAViewerWithSiteScopeAndCoarseReferences) {
  scenario::Scenario scenario = make_layered_scenario();
  for (scenario::Site& site : scenario.sites) site.wall_clock_error_ms = 25;
  scenario.links[0].settings.delay_ms = 50;
  scenario.viewers[0].sync_scope = scenario::SyncScope::kSite;
  scenario.viewers[0].rankings[0].streams = {"b/0", "a/0", "a/1", "a/2", "a/3"};
  EXPECT_GT(compute_recorded_gain(scenario), 0.1);
}

TEST(SpaceRecording, KeepsAViewersDeadlineAndItsNeedForWholeFrames) {
  scenario::Scenario scenario = make_layered_scenario();
  scenario.viewers[0].deadline_ms = 200;
  scenario.viewers[0].accepts_partial_frames = false;
  std::vector<std::string> warnings;
  const scenario::Viewer viewer = convert_to_scenario(record_simulation(scenario, 2), warnings).viewers.at(0);
  EXPECT_EQ(viewer.deadline_ms, 200);
  EXPECT_FALSE(viewer.accepts_partial_frames);
}

TEST(SpaceRecording, ChargesTheUplinkForEachOutsideViewer) {
  scenario::Scenario scenario = make_thin_uplink_scenario();
  scenario.sites[0].uplink_mbps = 5;
  scenario.viewers.clear();
  for (const char* name : {"first", "second", "third"}) {
    scenario.viewers.push_back({name, 0, {{0, {"a/0", "a/1"}}}});
    scenario.viewers.back().last_hop = {.mbps = 100, .delay_ms = 20};
    scenario.viewers.back().uses_access_line = true;
  }
  std::vector<std::string> warnings;
  const scenario::Scenario recorded = convert_to_scenario(record_simulation(scenario, 2), warnings);
  const Plan plan = make_plan(recorded, list_upgrades(recorded, {.site_names = {"a"}}), {.seed_count = 2});
  EXPECT_EQ(plan.options[0].kind, "upgrade");
  EXPECT_GT(plan.options[0].gain.mean, 0.1) << format_plan_text(plan);
  EXPECT_EQ(plan.baseline.violating_run_count, 0);
}

TEST(Upgrades, NameAnUplinkLimitThatTheyNeedRaised) {
  const auto describe_upgrade = [](double limit_mbps) {
    return list_upgrades(make_thin_uplink_scenario(), {.uplink_limits_mbps = {{"a", limit_mbps}}})[0].description;
  };
  EXPECT_THAT(describe_upgrade(3), testing::StartsWith("raise uplink_limit_mbps of a from 3 to 103"));
  EXPECT_EQ(describe_upgrade(50), "upgrade a from 3/20 to 103/120 Mbps up/down, and raise its uplink_limit_mbps of 50");
  EXPECT_EQ(describe_upgrade(500), "upgrade a from 3/20 to 103/120 Mbps up/down");
}

TEST(SpaceRecording, WarnsOfASiteThatSentNoStatus) {
  scenario::Scenario original = make_thin_uplink_scenario();
  original.viewers[0].rankings = {{0, {"b/0", "a/0"}}};
  std::vector<std::string> warnings;
  const scenario::Scenario recorded = convert_to_scenario(record_simulation(original, 1), warnings);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("site \"b\""), HasSubstr("stream \"b/0\"")));
  EXPECT_THAT(recorded.viewers.at(0).rankings.at(0).streams, ElementsAre("a/0"));
}

TEST(SpaceRecording, RejectsOtherDocumentsAndAnIdleSpace) {
  SpaceRecording recording;
  std::vector<std::string> warnings;
  EXPECT_THROW(convert_to_scenario(recording, warnings), InputError);
  for (const char* text : {"<html>", "[]", R"({"gateways": [{"is_active": true}]})"})
    EXPECT_THROW(add_status(recording, 0, text), InputError);
}

TEST(StatusReader, AStandbyRepresentsItsSiteWhileASiblingIsActive) {
  const std::string prefix = R"({"site_urls": [], "gateways": [{"site": "nyc", "is_active": false, "deadline_ms": 300,
      "frames_per_second": 15, "uplink_mbps": 100, "downlink_mbps": 100, "time": {"reference_state": "none"},
      "cameras": [], "peers": [], "sites": [], "viewers": [], "active_index": )";
  SpaceRecording recording;
  add_status(recording, 0, prefix + "null}]}");
  EXPECT_FALSE(recording.sites.contains("nyc"));
  add_status(recording, 1, prefix + "1}]}");
  EXPECT_TRUE(recording.sites.contains("nyc"));
}

}  // namespace
}  // namespace viewcast::planner
