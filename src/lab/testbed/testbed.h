// Runs a scenario on real processes and sockets. docs/testbed.md is the manual.
#pragma once

#include "lab/testbed/deployment.h"
#include "lab/testbed/run_report.h"

namespace viewcast::testbed {

struct TestbedOptions {
  std::filesystem::path output_directory;

  bool uses_emulator = true;
  std::optional<MachineOptions> machines;  // Absent for a run on one machine.
  std::filesystem::path authority_file;    // The same on every machine. If it is empty, the run has its own authority.
  DeploymentHooks hooks;
};

// The number of cores that this process may run on.
size_t count_available_cores();
// Whether net.core.rmem_max is below the recommended size.
bool has_small_socket_buffers();

// Writes the histories, scenario.json and testbed.json into the output directory. Call it from the main thread, before
// any other thread exists.
RunReport run_testbed(const scenario::Scenario& scenario, const TestbedOptions& options);

// 130 after a signal, 1 if a process failed, and otherwise 0. The checker's verdict does not enter.
int get_exit_code(const RunReport& report);

}  // namespace viewcast::testbed
