// Decodes Opus tracks, and adds them on one timeline. A message is due at its capture time plus its PlayoutDelay.
//
// Consecutive messages are joined without a gap. The drift of the source's clock is followed by stretching a message by
// one sample. A track that is PlayoutDelay::kJitterMargin early pauses, and one that is as late skips samples.
//
// A message of music is due at its capture time plus its lead, however late it arrives, and its track pauses or skips
// once it is kMusicTolerance plus the capture time's error away from that.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "tools/audio/opus_codec.h"
#include "tools/audio/playout_delay.h"
#include "viewcast/tracks.h"

namespace viewcast::audio {

bool is_audio_format(std::string_view format);

// Times are on the client library's clock.
class AudioMixer {
 public:
  static constexpr Duration kMusicTolerance = 2ms;

  AudioMixer(Duration start_time, int channel_count, std::optional<Duration> fixed_delay)
      : channel_count_(channel_count), fixed_delay_(fixed_delay), first_index_(to_sample_count(start_time)) {}

  void add_message(Duration now, const viewcast_track_message& message);
  // The samples that are due from the previous call until `end_time`, with silence where no track has any.
  std::vector<int16_t> take_samples(Duration end_time);
  // The delay of each track that arrives too late for the fixed delay, by name.
  [[nodiscard]] std::map<std::string, Duration> list_late_tracks() const;
  [[nodiscard]] uint64_t count_late_music_messages() const { return late_music_count_; }

 private:
  struct Track {
    AudioDecoder decoder;
    PlayoutDelay delay;
    uint64_t epoch = 0;
    uint64_t sequence = 0;
    int64_t next_index = 0;
    bool is_skipping = false;  // The last message was skipped whole.
  };

  void append_samples(Track& track, std::span<const int16_t> samples);

  int channel_count_;
  std::optional<Duration> fixed_delay_;
  std::map<std::string, Track> tracks_;
  int64_t first_index_;  // Of sums_, in samples since time 0.
  std::deque<int32_t> sums_;
  uint64_t late_music_count_ = 0;
};

}  // namespace viewcast::audio
