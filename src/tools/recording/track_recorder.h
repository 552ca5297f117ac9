// Subscribes to audio and data tracks, and writes their messages to a recording.
#pragma once

#include "core/base/units.h"
#include "tools/recording/recording_writer.h"
#include "tools/recording/track_completeness.h"
#include "viewcast/tracks.hpp"

namespace viewcast::recording {

class TrackRecorder {
 public:
  // A message that is this close to its deadline on arrival may be lost.
  static constexpr Duration kPollInterval = 5ms;

  // Without patterns it connects to nothing. Throws InputError.
  TrackRecorder(const ConnectionOptions& connection, const std::vector<std::string>& patterns, TimePoint start_time);

  // Adding `unix_offset_us` converts the library's clock to Unix time.
  void write_messages(RecordingWriter& writer, int64_t unix_offset_us);
  [[nodiscard]] const TrackCompleteness& get_completeness() const { return completeness_; }

 private:
  std::optional<TrackClient> client_;
  TrackCompleteness completeness_;
};

}  // namespace viewcast::recording
