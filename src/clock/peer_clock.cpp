#include "clock/peer_clock.h"

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

constexpr Duration kAcquisitionTime = 2s;
constexpr int64_t kAcquisitionExchanges = 10;
constexpr int64_t kTrustedExchanges = 3;
constexpr Duration kDisagreementTime = 400ms;
constexpr Duration kReacquisitionTime = 8s;
constexpr Duration kEpochLength = 1s;
constexpr int kEpochsPerPeriod = 8;
constexpr double kMaxSkew = 1000e-6;
// The skew averages the corrections over the age of the session plus the first figure, and over the second at most.
constexpr double kMinSkewWindowUs = 6e6;
constexpr double kMaxSkewWindowUs = 150e6;
constexpr double kNoiseUs = 500;
// A negative delay beyond this is no measurement noise.
constexpr double kCausalityToleranceUs = 5000;
// With few exchanges per epoch, a queue that comes or goes looks like a step of half its delay.
constexpr int kDenseEpochExchanges = 4;
constexpr int kMinDenseEpochs = 6;
constexpr double kMinDenseStepUs = 2500;
constexpr double kMinSparseStepUs = 7000;
// Per epoch. Bases above the least round trip may include a standing queue.
constexpr double kFastSymmetryGain = 0.3;
constexpr double kSlowSymmetryGain = 0.03;
constexpr double kAsymmetryDecayUs = 35;  // Per epoch.
constexpr double kSmallAsymmetryUs = 25'000;
constexpr double kInitialErrorBoundUs = 5000;
constexpr double kErrorBoundGain = 0.25;

double to_microseconds(Duration duration) {
  return static_cast<double>(duration.count());
}

Duration from_microseconds(double microseconds) {
  return Duration{std::llround(microseconds)};
}

}  // namespace

void PeerClock::Delays::take_minimum(const Delays& other) {
  outbound_us = std::min(outbound_us, other.outbound_us);
  inbound_us = std::min(inbound_us, other.inbound_us);
}

void PeerClock::record_outbound_packet(TimePoint local_send_time, TimePoint peer_receive_time) {
  epoch_.take_minimum(
      {.outbound_us = to_microseconds(peer_receive_time - local_send_time) - predict_offset_us(local_send_time)});
}

void PeerClock::record_inbound_packet(TimePoint now, TimePoint peer_send_time) {
  epoch_.take_minimum({.inbound_us = to_microseconds(now - peer_send_time) + predict_offset_us(now)});
  if (std::isinf(epoch_.outbound_us)) return;
  if (!is_ready() || std::min(epoch_.outbound_us, epoch_.inbound_us) < -kCausalityToleranceUs) {
    start_time_ = now;
    exchange_count_ = 0;
    path_asymmetry_us_ = 0;
    base_ = {};
  }
  ++exchange_count_;
  ++epoch_exchange_count_;
  if (is_acquiring(now) || is_acquisition_refuted(now)) {
    acquire_offset(now);
  } else if (now - reference_time_ >= kEpochLength) {
    track_offset(now);
  } else {
    return;
  }
  epoch_ = {};
  epoch_exchange_count_ = 0;
}

TimePoint PeerClock::to_local_time(TimePoint peer_time) const {
  return peer_time - get_offset(peer_time - from_microseconds(offset_us_));
}

Duration PeerClock::get_offset(TimePoint now) const {
  return from_microseconds(predict_offset_us(now));
}

Duration PeerClock::get_error_bound() const {
  // No asymmetry exceeds half the round trip.
  return std::min(from_microseconds(error_bound_us_), from_microseconds(kNoiseUs) + (get_base_round_trip_time() / 2));
}

Duration PeerClock::get_base_round_trip_time() const {
  return from_microseconds(std::max(0.0, base_.get_round_trip_us()));
}

double PeerClock::predict_offset_us(TimePoint time) const {
  return offset_us_ + (skew_ * to_microseconds(time - reference_time_));
}

bool PeerClock::is_acquiring(TimePoint now) const {
  return now - start_time_ < kAcquisitionTime || exchange_count_ < kAcquisitionExchanges ||
         disagreement_time_ != kNever;
}

// A queue that stood in one direction since the session opened is likelier than an asymmetric route change so soon.
bool PeerClock::is_acquisition_refuted(TimePoint now) const {
  return now - start_time_ < kReacquisitionTime && std::abs(epoch_.get_asymmetry_us()) > kMinDenseStepUs &&
         epoch_.get_round_trip_us() < least_round_trip_us_ - kMinDenseStepUs;
}

void PeerClock::shift_offset(TimePoint now, double shift_us) {
  offset_us_ = predict_offset_us(now) + shift_us;
  reference_time_ = now;
  for (Delays* delays : {&epoch_, &period_}) {
    delays->outbound_us -= shift_us;
    delays->inbound_us += shift_us;
  }
}

// The least delay of each direction so far. Each ages by the greatest drift, so that a new one replaces it in time.
void PeerClock::acquire_offset(TimePoint now) {
  const double drift_us = kMaxSkew * std::abs(to_microseconds(now - reference_time_));
  base_ = {.outbound_us = base_.outbound_us + drift_us, .inbound_us = base_.inbound_us + drift_us};
  base_.take_minimum(epoch_);
  // The two directions report a route change at different times.
  if (exchange_count_ > kTrustedExchanges && std::abs(base_.get_asymmetry_us()) > kMinSparseStepUs) {
    if (disagreement_time_ == kNever) disagreement_time_ = now;
    error_bound_us_ = std::abs(base_.get_asymmetry_us());
    if (now - disagreement_time_ < kDisagreementTime) return shift_offset(now, 0);
  }
  disagreement_time_ = kNever;
  shift_offset(now, base_.get_asymmetry_us());
  least_round_trip_us_ = base_.get_round_trip_us();
  base_ = {.outbound_us = least_round_trip_us_ / 2, .inbound_us = least_round_trip_us_ / 2};
  period_ = {};
  period_epoch_count_ = 0;
  error_bound_us_ = kInitialErrorBoundUs;
}

void PeerClock::track_offset(TimePoint now) {
  dense_epoch_count_ =
      epoch_exchange_count_ >= kDenseEpochExchanges ? std::min(dense_epoch_count_ + 1, kMinDenseEpochs) : 0;
  lower_base_delays(now);
  const double correction_us = compute_correction_us();
  const double residual_asymmetry_us = base_.get_asymmetry_us() - path_asymmetry_us_;
  least_round_trip_us_ = std::min(least_round_trip_us_, base_.get_round_trip_us());
  const bool is_path_fastest = base_.get_round_trip_us() < least_round_trip_us_ + (2 * kNoiseUs);
  const double symmetry_shift_us = (is_path_fastest ? kFastSymmetryGain : kSlowSymmetryGain) * residual_asymmetry_us;
  shift_offset(now, correction_us + symmetry_shift_us);
  base_.outbound_us -= symmetry_shift_us;
  base_.inbound_us += symmetry_shift_us;
  const double window_us = std::min(kMinSkewWindowUs + to_microseconds(now - start_time_), kMaxSkewWindowUs);
  skew_ = std::clamp(skew_ + (2 * correction_us / window_us), -kMaxSkew, kMaxSkew);

  const double error_us =
      (2 * (kNoiseUs + std::abs(correction_us))) + std::abs(residual_asymmetry_us) +
      std::clamp((epoch_.get_round_trip_us() - base_.get_round_trip_us()) / 4, 0.0, kInitialErrorBoundUs);
  error_bound_us_ += kErrorBoundGain * (error_us - error_bound_us_);

  // A path that is faster than ever bounds the offset better than the first one did.
  if (std::abs(path_asymmetry_us_) < kSmallAsymmetryUs || is_path_fastest) {
    path_asymmetry_us_ -= std::clamp(path_asymmetry_us_, -kAsymmetryDecayUs, kAsymmetryDecayUs);
  }
  raise_base_delays();
}

// A delay below its base is a route change if the round trip is lower too, or if no clock drifts that fast.
void PeerClock::lower_base_delays(TimePoint now) {
  const double max_drift_us = (3 * kNoiseUs) + (kMaxSkew * to_microseconds(now - reference_time_));
  const double decrease_us = std::max(base_.outbound_us - epoch_.outbound_us, base_.inbound_us - epoch_.inbound_us);
  const double round_trip_decrease_us = base_.get_round_trip_us() - epoch_.get_round_trip_us();
  Delays delays = base_;
  if (decrease_us > max_drift_us) {
    delays.take_minimum(epoch_);
  } else if (round_trip_decrease_us > 0) {
    delays = {.outbound_us = base_.outbound_us - (round_trip_decrease_us / 2),
              .inbound_us = base_.inbound_us - (round_trip_decrease_us / 2)};
  }
  set_base_delays(delays);
}

void PeerClock::raise_base_delays() {
  period_.take_minimum(epoch_);
  if (++period_epoch_count_ < kEpochsPerPeriod) return;
  if (period_.get_round_trip_us() > base_.get_round_trip_us() + kNoiseUs) set_base_delays(period_);
  period_ = {};
  period_epoch_count_ = 0;
}

void PeerClock::set_base_delays(const Delays& delays) {
  const double min_step_us = dense_epoch_count_ >= kMinDenseEpochs ? kMinDenseStepUs : kMinSparseStepUs;
  const double step_us = delays.get_asymmetry_us() - base_.get_asymmetry_us();
  base_ = delays;
  if (std::abs(step_us) <= kNoiseUs) return;
  if (std::abs(step_us) > min_step_us) path_asymmetry_us_ += step_us;
  // A return to symmetry discards the errors of the steps in between.
  if (std::abs(base_.get_asymmetry_us()) < min_step_us) path_asymmetry_us_ = 0;
}

// The offset's error lies between the two directions' excess over their bases. If that range is narrow, its middle is a
// measurement; a wide one only sets limits.
double PeerClock::compute_correction_us() const {
  const double highest_us = epoch_.outbound_us - base_.outbound_us;
  const double lowest_us = base_.inbound_us - epoch_.inbound_us;
  const double relative_width = std::abs(highest_us - lowest_us) / (2 * kNoiseUs);
  const double gain = 0.5 / (1 + (relative_width * relative_width * relative_width));
  return std::min(std::max(gain * (lowest_us + highest_us) / 2, lowest_us), highest_us);
}

}  // namespace viewcast
