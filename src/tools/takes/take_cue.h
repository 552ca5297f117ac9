// The messages that start and stop takes, as JSON.
//
// A command states the whole state of the space: {"take": "NAME"} or {"take": null}. A recorder's status has the latest
// command that it knows, with that command's "version", and its "part". take_state.h describes how those converge.
//
// What follows from a command that was given off the air is in a second status, with "is_private": true and without a
// version. Only the recorder's own studio gets it. It directly precedes the public status, and replaces that one there.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "core/base/bytes.h"
#include "core/base/units.h"
#include "tools/takes/part_status.h"

namespace viewcast::takes {

inline constexpr const char* kStatusTrackName = "recorder";
// The tracks of `viewcast take`, of the pages and of the OSC bridge. Other messages on them are ignored.
inline constexpr std::array kCueTrackNames{"take", "page-take", "cues"};
// A take omits these. Their publishers come and go, and only carry commands and statuses.
inline constexpr std::array kOmittedTrackPatterns{"*/recorder", "*/take", "*/page-take", "*/page-music"};

// The time in UTC as YYYYMMDD-HHMMSS, then `label` without accents, with hyphens for what a name cannot have, and cut
// to a name's length. Throws InputError for a label with a slash.
std::string make_take_name(std::string_view label);
// An empty take_name stops the take.
std::string format_take_cue(const std::optional<std::string>& take_name);

// The message that carried a command.
struct CommandId {
  std::string track_name;  // SITE/NAME
  uint64_t epoch = 0;
  uint64_t sequence = 0;

  [[nodiscard]] bool has_same_publisher(const CommandId& other) const {
    return track_name == other.track_name && epoch == other.epoch;
  }
  auto operator<=>(const CommandId&) const = default;
};

struct CueVersion {
  // Of each number. A double holds it exactly.
  static constexpr uint64_t kMaxValue = 1'000'000'000'000'000;

  CommandId id;
  uint64_t counter = 1;
  Duration age{};  // Of the command, at the capture time of the status.
  Duration age_error{};
  bool is_restored = false;  // The age spans a restart, and is too low if the wall clock was set back meanwhile.
};

struct TakeCue {
  std::optional<std::string> take_name;  // Satisfies is_valid_name.
  std::optional<CueVersion> version;     // Only in a recorder's public status.
};

struct TakeMessage {
  std::optional<TakeCue> cue;
  std::optional<PartStatus> status;
  bool is_private = false;
};

nlohmann::json format_cue_fields(const TakeCue& cue);
// Throws InputError.
TakeCue read_cue_fields(const JsonField& root);

// Shortens the texts and omits sites, so that the result fits a track's message.
std::string format_take_message(const TakeMessage& message);
// The result is empty for any other payload.
TakeMessage parse_take_message(ByteSpan payload);
// Whether recorders would act on `payload`, on a track of that name without its site.
bool is_take_message(std::string_view track_name, ByteSpan payload);

}  // namespace viewcast::takes
