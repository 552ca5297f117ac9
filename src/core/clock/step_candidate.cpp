#include "core/clock/step_candidate.h"

#include <cmath>

#include "core/base/error.h"

namespace viewcast {
namespace {

// The backlog of a paused machine drains within this time.
constexpr Duration kMaxCandidateAge = 3s;
// A further decrease by this much is a second step.
constexpr double kMinSecondStepUs = 2500;

}  // namespace

std::optional<StepCandidate> StepCandidate::detect_step(TimePoint now, const OffsetEstimator& estimator,
                                                        const OffsetEstimator::Exchange& exchange) {
  if (!estimator.has_confirmed_bases()) return std::nullopt;
  const double decrease_us = estimator.compute_sudden_decrease_us(now, exchange.delays);
  if (decrease_us == 0 || estimator.has_pending_decrease(now)) return std::nullopt;
  StepCandidate candidate(estimator);
  candidate.decrease_us_ = decrease_us;
  candidate.restart_measurement(now, exchange);
  return candidate;
}

void StepCandidate::restart_measurement(TimePoint now, const OffsetEstimator::Exchange& exchange) {
  state_ = State::kSuspected;
  is_inbound_ = exchange.delays.get_asymmetry_us() > before_.get_base_delays().get_asymmetry_us();
  // If the peer's clock has paused, the packet that reports this left after the pause.
  start_time_ = std::max(start_time_, is_inbound_ ? now : exchange.start_time);
  initial_decrease_us_ = decrease_us_;
  least_delays_ = {};
  exchange_count_ = 0;
}

void StepCandidate::record_exchange(TimePoint now, OffsetEstimator::Exchange exchange, double offset_us) {
  VIEWCAST_ASSERT(state_ == State::kSuspected || state_ == State::kMatched);
  const double shift_us = offset_us - before_.predict_offset_us(now);
  exchange.delays = exchange.delays.get_sum(shift_us, -shift_us);
  decrease_us_ = std::max(decrease_us_, before_.compute_sudden_decrease_us(now, exchange.delays));
  // The least delays from both sides of a second step would add up to a shorter round trip.
  if (decrease_us_ > initial_decrease_us_ + kMinSecondStepUs) restart_measurement(now, exchange);
  if (std::isinf(exchange.delays.outbound_us) || exchange.start_time < start_time_) return;
  least_delays_.take_minimum(exchange.delays);
  const double decrease_us = before_.compute_sudden_decrease_us(start_time_, least_delays_);
  const std::weak_ordering order = before_.compare_round_trip(least_delays_.get_round_trip_us(), decrease_us);
  const bool has_exchanges = ++exchange_count_ >= OffsetEstimator::kConfirmationExchangeCount;
  if (decrease_us == 0 || std::is_lt(order) ||
      (std::is_gt(order) && has_exchanges && now - start_time_ > kMaxCandidateAge)) {
    state_ = State::kRefuted;
  } else if (std::is_eq(order) && state_ == State::kSuspected) {
    state_ = State::kMatched;
    match_time_ = now;
  } else if (std::is_eq(order) && has_exchanges && now - match_time_ >= OffsetEstimator::kConfirmationTime) {
    state_ = State::kConfirmed;
  }
}

ClockStep StepCandidate::apply_step(TimePoint now, OffsetEstimator& estimator) const {
  VIEWCAST_ASSERT(state_ == State::kConfirmed);
  estimator = before_;
  return {.time = start_time_, .size = estimator.apply_step(now, least_delays_)};
}

ClockStep StepCandidate::get_step() const {
  return {.time = start_time_, .size = round_microseconds(is_inbound_ ? decrease_us_ : -decrease_us_)};
}

bool StepCandidate::may_be_shorter_route() const {
  return state_ == State::kSuspected &&
         decrease_us_ < before_.get_round_trip_increase_us() + OffsetEstimator::kMinStepUs;
}

TimeInterval StepCandidate::get_causal_interval(TimePoint now) const {
  const TimeInterval before = before_.get_causal_interval(now);
  return before.compute_hull(before + TimeInterval::from_middle(get_step().size, 0us));
}

}  // namespace viewcast
