#include "lab/scenario/scenario_file.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"

namespace viewcast::scenario {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr std::string_view kExample = R"({
  "name": "example", "seed": 18446744073709551615, "duration_s": 30, "warmup_s": 5, "rate_scale": 0.5,
  "stream": {"fps": 10, "mbps": 16, "keyframe_interval": 4, "keyframe_size_ratio": 5},
  "sites": [
    {"name": "a", "uplink_mbps": 200, "downlink_mbps": 400, "camera_count": 2, "stage": [0, 0, 6], "clock_skew_ppm": 40},
    {"name": "b", "uplink_mbps": 100, "downlink_mbps": 400, "camera_count": 0, "gateway_count": 1, "behind_nat": true,
     "host": {"wakeup_delay_ms": 0.5, "delivery_delay_ms": 3}},
    {"name": "c", "uplink_mbps": 100, "downlink_mbps": 400, "camera_count": 1, "wall_clock_error_ms": 2,
     "rig": {"sensor_fps": 30, "phase_ms": 7, "drift_ppm": -1000, "publish_delay_ms": 68}}],
  "links": [{"sites": ["a", "b"], "mbps": 200, "delay_ms": 38, "mtu": 1280}],
  "viewers": [
    {"name": "v", "site": "b", "last_hop": {"mbps": 30}, "rankings": [{"time_s": 1, "streams": ["a/1", "a/0"]}]},
    {"name": "w", "site": "a", "deadline_ms": 200, "sync_scope": "site", "partial_frames": false,
     "poses": [{"time_s": 0, "position": [3, 1.6, 0], "look_at": [6, 1, 0]}]}],
  "events": [
    {"time_s": 9, "type": "set_link", "sites": ["b", "a"], "loss_percent": 2, "one_way": true},
    {"time_s": 1, "type": "stop_gateway", "site": "a", "gateway": "busiest", "restart_after_s": 3},
    {"time_s": 10, "type": "pause_gateway", "site": "a", "gateway": 1, "duration_s": 2},
    {"time_s": 11, "type": "partition", "sides": [["a"], ["b", "c"]], "duration_s": 2, "one_way": true},
    {"time_s": 12, "type": "pause_camera", "stream": "a/1", "duration_s": 1},
    {"time_s": 13, "type": "kill_viewer", "viewer": "v", "restart_after_s": 4},
    {"time_s": 14, "type": "set_site", "site": "a", "uplink_mbps": 50},
    {"time_s": 15, "type": "set_last_hop", "viewer": "v", "mbps": 5},
    {"time_s": 16, "type": "partition_gateways", "site": "a", "duration_s": 1},
    {"time_s": 17, "type": "cross_traffic", "site": "a", "mbps": 20, "duration_s": 1},
    {"time_s": 18, "type": "rebind_nat", "site": "b"},
    {"time_s": 19, "type": "set_camera", "stream": "c/0", "phase_ms": -12, "ignore_grid": true},
    {"time_s": 20, "type": "set_clock", "site": "c", "offset_ms": -500, "skew_ppm": 300},
    {"time_s": 21, "type": "set_camera", "stream": "c/0", "rate_factor": 2, "fps": 1},
    {"time_s": 22, "type": "cut_gateway", "site": "a", "gateway": 0, "peers": "viewers", "direction": "incoming"},
    {"time_s": 23, "type": "duplicate_camera", "stream": "c/0", "duration_s": 1},
    {"time_s": 24, "type": "load_host", "site": "a", "wakeup_delay_ms": 2, "turn_ms": 1, "delivery_delay_ms": 3}]
})";

Scenario parse_text(std::string_view text) {
  std::vector<std::string> warnings;
  Scenario scenario = parse_scenario(text, "example.json", warnings);
  EXPECT_THAT(warnings, IsEmpty());
  return scenario;
}

std::string replace_value(const std::string& pointer, const json& value) {
  json document = json::parse(kExample);
  document[json::json_pointer(pointer)] = value;
  return document.dump();
}

TEST(ScenarioFile, ReadsValuesAndSortsEventsByTime) {
  const Scenario scenario = parse_text(kExample);
  EXPECT_EQ(scenario.seed, UINT64_MAX);
  EXPECT_EQ(scenario.deadline_ms, 300);
  EXPECT_EQ(scenario.links.at(0).settings.mtu, 1280);
  EXPECT_TRUE(scenario.sites.at(1).is_behind_nat);
  EXPECT_EQ(scenario.sites.at(1).host.value_or(HostSettings()).delivery_delay_ms, 3);
  EXPECT_THAT(scenario.viewers.at(0).rankings.at(0).streams, ElementsAre("a/1", "a/0"));
  const auto& fault = std::get<GatewayFault>(scenario.events.at(0).action);
  EXPECT_EQ(fault.signal, Signal::kTerminate);
  EXPECT_EQ(fault.gateway_index, std::nullopt);
  EXPECT_EQ(scenario.events.at(0).duration_s, 3);
}

TEST(ScenarioFile, KeyFramesKeepTheMeanRate) {
  const Scenario scenario = parse_text(kExample);
  EXPECT_DOUBLE_EQ(scenario.get_mean_frame_size(), 100000);
  EXPECT_DOUBLE_EQ(scenario.get_mean_layer_size(scenario.stream.list_layers().front(), false), 50000);
  EXPECT_DOUBLE_EQ(scenario.get_mean_layer_size(scenario.stream.list_layers().front(), true), 250000);
}

TEST(ScenarioFile, WrittenScenarioReadsBackUnchanged) {
  const std::string text = format_scenario(parse_text(kExample));
  EXPECT_EQ(format_scenario(parse_text(text)), text);
  const json events = json::parse(text)["events"];
  const json original_events = json::parse(kExample)["events"];
  for (const size_t index : {2, 3, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
    EXPECT_EQ(events[index], original_events[index]);
}

TEST(ScenarioFile, WritesFieldConditionsAsTheyWereRead) {
  const json written = json::parse(format_scenario(parse_text(kExample)));
  for (const char* path : {"/sites/2/rig", "/sites/2/wall_clock_error_ms", "/viewers/1/deadline_ms",
                           "/viewers/1/sync_scope", "/viewers/1/partial_frames"}) {
    EXPECT_EQ(written.at(json::json_pointer(path)), json::parse(kExample).at(json::json_pointer(path)));
  }
}

TEST(ScenarioFile, LayersInheritTheKeyFrameSettingsThatTheyDoNotReplace) {
  const std::string text = replace_value(
      "/stream/layers", R"([{"mbps": 4, "utility": 0.3, "keyframe_interval": 1}, {"mbps": 12, "utility": 1}])"_json);
  const Scenario scenario = parse_text(format_scenario(parse_text(text)));
  ASSERT_EQ(scenario.stream.layers.size(), 2);
  EXPECT_DOUBLE_EQ(scenario.get_mean_layer_size(scenario.stream.layers[0], true), 25000);
  EXPECT_DOUBLE_EQ(scenario.get_mean_layer_size(scenario.stream.layers[1], true), 187500);
}

TEST(ScenarioFile, AddedProcessFaultsAreWrittenAsBaseTypesWithASignal) {
  const json events = json::parse(format_scenario(parse_text(kExample)))["events"];
  EXPECT_EQ(events[0], R"({"time_s": 1, "type": "kill_gateway", "site": "a", "gateway": "busiest",
                           "restart_after_s": 3, "signal": "SIGTERM"})"_json);
  EXPECT_EQ(events[4], R"({"time_s": 12, "type": "kill_camera", "stream": "a/1", "restart_after_s": 1,
                           "signal": "SIGSTOP"})"_json);
  EXPECT_EQ(events[5], R"({"time_s": 13, "type": "pause_viewer", "viewer": "v", "duration_s": 4,
                           "signal": "SIGKILL"})"_json);
}

TEST(ScenarioFile, ErrorsNameFileFieldAndValue) {
  struct Case {
    std::string pointer;
    json value;
    std::string expected_text;
  };
  const std::vector<Case> cases{
      {"/sites/1/uplink_mbps", -3, "sites[1].uplink_mbps is -3"},
      {"/sites/1/uplink_mbps", "200", R"(sites[1].uplink_mbps is "200")"},
      {"/rate_scale", nullptr, "rate_scale is null"},
      {"/sites/1", {{"name", "b"}}, "sites[1].uplink_mbps is missing"},
      {"/sites/1/name", "A", R"(sites[1].name is "A")"},
      {"/sites/0/camera_count", 2.5, "sites[0].camera_count is 2.5"},
      {"/links/0/sites/1", "x", R"(links[0].sites[1] is "x")"},
      {"/links/1", {{"sites", {"b", "a"}}, {"mbps", 1}, {"delay_ms", 1}}, R"(links[1].sites is ["b","a"])"},
      {"/viewers/0/name", "../v", R"(viewers[0].name is "../v")"},
      {"/viewers/0/rankings/0/streams/1", "a/2", R"(viewers[0].rankings[0].streams[1] is "a/2")"},
      {"/viewers/0/rankings/0/streams/1", "a/00", R"(streams[1] is "a/00")"},
      {"/viewers/0/rankings/0/streams/1", "a/1", "ranked only once"},
      {"/viewers/0/rankings/1", {{"time_s", 0}, {"streams", json::array()}}, "viewers[0].rankings[1].time_s is 0"},
      {"/viewers/1/rankings", json::array(), "either rankings or poses"},
      {"/events/0/type", "explode", R"(events[0].type is "explode")"},
      {"/events/0/sites/0", "c", R"(events[0].sites is ["c","a"])"},
      {"/events/2/gateway", 2, "events[2].gateway is 2"},
      {"/events/10/site", "a", R"(events[10].site is "a")"},
      {"/warmup_s", 31, "warmup_s is 31"},
      {"/format_version", 2, "format_version is 2"},
      {"/stream/layers", R"([{"mbps": 3, "utility": 1}])"_json, "the sum of the layers' mbps, 3"},
      {"/stream/layers", R"([{"mbps": 16, "utility": 0.5}])"_json, "stream.layers[0].utility is 0.5"},
      {"/stream/layers", R"([{"mbps": 8, "utility": 1}, {"mbps": 8, "utility": 1}])"_json, "layers[1].utility is 1"},
      {"/stream/layers", json::array(), "stream.layers is []"},
      {"/sites/2/rig/sensor_fps", 0, "sites[2].rig.sensor_fps is 0"},
      {"/viewers/1/deadline_ms", 301, "viewers[1].deadline_ms is 301"},
      {"/viewers/1/sync_scope", "room", "one of space, site, independent"},
      {"/events/13/rate_factor", 100, "rate_factor, 27500000 at most"},
      {"/stream/mbps", 5000, "stream.mbps 5000"},
  };
  for (const Case& test_case : cases) {
    EXPECT_THAT([&] { parse_text(replace_value(test_case.pointer, test_case.value)); },
                ThrowsMessage<InputError>(AllOf(HasSubstr("example.json: "), HasSubstr(test_case.expected_text))));
  }
}

TEST(ScenarioFile, UnknownFieldIsAWarning) {
  std::vector<std::string> warnings;
  parse_scenario(replace_value("/links/0/los_percent", 3), "example.json", warnings);
  EXPECT_THAT(warnings,
              ElementsAre(AllOf(HasSubstr("example.json"), HasSubstr("links[0].los_percent"), HasSubstr("3"))));
}

TEST(ScenarioFile, ByteOrderMarkAndCarriageReturnsChangeNothing) {
  std::string text = "\xEF\xBB\xBF";
  for (const char character : kExample) text += character == '\n' ? std::string("\r\n") : std::string(1, character);
  EXPECT_EQ(format_scenario(parse_text(text)), format_scenario(parse_text(kExample)));
}

TEST(ScenarioFile, RejectsBadSyntaxAndDeepNesting) {
  EXPECT_THAT([] { parse_text("{\n\"name\": 1,}"); }, ThrowsMessage<InputError>(HasSubstr("line 2")));
  EXPECT_THAT([] { parse_text(std::string(1000000, '[')); }, ThrowsMessage<InputError>(HasSubstr("nested")));
}

TEST(ScenarioOverrides, ShortDurationLeavesTimeToScore) {
  Scenario scenario = parse_text(kExample);
  apply_overrides({.seed = 7, .rate_scale = 0.1, .duration_s = 4}, scenario);
  EXPECT_EQ(scenario.seed, 7);
  EXPECT_EQ(scenario.rate_scale, 0.1);
  EXPECT_EQ(scenario.warmup_s, 2);
  EXPECT_THAT([&] { apply_overrides({.rate_scale = -1}, scenario); },
              ThrowsMessage<InputError>(HasSubstr("--rate-scale is -1")));
}

}  // namespace
}  // namespace viewcast::scenario
