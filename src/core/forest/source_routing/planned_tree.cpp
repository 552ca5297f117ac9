#include "core/forest/source_routing/planned_tree.h"

#include <algorithm>

#include "core/forest/source_routing/queue_model.h"

namespace viewcast {
namespace {

constexpr float kRelayLeadMs = 8;  // What a target leaves each later hop for queueing.

struct SubtreeNeed {
  float value = 0;
  float deadline_ms = 0;
  float target_ms = UINT16_MAX;
  bool is_speculative = true;

  // A speculative subtree changes nothing for one that is not.
  void add_subtree(const SubtreeNeed& other) {
    if (other.is_speculative != is_speculative) {
      if (is_speculative) *this = other;
      return;
    }
    value += other.value;
    deadline_ms = std::max(deadline_ms, other.deadline_ms);
    target_ms = std::min(target_ms, other.target_ms);
  }
};

class RouteBuilder {
 public:
  RouteBuilder(const PlannedTree& tree, uint32_t frame_size, bool is_keyframe)
      : tree_(tree), frame_size_(frame_size), is_keyframe_(is_keyframe) {}

  std::vector<RouteHop> build_route() {
    append_children(tree_.track.site, 0);
    return std::move(route_);
  }

 private:
  [[nodiscard]] float get_transfer_ms(const PlannedEdge& edge) const {
    const BitRate capacity = std::max(BitRate::from_mbps(edge.capacity_mbps.get_value()), kMinTrackRate);
    return static_cast<float>(to_seconds(capacity.get_transfer_time(frame_size_)) * 1e3);
  }

  // NOLINTNEXTLINE(misc-no-recursion): the depth is less than kMaxRoutedSiteCount.
  SubtreeNeed append_children(SiteId parent, float upstream_transfer_ms) {
    SubtreeNeed need;
    for (const bool is_evicted : {false, true}) {
      for (const PlannedEdge& edge : is_evicted ? tree_.evicted_edges : tree_.edges) {
        if (edge.parent == parent) need.add_subtree(append_subtree(edge, is_evicted, upstream_transfer_ms));
      }
    }
    return need;
  }

  // A relay forwards a frame while it arrives, so an edge adds only the transfer time by which it exceeds
  // upstream_transfer_ms, that of the slowest edge before it. Returns the subtree's need at the edge's parent.
  // NOLINTNEXTLINE(misc-no-recursion): the depth is less than kMaxRoutedSiteCount.
  SubtreeNeed append_subtree(const PlannedEdge& edge, bool is_evicted, float upstream_transfer_ms) {
    const size_t index = route_.size();
    route_.emplace_back();
    const float transfer_ms = std::max(get_transfer_ms(edge), upstream_transfer_ms);
    SubtreeNeed need;
    if (edge.value.get_value() > 0 && (is_keyframe_ || edge.has_keyframe)) {
      need.value = edge.value.get_value();
      need.deadline_ms = need.target_ms = edge.deadline_ms;
      need.is_speculative = is_evicted;
    }
    need.add_subtree(append_children(edge.child, transfer_ms));
    if (need.value <= 0) {
      route_.pop_back();
      return {};
    }
    route_[index] = {.site = edge.child,
                     .descendant_count = static_cast<uint8_t>(route_.size() - index - 1),
                     .value = CoarseNumber(need.value),
                     .deadline_ms = static_cast<uint16_t>(need.deadline_ms),
                     .target_ms = static_cast<uint16_t>(std::max(need.target_ms, 0.F)),
                     .is_speculative = need.is_speculative};
    need.deadline_ms -= static_cast<float>(edge.delay_ms);
    need.target_ms -= static_cast<float>(edge.delay_ms) + kRelayLeadMs + transfer_ms - upstream_transfer_ms;
    return need;
  }

  const PlannedTree& tree_;
  uint32_t frame_size_;
  bool is_keyframe_;
  std::vector<RouteHop> route_;
};

}  // namespace

const PlannedEdge* PlannedTree::find_edge(SiteId child) const {
  const auto edge = std::ranges::find(edges, child, &PlannedEdge::child);
  return edge == edges.end() ? nullptr : &*edge;
}

const PlannedEdge* PlannedTree::find_edge_including_evicted(SiteId child) const {
  const auto edge = std::ranges::find(evicted_edges, child, &PlannedEdge::child);
  return edge == evicted_edges.end() ? find_edge(child) : &*edge;
}

bool PlannedTree::is_valid() const {
  return edges.size() < kMaxRoutedSiteCount &&
         std::ranges::all_of(
             edges,
             [this](const PlannedEdge& edge) { return edge.child != track.site && find_edge(edge.child) == &edge; });
}

std::vector<RouteHop> PlannedTree::make_route(uint32_t frame_size, bool is_keyframe) const {
  return RouteBuilder(*this, frame_size, is_keyframe).build_route();
}

}  // namespace viewcast
