// Relates one camera's captures to the ticks of the space.
//
// A triggered camera captures on the ticks. A free-running one gives each tick its nearest exposure, and is advertised
// as a rig, so that the space keeps its ticks away from the midpoints between exposures. Every camera of a rig then
// makes the same choice by itself. Until a gateway has stated the grid, the ticks run freely.
#pragma once

#include <optional>

#include "core/wire/frame_envelope.h"
#include "sdk/client/capture_scheduler.h"
#include "sdk/client/exposure_model.h"

namespace viewcast {

struct CaptureConfig {
  double frames_per_second = 15;        // Until set_grid.
  double sensor_frames_per_second = 0;  // Nominal; 0 unless the sensor is declared as free-running.
  double max_slew = 0;                  // As for CaptureScheduler.
};

class CaptureAligner {
 public:
  explicit CaptureAligner(const CaptureConfig& config);

  void set_grid(const TickSchedule& grid);
  TimePoint take_tick(TimePoint now);
  // Whether the exposure is the one for a tick. From the first call on, the application does the selection.
  bool select_exposure(TimePoint capture_time);
  // Records a frame that the application publishes. Returns false for a surplus exposure of a sensor that is faster
  // than the space.
  bool record_frame(std::optional<TimePoint> tick_time, TimePoint capture_time);

  // `capture_time` less its tick; 0 without a shared grid.
  [[nodiscard]] Duration get_grid_offset(TimePoint capture_time) const;
  // Of the last record_frame.
  [[nodiscard]] GridState get_grid_state() const { return grid_state_; }
  [[nodiscard]] bool has_shared_grid() const { return has_shared_grid_; }
  [[nodiscard]] double get_frames_per_second() const { return grid_.frames_per_second; }
  // Whether the exposures keep a phase that a jump of the ticks does not change.
  [[nodiscard]] bool is_rig() const { return (is_free_running_ || scheduler_.is_slewed()) && exposures_.is_regular(); }
  [[nodiscard]] const ExposureModel& get_exposures() const { return exposures_; }

 private:
  void start_grid(TimePoint tick_time);
  // Assigns the last exposure to a tick, if it is the nearest one to a tick that has none yet.
  bool claim_tick();
  [[nodiscard]] bool is_sensor_faster() const;
  [[nodiscard]] GridState classify_capture(std::optional<TimePoint> tick_time, TimePoint capture_time) const;

  TickSchedule grid_;
  CaptureScheduler scheduler_;
  ExposureModel exposures_;
  bool is_sensor_declared_;
  bool is_grid_started_ = false;
  bool has_shared_grid_ = false;
  bool is_application_selecting_ = false;
  bool is_free_running_ = false;
  TimePoint claimed_tick_time_ = kDistantPast;
  GridState grid_state_ = GridState::kUnaligned;
};

}  // namespace viewcast
