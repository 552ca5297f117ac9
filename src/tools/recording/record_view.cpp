// Writes each instant that a viewer receives, with a chunk at least once a second.
#include <algorithm>
#include <map>

#include "platform/log/log.h"
#include "sdk/client/viewer_inspection.h"
#include "tools/recording/completeness_monitor.h"
#include "tools/recording/output_file.h"
#include "tools/recording/recorded_layout.h"
#include "tools/recording/recording_commands.h"
#include "tools/recording/recording_writer.h"
#include "tools/recording/track_recorder.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/view_log.h"

namespace viewcast::recording {
namespace {

constexpr Duration kChunkInterval = 1s;
constexpr Duration kPollTimeout = 50ms;
constexpr Duration kLayoutPollInterval = 100ms;

void request_view(Viewer& viewer, const RecordOptions& options) {
  try {
    options.viewpoint ? viewer.set_pose(*options.viewpoint) : viewer.set_ranking(options.ranking);
  } catch (const Error& error) {
    throw InputError(error.what());
  }
}

// Events spell a site as the ranking does. The file has the layout's spelling, by which `replay` finds credentials.
class TopicNames {
 public:
  explicit TopicNames(Viewer& viewer) : viewer_(viewer) {}

  const std::string& get_topic(const std::string& stream_name) {
    const auto [entry, is_new] = topics_.try_emplace(stream_name, stream_name);
    if (!is_new) return entry->second;
    const size_t separator = stream_name.find('/');
    for (const viewcast_site_layout& site : viewer_.get_layout()) {
      if (make_site_id(site.site_name) == make_site_id(stream_name.substr(0, separator)))
        entry->second = site.site_name + stream_name.substr(separator);
    }
    return entry->second;
  }

 private:
  Viewer& viewer_;
  std::map<std::string, std::string> topics_;
};

// Adding `unix_offset_us` converts the library's clock to Unix time.
void write_instant(RecordingWriter& writer, TopicNames& topics, std::span<const viewcast_frame> frames,
                   int64_t unix_offset_us) {
  const auto to_unix_ns = [&](int64_t time_us) { return static_cast<uint64_t>(time_us + unix_offset_us) * 1000; };
  for (const viewcast_frame& frame : frames) {
    std::vector<RecordedLayer> upper_layers;
    for (const viewcast_layer& layer : std::span(frame.upper_layers, frame.upper_layer_count)) {
      upper_layers.push_back({layer.is_keyframe, {static_cast<const uint8_t*>(layer.payload), layer.payload_size}});
    }
    writer.write_frame(
        {.stream_name = topics.get_topic(frame.stream),
         .instant_time_ns = to_unix_ns(std::ranges::min(frames, {}, &viewcast_frame::capture_time_us).capture_time_us),
         .capture_time_ns = to_unix_ns(frame.capture_time_us),
         .epoch = frame.epoch,
         .sequence = frame.sequence,
         .is_keyframe = frame.is_keyframe,
         .payload = {static_cast<const uint8_t*>(frame.payload), frame.payload_size},
         .upper_layers = std::move(upper_layers)});
  }
}

// Writes the layout if it differs from the last one in more than its dancers, which may move all the time.
void write_changed_layout(RecordingWriter& writer, Viewer& viewer, int64_t unix_offset_us,
                          std::string& last_fixed_layout) {
  const std::vector<viewcast_site_layout> sites = viewer.get_layout();
  std::vector<viewcast_site_layout> fixed_sites = sites;
  for (viewcast_site_layout& site : fixed_sites) site.dancer_count = 0;
  const std::string fixed_layout = format_layout(fixed_sites);
  if (sites.empty() || std::exchange(last_fixed_layout, fixed_layout) == fixed_layout) return;
  writer.write_layout(static_cast<uint64_t>(viewer.get_time_us() + unix_offset_us) * 1000, format_layout(sites));
}

}  // namespace

bool record_view(const RecordOptions& options, const std::function<bool(uint64_t)>& should_stop) {
  auto viewer = create_client<Viewer>(options.connection, options.viewer);
  request_view(viewer, options);
  const auto get_time = [&viewer] { return TimePoint(Duration(viewer.get_time_us())); };
  TrackRecorder track_recorder(options.connection, options.tracks, get_time());
  OutputFile file(options.file);
  RecordingWriter writer([&file](ByteSpan bytes) { file.append_bytes(bytes); });
  ConnectionLog connection_log(options.connection);
  const int64_t unix_offset_us =
      (std::chrono::system_clock::now().time_since_epoch() / Duration(1)) - viewer.get_time_us();
  int64_t flush_time_us = viewer.get_time_us() + kChunkInterval.count();
  ViewLog view_log;
  TopicNames topics(viewer);
  CompletenessMonitor monitor(get_time());
  TimePoint layout_poll_time = get_time();
  std::string last_fixed_layout;
  write_changed_layout(writer, viewer, unix_offset_us, last_fixed_layout);
  const auto update_offline_streams = [&] {
    monitor.set_offline_streams(get_time(), list_avoided_streams(*viewer.get_handle()));
  };
  while (!should_stop(monitor.get_frame_count())) {
    viewer.wait_for(options.tracks.empty() ? kPollTimeout : TrackRecorder::kPollInterval);
    track_recorder.write_messages(writer, unix_offset_us);
    connection_log.record_state(viewer);
    update_offline_streams();
    if (get_time() >= layout_poll_time) {
      layout_poll_time = get_time() + kLayoutPollInterval;
      monitor.record_layout(get_time(), viewer.get_layout());
    }
    while (const auto event = viewer.poll_event()) {
      view_log.record_event(*event);
      if (event->type == VIEWCAST_EVENT_VIEW_SENT) update_offline_streams();
      monitor.record_event(
          get_time(), *event,
          event->type == VIEWCAST_EVENT_VIEW_SENT ? viewer.get_layout() : std::vector<viewcast_site_layout>());
      write_instant(writer, topics, {event->frames, event->frame_count}, unix_offset_us);
    }
    if (viewer.get_time_us() >= flush_time_us) {
      flush_time_us = viewer.get_time_us() + kChunkInterval.count();
      write_changed_layout(writer, viewer, unix_offset_us, last_fixed_layout);
      writer.flush_chunk();
    }
    file.poll_tasks();
  }
  const uint64_t expired_frame_count = viewer.get_status().expired_frame_count;
  const Duration max_gap = from_seconds(options.max_gap_seconds);
  std::vector<std::string> failures;
  if (options.viewpoint || !options.ranking.empty()) failures = monitor.find_missing_streams(get_time(), max_gap);
  const TrackCompleteness& tracks = track_recorder.get_completeness();
  std::ranges::move(tracks.find_missing_tracks(get_time(), max_gap), std::back_inserter(failures));
  write_changed_layout(writer, viewer, unix_offset_us, last_fixed_layout);
  writer.finish_file();
  file.finish_file();
  write_log_line("recorded {} frames; {} more expired before they were polled", monitor.get_frame_count(),
                 expired_frame_count);
  for (const std::string& line : monitor.describe_streams()) write_log_line("{}", line);
  for (const std::string& line : tracks.describe_tracks()) write_log_line("{}", line);
  for (const std::string& failure : failures)
    write_log_line("viewcast: {} is incomplete: {}", options.file.string(), failure);
  return failures.empty();
}

}  // namespace viewcast::recording
