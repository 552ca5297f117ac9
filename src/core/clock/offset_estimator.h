// Estimates the offset between a peer's monotonic clock and the local one from the least delays of their packets, and
// bounds it by causality: no packet arrives before it was sent.
//
// Under the current offset, each direction has a base delay, which is the least delay seen. Queues and process pauses
// only add to it, so a delay above the base says nothing about the clock. Drift shows as one direction falling below
// its base while the round trip does not, and only that updates the skew. A round trip below the sum of the bases, or
// one that stays above it, is a route change and moves the bases.
//
// The estimate converges to the offset under which the bases are equal, so it is wrong by half of the route's
// asymmetry. Proofs must use get_causal_interval or get_error_bound, which hold at any asymmetry.
#pragma once

#include <compare>
#include <limits>

#include "core/base/units.h"
#include "core/clock/delay_window.h"
#include "core/wire/time_reference.h"

namespace viewcast {

class OffsetEstimator {
 public:
  static constexpr double kMaxSkew = 1000e-6;
  static constexpr double kNoiseUs = 500;
  // A smaller change of one direction may be a queue that comes or goes.
  static constexpr double kMinStepUs = 7000;
  // Both directions report one route change or clock step within this time.
  static constexpr Duration kConfirmationTime = 400ms;
  static constexpr int64_t kConfirmationExchangeCount = 3;

  // A negative delay, as after a suspended machine, restarts the acquisition from any state.
  enum class State : uint8_t {
    kUnmeasured,  // No packet has been recorded in one of the directions.
    kAcquiring,   // Any lower delay replaces the offset, until several packets have repeated both bases.
    kConfirming,  // During the acquisition, a shift above kMinStepUs waits for kConfirmationTime.
    kTracking,    // The offset and the skew are updated once per epoch of about a second.
  };

  // One value per direction, under the current offset.
  struct Delays {
    double outbound_us = std::numeric_limits<double>::infinity();
    double inbound_us = std::numeric_limits<double>::infinity();

    [[nodiscard]] double get_round_trip_us() const { return outbound_us + inbound_us; }
    [[nodiscard]] double get_asymmetry_us() const { return (outbound_us - inbound_us) / 2; }
    [[nodiscard]] double get_maximum_us() const { return std::max(outbound_us, inbound_us); }
    [[nodiscard]] Delays get_sum(double outbound_addend_us, double inbound_addend_us) const {
      return {.outbound_us = outbound_us + outbound_addend_us, .inbound_us = inbound_us + inbound_addend_us};
    }
    void take_minimum(const Delays& other);
    void take_maximum(const Delays& other);
  };

  // One inbound packet, and the least delay of the outbound packets that it reports.
  struct Exchange {
    TimePoint start_time = kNever;  // When the first of those outbound packets left.
    Delays delays;
  };

  void record_exchange(TimePoint now, const Exchange& exchange);
  // `delays` are the least since a clock step, under the offset before it. Returns the size of the step.
  Duration apply_step(TimePoint now, const Delays& delays);

  [[nodiscard]] State get_state() const { return state_; }
  // Peer time minus local time.
  [[nodiscard]] double predict_offset_us(TimePoint time) const;
  [[nodiscard]] TimePoint get_update_time() const { return update_time_; }
  [[nodiscard]] double get_skew() const { return skew_; }
  [[nodiscard]] int64_t get_exchange_count() const { return exchange_count_; }
  // Whether the bases are of at least 5 s of packets.
  [[nodiscard]] bool is_established(TimePoint now) const;
  [[nodiscard]] bool has_confirmed_bases() const;

  // The functions below require a state other than kUnmeasured.
  // The offsets under which no packet arrived before it was sent.
  [[nodiscard]] TimeInterval get_causal_interval(TimePoint now) const;
  // The bound on the estimate's error that follows from it. It is at least half the round trip.
  [[nodiscard]] Duration get_error_bound(TimePoint now) const;
  // The least so far; once the estimate is established, the least of about the last second.
  [[nodiscard]] Duration get_base_round_trip_time() const;
  [[nodiscard]] const Delays& get_base_delays() const { return base_; }
  // The least of the last few packets.
  [[nodiscard]] Delays get_latest_delays() const;
  // By how much the sum of the bases exceeds the least one so far.
  [[nodiscard]] double get_round_trip_increase_us() const { return base_.get_round_trip_us() - least_round_trip_us_; }
  // How far only one direction of `delays` is below its base, if no noise or drained queue explains that. Otherwise 0.
  [[nodiscard]] double compute_sudden_decrease_us(TimePoint now, const Delays& delays) const;
  // Whether the current epoch has had such a decrease. The bases follow it only at the end of the epoch.
  [[nodiscard]] bool has_pending_decrease(TimePoint now) const { return compute_sudden_decrease_us(now, epoch_) > 0; }
  // Compares round_trip_us with the path's round trip, within the measurement error of a clock step of step_us.
  [[nodiscard]] std::weak_ordering compare_round_trip(double round_trip_us, double step_us) const;

 private:
  // The bases, or the delays of `least` where a longer route or more than a paced queue has raised them.
  [[nodiscard]] Delays get_standing_delays(const Delays& least) const;
  // Those that several packets have shown. An idle session's epoch has one packet, which a stall may have delayed.
  [[nodiscard]] Delays get_repeated_standing_delays() const;
  // Per direction, the repeated standing delay or the last epoch's, whichever fits the round trip of `delays` better.
  [[nodiscard]] Delays match_standing_delays(const Delays& delays) const;
  [[nodiscard]] bool is_path_fastest() const { return get_round_trip_increase_us() < 2 * kNoiseUs; }
  [[nodiscard]] Delays get_recent_delays(TimePoint now) const;
  [[nodiscard]] Delays compute_base_uncertainty() const;
  [[nodiscard]] double get_base_decrease_us() const;
  [[nodiscard]] double compute_drift_step_us() const;
  void restart_after_negative_delay(TimePoint now, const Exchange& exchange);
  void restart_acquisition();
  void shift_offset(TimePoint now, double shift_us);
  void shift_offset_and_bases(TimePoint now, double shift_us);
  void acquire_offset(TimePoint now);
  void track_offset(TimePoint now);
  void lower_base_delays(TimePoint now);
  void raise_base_delays();

  State state_ = State::kUnmeasured;
  TimePoint start_time_;             // Of the acquisition.
  TimePoint confirmation_end_time_;  // Of State::kConfirming.
  TimePoint restart_time_ = kNever;  // Of the last negative delay, until an exchange has begun after it.
  int64_t exchange_count_ = 0;
  TimePoint update_time_;
  double offset_us_ = 0;  // At update_time_.
  double skew_ = 0;

  Delays base_;
  Delays base_uncertainty_;  // By how much each base may exceed the delay without queues and stalls.
  Delays epoch_;             // The least of about a second.
  Delays last_epoch_;
  Delays period_;  // The least of several epochs.
  int period_epoch_count_ = 0;
  double least_round_trip_us_ = 0;
  Delays recent_;  // The least so far, each aged by the unknown drift until recent_time_.
  TimePoint recent_time_;
  DelayWindow outbound_window_;
  DelayWindow inbound_window_;
};

inline Duration round_microseconds(double microseconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::micro>(microseconds));
}

}  // namespace viewcast
