// Keeps one LastHop within its thread's CPU time and its part of the uplink. It withholds upper layers, tells the
// AdmissionController how many viewers the thread can serve, and selects the sessions for which there is no room.
#pragma once

#include <functional>

#include "core/last_hop/admission_controller.h"
#include "core/last_hop/cpu_budget.h"
#include "core/last_hop/cpu_cost_model.h"
#include "core/last_hop/view_service.h"

namespace viewcast {

class LoadLimiter {
 public:
  using SessionEnder = std::function<void(ViewerSession& session, SessionEndReason reason)>;

  LoadLimiter(LastHopContext& context, ViewService& views, size_t member_index, SessionEnder end_session)
      : context_(context), views_(views), member_index_(member_index), end_session_(std::move(end_session)) {}

  // As LastHop::record_cpu_load.
  void record_cpu_load(TimePoint now, double busy_share, double handshake_share, double cpu_share);
  void record_session_open() { ++opened_session_count_; }
  // Call it about every 100 ms. `sessions` is in order of admission, and has no standby. Returns the rate for
  // the EgressPacer.
  std::optional<BitRate> apply_limits(TimePoint now, std::span<ViewerSession* const> sessions);

 private:
  // Of the sessions that have not ended.
  struct Totals {
    size_t session_count = 0;
    EgressDemand all;  // Inside sessions included.
    EgressDemand outside;
    BitRate admitted_rate;

    // With `rate` of frames for the receiving sessions.
    [[nodiscard]] double compute_work(BitRate rate) const {
      return CpuCostModel::compute_work(session_count, all.receiving_count, rate);
    }
  };

  [[nodiscard]] Totals sum_sessions(TimePoint now, std::span<ViewerSession* const> sessions) const;
  [[nodiscard]] bool may_end_session(TimePoint now, const ViewerSession& session) const;
  void end_newest_sessions(TimePoint now, std::span<ViewerSession* const> sessions, size_t count,
                           SessionEndReason reason);
  void limit_viewers_by_cpu(TimePoint now, std::span<ViewerSession* const> sessions);
  [[nodiscard]] size_t compute_viewer_limit() const;
  // Empty unless it refuses a layer.
  [[nodiscard]] std::optional<SharedBudget> compute_cpu_budget(bool may_end_sessions) const;

  LastHopContext& context_;
  ViewService& views_;
  size_t member_index_;
  SessionEnder end_session_;
  CpuBudget cpu_budget_;
  CpuCostModel cpu_cost_;
  Totals totals_;
  size_t protected_stream_count_ = 0;   // Of the newest EgressGrant.
  TimePoint load_time_ = kDistantPast;  // Of the previous record_cpu_load.
  LastHopStatistics load_statistics_;   // At load_time_.
  size_t opened_session_count_ = 0;     // Since load_time_.
  std::optional<double> mean_viewer_limit_;
  TimePoint overload_start_time_ = kNever;
  TimePoint reduction_time_ = kDistantPast;  // When sessions were last ended for lack of CPU time.
};

}  // namespace viewcast
