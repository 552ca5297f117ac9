#include "sdk/client/capture_aligner.h"

#include <utility>

namespace viewcast {
namespace {

// Time to connect, so that the second tick, which is taken after the first capture, is on the grid.
constexpr Duration kFirstTickDelay = 15ms;
constexpr Duration kMaxTriggerError = 4ms;
constexpr double kMaxRateExcess = 0.002;
// In sensor periods. claim_tick's range holds an exposure for every tick up to this interval.
constexpr double kMaxIntervalRatio = 1.125;

}  // namespace

CaptureAligner::CaptureAligner(const CaptureConfig& config)
    : grid_{.frames_per_second = config.frames_per_second},
      scheduler_(config.max_slew),
      exposures_(config.sensor_frames_per_second > 0 ? 1 / config.sensor_frames_per_second : 0),
      is_sensor_declared_(config.sensor_frames_per_second > 0) {}

void CaptureAligner::set_grid(const TickSchedule& grid) {
  grid_ = grid;
  is_grid_started_ = has_shared_grid_ = true;
}

void CaptureAligner::start_grid(TimePoint tick_time) {
  if (!std::exchange(is_grid_started_, true)) grid_.tick_time = tick_time;
}

TimePoint CaptureAligner::take_tick(TimePoint now) {
  start_grid(now + kFirstTickDelay);
  return scheduler_.take_tick(now, grid_);
}

bool CaptureAligner::select_exposure(TimePoint capture_time) {
  is_application_selecting_ = is_free_running_ = true;
  exposures_.record_exposure(capture_time);
  // A sensor at the rate of the space keeps every exposure, also when a move gives one tick two of them.
  const bool has_surplus = exposures_.get_period_s() * grid_.frames_per_second < 1 - kMaxRateExcess;
  return claim_tick() || !has_surplus;
}

bool CaptureAligner::record_frame(std::optional<TimePoint> tick_time, TimePoint capture_time) {
  bool is_selected = true;
  if (!is_application_selecting_) {
    exposures_.record_exposure(capture_time);
    const bool may_be_triggered = !is_sensor_declared_ && !is_sensor_faster();
    if (tick_time && may_be_triggered) scheduler_.record_capture(*tick_time, capture_time, grid_);
    // A program may capture on the ticks without reporting them. The ticks must not follow such a camera.
    const bool takes_ticks = capture_time < scheduler_.get_last_tick_time() + (2 * grid_.get_period());
    is_free_running_ = !may_be_triggered || !(tick_time ? scheduler_.is_camera_responsive() : takes_ticks);
    if (is_free_running_) is_selected = claim_tick();
  }
  grid_state_ = classify_capture(is_free_running_ || scheduler_.is_slewed() ? std::nullopt : tick_time, capture_time);
  return is_selected || !is_sensor_faster();
}

bool CaptureAligner::claim_tick() {
  const TimePoint exposure_time = exposures_.get_exposure_time();
  start_grid(exposure_time);
  const TimePoint tick_time = grid_.find_nearest_tick(exposure_time);
  // Distinct ticks are at least half a period apart, and steering moves one tick by much less.
  if (tick_time < claimed_tick_time_ + (grid_.get_period() * 2 / 5)) return false;
  if (is_sensor_faster()) {
    const double period_s = exposures_.get_period_s();
    const double dominant_interval_s = to_seconds(exposures_.compute_dominant_interval());
    const double interval_s = dominant_interval_s > kMaxIntervalRatio * period_s ? dominant_interval_s : period_s;
    // The range is longer than one interval, so that jitter cannot leave a tick without an exposure.
    const double offset_periods = to_seconds(exposure_time - tick_time) / interval_s;
    if (offset_periods < -0.5 || offset_periods > kMaxIntervalRatio - 0.5) return false;
  }
  claimed_tick_time_ = tick_time;
  return true;
}

bool CaptureAligner::is_sensor_faster() const {
  const double period_ratio = exposures_.get_period_s() * grid_.frames_per_second;
  return period_ratio > 0 && period_ratio < 0.9;
}

Duration CaptureAligner::get_grid_offset(TimePoint capture_time) const {
  return has_shared_grid_ ? capture_time - grid_.find_nearest_tick(capture_time) : Duration{};
}

GridState CaptureAligner::classify_capture(std::optional<TimePoint> tick_time, TimePoint capture_time) const {
  if (!has_shared_grid_) return GridState::kUnaligned;
  if (std::chrono::abs(get_grid_offset(capture_time)) <= kMaxTriggerError) return GridState::kOnGrid;
  const bool follows_ticks = tick_time && std::chrono::abs(capture_time - *tick_time) <= kMaxTriggerError &&
                             std::chrono::abs(scheduler_.get_capture_offset()) <= kMaxTriggerError;
  return follows_ticks ? GridState::kUnaligned : GridState::kMissed;
}

}  // namespace viewcast
