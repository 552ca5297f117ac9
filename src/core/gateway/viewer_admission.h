// Which layers of each native viewer's streams fit its last hop, the outside viewers' share of the uplink, and the CPU
// time.
//
// A round sets the shared budgets for all viewers. Between rounds, a changed view is admitted against what the others
// have left.
#pragma once

#include "core/gateway/cpu_admission.h"
#include "core/gateway/view_status_builder.h"

namespace viewcast {

class ViewerAdmission {
 public:
  ViewerAdmission(GatewayContext& context, const SiteDirectory& directory, const ViewStatusBuilder& status_builder)
      : context_(context), directory_(directory), status_builder_(status_builder), cpu_(context.frame_period) {}

  // Call admit_streams for each viewer with a request between these two.
  void begin_round(NativeViewerMap& viewers);
  void end_round(size_t viewer_count);
  // Returns whether the viewer's limits or their causes have changed.
  bool admit_streams(PeerId peer, NativeViewer& viewer, const ViewRequest& request);

  // The Forest must exist.
  [[nodiscard]] OutsideViewerBudget make_outside_budget(double wire_overhead, BitRate previous_base_rate) const;
  // Whether a viewer was outside the studio in the last round.
  [[nodiscard]] bool has_outside_budget() const { return outside_budget_.has_value(); }
  // Of the layers that viewers outside the studio are admitted to.
  [[nodiscard]] BitRate get_outside_rate() const;
  [[nodiscard]] CpuAdmission& get_cpu_admission() { return cpu_; }
  [[nodiscard]] const CpuAdmission& get_cpu_admission() const { return cpu_; }
  [[nodiscard]] uint64_t get_examined_view_count() const { return examined_view_count_; }

 private:
  void update_cpu_cutoff(const NativeViewerMap& viewers);
  [[nodiscard]] std::vector<LastHopStream> list_streams(PeerId peer, const NativeViewer& viewer,
                                                        const ViewRequest& request) const;
  [[nodiscard]] CpuViewer make_cpu_viewer(PeerId peer, const NativeViewer& viewer, const ViewRequest& request,
                                          std::span<const LastHopStream> streams) const;

  GatewayContext& context_;
  const SiteDirectory& directory_;
  const ViewStatusBuilder& status_builder_;
  std::optional<OutsideViewerBudget> outside_budget_;
  CpuAdmission cpu_;
  uint64_t examined_view_count_ = 0;
};

}  // namespace viewcast
