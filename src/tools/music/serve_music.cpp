#include <fmt/core.h>

#include <thread>

#include "platform/runtime/address_text.h"
#include "sdk/client/publisher_inspection.h"
#include "sdk/client/track_inspection.h"
#include "tools/audio/music_message.h"
#include "tools/audio/opus_codec.h"
#include "tools/music/music_commands.h"
#include "tools/music/music_player.h"
#include "tools/osc/osc_socket.h"
#include "tools/osc/space_time.h"
#include "tools/osc/state_file.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/stop_signals.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::music {
namespace {

constexpr std::string_view kPageTrackSuffix = "/page-music";
constexpr Duration kBlockDuration = 20ms;
constexpr Duration kStatusPeriod = 200ms;
constexpr uint32_t kStatusBitsPerSecond = 32'000;
// Beyond the deadline, for a receiver's output buffer.
constexpr Duration kDefaultLeadMargin = 200ms;
// A command that an outage has delayed for longer would surprise the dancers.
constexpr Duration kMaxCommandAge = 5s;
// Bounds the work between two blocks.
constexpr int kMaxPacketsPerBlock = 100;

viewcast_track_client_options make_track_options(const ServeOptions& options) {
  return {.format = audio::kMusicFormat,
          .bits_per_second = static_cast<uint32_t>(options.kilobits_per_second * 1020) + kStatusBitsPerSecond,
          .messages_per_second = (1s / kBlockDuration) + 1};
}

class MusicServer {
 public:
  explicit MusicServer(const ServeOptions& options)
      : options_(options),
        player_(options.paths),
        state_file_(options.connection.credential_path + ".music-state"),
        socket_(osc::resolve_osc_address(options.listen_address)),
        publisher_(create_client<TrackClient>(options.connection, make_track_options(options))),
        connection_log_(options.connection),
        encoder_(kChannelCount, options.kilobits_per_second * 1000) {
    if (options.viewer_credential_path.empty()) return;
    ConnectionOptions connection = options.connection;
    connection.credential_path = options.viewer_credential_path;
    subscriber_.emplace(create_client<TrackClient>(connection, viewcast_track_client_options{}));
    set_reliable_subscriptions(*subscriber_, {"*/cues", fmt::format("*{}", kPageTrackSuffix)});
  }

  [[noreturn]] void serve() {
    connection_log_.wait_for_connection(publisher_);
    const Duration deadline = get_space_deadline(*publisher_.get_handle());
    lead_ = options_.lead_ms ? *options_.lead_ms * 1ms : std::min(deadline + kDefaultLeadMargin, audio::kMaxMusicLead);
    space_offset_ = space_clock_.wait_for_offset(publisher_);
    const Duration start_time = read_api_clock();
    state_file_.load_state([&](const nlohmann::json& snapshot) {
      player_.restore_snapshot(snapshot, get_render_time(start_time),
                               std::bind_front(&MusicServer::report_result, this, "before the restart", std::nullopt));
    });
    const StopDeferral stop_deferral;
    write_log_line("the music player listens on {}, and sends {} ms ahead\n{}{}",
                   format_socket_address(socket_.get_local_address()), lead_ / 1ms, player_.describe_state(),
                   player_.describe_pieces());
    for (Duration capture_time = start_time;; capture_time += kBlockDuration) {
      std::this_thread::sleep_for(capture_time - read_api_clock());
      // After a stall of this process the music is where it would have been. Blocks past their deadline are not sent.
      const int64_t expired_count = std::max<int64_t>(0, (read_api_clock() - capture_time - deadline) / kBlockDuration);
      player_.skip_block(get_render_time(capture_time), audio::to_sample_count(expired_count * kBlockDuration));
      capture_time += expired_count * kBlockDuration;
      if (expired_count > 0) next_status_ = {};
      space_offset_ = space_clock_.read_offset(publisher_);
      receive_commands();
      publish_block(capture_time);
      if (is_stop_requested()) {
        store_state(capture_time + kBlockDuration);
        state_file_.wait_for_write();
        end_process_by_stop_signal();
      }
      if (state_file_.is_write_due(capture_time + kBlockDuration, player_.get_revision()))
        store_state(capture_time + kBlockDuration);
      connection_log_.record_state(publisher_);
    }
  }

 private:
  struct Status {
    std::string text;  // Empty in a block without a status.
    bool is_private = false;
  };

  // The space time of the first sample that is rendered for the block of capture_time. See publish_block.
  [[nodiscard]] Duration get_render_time(Duration capture_time) const {
    return capture_time + lead_ + space_offset_ + encoder_.get_lookahead();
  }

  void store_state(Duration next_capture_time) {
    state_file_.store_state(
        next_capture_time, player_.get_revision(),
        [snapshot = player_.make_snapshot(get_render_time(next_capture_time))] { return snapshot; });
  }

  void receive_commands() {
    for (int count = 0; count < kMaxPacketsPerBlock; ++count) {
      const std::optional<osc::Datagram> datagram = socket_.poll_datagram();
      if (!datagram) break;
      receive_datagram(*datagram);
    }
    while (const viewcast_track_message* message = subscriber_ ? subscriber_->poll_message() : nullptr)
      receive_cue(*message);
  }

  void receive_datagram(const osc::Datagram& datagram) try {
    for (const osc::Message& message : osc::split_packet(datagram.bytes, read_api_clock() + space_offset_)) {
      // Answering an answer could loop.
      if (message.get_address() == osc::kErrorAddress || message.get_address() == kAnswerAddress) continue;
      if (!message.get_address().starts_with(kCommandPrefix)) {
        throw InputError(fmt::format("{}: the player's addresses start with {}",
                                     osc::format_untrusted_text(message.get_address()), kCommandPrefix));
      }
      add_command(message, "this machine", datagram.source, datagram.arrival_time);
    }
  } catch (const InputError& error) {
    report_result("this machine", datagram.source, error.what());
  }

  void receive_cue(const viewcast_track_message& cue) {
    if (cue.gap != VIEWCAST_TRACK_GAP_NONE) return report_gap(cue);
    std::vector<osc::Message> messages;
    try {
      messages = osc::split_packet(get_payload(cue), read_api_clock() + space_offset_);
    } catch (const InputError&) {
      return;  // A cue for another program, or one that bridges refuse too.
    }
    const Duration age = read_api_clock() - Duration(cue.capture_time_us);
    const auto public_input_time = is_last_message_private(*subscriber_->get_handle())
                                       ? std::nullopt
                                       : std::optional(Duration(cue.capture_time_us - cue.capture_time_error_us));
    for (const osc::Message& message : messages) {
      if (!message.get_address().starts_with(kCommandPrefix)) continue;
      try {
        if (!message.space_time && age > kMaxCommandAge) {
          throw InputError(fmt::format("{} arrived {:.0f} s late, and was not applied",
                                       osc::format_untrusted_text(message.get_address()), to_seconds(age)));
        }
        add_command(message, cue.track, std::nullopt, public_input_time);
      } catch (const InputError& error) {
        player_.record_error(error.what(), public_input_time);
        report_result(cue.track, std::nullopt, error.what());
      }
    }
  }

  // A bridge's missing cues may all have been for other programs, so only a page's show in the status.
  void report_gap(const viewcast_track_message& gap) {
    const std::string error = describe_gap(gap);
    if (std::string_view(gap.track).ends_with(kPageTrackSuffix)) player_.record_error(error, read_api_clock());
    report_result(gap.track, std::nullopt, error);
  }

  // `sender` gets one answer: at once for a command with a time, and otherwise when the command has applied.
  void add_command(const osc::Message& message, const std::string& origin, std::optional<SocketAddress> sender,
                   std::optional<Duration> public_input_time) {
    const Command command = parse_command(message);
    if (command.action == Action::kStatus) {
      if (sender) send_answer(*sender, kAnswerAddress, player_.describe_state() + player_.describe_pieces());
      return;
    }
    player_.add_request({.command = command,
                         .space_time = message.space_time,
                         .on_result = std::bind_front(&MusicServer::report_result, this, origin,
                                                      message.space_time ? std::nullopt : sender),
                         .public_input_time = public_input_time});
    if (message.space_time) report_result(origin, sender, {});
  }

  void report_result(const std::string& origin, std::optional<SocketAddress> sender, const std::string& error) {
    const std::string text = error.empty() ? player_.describe_state() : error;
    write_log_line("from {}: {}{}", origin, error.empty() ? "" : "error: ", text);
    if (sender) send_answer(*sender, error.empty() ? kAnswerAddress : osc::kErrorAddress, text);
  }

  void send_answer(const SocketAddress& sender, std::string_view address, const std::string& text) {
    const std::string warning = warning_.empty() || address != kAnswerAddress ? "" : "\n" + warning_;
    if (const auto error = socket_.send_datagram(osc::encode_message(address, {text + warning}), sender))
      write_log_line("warning: cannot answer {}: {}", format_socket_address(sender), error.message());
  }

  // The decoded samples trail the encoder's input by its lookahead. So the input is rendered for that much later, and
  // its last samples are the first of the next message, whose status is read before them.
  void publish_block(Duration capture_time) {
    const Duration lookahead = encoder_.get_lookahead();
    const Duration render_time = get_render_time(capture_time);
    std::vector<int16_t> samples =
        player_.render_block(render_time, audio::to_sample_count(kBlockDuration - lookahead));
    const Status status = std::exchange(next_status_, poll_status(capture_time + kBlockDuration));
    std::ranges::copy(player_.render_block(render_time + kBlockDuration - lookahead, audio::to_sample_count(lookahead)),
                      std::back_inserter(samples));
    const ByteVector message =
        audio::encode_music_message({.lead = lead_, .status = status.text, .packet = encoder_.encode_samples(samples)});
    std::string warning;
    if (!publish_or_drop_message(publisher_, message, capture_time.count(), 0, status.is_private)) {
      warning = fmt::format("warning: the music is not sent: {}", viewcast_get_last_error());
    } else if (publisher_.get_connection_error() != nullptr) {
      warning = "warning: the music is not sent, because no gateway answers";
    } else if (is_site_off_air(*publisher_.get_handle())) {
      warning = "warning: this site is off the air, so only its own studio hears the music";
    }
    if (std::exchange(warning_, warning) != warning)
      write_log_line("{}", warning.empty() ? "the music reaches the space again" : warning);
  }

  // Returns the status if it is due. A flood of commands, as from a fader, stays within kStatusBitsPerSecond.
  Status poll_status(Duration capture_time) {
    const bool is_changed = player_.get_revision() != sent_revision_;
    if (capture_time < (is_changed ? status_rate_time_ : std::max(status_rate_time_, status_time_ + kStatusPeriod)))
      return {};
    const InputPrivacy privacy = poll_error_privacy();
    if (privacy == InputPrivacy::kUndecided) return {};
    // On the air, the block must reach the other sites, so its status omits a private error.
    const bool is_private = privacy == InputPrivacy::kPrivate && is_site_off_air(*publisher_.get_handle());
    nlohmann::json status = player_.get_status(status_count_++);
    if (privacy == InputPrivacy::kPrivate && !is_private) status["error"] = "";
    std::string text = status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    sent_revision_ = player_.get_revision();
    player_.record_sent_status();
    status_time_ = capture_time;
    status_rate_time_ = std::max(status_rate_time_, capture_time - kStatusPeriod) +
                        BitRate::from_bps(kStatusBitsPerSecond).get_transfer_time(static_cast<double>(text.size()));
    return {std::move(text), is_private};
  }

  InputPrivacy poll_error_privacy() {
    if (!player_.has_error()) return InputPrivacy::kPublic;
    const std::optional<Duration> input_time = player_.get_error_input_time();
    return input_time ? poll_input_privacy(*publisher_.get_handle(), *input_time) : InputPrivacy::kPrivate;
  }

  ServeOptions options_;
  MusicPlayer player_;
  osc::StateFile state_file_;
  osc::Socket socket_;
  TrackClient publisher_;
  std::optional<TrackClient> subscriber_;
  ConnectionLog connection_log_;
  audio::AudioEncoder encoder_;
  osc::SpaceClockOffset space_clock_;
  Duration space_offset_{};
  Duration lead_{};
  Status next_status_;
  size_t status_count_ = 0;
  uint64_t sent_revision_ = 0;
  Duration status_time_ = kDistantPast.time_since_epoch();       // Of the last status.
  Duration status_rate_time_ = kDistantPast.time_since_epoch();  // From which the rate allows another.
  std::string warning_;                                          // Why the last block did not reach the space.
};

}  // namespace

void serve_music(const ServeOptions& options) {
  MusicServer(options).serve();
}

}  // namespace viewcast::music
