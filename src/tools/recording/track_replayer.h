// Publishes one recorded audio or data track, with the recorded intervals between its messages.
#pragma once

#include <atomic>

#include "tools/recording/recording_commands.h"
#include "tools/recording/recording_reader.h"
#include "tools/recording/replay_timeline.h"
#include "tools/stream_io/connection_log.h"

namespace viewcast::recording {

// A publisher of 0.3.0 could exceed one of its declared rates, so each is raised to what the messages need.
TrackDeclaration make_replay_declaration(const TrackSummary& track);

class TrackReplayer {
 public:
  // Throws InputError if the recording has no such track, or the credential cannot be used.
  TrackReplayer(const ReplayOptions& options, const ReplayCamera& track, const RecordingSummary& summary);

  void wait_for_connection() { connection_log_.wait_for_connection(client_); }
  [[nodiscard]] int64_t get_time_us() const { return client_.get_time_us(); }
  // Returns at the end of the recording, or soon after is_stopped is set. Throws if the gateway refuses the track.
  void publish_messages(RecordingReader& reader, ReplayTimeline& timeline, const std::atomic<bool>& is_stopped);
  [[nodiscard]] uint64_t count_unacknowledged_messages();
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  // A publisher has one format, so a recorded change of it takes a new client.
  void set_format(const std::string& format);

  std::string name_;
  ConnectionOptions connection_;
  TrackDeclaration declaration_;
  std::function<bool(std::string_view track_name, ByteSpan payload)> is_message_omitted_;
  std::string published_name_;  // Without its site.
  TrackClient client_;
  ConnectionLog connection_log_;
  uint64_t earlier_unacknowledged_count_ = 0;  // Of the clients for earlier formats.
  int64_t last_time_us_ = 0;
};

}  // namespace viewcast::recording
