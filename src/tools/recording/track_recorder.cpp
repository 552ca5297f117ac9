#include "tools/recording/track_recorder.h"

#include <algorithm>

#include "core/base/error.h"
#include "platform/runtime/process_clock.h"
#include "platform/security/credential.h"
#include "sdk/client/track_inspection.h"
#include "tools/recording/presentation_time.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::recording {
namespace {

bool matches_any_pattern(std::span<const std::string> patterns, const std::string& track_name) {
  return std::ranges::any_of(patterns,
                             [&](const std::string& pattern) { return matches_pattern(pattern, track_name); });
}

}  // namespace

TrackRecorder::TrackRecorder(const RecordOptions& options, TimePoint start_time)
    : excluded_patterns_(options.excluded_tracks),
      presented_tracks_(options.presented_tracks),
      start_time_(std::min(start_time, TimePoint(read_api_clock()))),
      completeness_(options.tracks, options.site_names, TimePoint(read_api_clock())) {
  if (options.tracks.empty()) return;
  client_.emplace(create_client<TrackClient>(options.connection, viewcast_track_client_options{}));
  own_site_ = Credential::load_file(options.connection.credential_path).get_identity().get_site_id();
  // A pattern keeps the backlog of the call that has added it.
  std::vector<std::string> patterns;
  const auto add_patterns = [&](const std::vector<std::string>& new_patterns, Duration lead) {
    patterns.insert(patterns.end(), new_patterns.begin(), new_patterns.end());
    const TimePoint now(read_api_clock());
    const Duration backlog = now - std::min(start_time, now) + lead;
    if (set_backdated_subscriptions(*client_->get_handle(), detail::get_c_strings(patterns), backlog) != VIEWCAST_OK)
      throw InputError(viewcast_get_last_error());
  };
  add_patterns(presented_tracks_, kMaxPresentationLead);
  add_patterns(options.tracks, 0us);
  pending_cues_ = options.pending_cues;
  for (const auto& [space_time, cue] : pending_cues_)
    pending_message_ids_.emplace(cue.track_name, cue.epoch, cue.sequence);
}

void TrackRecorder::write_pending_cues(RecordingSink& sink, Duration unix_offset) {
  const Duration space_offset(space_offset_us_.value_or(unix_offset.count()));
  const TimePoint end_time = std::min(TimePoint(read_api_clock()), stop_time_);
  for (auto entry = pending_cues_.begin(); entry != pending_cues_.end(); entry = pending_cues_.erase(entry)) {
    const auto& [space_time, cue] = *entry;
    const TimePoint due_time(space_time - space_offset);
    if (due_time < start_time_) continue;
    const TimePoint time = std::max(due_time - kMaxPresentationLead, start_time_);
    if (time > end_time) return;
    sink.write_frame({.stream_name = cue.track_name,
                      .instant_time_ns = static_cast<uint64_t>((time.time_since_epoch() + unix_offset) / 1ns),
                      .capture_time_ns = static_cast<uint64_t>((time.time_since_epoch() + space_offset) / 1ns),
                      .epoch = cue.epoch,
                      .sequence = cue.sequence,
                      .payload = cue.bundle,
                      .track = cue.track},
                     cue.is_private);
  }
}

bool TrackRecorder::is_presented_before_start(const viewcast_track_message& message, Duration unix_offset) const {
  if (message.gap != VIEWCAST_TRACK_GAP_NONE || !matches_any_pattern(presented_tracks_, message.track)) return false;
  const Duration capture_time = Duration(message.capture_time_us) + unix_offset;
  return TimePoint(read_presentation_time(message.format, get_payload(message), capture_time) - unix_offset) <
         start_time_;
}

bool TrackRecorder::is_excluded(const std::string& track_name) const {
  return matches_any_pattern(excluded_patterns_, track_name);
}

void TrackRecorder::stop_recording() {
  stop_time_ = TimePoint(read_api_clock());
  completeness_.stop_recording(stop_time_, own_site_);
}

void TrackRecorder::write_messages(RecordingSink& sink, int64_t unix_offset_us,
                                   std::span<const std::string> site_names) {
  if (!client_) return;
  if (const std::optional<SpaceClock> clock = client_->get_space_clock()) space_offset_us_ = clock->offset_us;
  write_pending_cues(sink, Duration(unix_offset_us));
  while (const viewcast_track_message* message = client_->poll_message()) {
    if (is_excluded(message->track)) continue;
    const bool is_pending_cue = message->gap == VIEWCAST_TRACK_GAP_NONE &&
                                pending_message_ids_.contains({message->track, message->epoch, message->sequence});
    if (is_pending_cue || is_presented_before_start(*message, Duration(unix_offset_us))) {
      completeness_.skip_message(message->track);
      continue;
    }
    if (!completeness_.record_message(*message)) continue;
    const uint64_t time_ns = static_cast<uint64_t>(message->capture_time_us + unix_offset_us) * 1000;
    // The time tags of cues are on the clock of the space, from which that of the file may differ by any amount.
    const int64_t offset_us =
        message->format == kOscFormat ? space_offset_us_.value_or(unix_offset_us) : unix_offset_us;
    sink.write_frame({.stream_name = message->track,
                      .instant_time_ns = time_ns,
                      .capture_time_ns = static_cast<uint64_t>(message->capture_time_us + offset_us) * 1000,
                      .epoch = message->epoch,
                      .sequence = message->sequence,
                      .payload = {static_cast<const uint8_t*>(message->payload), message->payload_size},
                      .track = TrackDeclaration{.format = message->format,
                                                .bits_per_second = message->bits_per_second,
                                                .messages_per_second = message->messages_per_second}},
                     is_last_message_private(*client_->get_handle()));
  }
  const std::vector<viewcast_track_info> tracks = client_->list_tracks().value_or(std::vector<viewcast_track_info>());
  const TimePoint now(read_api_clock());
  for (const viewcast_track_info& track : tracks) {
    const bool is_closed = is_listed_track_closed(*client_->get_handle(), track.track);
    if (!is_excluded(track.track)) completeness_.record_listing(track, is_closed ? now : kNever);
  }
  const auto unreachable_names = client_->list_unreachable_sites();
  if (!unreachable_names || client_->get_connection_error() != nullptr) return completeness_.record_sites(now, {}, {});
  completeness_.record_sites(now, site_names, *unreachable_names, list_silent_sites(*client_->get_handle()));
}

}  // namespace viewcast::recording
