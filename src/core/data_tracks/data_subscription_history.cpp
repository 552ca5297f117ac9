#include "core/data_tracks/data_subscription_history.h"

namespace viewcast {
namespace {

// All routes of a track are withdrawn within this time.
constexpr Duration kMaxWithdrawalSkew = 2s;
// Also ends the subscriptions of two relays to each other.
constexpr Duration kWithdrawnTrackTimeout = 1h;

}  // namespace

void DataSubscriptionHistory::update_subscriptions(TimePoint now, const DataRouter::Selections& selections,
                                                   const DataRouter::Selections& ended_selections,
                                                   const Filter& is_needed,
                                                   std::map<SiteId, DataSubscriptions>& subscriptions) {
  for (const auto& [parent, message] : subscriptions) {
    for (const DataTrackId& track : message.tracks) {
      Entry& entry = entries_[track];
      entry.wire_rate = selections.at(track).route.descriptor.get_allocated_rate();
      entry.subscription_times[parent] = now;
    }
  }
  for (const auto& [track, selection] : ended_selections) {
    const DataTrackDescriptor& descriptor = selection.route.descriptor;
    if (selection.parent == SiteId::kNone || selections.contains(track) || descriptor.is_closed ||
        get_min_age(selection.route) >= kWithdrawnTrackTimeout || !is_needed(track, descriptor.get_allocated_rate()))
      continue;
    Entry& entry = entries_[track];
    entry.wire_rate = descriptor.get_allocated_rate();
    entry.subscription_times.try_emplace(selection.parent, now);
  }
  size_t track_count = selections.size();
  for (auto& [track, entry] : entries_) {
    const bool is_withdrawn = !selections.contains(track);
    const TimePoint oldest_time = now - (is_withdrawn ? kWithdrawnTrackTimeout : kMaxWithdrawalSkew);
    std::erase_if(entry.subscription_times, [oldest_time](const auto& time) { return time.second < oldest_time; });
    if (!is_withdrawn) continue;
    // A parent rejects a message with more tracks.
    if (++track_count > kMaxDataTrackCount) entry.subscription_times.clear();
    if (!is_needed(track, entry.wire_rate)) continue;
    for (const auto& [parent, time] : entry.subscription_times) subscriptions[parent].tracks.push_back(track);
  }
  std::erase_if(entries_, [](const auto& entry) { return entry.second.subscription_times.empty(); });
}

}  // namespace viewcast
