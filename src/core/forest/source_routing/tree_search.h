// Improves the trees of one source's tracks by local search, while the other sources' copies stay fixed.
//
// The objective is the trees' net value less the value that every queue of the space is expected to lose, which
// includes the other sources' copies. All sources thus raise one function, and their plans come to rest. A step changes
// one site's position in one tree. An exchange adds a refused receiver at a loss, lets other copies give way, and is
// undone unless the sum is a gain.
//
// The search does not see the requests and copies that serve only edges. They are added afterwards, where they cost the
// other copies less than their own tiny value.
#pragma once

#include <limits>

#include "core/base/random.h"
#include "core/forest/source_routing/routed_track.h"

namespace viewcast {

class TreeSearch {
 public:
  struct Step {
    uint16_t track_index = 0;
    SiteTree tree;
    float gain = 0;
  };

  // Adds the copies of the tracks' present trees to `load`. Requests for edges have the value 0 until
  // add_edge_requests.
  TreeSearch(SpaceLoad& load, std::span<RoutedTrack> tracks, Random& random);

  // Changes the tracks' trees, and `load` with them. The work per call is bounded.
  void improve_trees();
  // Call it once, after improve_trees. It has a work budget of its own, and neither it nor a later find_best_step moves
  // another site. A request keeps its previous path while that is a gain.
  void add_edge_requests();

  [[nodiscard]] const TreeCopies& get_copies(const RoutedTrack& track) const { return copies_[track.index]; }
  // nullopt if no step gains more than min_gain, or if `site` is outside the tree and no path's delay is within its
  // budget.
  [[nodiscard]] std::optional<Step> find_best_step(const RoutedTrack& track, SiteIndex site,
                                                   float min_gain = std::numeric_limits<float>::lowest());

 private:
  // The step with the most gain so far. Until there is one, `gain` is what a step must exceed.
  struct BestStep {
    float gain = 0;
    std::optional<SiteTree> tree;
  };

  struct EdgeRequest {
    RoutedTrack* track = nullptr;
    SiteIndex site = 0;
    float value = 0;
    SiteTree previous_tree;
  };

  [[nodiscard]] bool has_work_budget() const;
  void shed_overload();
  std::optional<SiteTree> find_removal(const RoutedTrack& track, SiteIndex site);
  void consider_paths(const RoutedTrack& track, SiteIndex parent, SiteIndex site, BestStep& best,
                      BestStep& best_shared);
  void consider_idle_path(const RoutedTrack& track, SiteIndex site, BestStep& best);
  void consider_tree(const RoutedTrack& track, const SiteTree& tree, BestStep& best);
  [[nodiscard]] bool lacks_lower_layer(const RoutedTrack& track, SiteIndex site) const;
  [[nodiscard]] bool keeps_layer_order(const RoutedTrack& track, const SiteTree& tree) const;
  float apply_step(const Step& step);
  float improve_position(const RoutedTrack& track, SiteIndex site);
  void try_exchange(const RoutedTrack& track, SiteIndex site);

  SpaceLoad& load_;
  std::span<RoutedTrack> tracks_;
  Random& random_;
  std::vector<TreeCopies> copies_;  // By track index.
  std::vector<EdgeRequest> edge_requests_;
  std::vector<Step> undo_steps_;
  size_t max_visited_copy_count_ = 0;
  bool may_move_sites_ = true;  // Until add_edge_requests.
};

}  // namespace viewcast
