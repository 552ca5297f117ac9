#include <fmt/core.h>

#include "tools/command_line/command.h"
#include "tools/doctor/doctor.h"

namespace viewcast {
namespace {

void add_command(CLI::App& application) {
  CLI::App* command = application.add_subcommand("doctor", "Check a gateway's configuration, network and machine");
  const auto path = std::make_shared<std::string>();
  command->add_option("configuration", *path, "The gateway's TOML file")->required();
  command->callback([path] {
    bool has_error = false;
    for (const Finding& finding : diagnose_gateway(*path)) {
      fmt::print("{}", format_finding(finding));
      has_error |= finding.severity == FindingLevel::kError;
    }
    if (has_error) throw CLI::RuntimeError(1);
  });
}

const CommandRegistration kRegistration(add_command);

}  // namespace
}  // namespace viewcast
