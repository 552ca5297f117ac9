// Publishes a recording's streams as cameras.
//
// If the file has the ticks of a space of the same frame rate, each recorded tick becomes a live one, and each frame
// keeps its offset from that tick.
//
// Otherwise the frames of one recorded instant go out on the same tick, so viewers get them as one instant again. The
// time between two instants is rounded to whole ticks, and is at least one: no frame is skipped, so every stream stays
// decodable, and a recording of a higher frame rate than the space's plays slower. With audio or data tracks, which
// keep their recorded times, each frame takes the tick nearest to its instant's recorded time instead. If a stream's
// rate does not fit the ticks, all frames keep their own capture times: its frames move the instants' times back and
// forth, and viewers break the chain of a stream whose intervals are irregular. They also keep them without tracks if
// that stream is slower than the ticks.
#include <algorithm>
#include <cmath>
#include <fstream>
#include <future>
#include <map>
#include <ranges>
#include <thread>
#include <utility>

#include "core/base/identifiers.h"
#include "platform/log/log.h"
#include "sdk/client/publisher_inspection.h"
#include "tools/recording/acknowledgement_wait.h"
#include "tools/recording/recording_commands.h"
#include "tools/recording/recording_file.h"
#include "tools/recording/replay_selection.h"
#include "tools/recording/rewind_policy.h"
#include "tools/recording/stream_opening.h"
#include "tools/recording/track_replayer.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/frame_layers.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::recording {
namespace {

// The last frames may need retransmissions.
constexpr Duration kLingerTime = 500ms;
// A longer interval without frames is shortened to this.
constexpr double kMaxGapSeconds = 10;
constexpr int kMaxRewindCount = 8;
constexpr Duration kMaxTickAge = 50ms;
// Of an instant. A file of another writer may have unrelated capture times.
constexpr uint64_t kMaxSpreadNs = 1'000'000'000;
// Without any frame, after a repetition. See StreamBuffer::is_head_after_pause.
constexpr int kJointPauseTickCount = 3;

// Where a frame's capture time comes from.
enum class Timing : uint8_t {
  kRecordedTicks,  // The live tick for its recorded one, plus its recorded offset.
  kInstants,       // A live tick for its instant.
  kCaptureTimes,   // Its own recorded one. Without a timeline, this equals kInstants.
};

std::vector<double> get_layer_utilities(const ReplayOptions& options, const RecordingSummary& summary,
                                        StreamId stream) {
  size_t layer_count = 1;
  for (const auto& [name, recorded] : summary.streams) {
    if (parse_stream_name(name) == stream) layer_count = std::max(layer_count, recorded.max_layer_count);
  }
  return options.layer_utilities.size() == layer_count ? options.layer_utilities : make_equal_utilities(layer_count);
}

class Replayer {
 public:
  Replayer(const ReplayOptions& options, const RecordingSummary& summary) : has_tracks_(!options.tracks.empty()) {
    for (const ReplayCamera& camera : options.cameras) {
      const ConnectionOptions connection = make_connection(options, camera.credential_path);
      const StreamId stream = *parse_stream_name(camera.stream_name);
      const std::vector<double> utilities = get_layer_utilities(options, summary, stream);
      const viewcast_publisher_options publisher_options{.layer_utilities = utilities.data(),
                                                         .layer_count = utilities.size()};
      cameras_.push_back({stream, create_client<Publisher>(connection, publisher_options), ConnectionLog(connection)});
      cameras_.back().name = camera.stream_name;
      request_receipts(*cameras_.back().publisher.get_handle());
    }
  }

  void wait_for_connections() {
    const auto is_connected = [](const Camera& camera) { return camera.publisher.get_status().is_connected; };
    while (!std::ranges::all_of(cameras_, is_connected)) wait_for_tick();
  }

  // Call it after wait_for_connections.
  void select_timing(const RecordingSummary& summary) {
    if (std::chrono::abs(summary.tick_period - get_period()) <= get_period() / 1000) {
      timing_ = Timing::kRecordedTicks;
      needs_timeline_ = true;
      recorded_tick_time_ns_ = summary.first_instant_time_ns;
      return;
    }
    std::vector<IntervalHistogram> selected_streams;
    for (const auto& [name, intervals] : summary.capture_intervals) {
      const bool is_selected = std::ranges::count(cameras_, parse_stream_name(name), &Camera::stream) > 0;
      if (is_selected) selected_streams.push_back(intervals);
      if (!is_selected || intervals.fits_ticks(get_period())) continue;
      timing_ = Timing::kCaptureTimes;
      needs_timeline_ |= intervals.get_median() > get_period();
    }
    recorded_tick_time_ns_ = select_tick_time_ns(selected_streams, get_period(), summary.first_instant_time_ns);
  }

  // The first time from `earliest_time_us` on for recorded_start_time_ns that puts recorded_tick_time_ns_ on a tick.
  int64_t align_start_time_us(int64_t earliest_time_us, uint64_t recorded_start_time_ns) {
    if (cameras_.empty()) return earliest_time_us;
    const Duration lead((recorded_tick_time_ns_ - recorded_start_time_ns) / 1000);
    wait_for_tick();
    const int64_t phase_us = (cameras_.front().tick_time_us - lead.count() - earliest_time_us) % get_period().count();
    return earliest_time_us + (phase_us < 0 ? phase_us + get_period().count() : phase_us);
  }

  // `timeline` is null without tracks, unless needs_timeline.
  void publish_frames(RecordingSource& source, ReplayTimeline* timeline, const std::atomic<bool>& is_stopped) {
    if (cameras_.empty()) return;
    std::optional<RewindPolicy> policy;
    source.read_recording([&](RecordingReader& reader) { policy.emplace(reader); });
    bool is_finished = false;
    for (int rewind_count = 0; !is_finished; ++rewind_count) {
      source.read_recording([&](RecordingReader& reader) {
        is_finished =
            publish_until_rewind(reader, timeline, rewind_count < kMaxRewindCount ? &*policy : nullptr, is_stopped);
      });
    }
  }

  uint64_t count_unacknowledged_frames() {
    uint64_t frame_count = 0;
    for (Camera& camera : cameras_)
      frame_count += viewcast::count_unacknowledged_frames(*camera.publisher.get_handle());
    return frame_count;
  }

  // Returns false, and logs an error, if a frame has no acknowledgement.
  bool check_receipts() {
    bool is_complete = true;
    for (Camera& camera : cameras_) {
      const viewcast_publisher_status status = camera.publisher.get_status();
      if (const uint64_t frame_count = viewcast::count_unacknowledged_frames(*camera.publisher.get_handle())) {
        write_log_line("viewcast: no active gateway acknowledged {} of the {} frames of {} within the deadline",
                       frame_count, status.published_frame_count, camera.name);
        is_complete = false;
      }
      if (status.skipped_exposure_count > 0) {
        write_log_line("viewcast: {} frames of {} were not sent, because the stream is faster than the space",
                       status.skipped_exposure_count, camera.name);
        is_complete = false;
      }
    }
    return is_complete;
  }

  // Whether frames need a timeline even without tracks, because rounding their intervals would change their speed.
  [[nodiscard]] bool needs_timeline() const { return needs_timeline_; }
  [[nodiscard]] int64_t get_time_us() const { return cameras_.front().publisher.get_time_us(); }
  [[nodiscard]] Duration get_period() const {
    return cameras_.empty() ? 1us : from_seconds(1 / cameras_.front().publisher.get_status().frames_per_second);
  }

 private:
  struct Camera {
    StreamId stream;
    Publisher publisher;
    ConnectionLog connection_log;
    int64_t tick_time_us = 0;
    bool has_used_tick = false;
    // Of the last frame.
    int64_t capture_time_us = 0;
    uint64_t recorded_time_ns = 0;
    size_t decodable_layer_count = kMaxLayerCount;
    StreamOpening opening{0};
    std::string name;  // In the recording.
    // Of the last frame, as recorded.
    uint64_t epoch = 0;
    uint64_t sequence = 0;
  };

  // Returns false if `policy`, which may be null, asks for a rewind.
  bool publish_until_rewind(RecordingReader& reader, ReplayTimeline* timeline, const RewindPolicy* policy,
                            const std::atomic<bool>& is_stopped) {
    std::optional<uint64_t> instant_time_ns;
    size_t damage_count = 0;
    for (auto frame = reader.read_frame(); frame && !is_stopped; frame = reader.read_frame()) {
      if (std::exchange(damage_count, reader.get_damage_count()) != reader.get_damage_count()) {
        for (Camera& camera : cameras_) camera.decodable_layer_count = 0;
      }
      const auto stream = frame->track ? std::nullopt : parse_stream_name(frame->stream_name);
      for (Camera& camera : cameras_) {
        if (camera.stream != stream) continue;
        if (take_rewind_request(camera, *frame, policy)) return false;
        if (frame->instant_time_ns != instant_time_ns) start_instant(frame->instant_time_ns, timeline, instant_time_ns);
        publish_when_due(camera, *frame, timeline, instant_time_ns);
        camera.opening.add_frame(*frame);
      }
    }
    return true;
  }

  // Repeats the openings that viewers have missed. The other streams wait meanwhile, so later instants stay whole.
  void start_instant(uint64_t time_ns, ReplayTimeline* timeline, std::optional<uint64_t>& previous_time_ns) {
    std::multimap<uint64_t, std::pair<Camera*, const RecordedFrame*>> frames;  // By instant, so that they share ticks.
    for (Camera& camera : cameras_) {
      if (!previous_time_ns) camera.opening = StreamOpening(time_ns);
      for (const RecordedFrame& frame : camera.opening.take_repeated_frames(time_ns))
        frames.emplace(frame.instant_time_ns, std::pair(&camera, &frame));
    }
    for (const auto& [camera, frame] : std::views::values(frames))
      publish_when_due(*camera, *frame, timeline, previous_time_ns);
    if (frames.empty()) return;
    // Viewers wait for the streams that have been silent only if those that they still get have paused too.
    if (timeline != nullptr) {
      const int64_t last_time_us = frames.rbegin()->second.first->capture_time_us;
      timeline->postpone_until(time_ns, last_time_us + (get_period().count() * (kJointPauseTickCount + 1)));
    } else {
      for (int index = 0; index < kJointPauseTickCount; ++index) wait_for_tick();
    }
  }

  void publish_when_due(Camera& camera, const RecordedFrame& frame, ReplayTimeline* timeline,
                        std::optional<uint64_t>& previous_time_ns) {
    if (timeline != nullptr && !has_tracks_) {
      const Duration max_wait = previous_time_ns ? from_seconds(kMaxGapSeconds) : get_period();
      timeline->advance_until(frame.instant_time_ns, get_time_us() + max_wait.count());
    }
    const bool uses_capture_time =
        timing_ == Timing::kCaptureTimes && frame.capture_time_ns - frame.instant_time_ns < kMaxSpreadNs;
    const uint64_t recorded_time_ns = uses_capture_time ? frame.capture_time_ns : frame.instant_time_ns;
    int64_t time_us = 0;
    if (timeline == nullptr) {
      time_us = wait_for_instant(camera, previous_time_ns, frame.instant_time_ns);
    } else if (timing_ == Timing::kRecordedTicks) {
      time_us = wait_for_recorded_tick(camera, *timeline, frame);
    } else {
      time_us = wait_for_recorded_time(camera, *timeline, recorded_time_ns);
    }
    previous_time_ns = frame.instant_time_ns;
    camera.recorded_time_ns = recorded_time_ns;
    publish_decodable_layers(camera, frame, time_us);
  }

  static bool take_rewind_request(Camera& camera, const RecordedFrame& frame, const RewindPolicy* policy) {
    bool should_rewind = false;
    for (size_t index = 0; index <= frame.upper_layers.size(); ++index) {
      if (!camera.publisher.take_keyframe_request(index)) continue;
      camera.opening.record_request(index);
      should_rewind |= policy != nullptr && policy->should_rewind(frame, index);
    }
    return should_rewind;
  }

  // After a damaged chunk or a missing sequence number, each layer resumes at its next key frame.
  static void publish_decodable_layers(Camera& camera, RecordedFrame frame, int64_t time_us) {
    camera.capture_time_us = time_us;
    if (frame.epoch == camera.epoch && frame.sequence > camera.sequence + 1) camera.decodable_layer_count = 0;
    camera.epoch = frame.epoch;
    camera.sequence = frame.sequence;
    if (camera.decodable_layer_count == 0 && !frame.is_keyframe) return;
    camera.decodable_layer_count =
        1 + trim_undecodable_layers(frame.upper_layers, std::max<size_t>(camera.decodable_layer_count, 1) - 1);
    publish_layers(camera.publisher, frame, time_us, time_us);
  }

  void wait_for_tick() {
    for (Camera& camera : cameras_) camera.tick_time_us = camera.publisher.take_tick_us();
    const int64_t latest_time_us = std::ranges::max_element(cameras_, {}, &Camera::tick_time_us)->tick_time_us;
    for (Camera& camera : cameras_) {
      // A tick may have passed for one camera and not yet for another.
      if (camera.tick_time_us + (get_period().count() / 2) < latest_time_us)
        camera.tick_time_us = camera.publisher.take_tick_us();
    }
    for (Camera& camera : cameras_) {
      camera.connection_log.record_state(camera.publisher);
      camera.publisher.wait_until(camera.tick_time_us);
      camera.has_used_tick = false;
    }
  }

  // Keeps camera.tick_time_us at the next tick, and returns the current time.
  static int64_t follow_ticks(Camera& camera) {
    camera.connection_log.record_state(camera.publisher);
    const int64_t now_us = camera.publisher.get_time_us();
    if (camera.tick_time_us <= now_us) camera.tick_time_us = camera.publisher.take_tick_us();
    return now_us;
  }

  // Returns the frame's capture time.
  int64_t wait_for_recorded_tick(Camera& camera, ReplayTimeline& timeline, const RecordedFrame& frame) const {
    const int64_t period_us = get_period().count();
    const int64_t offset_us =
        std::clamp(static_cast<int64_t>(frame.capture_time_ns - frame.instant_time_ns) / 1000, -period_us, period_us);
    if (frame.epoch == camera.epoch && frame.sequence <= camera.sequence)  // A rewind or a repetition.
      timeline.postpone_until(frame.instant_time_ns,
                              camera.capture_time_us - offset_us - timeline.get_tick_shift_us() + (period_us / 2));
    while (true) {
      const int64_t now_us = follow_ticks(camera);
      const int64_t tick_time_us = timeline.schedule_tick_us(frame.instant_time_ns, now_us, camera.tick_time_us);
      const int64_t time_us = std::max(tick_time_us + offset_us, camera.capture_time_us + 1);
      if (time_us <= now_us) return time_us;
      camera.publisher.wait_until(std::min(time_us, camera.tick_time_us));
    }
  }

  // Returns the frame's capture time.
  int64_t wait_for_recorded_time(Camera& camera, ReplayTimeline& timeline, uint64_t recorded_time_ns) {
    const int64_t period_us = get_period().count();
    const bool is_rewound = recorded_time_ns <= camera.recorded_time_ns;
    if (is_rewound) timeline.postpone_until(recorded_time_ns, camera.capture_time_us + (period_us / 2));
    const bool is_faster =
        !is_rewound && std::cmp_less((recorded_time_ns - camera.recorded_time_ns) / 1000, period_us * 9 / 10);
    while (true) {
      const int64_t now_us = follow_ticks(camera);
      const int64_t due_time_us = timeline.schedule_time_us(recorded_time_ns, now_us);
      const int64_t nearest_tick_us = timeline.find_nearest_tick_us(due_time_us, camera.tick_time_us);
      const bool uses_tick =
          timing_ == Timing::kInstants && !is_faster && nearest_tick_us > camera.capture_time_us + (period_us / 2);
      const int64_t time_us = std::max(uses_tick ? nearest_tick_us : due_time_us, camera.capture_time_us + 1);
      if (time_us <= now_us) return time_us;
      camera.publisher.wait_until(std::min(time_us, camera.tick_time_us));
    }
  }

  // Returns the frame's capture time.
  int64_t wait_for_instant(Camera& camera, std::optional<uint64_t> previous_time_ns, uint64_t time_ns) {
    if (time_ns != previous_time_ns)
      wait_for_interval(static_cast<double>(time_ns - std::min(previous_time_ns.value_or(UINT64_MAX), time_ns)) / 1e9);
    // After a stall, a frame on the earlier tick would miss its deadline.
    while (camera.has_used_tick || Duration(camera.publisher.get_time_us() - camera.tick_time_us) > kMaxTickAge)
      wait_for_tick();
    camera.has_used_tick = true;
    return camera.tick_time_us;
  }

  void wait_for_interval(double interval_seconds) {
    const double frames_per_second = cameras_.front().publisher.get_status().frames_per_second;
    const int64_t tick_count = std::llround(std::min(interval_seconds, kMaxGapSeconds) * frames_per_second);
    for (int64_t index = 0; index < std::max<int64_t>(tick_count, 1); ++index) wait_for_tick();
  }

  std::vector<Camera> cameras_;
  Timing timing_ = Timing::kInstants;
  bool needs_timeline_ = false;
  bool has_tracks_;
  uint64_t recorded_tick_time_ns_ = 0;
};

// Each track has its own thread and reader, because the file is in order of arrival and not of capture.
void publish_recording(RecordingSource& source, const RecordingSummary& summary, Replayer& replayer,
                       std::span<TrackReplayer> tracks) {
  std::atomic<bool> is_stopped = false;
  std::optional<ReplayTimeline> timeline;
  std::vector<std::future<void>> tasks;
  const auto start_task = [&](auto publish) {
    tasks.push_back(std::async(std::launch::async, [&, publish] {
      try {
        publish();
      } catch (...) {
        is_stopped = true;
        throw;
      }
    }));
  };
  if (!tracks.empty()) {
    timeline.emplace(
        summary.start_time_ns,
        replayer.align_start_time_us(tracks.front().get_time_us() + kTrackJoinTime.count(), summary.start_time_ns),
        replayer.get_period());
    for (TrackReplayer& track : tracks) {
      start_task([&] {
        source.read_recording([&](RecordingReader& reader) { track.publish_messages(reader, *timeline, is_stopped); });
      });
    }
  } else if (replayer.needs_timeline()) {
    const Duration period = replayer.get_period();
    timeline.emplace(
        summary.first_instant_time_ns,
        replayer.align_start_time_us(replayer.get_time_us() + period.count(), summary.first_instant_time_ns), period);
  }
  start_task([&] { replayer.publish_frames(source, timeline ? &*timeline : nullptr, is_stopped); });
  for (std::future<void>& task : tasks) task.get();
}

}  // namespace

bool replay_recording(const ReplayOptions& given_options) {
  const RecordingSummary summary = summarize_file(given_options.file);
  const ReplayOptions options = select_publishers(given_options, summary);
  Replayer replayer(options, summary);
  std::vector<TrackReplayer> tracks;
  tracks.reserve(options.tracks.size());
  for (const ReplayCamera& track : options.tracks) tracks.emplace_back(options, track, summary);
  for (TrackReplayer& track : tracks) track.wait_for_connection();
  replayer.wait_for_connections();
  replayer.select_timing(summary);
  RecordingSource source(options.file, summary);
  do {
    publish_recording(source, summary, replayer, tracks);
  } while (options.is_looping);
  std::this_thread::sleep_for(kLingerTime);
  wait_for_acknowledgements([&] {
    uint64_t count = replayer.count_unacknowledged_frames();
    for (TrackReplayer& track : tracks) count += track.count_unacknowledged_messages();
    return count;
  });
  bool is_complete = replayer.check_receipts();
  for (TrackReplayer& track : tracks) {
    if (const uint64_t message_count = track.count_unacknowledged_messages()) {
      write_log_line("viewcast: no gateway acknowledged {} messages of {}", message_count, track.get_name());
      is_complete = false;
    }
  }
  return check_integrity(options.file, summary) && !source.has_new_damage() && is_complete;
}

bool list_recording(const std::filesystem::path& file) {
  const RecordingSummary summary = summarize_file(file);
  std::string text = fmt::format("duration: {:.1f} s\n", summary.duration_seconds);
  for (const auto& [name, stream] : summary.streams) {
    text += fmt::format("{}: {} frames, {} key frames, {} bytes", name, stream.frame_count, stream.keyframe_count,
                        stream.byte_count);
    text += stream.max_layer_count > 1 ? fmt::format(", up to {} layers\n", stream.max_layer_count) : "\n";
  }
  for (const auto& [name, track] : summary.tracks) {
    text += fmt::format("{}: track of format \"{}\", {} messages, {} bytes\n", name, track.declaration.format,
                        track.message_count, track.byte_count);
  }
  fmt::print("{}", text);
  return summary.integrity <= FileIntegrity::kUnfinished;
}

}  // namespace viewcast::recording
