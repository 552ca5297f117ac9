#include "core/clock/peer_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/error.h"

namespace viewcast {
namespace {

PathDelays round_delays(const OffsetEstimator::Delays& delays) {
  VIEWCAST_ASSERT(std::isfinite(delays.get_round_trip_us()));
  return {.outbound = round_microseconds(delays.outbound_us), .inbound = round_microseconds(delays.inbound_us)};
}

}  // namespace

void PeerClock::record_outbound_packet(TimePoint local_send_time, TimePoint peer_receive_time) {
  const auto transit_time_us = static_cast<double>((peer_receive_time - local_send_time).count());
  exchange_.start_time = std::min(exchange_.start_time, local_send_time);
  exchange_.delays.take_minimum({.outbound_us = transit_time_us - estimator_.predict_offset_us(local_send_time)});
}

void PeerClock::record_inbound_packet(TimePoint now, TimePoint peer_send_time) {
  OffsetEstimator::Exchange exchange = std::exchange(exchange_, {});
  exchange.delays.inbound_us = static_cast<double>((now - peer_send_time).count()) + estimator_.predict_offset_us(now);
  if (!follow_clock_step(now, exchange)) {
    const int64_t exchange_count = estimator_.get_exchange_count();
    estimator_.record_exchange(now, exchange);
    // A negative delay has restarted the estimate, so the correction is of an earlier clock offset.
    if (estimator_.get_exchange_count() < exchange_count) correction_.reset();
  }
  if (!step_candidate_) stepless_packet_time_ = now;
}

bool PeerClock::follow_clock_step(TimePoint now, const OffsetEstimator::Exchange& exchange) {
  if (!step_candidate_) {
    const std::optional<StepCandidate> candidate = StepCandidate::detect_step(now, estimator_, exchange);
    if (!candidate) return false;
    step_candidate_.emplace(*candidate);
  }
  StepCandidate& candidate = *step_candidate_;
  candidate.record_exchange(now, exchange, estimator_.predict_offset_us(now));
  const bool is_confirmed = candidate.get_state() == StepCandidate::State::kConfirmed;
  if (is_confirmed) {
    last_step_ = candidate.apply_step(now, estimator_);
    time_before_last_step_ = stepless_packet_time_;
    if (correction_) correction_->offset += last_step_.size;
  }
  if (is_confirmed || candidate.get_state() == StepCandidate::State::kRefuted) step_candidate_.reset();
  return is_confirmed;
}

TimePoint PeerClock::to_local_time(TimePoint peer_time) const {
  return peer_time - get_offset(peer_time - get_offset(estimator_.get_update_time()));
}

Duration PeerClock::get_offset(TimePoint now) const {
  if (!correction_) return round_microseconds(estimator_.predict_offset_us(now));
  return correction_->offset + from_seconds(estimator_.get_skew() * to_seconds(now - correction_->time));
}

Duration PeerClock::get_absolute_error_bound(TimePoint now) const {
  if (!correction_ || step_candidate_) {
    return compute_packet_error(now) +
           std::chrono::abs(get_offset(now) - round_microseconds(estimator_.predict_offset_us(now)));
  }
  return correction_->error + from_seconds(OffsetEstimator::kMaxSkew * std::abs(to_seconds(now - correction_->time)));
}

Duration PeerClock::compute_packet_error(TimePoint now) const {
  return estimator_.get_error_bound(now) + (step_candidate_ ? std::chrono::abs(step_candidate_->get_step().size) : 0us);
}

PacketEstimate PeerClock::get_packet_estimate(TimePoint now) const {
  VIEWCAST_ASSERT(is_ready());
  const TimeInterval interval = estimator_.get_causal_interval(now);
  return {
      .time = now,
      .offset = round_microseconds(estimator_.predict_offset_us(now)),
      .skew = estimator_.get_skew(),
      .absolute_error = compute_packet_error(now),
      .causal_interval = step_candidate_ ? interval.compute_hull(step_candidate_->get_causal_interval(now)) : interval,
      .delays = round_delays(estimator_.get_latest_delays()),
      .base_delays = round_delays(estimator_.get_base_delays()),
      .is_established = estimator_.is_established(now),
      .last_step = last_step_,
      .has_step_candidate = step_candidate_.has_value()};
}

std::optional<ClockStep> PeerClock::get_suspected_step() const {
  if (!step_candidate_ || step_candidate_->may_be_shorter_route()) return std::nullopt;
  return step_candidate_->get_step();
}

}  // namespace viewcast
