#include "base/error.h"
#include "cli/client_options.h"
#include "testbed/figure_source.h"
#include "volumetric/figure_camera.h"

namespace viewcast {
namespace {

struct CameraArguments {
  testbed::ClientOptions client;
  bool films_figure = false;
  std::filesystem::path layout_file;
  int image_height = FigureCamera::kDefaultImageHeight;
};

void run_camera(const CameraArguments& arguments) {
  if (!arguments.layout_file.empty())
    testbed::run_figure_camera(arguments.client, arguments.layout_file, arguments.image_height);
  if (arguments.client.scenario_file.empty()) throw InputError("camera needs --scenario, or --figure with --layout");
  testbed::run_scenario_camera(arguments.client, arguments.films_figure
                                                     ? testbed::make_figure_factory(arguments.image_height)
                                                     : testbed::PayloadSourceFactory());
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
  command->add_option("--image-height", arguments->image_height, "With --figure: the rows of the camera's sensor")
      ->capture_default_str()
      ->check(CLI::Range(FigureCamera::kMinImageHeight, FigureCamera::kMaxImageHeight))
      ->needs(figure);
  command->callback([arguments] { run_camera(*arguments); });
});

}  // namespace
}  // namespace viewcast
