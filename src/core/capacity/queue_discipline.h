// Selects the uplink's queue discipline from the reported delays, and divides a queue per flow among the paths.
#pragma once

#include "core/capacity/link_fit.h"

namespace viewcast {

struct DisciplineFit {
  std::optional<double> competing_flow_count;  // As in BottleneckModel.
  double error_us = 0;
  std::vector<double> path_errors_us;  // The terms of error_us, one for each fit.
};

// The discipline under which `fits` have the least error. Trains are replayed from start_time.
DisciplineFit fit_queue_discipline(TimePoint now, const Uplink& uplink, std::span<const LinkFit* const> fits,
                                   TimePoint start_time);
// Limits the uplink and each link to the rate that competing flows leave.
void assign_fair_rates(TimePoint now, Uplink& uplink);

}  // namespace viewcast
