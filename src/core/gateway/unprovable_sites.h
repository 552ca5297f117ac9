// The pairs of sites that one viewer cannot show together, because their clock error exceeds the sync window.
//
// The viewer discards such a site's frames while it shows the other site, so they must not displace streams that it
// could show. Only the viewer measures the error, and only while both streams flow. A pair is therefore kept after its
// report, until the gateway's own clock margins show that the error has shrunk.
#pragma once

#include <functional>
#include <set>
#include <span>

#include "core/wire/view_messages.h"

namespace viewcast {

class UnprovableSites {
 public:
  // Returns the error of a site's capture times at this gateway.
  using MarginFinder = std::function<Duration(SiteId)>;

  // `refusals` are those of a ViewerReport with SyncScope::kSpace.
  void record_refusals(std::span<const StreamStatus> refusals);
  // Forgets the pairs whose margins fit the window, or of which `ranking` lacks a site. Returns the streams of
  // `ranking` that cannot share an instant with the first one that the gateway does not refuse.
  std::set<StreamId> update_hidden_streams(std::span<const StreamStatus> ranking, const MarginFinder& get_margin);

 private:
  std::set<std::pair<SiteId, SiteId>> pairs_;  // Each in ascending order.
};

}  // namespace viewcast
