#include "tools/stream_io/input_monitor.h"

#include <algorithm>
#include <utility>

#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

// A view change that waits longer than this for a key frame is reported to the viewer as a timeout.
constexpr double kMaxKeyframeIntervalSeconds = 0.5;
constexpr Duration kStallTimeout = 5s;
constexpr Duration kWarningInterval = 1min;

}  // namespace

void InputMonitor::record_frame(const EncodedFrame& frame, double frames_per_second) {
  progress_time_ = read_process_clock();
  // The interval is judged at its end, because only then is it known whether the encoder makes key frames at all.
  const bool is_keyframe = frame.upper_layers.empty() ? frame.is_keyframe : frame.upper_layers.back().is_keyframe;
  const double interval_s = static_cast<double>(dependent_frame_count_) / frames_per_second;
  dependent_frame_count_ = is_keyframe ? 0 : dependent_frame_count_ + 1;
  has_recovery_points_ = !is_keyframe && (has_recovery_points_ || frame.is_recovery_point);
  if (has_recovery_points_) {
    log_warning(
        "the input has intra refresh or open GOPs, and a viewer starts only at an IDR picture (x264: "
        "intra-refresh=0:open-gop=0)");
  } else if (interval_s > (is_keyframe ? kMaxKeyframeIntervalSeconds : to_seconds(kStallTimeout))) {
    log_warning(fmt::format(
        "key frames are over {} s apart, and a viewer starts only at one (ffmpeg: -g, without intra refresh)",
        kMaxKeyframeIntervalSeconds));
  }
  if (frame.composition_offset != 0us) {
    log_warning("the input has B-frames, which delay it and widen the error of its capture times (ffmpeg: -bf 0)");
  }
}

void InputMonitor::check_age(Duration max_age, Duration deadline) {
  if (max_age <= deadline) return;
  log_warning(
      fmt::format("the input may be older than the deadline of {} ms, and is then not delivered; check the "
                  "source's delay, and --max-capture-delay-ms or --timestamp-clock",
                  to_milliseconds(deadline)));
}

void InputMonitor::check_stall() {
  const TimePoint now = read_process_clock();
  if (!progress_time_) progress_time_ = now;
  if (now < *progress_time_ + kStallTimeout) return;
  log_warning(fmt::format("the input has had no decodable frame for {} s", to_seconds(kStallTimeout)));
}

void InputMonitor::log_warning(const std::string& message) {
  const TimePoint now = read_process_clock();
  TimePoint& last_time = warning_times_.try_emplace(message, kDistantPast).first->second;
  if (now > std::exchange(last_time, now) + kWarningInterval) write_log_line("warning: {}", message);
}

}  // namespace viewcast
