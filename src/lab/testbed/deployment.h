// Writes what an operator would install, a credential for every process and a TOML file for every gateway, and lists
// the commands that start them.
#pragma once

#include <functional>

#include "daemon/config/gateway_file.h"
#include "lab/emulator/address_plan.h"
#include "lab/testbed/child_process.h"
#include "lab/testbed/placement.h"
#include "platform/security/authority.h"

namespace viewcast::testbed {

// Every process of a run is a subcommand of the launcher's executable.
inline constexpr const char* kOwnExecutable = "/proc/self/exe";

struct ProcessPlan {
  Role role = Role::kGateway;  // Also for an edge, which is placed, started and hit by faults as a gateway is.
  std::string name;            // "SITE/INDEX" for a gateway or a camera, or the viewer's name.
  size_t site_index = 0;
  Command command;
  size_t gateway_number = 0;              // For a gateway, its index in Placement::get_gateways.
  std::filesystem::path statistics_path;  // For a gateway, what it writes when it stops.
  std::filesystem::path state_directory;  // For a gateway.
};

// Lets a caller such as the demo extend the deployment.
struct DeploymentHooks {
  // Called before each gateway's file is written into `directory`.
  std::function<void(GatewayFile& file, const Authority& authority, const std::filesystem::path& directory)>
      edit_gateway_file;
  // Appended to every camera's command.
  std::vector<std::string> camera_arguments;
  bool publishes_dancers = false;  // Through each site's first camera.
};

struct DeploymentInputs {
  const scenario::Scenario& scenario;
  const Placement& placement;
  const emulator::AddressPlan* address_plan;  // Null without the emulator.
  const Authority& authority;
  const DeploymentHooks& hooks;

  std::filesystem::path run_directory;  // Absolute.
};

// Fills deployment/ and empties logs/ in the run directory. The commands still lack what depends on time 0.
std::vector<ProcessPlan> write_deployment(const DeploymentInputs& inputs);

}  // namespace viewcast::testbed
