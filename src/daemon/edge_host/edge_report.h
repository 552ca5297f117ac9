// An edge's state as its operator sees it. docs/public-show.md lists the metrics.
#pragma once

#include "core/edge/edge.h"
#include "daemon/viewer_hub/viewer_hub.h"

namespace viewcast {

struct EdgeReport {
  Identity identity;
  Duration uptime{};
  EdgeStatus edge;
  double protocol_busy_share = 0;
  std::vector<ViewerHubStatus> hubs;
  uint64_t refused_ticket_count = 0;
  std::optional<SessionEndReason> capacity_refusal;  // Of the AdmissionController, for browsers.

  // Why a load balancer should send this edge no newcomers.
  [[nodiscard]] std::optional<SessionEndReason> find_refusal() const;
  // Of the browsers, for Edge::set_load.
  [[nodiscard]] EdgeLoad sum_load() const;
};

// In the text format of Prometheus.
std::string format_edge_metrics(const EdgeReport& report);

}  // namespace viewcast
