#include "core/clock/offset_estimator.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"

namespace viewcast {
namespace {

constexpr Duration kAcquisitionTime = 2s;
constexpr int64_t kAcquisitionExchangeCount = 10;
// Fewer delays may agree by chance, so they confirm no base.
constexpr int64_t kMinBaseExchangeCount = 5;
constexpr double kMaxConfirmedUncertaintyUs = 5000;
constexpr Duration kEstablishmentTime = 5s;
constexpr Duration kEpochLength = 1s;
constexpr int kEpochsPerPeriod = 8;
// The skew averages the corrections over the age of the session plus the first figure, and over the second at most.
constexpr double kMinSkewWindowUs = 6e6;
constexpr double kMaxSkewWindowUs = 150e6;
// A negative delay beyond this is no measurement noise.
constexpr double kCausalityToleranceUs = 5000;
constexpr double kMaxPacedQueueUs = 10'500;
// Per epoch. Bases above the least round trip may include a standing queue.
constexpr double kFastSymmetryGain = 0.3;
constexpr double kSlowSymmetryGain = 0.03;

double to_microseconds(Duration duration) {
  return static_cast<double>(duration.count());
}

}  // namespace

void OffsetEstimator::Delays::take_minimum(const Delays& other) {
  outbound_us = std::min(outbound_us, other.outbound_us);
  inbound_us = std::min(inbound_us, other.inbound_us);
}

void OffsetEstimator::Delays::take_maximum(const Delays& other) {
  outbound_us = std::max(outbound_us, other.outbound_us);
  inbound_us = std::max(inbound_us, other.inbound_us);
}

void OffsetEstimator::record_exchange(TimePoint now, const Exchange& exchange) {
  VIEWCAST_ASSERT(std::isfinite(exchange.delays.inbound_us));
  epoch_.take_minimum(exchange.delays);
  restart_after_negative_delay(now, exchange);
  recent_ = get_recent_delays(now);
  recent_time_ = now;
  recent_.take_minimum(exchange.delays);
  if (!std::isinf(exchange.delays.outbound_us)) outbound_window_.add_delay(exchange.delays.outbound_us);
  inbound_window_.add_delay(exchange.delays.inbound_us);
  if (std::isinf(epoch_.outbound_us)) return;
  ++exchange_count_;
  if (state_ == State::kUnmeasured) {
    state_ = State::kAcquiring;
    start_time_ = now;
  } else if (state_ == State::kAcquiring && now - start_time_ >= kAcquisitionTime &&
             exchange_count_ >= kAcquisitionExchangeCount && has_confirmed_bases()) {
    state_ = State::kTracking;
  }
  if (state_ != State::kTracking) {
    acquire_offset(now);
  } else if (now - update_time_ >= kEpochLength) {
    track_offset(now);
  } else {
    return;
  }
  VIEWCAST_ASSERT(std::isfinite(offset_us_) && std::isfinite(base_.get_round_trip_us()));
  recent_.take_maximum(base_);
  last_epoch_ = epoch_;
  epoch_ = {};
}

Duration OffsetEstimator::apply_step(TimePoint now, const Delays& delays) {
  VIEWCAST_ASSERT(has_confirmed_bases() && std::isfinite(delays.get_round_trip_us()));
  const double step_us = delays.get_asymmetry_us() - match_standing_delays(delays).get_asymmetry_us();
  offset_us_ = predict_offset_us(now) + step_us;
  update_time_ = recent_time_ = now;
  recent_ = delays.get_sum(-step_us, step_us);
  recent_.take_maximum(base_);
  epoch_ = period_ = recent_;
  return round_microseconds(step_us);
}

double OffsetEstimator::predict_offset_us(TimePoint time) const {
  return offset_us_ + (skew_ * to_microseconds(time - update_time_));
}

bool OffsetEstimator::is_established(TimePoint now) const {
  return state_ == State::kTracking && now - start_time_ >= kEstablishmentTime;
}

bool OffsetEstimator::has_confirmed_bases() const {
  return state_ == State::kTracking ||
         (exchange_count_ > kMinBaseExchangeCount && base_uncertainty_.get_maximum_us() <= kMaxConfirmedUncertaintyUs);
}

TimeInterval OffsetEstimator::get_causal_interval(TimePoint now) const {
  VIEWCAST_ASSERT(state_ != State::kUnmeasured);
  const Duration offset = round_microseconds(predict_offset_us(now));
  const Delays recent = get_recent_delays(now);
  // The least delays are older than the last drift step, and may share its error.
  const auto to_limit = [](double delay_us) { return round_microseconds(std::max(0.0, delay_us) + (4 * kNoiseUs)); };
  return {offset - to_limit(recent.inbound_us), offset + to_limit(recent.outbound_us)};
}

Duration OffsetEstimator::get_error_bound(TimePoint now) const {
  VIEWCAST_ASSERT(state_ != State::kUnmeasured);
  return round_microseconds(std::max(0.0, get_recent_delays(now).get_maximum_us()));
}

Duration OffsetEstimator::get_base_round_trip_time() const {
  const double epoch_round_trip_us = is_established(update_time_) ? last_epoch_.get_round_trip_us() : 0;
  return round_microseconds(std::max({0.0, base_.get_round_trip_us(), epoch_round_trip_us}));
}

OffsetEstimator::Delays OffsetEstimator::get_latest_delays() const {
  VIEWCAST_ASSERT(state_ != State::kUnmeasured);
  // An exchange that restarts the acquisition empties the windows, and may itself report no outbound packet.
  const double outbound_us = outbound_window_.get_latest_minimum_us();
  return {.outbound_us = std::isinf(outbound_us) ? base_.outbound_us : outbound_us,
          .inbound_us = inbound_window_.get_latest_minimum_us()};
}

double OffsetEstimator::compute_sudden_decrease_us(TimePoint now, const Delays& delays) const {
  const double decrease_us = std::max(base_.outbound_us - delays.outbound_us, base_.inbound_us - delays.inbound_us);
  const double max_drift_us = (3 * kNoiseUs) + (kMaxSkew * std::abs(to_microseconds(now - update_time_)));
  if (std::min(base_.outbound_us - delays.outbound_us, base_.inbound_us - delays.inbound_us) > max_drift_us) return 0;
  // A base above the least round trip may include a paced queue.
  const double min_step_us = std::max(max_drift_us, is_path_fastest() ? kMinStepUs : kMaxPacedQueueUs);
  const bool is_negative = std::min(delays.outbound_us, delays.inbound_us) < -max_drift_us;
  return decrease_us > (is_negative ? max_drift_us : min_step_us) ? decrease_us : 0;
}

std::weak_ordering OffsetEstimator::compare_round_trip(double round_trip_us, double step_us) const {
  const double tolerance_us = std::min(kNoiseUs + (step_us / 25), kMinStepUs);
  const double uncertainty_us = std::min(base_uncertainty_.get_maximum_us(), step_us / 4);
  if (round_trip_us < get_repeated_standing_delays().get_round_trip_us() - tolerance_us - uncertainty_us)
    return std::weak_ordering::less;
  const double max_round_trip_us = std::max(base_.get_round_trip_us(), last_epoch_.get_round_trip_us()) + tolerance_us;
  return round_trip_us > max_round_trip_us ? std::weak_ordering::greater : std::weak_ordering::equivalent;
}

OffsetEstimator::Delays OffsetEstimator::get_standing_delays(const Delays& least) const {
  const auto select_delay = [](double base_us, double least_us) {
    return least_us > base_us + kMaxPacedQueueUs ? least_us : base_us;
  };
  return {.outbound_us = select_delay(base_.outbound_us, least.outbound_us),
          .inbound_us = select_delay(base_.inbound_us, least.inbound_us)};
}

OffsetEstimator::Delays OffsetEstimator::get_repeated_standing_delays() const {
  Delays least{.outbound_us = outbound_window_.get_minimum_us(), .inbound_us = inbound_window_.get_minimum_us()};
  least.take_minimum(last_epoch_);
  return get_standing_delays(least);
}

OffsetEstimator::Delays OffsetEstimator::match_standing_delays(const Delays& delays) const {
  const Delays last = get_standing_delays(last_epoch_);
  const Delays repeated = get_repeated_standing_delays();
  return std::ranges::min(
      {last, repeated, Delays{last.outbound_us, repeated.inbound_us}, Delays{repeated.outbound_us, last.inbound_us}},
      {}, [&](const Delays& standing) { return std::abs(standing.get_round_trip_us() - delays.get_round_trip_us()); });
}

OffsetEstimator::Delays OffsetEstimator::get_recent_delays(TimePoint now) const {
  const double drift_us = PeerClockBound::kMaxSkewError * std::abs(to_microseconds(now - recent_time_));
  return recent_.get_sum(drift_us, drift_us);
}

OffsetEstimator::Delays OffsetEstimator::compute_base_uncertainty() const {
  return {.outbound_us = outbound_window_.compute_uncertainty_us(base_.outbound_us),
          .inbound_us = inbound_window_.compute_uncertainty_us(base_.inbound_us)};
}

double OffsetEstimator::get_base_decrease_us() const {
  return std::max(base_.outbound_us - epoch_.outbound_us, base_.inbound_us - epoch_.inbound_us);
}

void OffsetEstimator::restart_after_negative_delay(TimePoint now, const Exchange& exchange) {
  const bool is_causal = std::min(epoch_.outbound_us, epoch_.inbound_us) >= -kCausalityToleranceUs;
  if (state_ != State::kUnmeasured && !is_causal && !std::isinf(epoch_.outbound_us)) {
    restart_acquisition();
    restart_time_ = now;
  } else if (exchange.start_time != kNever && exchange.start_time >= restart_time_) {
    // The least delays so far may be from both sides of a step, and then add up to too short a round trip.
    restart_acquisition();
    restart_time_ = kNever;
  }
}

void OffsetEstimator::restart_acquisition() {
  state_ = State::kUnmeasured;
  exchange_count_ = 0;
  base_ = {};
  recent_ = epoch_;
  outbound_window_ = inbound_window_ = {};
}

// For drift, which does not change what earlier packets have shown of the path.
void OffsetEstimator::shift_offset(TimePoint now, double shift_us) {
  offset_us_ = predict_offset_us(now) + shift_us;
  update_time_ = now;
  for (Delays* delays : {&epoch_, &period_, &recent_}) *delays = delays->get_sum(-shift_us, shift_us);
}

// For an error that the bases share.
void OffsetEstimator::shift_offset_and_bases(TimePoint now, double shift_us) {
  shift_offset(now, shift_us);
  base_ = base_.get_sum(-shift_us, shift_us);
  outbound_window_.shift_delays(-shift_us);
  inbound_window_.shift_delays(shift_us);
}

// The least delay of each direction so far. Each ages by the greatest drift, so that a new one replaces it in time.
void OffsetEstimator::acquire_offset(TimePoint now) {
  VIEWCAST_ASSERT(state_ == State::kAcquiring || state_ == State::kConfirming);
  const double drift_us = kMaxSkew * std::abs(to_microseconds(now - update_time_));
  base_ = base_.get_sum(drift_us, drift_us);
  const double decrease_us = get_base_decrease_us();
  base_.take_minimum(epoch_);
  if (exchange_count_ <= kMinBaseExchangeCount || decrease_us > base_uncertainty_.get_maximum_us())
    base_uncertainty_ = {};
  base_uncertainty_ = base_uncertainty_.get_sum(drift_us, drift_us);
  base_uncertainty_.take_minimum(compute_base_uncertainty());
  // The two directions report a route change at different times.
  if (exchange_count_ > kConfirmationExchangeCount && std::abs(base_.get_asymmetry_us()) > kMinStepUs) {
    if (state_ == State::kAcquiring) confirmation_end_time_ = now + kConfirmationTime;
    state_ = State::kConfirming;
    if (now < confirmation_end_time_) return shift_offset(now, 0);
  }
  state_ = State::kAcquiring;
  shift_offset_and_bases(now, base_.get_asymmetry_us());
  least_round_trip_us_ = base_.get_round_trip_us();
  period_ = {};
  period_epoch_count_ = 0;
}

void OffsetEstimator::track_offset(TimePoint now) {
  lower_base_delays(now);
  const double drift_step_us = compute_drift_step_us();
  least_round_trip_us_ = std::min(least_round_trip_us_, base_.get_round_trip_us());
  shift_offset(now, drift_step_us);
  const double window_us = std::min(kMinSkewWindowUs + to_microseconds(now - start_time_), kMaxSkewWindowUs);
  skew_ = std::clamp(skew_ + (2 * drift_step_us / window_us), -kMaxSkew, kMaxSkew);
  shift_offset_and_bases(now, (is_path_fastest() ? kFastSymmetryGain : kSlowSymmetryGain) * base_.get_asymmetry_us());
  raise_base_delays();
  base_uncertainty_.take_minimum(compute_base_uncertainty());
}

// A delay below its base is a route change if the round trip is lower too, or if no clock drifts that fast.
void OffsetEstimator::lower_base_delays(TimePoint now) {
  const double max_drift_us = (3 * kNoiseUs) + (kMaxSkew * to_microseconds(now - update_time_));
  const double decrease_us = get_base_decrease_us();
  const double round_trip_decrease_us = base_.get_round_trip_us() - epoch_.get_round_trip_us();
  if (decrease_us > max_drift_us) {
    base_.take_minimum(epoch_);
  } else if (round_trip_decrease_us > 0) {
    base_ = base_.get_sum(-round_trip_decrease_us / 2, -round_trip_decrease_us / 2);
  }
}

void OffsetEstimator::raise_base_delays() {
  period_.take_minimum(epoch_);
  if (++period_epoch_count_ < kEpochsPerPeriod) return;
  if (period_.get_round_trip_us() > base_.get_round_trip_us() + kNoiseUs) {
    // A higher base may be a queue or a run of stalls.
    base_uncertainty_ = base_uncertainty_.get_sum(std::max(0.0, period_.outbound_us - base_.outbound_us),
                                                  std::max(0.0, period_.inbound_us - base_.inbound_us));
    base_ = period_;
  }
  period_ = {};
  period_epoch_count_ = 0;
}

// The offset's error lies between the two directions' excess over their bases. If that range is narrow, its middle is a
// measurement; a wide one only sets limits.
double OffsetEstimator::compute_drift_step_us() const {
  const double highest_us = epoch_.outbound_us - base_.outbound_us;
  const double lowest_us = base_.inbound_us - epoch_.inbound_us;
  const double relative_width = std::abs(highest_us - lowest_us) / (2 * kNoiseUs);
  const double gain = 0.5 / (1 + (relative_width * relative_width * relative_width));
  return std::min(std::max(gain * (lowest_us + highest_us) / 2, lowest_us), highest_us);
}

}  // namespace viewcast
