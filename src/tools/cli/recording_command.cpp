#include <fmt/core.h>

#include <charconv>
#include <csignal>
#include <numbers>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "core/view/look_at.h"
#include "platform/runtime/ignored_signal.h"
#include "platform/runtime/process_clock.h"
#include "tools/command_line/client_options.h"
#include "tools/recording/recording_commands.h"
#include "tools/takes/take_cue.h"

namespace viewcast {
namespace {

struct RecordArguments {
  recording::RecordOptions options;
  std::array<double, 3> position{};
  std::array<double, 3> look_at{};
  double fov_degrees = 90;
  size_t max_stream_count = 6;
  double duration_seconds = std::numeric_limits<double>::infinity();
};

volatile std::sig_atomic_t stop_signal_number = 0;

viewcast_viewpoint make_viewpoint(const RecordArguments& arguments) {
  viewcast_viewpoint viewpoint{.fov_radians = static_cast<float>(arguments.fov_degrees * std::numbers::pi / 180),
                               .max_stream_count = arguments.max_stream_count};
  std::ranges::copy(compute_orientation(arguments.position, arguments.look_at), viewpoint.pose.orientation);
  std::ranges::copy(to_floats(arguments.position), viewpoint.pose.position);
  return viewpoint;
}

void run_record(RecordArguments& arguments, bool has_viewpoint) {
  if (has_viewpoint) arguments.options.viewpoint = make_viewpoint(arguments);
  if (!has_viewpoint && arguments.options.ranking.empty() && arguments.options.tracks.empty()) {
    throw InputError("record needs --stream or --position, or --track");
  }
  for (const std::string& name : arguments.options.site_names) {
    if (!is_valid_name(name)) throw InputError(fmt::format("--site is {:?}, expected a site's name", name));
  }
  for (const auto& [pattern, max_silence] : arguments.options.tolerances.max_silences) {
    if (pattern.find('/') == std::string::npos)
      throw InputError(fmt::format("--max-silence-s names {:?}, expected SITE/NAME or SITE/INDEX", pattern));
  }
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    if (signal_number == SIGHUP && is_signal_ignored(SIGHUP)) continue;
    std::signal(signal_number, [](int received_number) { stop_signal_number = received_number; });
  }
  std::signal(SIGPIPE, SIG_IGN);  // The reader of the log may exit first, as `tee` does at Ctrl-C.
  const TimePoint start_time = read_process_clock();
  const bool is_complete = record_view(arguments.options, [&](uint64_t /*frame_count*/) {
    return stop_signal_number != 0 || to_seconds(read_process_clock() - start_time) >= arguments.duration_seconds;
  });
  if (stop_signal_number == SIGHUP) {
    throw std::runtime_error(fmt::format("SIGHUP ended {} early; use nohup to record after the terminal has closed",
                                         arguments.options.file.string()));
  }
  if (!is_complete) throw CLI::RuntimeError(1);
}

const CommandRegistration kRecordRegistration([](CLI::App& application) {
  auto arguments = std::make_shared<RecordArguments>();
  recording::RecordOptions& options = arguments->options;
  CLI::App* command = application.add_subcommand("record", "Record a view to an MCAP file until SIGINT or SIGTERM");
  command->add_option("file", options.file, "The file to create")->required();
  add_connection_options(*command, options.connection.gateway_addresses, options.connection.credential_path);
  add_playout_options(*command, options.viewer);
  command->get_option("--sync-scope")->description("Has no effect: a recording keeps every frame")->default_str("");
  command->add_flag_callback(
      "--whole-frames", [&options] { options.viewer.accepts_partial_frames = false; },
      "Record a frame with all its layers or not at all");
  command
      ->add_option_function<double>(
          "--max-gap-s", [&options](double seconds) { options.tolerances.max_gap = from_seconds(seconds); },
          "Tolerate each loss or unverified interval that is shorter; by default none")
      ->check(CLI::Range(0.0, 1e9));
  command
      ->add_option_function<std::vector<std::pair<std::string, double>>>(
          "--max-silence-s",
          [&options](const auto& limits) {
            for (const auto& [pattern, seconds] : limits)
              options.tolerances.max_silences[pattern] = from_seconds(seconds);
          },
          "SITE/NAME SECONDS: exit with code 1 if a matching track or stream is silent for longer")
      ->allow_extra_args(false)
      ->check(CLI::Range(0.0, 1e9).application_index(1));
  CLI::Option* position =
      command->add_option("--position", arguments->position, "X Y Z of a viewpoint that ranks the streams");
  command
      ->add_option("--stream", options.ranking,
                   "The ranking: SITE/INDEX of each stream, best first; either part may be *")
      ->excludes(position);
  CLI::Option* track =
      command->add_option("--track", options.tracks, "SITE/NAME of audio and data tracks; either part may be *");
  command
      ->add_option("--site", options.site_names,
                   "The sites that a wildcard must cover; by default all that the gateway knows")
      ->needs(track);
  position->needs(command->add_option("--look-at", arguments->look_at, "X Y Z of its target")->needs(position));
  command->add_option("--fov-deg", arguments->fov_degrees, "The full angle of its cone")
      ->capture_default_str()
      ->needs(position);
  command->add_option("--max-streams", arguments->max_stream_count, "The length of its ranking")
      ->capture_default_str()
      ->needs(position);
  command->add_option("--duration-s", arguments->duration_seconds, "Stop after this long")->check(CLI::Range(0.1, 1e9));
  command->callback([arguments, position] { run_record(*arguments, position->count() != 0); });
});

recording::ReplayCamera parse_publisher(const std::string& text, const char* option, const char* name_form) {
  const size_t separator_index = text.find('=');
  if (separator_index == std::string::npos) {
    throw InputError(fmt::format("{} is \"{}\", expected {}=CREDENTIAL_FILE", option, text, name_form));
  }
  return {text.substr(0, separator_index), text.substr(separator_index + 1)};
}

const CommandRegistration kReplayRegistration([](CLI::App& application) {
  auto options = std::make_shared<recording::ReplayOptions>();
  options->is_message_omitted = takes::is_take_message;
  CLI::App* command = application.add_subcommand("replay", "Publish a recording's streams as cameras, or list them");
  command->add_option("file", options->file, "A file from `viewcast record`")->required();
  CLI::Option* gateway =
      command
          ->add_option("--gateway", options->gateway_addresses,
                       "HOST:PORT of a gateway, or SITE=HOST:PORT with several sites; repeat it for each")
          ->allow_extra_args(false);
  CLI::Option* camera = command->add_option_function<std::vector<std::string>>(
      "--camera",
      [options](const auto& values) {
        for (const std::string& value : values)
          options->cameras.push_back(parse_publisher(value, "--camera", "SITE/INDEX"));
      },
      "SITE/INDEX=CREDENTIAL_FILE: publish a recorded stream as the credential's camera; repeat it for each. Without "
      "it the streams are listed");
  CLI::Option* track = command->add_option_function<std::vector<std::string>>(
      "--track",
      [options](const auto& values) {
        for (const std::string& value : values)
          options->tracks.push_back(parse_publisher(value, "--track", "SITE/NAME"));
      },
      "SITE/NAME=CREDENTIAL_FILE: the same for an audio or data track");
  command
      ->add_option("--credentials", options->credential_directory,
                   "A directory such as space/credentials: publish all that was recorded at the gateways' sites, under "
                   "its own name")
      ->needs(gateway);
  for (CLI::Option* option : {camera, track}) option->needs(gateway)->allow_extra_args(false);
  add_layer_utilities_option(*command, options->layer_utilities)->needs(gateway);
  command->add_flag("--loop", options->is_looping, "Start again at the end")->needs(gateway);
  command->callback([options] {
    const bool is_listing =
        options->cameras.empty() && options->tracks.empty() && options->credential_directory.empty();
    if (is_listing && !options->gateway_addresses.empty())
      throw InputError("--gateway requires --camera, --track or --credentials");
    if (!(is_listing ? recording::list_recording(options->file) : replay_recording(*options)))
      throw CLI::RuntimeError(1);
  });
});

// Converts a time as the take page shows it to seconds, and leaves any other text.
std::string convert_minutes(const std::string& text) {
  const size_t separator = text.find(':');
  unsigned minutes = 0;
  double seconds = 0;
  const bool is_valid = separator != std::string::npos &&
                        std::from_chars(text.data(), &text[separator], minutes).ptr == &text[separator] &&
                        std::from_chars(&text[separator + 1], &text[text.size()], seconds).ptr == &text[text.size()] &&
                        seconds >= 0 && seconds < 60;
  return is_valid ? std::to_string((60.0 * minutes) + seconds) : text;
}

const CommandRegistration kExportRegistration([](CLI::App& application) {
  auto options = std::make_shared<recording::ExportOptions>();
  CLI::App* command =
      application.add_subcommand("export", "Write a recording as PLY point clouds, WAV audio or MP4 video");
  command->add_option("file", options->file, "A file from `viewcast record`")->required();
  command
      ->add_option("output", options->output_path,
                   "NAME.mp4, NAME.wav, or a new or empty directory for PLY and WAV files")
      ->required();
  command->add_option("--stream", options->streams, "SITE/INDEX of each stream; by default all");
  command->add_option("--start-s", options->start_seconds, "Skip this much of the recording; also as M:SS")
      ->transform(convert_minutes)
      ->check(CLI::Range(0.0, 1e9));
  command->add_option("--duration-s", options->duration_seconds, "Stop after this long")->check(CLI::Range(0.001, 1e9));
  command->add_flag("--layout-only", options->is_layout_only, "Write no point clouds and no audio");
  CLI::Option* view = command->add_option_function<std::array<double, 6>>(
      "--view", [options](const auto& values) { options->view = values; },
      "For MP4: X,Y,Z,X,Y,Z of the eye and of the point that it looks at, as in the page's address");
  view->delimiter(',');
  command->add_option("--stage", options->stage_name, "For MP4: the site to look at; by default all")->excludes(view);
  command->add_option("--size", options->picture_size, "For MP4: WIDTHxHEIGHT")
      ->delimiter('x')
      ->default_str("1280x720")
      ->check(CLI::Range(16, 4096));
  command->add_option("--speed", options->speed, "For MP4: 0.5 plays at half speed, and an octave lower")
      ->check(CLI::Range(0.1, 4.0));
  command->add_option("--mute", options->muted_tracks, "SITE/NAME of an audio track to leave out; repeat it for each")
      ->allow_extra_args(false);
  command->callback([options] {
    if (!export_recording(*options)) throw CLI::RuntimeError(1);
  });
});

}  // namespace
}  // namespace viewcast
