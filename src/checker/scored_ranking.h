// The ranking that a viewer is scored against: the scenario's own list, or the reference formula for a pose viewer.
#pragma once

#include "checker/run_index.h"

namespace viewcast::checker {

// Best first. Equal scores keep the order of sites and cameras in the scenario.
Ranking compute_scored_ranking(RunIndex& run, const scenario::Viewer& viewer, Duration time);

// The weight of the stream at `position` of a ranking, counted from 0.
inline double get_rank_weight(size_t position) {
  return 1.0 / static_cast<double>(position + 1);
}

double get_total_weight(const Ranking& ranking);

}  // namespace viewcast::checker
