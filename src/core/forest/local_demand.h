// Turns the views of the site's viewers into the local consumers of each track.
#pragma once

#include "core/forest/site_state.h"
#include "core/forest/valuation.h"

namespace viewcast {

class LocalDemand {
 public:
  // With all their layers, half of what a message holds. The rest is left for the tracks that the site relays.
  static constexpr size_t kMaxStreamCount = kMaxTracksPerMessage / kMaxLayerCount / 2;

  explicit LocalDemand(SiteState& site) : site_(site) {}

  // Beyond kMaxStreamCount, predicted streams are left out first, then those of the lowest weight.
  void set_views(std::vector<ViewDemand> views);
  // Values also depend on descriptors, routes and the tracks' statuses.
  void invalidate_values() { are_values_stale_ = true; }
  // Sets each node's local_consumers, and site.turnover_per_second.
  void update_consumers(TimePoint now);

 private:
  void update_view_change_times(std::span<const ViewDemand> new_views);
  void update_blank_costs(Duration elapsed);
  void add_view(const ViewDemand& view);
  void add_instant_target(const ViewDemand& view, StreamId stream, StreamValuation& valuation);
  bool route_upper_layers(const ViewDemand& view, StreamId stream, StreamValuation& valuation);
  [[nodiscard]] Duration get_capture_lag(const ViewDemand& view, SiteId source) const;
  void add_consumers(StreamId stream, const StreamValuation& valuation, const Consumer& viewer);
  [[nodiscard]] StreamValuation value_demand(const ViewDemand& view, const StreamDemand& demand) const;
  [[nodiscard]] const TreeNode& get_limiting_node(const ViewDemand& view, StreamId stream) const;
  [[nodiscard]] std::optional<StreamId> find_essential_stream(const ViewDemand& view) const;
  [[nodiscard]] bool competes_for_capacity(StreamId stream) const;
  [[nodiscard]] Duration get_latency_floor(const ViewDemand& view, Duration deadline_delay) const;

  SiteState& site_;
  std::vector<ViewDemand> views_;
  std::map<StreamId, float> weights_;              // Summed over views_; 0 for a stream that is only predicted.
  std::map<PeerId, float> blank_cost_exponents_;   // By viewer. A blank costs kBlankCost times 2 to this power.
  std::map<PeerId, TimePoint> view_change_times_;  // By viewer, of its ranked streams.
  bool are_values_stale_ = false;
  bool has_changed_ = false;
  TimePoint change_time_ = kDistantPast;  // Of the weights.
  TimePoint update_time_ = kDistantPast;
  TimePoint blank_cost_time_ = kDistantPast;
};

}  // namespace viewcast
