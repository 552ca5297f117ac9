// Plans every tree from the demand and capacities of all sites.
//
// The plan changes incrementally, so that tracks which need not move keep flowing. Requests join in global order of
// weight, each at the on-time holder where a slot is cheapest: spare capacity, a leaf that can move to another holder,
// or a leaf of lower weight. A request that no holder can serve may pass through one site that does not watch the
// track.
#pragma once

#include <map>
#include <optional>

#include "lab/baselines/plan_messages.h"

namespace viewcast {

class Planner {
 public:
  explicit Planner(Duration deadline) : deadline_(deadline) {}

  void update_plan(const std::map<SiteId, PlanInput>& inputs);
  [[nodiscard]] PlanOutput get_output(SiteId site) const;

 private:
  struct Copy {
    TrackId track;
    SiteId receiver = SiteId::kNone;
    auto operator<=>(const Copy&) const = default;
  };
  struct Link {
    BitRate spare_rate;
    Duration delay{};
  };
  struct Site {
    BitRate spare_uplink_rate;
    BitRate spare_downlink_rate;
    std::map<SiteId, Link> links;
    std::map<TrackId, float> weights;
    std::vector<Copy> sent_copies;
  };
  // What it takes to send one more copy.
  struct Slot {
    SiteId sender = SiteId::kNone;
    float price = 0;
    float cost = 0;
    std::optional<Copy> displaced;
  };

  void load_inputs(const std::map<SiteId, PlanInput>& inputs);
  void remove_infeasible_copies();
  std::optional<Copy> place_copy(const Copy& copy, bool may_move_leaves);
  void place_through_transit(const Copy& copy);
  [[nodiscard]] std::optional<Slot> find_holder_slot(const Copy& copy, bool may_move_leaves) const;
  [[nodiscard]] std::optional<Slot> find_slot(SiteId sender, const Copy& copy, bool may_move_leaves) const;
  [[nodiscard]] std::optional<Duration> get_arrival_delay(const Copy& copy) const;
  [[nodiscard]] float get_weight(const Copy& copy) const;
  [[nodiscard]] BitRate get_rate(const Copy& copy) const;
  [[nodiscard]] bool is_leaf(const Copy& copy) const;
  void add_copy(const Copy& copy, SiteId sender);
  void remove_copy(const Copy& copy);
  void count_copy(const Copy& copy, SiteId sender, int count);

  Duration deadline_;
  std::map<SiteId, Site> sites_;
  std::map<TrackId, BitRate> rates_;
  std::map<Copy, SiteId> senders_;
};

}  // namespace viewcast
