// Turns a host's readings into the gateway's TimeReference, and decides whether to trust it.
//
// The oscillator never steps, so two consecutive readings whose intervals are disjoint prove that one is wrong. The
// earlier one is then extrapolated, until the source returns to it or the packets prefer the later one. After a small
// step, the error covers both. The same holdover bridges a source that gives no readings, or much coarser ones, as a
// restarted chronyd does. Its error grows with the drift that the measured skew may miss.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "core/clock/reference_reading.h"
#include "core/wire/time_reference.h"

namespace viewcast {

// What packets and the other sites' references say about a reference.
enum class ReferenceVerdict : uint8_t { kUndecided, kCorroborated, kRefuted };

class ReferenceTracker {
 public:
  // A time daemon corrects a wrong step well within this time, so a step that lasts longer was the correction.
  static constexpr Duration kMaxHoldoverTime = 10min;
  // Outlasts the restart of the gateway whose packets refuted the reference.
  static constexpr Duration kDistrustTime = 10s;

  // Ignores a reading that is not later than the previous one, or whose error is not in [0, kMaxClockError / 2].
  void record_reading(const ReferenceReading& reading);
  // Takes over what a sibling knew before this gateway started: a step, or a reference that is much finer than the own
  // one. `sibling` is trusted, and on the own clock.
  void inherit_reference(const TimeReference& sibling);
  void update_trust(TimePoint now, const std::function<ReferenceVerdict(const TimeReference&)>& judge_reference);
  // Its error holds at `now`.
  [[nodiscard]] TimeReference get_reference(TimePoint now) const;

 private:
  struct Model {
    ReferenceReading reading;
    double skew = 0;
    double skew_error = 0;

    [[nodiscard]] TimeReference extrapolate_reading(TimePoint now, ReferenceState state) const;
    [[nodiscard]] bool is_consistent_with(const ReferenceReading& later) const;
  };

  [[nodiscard]] Model fit_model() const;
  void inherit_step(const TimeReference& stepped, const Model& own_model);

  std::deque<ReferenceReading> readings_;  // The latest since the last step.
  std::optional<Model> model_;
  std::optional<Model> model_before_step_;
  std::deque<ReferenceReading> readings_before_step_;
  TimePoint distrust_end_time_ = kDistantPast;
};

}  // namespace viewcast
