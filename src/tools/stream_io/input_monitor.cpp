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
constexpr size_t kIntervalCount = 9;

}  // namespace

void InputMonitor::record_capture(TimePoint capture_time) {
  capture_intervals_.push_back(capture_time - std::exchange(capture_time_, capture_time));
  if (capture_intervals_.size() > kIntervalCount) capture_intervals_.pop_front();
}

void InputMonitor::record_frame(const EncodedFrame& frame, uint64_t dropped_frame_count, double frames_per_second) {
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
  if (frame.is_reordered) {
    log_warning("the input has B-frames, which delay it and give pictures the capture times of others (ffmpeg: -bf 0)");
  }
  if (dropped_frame_count > std::exchange(dropped_frame_count_, dropped_frame_count).value_or(dropped_frame_count)) {
    log_warning("skipped frames because the input was ahead of the space's ticks");
  }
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

bool InputMonitor::is_faster_than(double frames_per_second) const {
  const auto is_short = [&](Duration interval) { return 1.1 * to_seconds(interval) * frames_per_second < 1; };
  return std::ranges::count_if(capture_intervals_, is_short) > 2 * std::ssize(capture_intervals_) / 3;
}

}  // namespace viewcast
