#include "base/error.h"
#include "cli/client_options.h"
#include "stream_io/stream_commands.h"
#include "testbed/figure_source.h"
#include "volumetric/figure_camera.h"

namespace viewcast {
namespace {

struct CameraArguments {
  testbed::ClientOptions client;
  InputOptions input;
  bool films_figure = false;
  std::filesystem::path layout_file;
  int image_height = FigureCamera::kDefaultImageHeight;
};

void run_camera(const CameraArguments& arguments) {
  if (!arguments.input.paths.empty()) {
    publish_input({arguments.client.gateway_addresses, arguments.client.credential_file}, arguments.input);
    return;
  }
  if (!arguments.layout_file.empty())
    testbed::run_figure_camera(arguments.client, arguments.layout_file, arguments.image_height);
  if (arguments.client.scenario_file.empty())
    throw InputError("camera needs --input, --scenario, or --figure with --layout");
  testbed::run_scenario_camera(arguments.client, arguments.films_figure
                                                     ? testbed::make_figure_factory(arguments.image_height)
                                                     : testbed::PayloadSourceFactory());
}

CLI::Option* add_input_options(CLI::App& command, InputOptions& options) {
  CLI::Option* input = command.add_option("--input", options.paths, "Files or pipes to publish; - is standard input");
  add_choice_option(command, "--format", options.format,
                    {{"h264", InputFormat::kH264},
                     {"flv", InputFormat::kFlv},
                     {"framed", InputFormat::kFramed},
                     {"files", InputFormat::kFiles}},
                    "H.264 Annex B (the default), H.264 in FLV, frames with a size header, or one frame per file")
      ->needs(input);
  CLI::Option* loop = command.add_flag("--loop", options.is_looping, "Repeat the input files")->needs(input);
  command.add_flag("--live", options.is_live, "Never block the pipe's writer; skip to a key frame if it is ahead")
      ->needs(input)
      ->excludes(loop);
  return input;
}

const CommandRegistration kRegistration([](CLI::App& application) {
  auto arguments = std::make_shared<CameraArguments>();
  CLI::App* command = application.add_subcommand("camera", "Publish one camera's stream");
  CLI::Option* scenario = add_client_options(*command, arguments->client);
  CLI::Option* figure =
      command->add_flag("--figure", arguments->films_figure, "Film a procedural dancer in depth and colour");
  add_input_options(*command, arguments->input)->excludes(scenario)->excludes(figure);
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
