// Shares a downlink over time if it cannot carry a stream for each of the site's viewers.
//
// The auction would give such a downlink to the same popular streams permanently. Each viewer therefore has a
// *deficit*. It rises while the downlink refuses the viewer's top stream and the viewer gets less than a minimum share
// of its view, and falls while the viewer gets more. The values of its top ranks grow exponentially with the deficit.
// With constant views, the deficits stop changing once the downlink keeps no viewer below the minimum share.
#pragma once

#include "core/forest/switch_tracker.h"

namespace viewcast {

class DownlinkScheduler {
 public:
  // `views` are all of the site's. Returns whether a result of get_value has changed.
  bool update_deficits(Duration elapsed, std::span<const RemoteView> views, const SwitchTracker& switches,
                       bool are_views_changing);
  // What `viewer` adds to the value of `stream`.
  [[nodiscard]] float get_value(PeerId viewer, const RemoteStream& stream) const;

 private:
  std::map<PeerId, float> deficits_;  // Only the integer part counts, so that bids change rarely.
};

}  // namespace viewcast
