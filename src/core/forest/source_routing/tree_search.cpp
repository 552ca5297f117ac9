#include "core/forest/source_routing/tree_search.h"

#include <algorithm>
#include <bitset>
#include <ranges>
#include <utility>

#include "core/forest/forest_types.h"
#include "core/forest/source_routing/shortest_paths.h"

namespace viewcast {
namespace {

constexpr size_t kMaxVisitedCopyCount = 40000;  // About a millisecond, during which the gateway sends nothing.
// For each of the two passes of shed_overload. The next plan continues to shed what remains.
constexpr size_t kMaxShedCopyCount = 10 * kMaxVisitedCopyCount;
constexpr int kMaxYieldCount = 3;  // Of the steps by which other copies give way in one exchange.
// Sources plan on reports that are one delay old, so several would take the same spare capacity for a small gain. A
// move therefore costs these shares of the copy's value, and of its rate at the mean price.
constexpr float kMoveValueShare = 0.03F;
constexpr float kMovePriceShare = 0.2F;

SiteTree remove_subtree(const SiteTree& tree, SiteIndex root) {
  return tree.select_paths([&](SiteIndex site) { return !tree.is_in_subtree(site, root); });
}

// Whether a site of `before` has another parent in `after`, or none.
bool moves_any_site(const SiteTree& before, const SiteTree& after, SiteIndex site_count) {
  return std::ranges::any_of(std::views::iota(SiteIndex{0}, site_count), [&](SiteIndex site) {
    return before.contains(site) && after.get_parent(site) != before.get_parent(site);
  });
}

float get_budget_ms(const RoutedTrack& track, SiteIndex site) {
  return track.values[site] > 0 ? track.budgets_ms[site] : std::ranges::max(track.budgets_ms);
}

// The copies in which two trees of one track differ.
class CopyDifference {
 public:
  CopyDifference(const TreeCopies& before, const TreeCopies& after, SiteIndex site_count) {
    for (SiteIndex site = 0; site < site_count; ++site) {
      const RoutedCopy* old_copy = before.find_copy(site);
      const RoutedCopy* new_copy = after.find_copy(site);
      if (old_copy != nullptr && new_copy != nullptr && *old_copy == *new_copy) continue;
      if (old_copy != nullptr) removed_[removed_count_++] = *old_copy;
      if (new_copy != nullptr) added_[added_count_++] = *new_copy;
    }
  }

  [[nodiscard]] std::span<const RoutedCopy> get_removed() const { return std::span(removed_).first(removed_count_); }
  [[nodiscard]] std::span<const RoutedCopy> get_added() const { return std::span(added_).first(added_count_); }

 private:
  PerSite<RoutedCopy> removed_;
  PerSite<RoutedCopy> added_;
  size_t removed_count_ = 0;
  size_t added_count_ = 0;
};

}  // namespace

TreeSearch::TreeSearch(SpaceLoad& load, std::span<RoutedTrack> tracks, Random& random)
    : load_(load), tracks_(tracks), random_(random), copies_(tracks.size()) {
  for (RoutedTrack& track : tracks_) {
    for (SiteIndex site = 0; site < load_.get_site_count(); ++site) {
      if (track.values[site] > 0 && track.values[site] < kMaxEdgeValue)
        edge_requests_.push_back({&track, site, std::exchange(track.values[site], 0), track.tree});
    }
    const auto has_use = [&](SiteIndex site) { return track.values[site] > 0 && !lacks_lower_layer(track, site); };
    apply_step({track.index, track.tree.select_paths(has_use)});
  }
}

// In an overloaded queue every copy is late, so the removal of any is a gain. Before a reviewed copy is removed, those
// of less value per byte therefore give way. Each removed site is then reviewed, and may return without a join.
void TreeSearch::shed_overload() {
  std::vector<std::tuple<float, uint16_t, SiteIndex>> copies;
  float max_density = 0;
  for (const RoutedTrack& track : tracks_) {
    for (SiteIndex site = 0; site < load_.get_site_count(); ++site) {
      const RoutedCopy* copy = copies_[track.index].find_copy(site);
      if (copy == nullptr) continue;
      copies.emplace_back(copy->value / track.rate, track.index, site);
    }
  }
  std::ranges::sort(copies);
  max_visited_copy_count_ = load_.get_visited_copy_count() + kMaxShedCopyCount;
  for (const auto& [density, track_index, site] : copies) {
    if (!has_work_budget()) break;
    const RoutedTrack& track = tracks_[track_index];
    if (track.is_reviewed[site] && density > max_density && find_removal(track, site)) max_density = density;
  }
  max_visited_copy_count_ = load_.get_visited_copy_count() + kMaxShedCopyCount;
  for (const auto& [density, track_index, site] : copies) {
    if (!has_work_budget()) break;
    RoutedTrack& track = tracks_[track_index];
    const std::optional tree =
        density <= max_density && track.tree.contains(site) ? find_removal(track, site) : std::nullopt;
    if (!tree) continue;
    for (SiteIndex other = 0; other < load_.get_site_count(); ++other)
      track.is_reviewed[other] |= track.tree.contains(other) && !tree->contains(other);
    apply_step({track_index, *tree});
  }
}

// The tree without the subtree of `site`, if that is a gain.
std::optional<SiteTree> TreeSearch::find_removal(const RoutedTrack& track, SiteIndex site) {
  BestStep removal;
  consider_tree(track, remove_subtree(track.tree, site), removal);
  return removal.tree;
}

void TreeSearch::improve_trees() {
  struct Position {
    float order;
    const RoutedTrack* track;
    SiteIndex site;
  };
  shed_overload();
  max_visited_copy_count_ = load_.get_visited_copy_count() + kMaxVisitedCopyCount;
  std::vector<Position> positions;
  for (const RoutedTrack& track : tracks_) {
    for (SiteIndex site = 0; site < load_.get_site_count(); ++site) {
      const RoutedCopy* copy = copies_[track.index].find_copy(site);
      const float value = copy != nullptr ? copy->value : track.values[site];
      // The random factor gives every position its turn when the evaluations do not suffice for all.
      if (value <= 0 || !track.is_reviewed[site]) continue;
      positions.push_back({static_cast<float>(random_.draw_uniform()) * track.rate / value, &track, site});
    }
  }
  std::ranges::stable_sort(positions, {}, &Position::order);
  for (const Position& position : positions) {
    if (has_work_budget()) improve_position(*position.track, position.site);
  }
  for (const Position& position : positions) {
    if (has_work_budget() && position.track->values[position.site] > 0 && !position.track->tree.contains(position.site))
      try_exchange(*position.track, position.site);
  }
}

void TreeSearch::add_edge_requests() {
  load_.add_edge_copies();
  may_move_sites_ = false;
  max_visited_copy_count_ = load_.get_visited_copy_count() + kMaxVisitedCopyCount;
  std::vector<std::pair<float, const EdgeRequest*>> refused_requests;
  for (const EdgeRequest& request : edge_requests_) {
    RoutedTrack& track = *request.track;
    track.values[request.site] = request.value;
    if (track.tree.contains(request.site)) continue;  // It relays for viewers.
    BestStep previous_path;
    if (request.previous_tree.contains(request.site)) {
      SiteTree tree = track.tree;
      for (SiteIndex site = request.site; !track.tree.contains(site); site = tree.get_parent(site))
        tree.set_parent(site, request.previous_tree.get_parent(site));
      consider_tree(track, tree, previous_path);
    }
    if (previous_path.tree) {
      apply_step({track.index, *previous_path.tree});
    } else if (track.is_reviewed[request.site]) {
      refused_requests.emplace_back(static_cast<float>(random_.draw_uniform()) * track.rate / request.value, &request);
    }
  }
  std::ranges::sort(refused_requests);
  for (const EdgeRequest* request : std::views::values(refused_requests)) {
    if (!has_work_budget()) break;
    improve_position(*request->track, request->site);
  }
}

bool TreeSearch::has_work_budget() const {
  return load_.get_visited_copy_count() < max_visited_copy_count_;
}

// Considers each path of one or two edges from `parent` to `site`. A path through another site that requests the track
// goes to best_shared, since its gain includes that site's value.
void TreeSearch::consider_paths(const RoutedTrack& track, SiteIndex parent, SiteIndex site, BestStep& best,
                                BestStep& best_shared) {
  const SiteTree& present = track.tree;
  const float budget_ms = get_budget_ms(track, site) - get_path_delay_ms(load_, present, parent);
  for (SiteIndex relay = 0; relay < load_.get_site_count(); ++relay) {
    const bool is_direct = relay == site;
    if (!load_.has_link(parent, relay) || (!is_direct && (present.contains(relay) || !load_.has_link(relay, site))) ||
        load_.get_site(parent).delays_ms[relay] + load_.get_site(relay).delays_ms[site] >= budget_ms)
      continue;
    BestStep& result = is_direct || track.values[relay] <= 0 ? best : best_shared;
    SiteTree tree = present;
    tree.set_parent(site, relay);
    tree.set_parent(relay, parent);
    consider_tree(track, tree, result);
    // The relay may also take over one of the parent's children, so that the parent sends no further copy.
    for (SiteIndex sibling = 0; !is_direct && sibling < load_.get_site_count(); ++sibling) {
      if (sibling == site || sibling == parent || !present.contains(sibling) || present.get_parent(sibling) != parent ||
          !load_.has_link(relay, sibling))
        continue;
      SiteTree merged_tree = tree;
      merged_tree.set_parent(sibling, relay);
      consider_tree(track, merged_tree, result);
    }
  }
}

// Considers the best path to `site`, of any length, whose new edges have spare capacity for the track.
void TreeSearch::consider_idle_path(const RoutedTrack& track, SiteIndex site, BestStep& best) {
  SiteTree tree = track.tree;
  const ShortestPaths paths = find_shortest_paths(load_, tree.get_root(), [&](SiteIndex sender, SiteIndex receiver) {
    const auto has_capacity = [&](QueueKind kind) {
      return load_.get_spare_rate(sender, receiver, kind) >= track.rate;
    };
    const bool is_present = tree.contains(receiver) && tree.get_parent(receiver) == sender;
    const bool is_usable = is_present || ((receiver == site || !tree.contains(receiver)) &&
                                          std::ranges::all_of(kQueueKinds, has_capacity));
    return is_usable ? get_link_cost(load_, track, sender, receiver) : kUnreachableCost;
  });
  if (!paths.tree.contains(site)) return;
  for (SiteIndex node = site; node != tree.get_root(); node = tree.get_parent(node))
    tree.set_parent(node, paths.tree.get_parent(node));
  if (get_path_delay_ms(load_, tree, site) < get_budget_ms(track, site)) consider_tree(track, tree, best);
}

// Considers each new path to `site`, its swap with its parent, and its removal.
std::optional<TreeSearch::Step> TreeSearch::find_best_step(const RoutedTrack& track, SiteIndex site, float min_gain) {
  const SiteTree& present = track.tree;
  BestStep best{min_gain};
  BestStep best_shared{min_gain};
  for (SiteIndex parent = 0; parent < load_.get_site_count(); ++parent) {
    if (present.contains(parent) && !present.is_in_subtree(parent, site))
      consider_paths(track, parent, site, best, best_shared);
  }
  if (best_shared.tree && (!best.tree || (best.gain <= 0 && best_shared.gain > best.gain))) best = best_shared;
  const SiteTree& chosen = best.tree && best.gain > 0 ? *best.tree : present;
  if (!chosen.contains(site) || get_path_loss_cost(load_, chosen, site) > 0) consider_idle_path(track, site, best);
  if (present.contains(site)) {
    if (const SiteIndex parent = present.get_parent(site); parent != present.get_root() &&
                                                           load_.has_link(present.get_parent(parent), site) &&
                                                           load_.has_link(site, parent)) {
      SiteTree tree = present;
      tree.set_parent(site, present.get_parent(parent));
      tree.set_parent(parent, site);
      consider_tree(track, tree, best);
    }
    consider_tree(track, remove_subtree(present, site), best);
  }
  return best.tree ? std::optional(Step{track.index, *best.tree, best.gain}) : std::nullopt;
}

void TreeSearch::consider_tree(const RoutedTrack& track, const SiteTree& unpruned_tree, BestStep& best) {
  const SiteTree tree = unpruned_tree.select_paths([&](SiteIndex site) { return track.values[site] > 0; });
  if (tree == track.tree || !keeps_layer_order(track, tree)) return;
  if (!may_move_sites_ && moves_any_site(track.tree, tree, load_.get_site_count())) return;
  const TreeCopies& before = copies_[track.index];
  const TreeCopies after(load_, track, tree);
  const CopyDifference difference(before, after, load_.get_site_count());
  float move_cost = 0;
  for (const RoutedCopy& copy : difference.get_removed()) {
    if (tree.contains(copy.receiver) && tree.get_parent(copy.receiver) != copy.sender)
      move_cost += (kMoveValueShare * copy.value) + (kMovePriceShare * copy.rate * load_.get_mean_uplink_price());
  }
  const float gross_gain = after.get_net_value() - before.get_net_value() - move_cost;
  if (const std::optional cost =
          load_.estimate_replacement_cost(difference.get_removed(), difference.get_added(), gross_gain - best.gain))
    best = {gross_gain - *cost, tree};
}

bool TreeSearch::lacks_lower_layer(const RoutedTrack& track, SiteIndex site) const {
  return track.needs_previous_track[site] && !tracks_[track.index - 1].tree.contains(site);
}

// A site enters the tree of a layer only after that of the layer below, and leaves them in the opposite order.
bool TreeSearch::keeps_layer_order(const RoutedTrack& track, const SiteTree& tree) const {
  const size_t next_index = track.index + 1U;
  const RoutedTrack* upper = next_index < tracks_.size() ? &tracks_[next_index] : nullptr;
  for (SiteIndex site = 0; site < load_.get_site_count(); ++site) {
    if (tree.contains(site) == track.tree.contains(site) || track.values[site] <= 0) continue;
    if (tree.contains(site) ? lacks_lower_layer(track, site)
                            : upper != nullptr && upper->needs_previous_track[site] && upper->values[site] > 0 &&
                                  upper->tree.contains(site))
      return false;
  }
  return true;
}

float TreeSearch::apply_step(const Step& step) {
  RoutedTrack& track = tracks_[step.track_index];
  const TreeCopies after(load_, track, step.tree);
  const CopyDifference difference(copies_[track.index], after, load_.get_site_count());
  load_.replace_copies(difference.get_removed(), difference.get_added());
  copies_[track.index] = after;
  undo_steps_.push_back({track.index, std::exchange(track.tree, step.tree)});
  return step.gain;
}

float TreeSearch::improve_position(const RoutedTrack& track, SiteIndex site) {
  const std::optional step = find_best_step(track, site, 0);
  return step ? apply_step(*step) : 0;
}

void TreeSearch::try_exchange(const RoutedTrack& track, SiteIndex site) {
  const std::optional first_step = find_best_step(track, site);
  if (!first_step) return;
  std::bitset<kMaxRoutedSiteCount> new_senders;
  for (SiteIndex node = site; !track.tree.contains(node); node = first_step->tree.get_parent(node))
    new_senders[first_step->tree.get_parent(node)] = true;
  undo_steps_.clear();
  float gain = apply_step(*first_step);
  for (SiteIndex other = 0; other < load_.get_site_count(); ++other) {
    if (track.values[other] > 0 && !track.tree.contains(other)) gain += improve_position(track, other);
  }
  for (int count = 0; count < kMaxYieldCount && gain <= 0 && has_work_budget(); ++count) {
    std::optional<Step> best;
    for (const RoutedTrack& other : tracks_) {
      for (SiteIndex receiver = 0; receiver < load_.get_site_count(); ++receiver) {
        const RoutedCopy* copy = copies_[other.index].find_copy(receiver);
        if (copy == nullptr || (!new_senders[copy->sender] && receiver != site) ||
            (&other == &track && track.tree.is_in_subtree(site, receiver)))
          continue;
        if (const std::optional step = find_best_step(other, receiver, best ? best->gain : 0)) best = step;
      }
    }
    if (!best) break;
    gain += apply_step(*best);
  }
  // The other steps may have been worth taking without the new receiver.
  if (gain > 0) return static_cast<void>(improve_position(track, site));
  for (const std::vector<Step> steps = std::exchange(undo_steps_, {}); const Step& step : std::views::reverse(steps))
    apply_step(step);
}

}  // namespace viewcast
