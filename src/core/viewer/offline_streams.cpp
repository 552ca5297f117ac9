#include "core/viewer/offline_streams.h"

#include <ranges>

namespace viewcast {
namespace {

// A gateway that has taken over reports an offline stream as joining for up to this long.
constexpr Duration kJoiningTimeout = 1s;

}  // namespace

bool OfflineStreams::record_statuses(TimePoint now, std::span<const StreamStatus> statuses) {
  bool has_changed = false;
  for (const StreamStatus& status : statuses) {
    const auto entry = offline_times_.find(status.stream);
    if (status.state == StreamState::kOffline) {
      if (entry != offline_times_.end() || offline_times_.size() < kMaxRankingLength)
        has_changed |= offline_times_.insert_or_assign(status.stream, now).second;
    } else if (entry != offline_times_.end() &&
               (status.state == StreamState::kFlowing || now > entry->second + kJoiningTimeout)) {
      offline_times_.erase(entry);
      has_changed = true;
    }
  }
  return has_changed;
}

std::vector<StreamId> OfflineStreams::list_streams() const {
  const auto streams = std::views::keys(offline_times_);
  return {streams.begin(), streams.end()};
}

}  // namespace viewcast
