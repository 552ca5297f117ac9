// The subcommands that control `viewcast music serve`.
#include <fmt/format.h>

#include <algorithm>

#include "tools/command_line/command.h"
#include "tools/music/music_commands.h"

namespace viewcast {
namespace {

struct Parameter {
  const char* name;
  const char* description;
  bool is_required = false;
};

struct ControlOptions {
  std::string player_address = music::kDefaultPlayerAddress;
  std::optional<double> time_s;
  std::vector<std::optional<std::string>> values;
};

// Returns the error of --at, or nothing.
std::string check_epoch_time(std::string text) {
  if (CLI::Range(0.0, 4e9)(text).empty()) return {};
  return fmt::format("{:?} is not a time in seconds since 1970; for a time of day, use $(date +%s -d 20:00)", text);
}

// The player checks the values, as it does those of other OSC programs.
void add_control_command(CLI::App& group, std::string name, const char* description,
                         const std::vector<Parameter>& parameters = {}) {
  auto options = std::make_shared<ControlOptions>();
  options->values.resize(parameters.size());
  CLI::App* command = group.add_subcommand(name, description);
  for (size_t index = 0; index < parameters.size(); ++index) {
    command->add_option(parameters[index].name, options->values[index], parameters[index].description)
        ->required(parameters[index].is_required);
  }
  command->add_option("--player", options->player_address, "The --listen of `viewcast music serve`")
      ->capture_default_str();
  if (name != "status") {
    command
        ->add_option("--at", options->time_s, "When it takes effect, in seconds since 1970 on the clock of the space")
        ->check(check_epoch_time);
  }
  std::ranges::replace(name, '-', '_');
  command->callback([options, name] {
    std::vector<osc::Argument> arguments;
    for (const std::optional<std::string>& value : options->values) {
      if (value) arguments.emplace_back(*value);
    }
    const auto space_time = options->time_s ? std::optional(from_seconds(*options->time_s)) : std::nullopt;
    fmt::print("{}\n", music::send_command(options->player_address, name, arguments, space_time));
  });
}

const CommandRegistration kRegistration([](CLI::App& application) {
  CLI::App& group =
      *application.add_subcommand("music", "Play a piece in every studio at the same time")->require_subcommand(1);
  // main() passes it to viewcast-music. It is listed here for --help.
  group.add_subcommand("serve", "Run the player, which publishes the track SITE/music");
  add_control_command(group, "load", "Select a piece, paused at its start",
                      {{"PIECE", "Its file's name, or its number", true}});
  add_control_command(group, "play", "Start from the present position");
  add_control_command(group, "count-in", "Start after some clicks", {{"BEATS", "By default one bar"}});
  add_control_command(group, "pause", "Stop at the present position");
  add_control_command(group, "seek", "Move to a position", {{"POSITION", "Seconds, or MINUTES:SECONDS", true}});
  add_control_command(group, "tempo", "State the piece's beats, for count-ins and for displays that hold dancers",
                      {{"BPM", "Beats a minute", true},
                       {"BEATS_PER_BAR", "By default 4"},
                       {"FIRST_BEAT", "The position at which a bar begins; by default 0"}});
  add_control_command(group, "cancel", "Discard the commands that wait for their --at");
  add_control_command(group, "status", "Show the state, and list the pieces");
});

}  // namespace
}  // namespace viewcast
