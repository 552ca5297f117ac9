// A run that offered less than the scenario's load proves nothing, so the cameras must have published its frames.
#include <algorithm>
#include <cmath>

#include "lab/checker/promise_checks.h"

namespace viewcast::checker {
namespace {

constexpr double kLoadTolerance = 0.05;
constexpr double kMaxFrameRateRatio = 1.02;
constexpr double kMaxScoredRateRatio = 1.002;
constexpr double kMinFrameCountForShares = 60;
constexpr Duration kCameraRestartAllowance = 500ms;
constexpr Duration kMaxExposureError = 1ms;

class CameraLoadCheck {
 public:
  CameraLoadCheck(const RunIndex& run, const StreamRecord& stream, Report& report)
      : scenario_(run.get_scenario()),
        stream_(stream),
        report_(report),
        end_time_(run.get_end_time()),
        frames_(stream.frames.begin(),
                std::ranges::lower_bound(stream.frames, end_time_, {}, &history::CapturedFrame::capture_time)) {}

  void check_stream() const {
    check_frame_count();
    check_exposure_times();
    if (stream_.frame_index_by_digest.size() != stream_.frames.size()) report_violation("payloads are not unique");
    const std::vector<scenario::LayerSettings> layers = scenario_.stream.list_layers();
    if (std::ranges::any_of(frames_, [&](const auto* frame) { return frame->get_layer_count() != layers.size(); })) {
      report_violation(fmt::format("a frame does not have {} layers", layers.size()));
      return;
    }
    for (size_t layer = 0; layer < layers.size(); ++layer) check_layer(layer, layers[layer]);
  }

 private:
  void report_violation(std::string detail) const {
    add_violation(report_, {"load.camera", stream_.name, end_time_, std::move(detail)});
  }

  // What one process publishes in the part of `interval` that is inside the run.
  [[nodiscard]] double count_due_frames(Interval interval) const {
    double count = 0;
    interval = {std::max(interval.start, 0us), std::min(interval.end, end_time_)};
    const auto& entries = stream_.camera.get_entries();
    for (auto entry = entries.rbegin(); entry != entries.rend() && interval.start < interval.end; ++entry) {
      const Duration start_time = std::clamp(entry->start_time, interval.start, interval.end);
      count += to_seconds(interval.end - start_time) * entry->fps;
      interval.end = start_time;
    }
    return count;
  }

  template <typename Kind>
  [[nodiscard]] double count_frames_during() const {
    double count = 0;
    for (size_t index = 0; index < scenario_.events.size(); ++index) {
      const auto* action = std::get_if<Kind>(&scenario_.events[index].action);
      if (action == nullptr || action->stream != stream_.name) continue;
      const auto [start, end] = get_event_interval(scenario_, index);
      count += count_due_frames({start, end + kCameraRestartAllowance});
    }
    return count;
  }

  void check_frame_count() const {
    const double due_count = count_due_frames({0us, end_time_ - stream_.camera.get_settings(end_time_).publish_delay});
    double expected_count = due_count - count_frames_during<scenario::CameraFault>();
    // When a long pipeline empties at once, the library selects only some of its exposures.
    for (const scenario::CameraSettings& settings : stream_.camera.get_entries()) {
      if (settings.publish_delay >= kLongPipelineDelay)
        expected_count -= to_seconds(settings.publish_delay) * settings.fps;
    }
    const double max_count = count_due_frames({0us, end_time_}) + count_frames_during<scenario::DuplicateCamera>();
    const auto count = static_cast<double>(frames_.size());
    if (count < (expected_count * (1 - kLoadTolerance)) - 2 || count > (max_count * kMaxFrameRateRatio) + 2) {
      report_violation(fmt::format("{} frames were captured, expected {:.0f}", count, expected_count));
    }
    // Further frames after the warm-up would raise the scores. Each change of the camera may move its ticks once.
    const Duration warmup_time = from_seconds(scenario_.warmup_s);
    const auto scored_count = static_cast<double>(
        frames_.end() - std::ranges::lower_bound(frames_, warmup_time, {}, &history::CapturedFrame::capture_time));
    const double max_scored_count =
        count_due_frames({warmup_time, end_time_}) + count_frames_during<scenario::DuplicateCamera>();
    const auto change_count = std::ranges::count_if(stream_.camera.get_entries(), [&](const auto& entry) {
      return entry.fps != scenario_.stream.fps || entry.ignores_grid;
    });
    if (scored_count > (max_scored_count * kMaxScoredRateRatio) + 3 + static_cast<double>(change_count)) {
      report_violation(
          fmt::format("{} frames were captured after warmup_s, expected {:.0f}", scored_count, max_scored_count));
    }
  }

  void check_exposure_times() const {
    const auto& rig = scenario_.sites[*stream_.site_index].rig;
    const auto is_off_rig = [&](const history::CapturedFrame* frame) {
      return rig->get_exposure_time(rig->find_next_exposure(frame->capture_time - kMaxExposureError)) >
             frame->capture_time + kMaxExposureError;
    };
    if (rig && std::ranges::any_of(frames_, is_off_rig)) report_violation("a capture is not an exposure of the rig");
  }

  void check_layer(size_t layer, const scenario::LayerSettings& settings) const {
    double byte_count = 0;
    double expected_byte_count = 0;
    double variance = 0;
    double keyframe_count = 0;
    for (const history::CapturedFrame* frame : frames_) {
      const history::CapturedLayer captured = frame->get_layer(layer);
      const double mean_size = scenario_.get_mean_layer_size(settings, captured.is_keyframe) *
                               stream_.camera.get_settings(frame->capture_time).rate_factor;
      byte_count += captured.size;
      expected_byte_count += mean_size;
      variance += std::pow(mean_size * scenario_.stream.size_jitter, 2) / 3;
      keyframe_count += captured.is_keyframe ? 1 : 0;
    }
    if (byte_count < (expected_byte_count * (1 - kLoadTolerance)) - (4 * std::sqrt(variance))) {
      report_violation(
          fmt::format("{} bytes of layer {} were captured, expected {:.0f}", byte_count, layer, expected_byte_count));
    }
    // Requests add key frames, but must not turn inter-frame coding into the easier intra-frame coding.
    const auto frame_count = static_cast<double>(frames_.size());
    if (frame_count >= kMinFrameCountForShares &&
        keyframe_count > frame_count * std::max(1.0 / 3, 2.0 / settings.keyframe_interval)) {
      report_violation(fmt::format("{} of {} frames are key frames in layer {}", keyframe_count, frame_count, layer));
    }
  }

  const scenario::Scenario& scenario_;
  const StreamRecord& stream_;
  Report& report_;
  Duration end_time_;
  std::span<const history::CapturedFrame* const> frames_;  // Captured before end_time_.
};

}  // namespace

void check_camera_load(const RunIndex& run, Report& report) {
  for (StreamIndex index = 0; index < run.get_stream_count(); ++index) {
    const StreamRecord& stream = run.get_stream(index);
    if (stream.site_index) CameraLoadCheck(run, stream, report).check_stream();
  }
}

}  // namespace viewcast::checker
