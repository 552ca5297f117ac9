#include "core/forest/holder_index.h"

#include <algorithm>
#include <utility>

namespace viewcast {

std::vector<TrackId> HolderIndex::replace_advert(SiteId sender, const AdvertMessage& advert) {
  std::vector<TrackId>& tracks = advertised_tracks_[sender];
  const std::vector<TrackId> previous_tracks = std::exchange(tracks, {});
  std::vector<TrackId> added_tracks;
  for (const AdvertEntry& entry : advert.entries) {
    std::vector<Holder>& holders = holders_[entry.track];
    auto holder = std::ranges::find(holders, sender, &Holder::site);
    if (holder == holders.end()) {
      holder = holders.emplace(holder);
      added_tracks.push_back(entry.track);
    }
    *holder = {sender, entry};
    tracks.push_back(entry.track);
  }
  std::ranges::sort(tracks);
  for (const TrackId track : previous_tracks) {
    if (std::ranges::binary_search(tracks, track)) continue;
    std::vector<Holder>& holders = holders_[track];
    std::erase_if(holders, [&](const Holder& holder) { return holder.site == sender; });
    if (holders.empty()) holders_.erase(track);
  }
  if (tracks.empty()) advertised_tracks_.erase(sender);
  return added_tracks;
}

std::span<const Holder> HolderIndex::get_holders(TrackId track) const {
  const auto entry = holders_.find(track);
  return entry == holders_.end() ? std::span<const Holder>() : entry->second;
}

}  // namespace viewcast
