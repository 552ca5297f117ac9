#include "core/forest/audience/audience_planner.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "core/forest/objective.h"

namespace viewcast {
namespace {

// A track is planned once this many sites request it, and until half as many do. The auction finds shallow trees for
// fewer.
constexpr size_t kMinAudienceSize = 12;
// A source plans once the requests are this many times its uplink, and until they are half as many. A typical relay
// sends about as many copies, so below it two hops suffice.
constexpr double kMinOverload = 12;
// What each hop adds to its link's delay: the paced backlog, and the wait for the relay's other copies.
constexpr int kHopDelayMs = 15;
// The scale of the exponential tail of planned delays. Frames leave a full source over a whole period.
constexpr Duration kPlannedDelayDeviation = 30ms;
constexpr float kLastHopDelayMs = 45;  // From a relay to a typical nearby site.
// Views change and placements stay, so each member also counts for this share of the members' mean value.
constexpr float kPriorValueShare = 0.5F;
constexpr float kMembersPerRelay = 5;  // Expected of the relays that are still to be added.
// In a surge, each track is expected to become worth at least this to each member.
constexpr float kSurgeValue = 8;
constexpr double kPayloadShare = 0.9;  // Of the source's uplink.

int get_link_delay_ms(const SiteState& site, SiteId member) {
  return static_cast<int>(std::min<Duration>(site.neighbors.at(member).path.one_way_delay, kMaxTrackDelay) / 1ms);
}

// Only a preferred neighbour's links are known, from its routes.
std::optional<int> find_link_delay_ms(const SiteState& site, SiteId sender, SiteId receiver) {
  const auto& routes = site.neighbors.at(sender).routes;
  const auto route = routes.find(receiver);
  if (route == routes.end() || route->second.hop_count != 1) return std::nullopt;
  return static_cast<int>(std::min(route->second.delay, kMaxTrackDelay) / 1ms);
}

Placement make_child_placement(SiteId parent, const Placement& parent_placement, int link_delay_ms) {
  return {
      .track = parent_placement.track,
      .parent = parent,
      .depth = static_cast<uint8_t>(parent_placement.depth + 1),
      .parent_delay_ms = parent_placement.delay_ms,
      .delay_ms = static_cast<uint16_t>(std::min(parent_placement.delay_ms + link_delay_ms + kHopDelayMs, UINT16_MAX))};
}

float get_timely_share(float budget_ms, const Placement& placement) {
  return 1 -
         get_late_share(from_milliseconds(budget_ms - static_cast<float>(placement.delay_ms)), kPlannedDelayDeviation);
}

float find_value(const auto& values, const auto& key) {
  const auto entry = values.find(key);
  return entry == values.end() ? 0 : entry->second;
}

}  // namespace

void AudiencePlanner::set_report(SiteId member, AudienceReport report) {
  Member& entry = members_[member] = {.nearby_sites = std::move(report.nearby_sites),
                                      .uplink_mbps = report.uplink_mbps.get_value()};
  for (const TrackValue& value : report.values) entry.values[value.track] = value.value.get_value();
  for (const Placement& placement : report.placements) {
    if (trees_.size() < kMaxAudienceTrackCount) trees_[placement.track].placements.try_emplace(member, placement);
  }
}

bool AudiencePlanner::extend_trees(bool is_surge) {
  update_trees(is_surge);
  std::vector<Tree*> trees;
  for (Tree& tree : std::views::values(trees_)) trees.push_back(&tree);
  std::ranges::stable_sort(trees, std::greater(), [](const Tree* tree) { return tree->total_value / tree->rate_mbps; });
  for (Tree* tree : trees) {
    if (tree->placements.empty()) add_root(*tree);
  }
  bool has_grown = false;
  for (Tree* tree : trees) {
    has_grown |= add_relay(*tree);
    summarize_subtrees(*tree, is_surge);
  }
  return has_grown;
}

// A site that cannot pay a typical relay's price is served by no tree, and does not count.
std::map<SourceTrack, size_t> AudiencePlanner::count_audiences() const {
  std::map<SourceTrack, size_t> audience_sizes;
  for (const Member& member : std::views::values(members_)) {
    for (const auto& [track, value] : member.values) {
      const TreeNode* node = site_.find_node(track.get_id(site_.config.site));
      if (node != nullptr && node->get_rate_mbps() > 0 && value > site_.market_price * node->get_rate_mbps())
        ++audience_sizes[track];
    }
  }
  return audience_sizes;
}

void AudiencePlanner::update_trees(bool is_surge) {
  std::erase_if(members_, [this](const auto& entry) { return !site_.neighbors.contains(entry.first); });
  for (Member& member : std::views::values(members_)) member.free_mbps = member.uplink_mbps;
  std::map<SourceTrack, size_t> audience_sizes = count_audiences();
  if (is_surge) std::ranges::fill(std::views::values(audience_sizes), members_.size());
  const double min_overload = trees_.empty() ? kMinOverload : kMinOverload / 2;
  BitRate requested_rate;
  for (const auto& [track, size] : audience_sizes) {
    const TreeNode& node = *site_.find_node(track.get_id(site_.config.site));
    requested_rate += node.descriptor.rate * static_cast<double>(size);
    // A base layer is so small that moving its settled tree to the plan would lose more than it gains.
    if (node.is_base_layer() && !is_surge) continue;
    if (size >= kMinAudienceSize && trees_.size() < kMaxAudienceTrackCount) trees_.try_emplace(track);
  }
  if (requested_rate < site_.uplink_capacity * min_overload) trees_.clear();
  std::erase_if(trees_, [&](const auto& entry) { return audience_sizes[entry.first] < kMinAudienceSize / 2; });
  BitRate total_rate = kMinTrackRate;
  for (auto& [track, tree] : trees_) {
    tree.track = track;
    measure_tree(tree);
    total_rate += BitRate::from_mbps(tree.rate_mbps);
  }
  source_copy_count_ = static_cast<size_t>(site_.uplink_capacity * kPayloadShare / total_rate);
}

// Also removes the placements that no longer lead to the source, and charges the others to their parents.
void AudiencePlanner::measure_tree(Tree& tree) {
  const TrackDescriptor& descriptor = site_.find_node(tree.track.get_id(site_.config.site))->descriptor;
  tree.rate_mbps = static_cast<float>(descriptor.rate.to_mbps());
  tree.budget_ms =
      static_cast<float>((site_.get_arrival_limit(site_.config.deadline) - descriptor.publish_delay) / 1.0ms);
  tree.total_value = 0;
  for (const Member& member : std::views::values(members_)) tree.total_value += find_value(member.values, tree.track);
  const float prior_value = kPriorValueShare * tree.total_value / static_cast<float>(members_.size());
  tree.unplaced_values.clear();
  for (const auto& [id, member] : members_)
    tree.unplaced_values[id] = find_value(member.values, tree.track) + prior_value;
  const std::map<SiteId, Placement> placements = std::exchange(tree.placements, {});
  for (uint8_t depth = 1; depth <= kMaxPlannedDepth; ++depth) {
    for (const auto& [id, placement] : placements) {
      if (placement.depth != depth || !members_.contains(id)) continue;
      const auto parent = tree.placements.find(placement.parent);
      if (depth == 1 ? placement.parent == site_.config.site
                     : parent != tree.placements.end() && parent->second.depth == depth - 1)
        add_placement(tree, id, placement);
    }
  }
  tree.root = SiteId::kNone;
  tree.feed_mbps = 0;
  for (const auto& [id, placement] : tree.placements) {
    if (placement.depth == 1 && site_.neighbors.at(id).is_preferred) tree.root = id;
  }
  reserve_feeds(tree);
}

void AudiencePlanner::reserve_feeds(Tree& tree) {
  if (tree.root == SiteId::kNone) return;
  const float feed_mbps = tree.get_expected_feed_mbps();
  members_.at(tree.root).free_mbps += std::exchange(tree.feed_mbps, feed_mbps) - feed_mbps;
}

float AudiencePlanner::Tree::get_expected_feed_mbps() const {
  return rate_mbps * std::ceil(static_cast<float>(unplaced_values.size()) / kMembersPerRelay);
}

// The root is the preferred neighbour with the shortest detours to all members, among those that can feed the relays.
void AudiencePlanner::add_root(Tree& tree) {
  const float feed_mbps = tree.get_expected_feed_mbps();
  std::optional<std::tuple<float, float, SiteId>> best;
  for (const SiteId id : site_.preferred_neighbors) {
    const auto root = members_.find(id);
    if (root == members_.end()) continue;
    const Placement placement = make_child_placement(site_.config.site, {}, get_link_delay_ms(site_, id));
    float reach = 0;
    for (const SiteId member : std::views::keys(members_)) {
      if (const std::optional delay_ms = find_link_delay_ms(site_, id, member))
        reach += get_timely_share(tree.budget_ms - kLastHopDelayMs, make_child_placement(id, placement, *delay_ms));
    }
    best = std::max(best, std::optional(std::tuple(std::min(root->second.free_mbps, feed_mbps), reach, id)));
  }
  if (!best) return;
  const SiteId root = std::get<SiteId>(*best);
  add_placement(tree, root,
                make_child_placement(site_.config.site, {.track = tree.track}, get_link_delay_ms(site_, root)));
  tree.root = root;
  reserve_feeds(tree);
}

bool AudiencePlanner::add_relay(Tree& tree) {
  if (tree.unplaced_values.empty()) return false;
  std::vector<SiteId> roots;
  for (const auto& [id, placement] : tree.placements) {
    if (placement.depth == 1) roots.push_back(id);
  }
  Extension best;
  const auto consider_relay = [&](SiteId id, const Placement& placement) {
    Extension extension = cover_nearby_sites(tree, id, placement);
    if (extension.gain > best.gain) best = std::move(extension);
  };
  for (const auto& [id, placement] : tree.placements) consider_relay(id, placement);
  for (const SiteId id : std::views::keys(members_)) {
    if (!tree.unplaced_values.contains(id)) continue;
    if (const std::optional feed = find_feed(tree, roots, id)) consider_relay(id, *feed);
  }
  for (const auto& [id, placement] : best.placements) add_placement(tree, id, placement);
  reserve_feeds(tree);
  return !best.placements.empty();
}

// The earliest placement of `member` under the source or one of its children.
std::optional<Placement> AudiencePlanner::find_feed(const Tree& tree, std::span<const SiteId> roots,
                                                    SiteId member) const {
  if (roots.size() < source_copy_count_)
    return make_child_placement(site_.config.site, {.track = tree.track}, get_link_delay_ms(site_, member));
  std::optional<Placement> best;
  for (const SiteId root : roots) {
    const std::optional delay_ms = find_link_delay_ms(site_, root, member);
    const float free_mbps = members_.at(root).free_mbps + (root == tree.root ? tree.feed_mbps : 0);
    if (!delay_ms || free_mbps < tree.rate_mbps) continue;
    const Placement placement = make_child_placement(root, tree.placements.at(root), *delay_ms);
    if (!best || placement.delay_ms < best->delay_ms) best = placement;
  }
  return best;
}

AudiencePlanner::Extension AudiencePlanner::cover_nearby_sites(const Tree& tree, SiteId relay,
                                                               const Placement& placement) const {
  struct Leaf {
    float gain = 0;
    SiteId site = SiteId::kNone;
    Placement placement;
  };
  if (placement.depth >= kMaxPlannedDepth) return {};
  const Member& member = members_.at(relay);
  std::vector<Leaf> leaves;
  const auto make_leaf = [&](SiteId id, const Placement& leaf) {
    return Leaf{find_value(tree.unplaced_values, id) * get_timely_share(tree.budget_ms, leaf), id, leaf};
  };
  for (const NearbySite& nearby : member.nearby_sites) {
    if (nearby.site != relay && tree.unplaced_values.contains(nearby.site))
      leaves.push_back(make_leaf(nearby.site, make_child_placement(relay, placement, nearby.delay_ms)));
  }
  std::ranges::stable_sort(leaves, std::greater(), &Leaf::gain);
  float max_count = forest_parameters::kTrackUplinkShare * member.uplink_mbps / tree.rate_mbps;
  if (!tree.unplaced_values.contains(relay))
    max_count -= static_cast<float>(std::ranges::count(std::views::values(tree.placements), relay, &Placement::parent));
  max_count = std::min({max_count, member.free_mbps / tree.rate_mbps, static_cast<float>(leaves.size())});
  leaves.resize(static_cast<size_t>(std::max(max_count, 0.F)));
  Extension extension{.placements = {{relay, placement}}, .gain = make_leaf(relay, placement).gain};
  for (const Leaf& leaf : leaves) {
    extension.gain += leaf.gain;
    if (leaf.gain > 0) extension.placements.emplace_back(leaf.site, leaf.placement);
  }
  return extension;
}

void AudiencePlanner::add_placement(Tree& tree, SiteId member, const Placement& placement) {
  if (tree.unplaced_values.erase(member) == 0) return;
  tree.placements[member] = placement;
  if (placement.depth > 1) members_.at(placement.parent).free_mbps -= tree.rate_mbps;
}

// As in the auction, a descendant adds its value less the price of its copy. In a surge, the values are still rising,
// so every descendant counts, with at least kSurgeValue.
void AudiencePlanner::summarize_subtrees(Tree& tree, bool is_surge) const {
  const float copy_cost = is_surge ? 0 : site_.market_price * tree.rate_mbps;
  std::map<SiteId, float> values;
  for (Placement& placement : std::views::values(tree.placements)) placement.subtree_delay_ms = placement.delay_ms;
  for (const auto& [id, placement] : tree.placements) {
    const float value =
        std::max(find_value(members_.at(id).values, tree.track), is_surge ? kSurgeValue : 0) - copy_cost;
    if (value <= 0) continue;
    for (auto ancestor = tree.placements.find(placement.parent); ancestor != tree.placements.end();
         ancestor = tree.placements.find(ancestor->second.parent)) {
      values[ancestor->first] += value;
      ancestor->second.subtree_delay_ms = std::max(ancestor->second.subtree_delay_ms, placement.delay_ms);
    }
  }
  for (auto& [id, placement] : tree.placements) placement.descendant_value = CoarseNumber(find_value(values, id));
}

std::vector<Placement> AudiencePlanner::list_placements(SiteId member) const {
  std::vector<Placement> placements;
  for (const Tree& tree : std::views::values(trees_)) {
    const auto entry = tree.placements.find(member);
    if (entry != tree.placements.end()) placements.push_back(entry->second);
  }
  return placements;
}

}  // namespace viewcast
