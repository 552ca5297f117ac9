// Which neighbours exchange adverts with this site, and the fastest route from each site to this one.
#pragma once

#include "forest/site_state.h"

namespace viewcast {

// Prefers the nearest neighbours, and serves adverts to a bounded number of those that prefer this site.
void choose_preferred_neighbors(SiteState& site);

// A distance vector. Routes end at the deadline, which bounds counting to infinity after a site is lost.
class RouteTable {
 public:
  void update_routes(const SiteState& site);
  // Leaves out the routes through `receiver`.
  [[nodiscard]] RoutesMessage make_message(SiteId receiver) const;

 private:
  struct Entry {
    Route route;
    SiteId last_hop = SiteId::kNone;
  };
  std::map<SiteId, Entry> entries_;
};

}  // namespace viewcast
