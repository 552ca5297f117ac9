#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>

#include "core/clock/time_status.h"
#include "core/session/protocol_version.h"
#include "core/viewer/refusal_text.h"
#include "core/wire/view_messages.h"
#include "daemon/monitoring/site_usage.h"
#include "daemon/monitoring/space_monitor.h"
#include "daemon/monitoring/space_status.h"
#include "daemon/monitoring/view_shares.h"
#include "daemon/monitoring/watchers.h"
#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

using Json = nlohmann::ordered_json;

double round_to_thousandths(double value) {
  return std::round(value * 1e3) / 1e3;
}

Json convert_optional_rate(BitRate rate) {
  return rate > BitRate() ? Json(round_to_thousandths(rate.to_mbps())) : Json();
}

template <typename Range, typename Convert>
Json convert_elements(const Range& elements, Convert convert) {
  Json array = Json::array();
  for (const auto& element : elements) array.push_back(convert(element));
  return array;
}

double convert_time_point(TimePoint time, Duration unix_offset) {
  return round_to_thousandths(to_seconds(time.time_since_epoch() + unix_offset));
}

Json convert_problems(const std::vector<Problem>& problems, TimePoint now, Duration unix_offset) {
  return convert_elements(problems, [&](const Problem& problem) {
    return Json{{"kind", problem.kind},
                {"severity", get_severity_name(problem.severity)},
                {"site", problem.site_name},
                {"subject", problem.subject},
                {"description", problem.description},
                {"remedy", problem.remedy},
                {"cost", format_cost(problem.cost)},
                {"viewer_count", problem.cost.viewer_count},
                {"lost_views", round_to_thousandths(problem.cost.lost_share_sum)},
                {"viewer_sites", problem.cost.viewer_site_names},
                {"is_recurring", problem.is_recurring},
                {"is_recovered", problem.is_recovered},
                {"since_unix_s", convert_time_point(problem.start_time, unix_offset)},
                {"duration_s", (problem.end_time.value_or(now) - problem.start_time) / 1s},
                {"has_ended", problem.end_time.has_value()}};
  });
}

Json convert_series(const SiteSeries& series) {
  const auto convert_column = [&](auto get_value) {
    return convert_elements(series.samples,
                            [&](const auto& sample) { return sample ? Json(get_value(*sample)) : Json(); });
  };
  return {{"site", series.site_name},
          {"quality", convert_column([](const SiteSample& sample) {
             return sample.quality ? Json(round_to_thousandths(*sample.quality)) : Json();
           })},
          {"uplink_use_mbps",
           convert_column([](const SiteSample& sample) { return round_to_thousandths(sample.uplink_rate.to_mbps()); })},
          {"uplink_mbps", convert_column([](const SiteSample& sample) {
             return round_to_thousandths(sample.uplink_capacity.to_mbps());
           })},
          {"refused_stream_count", convert_column(std::mem_fn(&SiteSample::refused_stream_count))},
          {"publishing_camera_count", convert_column(std::mem_fn(&SiteSample::publishing_camera_count))}};
}

Json convert_watcher(const Watcher& watcher) {
  return {{"site", watcher.site_name},
          {"viewer", watcher.viewer_name},
          {"address", watcher.address ? Json(format_socket_address(*watcher.address)) : Json()},
          {"is_outside", watcher.is_outside},
          {"camera_indexes", watcher.camera_indexes},
          {"tracks", watcher.track_names}};
}

class StatusConverter {
 public:
  explicit StatusConverter(const SpaceStatus& status)
      : status_(status), gateways_(status.list_gateways()), site_names_(status) {}

  [[nodiscard]] Json convert_gateways() const {
    return convert_elements(gateways_, [this](const GatewayStatus* gateway) { return convert_gateway(*gateway); });
  }

  // A stream's own nodes are those of its layer 0.
  [[nodiscard]] Json convert_trees() const {
    std::map<std::pair<std::string, uint16_t>, std::map<uint8_t, NodesBySite>> trees;
    for (const GatewayStatus* gateway : gateways_) {
      for (const TreeNodeStatus& node : gateway->tree_nodes) {
        // A request that names a site outside the space has no tree.
        if (!site_names_.contains(node.track.site)) continue;
        add_node(trees[{get_site_name(node.track.site), node.track.camera_index}][node.track.layer], gateway->site_name,
                 node);
      }
    }
    Json streams = Json::array();
    for (const auto& [stream, layers] : trees) {
      Json& tree = streams.emplace_back(Json{{"stream", fmt::format("{}/{}", stream.first, stream.second)},
                                             {"source", stream.first},
                                             {"nodes", Json::array()}});
      for (const auto& [layer, nodes] : layers) {
        Json& entry = layer == 0 ? tree : tree["upper_layers"].emplace_back(Json{{"layer", layer}});
        entry["nodes"] = convert_elements(nodes, [](const auto& node) { return node.second; });
      }
    }
    return streams;
  }

 private:
  using NodesBySite = std::map<std::string, Json>;

  // A child that has not reported is known only from its parent's node, and has the state "unknown".
  void add_node(NodesBySite& nodes, const std::string& site_name, const TreeNodeStatus& node) const {
    nodes[site_name] = {{"site", site_name},
                        {"parent", convert_site_name(node.parent)},
                        {"state", get_track_state_name(node.state)},
                        {"arrival_delay_ms", to_milliseconds(node.arrival_delay)}};
    add_detail(nodes[site_name], node.detail);
    for (const SiteId child : node.children) {
      const std::string name = get_site_name(child);
      nodes.emplace(name,
                    Json{{"site", name}, {"parent", site_name}, {"state", "unknown"}, {"arrival_delay_ms", nullptr}});
    }
  }

  void add_detail(Json& entry, const RefusalDetail& detail, const char* key = "detail") const {
    if (detail.cause == RefusalCause::kNone) return;
    entry[key] = {{"cause", get_cause_name(detail.cause)},
                  {"site", convert_site_name(detail.site)},
                  {"peer_site", convert_site_name(detail.peer_site)},
                  {"delay_ms", to_milliseconds(detail.delay)},
                  {"delay_limit_ms", to_milliseconds(detail.delay_limit)},
                  {"capacity_mbps", round_to_thousandths(detail.capacity.to_mbps())},
                  {"loss_percent", detail.loss_percent},
                  {"text", format_refusal_text(detail, get_site_name(detail.site), get_site_name(detail.peer_site))}};
  }

  [[nodiscard]] Json convert_site_name(SiteId site) const {
    return site == SiteId::kNone ? Json() : Json(get_site_name(site));
  }

  [[nodiscard]] std::string get_site_name(SiteId site) const { return site_names_.get_name(site); }

  [[nodiscard]] Json convert_gateway(const GatewayStatus& gateway) const {
    const SiteUsage usage(gateway);
    const std::optional<uint16_t> active_index = status_.get_active_index(gateway);
    const std::optional<float> quality = get_site_quality(gateway);
    Json drops = Json::object();
    for (const DropCount& drop : gateway.drops) drops[drop.cause] = drop.count;
    return {{"site", gateway.site_name},
            {"index", gateway.gateway_index},
            {"is_active", gateway.is_active},
            {"is_stopping", gateway.is_stopping},
            {"active_index", active_index ? Json(*active_index) : Json()},
            {"report_age_s", round_to_thousandths(to_seconds(gateway.report_age))},
            {"is_off_air", gateway.is_off_air},
            {"quality", quality ? Json(round_to_thousandths(*quality)) : Json()},
            {"cpu_percent", std::round(100 * gateway.host_load.cpu_share)},
            {"timer_delay_ms", to_milliseconds(gateway.host_load.timer_delay)},
            {"takeover_count", gateway.takeover_count},
            {"uptime_s", round_to_thousandths(to_seconds(gateway.uptime))},
            {"deadline_ms", to_milliseconds(gateway.deadline)},
            {"frames_per_second", round_to_thousandths(gateway.frames_per_second)},
            {"uplink_mbps", round_to_thousandths(gateway.uplink_capacity.to_mbps())},
            {"uplink_limit_mbps", convert_optional_rate(gateway.uplink_limit)},
            {"downlink_mbps", round_to_thousandths(gateway.downlink_capacity.to_mbps())},
            {"uplink_use_mbps", round_to_thousandths(usage.get_uplink_rate().to_mbps())},
            {"downlink_use_mbps", round_to_thousandths(usage.get_downlink_rate().to_mbps())},
            {"clock_error_ms", to_milliseconds(gateway.clock_error)},
            {"time", convert_time(gateway.time)},
            {"revocations", convert_revocations(gateway.revocations)},
            {"siblings", convert_elements(gateway.siblings, convert_sibling)},
            {"sites", convert_elements(gateway.sites, [&](const auto& site) { return convert_site(site, usage); })},
            {"viewers",
             convert_elements(gateway.viewers, [&](const auto& viewer) { return convert_viewer(viewer, usage); })},
            {"edges", convert_elements(gateway.edges, convert_edge)},
            {"cameras", convert_elements(gateway.cameras, std::bind_front(convert_camera, std::cref(gateway)))},
            {"drops", std::move(drops)},
            {"version_mismatches", convert_elements(gateway.version_mismatches, convert_version_mismatch)}};
  }

  static Json convert_revocations(const RevocationStatus& revocations) {
    return {{"list_version", revocations.list_version},
            {"unconfirmed_members", revocations.unconfirmed_members},
            {"unconfirmed_member_count", revocations.unconfirmed_member_count}};
  }

  static Json convert_version_mismatch(const VersionMismatch& mismatch) {
    return {{"address", format_socket_address(mismatch.address)}, {"text", format_version_mismatch(mismatch)}};
  }

  // Viewers get only proved frames, so the four keys about verification are constant.
  static Json convert_time(const TimeStatus& time) {
    return {{"is_verified", true},
            {"is_deadline_verified", true},
            {"is_window_verified", true},
            {"deadline_proof", get_timing_proof_name(time.deadline_proof)},
            {"window_proof", get_timing_proof_name(time.window_proof)},
            {"window_error_ms", to_milliseconds(time.window_error)},
            {"reference_state", get_reference_state_name(time.reference_state)},
            {"reference_error_ms", to_milliseconds(time.reference_error)},
            {"verified_site_count", time.connected_site_count},
            {"unverified_site_count", 0},
            {"sourceless_site_count", time.sourceless_site_count},
            {"max_asymmetry_ms", to_milliseconds(time.max_asymmetry)},
            {"description", describe_time_status(time)}};
  }

  static Json convert_sibling(const SiblingStatus& sibling) {
    return {{"index", sibling.gateway_index}, {"is_alive", sibling.is_alive}, {"is_active", sibling.is_active}};
  }

  static Json convert_site(const SiteStatus& site, const SiteUsage& usage) {
    Json link;
    if (site.link) {
      link = {{"address", format_socket_address(site.link->address)},
              {"delay_ms", to_milliseconds(site.link->one_way_delay)},
              {"queue_delay_ms", to_milliseconds(site.link->queue_delay)},
              {"capacity_mbps", round_to_thousandths(site.link->capacity.to_mbps())},
              {"use_mbps", round_to_thousandths(usage.get_link_rate(site.site).to_mbps())},
              {"loss_percent", round_to_thousandths(100 * site.link->loss_ratio)},
              {"clock_error_ms", to_milliseconds(site.link->clock_error)},
              {"is_in_use", site.link->is_in_use}};
    }
    return {{"site", site.site_name}, {"camera_count", site.camera_count}, {"link", std::move(link)}};
  }

  [[nodiscard]] Json convert_ranked_stream(const ViewerStatus& viewer, size_t index) const {
    const StreamStatus& status = viewer.streams[index];
    const StreamStatus* refusal = find_refusal(viewer, index);
    Json entry = {
        {"stream", fmt::format("{}/{}", get_site_name(status.stream.site), status.stream.camera_index)},
        {"state", get_track_state_name(status.state)},
        {"layer_states",
         convert_elements(status.layers, [](const LayerStatus& layer) { return get_track_state_name(layer.state); })},
        {"is_refused", refusal != nullptr}};
    const auto layers = get_requested_layers(viewer, index);
    if (layers.size() < status.layers.size()) entry["layer_limit"] = layers.size();
    const auto missing_layer =
        std::ranges::find_if(layers, [](const LayerStatus& layer) { return layer.state != StreamState::kFlowing; });
    if (refusal != nullptr) {
      add_detail(entry, refusal->detail);
    } else if (missing_layer != layers.end()) {
      add_detail(entry, missing_layer->detail, "missing_layer");
    } else if (layers.size() < status.layers.size()) {
      add_detail(entry, RefusalDetail::make_layer_limit(), "missing_layer");
    }
    return entry;
  }

  [[nodiscard]] Json convert_viewer(const ViewerStatus& viewer, const SiteUsage& usage) const {
    Json ranking = Json::array();
    for (size_t index = 0; index < viewer.streams.size(); ++index)
      ranking.push_back(convert_ranked_stream(viewer, index));
    return {{"name", viewer.viewer_name},
            {"address", format_socket_address(viewer.address)},
            {"quality", viewer.quality ? Json(round_to_thousandths(*viewer.quality)) : Json()},
            {"latency_ms", to_milliseconds(viewer.latency)},
            {"capacity_mbps", round_to_thousandths(viewer.capacity.to_mbps())},
            {"use_mbps", round_to_thousandths(usage.get_last_hop_rate(viewer).to_mbps())},
            {"refusal_count", viewer.refusal_count},
            {"is_paused", viewer.is_paused},
            {"is_outside", viewer.is_outside},
            {"sync_scope", get_sync_scope_name(viewer.sync_scope)},
            {"deadline_ms", viewer.deadline > 0us ? Json(to_milliseconds(viewer.deadline)) : Json()},
            {"accepts_partial_frames", !viewer.needs_whole_frames},
            {"ranking", std::move(ranking)}};
  }

  static Json convert_camera(const GatewayStatus& gateway, const CameraStatus& camera) {
    Json layers = convert_elements(camera.layers, convert_descriptor);
    for (size_t index = 0; index < std::min(layers.size(), camera.unadvised_rates.size()); ++index)
      layers[index]["unadvised_rate_mbps"] = convert_optional_rate(camera.unadvised_rates[index]);
    return {
        {"index", camera.camera_index},
        {"is_connected", camera.is_connected},
        {"is_publishing", camera.is_publishing},
        {"is_off_air", camera.is_off_air},
        {"is_sent", is_camera_sent_out(gateway, camera)},
        {"rate_mbps", round_to_thousandths(camera.rate.to_mbps())},
        {"grid_offset_ms", to_milliseconds(camera.grid_offset)},
        {"publish_delay_ms", to_milliseconds(camera.publish_delay)},
        {"is_off_grid", camera.is_off_grid},
        {"frame_count", camera.frame_count},
        {"keyframe_request_count", camera.keyframe_request_count},
        {"is_slow", camera.is_slow},
        {"sensor_fps", camera.sensor_period_s > 0 ? Json(round_to_thousandths(1.0 / camera.sensor_period_s)) : Json()},
        {"layers", std::move(layers)}};
  }

  static Json convert_edge(const EdgeLoad& edge) {
    return {{"name", edge.name},
            {"parent", edge.parent_name},
            {"viewer_count", edge.viewer_count},
            {"limited_count", edge.limited_count},
            {"stalled_count", edge.stalled_count},
            {"egress_mbps", round_to_thousandths(edge.egress_rate.to_mbps())},
            {"cpu_percent", std::round(100 * edge.busy_share)}};
  }

  static Json convert_descriptor(const TrackDescriptor& descriptor) {
    return {{"rate_mbps", round_to_thousandths(descriptor.rate.to_mbps())},
            {"burst_bytes", descriptor.burst_size},
            {"period_ms", to_milliseconds(descriptor.period)},
            {"added_utility", round_to_thousandths(descriptor.utility)},
            {"is_inter_coded", descriptor.is_inter_coded}};
  }

  const SpaceStatus& status_;
  std::vector<const GatewayStatus*> gateways_;
  SiteNames site_names_;
};

std::string format_document(const Json& document) {
  return document.dump(-1, ' ', true, Json::error_handler_t::replace) + "\n";
}

}  // namespace

std::string_view get_track_state_name(StreamState state) {
  constexpr std::array<std::string_view, 6> kNames = {"joining",   "rejoining",   "flowing",
                                                      "bandwidth", "unreachable", "offline"};
  return static_cast<size_t>(state) < kNames.size() ? kNames[static_cast<size_t>(state)] : "unknown";
}

std::string format_status_json(const SpaceStatus& status) {
  const StatusConverter converter(status);
  return format_document({{"version", kStatusVersion},
                          {"time_unix_s", convert_time_point(status.time, status.unix_offset)},
                          {"problems", convert_problems(status.problems, status.time, status.unix_offset)},
                          {"site_urls", status.site_urls},
                          {"browser_session_count", status.browser_session_count},
                          {"watchers", convert_elements(list_watchers(status), convert_watcher)},
                          {"unreported_sites", list_unreported_sites(status)},
                          {"gateways", converter.convert_gateways()},
                          {"trees", converter.convert_trees()}});
}

std::string format_history_json(const SpaceHistory& history, TimePoint now, Duration unix_offset) {
  return format_document({{"version", kStatusVersion},
                          {"events", convert_problems(history.events, now, unix_offset)},
                          {"sample_time_unix_s", convert_time_point(history.sample_time, unix_offset)},
                          {"sample_interval_s", to_seconds(SpaceHistory::kSampleInterval)},
                          {"series", convert_elements(history.series, convert_series)}});
}

}  // namespace viewcast
