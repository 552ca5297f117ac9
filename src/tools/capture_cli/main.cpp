// The executable viewcast-capture, to which viewcast passes the commands that need image and marker libraries.
#include "tools/capture/rig_calibration.h"
#include "tools/capture/rig_capture.h"
#include "tools/capture/still_frames.h"
#include "tools/command_line/command.h"
#include "tools/marker_calibration/markers.h"
#include "tools/stream_io/stop_signals.h"

namespace viewcast::capture {
namespace {

struct Arguments {
  std::filesystem::path file;
  bool learns_room = false;
  bool has_no_persons = false;
  double max_residual_mm = 30;
};

void add_commands(CLI::App& application) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_rig_command = [&](CLI::App& parent, const char* name, const char* description) {
    CLI::App* command = parent.add_subcommand(name, description);
    command->add_option("file", arguments->file, "The rig file, which lists this machine's cameras")->required();
    return command;
  };

  CLI::App* capture = add_rig_command(application, "capture", "Publish the dancers that depth cameras see");
  CLI::Option* learn_room = capture->add_flag("--learn-room", arguments->learns_room,
                                              "Store what the cameras see of the empty room, and exit");
  capture
      ->add_flag("--no-persons", arguments->has_no_persons,
                 "Nobody is in view, so also learn objects of a person's size")
      ->needs(learn_room);
  capture->callback([arguments] {
    close_clients_at_stop_signals();
    const RigFile rig = load_rig_file(arguments->file);
    if (arguments->learns_room) {
      learn_rooms(rig, !arguments->has_no_persons);
    } else {
      capture_rig(rig);
    }
  });

  CLI::App* calibration = application.add_subcommand("calibration", "Calibrate cameras")->require_subcommand(1);
  calibration->add_subcommand("markers", "Write the sheets to print and lay on the floor")
      ->callback([arguments] { write_marker_sheets(arguments->file); })
      ->add_option("file", arguments->file, "The PDF file to write")
      ->required()
      ->check(CLI::Validator([](const std::string& path) { return path.ends_with(".pdf") ? "" : "expected NAME.pdf"; },
                             "NAME.pdf"));
  add_rig_command(*calibration, "snapshot", "Store each camera's view of the markers")->callback([arguments] {
    take_snapshots(load_rig_file(arguments->file));
  });
  add_rig_command(*calibration, "solve", "Compute the cameras' poses from the snapshots")
      ->callback([arguments] { calibrate_rig(load_rig_file(arguments->file), arguments->max_residual_mm / 1000); })
      ->add_option("--max-residual-mm", arguments->max_residual_mm, "Write no poses if a camera's residual is larger")
      ->check(CLI::Range(0.1, 1000.0))
      ->capture_default_str();
}

const CommandRegistration kRegistration(add_commands);

}  // namespace
}  // namespace viewcast::capture

int main(int argument_count, char** arguments) {
  return viewcast::run_command_line(argument_count, arguments);
}
