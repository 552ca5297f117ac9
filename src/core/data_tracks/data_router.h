// Chooses the parents of each data track: a path-vector protocol on one-way delays.
//
// A site advertises its fastest route of each track to every neighbour, with the sites on it, so no route has a loop.
// It also selects a backup route that shares no relay with the first, which covers the failure of a relay or a link
// while the routes converge. If every neighbour's fastest route shares one, a neighbour's own backup route serves.
#pragma once

#include <map>
#include <span>

#include "core/wire/data_messages.h"

namespace viewcast {

using DataRouteMap = std::map<DataTrackId, DataRoute>;

// EndedDataEpoch::min_age of the track's newest epoch, or 0, as for a running track.
Duration get_min_age(const DataRoute& route);

// A site with a link to this one.
struct DataNeighbor {
  SiteId site = SiteId::kNone;
  Duration inbound_delay{};
  double loss_ratio = 0;  // Toward the neighbour.
  double mean_loss_burst_length = 1;
  std::optional<BitRate> rate_limit;  // For the tracks toward the neighbour, if they have overfilled the link.
  // What it has sent; null if nothing.
  const DataRouteMap* routes = nullptr;
  const DataRouteMap* ended_routes = nullptr;
  const DataSubscriptions* subscriptions = nullptr;
  bool is_link_new = false;  // `routes` may predate the link, so a track that they lack is not withdrawn.
};

class DataRouter {
 public:
  struct Selection {
    DataRoute route;
    SiteId parent = SiteId::kNone;  // kNone for a track of this site.
    SiteId backup_parent = SiteId::kNone;
    // The backup route continues that of backup_parent, which may then be the same site as `parent`.
    bool is_backup_indirect = false;
    bool is_indirect = false;  // The route continues the backup route of `parent`, since no other is available.
  };
  using Selections = std::map<DataTrackId, Selection>;

  explicit DataRouter(SiteId site) : site_(site) {}

  void select_routes(std::span<const DataRoute> local_routes, std::span<const DataNeighbor> neighbors,
                     Duration deadline);
  // At most kMaxDataTrackCount. The tracks that ended first are omitted first, and remote ones before local ones.
  [[nodiscard]] const Selections& get_selections() const { return selections_; }

 private:
  struct Candidate {
    SiteId parent = SiteId::kNone;
    const DataRoute* route = nullptr;  // As the parent advertises it.
    DataTrackState state = DataTrackState::kAvailable;
    Duration delay{};
    bool is_indirect = false;  // It continues the parent's backup route.

    [[nodiscard]] const std::vector<SiteId>& get_path() const { return is_indirect ? route->backup_path : route->path; }
  };

  [[nodiscard]] std::map<DataTrackId, std::vector<Candidate>> list_candidates(std::span<const DataNeighbor> neighbors,
                                                                              Duration deadline) const;
  static Candidate find_best_candidate(std::span<const Candidate> candidates, SiteId incumbent);
  static Selection select_route(std::vector<Candidate> candidates, const Selection& previous);
  static void select_backup_route(std::vector<Candidate> candidates, const Selection& previous, Selection& selection);

  SiteId site_;
  Selections selections_;
};

}  // namespace viewcast
