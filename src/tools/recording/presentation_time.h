// Music and timed cues are published before they take effect. A message's presentation time is when it is played or
// sent to a program, on the clock of the space.
#pragma once

#include <string_view>

#include "core/base/bytes.h"
#include "core/base/units.h"
#include "tools/audio/music_message.h"

namespace viewcast::recording {

inline constexpr std::string_view kOscFormat = "osc";
// A take has the messages that are presented in it, if they were captured at most this long before it.
inline constexpr Duration kMaxPresentationLead = audio::kMaxMusicLead;

// Whether a message of this track format can be presented after its capture.
bool has_presentation_lead(std::string_view format);
// Of a bundle, that of its last cue. It is capture_time for any other format, and for a malformed payload.
Duration read_presentation_time(std::string_view format, ByteSpan payload, Duration capture_time);

}  // namespace viewcast::recording
