// What one session knows about the peer's monotonic clock: an offset for scheduling, and causal bounds for proofs.
//
// The offset is the OffsetEstimator's, unless the gateway has corrected it by the time references. While a
// StepCandidate is pending, the estimator continues as after a route change, and the bounds also cover the step.
#pragma once

#include <optional>

#include "core/clock/clock_report.h"
#include "core/clock/step_candidate.h"

namespace viewcast {

// What the packets of one session say at `time`, without any correction.
struct PacketEstimate {
  TimePoint time;
  Duration offset{};  // Peer time minus local time.
  double skew = 0;
  Duration absolute_error{};
  TimeInterval causal_interval;  // The offsets under which no packet arrived before it was sent.
  PathDelays delays;             // The least of the last few packets, under `offset`.
  PathDelays base_delays;        // Under `offset`.
  bool is_established = false;   // As in OffsetEstimator.
  ClockStep last_step;
  bool has_step_candidate = false;
};

// Replaces the packet estimate's offset at `time`, and drifts with its skew.
struct ClockCorrection {
  TimePoint time;
  Duration offset{};
  Duration error{};  // The proved bound on the error of `offset`.
};

class PeerClock {
 public:
  // A packet that left here at local_send_time arrived at peer_receive_time.
  void record_outbound_packet(TimePoint local_send_time, TimePoint peer_receive_time);
  // A packet that left the peer at peer_send_time arrives `now`. Call it after the outbound packets that it reports.
  void record_inbound_packet(TimePoint now, TimePoint peer_send_time);
  // Applies to to_local_time and get_offset until the next call.
  void set_correction(const std::optional<ClockCorrection>& correction) { correction_ = correction; }

  // True after one packet in each direction. The functions below require it.
  [[nodiscard]] bool is_ready() const { return estimator_.get_state() != OffsetEstimator::State::kUnmeasured; }
  [[nodiscard]] TimePoint to_local_time(TimePoint peer_time) const;
  // Peer time minus local time.
  [[nodiscard]] Duration get_offset(TimePoint now) const;
  // The bound on the error of get_offset, at any asymmetry. Without a correction it is at least the one-way delay.
  [[nodiscard]] Duration get_absolute_error_bound(TimePoint now) const;
  [[nodiscard]] PacketEstimate get_packet_estimate(TimePoint now) const;
  [[nodiscard]] Duration get_base_round_trip_time() const { return estimator_.get_base_round_trip_time(); }
  // False while a large shift of the offset waits for confirmation.
  [[nodiscard]] bool is_settled() const { return estimator_.get_state() != OffsetEstimator::State::kConfirming; }
  [[nodiscard]] int64_t get_exchange_count() const { return estimator_.get_exchange_count(); }

  // False early in the acquisition, which takes a step for part of the offset.
  [[nodiscard]] bool can_detect_steps() const { return estimator_.has_confirmed_bases(); }
  [[nodiscard]] const ClockStep& get_last_step() const { return last_step_; }
  // The step that waits for confirmation, unless a return to an earlier round trip explains its packets so far.
  [[nodiscard]] std::optional<ClockStep> get_suspected_step() const;
  [[nodiscard]] bool is_suspected_step_matched() const {
    return step_candidate_ && step_candidate_->get_state() == StepCandidate::State::kMatched;
  }
  // When the last packet arrived that did not show the suspected step, or else the last step.
  [[nodiscard]] TimePoint get_time_before_step() const {
    return step_candidate_ ? stepless_packet_time_ : time_before_last_step_;
  }

 private:
  // Returns whether `exchange` confirms a step, which the offset has then followed.
  bool follow_clock_step(TimePoint now, const OffsetEstimator::Exchange& exchange);
  [[nodiscard]] Duration compute_packet_error(TimePoint now) const;

  OffsetEstimator estimator_;
  OffsetEstimator::Exchange exchange_;  // Since the last inbound packet.
  std::optional<StepCandidate> step_candidate_;
  TimePoint stepless_packet_time_ = kDistantPast;
  ClockStep last_step_;
  TimePoint time_before_last_step_ = kDistantPast;
  std::optional<ClockCorrection> correction_;
};

}  // namespace viewcast
