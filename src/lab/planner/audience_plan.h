// How many edges and how much egress an audience needs. docs/public-show.md has the measurements behind the model.
#pragma once

#include <cstddef>
#include <string>

namespace viewcast::planner {

// All values are positive.
struct AudienceRequest {
  size_t spectator_count = 0;
  double spectator_mbps = 3;
  size_t edge_core_count = 8;
  double edge_uplink_mbps = 10'000;
};

struct AudiencePlan {
  size_t spectators_per_edge = 0;
  bool is_limited_by_cpu = false;  // Otherwise by the uplink.
  size_t edge_count = 0;           // With one spare, which takes the spectators of a failed edge.
  double egress_gbps = 0;          // Of all edges, with packet headers.
  double egress_tb_per_hour = 0;
};

// Throws InputError if one edge cannot serve even one spectator, or if the plan exceeds kMaxSpaceEdgeCount.
AudiencePlan plan_audience(const AudienceRequest& request);
std::string format_audience_text(const AudienceRequest& request, const AudiencePlan& plan);
std::string format_audience_json(const AudiencePlan& plan);

}  // namespace viewcast::planner
