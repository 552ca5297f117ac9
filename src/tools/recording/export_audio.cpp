// Decodes a recording's audio tracks, and places each packet at the time at which it was heard.
#include <algorithm>

#include "tools/audio/music_message.h"
#include "tools/audio/opus_codec.h"
#include "tools/audio/sample_stretch.h"
#include "tools/recording/export_source.h"
#include "tools/recording/wav_file.h"

namespace viewcast::recording {
namespace {

// The decoder converges within this time.
constexpr Duration kPreRoll = 200ms;
// A packet that follows its predecessor is joined to it unless its time is off by more than kMaxJoinError. Beyond
// kMaxDrift, it is stretched by one sample, which follows a sound card's drift without a click.
constexpr int64_t kMaxJoinError = audio::to_sample_count(20ms);
constexpr int64_t kMaxDrift = audio::to_sample_count(1ms);

struct AudioTrack {
  audio::AudioDecoder decoder{WavFile::kChannelCount};
  std::optional<WavFile> file;
  std::optional<std::pair<uint64_t, uint64_t>> next_position;  // The epoch and the sequence number.
  int64_t next_index = 0;
  size_t invalid_count = 0;

  void add_message(const RecordedFrame& message, Duration time, WavFile& mix) {
    audio::MusicMessage content{.packet = message.payload};
    if (message.track.value().format == audio::kMusicFormat)
      content = audio::parse_music_message(message.payload).value_or(audio::MusicMessage());
    std::vector<int16_t> samples = decoder.decode_packet(content.packet);
    if (samples.empty()) {
      ++invalid_count;
      return;
    }
    const int64_t error = audio::to_sample_count(time + content.lead) - next_index;
    if (next_position != std::pair(message.epoch, message.sequence) || std::abs(error) > kMaxJoinError) {
      next_index += error;
    } else if (std::abs(error) > kMaxDrift) {
      samples = audio::stretch_samples(samples, WavFile::kChannelCount, error > 0 ? 1 : -1);
    }
    mix.add_samples(next_index, samples);
    if (file) file->add_samples(next_index, samples);
    next_index += std::ssize(samples) / WavFile::kChannelCount;
    next_position = {message.epoch, message.sequence + 1};
  }
};

int64_t count_selected_samples(const ExportSource& source) {
  return static_cast<int64_t>(std::max(source.get_selected_seconds(), 0.0) * audio::kSamplesPerSecond);
}

}  // namespace

bool is_audio_track(const TrackDeclaration& track) {
  return track.format == audio::kOpusFormat || track.format == audio::kMusicFormat;
}

void check_audio_length(const ExportSource& source) {
  WavFile::check_length(source.get_options().output_path, count_selected_samples(source));
}

bool write_audio(ExportSource& source, const std::filesystem::path& mix_path,
                 const std::filesystem::path& track_directory) {
  WavFile mix(mix_path);
  std::map<std::string, AudioTrack, std::less<>> tracks;
  int64_t sample_count = count_selected_samples(source);
  const auto handle_item = [&](const RecordedFrame& item, Duration time, const SiteLayout& /*site*/) {
    sample_count = std::max(sample_count, audio::to_sample_count(time + Duration(item.tick_period_us)));
    if (!item.track || !is_audio_track(*item.track) || source.is_muted(item.stream_name)) return;
    const auto [entry, is_new] = tracks.try_emplace(std::string(item.stream_name));
    if (is_new && !track_directory.empty()) {
      std::string name = entry->first;
      std::ranges::replace(name, '/', '+');
      entry->second.file.emplace(track_directory / (name + ".wav"));
    }
    entry->second.add_message(item, time, mix);
    sample_count = std::max(sample_count, entry->second.next_index);
  };
  source.read_selection(audio::kMaxMusicLead + kPreRoll, handle_item);
  sample_count = static_cast<int64_t>(
      std::min(static_cast<double>(sample_count), source.get_options().duration_seconds * audio::kSamplesPerSecond));
  mix.finish_file(sample_count);
  bool is_valid = true;
  for (auto& [name, track] : tracks) {
    if (track.file) track.file->finish_file(sample_count);
    if (track.invalid_count == 0) continue;
    write_log_line("viewcast: {} messages of {} are not valid Opus packets", track.invalid_count, name);
    is_valid = false;
  }
  if (sample_count == 0) {
    write_log_line("viewcast: the selected times have no audio");
    std::filesystem::remove(mix_path);
  }
  return sample_count > 0 && is_valid;
}

}  // namespace viewcast::recording
