#include "core/base/error.h"
#include "tools/cli/input_timing_options.h"
#include "tools/stream_io/stream_commands.h"

namespace viewcast {
namespace {

struct CameraArguments {
  std::vector<std::string> gateway_addresses;
  std::string credential_file;
  InputOptions input;
};

void run_camera(const CameraArguments& arguments) {
  if (arguments.input.paths.empty()) throw InputError("camera needs --input, --scenario, or --figure with --layout");
  publish_input({arguments.gateway_addresses, arguments.credential_file}, arguments.input);
}

void add_input_options(CLI::App& command, InputOptions& options) {
  CLI::Option* input = command.add_option("--input", options.paths, "Files or pipes to publish; - is standard input");
  add_choice_option(command, "--format", options.format,
                    {{"h264", InputFormat::kH264},
                     {"flv", InputFormat::kFlv},
                     {"framed", InputFormat::kFramed},
                     {"files", InputFormat::kFiles}},
                    "H.264 Annex B (the default), H.264 in FLV, frames with a size header, or one frame per file")
      ->needs(input);
  CLI::Option* loop = command.add_flag("--loop", options.is_looping, "Repeat the input files")->needs(input);
  add_live_options(command, options.timing, "--live,--free-running");
  add_choice_option(command, "--timestamp-clock", options.timing.timestamp_clock,
                    {{"monotonic", TimestampClock::kMonotonic}, {"realtime", TimestampClock::kRealtime}},
                    "The FLV timestamps are capture times on this clock; implies --live")
      ->each([&options](const std::string& /*name*/) { options.timing.is_live = true; })
      ->excludes("--playback");
  loop->excludes("--live", "--max-capture-delay-ms", "--timestamp-clock");
  command
      .add_option("--sensor-fps", options.sensor_frames_per_second, "The sensor's nominal rate; measured by default")
      ->needs("--live");
  command.add_option("--preview", options.preview_paths, "A smaller encoding of the same captures, sent as layer 0")
      ->needs(input);
  add_layer_utilities_option(command, options.layer_utilities)->needs(input);
}

const CommandRegistration kRegistration([](CLI::App& application) {
  auto arguments = std::make_shared<CameraArguments>();
  CLI::App* command = application.add_subcommand("camera", "Publish one camera's stream");
  command->footer("With --figure or --scenario, viewcast-lab runs the camera: see viewcast camera --figure --help.");
  add_connection_options(*command, arguments->gateway_addresses, arguments->credential_file);
  add_input_options(*command, arguments->input);
  command->callback([arguments] { run_camera(*arguments); });
});

}  // namespace
}  // namespace viewcast
