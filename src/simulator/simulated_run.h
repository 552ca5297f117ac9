// A whole `viewcast simulate` run: simulate, write the run directory, check it.
#pragma once

#include <filesystem>
#include <string>

#include "checker/checker.h"
#include "simulator/simulation.h"

namespace viewcast::simulator {

struct SimulatedRun {
  checker::Report report;
  std::string loss_breakdown_text;
};

// Writes scenario.json, the histories, gateways.json and report.json, and loss_breakdown.json if `explains_losses`.
SimulatedRun simulate_to_directory(const scenario::Scenario& scenario, const SimulationOptions& options,
                                   bool explains_losses, const std::filesystem::path& output_directory);

}  // namespace viewcast::simulator
