// The neighbours' adverts, by track.
#pragma once

#include <span>
#include <unordered_map>

#include "core/forest/messages.h"

namespace viewcast {

// A neighbour that advertises a track.
struct Holder {
  SiteId site = SiteId::kNone;
  AdvertEntry advert;
};

class HolderIndex {
 public:
  // Replaces the previous advert of `sender`. Returns the tracks that the previous one lacked.
  std::vector<TrackId> replace_advert(SiteId sender, const AdvertMessage& advert);
  [[nodiscard]] std::span<const Holder> get_holders(TrackId track) const;

 private:
  std::unordered_map<TrackId, std::vector<Holder>> holders_;
  std::unordered_map<SiteId, std::vector<TrackId>> advertised_tracks_;  // By sender.
};

}  // namespace viewcast
