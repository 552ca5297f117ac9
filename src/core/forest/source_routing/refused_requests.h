// What follows from a request that the search leaves out of a tree: its cause, and its bids for the holders' uplinks.
#pragma once

#include "core/forest/source_routing/space_model.h"
#include "core/forest/source_routing/tree_search.h"

namespace viewcast {

// `deadline` is that of the site's request. Returns nullopt if the site is worth adding, and the search has not yet
// come to it.
std::optional<TrackStatus> explain_refusal(const SpaceModel& model, TreeSearch& search, const RoutedTrack& track,
                                           SiteIndex site, Duration publish_delay, Duration deadline);

// A queue's cost counts only the copies in it, so without these bids other sources would take an uplink for a detour
// as soon as it has room for less than a refused copy. `refused_sites` lack `track` for a full uplink. `bids` holds a
// value per rate for each site's uplink.
void raise_uplink_bids(const SpaceLoad& load, const RoutedTrack& track, std::span<const SiteIndex> refused_sites,
                       PerSite<float>& bids);

}  // namespace viewcast
