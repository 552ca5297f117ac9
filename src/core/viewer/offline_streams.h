// The streams that a viewer's gateway reports as offline. A ranker avoids them, and the viewer keeps asking for their
// status, so that it learns when they return.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/wire/view_messages.h"

namespace viewcast {

class OfflineStreams {
 public:
  // `statuses` is the active gateway's latest. Returns whether list_streams has changed.
  bool record_statuses(TimePoint now, std::span<const StreamStatus> statuses);
  // At most kMaxRankingLength.
  [[nodiscard]] std::vector<StreamId> list_streams() const;

 private:
  std::map<StreamId, TimePoint> offline_times_;  // When each was last reported as offline.
};

}  // namespace viewcast
