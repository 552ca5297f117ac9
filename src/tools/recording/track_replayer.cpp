#include "tools/recording/track_replayer.h"

#include <strings.h>

#include <cmath>
#include <ranges>

#include "core/wire/data_messages.h"
#include "platform/security/credential.h"
#include "sdk/client/track_inspection.h"
#include "tools/osc/osc_packet.h"
#include "tools/osc/space_time.h"
#include "tools/recording/acknowledgement_wait.h"
#include "tools/recording/replay_selection.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::recording {
namespace {

// A recorded burst may exceed the track's rate briefly. A message that is rejected this often ends the replay.
constexpr int kMaxRejectionCount = 50;
constexpr Duration kRetryInterval = 20ms;

std::string find_track_name(const ReplayOptions& options, const std::string& name, const RecordingSummary& summary) {
  std::vector<std::string> names;
  for (const std::string& recorded_name : std::views::keys(summary.tracks)) {
    if (strcasecmp(recorded_name.c_str(), name.c_str()) == 0) return recorded_name;
    names.push_back(recorded_name);
  }
  throw InputError(
      fmt::format("{}: has no track \"{}\"; it has [{}]", options.file.string(), name, fmt::join(names, ", ")));
}

viewcast_track_client_options make_options(const TrackDeclaration& track) {
  return {.format = track.format.c_str(),
          .bits_per_second = track.bits_per_second,
          .messages_per_second = track.messages_per_second};
}

}  // namespace

TrackDeclaration make_replay_declaration(const TrackSummary& track) {
  const auto round_rate = [](double rate, uint32_t max_rate) {
    return static_cast<uint32_t>(std::min<double>(std::ceil(rate), max_rate));
  };
  return {.format = track.declaration.format,
          .bits_per_second = round_rate(track.bit_rate.rate, kMaxDataBitsPerSecond),
          .messages_per_second = round_rate(track.message_rate.rate, kMaxDataMessagesPerSecond)};
}

TrackReplayer::TrackReplayer(const ReplayOptions& options, const ReplayCamera& track, const RecordingSummary& summary)
    : name_(find_track_name(options, track.stream_name, summary)),
      connection_(make_connection(options, track.credential_path)),
      declaration_(make_replay_declaration(summary.tracks.at(name_))),
      is_message_omitted_(options.is_message_omitted),
      published_name_(Credential::load_file(track.credential_path).get_identity().viewer_name),
      client_(create_client<TrackClient>(connection_, make_options(declaration_))),
      connection_log_(connection_) {}

void TrackReplayer::set_format(const std::string& format) {
  if (std::exchange(declaration_.format, format) == format) return;
  wait_for_acknowledgements([this] { return viewcast::count_unacknowledged_messages(*client_.get_handle()); });
  earlier_unacknowledged_count_ = count_unacknowledged_messages();
  client_ = create_client<TrackClient>(connection_, make_options(declaration_));
  wait_for_connection();
  std::this_thread::sleep_for(kTrackJoinTime);
}

void TrackReplayer::publish_messages(RecordingReader& reader, ReplayTimeline& timeline,
                                     const std::atomic<bool>& is_stopped) {
  uint64_t recorded_time_ns = 0;
  osc::SpaceClockOffset space_clock;
  for (auto message = reader.read_frame(); message && !is_stopped; message = reader.read_frame()) {
    if (!message->track || message->stream_name != name_) continue;
    if (is_message_omitted_ && is_message_omitted_(published_name_, message->payload)) continue;
    set_format(message->track->format);
    recorded_time_ns = std::max(recorded_time_ns, message->instant_time_ns);
    for (int rejection_count = 0; !is_stopped;) {
      const int64_t now_us = get_time_us();
      last_time_us_ = std::max(last_time_us_, timeline.schedule_time_us(recorded_time_ns, now_us));
      if (now_us < last_time_us_) {
        std::this_thread::sleep_for(std::min(Duration(last_time_us_ - now_us), kStatusInterval));
        continue;
      }
      ByteVector payload(message->payload.begin(), message->payload.end());
      if (declaration_.format == "osc") {
        // A message that follows a later one in the file is sent with that one, and keeps the times of its cues.
        const uint64_t send_time_ns = message->capture_time_ns + (recorded_time_ns - message->instant_time_ns);
        payload = osc::shift_time_tags(payload, Duration(send_time_ns / 1000),
                                       Duration(last_time_us_) + space_clock.read_offset(client_));
      }
      if (publish_or_drop_message(client_, payload, last_time_us_)) break;
      if (++rejection_count == kMaxRejectionCount) throw std::runtime_error(viewcast_get_last_error());
      std::this_thread::sleep_for(kRetryInterval);
    }
    connection_log_.record_state(client_);
  }
}

uint64_t TrackReplayer::count_unacknowledged_messages() {
  return earlier_unacknowledged_count_ + viewcast::count_unacknowledged_messages(*client_.get_handle());
}

}  // namespace viewcast::recording
