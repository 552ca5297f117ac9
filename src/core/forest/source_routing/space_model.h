// The sites' LoadReports, as the SpaceLoad against which one of them plans. That site has index 0.
#pragma once

#include <map>

#include "core/forest/catalog.h"
#include "core/forest/source_routing/routed_track.h"
#include "core/forest/source_routing/routing_messages.h"

namespace viewcast {

class SpaceModel {
 public:
  // `reports` has at most kMaxRoutedSiteCount entries. That of own_site is among them, and its trees are left out.
  void load_reports(SiteId own_site, const std::map<SiteId, LoadReport>& reports, const Catalog& catalog);

  [[nodiscard]] SpaceLoad& get_load() { return load_; }
  [[nodiscard]] const SpaceLoad& get_load() const { return load_; }
  [[nodiscard]] SiteId get_site_id(SiteIndex index) const { return site_ids_[index]; }
  [[nodiscard]] std::optional<SiteIndex> find_site_index(SiteId site) const;
  // The value per Mbit/s that routed tracks lose to further traffic from `sender` to the own site.
  [[nodiscard]] float estimate_inbound_price(SiteId sender) const;

 private:
  void append_copies(SiteId source, const LoadReport& report, uint16_t track_index, const TrackDescriptor& descriptor,
                     std::vector<RoutedCopy>& copies) const;

  std::vector<SiteId> site_ids_;
  SpaceLoad load_;
};

// A track without requests. delta_size is that of the frames between key frames, or 0 if it is unknown.
RoutedTrack make_routed_track(uint16_t track_index, const TrackDescriptor& descriptor, float delta_size);
// From bytes per millisecond.
BitRate to_bit_rate(float model_rate);

}  // namespace viewcast
