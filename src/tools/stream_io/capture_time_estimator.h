// Estimates when the frames of a live encoder were captured, from when they arrive.
//
// Arrival times have the encoder's jitter, and its timestamps an unknown origin. The least delayed recent frame gives
// that origin; the window is short enough to follow the drift between the two clocks.
//
// Many encoders derive timestamps from the frame count, so a pause or a slow source moves the origin. Frames then stay
// late, whereas those behind a stalled pipe or encoder catch up, and keep their age meanwhile. The origin of a source
// that is faster than its timestamps always falls, so only a fall beyond that drift counts as catching up.
//
// An encoder whose lag grows looks like such a source that slows down. So a source that has kept to its timestamps, and
// then falls behind without a pause, keeps its origin for the length of the window.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "core/base/units.h"

namespace viewcast {

class CaptureTimeEstimator {
 public:
  // `capture_delay` is the shortest time from a capture to its arrival.
  explicit CaptureTimeEstimator(Duration capture_delay, size_t window_frame_count = 64)
      : capture_delay_(capture_delay), window_frame_count_(window_frame_count) {}

  // The results rise strictly.
  TimePoint estimate_capture_time(TimePoint arrival_time, std::optional<Duration> timestamp) {
    const Duration interval = timestamp.value_or(0us) - last_timestamp_.value_or(0us);
    if (timestamp <= std::exchange(last_timestamp_, timestamp)) {
      origins_.clear();
      stall_.reset();
      steady_frames_.clear();
      drift_ratio_ = 0;
      lag_frame_budget_ = 0;
    }
    const TimePoint origin = arrival_time - timestamp.value_or(0us);
    update_lag_budget(origin);
    if (lag_frame_budget_ == 0 && !origins_.empty() && origin > origins_.back() - get_catch_up_threshold(interval, 2)) {
      const TimePoint min_origin = std::min(origin, origins_.back()) - kMaxJitter;
      std::erase_if(origins_, [min_origin](TimePoint earlier_origin) { return earlier_origin < min_origin; });
    }
    const TimePoint stall_origin = origins_.empty() ? kNever : update_stall(origin, interval);
    if (stall_origin != kNever) steady_frames_.clear();
    if (timestamp) update_drift({*timestamp, origin});
    origins_.push_back(origin);
    if (origins_.size() > window_frame_count_) origins_.pop_front();
    const TimePoint estimated_origin = std::min(std::ranges::min(origins_), stall_origin);
    last_time_ = std::max(estimated_origin + timestamp.value_or(0us) - capture_delay_, last_time_ + 1us);
    return last_time_;
  }

 private:
  static constexpr Duration kMaxJitter = 30ms;
  // Frames catch up if their delay falls by their interval over this divisor.
  static constexpr int kCatchUpDivisor = 16;
  static constexpr size_t kMinDriftFrameCount = 32;
  // Of a source that keeps to its timestamps, between the halves of the window.
  static constexpr Duration kMaxOriginChange = 5ms;

  struct Stall {
    TimePoint previous_origin;
    TimePoint max_origin;  // Of a frame that catches up.
  };

  struct FrameTiming {
    Duration timestamp;
    TimePoint origin;
  };

  [[nodiscard]] Duration get_drift(Duration interval) const {
    return std::chrono::round<Duration>(interval * drift_ratio_);
  }

  // The fall of the origin at which the delay falls by the real length of `interval` over `divisor`.
  [[nodiscard]] Duration get_catch_up_threshold(Duration interval, int divisor) const {
    return get_drift(interval) + ((interval - get_drift(interval)) / divisor);
  }

  // The smaller drift of the window's two halves counts, so that a burst in one is ignored.
  void update_drift(const FrameTiming& frame) {
    if (!steady_frames_.empty() && frame.origin > steady_frames_.back().origin + kMaxJitter) steady_frames_.clear();
    steady_frames_.push_back(frame);
    if (steady_frames_.size() > 2 * kMinDriftFrameCount) steady_frames_.pop_front();
    if (steady_frames_.size() < kMinDriftFrameCount) return;
    const auto get_ratio = [](const FrameTiming& first, const FrameTiming& last) {
      return to_seconds(first.origin - last.origin) / to_seconds(last.timestamp - first.timestamp);
    };
    const FrameTiming& middle = steady_frames_[steady_frames_.size() / 2];
    drift_ratio_ = std::max(0.0, std::min(get_ratio(steady_frames_.front(), middle), get_ratio(middle, frame)));
  }

  void update_lag_budget(TimePoint origin) {
    if (lag_frame_budget_ > 0) --lag_frame_budget_;
    if (origins_.size() < kMinDriftFrameCount) return;
    const auto middle = origins_.begin() + (std::ssize(origins_) / 2);
    const TimePoint older_origin = *std::min_element(origins_.begin(), middle);
    const TimePoint newer_origin = *std::min_element(middle, origins_.end());
    const TimePoint max_timely_origin = std::min(older_origin, newer_origin) + kMaxJitter;
    const Duration step = origins_.back() - origins_.end()[-2];
    const Duration lag = origins_.back() - max_timely_origin;
    if (origin <= max_timely_origin) {
      if (abs(newer_origin - older_origin) <= kMaxOriginChange) lag_frame_budget_ = window_frame_count_;
    } else if (step > std::max(kMaxJitter, lag / 5) && origin - origins_.back() < step / 4) {
      lag_frame_budget_ = 0;  // A lag that rose in a few steps and then stays is a pause or a stall.
    }
  }

  // Returns the origin before the last stall if the frame catches up with it, and otherwise kNever.
  TimePoint update_stall(TimePoint origin, Duration interval) {
    if (stall_) stall_->previous_origin -= get_drift(interval);
    if (stall_ && origin <= stall_->previous_origin) stall_.reset();
    if (stall_) {
      stall_->max_origin =
          std::min(stall_->max_origin - get_catch_up_threshold(interval, kCatchUpDivisor), origin + (kMaxJitter / 2));
      if (origin <= stall_->max_origin) return stall_->previous_origin;
    }
    const TimePoint min_origin = std::ranges::min(origins_);
    if (origin > (lag_frame_budget_ > 0 ? min_origin : origins_.back()) + kMaxJitter) stall_ = {min_origin, origin};
    return kNever;
  }

  Duration capture_delay_;
  size_t window_frame_count_;
  std::deque<TimePoint> origins_;
  std::optional<Stall> stall_;
  std::deque<FrameTiming> steady_frames_;  // Since the last stall or pause.
  double drift_ratio_ = 0;                 // The origin's fall per unit of timestamp.
  size_t lag_frame_budget_ = 0;            // For this many frames, a later origin is the encoder's lag.
  std::optional<Duration> last_timestamp_;
  TimePoint last_time_ = kDistantPast;
};

}  // namespace viewcast
