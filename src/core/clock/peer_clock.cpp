#include "core/clock/peer_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace viewcast {
namespace {

constexpr Duration kAcquisitionTime = 2s;
constexpr int64_t kAcquisitionExchanges = 10;
constexpr int64_t kTrustedExchanges = 3;
// Fewer delays may agree by chance, so what they confirm is not remembered.
constexpr int64_t kConfirmingExchanges = 5;
constexpr Duration kDisagreementTime = 400ms;
constexpr Duration kReacquisitionTime = 5s;
constexpr Duration kEpochLength = 1s;
constexpr int kEpochsPerPeriod = 8;
// The skew averages the corrections over the age of the session plus the first figure, and over the second at most.
constexpr double kMinSkewWindowUs = 6e6;
constexpr double kMaxSkewWindowUs = 150e6;
constexpr double kNoiseUs = 500;
// A negative delay beyond this is no measurement noise.
constexpr double kCausalityToleranceUs = 5000;
// With few exchanges per epoch, a queue that comes or goes looks like a step of half its delay.
constexpr int kDenseEpochExchanges = 4;
constexpr int kMinDenseEpochs = 6;
constexpr int kMinSteadyEpochs = 3;
// The two directions of a route change within this time of each other, or the first changes back.
constexpr Duration kMinShortenedTime = 6s;
// After its first full epoch, a route has to rest for this long, which a shorter detour than 5 s does not.
constexpr Duration kMinRouteRestTime = 4s;
// Above the random loss of a usable route. Fewer losses may reach that ratio by chance.
constexpr double kMinOverflowLossRatio = 0.03;
constexpr int64_t kMinOverflowLostCount = 3;
constexpr double kMinDenseStepUs = 2500;
constexpr double kMinSparseStepUs = 7000;
// Per epoch. Bases above the least round trip may include a standing queue.
constexpr double kFastSymmetryGain = 0.3;
constexpr double kSlowSymmetryGain = 0.03;
constexpr double kAsymmetryDecayUs = 35;  // Per epoch.
// Only an asymmetry that the promises allow may decay.
constexpr auto kSmallAsymmetryUs = static_cast<double>(kAsymmetryMargin.count());
// The worst error measured over hours of asymmetric route changes.
constexpr double kMaxAsymmetryErrorUs = 5500;
constexpr double kMaxConfirmedUncertaintyUs = 5000;
// The backlog of a paused machine drains within this time.
constexpr Duration kMaxStepCandidateAge = 3s;
// A gateway sets its corrections more often than this.
constexpr Duration kMaxStepReviewTime = 300ms;
constexpr Duration kMaxQueueRestTime = 2s;
// The same for a queue that has stood for kMaxQueueRestTime, and for how long a drained one may miss its base.
constexpr Duration kMaxTransferRestTime = 3s;
constexpr Duration kMaxBaseGap = 500ms;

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

void PeerClock::Delays::take_maximum(const Delays& other) {
  outbound_us = std::max(outbound_us, other.outbound_us);
  inbound_us = std::max(inbound_us, other.inbound_us);
}

double PeerClock::QueueEvidence::get_loss_ratio() const {
  return static_cast<double>(lost_count) / static_cast<double>(std::max<int64_t>(packet_count, 1));
}

// A lossy route loses about as much in both directions.
bool PeerClock::QueueEvidence::may_overflow(const QueueEvidence& reverse) const {
  return get_loss_ratio() > kMinOverflowLossRatio + (2 * reverse.get_loss_ratio());
}

void PeerClock::QueueEvidence::record_epoch(bool is_at_base, bool is_dense) {
  if (steady_epoch_count == kMinSteadyEpochs) return;
  steady_epoch_count = is_at_base ? steady_epoch_count + 1 : 0;
  if (!is_at_base && is_dense) varying_epoch_count = std::min(varying_epoch_count + 1, kEpochsPerPeriod);
}

// A long queue rests near its least length for a while before it grows again. Unlike a route, it wanders meanwhile.
bool PeerClock::QueueEvidence::update_rest(TimePoint now, double excess_us, double base_round_trip_us) {
  const Duration queue_duration = queue_time - queue_start_time;
  if (queue_duration < kMaxQueueRestTime) return now < queue_time + std::min(3 * queue_duration, kMaxQueueRestTime);
  if (excess_us < kMinDenseStepUs) base_time = now;
  if (rest_start_time <= queue_time || now > base_time + kMaxBaseGap ||
      base_round_trip_us < rest_round_trip_us - kMinDenseStepUs) {
    rest_start_time = now;
    rest_round_trip_us = base_round_trip_us;
  }
  return now < rest_start_time + kMaxTransferRestTime;
}

bool PeerClock::QueueEvidence::has_queue_stood_since_start(const QueueEvidence& reverse) const {
  return steady_epoch_count < kMinSteadyEpochs && (is_queue_standing || varying_epoch_count == kEpochsPerPeriod ||
                                                   (may_overflow(reverse) && lost_count >= kMinOverflowLostCount));
}

void PeerClock::RouteAsymmetry::record_epoch(TimePoint now, const Delays& delays, double acquired_round_trip_us) {
  const double rise_us = delays.get_maximum_us() - level_us;
  has_outlier = !has_outlier && rise_us > kMinDenseStepUs && rise_us < kMinSparseStepUs;
  if (std::abs(delays.get_asymmetry_us()) <= kSmallAsymmetryUs)
    return record_symmetric_epoch(now, delays, acquired_round_trip_us);
  symmetry_time = kNever;
  if (rested_delays && std::abs(delays.outbound_us - rested_delays->outbound_us) < kMinSparseStepUs &&
      std::abs(delays.inbound_us - rested_delays->inbound_us) < kMinSparseStepUs) {
    change_count = 0;
    if (bias_us == 0) bias_us = rested_delays->get_asymmetry_us();
  }
  if (has_outlier) return;
  if (std::abs(rise_us) > kMinDenseStepUs) {
    change_level(now, delays.get_maximum_us());
  } else if (change_count <= kMaxChangeCount && now >= level_time + kMinRouteRestTime) {
    change_count = 0;
    first_levels_us = {};
    if (may_be_queued(delays) && std::abs(delays.get_asymmetry_us()) < std::abs(bias_us)) return;
    bias_us = delays.get_asymmetry_us();
    rested_delays = delays;
  }
}

bool PeerClock::RouteAsymmetry::may_be_queued(const Delays& delays) const {
  return rested_delays && delays.outbound_us > rested_delays->outbound_us - kSmallAsymmetryUs &&
         delays.inbound_us > rested_delays->inbound_us - kSmallAsymmetryUs;
}

// A queue in the shorter direction also makes the directions equal, so that ends the bias only after a rest.
void PeerClock::RouteAsymmetry::record_symmetric_epoch(TimePoint now, const Delays& delays,
                                                       double acquired_round_trip_us) {
  if (!may_be_queued(delays) || delays.get_round_trip_us() < acquired_round_trip_us + (2 * kSmallAsymmetryUs)) {
    *this = {};
    return;
  }
  symmetry_time = std::min(symmetry_time, now);
  *this = {.bias_us = now < symmetry_time + kMinRouteRestTime ? bias_us : 0,
           .rested_delays = rested_delays,
           .symmetry_time = symmetry_time};
}

// A queue that comes and goes on a new route leaves the delay at a level that the route had reached at once.
void PeerClock::RouteAsymmetry::change_level(TimePoint now, double new_level_us) {
  level_us = new_level_us;
  level_time = now;
  const auto is_same_level = [&](double first_us) { return std::abs(first_us - level_us) <= kMinDenseStepUs; };
  if (change_count < kMaxChangeCount) {
    first_levels_us.at(change_count++) = level_us;
  } else {
    change_count = kMaxChangeCount + (std::ranges::any_of(first_levels_us, is_same_level) ? 0 : 1);
  }
}

void PeerClock::record_outbound_packet(TimePoint local_send_time, TimePoint peer_receive_time) {
  exchange_start_time_ = std::min(exchange_start_time_, local_send_time);
  exchange_.take_minimum(
      {.outbound_us = to_microseconds(peer_receive_time - local_send_time) - predict_offset_us(local_send_time)});
}

void PeerClock::record_inbound_packet(TimePoint now, TimePoint peer_send_time) {
  exchange_.inbound_us = to_microseconds(now - peer_send_time) + predict_offset_us(now);
  if (follow_clock_step(now)) return;
  epoch_.take_minimum(exchange_);
  const bool is_causal = std::min(epoch_.outbound_us, epoch_.inbound_us) >= -kCausalityToleranceUs;
  if (is_ready() && !is_causal && !std::isinf(epoch_.outbound_us)) {
    restart_acquisition();
    restart_time_ = now;
  } else if (exchange_start_time_ != kNever && exchange_start_time_ >= restart_time_) {
    // The least delays so far may be from both sides of a step, and then add up to too short a round trip.
    restart_acquisition();
    restart_time_ = kNever;
  }
  record_exchange(now);
  if (std::isinf(epoch_.outbound_us)) return;
  if (!is_ready()) start_time_ = now;
  ++exchange_count_;
  ++epoch_exchange_count_;
  update_standing_queues(now);
  if (is_acquiring(now) || is_acquisition_refuted(now)) {
    acquire_offset(now);
  } else if (now - reference_time_ >= kEpochLength) {
    track_offset(now);
  } else {
    return;
  }
  recent_.take_maximum(base_);
  last_epoch_ = epoch_;
  epoch_ = {};
  epoch_exchange_count_ = 0;
}

TimePoint PeerClock::to_local_time(TimePoint peer_time) const {
  return peer_time - get_offset(peer_time - from_microseconds(offset_us_));
}

Duration PeerClock::get_offset(TimePoint now) const {
  if (!correction_) return from_microseconds(predict_offset_us(now));
  return correction_->offset + from_microseconds(skew_ * to_microseconds(now - correction_->time));
}

std::optional<ClockStep> PeerClock::get_suspected_step() const {
  if (!step_candidate_) return std::nullopt;
  const StepCandidate& candidate = *step_candidate_;
  const double inflation_us = candidate.before->base_.get_round_trip_us() - candidate.before->least_round_trip_us_;
  if (candidate.match_time == kNever && candidate.decrease_us < inflation_us + kMinSparseStepUs) return std::nullopt;
  return ClockStep{.time = candidate.start_time,
                   .size = from_microseconds(candidate.is_inbound ? candidate.decrease_us : -candidate.decrease_us)};
}

bool PeerClock::can_detect_steps() const {
  return exchange_count_ > kConfirmingExchanges && are_bases_confirmed_;
}

Duration PeerClock::get_absolute_error_bound(TimePoint now) const {
  const double step_us = step_candidate_ ? step_candidate_->decrease_us : 0;
  return from_microseconds(step_us + std::max(0.0, get_recent_delays(now).get_maximum_us()));
}

Duration PeerClock::get_excess_error_bound(TimePoint now) const {
  const Duration step = now < step_review_end_time_ ? std::chrono::abs(last_step_.size) : 0us;
  if (!correction_) return step + compute_excess_error(now);
  if (correction_->is_from_references) return 0us;
  const Duration drift = from_seconds(kMaxSkew * std::abs(to_seconds(now - correction_->time)));
  return step + correction_->alternative_error +
         std::min(correction_->max_error + drift, std::max(error_at_correction_, compute_excess_error(now)));
}

Duration PeerClock::get_return_delay(TimePoint now) const {
  return std::clamp(compute_causal_interval(now).maximum - get_offset(now), 0us, kMaxClockError);
}

PacketEstimate PeerClock::get_packet_estimate(TimePoint now) const {
  const Duration offset = from_microseconds(predict_offset_us(now));
  const bool is_shortened = shortening_time_ != kNever && !has_stayed_shorter_;  // It has a delay of its own.
  const bool is_queue_standing = outbound_queue_.is_queue_standing || inbound_queue_.is_queue_standing;
  return {
      .time = now,
      .offset = offset,
      .skew = skew_,
      .absolute_error = get_absolute_error_bound(now),
      .excess_error = compute_excess_error(now),
      .symmetric_error = step_candidate_ ? kMaxClockError : from_microseconds(compute_base_error_us(now, 0)),
      .causal_interval = compute_causal_interval(now),
      .delays = {.outbound = from_microseconds(outbound_window_.get_latest_minimum_us()),
                 .inbound = from_microseconds(inbound_window_.get_latest_minimum_us())},
      .base_delays = {.outbound = from_microseconds(base_.outbound_us), .inbound = from_microseconds(base_.inbound_us)},
      .is_established = is_established(now),
      .least_round_trip = from_microseconds(least_round_trip_us_),
      .last_step = last_step_,
      .has_step_candidate = step_candidate_.has_value(),
      .drained_queue_bias = from_microseconds(has_stayed_shorter_ ? compute_drained_queue_bias_us(base_) : 0),
      .healed_route_bias = from_microseconds(is_shortened ? 0 : route_asymmetry_.bias_us),
      .standing_queue_error = is_queue_standing ? from_microseconds(std::max(0.0, base_.get_round_trip_us()) / 2)
                                                : std::max(inflation_, peer_inflation_) / 2,
      .is_queue_standing = is_queue_standing,
      .inflation = inflation_};
}

// After a step, the least delay of the direction that has risen is from before it, and too low by the step. Frames
// in flight have times from both sides of it.
TimeInterval PeerClock::compute_causal_interval(TimePoint now) const {
  const Duration offset = from_microseconds(predict_offset_us(now));
  const Delays recent = get_recent_delays(now);
  // The least delays are older than the last drift step, and may share its error.
  const auto to_limit = [](double delay_us) { return from_microseconds(std::max(0.0, delay_us) + (4 * kNoiseUs)); };
  const TimeInterval interval{offset - to_limit(recent.inbound_us), offset + to_limit(recent.outbound_us)};
  if (!step_candidate_) return interval;
  const Duration step = from_microseconds(step_candidate_->decrease_us) * (step_candidate_->is_inbound ? 1 : -1);
  const TimeInterval before = step_candidate_->before->compute_causal_interval(now);
  return interval.compute_hull(before).compute_hull(before + TimeInterval{step, step});
}

void PeerClock::set_correction(const std::optional<ClockCorrection>& correction) {
  correction_ = correction;
  step_review_end_time_ = kDistantPast;
  if (correction) error_at_correction_ = compute_excess_error(correction->time);
}

double PeerClock::compute_base_error_us(TimePoint now, double residual_us) const {
  const Delays recent = get_recent_delays(now);
  // The offset is too low by at most the outbound excess, plus half of what the inbound base hides; and vice versa.
  const double too_low_us = std::max(0.0, recent.outbound_us - base_.outbound_us) + (base_uncertainty_.inbound_us / 2);
  const double too_high_us = std::max(0.0, recent.inbound_us - base_.inbound_us) + (base_uncertainty_.outbound_us / 2);
  return std::max(too_low_us + residual_us, too_high_us - residual_us) + std::abs(drift_step_us_);
}

Duration PeerClock::compute_excess_error(TimePoint now) const {
  const Delays recent = get_recent_delays(now);
  const double bound_us = compute_base_error_us(now, base_.get_asymmetry_us() - path_asymmetry_us_) +
                          std::min(std::abs(path_asymmetry_us_), kMaxAsymmetryErrorUs);
  // Whatever the path has done since an earlier bound, the error has grown only by drift and by the offset's shifts.
  const double held_bound_us = held_error_.bound_us + std::abs(held_error_.shift_us) +
                               (kMaxSkewError * std::abs(to_microseconds(now - held_error_.time)));
  const double step_us = step_candidate_ ? step_candidate_->decrease_us : 0;
  return from_microseconds(step_us + std::clamp(std::min({bound_us, held_bound_us, compute_longer_route_bound_us(now)}),
                                                0.0, std::max(0.0, recent.get_maximum_us())));
}

// Until the bases have followed a route that is longer in both directions, the bound that a new session would have.
double PeerClock::compute_longer_route_bound_us(TimePoint now) const {
  constexpr double kNoBound = std::numeric_limits<double>::infinity();
  if (epoch_round_trip_us_ < base_.get_round_trip_us() + (2 * kSmallAsymmetryUs)) return kNoBound;
  const Delays least{.outbound_us = outbound_window_.get_minimum_us(), .inbound_us = inbound_window_.get_minimum_us()};
  if (std::isinf(least.get_maximum_us())) return kNoBound;
  const double uncertainty_us = std::max(outbound_window_.compute_uncertainty_us(least.outbound_us),
                                         inbound_window_.compute_uncertainty_us(least.inbound_us));
  return std::abs(least.get_asymmetry_us()) + uncertainty_us +
         (kMaxSkewError * std::abs(to_microseconds(now - reference_time_)));
}

// A constant queue that drains without loss has the same packet times as a direction that gets shorter.
double PeerClock::compute_drained_queue_bias_us(const Delays& delays) const {
  const double limit_us = std::max(0.0, acquired_round_trip_us_ - delays.get_round_trip_us()) / 2;
  const double bias_us = std::clamp(delays.get_asymmetry_us(), -limit_us, limit_us);
  return std::abs(bias_us) > kSmallAsymmetryUs ? bias_us : 0;
}

Duration PeerClock::get_base_round_trip_time() const {
  return from_microseconds(std::max({0.0, base_.get_round_trip_us(), epoch_round_trip_us_}));
}

double PeerClock::predict_offset_us(TimePoint time) const {
  return offset_us_ + (skew_ * to_microseconds(time - reference_time_));
}

bool PeerClock::is_acquiring(TimePoint now) const {
  return now - start_time_ < kAcquisitionTime || exchange_count_ < kAcquisitionExchanges ||
         disagreement_time_ != kNever || !are_bases_confirmed_;
}

bool PeerClock::is_established(TimePoint now) const {
  return !is_acquiring(now) && now - start_time_ >= kReacquisitionTime;
}

// A queue that stood in one direction since the session opened is likelier than an asymmetric route change so soon.
// Later, it takes evidence of the queue.
bool PeerClock::is_acquisition_refuted(TimePoint now) const {
  const QueueEvidence& queue = epoch_.get_asymmetry_us() < 0 ? outbound_queue_ : inbound_queue_;
  const QueueEvidence& reverse = epoch_.get_asymmetry_us() < 0 ? inbound_queue_ : outbound_queue_;
  return (now - start_time_ < kReacquisitionTime || is_inflated() || queue.has_queue_stood_since_start(reverse)) &&
         std::abs(epoch_.get_asymmetry_us()) > kMinDenseStepUs &&
         epoch_.get_round_trip_us() < least_round_trip_us_ - kMinDenseStepUs;
}

bool PeerClock::is_path_fastest() const {
  return base_.get_round_trip_us() < least_round_trip_us_ + (2 * kNoiseUs);
}

PeerClock::Delays PeerClock::get_recent_delays(TimePoint now) const {
  const double drift_us = kMaxSkewError * std::abs(to_microseconds(now - recent_time_));
  return recent_.get_sum(drift_us, drift_us);
}

PeerClock::Delays PeerClock::compute_base_uncertainty() const {
  return {.outbound_us = outbound_window_.compute_uncertainty_us(base_.outbound_us),
          .inbound_us = inbound_window_.compute_uncertainty_us(base_.inbound_us)};
}

double PeerClock::get_base_decrease_us() const {
  return std::max(base_.outbound_us - epoch_.outbound_us, base_.inbound_us - epoch_.inbound_us);
}

void PeerClock::record_exchange(TimePoint now) {
  recent_ = get_recent_delays(now);
  recent_time_ = now;
  recent_.take_minimum(exchange_);
  if (!std::isinf(exchange_.outbound_us)) outbound_window_.add_delay(exchange_.outbound_us);
  inbound_window_.add_delay(exchange_.inbound_us);
  exchange_ = {};
  exchange_start_time_ = kNever;
}

PeerClock::Delays PeerClock::get_standing_delays() const {
  const auto select_delay = [](double base_us, double last_us) {
    return last_us > base_us + kSmallAsymmetryUs ? last_us : base_us;
  };
  return {.outbound_us = select_delay(base_.outbound_us, last_epoch_.outbound_us),
          .inbound_us = select_delay(base_.inbound_us, last_epoch_.inbound_us)};
}

double PeerClock::compute_sudden_decrease_us(TimePoint now, const Delays& delays) const {
  const double decrease_us = std::max(base_.outbound_us - delays.outbound_us, base_.inbound_us - delays.inbound_us);
  const double max_drift_us = (3 * kNoiseUs) + (kMaxSkew * std::abs(to_microseconds(now - reference_time_)));
  if (std::min(base_.outbound_us - delays.outbound_us, base_.inbound_us - delays.inbound_us) > max_drift_us) return 0;
  // A base above the least round trip may include a paced queue.
  const double min_step_us = std::max(max_drift_us, is_path_fastest() ? kMinSparseStepUs : kSmallAsymmetryUs);
  const bool is_negative = std::min(delays.outbound_us, delays.inbound_us) < -max_drift_us;
  return decrease_us > (is_negative ? max_drift_us : min_step_us) ? decrease_us : 0;
}

// The estimate goes on as after a route change meanwhile, and is replaced if the step is confirmed.
bool PeerClock::follow_clock_step(TimePoint now) {
  // If the peer's clock has paused, the packet that reports this left after the pause.
  const auto get_start_time = [&](const Delays& delays, const Delays& base) {
    return delays.get_asymmetry_us() < base.get_asymmetry_us() ? exchange_start_time_ : now;
  };
  if (!step_candidate_) {
    if (!can_detect_steps()) return false;
    const double decrease_us = compute_sudden_decrease_us(now, exchange_);
    // The bases follow a route change only at the end of its epoch.
    if (decrease_us == 0 || compute_sudden_decrease_us(now, epoch_) > 0) return false;
    step_candidate_ = {.before = std::make_shared<const PeerClock>(*this),
                       .start_time = get_start_time(exchange_, base_),
                       .is_inbound = exchange_.get_asymmetry_us() > base_.get_asymmetry_us(),
                       .decrease_us = decrease_us};
  }
  StepCandidate& candidate = *step_candidate_;
  const PeerClock& before = *candidate.before;
  const double shift_us = predict_offset_us(now) - before.predict_offset_us(now);
  const Delays delays = exchange_.get_sum(shift_us, -shift_us);
  candidate.decrease_us = std::max(candidate.decrease_us, before.compute_sudden_decrease_us(now, delays));
  // The least delays from both sides of a second step would add up to a shorter round trip.
  if (candidate.decrease_us > candidate.initial_decrease_us + kMinDenseStepUs) {
    candidate = {.before = candidate.before,
                 .start_time = std::max(candidate.start_time, get_start_time(delays, before.base_)),
                 .is_inbound = delays.get_asymmetry_us() > before.base_.get_asymmetry_us(),
                 .decrease_us = candidate.decrease_us};
  }
  if (std::isinf(delays.outbound_us) || exchange_start_time_ < candidate.start_time) return false;
  candidate.least.take_minimum(delays);
  const double decrease_us = before.compute_sudden_decrease_us(candidate.start_time, candidate.least);
  const double tolerance_us = std::min(kNoiseUs + (decrease_us / 25), kMinSparseStepUs);
  const double round_trip_us = candidate.least.get_round_trip_us();
  const bool is_shorter = round_trip_us < before.get_standing_delays().get_round_trip_us() - tolerance_us -
                                              std::min(before.base_uncertainty_.get_maximum_us(), decrease_us / 4);
  const bool is_longer =
      round_trip_us > std::max(before.base_.get_round_trip_us(), before.last_epoch_.get_round_trip_us()) + tolerance_us;
  const bool has_exchanges = ++candidate.exchange_count >= kTrustedExchanges;
  if (decrease_us == 0 || is_shorter ||
      (is_longer && has_exchanges && now - candidate.start_time > kMaxStepCandidateAge)) {
    step_candidate_.reset();
    return false;
  }
  if (is_longer) return false;
  candidate.match_time = std::min(candidate.match_time, now);
  if (!has_exchanges || now - candidate.match_time < kDisagreementTime) return false;
  apply_clock_step(now, StepCandidate(candidate));  // A copy, as the call resets step_candidate_.
  return true;
}

void PeerClock::apply_clock_step(TimePoint now, const StepCandidate& candidate) {
  *this = *candidate.before;
  time_before_last_step_ = recent_time_;
  const double step_us = candidate.least.get_asymmetry_us() - get_standing_delays().get_asymmetry_us();
  offset_us_ = predict_offset_us(now) + step_us;
  reference_time_ = recent_time_ = now;
  recent_ = candidate.least.get_sum(-step_us, step_us);
  recent_.take_maximum(base_);
  epoch_ = period_ = recent_;
  exchange_ = {};
  exchange_start_time_ = kNever;
  held_error_ = {};
  last_step_ = {.time = candidate.start_time, .size = from_microseconds(step_us)};
  if (correction_) correction_->offset += last_step_.size;
  step_review_end_time_ = now + kMaxStepReviewTime;
}

// A TCP transfer's queue varies by only a third of its length, so the scatter of the delays does not bound it.
void PeerClock::update_standing_queues(TimePoint now) {
  if (exchange_count_ <= kConfirmingExchanges) return;
  if (is_inflated()) outbound_queue_.steady_epoch_count = inbound_queue_.steady_epoch_count = 0;
  const double excess_difference_us = (outbound_window_.get_latest_minimum_us() - base_.outbound_us) -
                                      (inbound_window_.get_latest_minimum_us() - base_.inbound_us);
  const auto update_queue = [&](QueueEvidence& queue, double excess_us, const DelayWindow& window, double base_us) {
    // A slow transfer takes longer than the acquisition to grow that far, but stays above any paced backlog meanwhile.
    const bool is_above_backlog = excess_us > kSmallAsymmetryUs + kMinDenseStepUs;
    queue.excess_start_time = is_above_backlog ? std::min(queue.excess_start_time, now) : kNever;
    const bool is_growing = is_above_backlog && now - queue.excess_start_time >= kEpochLength;
    if ((is_growing || excess_us > 2 * kSmallAsymmetryUs) && queue.steady_epoch_count < kMinSteadyEpochs) {
      if (!queue.has_early_queue) queue.queue_start_time = now;
      queue.has_early_queue |= !is_established(now) || is_inflated();
      queue.is_queue_standing = queue.has_early_queue;
      queue.queue_time = now;
    } else if (queue.is_queue_standing) {
      queue.is_queue_standing =
          queue.update_rest(now, window.get_latest_minimum_us() - base_us, base_.get_round_trip_us()) ||
          window.compute_uncertainty_us(base_us) > kMaxConfirmedUncertaintyUs;
    }
  };
  update_queue(outbound_queue_, excess_difference_us, outbound_window_, base_.outbound_us);
  update_queue(inbound_queue_, -excess_difference_us, inbound_window_, base_.inbound_us);
}

void PeerClock::restart_acquisition() {
  correction_.reset();
  held_error_ = {};
  exchange_count_ = 0;
  path_asymmetry_us_ = 0;
  base_ = {};
  recent_ = epoch_;
  outbound_window_ = inbound_window_ = {};
  outbound_queue_ = inbound_queue_ = {};
  route_asymmetry_ = {};
}

// For drift, which does not change what earlier packets have shown of the path.
void PeerClock::shift_offset(TimePoint now, double shift_us) {
  offset_us_ = predict_offset_us(now) + shift_us;
  reference_time_ = now;
  held_error_.shift_us += shift_us;
  for (Delays* delays : {&epoch_, &period_, &recent_}) *delays = delays->get_sum(-shift_us, shift_us);
}

// For an error that the bases share.
void PeerClock::shift_offset_and_bases(TimePoint now, double shift_us) {
  shift_offset(now, shift_us);
  base_ = base_.get_sum(-shift_us, shift_us);
  outbound_window_.shift_delays(-shift_us);
  inbound_window_.shift_delays(shift_us);
}

// The least delay of each direction so far. Each ages by the greatest drift, so that a new one replaces it in time.
void PeerClock::acquire_offset(TimePoint now) {
  epoch_round_trip_us_ = 0;
  const double drift_us = kMaxSkew * std::abs(to_microseconds(now - reference_time_));
  base_ = base_.get_sum(drift_us, drift_us);
  const double decrease_us = get_base_decrease_us();
  base_.take_minimum(epoch_);
  if (exchange_count_ <= kConfirmingExchanges || decrease_us > base_uncertainty_.get_maximum_us())
    base_uncertainty_ = {};
  base_uncertainty_ = base_uncertainty_.get_sum(drift_us, drift_us);
  base_uncertainty_.take_minimum(compute_base_uncertainty());
  are_bases_confirmed_ = base_uncertainty_.get_maximum_us() <= kMaxConfirmedUncertaintyUs;
  // The two directions report a route change at different times.
  if (exchange_count_ > kTrustedExchanges && std::abs(base_.get_asymmetry_us()) > kMinSparseStepUs) {
    if (disagreement_time_ == kNever) disagreement_time_ = now;
    if (now - disagreement_time_ < kDisagreementTime) return shift_offset(now, 0);
  }
  disagreement_time_ = kNever;
  shift_offset_and_bases(now, base_.get_asymmetry_us());
  least_round_trip_us_ = acquired_round_trip_us_ = base_.get_round_trip_us();
  path_asymmetry_us_ = 0;
  route_asymmetry_ = {};
  period_ = {};
  period_epoch_count_ = 0;
}

void PeerClock::track_offset(TimePoint now) {
  dense_epoch_count_ =
      epoch_exchange_count_ >= kDenseEpochExchanges ? std::min(dense_epoch_count_ + 1, kMinDenseEpochs) : 0;
  const auto is_at_base = [this](double excess_us) {
    return is_path_fastest() && std::abs(excess_us) < kMinDenseStepUs;
  };
  outbound_queue_.record_epoch(
      is_at_base(epoch_.outbound_us - base_.outbound_us) && !outbound_queue_.may_overflow(inbound_queue_),
      dense_epoch_count_ > 0);
  inbound_queue_.record_epoch(
      is_at_base(epoch_.inbound_us - base_.inbound_us) && !inbound_queue_.may_overflow(outbound_queue_),
      dense_epoch_count_ > 0);
  lower_base_delays(now);
  drift_step_us_ = compute_drift_step_us();
  least_round_trip_us_ = std::min(least_round_trip_us_, base_.get_round_trip_us());
  shift_offset(now, drift_step_us_);
  const double window_us = std::min(kMinSkewWindowUs + to_microseconds(now - start_time_), kMaxSkewWindowUs);
  skew_ = std::clamp(skew_ + (2 * drift_step_us_ / window_us), -kMaxSkew, kMaxSkew);
  reduce_asymmetry(now);
  raise_base_delays();
  base_uncertainty_.take_minimum(compute_base_uncertainty());
  route_asymmetry_.record_epoch(now, epoch_, acquired_round_trip_us_);
  const bool is_shortened = compute_drained_queue_bias_us(has_stayed_shorter_ ? base_ : epoch_) != 0;
  shortening_time_ = is_shortened ? std::min(shortening_time_, now) : kNever;
  has_stayed_shorter_ = is_shortened && now - shortening_time_ >= kMinShortenedTime;
  if (!is_established(now)) return;
  epoch_round_trip_us_ = epoch_.get_round_trip_us();
  update_held_error(now);
}

void PeerClock::update_held_error(TimePoint now) {
  const Duration error = compute_excess_error(now);
  const HeldError previous = std::exchange(held_error_, {});
  held_error_ =
      compute_excess_error(now) <= error ? HeldError{.time = now, .bound_us = to_microseconds(error)} : previous;
}

void PeerClock::reduce_asymmetry(TimePoint now) {
  const double gain = is_path_fastest() ? kFastSymmetryGain : kSlowSymmetryGain;
  shift_offset_and_bases(now, gain * (base_.get_asymmetry_us() - path_asymmetry_us_));
  if (std::abs(path_asymmetry_us_) < kSmallAsymmetryUs) {
    path_asymmetry_us_ -= std::clamp(path_asymmetry_us_, -kAsymmetryDecayUs, kAsymmetryDecayUs);
  }
}

// A delay below its base is a route change if the round trip is lower too, or if no clock drifts that fast.
void PeerClock::lower_base_delays(TimePoint now) {
  const double max_drift_us = (3 * kNoiseUs) + (kMaxSkew * to_microseconds(now - reference_time_));
  const double decrease_us = get_base_decrease_us();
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
  // A higher base may be a queue or a run of stalls.
  base_uncertainty_ = base_uncertainty_.get_sum(std::max(0.0, delays.outbound_us - base_.outbound_us),
                                                std::max(0.0, delays.inbound_us - base_.inbound_us));
  base_ = delays;
  if (std::abs(step_us) <= kNoiseUs) return;
  if (std::abs(step_us) > min_step_us) path_asymmetry_us_ += step_us;
  // A return to symmetry discards the errors of the steps in between.
  if (std::abs(base_.get_asymmetry_us()) < min_step_us) path_asymmetry_us_ = 0;
}

// The offset's error lies between the two directions' excess over their bases. If that range is narrow, its middle is a
// measurement; a wide one only sets limits.
double PeerClock::compute_drift_step_us() const {
  const double highest_us = epoch_.outbound_us - base_.outbound_us;
  const double lowest_us = base_.inbound_us - epoch_.inbound_us;
  const double relative_width = std::abs(highest_us - lowest_us) / (2 * kNoiseUs);
  const double gain = 0.5 / (1 + (relative_width * relative_width * relative_width));
  return std::min(std::max(gain * (lowest_us + highest_us) / 2, lowest_us), highest_us);
}

}  // namespace viewcast
