#include "tools/osc_bridge/osc_bridge.h"

#include <poll.h>
#include <strings.h>
#include <sys/signalfd.h>

#include <vector>

#include "platform/files/signal_block.h"
#include "platform/runtime/address_text.h"
#include "sdk/client/track_inspection.h"
#include "tools/audio/music_message.h"
#include "tools/osc/osc_socket.h"
#include "tools/osc/space_time.h"
#include "tools/osc/state_file.h"
#include "tools/osc_bridge/cue_destination.h"
#include "tools/osc_bridge/cue_input.h"
#include "tools/osc_bridge/cue_output.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"
#include "tools/takes/take_clients.h"

namespace viewcast::osc {
namespace {

constexpr const char* kTrackName = "cues";
// The gateways get the last cues within this time, also during a takeover.
constexpr Duration kExitDelay = 1s;
// Bounds the delay of a cue that is due during a flood.
constexpr int kMaxPacketsPerTurn = 100;
// The library refuses a capture time that is an hour old.
constexpr Duration kMaxCueAge = 50min;

FileDescriptor open_signal_descriptor() {
  block_signals({SIGTERM, SIGINT});
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT}) sigaddset(&signals, signal_number);
  return FileDescriptor(check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

// Several bridges may have one viewer credential, and differ in their destinations.
std::string get_state_path(const BridgeOptions& options) {
  if (options.destinations.empty()) return options.connection.credential_path + ".cues";
  return fmt::format("{}.cues-{}", options.viewer_credential_path, options.destinations[0]);
}

class Bridge {
 public:
  explicit Bridge(const BridgeOptions& options)
      : options_(options), input_(options.delay_ms * 1ms), output_(std::bind_front(&Bridge::send_message, this)) {
    if (!options.connection.credential_path.empty()) open_input();
    for (const std::string& text : options.destinations) {
      const SocketAddress address = resolve_osc_address(text);
      if (socket_ && socket_->is_reached_by(address))
        throw InputError(
            fmt::format("--send-to {} is the bridge's own address, or includes it; give --listen another port", text));
      destinations_.emplace_back(address);
    }
    if (!options.viewer_credential_path.empty()) open_output();
    state_file_.load_state([this](const nlohmann::json& root) { restore_timed_cues(parse_timed_cues(root)); });
  }

  void run() {
    for (Duration end_time = Duration::max(); read_api_clock() < end_time;) {
      wait_for_events(std::min(run_turn(), end_time));
      signalfd_siginfo signal{};
      if (read(signal_descriptor_.get(), &signal, sizeof(signal)) > 0)
        end_time = std::min(end_time, read_api_clock() + kExitDelay);
    }
    const size_t timed_count = get_revision() > 0 ? store_timed_cues() : 0;
    size_t count = input_.count_queued_cues() + (state_file_.wait_for_write() ? 0 : timed_count);
    for (const CueDestination& destination : destinations_) count += destination.count_queued_messages();
    if (count > 0) throw std::runtime_error(fmt::format("{} waiting cues were dropped at the exit", count));
    if (const uint64_t undelivered_count =
            publisher_ ? count_undelivered_messages(*publisher_->client.get_handle()) : 0)
      throw std::runtime_error(fmt::format("{} cues had reached no gateway at the exit", undelivered_count));
    if (timed_count > 0) {
      throw std::runtime_error(fmt::format(
          "{} waiting cues are stored, and are dropped unless the bridge restarts before their time", timed_count));
    }
  }

 private:
  struct Client {
    TrackClient client;
    ConnectionLog log;
  };

  void open_input() {
    own_track_ = fmt::format("{}/{}", takes::check_track_credential(options_.connection.credential_path, kTrackName),
                             kTrackName);
    socket_.emplace(resolve_osc_address(options_.listen_address));
    const viewcast_track_client_options track{
        .format = "osc",
        .bits_per_second = static_cast<uint32_t>(options_.kilobits_per_second * 1000),
        .messages_per_second = static_cast<uint32_t>(options_.messages_per_second)};
    publisher_.emplace(
        Client{create_client<TrackClient>(options_.connection, track), ConnectionLog(options_.connection)});
    write_log_line("the OSC bridge listens on {}, and publishes {}",
                   format_socket_address(socket_->get_local_address()), own_track_);
  }

  void open_output() {
    const ConnectionOptions connection{options_.connection.gateway_addresses, options_.viewer_credential_path};
    subscriber_.emplace(
        Client{create_client<TrackClient>(connection, viewcast_track_client_options{}), ConnectionLog(connection)});
    set_subscriptions(subscriber_->client, {"*/music"});
    set_reliable_subscriptions(subscriber_->client, {fmt::format("*/{}", kTrackName)});
    write_log_line("the OSC bridge sends the cues of the space to {}", fmt::join(options_.destinations, ", "));
  }

  [[nodiscard]] const TrackClient& get_clock_client() const {
    return (subscriber_ ? subscriber_ : publisher_).value().client;
  }

  [[nodiscard]] uint64_t get_revision() const { return input_.get_revision() + output_.get_revision(); }

  // Returns their number.
  size_t store_timed_cues() {
    TimedCues cues{.messages = output_.list_scheduled_cues(), .takes = input_.get_scheduled_takes()};
    const size_t count = cues.count_cues();
    state_file_.store_state(read_api_clock(), get_revision(), std::bind_front(format_timed_cues, std::move(cues)));
    return count;
  }

  void restore_timed_cues(TimedCues cues) {
    if (cues.count_cues() == 0) return;
    const Duration start_time = read_api_clock();
    space_offset_ = space_clock_.wait_for_offset(get_clock_client());
    if (const size_t count = cues.remove_due_cues(start_time + space_offset_); count > 0)
      report_error(fmt::format("{} timed cues were due while the bridge was down, and are dropped", count));
    if (!publisher_) cues.takes.clear();
    output_.add_scheduled_messages(std::move(cues.messages));
    input_.add_scheduled_takes(std::move(cues.takes));
    write_log_line("{} timed cues are restored", store_timed_cues());
  }

  // Returns the time of the next turn.
  Duration run_turn() {
    space_offset_ = space_clock_.read_offset(get_clock_client());
    Duration next_time = read_api_clock() + kStatusInterval;
    for (CueDestination& destination : destinations_) destination.send_queued_messages();
    if (publisher_ && socket_) {
      receive_packets(*socket_);
      next_time = std::min(next_time, publish_cues(publisher_->client, socket_->get_drain_time()));
      publisher_->log.record_state(publisher_->client);
      const bool is_off_air = is_site_off_air(*publisher_->client.get_handle());
      if (std::exchange(is_off_air_, is_off_air) != is_off_air)
        is_off_air ? report_error("this site is off the air, so its cues reach no other site")
                   : write_log_line("this site is on the air");
    }
    if (subscriber_) {
      receive_cues(subscriber_->client);
      const Duration due_time = output_.send_due_messages(read_api_clock() + space_offset_);
      next_time = std::min(next_time + space_offset_, due_time) - space_offset_;
      subscriber_->log.record_state(subscriber_->client);
    }
    if (state_file_.is_write_due(read_api_clock(), get_revision())) store_timed_cues();
    return next_time;
  }

  void wait_for_events(Duration end_time) {
    std::vector<pollfd> descriptors{{signal_descriptor_.get(), POLLIN},
                                    {socket_ ? socket_->get_descriptor() : -1, POLLIN},
                                    {subscriber_ ? subscriber_->client.get_file_descriptor() : -1, POLLIN}};
    for (const CueDestination& destination : destinations_)
      descriptors.push_back({destination.get_blocked_descriptor(), POLLOUT});
    const Duration duration = std::max(0us, end_time - read_api_clock());
    const timespec timeout{.tv_sec = duration / 1s, .tv_nsec = (duration % 1s) / 1ns};
    check_system_call(TEMP_FAILURE_RETRY(ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr)), "ppoll");
  }

  void receive_packets(Socket& socket) {
    for (int count = 0; count < kMaxPacketsPerTurn; ++count) {
      const std::optional<Datagram> datagram = socket.poll_datagram();
      if (!datagram) return;
      try {
        input_.add_packet(datagram->arrival_time, space_offset_, datagram->bytes);
      } catch (const InputError& error) {
        report_error(fmt::format("from {}: {}", format_socket_address(datagram->source), error.what()));
      }
    }
  }

  Duration publish_cues(TrackClient& client, Duration drain_time) {
    const auto publish_cue = [&](ByteSpan payload, Duration capture_time, bool is_private) {
      return publish_or_drop_message(client, payload, capture_time.count(), 0, is_private);
    };
    const auto poll_privacy = [&](Duration time) { return poll_input_privacy(*client.get_handle(), time); };
    return input_.publish_cues(drain_time, space_offset_, {publish_cue, poll_privacy, read_api_clock() - kMaxCueAge});
  }

  void receive_cues(TrackClient& client) {
    while (const viewcast_track_message* message = client.poll_message()) {
      const Duration now = read_api_clock() + space_offset_;
      try {
        if (std::string_view(message->format) == audio::kMusicFormat) {
          output_.add_music_message(now, Duration(message->capture_time_us) + space_offset_, get_payload(*message));
        } else if (strcasecmp(std::strchr(message->track, '/') + 1, kTrackName) == 0 &&
                   (options_.echoes_own_cues || strcasecmp(message->track, own_track_.c_str()) != 0)) {
          output_.add_cue(now, *message);
        }
      } catch (const InputError& error) {
        report_error(fmt::format("from {}: {}", message->track, error.what()));
      }
    }
  }

  void report_error(const std::string& text) {
    write_log_line("error: {}", text);
    send_message(encode_message(kErrorAddress, {text}));
  }

  void send_message(ByteSpan message) {
    for (CueDestination& destination : destinations_) destination.send_message(message);
  }

  BridgeOptions options_;
  FileDescriptor signal_descriptor_ = open_signal_descriptor();
  CueInput input_;
  CueOutput output_;
  StateFile state_file_{get_state_path(options_)};
  std::string own_track_;
  std::optional<Socket> socket_;
  std::vector<CueDestination> destinations_;
  std::optional<Client> publisher_;
  std::optional<Client> subscriber_;
  SpaceClockOffset space_clock_;
  Duration space_offset_{};
  bool is_off_air_ = false;
};

}  // namespace

void run_bridge(const BridgeOptions& options) {
  if (options.connection.credential_path.empty() && options.viewer_credential_path.empty())
    throw InputError(
        "give --credential to publish cues, or --viewer-credential and --send-to to receive them, or all three");
  Bridge(options).run();
}

}  // namespace viewcast::osc
