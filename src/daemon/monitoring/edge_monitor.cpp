#include "daemon/monitoring/edge_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace viewcast {
namespace {

// After this time without an edge, its show counts as ended.
constexpr Duration kAbsentEdgeTimeout = 1h;
// An edge that changes its parent, as at a takeover, is back in its origin's status within this time.
constexpr Duration kMaxMoveDuration = 2s;
// Fewer stalled viewers may each have a fault of their own.
constexpr uint32_t kMinStalledViewerCount = 3;

bool is_stalled(const EdgeLoad& edge) {
  return edge.stalled_count >= kMinStalledViewerCount && edge.stalled_count > edge.viewer_count / 2;
}

std::vector<Problem> diagnose_edge_loads(const SpaceStatus& status) {
  const std::vector<const GatewayStatus*> gateways = status.list_gateways();
  const bool has_free_edge = std::ranges::any_of(gateways, [](const GatewayStatus* gateway) {
    return std::ranges::any_of(gateway->edges, [](const EdgeLoad& edge) { return !edge.is_full.value_or(false); });
  });
  std::vector<Problem> problems;
  for (const GatewayStatus* gateway : gateways) {
    for (const EdgeLoad& edge : gateway->edges) {
      const std::string subject = "edge " + edge.name;
      if (edge.is_full.value_or(false)) {
        problems.push_back({.kind = "edge_full",
                            .severity = has_free_edge ? Severity::kNotice : Severity::kWarning,
                            .site_name = get_edge_site_name(edge.name),
                            .subject = subject,
                            .description = subject + " is full and refuses newcomers" +
                                           (has_free_edge ? "" : ", and no other edge has room"),
                            .remedy = "Add an edge, or raise the limit that this edge's log names."});
      }
      if (!is_stalled(edge)) continue;
      Problem& problem = problems.emplace_back(
          Problem{.kind = "edge_stalled",
                  .site_name = get_edge_site_name(edge.name),
                  .subject = subject,
                  .description = fmt::format("{} has no acknowledgements from {} of its {} viewers", subject,
                                             edge.stalled_count, edge.viewer_count),
                  .remedy = "Check that machine's load, and its line to the viewers."});
      problem.cost.add_viewer(gateway->site_name, 1, edge.stalled_count);
    }
  }
  return problems;
}

}  // namespace

void EdgeMonitor::update_edges(const SpaceStatus& status) {
  std::set<std::string> listed_names;
  for (const GatewayStatus* gateway : status.list_gateways()) {
    for (const std::string& name : gateway->listed_edge_names) {
      listed_names.insert(name);
      Edge& edge = edges_[name];
      edge.is_listed = true;
      if (status.time > edge.feed_time + kAbsentEdgeTimeout) edge.origin_name = gateway->site_name;
    }
    for (const EdgeLoad& load : gateway->edges) {
      Edge& edge = edges_[load.name];
      edge = {.is_listed = edge.is_listed,
              .origin_name = gateway->site_name,
              .feed_time = status.time,
              .viewer_count = load.viewer_count};
      feed_time_ = status.time;
    }
  }
  std::erase_if(edges_, [&](const auto& entry) {
    const auto& [name, edge] = entry;
    const bool is_removed =
        edge.is_listed && status.find_gateway(edge.origin_name) != nullptr && edge.feed_time < status.time;
    return !listed_names.contains(name) && (is_removed || status.time > edge.feed_time + kAbsentEdgeTimeout);
  });
}

std::vector<Problem> EdgeMonitor::record_status(const SpaceStatus& status) {
  if (!status.active_index || status.gateway.revocations.is_gateway_revoked) return {};
  update_edges(status);
  std::vector<Problem> problems = diagnose_edge_loads(status);
  for (auto& [name, edge] : edges_) {
    const GatewayStatus* origin = status.find_gateway(edge.origin_name);
    if (edge.feed_time == status.time || origin == nullptr) {
      edge.absence_time = kNever;
      continue;
    }
    const TimePoint report_time = status.time - origin->report_age;
    edge.absence_time = std::min(edge.absence_time, report_time);
    Problem problem{
        .kind = "edge_down",
        .site_name = get_edge_site_name(name),
        .subject = "edge " + name,
        .description = "edge " + name + " is not connected to an origin",
        .remedy = "Check that machine and its line to the origin, then `systemctl status viewcast-edge` on it.",
        .evidence = Evidence::kOutage};
    problems.push_back(problem);
    // The spectators of the edges that failed earlier had moved to the last ones.
    const bool was_last_edge = feed_time_ < status.time && edge.feed_time + kMaxMoveDuration >= feed_time_;
    if (!was_last_edge || status.time > edge.feed_time + kAbsentEdgeTimeout ||
        report_time < edge.absence_time + kMaxMoveDuration)
      continue;
    problem.severity = Severity::kCritical;
    problem.description += ", and the audience has no other edge";
    if (edge.viewer_count > 0) problem.cost.add_viewer(edge.origin_name, 1, edge.viewer_count);
    problems.push_back(std::move(problem));
  }
  return problems;
}

}  // namespace viewcast
