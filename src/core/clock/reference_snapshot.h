// What a ReferenceTracker knows beyond its latest readings. A gateway stores it for its next start, and sends it to its
// siblings. Times are on the gateway's clock, which outlasts the process until the machine reboots.
#pragma once

#include <optional>

#include "core/wire/time_reference.h"

namespace viewcast {

// A map from the gateway's clock to reference time, whose error grows with the distance from `time`.
struct ReferenceModel {
  // Of an oscillator whose rate has not been measured.
  static constexpr float kMaxUnknownSkew = 1000e-6F;

  TimePoint time;
  Duration offset{};
  Duration error{};
  float skew = 0;
  float skew_error = kMaxUnknownSkew;

  [[nodiscard]] ReferenceModel extrapolate_to(TimePoint now) const {
    const double age_s = to_seconds(now - time);
    return {.time = now,
            .offset = offset + from_seconds(age_s * static_cast<double>(skew)),
            .error = error + from_seconds(std::abs(age_s) * static_cast<double>(skew_error)),
            .skew = skew,
            .skew_error = skew_error};
  }
  [[nodiscard]] TimeReference make_reference(ReferenceState state) const {
    return {.state = state, .time = time, .offset = offset, .skew = skew, .error = error};
  }
  [[nodiscard]] TimeInterval get_interval() const { return TimeInterval::from_middle(offset, error); }
  [[nodiscard]] bool is_consistent_with(const ReferenceModel& other) const {
    return extrapolate_to(other.time).get_interval().overlaps(other.get_interval());
  }
  [[nodiscard]] bool is_valid() const {
    return make_reference(ReferenceState::kTracking).is_valid() && skew_error >= 0 && skew_error <= 3 * kMaxClockSkew;
  }

  static auto tie_fields(auto& self) {
    return std::tie(self.time, self.offset, self.error, self.skew, self.skew_error);
  }
};

// A jump of the time source, of which it is still unknown whether it was a fault or a correction.
struct ReferenceStep {
  TimePoint time;  // Of the last reading before it.
  ReferenceModel earlier;
  Duration initial_error{};  // Of `earlier`, at `time`.
  Duration size{};           // The sum of the source's jumps since `earlier`.
  // Packets show a shift of this size, as after a pause of the gateway's clock or opposite changes of a route.
  bool may_be_pause = false;

  [[nodiscard]] bool is_valid() const {
    return is_valid_clock_value(time.time_since_epoch()) && earlier.is_valid() && is_valid_clock_error(initial_error) &&
           is_valid_clock_value(size);
  }

  static auto tie_fields(auto& self) {
    return std::tie(self.time, self.earlier, self.initial_error, self.size, self.may_be_pause);
  }
};

struct ReferenceSnapshot {
  ReferenceModel source;
  TimePoint reading_time;  // Of the last reading on which `source` rests, which may be a sibling's.
  // Since when every step of the source has been noticed. Empty during the first readings.
  std::optional<TimePoint> tracking_start_time;
  std::optional<ReferenceStep> step;
  std::optional<TimePoint> invalid_end_time;

  [[nodiscard]] bool is_valid() const {
    return source.is_valid() && is_valid_clock_value(reading_time.time_since_epoch()) && (!step || step->is_valid());
  }
  // Converts the snapshot to a clock that reads clock_offset more.
  void shift_clock(Duration clock_offset) {
    const auto shift_model = [clock_offset](ReferenceModel& model) {
      model.time += clock_offset;
      model.offset -= clock_offset;
    };
    shift_model(source);
    reading_time += clock_offset;
    if (tracking_start_time) *tracking_start_time += clock_offset;
    if (invalid_end_time) *invalid_end_time += clock_offset;
    if (!step) return;
    step->time += clock_offset;
    shift_model(step->earlier);
  }

  static auto tie_fields(auto& self) {
    return std::tie(self.source, self.reading_time, self.tracking_start_time, self.step, self.invalid_end_time);
  }
};

// A peer's clock jumped by `size` against the local one, at about `time` on the local clock. Clocks only lose time, as
// when a virtual machine is paused, so a positive step is a pause of the local clock.
struct ClockStep {
  TimePoint time = kDistantPast;
  Duration size{};

  bool operator==(const ClockStep&) const = default;
};

}  // namespace viewcast
