// The 8-studio rehearsal on this machine, with a summary for a first-time user.
#pragma once

#include <filesystem>
#include <optional>

namespace viewcast::testbed {

struct DemoOptions {
  std::filesystem::path output_directory = "runs/demo";
  std::optional<double> rate_scale;  // If absent, the load is fitted to the number of cores.
  std::optional<double> duration_s;
  size_t spectator_count = 0;  // Native viewers behind two edges.
};

// Returns the exit code.
int run_demo(const DemoOptions& options);

}  // namespace viewcast::testbed
