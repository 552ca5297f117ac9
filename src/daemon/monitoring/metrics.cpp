#include <algorithm>
#include <map>

#include "daemon/monitoring/metric_set.h"
#include "daemon/monitoring/site_usage.h"
#include "daemon/monitoring/space_status.h"

namespace viewcast {
namespace {

// The base unit of Prometheus is the byte.
double to_bytes_per_second(BitRate rate) {
  return rate.to_bps() / 8;
}

void add_gateway_metrics(MetricSet& metrics, const GatewayStatus& gateway) {
  metrics.add_sample("gateway_info", "The gateway's site and index.", 1,
                     {{"site", gateway.site_name}, {"index", std::to_string(gateway.gateway_index)}});
  metrics.add_sample("gateway_active", "1 on the site's active gateway.", gateway.is_active);
  metrics.add_sample("gateway_takeovers_total", "Times that this gateway became active.", gateway.takeover_count);
  metrics.add_sample("gateway_uptime_seconds", "Time since the process started.", to_seconds(gateway.uptime));
  metrics.add_sample("gateway_cpu_ratio", "The protocol thread's share of one core.", gateway.host_load.cpu_share);
  metrics.add_sample("gateway_timer_delay_seconds", "How late the protocol thread runs.",
                     to_seconds(gateway.host_load.timer_delay));
  metrics.add_sample("site_off_air", "1 while the site is off the air.", gateway.is_off_air);
  metrics.add_sample("siblings_alive", "Other gateways of the site that respond.",
                     std::ranges::count(gateway.siblings, true, &SiblingStatus::is_alive));
  metrics.add_sample("uplink_capacity_bytes_per_second", "Measured uplink capacity.",
                     to_bytes_per_second(gateway.uplink_capacity));
  metrics.add_sample("downlink_capacity_bytes_per_second", "Measured downlink capacity.",
                     to_bytes_per_second(gateway.downlink_capacity));
  const SiteUsage usage(gateway);
  metrics.add_sample("uplink_use_bytes_per_second", "The rates of the tracks sent to other sites.",
                     to_bytes_per_second(usage.get_uplink_rate()));
  metrics.add_sample("downlink_use_bytes_per_second", "The rates of the tracks received from other sites.",
                     to_bytes_per_second(usage.get_downlink_rate()));
  metrics.add_sample("clock_error_seconds", "Largest distance between this site's ticks and a neighbour's.",
                     to_seconds(gateway.clock_error));
  metrics.add_sample("version_mismatches", "Peers with no protocol version in common.",
                     gateway.version_mismatches.size());
  for (const char* name : {"timing_verified", "deadline_verified", "window_verified"})
    metrics.add_sample(name, "Always 1, since viewers get only frames whose timing is proved.", true);
  metrics.add_sample("time_reference_error_seconds", "The error bound of the site's time reference.",
                     to_seconds(gateway.time.reference_error),
                     {{"state", get_reference_state_name(gateway.time.reference_state)}});
  for (const DropCount& drop : gateway.drops) {
    metrics.add_sample("drops_total", "Dropped frames and packets.", drop.count, {{"cause", drop.cause}});
  }
}

void add_tree_metrics(MetricSet& metrics, const std::vector<TreeNodeStatus>& nodes) {
  std::map<std::pair<StreamState, uint8_t>, size_t> counts;
  for (uint8_t value = 0; value <= static_cast<uint8_t>(StreamState::kOffline); ++value)
    counts[{StreamState{value}, 0}] = 0;
  for (const TreeNodeStatus& node : nodes) ++counts[{node.state, node.track.layer}];
  for (const auto& [key, count] : counts) {
    const std::string state(get_track_state_name(key.first));
    metrics.add_sample("tracks", "Layers of streams that the site publishes, holds or requests.", count,
                       {{"state", state}, {"layer", std::to_string(key.second)}});
    if (key.second > 0) continue;
    metrics.add_sample("streams", "Streams that the site publishes, holds or requests.", count, {{"state", state}});
  }
}

void add_refusal_metrics(MetricSet& metrics, const std::vector<ViewerStatus>& viewers) {
  std::map<std::string, size_t> counts;
  for (const ViewerStatus& viewer : viewers) {
    for (const StreamStatus& stream : list_refusals(viewer)) ++counts[get_cause_name(stream.detail.cause)];
  }
  for (const auto& [cause, count] : counts) {
    metrics.add_sample("refused_streams", "Ranked streams that stand refused, over all viewers.", count,
                       {{"cause", cause}});
  }
}

// Scrape configurations often add a label `site` of their own.
void add_problem_metrics(MetricSet& metrics, const SpaceStatus& status) {
  for (const Severity severity : {Severity::kNotice, Severity::kWarning, Severity::kCritical}) {
    metrics.add_sample("problems", "Current problems of the space.",
                       std::ranges::count(status.problems, severity, &Problem::severity),
                       {{"severity", get_severity_name(severity)}});
  }
  for (const Problem& problem : status.problems) {
    const Labels labels = {{"kind", problem.kind},
                           {"severity", get_severity_name(problem.severity)},
                           {"problem_site", problem.site_name},
                           {"subject", problem.subject},
                           {"remedy", problem.remedy}};
    const bool is_site_recovered = problem.is_recovered && problem.severity == Severity::kCritical;
    metrics.add_sample("problem_duration_seconds", "Time since the problem began; 0 while a missing site is back.",
                       is_site_recovered ? 0 : to_seconds(status.time - problem.start_time), labels);
    metrics.add_sample("problem_lost_views", "The sum over viewers of the share of the view that each loses.",
                       problem.cost.lost_share_sum, labels);
  }
}

void add_layer_metrics(MetricSet& metrics, const TrackDescriptor& layer, const Labels& labels) {
  metrics.add_sample("camera_layer_rate_bytes_per_second", "The layer's rate.", to_bytes_per_second(layer.rate),
                     labels);
  metrics.add_sample("camera_layer_burst_bytes", "The layer's largest usual frame.", layer.burst_size, labels);
  metrics.add_sample("camera_layer_period_seconds", "Between two frames of the layer.", to_seconds(layer.period),
                     labels);
}

void add_link_metrics(MetricSet& metrics, const SiteStatus& site) {
  const Labels labels = {{"peer_site", site.site_name}};
  metrics.add_sample("link_up", "1 if a direct path to the site works.", site.link.has_value(), labels);
  if (!site.link) return;
  metrics.add_sample("link_capacity_bytes_per_second", "Measured capacity toward the site.",
                     to_bytes_per_second(site.link->capacity), labels);
  metrics.add_sample("link_delay_seconds", "One-way delay without queueing.", to_seconds(site.link->one_way_delay),
                     labels);
  metrics.add_sample("link_queue_delay_seconds", "Queueing in the network.", to_seconds(site.link->queue_delay),
                     labels);
  metrics.add_sample("link_loss_ratio", "Packet loss before repair.", site.link->loss_ratio, labels);
}

void add_camera_metrics(MetricSet& metrics, const CameraStatus& camera) {
  const Labels labels = {{"camera", std::to_string(camera.camera_index)}};
  metrics.add_sample("camera_publishing", "1 while frames arrive.", camera.is_publishing, labels);
  metrics.add_sample("camera_off_air", "1 while the camera is off the air.", camera.is_off_air, labels);
  metrics.add_sample("camera_outage_seconds_total", "Time without frames.", to_seconds(camera.outage_duration), labels);
  metrics.add_sample("camera_off_grid", "1 if the camera misses the capture grid.", camera.is_off_grid, labels);
  metrics.add_sample("camera_grid_offset_seconds", "Capture time less the nearest tick.",
                     to_seconds(camera.grid_offset), labels);
  metrics.add_sample("camera_rate_bytes_per_second", "The stream's rate.", to_bytes_per_second(camera.rate), labels);
  metrics.add_sample("camera_frames_total", "Frames received.", camera.frame_count, labels);
  metrics.add_sample("camera_keyframe_requests_total", "Key frame requests sent, after merging.",
                     camera.keyframe_request_count, labels);
  metrics.add_sample("camera_publish_delay_seconds", "From capture to arrival here.", to_seconds(camera.publish_delay),
                     labels);
  metrics.add_sample("camera_slow", "1 if the publish delay takes too much of the deadline.", camera.is_slow, labels);
  metrics.add_sample("camera_sensor_period_seconds", "Between exposures of a free-running sensor; otherwise 0.",
                     camera.sensor_period_s, labels);
  for (size_t layer = 0; layer < camera.layers.size(); ++layer) {
    add_layer_metrics(metrics, camera.layers[layer], {labels.front(), {"layer", std::to_string(layer)}});
  }
}

// Sessions may share a viewer name, as browsers do, and a series must be unique; `session` numbers them from 0.
void add_viewer_metrics(MetricSet& metrics, const ViewerStatus& viewer, size_t session_index) {
  const Labels labels = {{"viewer", viewer.viewer_name}, {"session", std::to_string(session_index)}};
  if (viewer.quality) {
    metrics.add_sample("viewer_quality_ratio", "The share of the ranking's weight delivered.", *viewer.quality, labels);
    metrics.add_sample("viewer_latency_seconds", "From capture to delivery.", to_seconds(viewer.latency), labels);
  }
  metrics.add_sample("viewer_refusals_total", "Changes of a ranked stream to refused.", viewer.refusal_count, labels);
}

}  // namespace

std::string format_metrics(const SpaceStatus& status) {
  MetricSet metrics;
  add_gateway_metrics(metrics, status.gateway);
  add_problem_metrics(metrics, status);
  add_tree_metrics(metrics, status.gateway.tree_nodes);
  add_refusal_metrics(metrics, status.gateway.viewers);
  metrics.add_sample("browser_sessions", "Open viewer WebSockets.", status.browser_session_count);
  for (const SiteStatus& site : status.gateway.sites) add_link_metrics(metrics, site);
  for (const CameraStatus& camera : status.gateway.cameras) add_camera_metrics(metrics, camera);
  std::map<std::string, size_t> session_counts;
  for (const ViewerStatus& viewer : status.gateway.viewers) {
    add_viewer_metrics(metrics, viewer, session_counts[viewer.viewer_name]++);
  }
  return metrics.take_text();
}

}  // namespace viewcast
