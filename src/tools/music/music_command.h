// The commands of the music player. Each is an OSC message, whether it comes from a terminal, a page or a bridge.
#pragma once

#include <optional>
#include <string>

#include "tools/osc/osc_packet.h"

namespace viewcast::music {

inline constexpr std::string_view kCommandPrefix = "/viewcast/music/";
// The player's answer to a command on its own socket, with one string.
inline constexpr std::string_view kAnswerAddress = "/viewcast/answer";

struct Tempo {
  double beats_per_minute = 0;
  int beats_per_bar = 4;
  double first_beat_s = 0;  // The position of the first beat of a bar.
};

// kStatus changes nothing.
enum class Action : uint8_t { kLoad, kPlay, kCountIn, kPause, kSeek, kTempo, kCancel, kStatus };

struct Command {
  Action action = Action::kStatus;
  std::string piece;              // Of kLoad.
  std::optional<int> beat_count;  // Of kCountIn. The default is one bar.
  double position_s = 0;          // Of kSeek.
  Tempo tempo;                    // Of kTempo.
  ByteVector message;             // That it was parsed from.
};

// The address of `message` must start with kCommandPrefix. Throws InputError, naming the address and the argument.
Command parse_command(const osc::Message& message);

// As "1:23.4".
std::string format_position(double position_s);

}  // namespace viewcast::music
