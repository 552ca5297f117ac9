// Keeps a site subscribed to a track that has lost all its routes, as the track of a stalled publisher does.
//
// The former parents then send the track as soon as it returns. Subscribing again would take a round trip, and lose the
// messages of that time. Routes are withdrawn one after another, so every parent of the last seconds counts. So
// does the parent of the track's ended route, which a gateway also has after a takeover, a restart or a route's change.
#pragma once

#include <functional>
#include <map>

#include "core/data_tracks/data_router.h"

namespace viewcast {

class DataSubscriptionHistory {
 public:
  // `wire_rate` is that of one copy.
  using Filter = std::function<bool(const DataTrackId& track, BitRate wire_rate)>;

  // Records `subscriptions`, whose tracks are all in `selections`, and adds the withdrawn tracks that pass `is_needed`.
  void update_subscriptions(TimePoint now, const DataRouter::Selections& selections,
                            const DataRouter::Selections& ended_selections, const Filter& is_needed,
                            std::map<SiteId, DataSubscriptions>& subscriptions);
  [[nodiscard]] bool has_track(const DataTrackId& track) const { return entries_.contains(track); }

 private:
  struct Entry {
    BitRate wire_rate;
    std::map<SiteId, TimePoint> subscription_times;  // The last one at each parent while the track had a route.
  };

  std::map<DataTrackId, Entry> entries_;  // At most kMaxDataTrackCount, together with the selections.
};

}  // namespace viewcast
