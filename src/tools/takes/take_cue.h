// The messages that start and stop takes, as JSON.
//
// A cue states the whole state of the space: {"take": "NAME"} or {"take": null}. The latest cue wins. Each recorder
// repeats the latest that it knows, with its age, in its status. A recorder that has missed a cue or has restarted
// therefore follows the others, and no two clocks need to agree.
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

struct TakeCue {
  std::optional<std::string> take_name;  // Satisfies is_valid_name.
  std::optional<Duration> age;           // Of a cue that a recorder repeats, at the message's capture time.
};

struct TakeMessage {
  std::optional<TakeCue> cue;
  std::optional<PartStatus> status;
};

// Shortens the texts and omits sites, so that the result fits a track's message.
std::string format_take_message(const TakeMessage& message);
// Both fields are empty for any other payload.
TakeMessage parse_take_message(ByteSpan payload);

// The latest cue that a recorder knows.
class CueRegister {
 public:
  // The estimates of one cue's time differ by less than this among the recorders.
  static constexpr Duration kMaxTimeError = 1s;

  void merge_cue(TimePoint capture_time, const TakeCue& cue);
  [[nodiscard]] std::optional<TakeCue> make_cue(TimePoint now) const;
  [[nodiscard]] const std::optional<std::string>& get_take_name() const { return take_name_; }
  // kDistantPast before the first cue.
  [[nodiscard]] TimePoint get_cue_time() const { return cue_time_; }

 private:
  std::optional<std::string> take_name_;
  TimePoint cue_time_ = kDistantPast;
};

}  // namespace viewcast::takes
