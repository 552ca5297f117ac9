#pragma once

#include "core/forest/forest_types.h"

namespace viewcast {

class IdleForestListener final : public ForestListener {
  void send_state(TimePoint /*now*/, SiteId /*neighbor*/, Topic /*topic*/, ByteSpan /*value*/,
                  bool /*is_urgent*/) override {}
  void on_child_added(TimePoint /*now*/, TrackId /*track*/, const ChildEdge& /*edge*/,
                      Duration /*max_cached_age*/) override {}
  void on_child_removed(TimePoint /*now*/, TrackId /*track*/, SiteId /*child*/) override {}
  void on_track_state_changed(TimePoint /*now*/, TrackId /*track*/, StreamState /*state*/) override {}
  void request_neighbor(TimePoint /*now*/, SiteId /*site*/) override {}
};

}  // namespace viewcast
