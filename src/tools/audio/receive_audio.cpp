#include <fnmatch.h>

#include <algorithm>

#include "tools/audio/audio_commands.h"
#include "tools/audio/audio_mixer.h"
#include "tools/audio/sample_output.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::audio {
namespace {

constexpr Duration kOutputInterval = 5ms;
// After a stall of this process, older samples are not written.
constexpr Duration kMaxOutputBacklog = 200ms;
constexpr Duration kMusicWarningInterval = 10s;

std::string describe_audio_tracks(TrackClient& client) {
  std::vector<std::string> entries;
  const auto tracks = client.list_tracks();
  if (!tracks) return {};
  for (const viewcast_track_info& track : *tracks) {
    if (!is_audio_format(track.format)) continue;
    entries.push_back(fmt::format("{} ({})", track.track, viewcast_get_track_state_name(track.state)));
  }
  return entries.empty() ? "none" : fmt::to_string(fmt::join(entries, ", "));
}

bool is_audible(const viewcast_track_message& message, const ReceiveOptions& options) {
  return is_audio_format(message.format) && std::ranges::none_of(options.excluded_tracks, [&](const std::string& name) {
           return fnmatch(name.c_str(), message.track, FNM_CASEFOLD) == 0;
         });
}

// Both maps hold the delays of late tracks, by name.
void log_late_tracks(const std::map<std::string, Duration>& previous, const std::map<std::string, Duration>& current) {
  for (const auto& [name, delay] : current) {
    if (previous.contains(name)) continue;
    write_log_line("warning: {} arrives too late for --delay-ms, and plays {:.0f} ms after its capture", name,
                   to_milliseconds(delay));
  }
  for (const auto& [name, delay] : previous) {
    if (!current.contains(name)) write_log_line("{} plays at --delay-ms again", name);
  }
}

}  // namespace

void receive_audio(const ReceiveOptions& options) {
  for (const std::string& pattern : options.excluded_tracks) {
    if (fnmatch("?*/?*", pattern.c_str(), FNM_PATHNAME) != 0)
      throw InputError(fmt::format("--exclude \"{}\" is not of the form SITE/NAME", pattern));
  }
  auto client = create_client<TrackClient>(options.connection, viewcast_track_client_options{});
  set_subscriptions(client, options.tracks);
  const std::unique_ptr<SampleOutput> output = options.device_name.empty()
                                                   ? open_file_output(options.path, options.channel_count)
                                                   : open_device_output(options.device_name, options.channel_count);
  ConnectionLog connection_log(options.connection);
  // The time at which a sample that is written now is heard.
  const Duration latency = from_milliseconds(options.output_latency_ms);
  const auto get_time = [&] { return Duration(client.get_time_us()) + output->get_lead() + latency; };
  Duration now = get_time();
  const Duration end_time = options.duration_s ? now + from_seconds(*options.duration_s) : Duration::max();
  AudioMixer mixer(now, options.channel_count,
                   options.delay_ms ? std::optional(from_milliseconds(*options.delay_ms)) : std::nullopt);
  std::string logged_tracks;
  std::map<std::string, Duration> late_tracks;
  uint64_t late_music_count = 0;
  Duration music_warning_time = kDistantPast.time_since_epoch();
  while (now < end_time) {
    client.wait_for(kOutputInterval);
    while (const viewcast_track_message* message = client.poll_message()) {
      if (is_audible(*message, options)) mixer.add_message(get_time(), *message);
    }
    now = std::min(get_time(), end_time);
    mixer.take_samples(now - kMaxOutputBacklog);
    output->write_samples(mixer.take_samples(now), now - latency);
    log_late_tracks(std::exchange(late_tracks, mixer.list_late_tracks()), late_tracks);
    if (mixer.count_late_music_messages() > late_music_count && now > music_warning_time + kMusicWarningInterval) {
      write_log_line("warning: {} messages of the music arrived too late to play; raise the player's --lead-ms",
                     mixer.count_late_music_messages() - late_music_count);
      late_music_count = mixer.count_late_music_messages();
      music_warning_time = now;
    }
    connection_log.record_state(client);
    if (const std::string tracks = describe_audio_tracks(client); std::exchange(logged_tracks, tracks) != tracks) {
      write_log_line("audio tracks of the space: {}", tracks);
    }
  }
  output->finish_output();
}

}  // namespace viewcast::audio
