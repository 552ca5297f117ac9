#include "core/forest/switch_tracker.h"

#include <algorithm>

namespace viewcast {
namespace {

// The rest of a crowd has switched by then, and bids for the stream too.
constexpr Duration kRaiseTime = 2s;
// Several times the price of a copy on full uplinks.
constexpr float kSwitchValue = 10;

}  // namespace

bool SwitchTracker::update_switches(Duration elapsed, std::span<const RemoteView> views) {
  std::map<PeerId, Switch> switches;
  bool has_changed = false;
  for (const RemoteView& view : views) {
    if (view.streams.empty()) continue;
    const RemoteStream& top = view.streams.front();
    const Switch& previous = switches_.try_emplace(view.viewer, Switch{.top_stream = top.stream}).first->second;
    Switch& next = switches[view.viewer] = previous;
    if (top.stream != previous.top_stream)
      next = {.top_stream = top.stream, .has_flowed = false, .remaining_time = kRaiseTime};
    next.has_flowed |= top.is_flowing;
    if (next.has_flowed) next.remaining_time = std::max(next.remaining_time - elapsed, 0us);
    has_changed |= top.stream != previous.top_stream || (next.remaining_time > 0us) != (previous.remaining_time > 0us);
  }
  switches_ = std::move(switches);
  return has_changed;
}

bool SwitchTracker::is_switching(PeerId viewer) const {
  const auto entry = switches_.find(viewer);
  return entry != switches_.end() && !entry->second.has_flowed;
}

float SwitchTracker::get_value(PeerId viewer, StreamId stream) const {
  const auto entry = switches_.find(viewer);
  const bool is_raised =
      entry != switches_.end() && entry->second.top_stream == stream && entry->second.remaining_time > 0us;
  return is_raised ? kSwitchValue : 0;
}

}  // namespace viewcast
