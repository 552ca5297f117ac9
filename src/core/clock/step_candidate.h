// A suspected step of a peer's clock against the local one, as when a virtual machine is paused.
//
// It begins when one direction's delay falls far below its base. It is a step if the other direction has risen by as
// much, so that the round trip is unchanged. Otherwise the route has changed.
#pragma once

#include <optional>

#include "core/clock/offset_estimator.h"
#include "core/clock/reference_snapshot.h"

namespace viewcast {

class StepCandidate {
 public:
  enum class State : uint8_t {
    kSuspected,  // The other direction has yet to show whether it has risen.
    kMatched,    // It has, and that must last for OffsetEstimator::kConfirmationTime.
    kConfirmed,  // This state and the next are final.
    kRefuted,
  };

  // Returns a candidate if `exchange`, which `estimator` has yet to record, may be the first of a step.
  static std::optional<StepCandidate> detect_step(TimePoint now, const OffsetEstimator& estimator,
                                                  const OffsetEstimator::Exchange& exchange);
  // The delays of `exchange` are under offset_us. Pass the first exchange too.
  void record_exchange(TimePoint now, OffsetEstimator::Exchange exchange, double offset_us);
  // Requires kConfirmed. Sets `estimator` to the estimate from before the step, shifted by the step.
  ClockStep apply_step(TimePoint now, OffsetEstimator& estimator) const;

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] ClockStep get_step() const;
  // Whether a return to an earlier, shorter round trip explains the packets so far.
  [[nodiscard]] bool may_be_shorter_route() const;
  // Covers the offsets before and after the step, since frames in flight have times from both sides of it.
  [[nodiscard]] TimeInterval get_causal_interval(TimePoint now) const;

 private:
  explicit StepCandidate(const OffsetEstimator& before) : before_(before) {}
  void restart_measurement(TimePoint now, const OffsetEstimator::Exchange& exchange);

  OffsetEstimator before_;  // The delays below are under its offset.
  State state_ = State::kSuspected;
  TimePoint start_time_ = kDistantPast;
  TimePoint match_time_;     // When State::kMatched began.
  bool is_inbound_ = false;  // Which direction has fallen.
  double decrease_us_ = 0;
  double initial_decrease_us_ = 0;
  OffsetEstimator::Delays least_delays_;  // Of the exchanges that began after start_time_.
  int64_t exchange_count_ = 0;
};

}  // namespace viewcast
