// Divides the uplink's share for data tracks among the sites that subscribe here, as copies of each packet.
//
// In order, while the share lasts: kMinDataCopyCount copies for one subscription of each of the site's own tracks,
// which DataPublishers has admitted on that condition, for the subscriptions that were admitted before, for new
// ones, and for those that have just ended, whose site is still joining another parent; further copies on lossy links;
// and one copy for each backup subscription. Only the first two can make the share count as full. Viewers outside the
// studio get what remains: one copy for each subscription, the admitted ones first, and then up to three more.
// The copies for a site must also fit its DataNeighbor::rate_limit. Under that limit, the smallest tracks come first
// among the first subscriptions and among the others, and displace larger ones that were admitted before.
#pragma once

#include "core/data_tracks/data_router.h"

namespace viewcast {

// One for each of two gateways of the receiving site.
inline constexpr int kMinDataCopyCount = 2;
inline constexpr int kMaxDataCopyCount = 4;

class DataAllocator {
 public:
  struct Edge {
    int copy_count = 0;
    bool is_admitted = false;                 // As a subscription that is not a backup.
    TimePoint admission_time = kDistantPast;  // The last time at which it was.
    BitRate wire_rate;                        // Of one copy.
  };
  using Edges = std::map<SiteId, Edge>;
  using ViewerCopyCounts = std::map<PeerId, int>;
  struct ViewerRequest {
    PeerId viewer = PeerId::kNone;
    DataTrackId track;
    BitRate wire_rate;  // Of one copy.
    int max_copy_count = kMaxDataCopyCount;
    bool is_refused_by_sibling = false;  // Cancels the precedence of an earlier admission here.
  };

  void allocate_copies(TimePoint now, BitRate reserved_rate, const DataRouter::Selections& selections,
                       std::span<const DataNeighbor> neighbors);
  // Call it after allocate_copies.
  void allocate_viewer_copies(std::vector<ViewerRequest> requests);

  // In these two, each entry has at least one copy.
  [[nodiscard]] const ViewerCopyCounts& get_viewer_copy_counts(const DataTrackId& track) const;
  [[nodiscard]] const Edges& get_edges(const DataTrackId& track) const;
  // These two are of all copies of all tracks.
  [[nodiscard]] BitRate get_site_rate(SiteId child) const;
  [[nodiscard]] const std::map<PeerId, BitRate>& get_viewer_rates() const { return viewer_rates_; }
  // Over all tracks, sites and viewers.
  [[nodiscard]] int get_total_copy_count() const { return total_copy_count_; }
  // Whether `child` is admitted to the track, or would be.
  [[nodiscard]] bool can_admit(const DataTrackId& track, BitRate wire_rate, SiteId child) const;

 private:
  struct Admission {
    SiteId child = SiteId::kNone;
    BitRate rate;                       // Of kMinDataCopyCount copies.
    std::pair<bool, BitRate> sort_key;  // The lowest is admitted first.
  };

  std::vector<Admission> admissions_;
  BitRate unreserved_rate_;  // What the first subscriptions of the local tracks leave.
  BitRate unadmitted_rate_;
  std::map<SiteId, BitRate> unadmitted_link_rates_;  // Of the links with a rate_limit.
  BitRate idle_rate_;                                // What all copies for sites leave of the share.
  std::map<DataTrackId, Edges> edges_;
  std::set<DataTrackId> unsubscribed_local_tracks_;
  std::map<DataTrackId, ViewerCopyCounts> viewer_copy_counts_;
  std::map<SiteId, BitRate> site_rates_;
  std::map<PeerId, BitRate> viewer_rates_;
  int total_copy_count_ = 0;
};

}  // namespace viewcast
