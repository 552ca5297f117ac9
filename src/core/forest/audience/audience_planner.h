// Plans shallow trees for the tracks of one source that far more sites request than its uplink can serve.
//
// The deadline allows about three hops, so each inner site must pass a track on to many others, and can do so for
// only a few tracks. The planner therefore gives each tree a root near the source, and then adds relays greedily: each
// time the site whose uplink covers the most value among its nearby sites that are not yet in the tree. The tracks take
// turns. A placement stays until its site leaves or its track is no longer popular, so the plan causes no churn.
#pragma once

#include <map>
#include <unordered_map>

#include "core/forest/audience/audience_messages.h"
#include "core/forest/site_state.h"

namespace viewcast {

class AudiencePlanner {
 public:
  explicit AudiencePlanner(const SiteState& site) : site_(site) {}

  void set_report(SiteId member, AudienceReport report);
  // Follows the reports, and adds at most one relay to each tree. Returns whether a further call may add more. With
  // is_surge, every member is expected to request each track that some member requests.
  bool extend_trees(bool is_surge);

  [[nodiscard]] bool has_member(SiteId member) const { return members_.contains(member); }
  [[nodiscard]] std::vector<Placement> list_placements(SiteId member) const;

 private:
  struct Member {
    std::vector<NearbySite> nearby_sites;
    std::map<SourceTrack, float> values;
    float uplink_mbps = 0;
    float free_mbps = 0;
  };
  struct Tree {
    SourceTrack track;
    std::map<SiteId, Placement> placements;
    std::unordered_map<SiteId, float> unplaced_values;  // Of each member outside `placements`.
    SiteId root = SiteId::kNone;
    float feed_mbps = 0;  // What `root` keeps free for the relays that are still to be added.
    float total_value = 0;
    float rate_mbps = 0;
    float budget_ms = 0;  // For the hops from the source to a member.

    [[nodiscard]] float get_expected_feed_mbps() const;
  };
  // The sites that one relay would add to a tree, after itself.
  struct Extension {
    std::vector<std::pair<SiteId, Placement>> placements;
    float gain = 0;
  };

  [[nodiscard]] std::map<SourceTrack, size_t> count_audiences() const;
  void update_trees(bool is_surge);
  void measure_tree(Tree& tree);
  void reserve_feeds(Tree& tree);
  void add_root(Tree& tree);
  bool add_relay(Tree& tree);
  [[nodiscard]] std::optional<Placement> find_feed(const Tree& tree, std::span<const SiteId> roots,
                                                   SiteId member) const;
  [[nodiscard]] Extension cover_nearby_sites(const Tree& tree, SiteId relay, const Placement& placement) const;
  void add_placement(Tree& tree, SiteId member, const Placement& placement);
  void summarize_subtrees(Tree& tree, bool is_surge) const;

  const SiteState& site_;
  std::map<SiteId, Member> members_;
  std::map<SourceTrack, Tree> trees_;
  size_t source_copy_count_ = 1;  // Of each planned track.
};

}  // namespace viewcast
