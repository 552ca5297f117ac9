// The option --reload-pid, which the commands `gateway` and `edge` share.
#pragma once

#include <CLI/CLI.hpp>

#include "platform/log/log.h"
#include "platform/runtime/reload_request.h"

namespace viewcast {

// viewcast-install-bundle restarts the service after this exit code, and after no other.
inline constexpr int kRestartRequiredExitCode = 3;

inline void add_reload_option(CLI::App& command, CLI::Option* check_option, pid_t& process_id) {
  command
      .add_option("--reload-pid", process_id,
                  "With --check: first make the process with this id reload; exit with 3 if it needs a restart, and "
                  "with 2 if it refuses the files")
      ->check(CLI::PositiveNumber)
      ->needs(check_option);
}

// Returns only if the process has applied its files.
inline void reload_process(pid_t process_id) {
  const ReloadResult result = request_process_reload(process_id);
  if (result.status == ReloadStatus::kApplied) return;
  if (result.status != ReloadStatus::kRestartRequired) throw InputError(result.reason);
  write_log_line("viewcast: {}", result.reason);
  throw CLI::RuntimeError(kRestartRequiredExitCode);
}

}  // namespace viewcast
