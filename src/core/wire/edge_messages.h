// The messages of edges, with their parents and with native viewers. docs/edges.md explains the model.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/wire/compact_codec.h"
#include "core/wire/view_messages.h"

namespace viewcast {

inline constexpr size_t kMaxEdgeDepth = 4;  // An edge below a gateway has the depth 1.
inline constexpr size_t kMaxEdgeStreamCount = 1024;
inline constexpr Duration kMaxAudienceDeadline = 10s;
inline constexpr float kMaxAudienceWeight = 1e7;
// Of a layer without a viewer. It is below the weight of one viewer's last rank.
inline constexpr float kIdleEdgeWeight = 0.01F;

// The longest silence of an edge toward another edge or a gateway, and between it and a viewer that has selected it.
inline constexpr Duration kEdgeHeartbeatInterval = 80ms;
// The same toward any other viewer.
inline constexpr Duration kStandbyEdgeHeartbeatInterval = 250ms;
// An edge that is silent for this long has failed.
inline constexpr Duration kEdgeTimeout = 300ms;
// A parent or an edge withdraws its offer to a child or a served viewer that is silent for this long. After a one-way
// cut, that peer still gets heartbeats, and would wait for frames that no longer come.
inline constexpr Duration kOfferTimeout = 450ms;

struct EdgeId {
  SiteId site = SiteId::kNone;
  uint16_t index = 0;

  auto operator<=>(const EdgeId&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.site, self.index); }
};

// Whether the sender would serve the receiver, and from where. To a viewer, only is_available is set.
struct EdgeOffer {
  static constexpr bool kIsCompact = true;

  bool is_available = false;
  std::string origin_name;          // Of the site of the gateway at the root of the sender's tree.
  bool is_origin_isolated = false;  // That gateway receives from no other site.
  bool is_draining = false;         // The sender, or an edge above it, is about to stop.
  std::vector<EdgeId> path;         // The edges from the origin down to the sender. Empty from a gateway.
  uint16_t sibling_count = 0;       // The other edges that the sender feeds.

  bool operator==(const EdgeOffer&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.is_available, self.origin_name, self.is_origin_isolated, self.is_draining, self.path,
                    self.sibling_count);
  }
};

struct EdgeStreamDemand {
  StreamId stream;
  // For each requested layer, from layer 0: the sum of 1 / rank over the viewers below the sender. All are positive.
  std::vector<float> weights;

  bool operator==(const EdgeStreamDemand&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.stream, self.weights); }
};

struct EdgeDemand {
  static constexpr bool kIsCompact = true;

  bool is_selected = false;               // The receiver is the sender's parent. Otherwise `streams` is empty.
  Duration deadline{};                    // The audience's.
  std::vector<EdgeStreamDemand> streams;  // In ascending order.
  bool is_draining = false;               // The sender is about to stop, so its children need its slot.

  static auto tie_fields(auto& self) {
    return std::tie(self.is_selected, self.deadline, self.streams, self.is_draining);
  }
};

// Empty if the message is malformed or breaks a limit.
std::optional<EdgeDemand> parse_edge_demand(ByteSpan bytes);

// Of the streams of the receiver's EdgeDemand, as for a viewer that accepts partial frames.
struct EdgeStatuses {
  static constexpr bool kIsCompact = true;

  std::vector<StreamStatus> streams;
  std::vector<std::string> site_names;  // Of the sites that the details name.

  static auto tie_fields(auto& self) { return std::tie(self.streams, self.site_names); }
};

// A stream that the viewers at and below an edge request.
struct AudienceStream {
  StreamStatus status;  // As the edge is told. It lists the requested layers, and only if one of them is refused.
  float share = 0;      // Of the weights of all those viewers' rankings.

  static auto tie_fields(auto& self) { return std::tie(self.status, self.share); }
};

// One edge's viewers, for the operator.
struct EdgeLoad {
  std::string name;         // "SITE/INDEX".
  std::string parent_name;  // Such as "gateway hub/0" or "edge eu/1".
  uint32_t viewer_count = 0;
  uint32_t limited_count = 0;  // Of viewer_count, those that are refused a layer for their line or the edge's budget.
  uint32_t stalled_count = 0;  // Of viewer_count, those whose acknowledgement is overdue.
  BitRate egress_rate;         // To the viewers.
  float busy_share = 0;        // Of the edge's CPU time, from 0 to 1.
  // The edge's parent adds the kMaxRankingLength streams with the highest shares. A parent that is an edge adds only
  // those whose layer 0 it refuses itself.
  TrailingOptional<std::vector<AudienceStream>> streams;
  // Present while the edge refuses newcomers for lack of capacity. It follows `streams`, which must then be present
  // too.
  TrailingOptional<bool> is_full;

  static auto tie_fields(auto& self) {
    return std::tie(self.name, self.parent_name, self.viewer_count, self.limited_count, self.stalled_count,
                    self.egress_rate, self.busy_share, self.streams, self.is_full);
  }
};

// Of the sender, and then of the edges below it.
struct EdgeLoads {
  static constexpr bool kIsCompact = true;
  static constexpr size_t kMaxEdgeCount = 256;

  std::vector<EdgeLoad> edges;

  static auto tie_fields(auto& self) { return std::tie(self.edges); }
};

// Empty if the message is malformed or breaks a limit.
std::optional<EdgeLoads> parse_edge_loads(ByteSpan bytes);

// A viewer selects one edge at a time. That edge then claims the active GatewayRole with this term.
struct EdgeSelection {
  static constexpr bool kIsCompact = true;

  uint64_t term = 0;  // Rises with each selection of the viewer. 0 for the other edges.

  static auto tie_fields(auto& self) { return std::tie(self.term); }
};

}  // namespace viewcast
