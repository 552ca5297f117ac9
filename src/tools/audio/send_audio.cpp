#include <poll.h>

#include <cstring>
#include <thread>

#include "tools/audio/audio_commands.h"
#include "tools/audio/input_checks.h"
#include "tools/audio/opus_codec.h"
#include "tools/audio/sample_clock.h"
#include "tools/audio/sample_file.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::audio {
namespace {

// Empties a Linux pipe, so that the last sample of a read is the newest one that the source has written.
constexpr size_t kReadSize = 65'536;
// A Linux pipe blocks its writer when every page is more than half full.
constexpr size_t kMinFullPipeSize = kReadSize / 2;
// A file that was not read for this long continues from the present, instead of catching up.
constexpr Duration kMaxFileBacklog = 200ms;
// A live source may deliver this much at once, as after its start. The part over the track's rate is dropped.
constexpr Duration kMaxLiveBacklog = 2s;

// The declared rates allow one more packet a second, for a sound card whose clock is fast.
viewcast_track_client_options make_track_options(const SendOptions& options) {
  const int packets_per_second = (1000 / options.packet_duration_ms) + 1;
  // Opus rounds a packet to whole bytes.
  const int packet_size = ((options.kilobits_per_second * options.packet_duration_ms) + 7) / 8;
  return {.format = kOpusFormat,
          .bits_per_second = static_cast<uint32_t>(8 * packet_size * packets_per_second),
          .messages_per_second = static_cast<uint32_t>(packets_per_second)};
}

class AudioSender {
 public:
  explicit AudioSender(const SendOptions& options)
      : options_(options),
        period_(from_milliseconds(options.packet_duration_ms)),
        file_(open_sample_file(options.path, O_RDONLY, STDIN_FILENO)),
        client_(create_client<TrackClient>(options.connection, make_track_options(options))),
        connection_log_(options.connection),
        encoder_(options.channel_count, options.kilobits_per_second * 1000),
        noise_guard_(options.channel_count) {}

  void send_input() {
    if (!options_.is_live) {
      connection_log_.wait_for_connection(client_);
      std::this_thread::sleep_for(kTrackJoinTime);
    }
    for (size_t remainder_size = 0; read_chunk(); remainder_size = buffer_.size()) {
      if (options_.is_live) {
        const Duration buffer_time = estimate_buffer_time();
        if (buffer_time > buffer_time_ + SampleClock::kMinPauseDuration) send_remainder(remainder_size);
        buffer_time_ = buffer_time;
      }
      while (buffer_.size() >= to_sample_count(period_) * get_sample_size()) send_packet();
    }
    if (!buffer_.empty()) send_packet();
    noise_guard_.finish_input();
    std::this_thread::sleep_for(kStatusInterval);  // The library's thread sends the last packet's second copy.
  }

 private:
  [[nodiscard]] size_t get_sample_size() const { return options_.channel_count * sizeof(int16_t); }

  // Returns false at the end of the input.
  bool read_chunk() {
    const size_t previous_size = buffer_.size();
    buffer_.resize(previous_size + kReadSize);
    const ssize_t size = TEMP_FAILURE_RETRY(read(file_.get(), &buffer_[previous_size], kReadSize));
    if (size < 0)
      throw InputError(fmt::format("{}: cannot read: {}", options_.path, std::generic_category().message(errno)));
    buffer_.resize(previous_size + size);
    read_size_ += size;
    if (options_.is_live && size > 0) {
      const Duration now(client_.get_time_us());
      rate_monitor_.record_arrival(now, static_cast<int64_t>(read_size_ / get_sample_size()));
      clock_.record_read(TimePoint(now), get_duration(read_size_), std::cmp_greater(size, kMinFullPipeSize));
    }
    return size > 0;
  }

  [[nodiscard]] Duration get_duration(size_t size) const {
    return std::chrono::round<Duration>(SampleDuration(size / get_sample_size()));
  }

  // Returns the capture time of the first sample of buffer_. Reads on while the clock holds the samples.
  Duration estimate_buffer_time() {
    while (const auto end_time = clock_.get_hold_end_time()) {
      const auto timeout =
          std::chrono::ceil<std::chrono::milliseconds>(*end_time - TimePoint(Duration(client_.get_time_us())));
      pollfd request{.fd = file_.get(), .events = POLLIN};
      if (poll(&request, 1, static_cast<int>(std::max(timeout, 0ms).count())) <= 0 || !read_chunk())
        clock_.finish_hold();
    }
    return clock_.get_end_time().time_since_epoch() - get_duration(buffer_.size());
  }

  // The first remainder_size bytes of buffer_, and the encoder's lookahead, precede a pause of the source. They may be
  // from an off period, so no packet with a later capture time may hold them.
  void send_remainder(size_t remainder_size) {
    const size_t size = remainder_size - (remainder_size % get_sample_size());
    if (size > 0) {
      const size_t packet_size = to_sample_count(period_) * get_sample_size();
      buffer_.insert(buffer_.begin() + static_cast<ptrdiff_t>(size), packet_size - size, {});
      send_packet();
    }
    encoder_.reset_state();
  }

  void wait_for_packet_end() {
    const Duration now(client_.get_time_us());
    if (now > buffer_time_ + kMaxFileBacklog) buffer_time_ = now - period_;
    std::this_thread::sleep_for(buffer_time_ + period_ - now);
  }

  // Pads the last packet with silence.
  void send_packet() {
    std::vector<int16_t> samples(to_sample_count(period_) * options_.channel_count);
    const auto size = std::min(std::ssize(buffer_), std::ssize(std::as_bytes(std::span(samples))));
    std::memcpy(samples.data(), buffer_.data(), size);
    buffer_.erase(buffer_.begin(), buffer_.begin() + size);
    const bool is_muted = noise_guard_.mute_noise(samples);
    if (!std::exchange(is_muted_, is_muted) && is_muted)
      write_log_line("warning: muting full-scale noise in the input");
    if (!options_.is_live) wait_for_packet_end();

    capture_time_ = std::max(buffer_time_ - encoder_.get_lookahead() - from_milliseconds(options_.capture_delay_ms),
                             capture_time_ + 1us);
    buffer_time_ += period_;
    const bool is_published = publish_or_drop_message(client_, encoder_.encode_samples(samples), capture_time_.count());
    dropped_duration_ = is_published ? 0s : dropped_duration_ + period_;
    if (dropped_duration_ > (options_.is_live ? kMaxLiveBacklog : 0s))
      throw std::runtime_error(viewcast_get_last_error());
    connection_log_.record_state(client_);
  }

  SendOptions options_;
  Duration period_;
  FileDescriptor file_;
  TrackClient client_;
  ConnectionLog connection_log_;
  AudioEncoder encoder_;
  NoiseGuard noise_guard_;
  SampleRateMonitor rate_monitor_;
  SampleClock clock_;
  ByteVector buffer_;                                       // Read and not yet sent.
  Duration buffer_time_ = kDistantPast.time_since_epoch();  // When the first sample of buffer_ was due at the input.
  Duration capture_time_{};                                 // Of the last packet.
  size_t read_size_ = 0;
  Duration dropped_duration_{};
  bool is_muted_ = false;
};

}  // namespace

void send_audio(const SendOptions& options) {
  AudioSender(options).send_input();
}

}  // namespace viewcast::audio
