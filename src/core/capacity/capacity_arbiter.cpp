#include "core/capacity/capacity_arbiter.h"

#include <cmath>
#include <utility>

namespace viewcast {
namespace {

using Verdict = SearchResult::Verdict;

// The operator's figure is a contract, which rarely changes.
constexpr Duration kConfiguredRateBackoff = 10min;
constexpr double kMinPlausibleShareOfPrior = 0.1;
constexpr int kMaxInconclusiveProbes = 4;
// The increase that follows a retry completes within kEvidenceLifetime.
constexpr Duration kMaxLinkRetryInterval = kEvidenceLifetime - (3 * kLongWindow);

}  // namespace

CapacityArbiter::CapacityArbiter(BitRate prior_rate) : burst_test_end_time_(kDistantPast) {
  set_rate(prior_rate);
}

CapacityArbiter::CapacityArbiter(BitRate configured_rate, BitRate rate_limit)
    : configured_rate_(std::max(configured_rate, kMinCapacity)), rate_limit_(rate_limit), is_measured_(true) {
  set_rate(configured_rate);
}

void CapacityArbiter::set_rate(BitRate rate) {
  // The operator's cap holds even below kMinCapacity.
  model_.rate = std::min(std::max(is_within_tolerance(rate, configured_rate_) ? configured_rate_ : rate, kMinCapacity),
                         rate_limit_);
  if (is_at_limit()) model_.burst_time = 0us;
}

void CapacityArbiter::apply_measurement(TimePoint now, BitRate rate) {
  const BitRate old_rate = model_.rate;
  if (is_measured_ && rate < old_rate) record_decrease(now, rate);
  // A first measurement far below the prior may be that of a passing fault, and is probed like a decrease.
  if (!is_measured_ && rate < old_rate * kMinPlausibleShareOfPrior) history_.record_peak(now, old_rate);
  is_measured_ = true;
  set_rate(configured_rate_failure_time_ == now ? configured_rate_ : rate);
  if (model_.rate != old_rate) change_time_ = now;
  if (model_.rate > old_rate) history_.record_increase(now, old_rate);
}

void CapacityArbiter::record_decrease(TimePoint now, BitRate rate) {
  history_.record_peak(now, model_.rate);
  history_.record_decrease(now, model_.rate, rate);
  if (!is_within_step(rate, model_.rate)) {
    if (model_.rate > configured_rate_ && is_within_step(rate, configured_rate_)) configured_rate_failure_time_ = now;
    // A token bucket may have made the earlier rate look too high.
    if (configured_rate_failure_time_ == now || has_increase_failed(now)) burst_test_end_time_ = kNever;
  }
}

BitRate CapacityArbiter::limit_change(TimePoint now, BitRate rate) const {
  if (rate <= model_.rate) return rate;
  if (has_increase_failed(now) && !history_.is_increase_on_trial(now) && !is_idle_retry_due(now)) {
    rate = std::min(rate, model_.rate * kRateStepRatio);
  }
  if (now - configured_rate_failure_time_ < kConfiguredRateBackoff) {
    rate = std::min(rate, std::max(model_.rate, configured_rate_));
  }
  // An increase is a lower bound, so one that comes close to the operator's figure confirms that figure.
  const BitRate recovered_rate = configured_rate_ / kRateStepRatio;
  return model_.rate < recovered_rate && rate > recovered_rate ? configured_rate_ : rate;
}

void CapacityArbiter::record_configuration(TimePoint now, BitRate configured_rate, BitRate rate_limit) {
  const CapacityArbiter initial(configured_rate, rate_limit);
  if (initial.configured_rate_ != configured_rate_) {
    const Duration paced_backlog = model_.paced_backlog;
    *this = initial;
    set_paced_backlog(paced_backlog);
    discard_evidence(now);
  } else if (initial.rate_limit_ != rate_limit_) {
    const BitRate rate = is_at_limit() ? std::max(model_.rate, configured_rate_) : model_.rate;
    rate_limit_ = initial.rate_limit_;
    committed_rate_.reset();
    set_rate(rate);
  }
}

void CapacityArbiter::record_prior(BitRate rate) {
  if (!is_measured_) set_rate(rate);
}

void CapacityArbiter::record_seed(TimePoint now, BitRate rate) {
  // The predecessor's history is unknown, so a low seed is probed like a decrease.
  if (rate < model_.rate * kMinRevertedRatio) {
    history_.record_peak(now, model_.rate);
    history_.record_decrease(now, rate, rate);
  }
  is_measured_ = true;
  set_rate(rate);
  discard_evidence(now);
}

bool CapacityArbiter::record_delay_fit(TimePoint now, const SearchResult& fit, TimePoint start_time) {
  if (committed_rate_) return false;  // A change would invalidate the running trial.
  if (apply_burst_fit(now, fit)) return true;
  const bool is_suspected = fit.verdict == Verdict::kSuspected;
  // Any measurement is better than a prior.
  const bool is_accepted = fit.verdict == Verdict::kChanged || (is_suspected && !is_measured_);
  if (fit.is_upper_bound && !is_suspected) {
    confirmed_time_ = std::max(confirmed_time_, start_time);
    if (!is_accepted) burst_test_end_time_ = kDistantPast;
    is_measured_ = true;
  }
  // Older samples would outweigh those that are to confirm a large change, so even a suspected one discards them.
  const bool is_large = is_suspected && !is_within_step(fit.capacity, model_.rate);
  const bool is_new_suspicion = is_large && now - evidence_time_ > kLongWindow;
  if (is_accepted || is_new_suspicion) discard_evidence(start_time);
  // No window holds two periodic probes, so only a requested probe can confirm what one of them suggests.
  // The periodic probe may leave the window before that one is reported, so a collapsed line gets a pair.
  if (is_new_suspicion && fit.capacity > model_.rate) {
    const int probe_count = is_far_below_peak_rate(now) ? 2 : 1;
    inconclusive_probe_count_ = std::min(inconclusive_probe_count_, kMaxInconclusiveProbes - probe_count);
  }
  const BitRate old_rate = model_.rate;
  if (is_accepted) {
    inconclusive_probe_count_ = 0;
    apply_measurement(now, limit_change(now, fit.capacity));
    model_.burst_time = model_.get_scaled_burst_time(model_.rate / old_rate);
    // Responsive traffic that had backed off has probably returned.
    if (model_.rate < old_rate && now - competing_queue_time_ < kCompetitionTimeout) record_responsive_traffic(now);
  }
  is_probe_requested_ |= is_suspected || (is_accepted && !fit.is_upper_bound && model_.rate != configured_rate_);
  return model_.rate != old_rate;
}

// Returns whether the burst allowance, and not the rate, explains `fit`.
bool CapacityArbiter::apply_burst_fit(TimePoint now, const SearchResult& fit) {
  const bool is_burst_unknown = now < burst_test_end_time_;
  const bool is_plain_fifo = !is_burst_unknown && model_.burst_time == 0us && model_.rate != configured_rate_;
  if (!is_measured_ || is_plain_fifo) return false;
  const bool is_increase = fit.verdict == Verdict::kChanged && fit.capacity > model_.rate;
  if (model_.burst_time == kMaxBurstTime && is_below_configured_rate() && fit.capacity >= model_.rate) {
    // A queue that shows at the configured rate is that of a line that has recovered. Frames that fill the estimate
    // never let the bucket refill, so that no fit finds anything, and only a trial of the configured rate can tell.
    const bool is_retry_due = fit.verdict == Verdict::kUnchanged &&
                              now - std::max(change_time_, confirmed_time_) > get_retry_interval(now) + kSettlingTime;
    if (fit.is_upper_bound ? is_within_step(fit.capacity, configured_rate_) && is_increase : is_retry_due) {
      model_.burst_time = 0us;
      apply_measurement(now, configured_rate_);
      return true;
    }
  }
  if (is_increase && model_.burst_time == kMaxBurstTime) {
    // No queue shows even now. Only traffic at a higher rate can tell a larger bucket from a faster line.
    burst_test_end_time_ = std::min(burst_test_end_time_, now + kTrialTime);
    if (!is_idle_retry_due(now)) {
      if (is_burst_unknown) return true;
      if (has_increase_failed(now)) return now - get_decrease_time() < get_retry_interval(now);
    }
    if (limit_change(now, fit.capacity) > model_.rate) model_.burst_time = 0us;
    return false;
  }
  // A bucket that had no time to refill was measured too small. That is likelier than a wrong figure in a contract.
  const bool may_burst_grow = is_burst_unknown || has_increase_failed(now) || model_.rate == configured_rate_;
  double max_error_ratio = may_burst_grow && is_increase ? kRateStepRatio : kMaxAlternativeErrorRatio;
  if (model_.rate == configured_rate_) max_error_ratio = is_increase ? 1 / kMaxAlternativeErrorRatio : 1;
  const bool is_explained =
      fit.verdict == Verdict::kChanged ? fit.burst_error_ratio <= max_error_ratio : model_.burst_time > 0us;
  if (!fit.burst_time || !is_explained || (!may_burst_grow && fit.burst_time == kMaxBurstTime)) return false;
  model_.burst_time = *fit.burst_time;
  is_probe_requested_ |= is_burst_unknown;
  burst_test_end_time_ = std::min(burst_test_end_time_, now + kTrialTime);
  return true;
}

// A slower line passes the same rate in every overload, whereas the share that other traffic leaves depends on the
// load.
Duration CapacityArbiter::get_retry_interval(TimePoint now) const {
  const bool is_rate_known =
      is_delivery_rate_reproduced_ && is_within_step(model_.rate, delivery_rate_) && model_.rate > configured_rate_ / 2;
  if (configured_rate_ > BitRate{}) return is_rate_known ? kEvidenceLifetime : history_.get_retry_interval(now);
  // A link has no configured rate that tells a fault from its normal rate, so the interval grows with the rate's age.
  const Duration rate_age = is_rate_known ? get_decrease_time() - delivery_rate_start_time_ : 0us;
  return std::min(std::max(history_.get_retry_interval(now), rate_age / 2), kMaxLinkRetryInterval);
}

// Small steps and tests for a token bucket protect the admitted streams. A collapsed line that carries none needs
// neither, and only the retry interval limits how often its streams are granted in vain.
bool CapacityArbiter::is_idle_retry_due(TimePoint now) const {
  return is_idle_ && is_far_below_peak_rate(now) && now - get_decrease_time() >= history_.get_retry_interval(now);
}

void CapacityArbiter::record_delivery_rate(TimePoint now, BitRate rate, TimePoint drain_time) {
  if (is_within_step(rate, model_.rate)) backlog_meter_.record_overload(now);
  const bool is_fair_share = pacing_limit_ < model_.rate && rate > pacing_limit_ * kMinRevertedRatio;
  if (is_fair_share) return discard_evidence(drain_time);
  // The delivery rate of one overflow is rough. After a failed increase it measures the same line a second time.
  const BitRate earlier_rate = std::exchange(delivery_rate_, rate);
  is_delivery_rate_reproduced_ = is_within_tolerance(rate, earlier_rate);
  if (!is_within_step(rate, earlier_rate) || now - get_decrease_time() > 2 * kEvidenceLifetime) {
    delivery_rate_start_time_ = now;
  }
  if (history_.is_increase_on_trial(now) && is_within_step(rate, earlier_rate)) rate = (rate + earlier_rate) / 2;
  apply_measurement(now, std::min(rate, model_.rate));
  // A refill test defers the change, so without one the queue has overflowed or grown fast.
  if (!committed_rate_) history_.record_sudden_overload();
  if (!has_responsive_traffic()) model_.competition = Competition::kNone;
  model_.competing_flow_count.reset();  // All paths have waited in the same queue.
  discard_evidence(drain_time);
}

void CapacityArbiter::record_drops(TimePoint now, BitRate rate, Duration drop_backlog) {
  if (!state_before_drop_trial_) state_before_drop_trial_ = {model_, drop_lease_};
  defer_admission_change(now, now + kTrialTime);
  // A few milliseconds of drops give the rate only roughly.
  if (is_within_step(rate, configured_rate_) && model_.rate != configured_rate_) rate = configured_rate_;
  // A rate that is only 2% too high empties a small bucket within one frame, so every decrease counts.
  if (is_within_tolerance(rate, model_.rate)) rate = std::min(rate, model_.rate);
  apply_measurement(now, rate);
  model_.drop_backlog = std::min(drop_backlog, kMaxDropBacklog);
  model_.burst_time = 0us;
  drop_lease_.record_detection(now, model_.rate.get_byte_count(*model_.drop_backlog));
  drop_time_ = confirmed_time_ = now;
  discard_evidence(now);
}

void CapacityArbiter::record_heavy_loss(TimePoint now) {
  if (model_.rate <= configured_rate_ || confirmed_time_ >= evidence_time_) return;
  if (now - change_time_ < kTrialTime) return;  // The DropDetector may still measure the policer.
  apply_measurement(now, configured_rate_);
  discard_evidence(now);
}

void CapacityArbiter::record_drop_trial_result(TimePoint now, bool is_confirmed) {
  defer_admission_change(now, now);
  auto earlier_state = std::exchange(state_before_drop_trial_, std::nullopt);
  if (is_confirmed || !earlier_state) return;
  earlier_state->first.paced_backlog = model_.paced_backlog;
  std::tie(model_, drop_lease_) = *earlier_state;
  set_rate(model_.rate);
  discard_evidence(now);
}

void CapacityArbiter::record_lossless_backlog(TimePoint now, Duration backlog) {
  if (model_.drop_backlog == kMaxDropBacklog) {
    // No probe empties such a bucket, so only more traffic can test the rate.
    // A failed test loses frames of every rank. It is repeated soon only if most of the configured rate is missing.
    const bool is_rate_known =
        model_.rate > configured_rate_ / 2 && (has_increase_failed(now) || model_.rate == configured_rate_);
    if (now - drop_time_ < (is_rate_known ? kEvidenceLifetime : get_retry_interval(now)) && !is_idle_retry_due(now))
      return;
  } else if (model_.drop_backlog && drop_lease_.is_active(now)) {
    if (backlog < *model_.drop_backlog * 3 / 2) return;
    is_probe_requested_ = true;
    model_.drop_backlog = backlog;
    if (backlog < kMaxDropBacklog) return;
  }
  model_.drop_backlog.reset();
  discard_evidence(now);
}

void CapacityArbiter::record_misattribution(TimePoint start_time) {
  if (drop_time_ >= start_time) {
    model_.drop_backlog.reset();
    state_before_drop_trial_.reset();
    drop_lease_ = {};
  }
  set_rate(std::max(model_.rate, history_.withdraw_decrease(start_time)));
}

void CapacityArbiter::record_policed_downlink(TimePoint now) {
  if (!std::exchange(model_.drop_backlog, std::nullopt)) return;
  set_rate(get_peak_rate(now));
  committed_rate_.reset();
  state_before_drop_trial_.reset();
  drop_lease_ = {};
}

void CapacityArbiter::record_other_traffic(TimePoint now, bool is_present) {
  model_.competition = is_present ? Competition::kUnresponsive : Competition::kNone;
  if (!is_present) return;
  model_.burst_time = 0us;
  // Other traffic that keeps taking what is given up is responsive.
  if (is_declining(now)) record_responsive_traffic(now);
}

void CapacityArbiter::record_queue_discipline(TimePoint now, std::optional<double> competing_flow_count) {
  model_.competing_flow_count = competing_flow_count;
  model_.competition = Competition::kNone;
  set_rate(get_line_rate(now));
  change_time_ = now;
}

void CapacityArbiter::record_responsive_traffic(TimePoint now) {
  // A queue per flow holds only this process's own packets.
  if (is_competition_suspended(now) || admission_limit_ < kMaxCapacity) return;
  start_competition(now);
}

void CapacityArbiter::start_competition(TimePoint now) {
  unshared_rate_ = get_peak_rate(now);
  if (now - competing_queue_time_ > kCompetitionTimeout) competition_start_time_ = now;
  model_.competition = Competition::kResponsive;
  model_.competing_flow_count.reset();
  competing_queue_time_ = now;
  competing_delay_ = 0us;
  claim_rate(now, get_committed_rate() * kRateStepRatio);
}

// Raises the rate to `rate`, but keeps it kRateStepRatio below unshared_rate_, so that responsive traffic is not
// starved.
void CapacityArbiter::claim_rate(TimePoint now, BitRate rate) {
  change_time_ = now;
  set_rate(std::min(rate, unshared_rate_ / kRateStepRatio));
}

void CapacityArbiter::suspend_competition(TimePoint now) {
  model_.competition = Competition::kNone;
  competition_suspension_time_ = now;
}

void CapacityArbiter::record_persistent_loss(TimePoint now) {
  suspend_competition(now);
  history_.record_failure(now, model_.rate / kRateStepRatio, model_.rate);
}

void CapacityArbiter::record_excess_delay(TimePoint now, Duration excess_delay) {
  if (now >= commit_time_) committed_rate_.reset();
  if (!has_responsive_traffic()) return;
  if (excess_delay >= kCongestedDelay / 2) {
    competing_queue_time_ = now;
    competing_delay_ = excess_delay;
    if (now - change_time_ >= kReactionTime) claim_rate(now, model_.rate * kRateStepRatio);
  } else if (now - competing_queue_time_ > 2 * kTrialTime) {
    model_.competition = Competition::kNone;
    set_rate(unshared_rate_);
    discard_evidence(now);
  } else if (now - competing_queue_time_ > kReactionTime) {  // The transfer has ended, or has just backed off.
    competing_delay_ = 0us;
    claim_rate(now, unshared_rate_);
  }
}

void CapacityArbiter::record_probe() {
  inconclusive_probe_count_ = std::exchange(is_probe_requested_, false) ? inconclusive_probe_count_ + 1 : 0;
}

void CapacityArbiter::defer_admission_change(TimePoint now, TimePoint end_time) {
  committed_rate_ = end_time > now ? std::optional(get_committed_rate()) : std::nullopt;
  commit_time_ = end_time;
}

bool CapacityArbiter::is_configured_rate_confirmed(TimePoint now) const {
  return model_.rate == configured_rate_ && now - confirmed_time_ < kEvidenceLifetime && !is_probe_requested_ &&
         !model_.competing_flow_count;
}

bool CapacityArbiter::needs_probe() const {
  return is_probe_requested_ && inconclusive_probe_count_ < kMaxInconclusiveProbes;
}

// Losses that pass exactly the operator's figure are no coincidence.
bool CapacityArbiter::is_policer_confirmed() const {
  const bool is_contract = model_.drop_backlog == kMaxDropBacklog && model_.rate == configured_rate_ &&
                           get_decrease_time() == drop_time_ && !state_before_drop_trial_;
  return model_.drop_backlog && (drop_lease_.is_confirmed() || is_contract);
}

LineCondition CapacityArbiter::get_condition() const {
  // An overload that was mistaken for responsive traffic shows as persistent loss before this time.
  const bool is_confirmed = has_responsive_traffic() && competing_queue_time_ - competition_start_time_ > kSettlingTime;
  return {
      .competing_delay = is_confirmed ? competing_delay_ : 0us,
      .burst_size = static_cast<uint32_t>(model_.rate.get_byte_count(model_.drop_backlog.value_or(model_.burst_time))),
      .is_policed = is_policer_confirmed()};
}

}  // namespace viewcast
