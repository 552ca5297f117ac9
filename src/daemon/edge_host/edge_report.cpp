#include "daemon/edge_host/edge_report.h"

#include <algorithm>

#include "daemon/monitoring/metric_set.h"

namespace viewcast {
namespace {

void add_viewer_metrics(MetricSet& metrics, const char* kind, std::span<const LastHopStatistics> last_hops) {
  const auto add_sum = [&](const char* name, const char* help, uint64_t LastHopStatistics::* member) {
    uint64_t sum = 0;
    for (const LastHopStatistics& statistics : last_hops) sum += statistics.*member;
    metrics.add_sample(name, help, sum, {{"kind", kind}});
  };
  add_sum("edge_viewers", "Open sessions.", &LastHopStatistics::session_count);
  add_sum("edge_limited_viewers", "Sessions that are refused a layer for their line or for the edge's capacity.",
          &LastHopStatistics::limited_session_count);
  add_sum("edge_stalled_viewers", "Sessions whose acknowledgement is overdue by over 500 ms.",
          &LastHopStatistics::stalled_session_count);
  add_sum("edge_refused_viewers_total", "Sessions refused because the edge was full.",
          &LastHopStatistics::refused_session_count);
  add_sum("edge_sent_bytes_total", "Bytes sent to viewers, without TLS and packet headers.",
          &LastHopStatistics::sent_size);
  add_sum("edge_sent_frames_total", "Layers of frames sent to viewers.", &LastHopStatistics::sent_frame_count);
  add_sum("edge_dropped_frames_total", "Layers of frames that a viewer's line was too slow for.",
          &LastHopStatistics::dropped_frame_count);
}

}  // namespace

std::optional<SessionEndReason> EdgeReport::find_refusal() const {
  if (edge.state == EdgeState::kNoParent) return SessionEndReason::kUpstreamLost;
  if (edge.state != EdgeState::kServing) return SessionEndReason::kDraining;
  return capacity_refusal;
}

EdgeLoad EdgeReport::sum_load() const {
  EdgeLoad load;
  if (capacity_refusal) load.is_full = true;
  for (const ViewerHubStatus& hub : hubs) {
    load.viewer_count += static_cast<uint32_t>(hub.statistics.session_count);
    load.limited_count += static_cast<uint32_t>(hub.statistics.limited_session_count);
    load.stalled_count += static_cast<uint32_t>(hub.statistics.stalled_session_count);
    load.egress_rate += hub.statistics.outside_rate;
    load.busy_share += static_cast<float>(hub.busy_share / static_cast<double>(hubs.size()));
  }
  return load;
}

std::string format_edge_metrics(const EdgeReport& report) {
  const EdgeStatus& edge = report.edge;
  MetricSet metrics;
  metrics.add_sample("edge_info", "The edge's site and index, and its parent.", 1,
                     {{"site", report.identity.site_name},
                      {"index", std::to_string(report.identity.index)},
                      {"parent", edge.parent_name}});
  metrics.add_sample("edge_uptime_seconds", "Time since the process started.", to_seconds(report.uptime));
  metrics.add_sample("edge_accepting", "1 while /healthz answers 200.", !report.find_refusal());
  metrics.add_sample("edge_depth", "1 below a gateway, and 0 without a parent.", edge.depth);
  metrics.add_sample("edge_standby_parents", "Other parents that could feed this edge now.", edge.standby_parent_count);
  metrics.add_sample("edge_parent_changes_total", "Changes of the parent.", edge.parent_change_count);
  metrics.add_sample("edge_children", "Edges that this one feeds.", edge.child_count);
  metrics.add_sample("edge_requested_tracks", "Tracks that the edge asks its parent for.", edge.requested_track_count);
  metrics.add_sample("edge_refused_tracks", "Requested tracks that the parent refuses.", edge.refused_track_count);
  metrics.add_sample("edge_received_bytes_total", "Frame bytes from the parent.", edge.received_size);
  metrics.add_sample("edge_rejected_inputs_total", "Unauthorized or malformed inputs on the UDP socket.",
                     edge.rejected_input_count);
  metrics.add_sample("edge_refused_tickets_total", "Sessions refused for their ticket.", report.refused_ticket_count);
  const auto add_busy_share = [&](const std::string& thread_name, double share) {
    metrics.add_sample("edge_busy_ratio", "The share of time in which a thread has work.", share,
                       {{"thread", thread_name}});
  };
  add_busy_share("protocol", report.protocol_busy_share);
  std::vector<LastHopStatistics> browser_statistics;
  uint64_t dropped_input_count = 0;
  for (const ViewerHubStatus& hub : report.hubs) {
    add_busy_share(std::to_string(browser_statistics.size()), hub.busy_share);
    browser_statistics.push_back(hub.statistics);
    dropped_input_count += hub.dropped_input_count;
  }
  metrics.add_sample("edge_dropped_inputs_total", "Frames and packets that a stalled thread had no room for.",
                     dropped_input_count);
  add_viewer_metrics(metrics, "browser", browser_statistics);
  add_viewer_metrics(metrics, "native", {&edge.native_viewers, 1});
  return metrics.take_text();
}

}  // namespace viewcast
