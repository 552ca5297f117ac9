// Writes a scenario as JSON. Process faults are written as kill_gateway, pause_gateway, kill_camera and pause_viewer
// with a "signal" field, so that a checker that knows only those four types still sees each fault and its duration.
#include <fmt/core.h>

#include <algorithm>

#include "lab/history/history_files.h"
#include "lab/scenario/access_line_format.h"
#include "lab/scenario/file_format.h"
#include "lab/scenario/scenario_file.h"
#include "platform/files/write_file.h"

namespace viewcast::scenario {
namespace {

using Json = nlohmann::ordered_json;

template <typename Value>
void write_optional(Json& object, std::string_view key, const std::optional<Value>& value) {
  if (value) object[key] = *value;
}

template <typename Indexes>
Json format_site_names(const Scenario& scenario, const Indexes& site_indexes) {
  Json names = Json::array();
  for (const size_t site_index : site_indexes) names.push_back(scenario.sites[site_index].name);
  return names;
}

void write_link_settings(Json& object, const LinkSettings& settings) {
  constexpr LinkSettings kDefaults;
  for (const LinkField& field : kLinkFields) {
    if (settings.*field.member != kDefaults.*field.member || field.member == &LinkSettings::delay_ms ||
        field.member == &LinkSettings::jitter_ms || field.member == &LinkSettings::loss_percent) {
      object[field.key] = settings.*field.member;
    }
  }
  write_queue_settings(object, "queue", settings.queue);
}

Json format_host_settings(const HostSettings& settings) {
  Json object{{"wakeup_delay_ms", settings.wakeup_delay_ms},
              {"turn_ms", settings.turn_ms},
              {"delivery_delay_ms", settings.delivery_delay_ms}};
  if (settings.cpu_share) object["cpu_share"] = *settings.cpu_share;
  return object;
}

class EventWriter {
 public:
  EventWriter(const Scenario& scenario, const Event& event) : scenario_(scenario), event_(event) {}

  Json format_event() {
    object_["time_s"] = event_.time_s;
    std::visit([this](const auto& action) { write_action(action); }, event_.action);
    return std::move(object_);
  }

 private:
  void write_type(std::string_view type, std::string_view duration_key = "duration_s") {
    object_["type"] = type;
    write_optional(object_, duration_key, event_.duration_s);
  }
  void write_site(size_t site_index) { object_["site"] = scenario_.sites[site_index].name; }
  void write_signal(Signal signal) { object_["signal"] = kSignalNames[static_cast<size_t>(signal)]; }
  void write_gateway(size_t site_index, std::optional<int> gateway_index) {
    write_site(site_index);
    object_["gateway"] = gateway_index ? Json(*gateway_index) : Json("busiest");
  }
  void write_change(const LinkChange& change) {
    for (const auto& assignment : change.assignments) {
      object_[std::ranges::find(kLinkFields, assignment.field, &LinkField::member)->key] = assignment.value;
    }
  }

  void write_action(const SetLink& action) {
    write_type("set_link");
    object_["sites"] = format_site_names(scenario_, action.site_indexes);
    write_change(action.change);
    if (action.is_one_way) object_["one_way"] = true;
  }
  void write_action(const SetSite& action) {
    write_type("set_site");
    write_site(action.site_index);
    write_optional(object_, "uplink_mbps", action.uplink_mbps);
    write_optional(object_, "downlink_mbps", action.downlink_mbps);
  }
  void write_action(const SetLastHop& action) {
    write_type("set_last_hop");
    object_["viewer"] = scenario_.viewers[action.viewer_index].name;
    write_change(action.change);
  }
  void write_action(const Partition& action) {
    write_type("partition");
    for (const auto& side : action.sides) object_["sides"].push_back(format_site_names(scenario_, side));
    if (action.is_one_way) object_["one_way"] = true;
  }
  void write_action(const PartitionGateways& action) {
    write_type("partition_gateways");
    write_site(action.site_index);
  }
  void write_action(const CutGateway& action) {
    write_type("cut_gateway");
    write_gateway(action.site_index, action.gateway_index);
    if (action.peer_gateway) {
      object_["peer_site"] = scenario_.sites[action.peer_gateway->site_index].name;
      object_["peer_gateway"] = action.peer_gateway->gateway_index;
    } else {
      object_["peers"] = kCutPeerNames.at(static_cast<size_t>(action.peers));
    }
    object_["direction"] = kCutDirectionNames.at(static_cast<size_t>(action.direction));
  }
  void write_action(const CrossTraffic& action) {
    write_type("cross_traffic");
    write_site(action.site_index);
    object_["mbps"] = action.mbps;
  }
  void write_action(const TcpTransfer& action) {
    write_type("tcp_transfer");
    write_site(action.site_index);
    write_tcp_transfer_fields(object_, action);
  }
  void write_action(const RebindNat& action) {
    write_type("rebind_nat");
    write_site(action.site_index);
  }
  void write_action(const LoadHost& action) {
    write_type("load_host");
    write_site(action.site_index);
    object_.update(format_host_settings(action.settings));
  }
  void write_action(const GatewayFault& action) {
    const bool is_pause = action.signal == Signal::kStop;
    write_type(is_pause ? "pause_gateway" : "kill_gateway", is_pause ? "duration_s" : "restart_after_s");
    write_gateway(action.site_index, action.gateway_index);
    if (action.signal == Signal::kTerminate) write_signal(action.signal);
    if (action.keeps_state) object_["keep_state"] = true;
  }
  void write_action(const CameraFault& action) {
    write_type("kill_camera", "restart_after_s");
    object_["stream"] = action.stream;
    if (action.signal != Signal::kKill) write_signal(action.signal);
  }
  void write_action(const DuplicateCamera& action) {
    write_type("duplicate_camera");
    object_["stream"] = action.stream;
  }
  void write_action(const ViewerFault& action) {
    write_type("pause_viewer");
    object_["viewer"] = scenario_.viewers[action.viewer_index].name;
    if (action.signal) write_signal(*action.signal);
  }
  void write_action(const SetCamera& action) {
    write_type("set_camera");
    object_["stream"] = action.stream;
    write_optional(object_, "publish_delay_ms", action.publish_delay_ms);
    write_optional(object_, "phase_ms", action.phase_ms);
    write_optional(object_, "ignore_grid", action.ignores_grid);
    write_optional(object_, "rate_factor", action.rate_factor);
    write_optional(object_, "fps", action.fps);
  }
  void write_action(const SetClock& action) {
    write_type("set_clock");
    write_site(action.site_index);
    object_["offset_ms"] = action.offset_ms;
    write_optional(object_, "skew_ppm", action.skew_ppm);
  }

  const Scenario& scenario_;
  const Event& event_;
  Json object_;
};

Json format_stream(const StreamSettings& stream) {
  Json object{{"fps", stream.fps},
              {"mbps", stream.mbps},
              {"size_jitter", stream.size_jitter},
              {"keyframe_interval", stream.keyframe_interval},
              {"keyframe_size_ratio", stream.keyframe_size_ratio}};
  if (stream.follows_advice) object["follow_advice"] = true;
  for (const LayerSettings& layer : stream.layers) {
    object["layers"].push_back({{"mbps", layer.mbps},
                                {"utility", layer.utility},
                                {"keyframe_interval", layer.keyframe_interval},
                                {"keyframe_size_ratio", layer.keyframe_size_ratio}});
  }
  return object;
}

Json format_site(const Site& site) {
  Json object{{"name", site.name},
              {"uplink_mbps", site.uplink_mbps},
              {"downlink_mbps", site.downlink_mbps},
              {"gateway_count", site.gateway_count},
              {"camera_count", site.camera_count},
              {"stage", site.stage}};
  write_optional(object, "clock_offset_ms", site.clock_offset_ms);
  write_optional(object, "clock_skew_ppm", site.clock_skew_ppm);
  if (site.is_edge()) object["role"] = kSiteRoleNames.at(static_cast<size_t>(site.role));
  if (site.is_behind_nat) object["behind_nat"] = true;
  object["wall_clock_error_ms"] = site.wall_clock_error_ms ? Json(*site.wall_clock_error_ms) : Json(nullptr);
  write_queue_settings(object, "uplink_queue", site.uplink_queue);
  write_queue_settings(object, "downlink_queue", site.downlink_queue);
  if (site.host) object["host"] = format_host_settings(*site.host);
  if (site.rig) {
    object["rig"] = {{"sensor_fps", site.rig->sensor_fps},
                     {"phase_ms", site.rig->phase_ms},
                     {"drift_ppm", site.rig->drift_ppm},
                     {"publish_delay_ms", site.rig->publish_delay_ms}};
  }
  return object;
}

Json format_viewer(const Scenario& scenario, const Viewer& viewer) {
  Json object{{"name", viewer.name}, {"site", scenario.sites[viewer.site_index].name}};
  if (viewer.last_hop) write_link_settings(object["last_hop"], *viewer.last_hop);
  if (viewer.uses_access_line) object["last_hop"]["uses_access_line"] = true;
  write_optional(object, "deadline_ms", viewer.deadline_ms);
  if (viewer.sync_scope != SyncScope::kSpace)
    object["sync_scope"] = kSyncScopeNames.at(static_cast<size_t>(viewer.sync_scope));
  if (!viewer.fallback_site_indexes.empty())
    object["fallback_sites"] = format_site_names(scenario, viewer.fallback_site_indexes);
  if (!viewer.accepts_partial_frames) object["partial_frames"] = false;
  if (viewer.poses.empty()) {
    object["rankings"] = Json::array();
  } else {
    object.update({{"max_streams", viewer.max_streams}, {"fov_deg", viewer.fov_deg}, {"ranker", viewer.ranker}});
  }
  for (const RankingEntry& entry : viewer.rankings) {
    object["rankings"].push_back({{"time_s", entry.time_s}, {"streams", entry.streams}});
    if (!entry.layer_limits.empty()) object["rankings"].back()["layer_limits"] = entry.layer_limits;
  }
  for (const KeyPose& pose : viewer.poses) {
    object["poses"].push_back({{"time_s", pose.time_s}, {"position", pose.position}, {"look_at", pose.look_at}});
  }
  return object;
}

}  // namespace

std::string format_scenario(const Scenario& scenario) {
  Json root{{"format_version", kFormatVersion},  {"name", scenario.name},         {"seed", scenario.seed},
            {"duration_s", scenario.duration_s}, {"warmup_s", scenario.warmup_s}, {"deadline_ms", scenario.deadline_ms},
            {"rate_scale", scenario.rate_scale}, {"queue_ms", scenario.queue_ms}};
  if (scenario.audience_deadline_ms != kDefaultAudienceDeadlineMs)
    root["audience_deadline_ms"] = scenario.audience_deadline_ms;
  if (!scenario.policy.empty()) root["policy"] = scenario.policy;
  root["stream"] = format_stream(scenario.stream);
  for (const char* key : {"sites", "links", "viewers", "events"}) root[key] = Json::array();
  for (const Site& site : scenario.sites) root["sites"].push_back(format_site(site));
  for (const Link& link : scenario.links) {
    Json object;
    object["sites"] = format_site_names(scenario, link.site_indexes);
    write_link_settings(object, link.settings);
    root["links"].push_back(std::move(object));
  }
  for (const Viewer& viewer : scenario.viewers) root["viewers"].push_back(format_viewer(scenario, viewer));
  for (const Event& event : scenario.events) root["events"].push_back(EventWriter(scenario, event).format_event());
  return root.dump() + "\n";
}

void prepare_run_directory(const Scenario& scenario, const std::filesystem::path& output_directory) {
  history::prepare_run_directory(output_directory);
  history::set_run_unfinished(output_directory, true);
  for (const char* name :
       {"report.html", "report.json", "testbed.json", "gateways.json", "loss_breakdown.json", "timeline.txt"})
    std::filesystem::remove(output_directory / name);
  write_text_file(output_directory / "scenario.json", format_scenario(scenario));
}

}  // namespace viewcast::scenario
