// Promises 1 and 4: every frame is genuine, in order, on time and decodable, and an instant's frames are synchronized.
#include <algorithm>
#include <unordered_map>

#include "lab/checker/promise_checks.h"

namespace viewcast::checker {
namespace {

class IntegrityCheck final : public ViewerObserver {
 public:
  IntegrityCheck(const ViewerState& state, const CheckOptions& options)
      : ViewerObserver(state), options_(options), deadline_(state.run.get_scenario().get_deadline(state.viewer)) {}

  void on_instant(const ResolvedInstant& instant) override {
    const Duration tolerance = options_.clock_tolerance;
    for (const ResolvedFrame& frame : instant.frames) {
      if (!check_digests(frame)) continue;
      const Duration age = state_.now - frame.source->capture_time;
      if (age > deadline_ + tolerance) {
        state_.report_violation("integrity.late", "{} arrived {:.1f} ms after capture", frame.source->stream,
                                to_milliseconds(age));
      }
      check_rig_delay(frame, age);
      check_sequence(frame, last_frames_[frame.stream]);
      last_frames_[frame.stream] = frame;
    }
  }

 private:
  // Returns whether the delivered layers are the first layers of one captured frame.
  [[nodiscard]] bool check_digests(const ResolvedFrame& frame) const {
    const history::DeliveredFrame& delivered = *frame.delivered;
    if (frame.source == nullptr) {
      state_.report_violation("integrity.digest", "{} never captured digest {:016x}", delivered.stream,
                              delivered.digest);
      return false;
    }
    const size_t captured_count = frame.source->get_layer_count();
    for (size_t layer = 1; layer < delivered.get_layer_count(); ++layer) {
      if (layer < captured_count && delivered.upper_digests[layer - 1] == frame.source->get_layer(layer).digest)
        continue;
      state_.report_violation("integrity.digest", "{} delivered a layer {} that is not of capture {} us",
                              delivered.stream, layer, frame.source->capture_time.count());
      return false;
    }
    if (!state_.viewer.accepts_partial_frames && delivered.get_layer_count() < captured_count) {
      state_.report_violation("integrity.partial", "{} delivered {} of {} layers to a viewer of whole frames",
                              delivered.stream, delivered.get_layer_count(), captured_count);
    }
    return true;
  }

  void check_rig_delay(const ResolvedFrame& frame, Duration age) const {
    const auto site_index = state_.run.get_stream(frame.stream).site_index;
    const auto& rig = site_index ? state_.run.get_scenario().sites[*site_index].rig : std::nullopt;
    if (!rig || age + options_.clock_tolerance + 1ms >= from_milliseconds(rig->publish_delay_ms)) return;
    state_.report_violation("load.camera", "{} arrived {:.1f} ms after capture, before its rig's publish_delay_ms",
                            frame.source->stream, to_milliseconds(age));
  }

  void check_sequence(const ResolvedFrame& frame, const ResolvedFrame& previous) const {
    const history::CapturedFrame& source = *frame.source;
    if (previous.source != nullptr && source.capture_time <= previous.source->capture_time) {
      state_.report_violation("integrity.order", "{} delivered capture {} us after capture {} us", source.stream,
                              source.capture_time.count(), previous.source->capture_time.count());
      return;
    }
    if (previous.source != nullptr && source.process_start_time < previous.source->process_start_time) {
      state_.report_violation("integrity.replaced", "{} delivered a frame of a process that a newer one had replaced",
                              source.stream);
    }
    const bool is_consecutive =
        previous.source != nullptr &&
        previous.source == state_.run.get_stream(frame.stream).find_predecessor(frame.frame_index);
    for (size_t layer = is_consecutive ? previous.delivered->get_layer_count() : 0;
         layer < frame.delivered->get_layer_count(); ++layer) {
      if (source.get_layer(layer).is_keyframe) continue;
      state_.report_violation("integrity.undecodable",
                              "{} delivered layer {} of capture {} us without that of the frame before it",
                              source.stream, layer, source.capture_time.count());
    }
  }

  CheckOptions options_;
  Duration deadline_;
  std::unordered_map<StreamIndex, ResolvedFrame> last_frames_;
};

class SynchronizationCheck final : public ViewerObserver {
 public:
  SynchronizationCheck(const ViewerState& state, const CheckOptions& options)
      : ViewerObserver(state), options_(options) {}

  void on_instant(const ResolvedInstant& instant) override {
    if (!instant.captures) return;
    const auto [earliest, latest] = *instant.captures;
    const Duration tolerance = options_.clock_tolerance;
    if (instant.timing.max_spread && latest - earliest > *instant.timing.max_spread + tolerance) {
      state_.report_violation("synchronization.claim", "capture times differ by {:.2f} ms, claimed at most {:.2f} ms",
                              to_milliseconds(latest - earliest), to_milliseconds(*instant.timing.max_spread));
    }
    if (state_.viewer.sync_scope == scenario::SyncScope::kSite) {
      check_spread(measure_site_spread(instant), kSynchronizationWindow, options_.clock_tolerance);
      check_spread(latest - earliest, kSynchronizationWindow + from_seconds(1 / state_.run.get_scenario().stream.fps),
                   tolerance);
    } else {
      check_spread(latest - earliest, kSynchronizationWindow, tolerance);
    }
    for (const ResolvedFrame& frame : instant.frames) {
      if (state_.get_timeline(frame.stream) == instant.timeline) continue;
      state_.report_violation("synchronization.site", "{} is in an instant of another site",
                              state_.get_name(frame.stream));
    }
    Duration& previous_capture_time =
        previous_capture_times_.try_emplace(instant.timeline, Duration::min()).first->second;
    if (previous_capture_time >= earliest + tolerance) {
      state_.report_violation("synchronization.order", "earliest capture {} us follows {} us", earliest.count(),
                              previous_capture_time.count());
    }
    previous_capture_time = earliest;
  }

 private:
  void check_spread(Duration spread, Duration limit, Duration tolerance) const {
    if (spread <= limit + tolerance) return;
    state_.report_violation("synchronization.spread", "capture times differ by {:.1f} ms, expected at most {:.1f} ms",
                            to_milliseconds(spread), to_milliseconds(limit));
  }

  // The largest difference between two capture times of one site.
  [[nodiscard]] Duration measure_site_spread(const ResolvedInstant& instant) const {
    Duration spread{};
    for (const ResolvedFrame& first : instant.frames) {
      for (const ResolvedFrame& second : instant.frames) {
        if (first.source == nullptr || second.source == nullptr ||
            state_.run.get_stream(first.stream).site_index != state_.run.get_stream(second.stream).site_index)
          continue;
        spread = std::max(spread, first.source->capture_time - second.source->capture_time);
      }
    }
    return spread;
  }

  CheckOptions options_;
  std::map<TimelineKey, Duration> previous_capture_times_;
};

}  // namespace

std::unique_ptr<ViewerObserver> make_integrity_check(const ViewerState& state, const CheckOptions& options) {
  return std::make_unique<IntegrityCheck>(state, options);
}

std::unique_ptr<ViewerObserver> make_synchronization_check(const ViewerState& state, const CheckOptions& options) {
  return std::make_unique<SynchronizationCheck>(state, options);
}

}  // namespace viewcast::checker
