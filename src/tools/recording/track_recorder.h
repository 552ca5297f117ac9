// Subscribes to audio and data tracks, and writes their messages to a recording.
#pragma once

#include <set>

#include "tools/recording/recording_commands.h"
#include "tools/recording/recording_sink.h"
#include "tools/recording/track_completeness.h"
#include "viewcast/tracks.hpp"

namespace viewcast::recording {

class TrackRecorder {
 public:
  // Without options.tracks it connects to nothing. It also fetches the messages since start_time, which is on the
  // client library's clock, and the earlier ones of options.presented_tracks that are presented after it. Throws
  // InputError.
  TrackRecorder(const RecordOptions& options, TimePoint start_time);

  // Adding `unix_offset_us` converts the library's clock to Unix time. `site_names` are those of the layout.
  void write_messages(RecordingSink& sink, int64_t unix_offset_us, std::span<const std::string> site_names);
  // No later message is recorded.
  void stop_recording();
  [[nodiscard]] TrackCompleteness& get_completeness() { return completeness_; }

 private:
  [[nodiscard]] bool is_excluded(const std::string& track_name) const;
  [[nodiscard]] bool is_presented_before_start(const viewcast_track_message& message, Duration unix_offset) const;
  // Writes each pending cue as if it had been published kMaxPresentationLead before its time, or at the start.
  void write_pending_cues(RecordingSink& sink, Duration unix_offset);

  std::vector<std::string> excluded_patterns_;
  std::vector<std::string> presented_tracks_;
  TimePoint start_time_;
  TimePoint stop_time_ = kNever;
  PendingCues pending_cues_;
  // The track, epoch and sequence number of each message that pending_cues_ replaces, if it is fetched too.
  std::set<std::tuple<std::string, uint64_t, uint64_t>> pending_message_ids_;
  std::optional<TrackClient> client_;
  std::optional<int64_t> space_offset_us_;  // The last that a gateway has stated.
  SiteId own_site_ = SiteId::kNone;
  TrackCompleteness completeness_;
};

}  // namespace viewcast::recording
