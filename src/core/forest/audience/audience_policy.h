// The product's policy: the auction, guided by the plans of popular sources.
//
// In the auction alone, a full source's only copy of a track goes to the site that asks first, however distant or
// thin, and the subtree that grows there keeps it. A source with a large audience therefore asks its neighbours for
// reports, and plans its trees (audience_planner.h). The plan is advice: a planned relay bids for its planned
// descendants before they have joined, and every site counts a cost for any other parent than its planned one. Grants,
// levels and repair remain the auction's, so a stale plan or a site that ignores it costs only quality.
#pragma once

#include "core/forest/audience/audience_planner.h"
#include "core/forest/audience/surge_detector.h"

namespace viewcast {

class AudiencePolicy final : public TreePolicy {
 public:
  AudiencePolicy(const SiteState& site, ForestListener& listener) : site_(site), listener_(listener) {}

  [[nodiscard]] std::vector<TrackId> list_planned_tracks() const override;
  void adjust_demand(TreeNode& node) override;
  void exchange_state(TimePoint now) override;
  bool receive_message(SiteId sender, Topic topic, ByteSpan message) override;
  void reset_neighbor(SiteId neighbor) override;

 private:
  // A neighbour that has requested reports.
  struct Source {
    std::vector<Placement> placements;
    bool is_new_gateway = false;  // It has sent no placements since its session began.
    ByteVector sent_report;
    TimePoint next_report_time = kDistantPast;
  };

  void detect_surge(TimePoint now);
  void update_planner(TimePoint now);
  void send_plans(TimePoint now);
  void send_report(TimePoint now, SiteId id, Source& source);
  [[nodiscard]] AudienceReport make_report(SiteId id, const Source& source) const;

  const SiteState& site_;
  ForestListener& listener_;
  std::map<SiteId, Source> sources_;

  SurgeDetector surge_;
  TimePoint next_count_time_ = kDistantPast;
  std::optional<AudiencePlanner> planner_;  // While this site is popular.
  TimePoint first_plan_time_ = kNever;      // The reports have arrived by then.
  TimePoint next_plan_time_ = kDistantPast;
  std::map<SiteId, AudienceReport> reports_;  // Those that the planner has not read.
  std::map<SiteId, ByteVector> sent_plans_;
};

}  // namespace viewcast
