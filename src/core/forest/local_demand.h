// Turns the views of the site's viewers into the local consumers of each track.
#pragma once

#include "core/forest/downlink_scheduler.h"
#include "core/forest/first_streams.h"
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
  void sample_views(TimePoint now);
  void add_view(const ViewDemand& view, const RemoteView& remote_view);
  void add_instant_target(const ViewDemand& view, StreamId stream, StreamValuation& valuation);
  bool route_upper_layers(const ViewDemand& view, StreamId stream, StreamValuation& valuation);
  [[nodiscard]] Duration get_capture_lag(const ViewDemand& view, SiteId source) const;
  void add_consumers(StreamId stream, const StreamValuation& valuation, const Consumer& viewer);
  [[nodiscard]] StreamValuation value_demand(const ViewDemand& view, const StreamDemand& demand) const;
  [[nodiscard]] Duration get_latency_floor(const ViewDemand& view, Duration deadline_delay) const;

  SiteState& site_;
  std::vector<ViewDemand> views_;
  std::map<StreamId, float> weights_;     // Summed over views_; 0 for a stream that is only predicted.
  std::vector<RemoteView> remote_views_;  // Of views_, at sample_time_.
  FirstStreams first_streams_;
  SwitchTracker switch_tracker_;
  DownlinkScheduler downlink_scheduler_;
  bool are_values_stale_ = false;
  bool has_changed_ = false;
  TimePoint change_time_ = kDistantPast;  // Of the weights.
  TimePoint update_time_ = kDistantPast;
  TimePoint sample_time_ = kDistantPast;
};

}  // namespace viewcast
