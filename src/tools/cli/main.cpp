// The viewcast executable. It passes the measurement commands to viewcast-lab, those for depth cameras to
// viewcast-capture, and the music player to viewcast-music. All are in its own directory.
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <span>

#include "tools/cli/gateway_command.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

struct LabCommand {
  std::string_view name;
  const char* description;
};

constexpr LabCommand kLabCommands[] = {
    {"demo", "Run 8 studios on this machine"},
    {"testbed", "Run a scenario on real processes"},
    {"merge", "Merge the outputs of a run on several machines"},
    {"simulate", "Run a scenario on virtual time"},
    {"search-faults", "Simulate seeded fault schedules"},
    {"soak", "Simulate hours of drift, churn and faults"},
    {"check", "Check and score a run"},
    {"report", "Plot a run"},
    {"plan", "Rank upgrades and relays by their simulated gain"},
};

// Lists them in --help.
const CommandRegistration kRegistration([](CLI::App& application) {
  for (const auto& [name, description] : kLabCommands) {
    application.add_subcommand(std::string(name), description)->group("Subcommands of the package viewcast-lab");
  }
  application.add_subcommand("capture", "Publish the dancers that depth cameras see")
      ->group("Subcommands of the package viewcast-capture");
});

bool is_lab_command(std::span<char*> arguments) {
  if (arguments.size() < 2) return false;
  const std::string_view name = arguments[1];
  if (name != "camera" && name != "viewer") return std::ranges::count(kLabCommands, name, &LabCommand::name) > 0;
  return std::ranges::any_of(arguments, [](std::string_view argument) {
    const std::string_view option = argument.substr(0, argument.find('='));
    return option == "--figure" || option == "--scenario";
  });
}

bool is_capture_command(std::span<char*> arguments) {
  const auto get_argument = [&](size_t index) -> std::string_view {
    return index < arguments.size() ? arguments[index] : "";
  };
  const std::string_view action = get_argument(2);
  return get_argument(1) == "capture" ||
         (get_argument(1) == "calibration" && (action == "markers" || action == "snapshot" || action == "solve"));
}

bool is_player_command(std::span<char*> arguments) {
  return arguments.size() > 2 && std::string_view(arguments[1]) == "music" && std::string_view(arguments[2]) == "serve";
}

// By default, the program has the name of its package. Returns only on failure.
int execute_program(const char* name, char** arguments, const char* package_name = nullptr) {
  std::string path = std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
  arguments[0] = path.data();
  execv(path.c_str(), arguments);
  fmt::print(stderr, "viewcast: this command needs the package {}: cannot execute {}: {}\n",
             package_name != nullptr ? package_name : name, path, std::strerror(errno));
  return 1;
}

}  // namespace

BaselineFactory load_baseline_factory(const GatewayHostOptions& options) {
  std::string command = "gateway";
  std::string file = options.configuration_file;
  std::string statistics_option = "--statistics-file";
  std::string statistics_file = options.statistics_file;
  char* arguments[] = {nullptr, command.data(), statistics_option.data(), statistics_file.data(), file.data(), nullptr};
  throw CLI::RuntimeError(execute_program("viewcast-lab", arguments));
}

}  // namespace viewcast

int main(int argument_count, char** arguments) {
  const std::span argument_list(arguments, argument_count);
  if (viewcast::is_lab_command(argument_list)) return viewcast::execute_program("viewcast-lab", arguments);
  if (viewcast::is_capture_command(argument_list)) return viewcast::execute_program("viewcast-capture", arguments);
  if (viewcast::is_player_command(argument_list))
    return viewcast::execute_program("viewcast-music", arguments, "viewcast");
  return viewcast::run_command_line(argument_count, arguments);
}
