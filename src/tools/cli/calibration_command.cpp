#include <fmt/format.h>

#include "platform/log/log.h"
#include "tools/calibration/camera_tables.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

struct ImportArguments {
  std::filesystem::path file;
  std::vector<std::filesystem::path> gateway_files;
  calibration::ImportOptions options;
};

// `is_placed` selects poses in the shared space, instead of relative to the stage.
void run_import(const ImportArguments& arguments, bool is_placed) {
  const calibration::ImportedRig rig = import_rig_file(arguments.file, arguments.options);
  for (const std::string& warning : rig.warnings) write_log_line("viewcast: warning: {}", warning);
  const std::string tables = format_rig_tables(rig, is_placed ? std::optional(arguments.options.stage) : std::nullopt);
  if (arguments.gateway_files.empty()) fmt::print("{}", tables);
  for (const std::filesystem::path& path : arguments.gateway_files) {
    if (calibration::update_gateway_file(path, tables) == arguments.options.stage) continue;
    write_log_line("viewcast: warning: {}: site.stage differs from --stage {}", path.string(),
                   fmt::join(arguments.options.stage, " "));
  }
}

template <typename Value>
CLI::Option* add_optional(CLI::App& command, const std::string& name, std::optional<Value>& value,
                          const std::string& description) {
  return command.add_option_function<Value>(name, [&value](const Value& parsed) { value = parsed; }, description);
}

const CommandRegistration kRegistration([](CLI::App& application) {
  auto arguments = std::make_shared<ImportArguments>();
  calibration::ImportOptions& options = arguments->options;
  CLI::App* parent = application.add_subcommand("calibration", "Calibrate cameras, or import a calibration");
  parent->require_subcommand(1);
  // main() passes these to viewcast-capture. They are listed here for --help.
  parent->add_subcommand("markers", "Write the sheets to print and lay on the floor");
  parent->add_subcommand("snapshot", "Store each camera's view of the markers");
  parent->add_subcommand("solve", "Compute the cameras' poses from the snapshots");
  CLI::App* command = parent->add_subcommand("import", "Print a rig as the [[cameras]] tables of a gateway file");
  command->add_option("file", arguments->file, "A CMU Panoptic, cwipc or nerfstudio JSON file")->required();
  command
      ->add_option("--into", arguments->gateway_files,
                   "Replace the [[cameras]] of this gateway file instead; repeatable")
      ->allow_extra_args(false);
  command->add_option("--stage", options.stage, "X Y Z of the stage floor's centre in the shared space, in metres");
  command->add_option("--yaw-deg", options.yaw_degrees, "Rotate the studio counter-clockwise, seen from above");
  command->add_option("--camera-type", options.camera_type, "Panoptic: kinect-color (the default), hd or vga");
  add_optional(*command, "--fov-deg", options.fov_degrees, "HORIZONTAL VERTICAL field of view of every camera");
  add_optional(*command, "--meters-per-unit", options.meters_per_unit, "The file's unit of length")
      ->excludes(add_optional(*command, "--radius-m", options.radius_meters,
                              "Scale the rig to this mean distance between a camera and the performer"));
  add_optional(*command, "--up", options.up, "X Y Z of the up direction in the file's axes");
  command->add_option("--focus-height-m", options.focus_height_meters, "The height that the cameras aim at")
      ->capture_default_str();
  command->callback([arguments, command] {
    run_import(*arguments, command->count("--stage") + command->count("--yaw-deg") + command->count("--into") > 0);
  });
});

}  // namespace
}  // namespace viewcast
