// The executable viewcast-music, to which viewcast passes `music serve`, because that needs FFmpeg's libraries.
#include "tools/command_line/client_options.h"
#include "tools/music/music_commands.h"
#include "tools/takes/take_clients.h"

namespace viewcast {
namespace {

void add_serve_command(CLI::App& application) {
  CLI::App& group = *application.add_subcommand("music", "Play a piece in every studio")->require_subcommand(1);
  auto options = std::make_shared<music::ServeOptions>();
  CLI::App* command = group.add_subcommand("serve", "Run the player, which publishes the track SITE/music");
  command->add_option("PATH", options->paths, "WAV, AIFF, FLAC, MP3, Ogg or M4A files, or directories of them")
      ->required()
      ->check(CLI::ExistingPath);
  add_connection_options(*command, options->connection.gateway_addresses, options->connection.credential_path);
  command->add_option("--viewer-credential", options->viewer_credential_path,
                      "A viewer's credential, to obey pages and OSC bridges too");
  command->add_option("--listen", options->listen_address, "HOST:PORT or PORT. Whoever reaches it controls the music")
      ->capture_default_str();
  command->add_option("--kbps", options->kilobits_per_second, "The rate of Opus")
      ->check(CLI::Range(16, 510))
      ->capture_default_str();
  command
      ->add_option("--lead-ms", options->lead_ms,
                   "From a command to its sound; by default the space's deadline plus 200")
      ->check(CLI::Range(50, 2000));
  command->callback([options] {
    takes::check_track_credential(options->connection.credential_path, "music");
    serve_music(*options);
  });
}

const CommandRegistration kRegistration(add_serve_command);

}  // namespace
}  // namespace viewcast

int main(int argument_count, char** arguments) {
  return viewcast::run_command_line(argument_count, arguments);
}
