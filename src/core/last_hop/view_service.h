// Turns each session's view into its entries in the SourceTable, its statuses and its demand. The cost of a change is
// in proportion to that session's view.
#pragma once

#include "core/last_hop/admission.h"

namespace viewcast {

class ViewService {
 public:
  explicit ViewService(LastHopContext& context) : context_(context) {}

  // `request` must be valid.
  void set_request(TimePoint now, ViewerSession& session, ViewRequest request);
  // Removes the session's entries and its demand.
  void remove_view(ViewerSession& session);
  // Computes the session's admission, subscriptions, statuses and demand.
  void update_view(TimePoint now, ViewerSession& session);

  // Sets the cutoffs of both shared limits, and marks the views that they change as stale.
  void apply_budgets(std::span<ViewerSession* const> sessions, const std::optional<SharedBudget>& egress_budget,
                     const std::optional<SharedBudget>& cpu_budget);
  void set_egress_refusal(const RefusalDetail& detail) { egress_refusal_ = detail; }
  [[nodiscard]] const SharedLimit& get_egress_limit() const { return egress_limit_; }

 private:
  // Empty unless the session's access excludes the stream.
  [[nodiscard]] std::optional<RefusalDetail> find_access_refusal(const ViewerSession& session, StreamId stream) const;
  // Leaves the claims that the link admits in claims_.
  void list_link_claims(ViewerSession& session);
  // Returns whether a limit has changed.
  bool apply_shared_limits(ViewerSession& session);
  [[nodiscard]] StreamStatus make_status(TimePoint now, const ViewerSession& session, const ViewEntry& entry) const;
  [[nodiscard]] LayerStatus restrict_layer(TimePoint now, const ViewerSession& session, const ViewEntry& entry,
                                           uint8_t layer) const;
  void update_statuses(TimePoint now, ViewerSession& session);
  void update_subscriptions(ViewerSession& session);
  void update_demand(ViewerSession& session);
  void report_own_view(const ViewerSession& session);

  LastHopContext& context_;
  SharedLimit egress_limit_{/*prefers_inside=*/false};
  SharedLimit cpu_limit_{/*prefers_inside=*/true};
  RefusalDetail egress_refusal_;
  std::vector<LayerClaim> claims_;  // Scratch space.
};

}  // namespace viewcast
