#include "base/error.h"
#include "cli/client_options.h"
#include "testbed/figure_source.h"

namespace viewcast {
namespace {

struct CameraArguments {
  testbed::ClientOptions client;
  bool films_figure = false;
  std::filesystem::path layout_file;
};

void run_camera(const CameraArguments& arguments) {
  if (!arguments.layout_file.empty()) testbed::run_figure_camera(arguments.client, arguments.layout_file);
  if (arguments.client.scenario_file.empty()) throw InputError("camera needs --scenario, or --figure with --layout");
  testbed::run_scenario_camera(
      arguments.client, arguments.films_figure ? testbed::create_figure_source : testbed::PayloadSourceFactory());
}

const CommandRegistration kRegistration([](CLI::App& application) {
  auto arguments = std::make_shared<CameraArguments>();
  CLI::App* command = application.add_subcommand("camera", "Publish one camera's stream");
  CLI::Option* scenario = add_client_options(*command, arguments->client);
  CLI::Option* figure =
      command->add_flag("--figure", arguments->films_figure, "Film a procedural dancer in depth and colour");
  command
      ->add_option("--layout", arguments->layout_file, "With --figure: the gateway file that holds this camera's pose")
      ->needs(figure)
      ->excludes(scenario);
  command->callback([arguments] { run_camera(*arguments); });
});

}  // namespace
}  // namespace viewcast
