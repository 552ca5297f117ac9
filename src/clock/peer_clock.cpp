#include "clock/peer_clock.h"

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

constexpr Duration kAcquisitionTime = 2s;
constexpr Duration kEpochLength = 1s;
constexpr double kFirstExchangeErrorUs = 5000;
constexpr double kAcquiredErrorUs = 1000;
constexpr double kMeasurementErrorUs = 300;
constexpr double kInitialSkewError = 400e-6;
constexpr double kMaxSkew = 2000e-6;
constexpr double kSkewWanderPerRootSecond = 1e-6;
constexpr double kOutlierDeviations = 3;
constexpr int kOutliersPerStep = 3;
// A negative delay beyond this is no measurement noise.
constexpr double kCausalityToleranceUs = 5000;
// A path that is faster than ever bounds the offset better than the first one did, so its asymmetry decays to 0.
constexpr double kAsymmetryDecayUsPerEpoch = 20;

double to_microseconds(Duration duration) {
  return static_cast<double>(duration.count());
}

Duration from_microseconds(double microseconds) {
  return Duration{std::llround(microseconds)};
}

}  // namespace

void PeerClock::record_outbound_packet(TimePoint local_send_time, TimePoint peer_receive_time) {
  const double delay_us = to_microseconds(peer_receive_time - local_send_time) - predict_offset_us(local_send_time);
  outbound_delay_us_ = std::min(outbound_delay_us_, delay_us);
}

void PeerClock::record_inbound_packet(TimePoint now, TimePoint peer_send_time) {
  inbound_delay_us_ = std::min(inbound_delay_us_, to_microseconds(now - peer_send_time) + predict_offset_us(now));
  if (std::isinf(outbound_delay_us_)) return;
  if (phase_ != Phase::kTracking) {
    acquire_offset(now);
  } else if (std::min(outbound_delay_us_, inbound_delay_us_) < -kCausalityToleranceUs) {
    phase_ = Phase::kAcquiring;
    start_epoch(now);
  } else if (now - epoch_start_time_ >= kEpochLength) {
    track_offset(now);
    start_epoch(now);
  }
}

TimePoint PeerClock::to_local_time(TimePoint peer_time) const {
  return peer_time - get_offset(peer_time - from_microseconds(offset_us_));
}

Duration PeerClock::get_offset(TimePoint now) const {
  return from_microseconds(predict_offset_us(now));
}

Duration PeerClock::get_error_bound() const {
  const double drift_us = std::sqrt(skew_variance_) * to_microseconds(kEpochLength);
  return from_microseconds(kOutlierDeviations * std::sqrt(offset_variance_us2_ + (drift_us * drift_us)));
}

double PeerClock::predict_offset_us(TimePoint time) const {
  return offset_us_ + (skew_ * to_microseconds(time - reference_time_));
}

void PeerClock::start_epoch(TimePoint now) {
  epoch_start_time_ = now;
  outbound_delay_us_ = kInfinity;
  inbound_delay_us_ = kInfinity;
}

void PeerClock::acquire_offset(TimePoint now) {
  if (phase_ == Phase::kEmpty) epoch_start_time_ = now;
  phase_ = Phase::kAcquiring;
  const double round_trip_us = outbound_delay_us_ + inbound_delay_us_;
  offset_us_ = predict_offset_us(now) + ((outbound_delay_us_ - inbound_delay_us_) / 2);
  reference_time_ = now;
  outbound_delay_us_ = inbound_delay_us_ = round_trip_us / 2;
  const bool is_complete = now - epoch_start_time_ >= kAcquisitionTime;
  const double error_us = std::min(is_complete ? kAcquiredErrorUs : kFirstExchangeErrorUs,
                                   kMeasurementErrorUs + std::abs(round_trip_us / 2));
  offset_variance_us2_ = error_us * error_us;
  if (!is_complete) return;
  phase_ = Phase::kTracking;
  covariance_us_ = 0;
  skew_variance_ = kInitialSkewError * kInitialSkewError;
  recent_round_trips_us_.fill(round_trip_us);
  least_round_trip_us_ = round_trip_us;
  asymmetry_us_ = 0;
  outlier_count_ = 0;
  start_epoch(now);
}

void PeerClock::track_offset(TimePoint now) {
  advance_filter(now);
  const double round_trip_us = outbound_delay_us_ + inbound_delay_us_;
  recent_round_trips_us_.at(epoch_count_++ % recent_round_trips_us_.size()) = round_trip_us;
  least_round_trip_us_ = std::min(least_round_trip_us_, round_trip_us);
  const double queueing_us = round_trip_us - std::ranges::min(recent_round_trips_us_);
  const double error_us = kMeasurementErrorUs + queueing_us;
  const double midpoint_us = (outbound_delay_us_ - inbound_delay_us_) / 2;
  const double tolerance_us = kOutlierDeviations * std::sqrt(offset_variance_us2_ + (error_us * error_us));

  if (round_trip_us < least_round_trip_us_ + (2 * kMeasurementErrorUs)) {
    asymmetry_us_ -= std::clamp(asymmetry_us_, -kAsymmetryDecayUsPerEpoch, kAsymmetryDecayUsPerEpoch);
  }
  const double innovation_us = midpoint_us - asymmetry_us_;
  if (std::abs(innovation_us) > tolerance_us) {
    record_outlier(innovation_us, tolerance_us);
    return;
  }
  if (queueing_us < 2 * kMeasurementErrorUs) outlier_count_ = 0;
  update_filter(innovation_us, error_us * error_us);
}

void PeerClock::record_outlier(double innovation_us, double tolerance_us) {
  outlier_count_ = std::abs(innovation_us - outlier_us_) < tolerance_us ? outlier_count_ + 1 : 1;
  outlier_us_ = innovation_us;
  if (outlier_count_ < kOutliersPerStep) return;
  outlier_count_ = 0;
  asymmetry_us_ += innovation_us;
  // A return to symmetry discards the errors that the steps in between have accumulated.
  if (std::abs(asymmetry_us_) < tolerance_us) asymmetry_us_ = 0;
}

void PeerClock::advance_filter(TimePoint now) {
  const double elapsed_us = to_microseconds(now - reference_time_);
  offset_us_ = predict_offset_us(now);
  reference_time_ = now;
  offset_variance_us2_ += (2 * covariance_us_ * elapsed_us) + (skew_variance_ * elapsed_us * elapsed_us);
  covariance_us_ += skew_variance_ * elapsed_us;
  skew_variance_ += kSkewWanderPerRootSecond * kSkewWanderPerRootSecond * elapsed_us / 1e6;
}

void PeerClock::update_filter(double innovation_us, double variance_us2) {
  const double offset_gain = offset_variance_us2_ / (offset_variance_us2_ + variance_us2);
  const double skew_gain = covariance_us_ / (offset_variance_us2_ + variance_us2);
  offset_us_ += offset_gain * innovation_us;
  skew_ = std::clamp(skew_ + (skew_gain * innovation_us), -kMaxSkew, kMaxSkew);
  skew_variance_ -= skew_gain * covariance_us_;
  covariance_us_ *= 1 - offset_gain;
  offset_variance_us2_ *= 1 - offset_gain;
}

}  // namespace viewcast
