#include "daemon/edge_host/edge_host.h"
#include "tools/cli/reload_option.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

struct EdgeOptions {
  std::filesystem::path file;
  bool is_check = false;
  std::filesystem::path running_file;
  pid_t process_id = 0;
};

void add_edge_command(CLI::App& application) {
  const auto options = std::make_shared<EdgeOptions>();
  CLI::App* command = application.add_subcommand(
      "edge", "Serve spectators until SIGTERM, which drains the edge; SIGHUP reloads its file");
  command->add_option("file", options->file, "The edge's TOML file")->required();
  CLI::Option* check =
      command->add_flag("--check", options->is_check, "Only check the file and the files that it names");
  command
      ->add_option("--reload-from", options->running_file,
                   "With --check: fail if an edge that runs this other file needs a restart")
      ->needs(check);
  add_reload_option(*command, check, options->process_id);
  command->callback([options] {
    if (options->process_id > 0) reload_process(options->process_id);
    if (options->is_check) return check_edge(options->file, options->running_file);
    run_edge(options->file);
  });
}

const CommandRegistration kRegistration(add_edge_command);

}  // namespace
}  // namespace viewcast
