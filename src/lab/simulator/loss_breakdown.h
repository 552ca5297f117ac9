// Attributes each lost point of view_quality to a cause.
//
// It walks each viewer's scored ticks. The utility that a ranked stream lacks goes to the cause of its lowest missing
// layer, except that a higher layer that was refused for bandwidth keeps that cause.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "lab/simulator/frame_accounting.h"

namespace viewcast::simulator {

// Indexed by LossCause. The sum is 1 - view_quality, give or take a tick per viewer.
using LossShares = std::array<double, kLossCauseNames.size()>;

struct LossBreakdown {
  LossShares total{};
  std::vector<LossShares> by_layer;   // Of `total`, by the layer that had the cause.
  std::vector<LossShares> by_site;    // Each of the site's own viewers' ticks.
  std::vector<LossShares> by_second;  // Each of that second's ticks.
  FrameAccounting accounting;
};

// Runs `simulation` from its start to its end.
LossBreakdown run_with_loss_breakdown(Simulation& simulation);

std::string format_loss_breakdown_json(const Simulation& simulation, const LossBreakdown& breakdown);
std::string format_loss_breakdown_text(const Simulation& simulation, const LossBreakdown& breakdown);

}  // namespace viewcast::simulator
