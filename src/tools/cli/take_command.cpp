// viewcast take recorder, start, stop, status and merge.
#include <csignal>

#include "tools/command_line/client_options.h"
#include "tools/takes/take_commands.h"
#include "tools/takes/take_cue.h"

namespace viewcast {
namespace {

struct TakeArguments {
  takes::TakeConnection connection;
  std::filesystem::path directory;
  std::string label;
  takes::MergeOptions merge;
};

volatile std::sig_atomic_t is_stop_requested = 0;

void check_success(bool is_success) {
  if (!is_success) throw CLI::RuntimeError(1);
}

CLI::App* add_client_command(CLI::App& group, const char* name, const char* description,
                             takes::TakeConnection& connection, const char* track_name) {
  CLI::App* command = group.add_subcommand(name, description);
  add_connection_options(*command, connection.viewer.gateway_addresses, connection.track_credential_path);
  command->get_option("--credential")->description(std::string("The credential file of the track SITE/") + track_name);
  command->add_option("--viewer-credential", connection.viewer.credential_path, "The credential file of a viewer")
      ->required();
  return command;
}

const CommandRegistration kRegistration([](CLI::App& application) {
  auto arguments = std::make_shared<TakeArguments>();
  takes::TakeConnection& connection = arguments->connection;
  CLI::App& group = *application.add_subcommand("take", "Record every camera and track of every studio");
  group.require_subcommand(1);

  CLI::App* recorder = add_client_command(group, "recorder", "Record this studio's part of each take, until SIGTERM",
                                          connection, takes::kStatusTrackName);
  recorder->add_option("directory", arguments->directory, "Gets the subdirectories on-air and off-air")->required();
  recorder->callback([arguments] {
    for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { is_stop_requested = 1; });
    for (const int signal_number : {SIGHUP, SIGPIPE}) std::signal(signal_number, SIG_IGN);
    takes::run_recorder(arguments->connection, arguments->directory, [] { return is_stop_requested != 0; });
  });

  CLI::App* start = add_client_command(group, "start", "Start a take, and wait until every studio records", connection,
                                       takes::kCueTrackNames[0]);
  start->add_option("label", arguments->label, "Follows the date and time in the take's name");
  start->callback([arguments] {
    check_success(takes::send_take_cue(arguments->connection, takes::make_take_name(arguments->label)));
  });
  add_client_command(group, "stop", "Stop the take, and wait until every studio has stored it", connection,
                     takes::kCueTrackNames[0])
      ->callback([arguments] { check_success(takes::send_take_cue(arguments->connection, std::nullopt)); });
  // It accepts the options of `start` and `stop`.
  CLI::App* status = add_client_command(group, "status", "Print what each studio's recorder does", connection,
                                        takes::kCueTrackNames[0]);
  status->get_option("--credential")->required(false)->description("Ignored");
  status->callback([arguments] { check_success(takes::print_take_status(arguments->connection.viewer)); });

  CLI::App* merge = group.add_subcommand("merge", "Merge the studios' parts into one file, and list what it lacks");
  merge->add_option("inputs", arguments->merge.inputs, "The parts, or directories such as on-air/TAKE")->required();
  merge->add_option("--output", arguments->merge.output_file, "The MCAP file to create")->required();
  merge->add_flag("--with-off-air", arguments->merge.includes_off_air, "Accept files that were recorded off the air");
  merge->callback([arguments] { check_success(takes::merge_take(arguments->merge)); });
});

}  // namespace
}  // namespace viewcast
