#include <array>
#include <thread>

#include "sdk/client/publisher_inspection.h"
#include "tools/audio/audio_commands.h"
#include "tools/audio/input_checks.h"
#include "tools/audio/opus_codec.h"
#include "tools/audio/sample_packetizer.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/input_file.h"
#include "tools/stream_io/input_monitor.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::audio {
namespace {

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
        file_(run_with_file_name(options.path, [&] { return InputFile(options.path, options.timing); })),
        client_(create_client<TrackClient>(options.connection, make_track_options(options))),
        connection_log_(options.connection),
        encoder_(options.channel_count, options.kilobits_per_second * 1000),
        packetizer_(options.channel_count, period_, encoder_.get_lookahead()),
        noise_guard_(options.channel_count) {
    if (options.format == SampleFormat::kFramed)
      splitter_ = create_framed_splitter([this](const EncodedFrame& block) { send_block(block); });
  }

  void send_input() {
    if (!options_.timing.is_live) {
      connection_log_.wait_for_connection(client_);
      std::this_thread::sleep_for(kTrackJoinTime);
    }
    run_with_file_name(options_.path, [this] { send_chunks(); });
    std::this_thread::sleep_for(kStatusInterval);  // The library's thread sends the last packet's second copy.
    client_.flush_messages();
  }

 private:
  void send_chunks() {
    for (ByteSpan chunk = read_chunk(); !chunk.empty(); chunk = read_chunk()) {
      if (splitter_) {
        splitter_->append_bytes(chunk);
      } else {
        send_block({.payload = {chunk.begin(), chunk.end()}});
      }
    }
    if (splitter_) splitter_->finish_stream();
    packetizer_.start_pause();
    send_packets();
    if (noise_guard_.is_mostly_noise()) log_noise_warning();
  }

  void log_noise_warning() {
    monitor_.log_warning(
        fmt::format("the input reads as full-scale noise; if it is encoded audio or has another sample format, {}",
                    kConversionAdvice));
  }

  ByteSpan read_chunk() {
    const Duration start_time = read_api_clock();
    for (Duration now = start_time; !file_.poll_readable(); now = read_api_clock()) {
      const Duration remaining_time = get_pause_timeout().value_or(Duration::max()) - (now - start_time);
      if (remaining_time > 0s) {
        wait_for_input(std::array{file_.get_file_descriptor()}, std::min<Duration>(remaining_time, 1s),
                       options_.timing);
      } else {
        packetizer_.start_pause();
        send_packets();
      }
    }
    return file_.read_chunk();
  }

  // After it, the last samples before a pause are sent in an incomplete packet, so that they arrive in time.
  [[nodiscard]] std::optional<Duration> get_pause_timeout() const {
    const std::optional<Duration> timeout = packetizer_.get_pause_timeout();
    if (!timeout || !options_.timing.is_live) return std::nullopt;
    return std::max(*timeout, options_.timing.max_capture_delay.value_or(0s) - options_.timing.min_capture_delay);
  }

  void send_block(const EncodedFrame& block) {
    if (!block.upper_layers.empty())
      throw InputError(fmt::format("remaining_layer_count = {}; expected 0 for samples", block.upper_layers.size()));
    TimeInterval first_sample_interval;
    if (options_.timing.is_live) {
      first_sample_interval = bound_first_sample(block);
      rate_monitor_.record_block(to_sample_count(packetizer_.get_duration(read_size_)), first_sample_interval);
      read_size_ += block.payload.size();
    }
    packetizer_.append_block(block.payload, first_sample_interval);
    send_packets();
  }

  TimeInterval bound_first_sample(const EncodedFrame& block) {
    if (const auto stated_interval = file_.get_clock().read_stated_interval(block)) return *stated_interval;
    const auto interval = file_.get_clock().get_declared_interval();
    if (!interval) reject_undated_input("a block's header states none");
    // The block's last sample was captured before the read.
    const Duration latest_time = interval->maximum - packetizer_.get_duration(block.payload.size());
    if (latest_time >= interval->minimum) return {interval->minimum, latest_time};
    monitor_.log_warning(
        "the source writes more than --max-capture-delay-ms of samples at once, so that bound is too low");
    return {latest_time - (interval->maximum - interval->minimum), latest_time};
  }

  void send_packets() {
    while (const auto packet = packetizer_.take_packet()) {
      if (noise_guard_.detect_noise(packet->samples)) log_noise_warning();
      if (packet->follows_pause) encoder_.reset_state();
      const TimeInterval interval = options_.timing.is_live ? packet->capture_interval : wait_for_playback();
      publish_packet(encoder_.encode_samples(packet->samples), interval);
    }
  }

  // Waits for the end of a file's next packet, and returns its capture time.
  TimeInterval wait_for_playback() {
    const Duration now = read_api_clock();
    playback_end_time_ = now > playback_end_time_ + kMaxFileBacklog ? now : playback_end_time_ + period_;
    std::this_thread::sleep_for(playback_end_time_ - now);
    return TimeInterval::from_middle(
        playback_end_time_ - period_ - encoder_.get_lookahead() - options_.timing.min_capture_delay, 0us);
  }

  void publish_packet(ByteSpan payload, const TimeInterval& interval) {
    // Receivers play packets by their capture times. So a packet follows the one before without a gap, as long as that
    // time is in the middle half of its interval.
    const TimeInterval range = TimeInterval::from_middle(interval.get_middle(), interval.get_error() / 2);
    const Duration next_time = capture_time_ + period_;
    const bool is_contiguous = range.minimum <= next_time && next_time <= range.maximum;
    capture_time_ = is_contiguous ? next_time : std::max(interval.get_middle(), capture_time_ + 1us);
    const Duration error = compute_capture_error(capture_time_, interval);
    if (error > kMaxCaptureTimeError) return;  // The packet is past every deadline.
    const bool is_published = publish_or_drop_message(client_, payload, capture_time_.count(), error.count());
    dropped_duration_ = is_published ? 0s : dropped_duration_ + period_;
    if (dropped_duration_ > (options_.timing.is_live ? kMaxLiveBacklog : 0s))
      throw std::runtime_error(viewcast_get_last_error());
    connection_log_.record_state(client_);
    monitor_.check_age(read_api_clock() - interval.minimum, get_space_deadline(*client_.get_handle()));
  }

  SendOptions options_;
  Duration period_;
  InputFile file_;
  std::unique_ptr<FrameSplitter> splitter_;  // Null for raw samples.
  TrackClient client_;
  ConnectionLog connection_log_;
  AudioEncoder encoder_;
  SamplePacketizer packetizer_;
  NoiseGuard noise_guard_;
  SampleRateMonitor rate_monitor_;
  InputMonitor monitor_;
  Duration playback_end_time_ = kDistantPast.time_since_epoch();
  Duration capture_time_ = kDistantPast.time_since_epoch();  // Of the last packet.
  size_t read_size_ = 0;
  Duration dropped_duration_{};
};

}  // namespace

void send_audio(const SendOptions& options) {
  if (options.timing.is_live && options.format == SampleFormat::kRaw && !options.timing.max_capture_delay)
    reject_undated_input("raw samples have none");
  AudioSender(options).send_input();
}

}  // namespace viewcast::audio
