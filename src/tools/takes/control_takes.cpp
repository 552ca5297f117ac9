// Sends a cue, and reports what the recorders answer.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <thread>

#include "core/base/error.h"
#include "platform/runtime/process_clock.h"
#include "tools/takes/take_clients.h"

namespace viewcast::takes {
namespace {

constexpr Duration kPollInterval = 20ms;
// Each outlasts a failover. The second also covers a recorder's wait for its last frames.
constexpr Duration kConnectionTimeout = 5s;
constexpr Duration kAnswerTimeout = 15s;
// From the start of a subscription until a distant recorder's next status has arrived.
constexpr Duration kStatusTimeout = kRecorderStatusInterval + 2s;

void wait_for_gateway(const TrackClient& client, const ConnectionOptions& connection) {
  const TimePoint timeout_time = read_process_clock() + kConnectionTimeout;
  while (const char* error = client.get_connection_error()) {
    if (read_process_clock() > timeout_time)
      throw std::runtime_error(fmt::format("{}: {}", fmt::join(connection.gateway_addresses, ", "), error));
    std::this_thread::sleep_for(kPollInterval);
  }
}

class RecorderMonitor {
 public:
  // Whether a recorder's message is the answer that the command waits for.
  using AnswerFilter = std::function<bool(const TakeMessage&)>;

  explicit RecorderMonitor(const ConnectionOptions& viewer)
      : client_(create_subscriber(viewer, std::array{kStatusTrackName})) {
    wait_for_gateway(client_, viewer);
  }

  // Prints a line for each site. Returns whether each has answered without a problem.
  bool report_answers(const AnswerFilter& is_answer, Duration timeout) {
    const TimePoint timeout_time = read_process_clock() + timeout;
    const auto is_settled = [](const Site& site) {
      return site.has_answered || site.track_state != VIEWCAST_TRACK_AVAILABLE;
    };
    while (!(poll_recorders(is_answer) && std::ranges::all_of(std::views::values(sites_), is_settled)) &&
           read_process_clock() < timeout_time)
      client_.wait_for(kPollInterval);
    for (const auto& [name, site] : sites_) fmt::print("{}: {}\n", name, describe_site(site));
    if (sites_.empty()) fmt::print("no site runs a recorder\n");
    return !sites_.empty() && std::ranges::all_of(std::views::values(sites_), [](const Site& site) {
      return site.has_answered && site.status.value().problem.empty();
    });
  }

 private:
  struct Site {
    std::optional<viewcast_track_state> track_state;  // Empty while the gateway lists no recorder of the site.
    std::optional<PartStatus> status;
    bool has_answered = false;
  };

  static std::string describe_site(const Site& site) {
    if (site.has_answered) return describe_status(site.status.value());
    if (site.track_state == VIEWCAST_TRACK_OFF_AIR) return "off the air, so its recorder cannot answer";
    if (!site.status) return "no recorder answers";
    return fmt::format("has not confirmed the cue, which does not leave a site that is off the air; it is {}",
                       describe_status(*site.status));
  }

  // Returns whether the gateway has listed the tracks.
  bool poll_recorders(const AnswerFilter& is_answer) {
    const auto get_site_name = [](std::string_view track) { return std::string(track.substr(0, track.find('/'))); };
    while (const viewcast_track_message* track_message = client_.poll_message()) {
      const TakeMessage message = parse_take_message(*track_message);
      if (!message.status) continue;
      Site& site = sites_[get_site_name(track_message->track)];
      site.status = message.status;
      site.has_answered = is_answer(message);
      if (!site.has_answered) continue;
      for (const std::string& name : message.status->site_names) sites_.try_emplace(name);
    }
    const auto tracks = client_.list_tracks();
    for (const viewcast_track_info& track : tracks.value_or(std::vector<viewcast_track_info>())) {
      if (!std::string_view(track.track).ends_with(fmt::format("/{}", kStatusTrackName))) continue;
      // A track that is lossy or short of bandwidth may still deliver.
      sites_[get_site_name(track.track)].track_state =
          track.state == VIEWCAST_TRACK_OFF_AIR ? VIEWCAST_TRACK_OFF_AIR : VIEWCAST_TRACK_AVAILABLE;
    }
    return tracks.has_value() && !sites_.empty();
  }

  TrackClient client_;
  std::map<std::string, Site> sites_;
};

}  // namespace

bool send_take_cue(const TakeConnection& connection, const std::optional<std::string>& take_name) {
  check_track_credential(connection.track_credential_path, kCueTrackNames[0]);
  TrackClient publisher = create_publisher(connection);
  RecorderMonitor monitor(connection.viewer);
  wait_for_gateway(publisher, connection.viewer);
  const std::string cue = format_take_cue(take_name);
  const TimePoint cue_time = read_process_clock();
  publisher.publish_message(cue.data(), cue.size(), publisher.get_time_us());
  const bool is_confirmed = monitor.report_answers(
      [&](const TakeMessage& message) {
        const PartPhase phase = message.status.value().phase;
        if (!message.cue || message.cue->take_name != take_name || phase == PartPhase::kJoining) return false;
        if (take_name) return message.status->take_name == *take_name;
        return phase != PartPhase::kRecording && phase != PartPhase::kFinishing;
      },
      kAnswerTimeout);
  // A recorder that cannot answer still needs this publisher until its site has subscribed to the new track.
  if (!is_confirmed) std::this_thread::sleep_for(cue_time + kStatusTimeout - read_process_clock());
  return is_confirmed;
}

bool print_take_status(const ConnectionOptions& viewer) {
  return RecorderMonitor(viewer).report_answers([](const TakeMessage& /*message*/) { return true; }, kStatusTimeout);
}

}  // namespace viewcast::takes
