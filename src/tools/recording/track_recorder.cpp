#include "tools/recording/track_recorder.h"

#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::recording {

TrackRecorder::TrackRecorder(const ConnectionOptions& connection, const std::vector<std::string>& patterns,
                             TimePoint start_time)
    : completeness_(patterns, start_time) {
  if (patterns.empty()) return;
  set_subscriptions(client_.emplace(create_client<TrackClient>(connection, viewcast_track_client_options{})), patterns);
}

void TrackRecorder::write_messages(RecordingWriter& writer, int64_t unix_offset_us) {
  if (!client_) return;
  const auto get_time = [this] { return TimePoint(Duration(client_->get_time_us())); };
  while (const viewcast_track_message* message = client_->poll_message()) {
    const uint64_t time_ns = static_cast<uint64_t>(message->capture_time_us + unix_offset_us) * 1000;
    writer.write_frame({.stream_name = message->track,
                        .instant_time_ns = time_ns,
                        .capture_time_ns = time_ns,
                        .epoch = message->epoch,
                        .sequence = message->sequence,
                        .payload = {static_cast<const uint8_t*>(message->payload), message->payload_size},
                        .track = TrackDeclaration{.format = message->format,
                                                  .bits_per_second = message->bits_per_second,
                                                  .messages_per_second = message->messages_per_second}});
    completeness_.record_message(get_time(), *message);
  }
  if (client_->get_connection_error() != nullptr) return;
  completeness_.record_unreachable_sites(get_time(),
                                         client_->list_unreachable_sites().value_or(std::vector<std::string>()));
  for (const viewcast_track_info& track : client_->list_tracks().value_or(std::vector<viewcast_track_info>())) {
    completeness_.record_listing(get_time(), track);
    if (track.state == VIEWCAST_TRACK_AVAILABLE) completeness_.record_availability(get_time(), track.track);
    completeness_.record_idle_report(get_time(), track);
  }
}

}  // namespace viewcast::recording
