// Turns the cues of the space and the status of the music into OSC messages, and releases each at its time. Messages
// are released singly, because many programs ignore a bundle's time. All times are on the clock of the space.
#pragma once

#include <functional>

#include "tools/osc/osc_packet.h"
#include "tools/osc_bridge/timed_cues.h"
#include "viewcast/tracks.h"

namespace viewcast::osc {

// Its arguments are the state, the piece's name and the position in seconds.
inline constexpr std::string_view kMusicStateAddress = "/viewcast/music/state";

class CueOutput {
 public:
  static constexpr size_t kMaxScheduledCount = 10'000;

  explicit CueOutput(std::function<void(ByteSpan)> send_message) : send_message_(std::move(send_message)) {}

  // These two throw InputError for what they cannot deliver: a gap, a malformed message, or one past a limit.
  void add_cue(Duration now, const viewcast_track_message& cue);
  void add_music_message(Duration now, Duration capture_time, ByteSpan payload);
  // Returns the time of the next message, or Duration::max().
  Duration send_due_messages(Duration now);
  // Without the reports of the music.
  [[nodiscard]] ScheduledMessages list_scheduled_cues() const;
  void add_scheduled_messages(ScheduledMessages messages);
  // Rises with each change of list_scheduled_cues.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

 private:
  void add_message(Duration now, Message message);

  std::function<void(ByteSpan)> send_message_;
  ScheduledMessages scheduled_messages_;
  uint64_t revision_ = 0;
  // Of the last status of the music.
  std::optional<uint64_t> music_revision_;
  std::optional<uint64_t> music_error_count_;
};

}  // namespace viewcast::osc
