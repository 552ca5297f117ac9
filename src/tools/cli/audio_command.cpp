// viewcast audio send and receive, and viewcast tracks.
#include <fmt/core.h>

#include "tools/audio/audio_commands.h"
#include "tools/cli/input_timing_options.h"

namespace viewcast {
namespace {

CLI::App* add_audio_command(CLI::App& group, const char* name, const char* description, auto& options) {
  CLI::App* command = group.add_subcommand(name, description);
  command->option_defaults()->always_capture_default();
  add_connection_options(*command, options.connection.gateway_addresses, options.connection.credential_path);
  command->add_option("--channels", options.channel_count, "Of the samples")->check(CLI::Range(1, 2));
  return command->footer("Samples are 16-bit, little-endian and interleaved, at 48 kHz, without a header.");
}

void add_send_command(CLI::App& group) {
  auto options = std::make_shared<audio::SendOptions>();
  CLI::App* command = add_audio_command(group, "send", "Publish samples as the credential's Opus track", *options);
  command->add_option("--input", options->path, "A file or pipe; - is standard input");
  command->add_option("--kbps", options->kilobits_per_second, "The rate of Opus")->check(CLI::Range(6, 510));
  command->add_option("--packet-ms", options->packet_duration_ms, "Shorter packets lower the latency and add headers")
      ->check(CLI::IsMember({5, 10, 20, 40, 60}));
  add_choice_option(*command, "--format", options->format,
                    {{"raw", audio::SampleFormat::kRaw}, {"framed", audio::SampleFormat::kFramed}},
                    "Only samples (the default), or blocks of samples whose headers state their capture times");
  add_live_options(*command, options->timing, "--live");
  command->callback([options] { send_audio(*options); });
}

void add_receive_command(CLI::App& group) {
  auto options = std::make_shared<audio::ReceiveOptions>();
  CLI::App* command =
      add_audio_command(group, "receive", "Play or write the sum of audio and music tracks, in real time", *options);
  command->add_option("--track", options->tracks, "SITE/NAME of each track; either part may be *")->required();
  command->add_option("--exclude", options->excluded_tracks, "The same for tracks to omit, such as the own microphone");
  CLI::Option* output = command->add_option("--output", options->path, "A file or pipe; - is standard output");
  command
      ->add_option("--device", options->device_name,
                   "Play on this ALSA device, such as default, in time with other sites")
      ->excludes(output);
  command
      ->add_option("--output-latency-ms", options->output_latency_ms,
                   "Play this much earlier, for a delay after the output")
      ->check(CLI::Range(0.0, 1000.0));
  command->add_option("--delay-ms", options->delay_ms, "From capture to output; by default the least for each track")
      ->check(CLI::Range(1.0, 10'000.0));
  command->add_option("--duration-s", options->duration_s, "Stop after this long")->check(CLI::Range(0.1, 1e9));
  command->callback([options] { receive_audio(*options); });
}

const CommandRegistration kRegistration([](CLI::App& application) {
  CLI::App& group = *application.add_subcommand("audio", "Send or receive music and voices")->require_subcommand(1);
  add_send_command(group);
  add_receive_command(group);
  auto connection = std::make_shared<ConnectionOptions>();
  CLI::App* command =
      application.add_subcommand("tracks", "List the audio and data tracks, with a viewer's credential");
  add_connection_options(*command, connection->gateway_addresses, connection->credential_path);
  command->callback([connection] { fmt::print("{}", audio::describe_tracks(*connection)); });
});

}  // namespace
}  // namespace viewcast
