// The `planned` policy: every site reports to the one with the lowest SiteId, which plans all trees and tells each site
// its parents. It needs a link from every site to the planner.
//
// It is not the default because a view change waits for a round trip to the planner. Use it to measure the default
// against central planning; journal/central-planner.md has the comparison.
#pragma once

#include "core/forest/site_state.h"
#include "lab/baselines/planner.h"
#include "lab/baselines/state_sender.h"

namespace viewcast {

class PlannedPolicy final : public TreePolicy {
 public:
  PlannedPolicy(const SiteState& site, ForestListener& listener)
      : site_(site), sender_(listener), planner_(site.get_arrival_limit(site.config.deadline)) {}

  void adjust_candidates(const TreeNode& node, std::vector<Candidate>& candidates) override;
  void exchange_state(TimePoint now) override;
  bool receive_message(SiteId sender, Topic topic, ByteSpan message) override;
  void reset_neighbor(SiteId neighbor) override { sender_.reset_receiver(neighbor); }

 private:
  [[nodiscard]] PlanInput make_input() const;
  void apply_output(const PlanOutput& output);

  const SiteState& site_;
  StateSender sender_;
  Planner planner_;
  std::map<SiteId, PlanInput> inputs_;
  std::map<TrackId, SiteId> planned_parents_;
  TimePoint plan_time_ = kDistantPast;
};

}  // namespace viewcast
