// One observer for each promise. Each reports through ViewerState::report_violation.
#pragma once

#include <memory>

#include "lab/checker/cause_oracle.h"
#include "lab/checker/score_collector.h"
#include "lab/checker/viewer_replay.h"

namespace viewcast::checker {

std::unique_ptr<ViewerObserver> make_integrity_check(const ViewerState& state, const CheckOptions& options);
std::unique_ptr<ViewerObserver> make_synchronization_check(const ViewerState& state, const CheckOptions& options);

std::unique_ptr<ViewerObserver> make_rank_order_check(const ViewerState& state);
std::unique_ptr<ViewerObserver> make_starvation_check(const ViewerState& state);
std::unique_ptr<ViewerObserver> make_reason_check(const ViewerState& state);
// `path_delays` has outages applied. `oracle` may be null.
std::unique_ptr<ViewerObserver> make_standing_status_check(const ViewerState& state, PathDelays& path_delays,
                                                           const CauseOracle* oracle);

std::unique_ptr<ViewerObserver> make_view_change_check(const ViewerState& state);
// `fault_times` is the result of find_single_gateway_faults.
std::unique_ptr<ViewerObserver> make_recovery_check(const ViewerState& state, const std::vector<Duration>& fault_times,
                                                    PathDelays& path_delays);

std::unique_ptr<ViewerObserver> make_viewer_load_check(const ViewerState& state);
void check_camera_load(const RunIndex& run, Report& report);

}  // namespace viewcast::checker
