#include "tools/cli/gateway_command.h"

#include "tools/cli/reload_option.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

void add_gateway_command(CLI::App& application) {
  const auto options = std::make_shared<GatewayHostOptions>();
  options->load_baseline_factory = load_baseline_factory;
  CLI::App* command =
      application.add_subcommand("gateway", "Run one gateway of a site until SIGTERM; SIGHUP reloads its file");
  command->add_option("file", options->configuration_file, "The gateway's TOML file")->required();
  command->add_option("--statistics-file", options->statistics_file, "Write traffic and drop counters as JSON on exit");
  CLI::Option* check = command->add_flag("--check")->description("Only check the file and its credential");
  const auto running_file = std::make_shared<std::filesystem::path>();
  command
      ->add_option("--reload-from", *running_file,
                   "With --check: fail if a gateway that runs this other file needs a restart")
      ->needs(check);
  const auto process_id = std::make_shared<pid_t>();
  add_reload_option(*command, check, *process_id);
  command->callback([options, check, running_file, process_id] {
    if (*process_id > 0) reload_process(*process_id);
    if (check->count() > 0) return check_gateway(options->configuration_file, *running_file);
    run_gateway(*options);
  });
}

const CommandRegistration kRegistration(add_gateway_command);

}  // namespace
}  // namespace viewcast
