// The offset between a peer's monotonic clock and the local one.
//
// Under the current offset, each direction has a base delay: the least delay seen. Queueing and process pauses only add
// to it, for any length of time, so a delay above the base says nothing about the clock. Drift shows as one direction
// falling below its base while the round trip does not, and only that moves the offset and teaches the skew.
//
// A round trip below the sum of the bases, or one that stays above it, is a route change. It moves the bases and not
// the offset. What small changes leave of a difference between the bases is taken for error and removed slowly, so
// errors cannot accumulate; a large step in one direction is remembered as path asymmetry. The asymmetry at the start
// cannot be observed and is taken as 0, again when a queue that has stood since then drains. A negative delay, as after
// a suspended machine, restarts the estimate. A route that has become asymmetric has the packet times of one that was
// asymmetric at the start and has healed, so the estimate reports both offsets.
//
// One direction that falls by as much as the other rises, in the same round trip, is a step of a clock, as when a
// virtual machine is paused. The offset follows it, and the error bound covers it until the round trip is known.
//
// Every packet also limits the offset's error: by its whole delay outright, and by its excess over the base if the base
// is the true delay. The limits age by the drift that the skew may miss. Until several packets have repeated both
// bases, the estimate stays in acquisition, where any lower delay replaces the offset.
//
// What one session cannot observe, a gateway learns from references and other sessions, and sets as a correction.
#pragma once

#include <array>
#include <limits>
#include <memory>
#include <optional>

#include "core/base/units.h"
#include "core/clock/clock_report.h"
#include "core/clock/delay_window.h"
#include "core/wire/time_interval.h"

namespace viewcast {

// What the packets of one session say at `time`, without any correction.
struct PacketEstimate {
  TimePoint time;
  Duration offset{};  // Peer time minus local time.
  double skew = 0;
  Duration absolute_error{};
  Duration excess_error{};
  // The excess error of the offset under which base_delays are equal.
  Duration symmetric_error = kMaxClockError;
  TimeInterval causal_interval;  // The offsets under which no packet arrived before it was sent.
  PathDelays delays;             // The least of the last few packets, under `offset`.
  PathDelays base_delays;        // Under `offset`.
  bool is_established = false;   // From now on, no change of the path moves the offset.
  Duration least_round_trip{};
  ClockStep last_step;
  bool has_step_candidate = false;
  // If one direction has stayed shorter than at the start: what to add to `offset` if that was the end of a queue.
  Duration drained_queue_bias{};
  // If a route change has left the directions unequal: what to add to `offset` if it has made them equal instead.
  Duration healed_route_bias{};
  // While one direction has a queue that may never have been empty: the most by which that has shifted `offset`.
  Duration standing_queue_error{};
  bool is_queue_standing = false;  // Whether a varying delay causes that error, and not only an inflation.
  Duration inflation{};            // As in PeerClock::set_inflation.
};

// Replaces the packet estimate's offset at `time`, and drifts with its skew.
struct ClockCorrection {
  TimePoint time;
  Duration offset{};
  // The errors of such offsets cancel along a route, apart from those of its two ends, so the hop adds none.
  bool is_from_references = false;
  Duration max_error = kMaxClockError;  // The excess error bound of `offset` that a parallel session has proved.
  Duration alternative_error{};         // Adds to that bound, and covers the offsets that no evidence excludes.
};

class PeerClock {
 public:
  static constexpr double kMaxSkew = 1000e-6;
  static constexpr double kMaxSkewError = PeerClockBound::kMaxSkewError;

  // A packet that left here at local_send_time arrived at peer_receive_time.
  void record_outbound_packet(TimePoint local_send_time, TimePoint peer_receive_time);
  // A packet that left the peer at peer_send_time arrives `now`. Call it after the outbound packets that it reports.
  void record_inbound_packet(TimePoint now, TimePoint peer_send_time);
  // Counts packets and their losses, apart from outages. A queue that overflows has a constant delay, as a route has.
  void record_outbound_losses(int64_t packet_count, int64_t lost_count) {
    outbound_queue_.record_losses(packet_count, lost_count);
  }
  void record_inbound_losses(int64_t packet_count, int64_t lost_count) {
    inbound_queue_.record_losses(packet_count, lost_count);
  }

  // True after one packet in each direction. The functions below require it.
  [[nodiscard]] bool is_ready() const { return exchange_count_ > 0; }
  [[nodiscard]] TimePoint to_local_time(TimePoint peer_time) const;
  // Peer time minus local time.
  [[nodiscard]] Duration get_offset(TimePoint now) const;
  [[nodiscard]] double get_skew_ppm() const { return skew_ * 1e6; }
  // The least so far; once the estimate is established, the least of about the last second.
  [[nodiscard]] Duration get_base_round_trip_time() const;
  // False while a large correction waits for confirmation.
  [[nodiscard]] bool is_settled() const { return disagreement_time_ == kNever; }
  [[nodiscard]] int64_t get_exchange_count() const { return exchange_count_; }
  [[nodiscard]] const ClockStep& get_last_step() const { return last_step_; }
  // The step that waits for confirmation, unless a return to an earlier round trip explains its packets so far.
  [[nodiscard]] std::optional<ClockStep> get_suspected_step() const;
  // Whether the other direction has risen by as much. Until then, a route that gets shorter gives the same packet
  // times.
  [[nodiscard]] bool is_suspected_step_matched() const {
    return step_candidate_ && step_candidate_->match_time != kNever;
  }
  // False early in the acquisition, which takes a step for part of the offset.
  [[nodiscard]] bool can_detect_steps() const;
  // When the last packet arrived that did not show the suspected step, or else the last step.
  [[nodiscard]] TimePoint get_time_before_step() const {
    return step_candidate_ ? step_candidate_->before->recent_time_ : time_before_last_step_;
  }
  // The bound that follows from delays being positive. It is at least the one-way delay.
  [[nodiscard]] Duration get_absolute_error_bound(TimePoint now) const;
  // The bound on what queues, stalls and drift have added to the error that the path's asymmetry causes.
  [[nodiscard]] Duration get_excess_error_bound(TimePoint now) const;
  // The least outbound delay under get_offset. No delay is negative, so to_local_time is too late by at most this much.
  [[nodiscard]] Duration get_return_delay(TimePoint now) const;

  [[nodiscard]] PacketEstimate get_packet_estimate(TimePoint now) const;
  // Applies to to_local_time, get_offset and get_excess_error_bound until the next call.
  void set_correction(const std::optional<ClockCorrection>& correction);
  // By how much a new session's round trip exceeds that of earlier ones, as this end and the peer know them. Meanwhile,
  // a steady delay does not exclude a queue in one direction.
  void set_inflation(Duration inflation) { inflation_ = inflation; }
  void set_peer_inflation(Duration inflation) { peer_inflation_ = inflation; }
  [[nodiscard]] Duration get_inflation() const { return inflation_; }
  // Whether every site has a time source, so that no promise rests on this estimate.
  void set_timing_proved(bool is_proved) { is_timing_proved_ = is_proved; }
  [[nodiscard]] bool is_timing_proved() const { return is_timing_proved_; }
  // The gateway has stored this session's delays, so a new session with the same round trip can recall its asymmetry.
  void mark_path_remembered() { is_path_remembered_ = true; }
  [[nodiscard]] bool is_path_remembered() const { return is_path_remembered_; }

 private:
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

  // The excess error bound at `time`, and the sum of the offset's shifts since.
  struct HeldError {
    TimePoint time;
    double bound_us = std::numeric_limits<double>::infinity();
    double shift_us = 0;
  };

  // A route's delay rests at its base for seconds on end, and a queue's rises and falls unless it overflows.
  struct QueueEvidence {
    int steady_epoch_count = 0;  // Consecutive ones, until they prove the base.
    int varying_epoch_count = 0;
    int64_t packet_count = 0;
    int64_t lost_count = 0;
    bool has_early_queue = false;  // The delay stood far above the base before the estimate was established.
    bool is_queue_standing = false;
    TimePoint queue_start_time;
    TimePoint queue_time;                  // When the delay last stood far above the base.
    TimePoint base_time;                   // When it was last at the base.
    TimePoint excess_start_time = kNever;  // Since when it has exceeded the base by more than a paced backlog.
    TimePoint rest_start_time;
    double rest_round_trip_us = 0;  // Of the bases, at rest_start_time.

    void record_losses(int64_t new_packet_count, int64_t new_lost_count) {
      packet_count += new_packet_count;
      lost_count += new_lost_count;
    }
    [[nodiscard]] double get_loss_ratio() const;
    // `reverse` is of the other direction.
    [[nodiscard]] bool may_overflow(const QueueEvidence& reverse) const;
    void record_epoch(bool is_at_base, bool is_dense);
    // Whether the delay may still include a queue that has lately stood far above the base.
    bool update_rest(TimePoint now, double excess_us, double base_round_trip_us);
    [[nodiscard]] bool has_queue_stood_since_start(const QueueEvidence& reverse) const;
  };

  // A route's delay changes at once and then rests. A transfer's queue also rests, but grows to that length gradually.
  struct RouteAsymmetry {
    static constexpr int kMaxChangeCount = 2;  // One for each direction.

    double level_us = 0;       // Of the longer direction.
    int change_count = 0;      // Of level_us, since it last rested or the directions were equal.
    bool has_outlier = false;  // Only the last epoch was slightly above level_us, as when its one packet was queued.
    TimePoint level_time;
    std::array<double, kMaxChangeCount> first_levels_us{};  // level_us after each of the first changes.
    double bias_us = 0;                                     // As PacketEstimate::healed_route_bias.
    std::optional<Delays> rested_delays;  // Of the route that set bias_us, until the directions are equal below it.
    TimePoint symmetry_time = kNever;     // Since when the directions have been equal above rested_delays.

    void record_epoch(TimePoint now, const Delays& delays, double acquired_round_trip_us);
    // Whether queues on top of rested_delays explain `delays`.
    [[nodiscard]] bool may_be_queued(const Delays& delays) const;
    void record_symmetric_epoch(TimePoint now, const Delays& delays, double acquired_round_trip_us);
    void change_level(TimePoint now, double new_level_us);
  };

  // One direction has fallen far below its base, and the other has yet to show whether it rose by as much.
  struct StepCandidate {
    std::shared_ptr<const PeerClock> before;  // The delays below are under its offset.
    TimePoint start_time;
    bool is_inbound = false;  // Which direction has fallen.
    double decrease_us = 0;
    double initial_decrease_us = decrease_us;
    Delays least;  // Of the exchanges that began after start_time.
    int exchange_count = 0;
    TimePoint match_time = kNever;  // Since when `least` has had the earlier round trip.
  };

  // Returns whether exchange_ confirms a step, which the offset has then followed.
  bool follow_clock_step(TimePoint now);
  void apply_clock_step(TimePoint now, const StepCandidate& candidate);
  // The bases, or the last epoch's delays where a longer route or more than a paced queue has raised them.
  [[nodiscard]] Delays get_standing_delays() const;
  // How far only one direction of `delays` is below its base, if no noise or drained queue explains that. Otherwise 0.
  [[nodiscard]] double compute_sudden_decrease_us(TimePoint now, const Delays& delays) const;
  [[nodiscard]] double predict_offset_us(TimePoint time) const;
  [[nodiscard]] bool is_acquiring(TimePoint now) const;
  [[nodiscard]] bool is_established(TimePoint now) const;
  [[nodiscard]] bool is_acquisition_refuted(TimePoint now) const;
  [[nodiscard]] bool is_path_fastest() const;
  [[nodiscard]] bool is_inflated() const { return inflation_ > 0us || peer_inflation_ > 0us; }
  [[nodiscard]] TimeInterval compute_causal_interval(TimePoint now) const;
  // Of the offset under which the bases' asymmetry exceeds the path's by residual_us.
  [[nodiscard]] double compute_base_error_us(TimePoint now, double residual_us) const;
  [[nodiscard]] Duration compute_excess_error(TimePoint now) const;
  [[nodiscard]] double compute_longer_route_bound_us(TimePoint now) const;
  [[nodiscard]] double compute_drained_queue_bias_us(const Delays& delays) const;
  [[nodiscard]] Delays get_recent_delays(TimePoint now) const;
  [[nodiscard]] Delays compute_base_uncertainty() const;
  [[nodiscard]] double get_base_decrease_us() const;
  void record_exchange(TimePoint now);
  void restart_acquisition();
  void update_standing_queues(TimePoint now);
  void shift_offset(TimePoint now, double shift_us);
  void shift_offset_and_bases(TimePoint now, double shift_us);
  void acquire_offset(TimePoint now);
  void track_offset(TimePoint now);
  void update_held_error(TimePoint now);
  void reduce_asymmetry(TimePoint now);
  void lower_base_delays(TimePoint now);
  void raise_base_delays();
  void set_base_delays(const Delays& delays);
  [[nodiscard]] double compute_drift_step_us() const;

  TimePoint start_time_;
  TimePoint disagreement_time_ = kNever;  // Since when a large shift during acquisition has waited.
  TimePoint restart_time_ = kNever;       // Of the last negative delay, until an exchange has begun after it.
  int64_t exchange_count_ = 0;
  TimePoint reference_time_;
  double offset_us_ = 0;  // At reference_time_.
  double skew_ = 0;
  double drift_step_us_ = 0;  // The last epoch's. A queue that has drained may have been taken for drift.

  Delays base_;
  Delays epoch_;  // The least of about a second.
  Delays last_epoch_;
  Delays period_;  // The least of several epochs.
  int epoch_exchange_count_ = 0;
  int dense_epoch_count_ = 0;  // Consecutive epochs with several exchanges.
  int period_epoch_count_ = 0;
  double least_round_trip_us_ = 0;
  double acquired_round_trip_us_ = 0;
  TimePoint shortening_time_ = kNever;  // Since when one direction has been far shorter than at the acquisition.
  bool has_stayed_shorter_ = false;
  double epoch_round_trip_us_ = 0;
  double path_asymmetry_us_ = 0;
  RouteAsymmetry route_asymmetry_;
  QueueEvidence outbound_queue_;
  QueueEvidence inbound_queue_;

  std::optional<StepCandidate> step_candidate_;
  ClockStep last_step_;
  TimePoint time_before_last_step_ = kDistantPast;
  // The excess error bound covers last_step_ until this time or the next correction, which may dispute the step.
  TimePoint step_review_end_time_ = kDistantPast;

  TimePoint exchange_start_time_ = kNever;  // When the first packet of exchange_ left.
  Delays exchange_;                         // The least since the last inbound packet.
  Delays recent_;                           // The least so far, each aged by the unknown drift until recent_time_.
  TimePoint recent_time_;
  DelayWindow outbound_window_;
  DelayWindow inbound_window_;
  Delays base_uncertainty_;  // By how much each base may exceed the delay without queues and stalls.
  HeldError held_error_;
  bool are_bases_confirmed_ = false;

  std::optional<ClockCorrection> correction_;
  Duration error_at_correction_{};
  Duration inflation_{};
  Duration peer_inflation_{};
  bool is_path_remembered_ = false;
  bool is_timing_proved_ = false;
};

}  // namespace viewcast
