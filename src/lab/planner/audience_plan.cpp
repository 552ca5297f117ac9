#include "lab/planner/audience_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/base/space_limits.h"

namespace viewcast::planner {
namespace {

// The CPU time of one browser at 15 frames a second, in cores.
constexpr double kCoresPerSpectator = 390e-6;
constexpr double kCoresPerMbps = 85e-6;
// The rest absorbs the handshakes of a join burst, and the frames of an instant, which arrive together.
constexpr double kUsableCpuShare = 0.6;
// Frame bytes are at most this share of an edge's uplink, as the edge itself assumes.
constexpr double kFrameShareOfUplink = 0.9;

}  // namespace

AudiencePlan plan_audience(const AudienceRequest& request) {
  const double wire_mbps = request.spectator_mbps / kFrameShareOfUplink;
  const double cpu_limit = static_cast<double>(request.edge_core_count) * kUsableCpuShare /
                           (kCoresPerSpectator + (kCoresPerMbps * request.spectator_mbps));
  const double uplink_limit = request.edge_uplink_mbps * kFrameShareOfUplink / request.spectator_mbps;
  const auto spectators_per_edge = static_cast<size_t>(std::min(cpu_limit, uplink_limit));
  if (spectators_per_edge == 0) {
    throw InputError(fmt::format("an edge with {} cores and {:g} Mbps cannot serve one spectator of {:g} Mbps",
                                 request.edge_core_count, request.edge_uplink_mbps, request.spectator_mbps));
  }
  const size_t edge_count = ((request.spectator_count + spectators_per_edge - 1) / spectators_per_edge) + 1;
  const bool is_limited_by_cpu = cpu_limit < uplink_limit;
  if (edge_count > kMaxSpaceEdgeCount) {
    throw InputError(fmt::format(
        "a space has at most {} edges, which serve {} spectators and keep one spare; for {}, give each edge {}",
        kMaxSpaceEdgeCount, (kMaxSpaceEdgeCount - 1) * spectators_per_edge, request.spectator_count,
        is_limited_by_cpu ? "more cores" : "a faster uplink"));
  }
  const double egress_gbps = static_cast<double>(request.spectator_count) * wire_mbps / 1e3;
  return {.spectators_per_edge = spectators_per_edge,
          .is_limited_by_cpu = is_limited_by_cpu,
          .edge_count = edge_count,
          .egress_gbps = egress_gbps,
          .egress_tb_per_hour = egress_gbps * 3600 / 8 / 1e3};
}

std::string format_audience_text(const AudienceRequest& request, const AudiencePlan& plan) {
  return fmt::format(
      "{} spectators of {:g} Mbps need {} edges of {} cores and {:g} Mbps, of which one is a spare.\n"
      "An edge serves {} spectators, limited by its {}.\n"
      "The edges send {:.3g} Gbit/s in all, which is {:.3g} TB an hour.\n",
      request.spectator_count, request.spectator_mbps, plan.edge_count, request.edge_core_count,
      request.edge_uplink_mbps, plan.spectators_per_edge, plan.is_limited_by_cpu ? "CPU" : "uplink", plan.egress_gbps,
      plan.egress_tb_per_hour);
}

std::string format_audience_json(const AudiencePlan& plan) {
  const nlohmann::json document = {{"edge_count", plan.edge_count},
                                   {"spectators_per_edge", plan.spectators_per_edge},
                                   {"limit", plan.is_limited_by_cpu ? "cpu" : "uplink"},
                                   {"egress_gbps", plan.egress_gbps},
                                   {"egress_tb_per_hour", plan.egress_tb_per_hour}};
  return document.dump(2) + "\n";
}

}  // namespace viewcast::planner
