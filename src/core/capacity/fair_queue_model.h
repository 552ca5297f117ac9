// An uplink with one queue per flow, such as fq_codel or cake, as a fluid: all backlogged flows drain at equal rates.
//
// Each path is one flow. Each of competing_flow_count other flows, such as TCP transfers, is always backlogged. Such a
// flow keeps no queue in front of a path's packets, but takes as much of the line as the fastest path.
#pragma once

#include <span>
#include <vector>

#include "core/capacity/send_log.h"

namespace viewcast {

// When a train starts to pass the uplink, and how fast.
struct TrainService {
  double start_time_us = 0;
  double microseconds_per_byte = 0;
};

// Fills `services` for the last services.size() trains of `log`.
void replay_fair_queue(const UplinkLog& log, BitRate line_rate, double competing_flow_count,
                       std::span<TrainService> services);

// The rate of a backlogged path while the other paths offer other_rates, which are in ascending order.
BitRate compute_fair_rate(BitRate line_rate, double competing_flow_count, std::span<const BitRate> other_rates);

}  // namespace viewcast
