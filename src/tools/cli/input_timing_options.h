// The options with which `camera` and `audio send` declare whether a pipe is live, and its delay.
#pragma once

#include "tools/command_line/client_options.h"
#include "tools/stream_io/capture_clock.h"

namespace viewcast {

inline void add_live_options(CLI::App& command, InputTiming& timing, const std::string& flag_names) {
  command.add_flag_callback(
      flag_names, [&timing] { timing.is_live = true; },
      "The input is a pipe from a sensor. It states its capture times, or needs --max-capture-delay-ms");
  command
      .add_option_function<double>(
          "--max-capture-delay-ms",
          [&timing](double delay_ms) {
            timing.is_live = true;
            timing.max_capture_delay = from_milliseconds(delay_ms);
          },
          "The longest time from a capture to its write, or to its declared timestamp; implies --live")
      ->check(CLI::Range(0.0, 5000.0));
  command
      .add_option_function<double>(
          "--capture-delay-ms", [&timing](double delay_ms) { timing.min_capture_delay = from_milliseconds(delay_ms); },
          "The shortest such time; 0 by default")
      ->check(CLI::Range(0.0, 5000.0));
  command
      .add_flag("--playback", timing.allows_piped_file,
                "The input is a pipe that carries a file. Its capture times are the times of playback")
      ->excludes("--live", "--max-capture-delay-ms");
}

}  // namespace viewcast
