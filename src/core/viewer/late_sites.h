// The sites whose frames cannot meet a viewer's deadline at any capacity, according to its gateway. A ranker demotes
// them.
//
// `path_too_long` describes a whole site. `slow_camera` may describe one camera, so it needs two streams of the site.
// A site counts as late until one of its streams flows, or until no status has confirmed the cause for 10 s.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/wire/view_messages.h"

namespace viewcast {

class LateSites {
 public:
  // `statuses` is the active gateway's latest. Returns whether list_sites has changed.
  bool record_statuses(TimePoint now, std::span<const StreamStatus> statuses);
  // At most kMaxRankingLength.
  [[nodiscard]] std::vector<SiteId> list_sites() const;

 private:
  std::map<SiteId, TimePoint> confirmation_times_;
};

}  // namespace viewcast
