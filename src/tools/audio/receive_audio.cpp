#include <fnmatch.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>

#include "platform/files/sync_file.h"
#include "tools/audio/audio_commands.h"
#include "tools/audio/audio_mixer.h"
#include "tools/audio/pipe_regulator.h"
#include "tools/audio/sample_file.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::audio {
namespace {

constexpr Duration kOutputInterval = 5ms;
// After a stall of this process, older samples are not written.
constexpr Duration kMaxOutputBacklog = 200ms;

class SampleWriter {
 public:
  explicit SampleWriter(const ReceiveOptions& options)
      : path_(options.path),
        file_(open_sample_file(path_, O_WRONLY | O_CREAT | O_TRUNC, STDOUT_FILENO)),
        sample_size_(options.channel_count * static_cast<int>(sizeof(int16_t))) {
    struct stat status{};
    check_system_call(fstat(file_.get(), &status), path_.c_str());
    if (S_ISFIFO(status.st_mode)) regulator_.emplace(options.channel_count);
  }

  void write_samples(std::vector<int16_t> samples) {
    if (regulator_) {
      int queued_size = 0;
      check_system_call(ioctl(file_.get(), FIONREAD, &queued_size), path_.c_str());
      samples = regulator_->regulate_samples(samples, queued_size / sample_size_);
    }
    for (auto bytes = std::as_bytes(std::span(samples)); !bytes.empty();) {
      bytes = bytes.subspan(
          check_system_call(TEMP_FAILURE_RETRY(write(file_.get(), bytes.data(), bytes.size())), path_.c_str()));
    }
  }

  // Throws the write errors that the kernel deferred.
  void finish_file() {
    sync_file(file_.get());
    close_file(std::move(file_));
  }

 private:
  std::string path_;
  FileDescriptor file_;
  int sample_size_;
  std::optional<PipeRegulator> regulator_;
};

std::string describe_audio_tracks(TrackClient& client) {
  std::vector<std::string> entries;
  const auto tracks = client.list_tracks();
  if (!tracks) return {};
  for (const viewcast_track_info& track : *tracks) {
    if (std::string_view(track.format) != kOpusFormat) continue;
    entries.push_back(fmt::format("{} ({})", track.track, viewcast_get_track_state_name(track.state)));
  }
  return entries.empty() ? "none" : fmt::to_string(fmt::join(entries, ", "));
}

bool is_audible(const viewcast_track_message& message, const ReceiveOptions& options) {
  return std::string_view(message.format) == kOpusFormat &&
         std::ranges::none_of(options.excluded_tracks, [&](const std::string& name) {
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
  SampleWriter writer(options);
  ConnectionLog connection_log(options.connection);
  const auto get_time = [&client] { return Duration(client.get_time_us()); };
  Duration now = get_time();
  const Duration end_time = options.duration_s ? now + from_seconds(*options.duration_s) : Duration::max();
  AudioMixer mixer(now, options.channel_count,
                   options.delay_ms ? std::optional(from_milliseconds(*options.delay_ms)) : std::nullopt);
  std::string logged_tracks;
  std::map<std::string, Duration> late_tracks;
  while (now < end_time) {
    client.wait_for(kOutputInterval);
    while (const viewcast_track_message* message = client.poll_message()) {
      if (is_audible(*message, options)) mixer.add_message(get_time(), *message);
    }
    now = std::min(get_time(), end_time);
    mixer.take_samples(now - kMaxOutputBacklog);
    writer.write_samples(mixer.take_samples(now));
    log_late_tracks(std::exchange(late_tracks, mixer.list_late_tracks()), late_tracks);
    connection_log.record_state(client);
    if (const std::string tracks = describe_audio_tracks(client); std::exchange(logged_tracks, tracks) != tracks) {
      write_log_line("audio tracks of the space: {}", tracks);
    }
  }
  writer.finish_file();
}

}  // namespace viewcast::audio
