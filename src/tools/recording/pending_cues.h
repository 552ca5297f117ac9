// The timed cues that were published before a recording, and are due in it.
//
// A cue may be published a day ahead, and its publisher's log drops it long before it is due. So a recorder that runs
// between takes keeps each cue until it is due, and a recording stores it shortly before that time.
#pragma once

#include <map>

#include "core/base/units.h"
#include "tools/recording/mcap_format.h"
#include "viewcast/tracks.h"

namespace viewcast::recording {

// One timed OSC message of a track's message, whose epoch and sequence number it has.
struct PendingCue {
  std::string track_name;
  TrackDeclaration track;
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  TimePoint capture_time;  // On the client library's clock.
  ByteVector bundle;       // With this cue alone.
  bool is_private = false;
};

// By their times on the clock of the space.
using PendingCues = std::multimap<Duration, PendingCue>;

// As many as a bridge keeps for their time. It drops further ones too.
inline constexpr size_t kMaxPendingCueCount = 10'000;

// Adds the cues of `message` that are due after its capture, and removes those that no later recording can need. It
// ignores commands, gaps, other formats and malformed packets. Adding space_offset converts the client library's clock
// to that of the space.
void update_pending_cues(const viewcast_track_message& message, bool is_private, Duration space_offset,
                         PendingCues& cues);

}  // namespace viewcast::recording
