#include "tools/audio/audio_mixer.h"

#include <algorithm>

#include "tools/audio/music_message.h"
#include "tools/audio/sample_stretch.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::audio {
namespace {

constexpr uint64_t kMaxConcealedCount = 5;
// A smaller difference from the due time is noise in the capture times.
constexpr int64_t kMinSlewSampleCount = to_sample_count(1ms);

}  // namespace

bool is_audio_format(std::string_view format) {
  return format == kOpusFormat || format == kMusicFormat;
}

void AudioMixer::add_message(Duration now, const viewcast_track_message& message) {
  std::optional<MusicMessage> music;
  if (message.format != nullptr && std::string_view(message.format) == kMusicFormat) {
    music = parse_music_message(get_payload(message));
    if (!music) return;
  }
  auto entry = tracks_.find(message.track);
  const bool is_continued = entry != tracks_.end() && entry->second.epoch == message.epoch &&
                            message.sequence - entry->second.sequence - 1 <= kMaxConcealedCount;
  if (entry == tracks_.end()) {
    entry = tracks_.emplace(message.track, Track{AudioDecoder(channel_count_), PlayoutDelay(fixed_delay_)}).first;
  }
  Track& track = entry->second;
  if (!is_continued) {
    track.decoder = AudioDecoder(channel_count_);
    track.epoch = message.epoch;
    track.sequence = message.sequence - 1;
  }
  while (++track.sequence != message.sequence) append_samples(track, track.decoder.conceal_packet());

  const Duration capture_time = std::min(Duration(message.capture_time_us), now);
  if (!music) track.delay.record_message(now, now - capture_time);
  const int64_t due_index = to_sample_count(capture_time + (music ? music->lead : track.delay.get_delay()));
  if (music && due_index < first_index_) ++late_music_count_;
  const int64_t lead_count = due_index - track.next_index;
  const std::vector<int16_t> samples = track.decoder.decode_packet(music ? music->packet : get_payload(message));
  const Duration tolerance =
      music ? kMusicTolerance + Duration(message.capture_time_error_us) : PlayoutDelay::kJitterMargin;
  if (is_continued && !track.is_skipping &&
      std::abs(lead_count) < to_sample_count(std::min(tolerance, PlayoutDelay::kJitterMargin))) {
    const auto added_count = static_cast<int>(std::clamp<int64_t>(lead_count / kMinSlewSampleCount, -1, 1));
    return append_samples(track, stretch_samples(samples, channel_count_, added_count));
  }
  track.next_index += std::max<int64_t>(lead_count, 0);
  const int64_t skipped_count = std::clamp<int64_t>(-lead_count * channel_count_, 0, std::ssize(samples));
  track.is_skipping = skipped_count == std::ssize(samples);
  append_samples(track, std::span(samples).subspan(skipped_count));
}

std::map<std::string, Duration> AudioMixer::list_late_tracks() const {
  std::map<std::string, Duration> delays;
  for (const auto& [name, track] : tracks_) {
    if (track.delay.exceeds_fixed_delay()) delays[name] = track.delay.get_delay();
  }
  return delays;
}

void AudioMixer::append_samples(Track& track, std::span<const int16_t> samples) {
  const int64_t offset = (track.next_index - first_index_) * channel_count_;
  track.next_index += std::ssize(samples) / channel_count_;
  sums_.resize(std::max(std::ssize(sums_), offset + std::ssize(samples)));
  for (int64_t index = std::max<int64_t>(0, -offset); index < std::ssize(samples); ++index) {
    sums_[offset + index] += samples[index];
  }
}

std::vector<int16_t> AudioMixer::take_samples(Duration end_time) {
  const int64_t sample_count = std::max<int64_t>(0, to_sample_count(end_time) - first_index_);
  first_index_ += sample_count;
  std::vector<int16_t> samples(sample_count * channel_count_);
  for (size_t index = 0; index < samples.size() && !sums_.empty(); ++index, sums_.pop_front()) {
    samples[index] = static_cast<int16_t>(std::clamp<int32_t>(sums_.front(), INT16_MIN, INT16_MAX));
  }
  return samples;
}

}  // namespace viewcast::audio
