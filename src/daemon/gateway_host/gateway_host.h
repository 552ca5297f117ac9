// Runs one gateway as a process: its socket, credential, signals, revocation file and log.
#pragma once

#include <filesystem>

#include "core/forest/forest_types.h"

namespace viewcast {

struct GatewayHostOptions {
  std::filesystem::path configuration_file;
  std::filesystem::path statistics_file;  // Written on exit, unless empty.
  // Called only if the file names a baseline policy.
  BaselineFactory (*load_baseline_factory)(const GatewayHostOptions& options) = nullptr;
};

// Throws InputError unless the file and its credential are valid and, if `running_file` is not empty, a gateway that
// runs from that file could reload this one.
void check_gateway(const std::filesystem::path& configuration_file, const std::filesystem::path& running_file);

// Reloads the file on SIGHUP. Returns after SIGTERM or SIGINT, once the site is handed over; a second signal ends it at
// once. Call it before the process starts any thread. Throws InputError.
void run_gateway(const GatewayHostOptions& options);

}  // namespace viewcast
