// Sends a cue, and reports what the recorders answer.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "core/base/error.h"
#include "platform/runtime/process_clock.h"
#include "sdk/client/track_inspection.h"
#include "tools/stream_io/track_calls.h"
#include "tools/takes/space_verdict.h"
#include "tools/takes/take_clients.h"

namespace viewcast::takes {
namespace {

constexpr Duration kPollInterval = 20ms;
// Each outlasts a failover.
constexpr Duration kConnectionTimeout = 5s;
constexpr Duration kAnswerTimeout = 15s;
// For a recorder that keeps reporting that it waits for its first or last frames, or for its disk.
constexpr Duration kBusyTimeout = 80s;
// From the start of a subscription until a distant recorder's next status has arrived.
constexpr Duration kStatusTimeout = kRecorderStatusInterval + 2s;
// A publisher learns the time of an `air on` late by the report's delay. So a command counts as given up to this long
// after its start, and `viewcast air on && viewcast take start` reaches every studio.
constexpr Duration kConcurrencyWindow = 100ms;

void wait_for_gateway(const TrackClient& client, const ConnectionOptions& connection) {
  const TimePoint timeout_time = read_process_clock() + kConnectionTimeout;
  while (const char* error = client.get_connection_error()) {
    if (read_process_clock() > timeout_time)
      throw std::runtime_error(fmt::format("{}: {}", fmt::join(connection.gateway_addresses, ", "), error));
    std::this_thread::sleep_for(kPollInterval);
  }
}

// Whether the site has been off the air since start_time, at which the command began to wait for its gateway.
bool is_command_private(TrackClient& publisher, Duration start_time) {
  const Duration input_time = std::min(read_api_clock(), start_time + kConcurrencyWindow);
  const TimePoint timeout_time = read_process_clock() + kConnectionTimeout;
  while (true) {
    const InputPrivacy privacy = poll_input_privacy(*publisher.get_handle(), input_time);
    if (privacy != InputPrivacy::kUndecided) return privacy == InputPrivacy::kPrivate;
    if (read_process_clock() > timeout_time)
      throw std::runtime_error("the command was not sent, because no gateway has reported the air state");
    std::this_thread::sleep_for(1ms);
  }
}

class RecorderMonitor {
 public:
  // Whether a recorder's message is the answer that the command waits for.
  using AnswerFilter = std::function<bool(const TakeMessage&, const SiteAnswer&)>;

  explicit RecorderMonitor(const ConnectionOptions& viewer)
      : client_(create_subscriber(viewer, std::array{kStatusTrackName})) {
    wait_for_gateway(client_, viewer);
  }

  // A cue that precedes the subscriptions to its track needs a repair, and reaches a distant recorder too late for the
  // first frames. The nearest recorder's status passes the cue on at once.
  void wait_for_recorder_subscription() {
    const TimePoint start_time = read_process_clock();
    while (!client_.list_tracks() && read_process_clock() < start_time + kConnectionTimeout)
      std::this_thread::sleep_for(kPollInterval);
    if (const auto tracks = client_.list_tracks())
      std::this_thread::sleep_for(start_time + compute_subscription_delay(*tracks) - read_process_clock());
  }

  // Prints a line for each site. Returns SpaceVerdict::is_confirmed.
  bool report_answers(TakeCommand command, const AnswerFilter& is_answer, Duration timeout) {
    const TimePoint start_time = read_process_clock();
    const auto is_settled = [&](const auto& entry) {
      const auto& [name, answer] = entry;
      const TimePoint now = read_process_clock();
      if (answer.has_answered || answer.is_off_air || !listed_site_names_.contains(name)) return true;
      const bool is_busy = answer.is_busy() && now < status_times_.at(name) + kStatusTimeout;
      return now >= start_time + (is_busy ? kBusyTimeout : timeout);
    };
    while (poll_recorders(is_answer) ? !std::ranges::all_of(answers_, is_settled)
                                     : read_process_clock() < start_time + timeout)
      client_.wait_for(kPollInterval);
    for (const AbsentSite& site : list_absent_sites(*client_.get_handle())) {
      if (answers_.contains(site.site_name)) answers_.at(site.site_name).has_stopped = site.has_stopped;
    }
    const SpaceVerdict verdict = make_space_verdict(command, answers_);
    for (const std::string& line : verdict.lines) fmt::print("{}\n", line);
    return verdict.is_confirmed;
  }

 private:
  // Returns whether the gateway has listed the tracks.
  bool poll_recorders(const AnswerFilter& is_answer) {
    const auto get_site_name = [](std::string_view track) { return std::string(track.substr(0, track.find('/'))); };
    while (const viewcast_track_message* track_message = client_.poll_message()) {
      const TakeMessage message = parse_take_message(*track_message);
      if (!filter_.accept_status(*track_message, message)) continue;
      const std::string site_name = get_site_name(track_message->track);
      status_times_[site_name] = read_process_clock();
      SiteAnswer& answer = answers_[site_name];
      answer.status = message.status;
      answer.take_name = message.cue ? message.cue->take_name : std::nullopt;
      answer.has_answered = is_answer(message, answer);
      if (!answer.has_answered) continue;
      for (const std::string& name : message.status->site_names) answers_.try_emplace(name);
    }
    const auto tracks = client_.list_tracks();
    if (!tracks) return false;
    for (const viewcast_track_info& track : *tracks) {
      if (!is_status_track(track.track)) continue;
      // A track that is lossy or short of bandwidth may still deliver.
      answers_[get_site_name(track.track)].is_off_air = track.state == VIEWCAST_TRACK_OFF_AIR;
      listed_site_names_.insert(get_site_name(track.track));
    }
    return !answers_.empty();
  }

  TrackClient client_;
  StatusFilter filter_;
  std::map<std::string, SiteAnswer> answers_;
  std::map<std::string, TimePoint> status_times_;  // When each site's newest status arrived.
  std::set<std::string> listed_site_names_;        // Whose recorder the gateway has listed.
};

}  // namespace

bool send_take_cue(const TakeConnection& connection, const std::optional<std::string>& take_name) {
  const Duration start_time = read_api_clock();
  check_track_credential(connection.track_credential_path, kCueTrackNames[0]);
  TrackClient publisher = create_publisher(connection);
  RecorderMonitor monitor(connection.viewer);
  wait_for_gateway(publisher, connection.viewer);
  const bool is_private = is_command_private(publisher, start_time);
  if (take_name) monitor.wait_for_recorder_subscription();
  const std::string cue = format_take_cue(take_name);
  const TimePoint cue_time = read_process_clock();
  if (!publish_or_drop_message(publisher, ByteVector(cue.begin(), cue.end()), publisher.get_time_us(), 0, is_private))
    throw std::runtime_error(viewcast_get_last_error());
  const bool is_confirmed = monitor.report_answers(
      take_name ? TakeCommand::kStart : TakeCommand::kStop,
      [&](const TakeMessage& message, const SiteAnswer& answer) {
        return message.cue && answer.confirms_cue(take_name);
      },
      kAnswerTimeout);
  // A recorder that cannot answer still needs this publisher until its site has subscribed to the new track.
  if (!is_confirmed) std::this_thread::sleep_for(cue_time + kStatusTimeout - read_process_clock());
  return is_confirmed;
}

bool print_take_status(const ConnectionOptions& viewer) {
  return RecorderMonitor(viewer).report_answers(
      TakeCommand::kStatus, [](const TakeMessage& /*message*/, const SiteAnswer& /*answer*/) { return true; },
      kStatusTimeout);
}

}  // namespace viewcast::takes
