// Owns the model of one bottleneck. The detectors submit evidence, and only this class changes the model.
//
// A missing queue has three explanations: a higher rate, a token bucket, or a faster line that others share. Only the
// first admits more traffic, so while the burst allowance is untested the arbiter tries the second, and after an
// increase has failed it raises the rate in small steps. A standing queue lowers the rate, unless responsive traffic
// keeps it: yielding would then never end, so the rate returns to all but a share of the line.
#pragma once

#include "core/capacity/backlog_meter.h"
#include "core/capacity/capacity_search.h"
#include "core/capacity/drop_lease.h"
#include "core/capacity/rate_history.h"
#include "core/wire/line_condition.h"

namespace viewcast {

class CapacityArbiter {
 public:
  // A link, whose rate is a prior until the first measurement.
  explicit CapacityArbiter(BitRate prior_rate);
  // The uplink, whose rate is the operator's figure until evidence contradicts it.
  CapacityArbiter(BitRate configured_rate, BitRate rate_limit);

  void set_paced_backlog(Duration backlog) { model_.paced_backlog = backlog; }
  // The limits that competing flows in the uplink or a shared last hop put on pacing and on admission.
  void set_fair_rates(BitRate pacing_limit, BitRate admission_limit) {
    pacing_limit_ = pacing_limit;
    admission_limit_ = admission_limit;
  }
  // Whether no frames pass the bottleneck, so that a failed increase loses none.
  void set_idle(bool is_idle) { is_idle_ = is_idle; }
  // A changed configured_rate discards all earlier evidence.
  void record_configuration(TimePoint now, BitRate configured_rate, BitRate rate_limit);
  void record_prior(BitRate rate);
  // The rate that another gateway of the site has measured.
  void record_seed(TimePoint now, BitRate rate);
  // A fit to the delays of the packets since start_time. Returns whether the model changed.
  bool record_delay_fit(TimePoint now, const SearchResult& fit, TimePoint start_time);
  // The rate that passed while a queue stood. That queue will have drained at drain_time.
  void record_delivery_rate(TimePoint now, BitRate rate, TimePoint drain_time);
  // Packets were dropped, without a long delay, whenever the backlog at `rate` reached drop_backlog.
  void record_drops(TimePoint now, BitRate rate, Duration drop_backlog);
  // More than kRepairableLossRatio was lost. That withdraws an increase above the configured rate that no queue has
  // confirmed, since a policer with a large bucket passes bursts at any rate.
  void record_heavy_loss(TimePoint now);
  // Pacing by the last record_drops has, or has not, removed the loss.
  void record_drop_trial_result(TimePoint now, bool is_confirmed);
  void record_lossless_backlog(TimePoint now, Duration backlog);
  // Another bottleneck has caused what was attributed to this one at or after start_time.
  void record_misattribution(TimePoint start_time);
  // The peer has found a policer in its downlink, which explains the drops on this link.
  void record_policed_downlink(TimePoint now);
  // Whether a shared line fits the delays better than a slower one.
  void record_other_traffic(TimePoint now, bool is_present);
  // The delays fit a FIFO, or a queue per flow, at get_line_rate.
  void record_queue_discipline(TimePoint now, std::optional<double> competing_flow_count);
  // A queue has returned after a pause, although less was sent than had passed.
  void record_responsive_traffic(TimePoint now);
  // Like record_responsive_traffic, but also during a suspension or under a fair share.
  void start_competition(TimePoint now);
  // Loss has persisted under kResponsive, so the other traffic does not yield.
  void record_persistent_loss(TimePoint now);
  // Treats no queue as that of responsive traffic for kEvidenceLifetime.
  void suspend_competition(TimePoint now);
  // The least time by which the packets of one feedback block were later than the model predicts.
  void record_excess_delay(TimePoint now, Duration excess_delay);
  // The time that the frames waiting in this process need at the model's rate.
  void record_send_backlog(TimePoint now, Duration backlog) { backlog_meter_.record_backlog(now, backlog); }
  // Nothing has passed for `duration`.
  void record_pause(TimePoint now, Duration duration) { backlog_meter_.record_pause(now, duration); }
  void record_probe();
  // Packets sent before `time` met another bottleneck than the present one, or an overflowing queue.
  void discard_evidence(TimePoint time) { evidence_time_ = std::max(evidence_time_, time); }
  // The next evidence may be withdrawn until end_time, and affects only pacing until then.
  void defer_admission_change(TimePoint now, TimePoint end_time);

  [[nodiscard]] const BottleneckModel& get_model() const { return model_; }
  [[nodiscard]] BottleneckModel get_pacing_model() const {
    BottleneckModel model = model_;
    model.rate = get_pacing_rate();
    return model;
  }
  [[nodiscard]] BitRate get_rate() const { return model_.rate; }
  [[nodiscard]] BitRate get_pacing_rate() const { return std::min(model_.rate, pacing_limit_); }
  [[nodiscard]] BitRate get_pacing_limit() const { return pacing_limit_; }
  // The rate without the evidence that may still be withdrawn.
  [[nodiscard]] BitRate get_committed_rate() const { return committed_rate_.value_or(model_.rate); }
  // The part of `rate` that admission may fill while frames are backlogged in this process.
  [[nodiscard]] BitRate get_admissible_rate(TimePoint now, BitRate rate) const {
    return backlog_meter_.reduce_capacity(now, std::min(rate, admission_limit_));
  }
  // 0 for a link.
  [[nodiscard]] BitRate get_configured_rate() const { return configured_rate_; }
  [[nodiscard]] bool is_measured() const { return is_measured_; }
  [[nodiscard]] bool is_at_limit() const { return model_.rate == rate_limit_; }
  [[nodiscard]] bool is_below_configured_rate() const { return model_.rate < std::min(configured_rate_, rate_limit_); }
  [[nodiscard]] bool has_responsive_traffic() const { return model_.competition == Competition::kResponsive; }
  [[nodiscard]] bool is_competition_suspended(TimePoint now) const {
    return now - competition_suspension_time_ < kEvidenceLifetime;
  }
  // Whether delays tell the rate. They do not behind a policer, or in a queue that others fill.
  [[nodiscard]] bool is_delay_informative() const { return !model_.drop_backlog && !has_responsive_traffic(); }
  // Whether recent delays have shown that the uplink is a FIFO with the operator's figure.
  [[nodiscard]] bool is_configured_rate_confirmed(TimePoint now) const;
  [[nodiscard]] bool has_increase_failed(TimePoint now) const { return history_.has_increase_failed(now); }
  [[nodiscard]] bool is_declining(TimePoint now) const { return history_.is_declining(now); }
  [[nodiscard]] bool needs_probe() const;
  // Whether the drop_backlog will expire unless a probe reproduces it.
  [[nodiscard]] bool is_drop_test_due(TimePoint now) const {
    return model_.drop_backlog.value_or(kMaxDropBacklog) < kMaxDropBacklog && now >= drop_lease_.get_test_time();
  }
  // The rate before the decreases of the last minute.
  [[nodiscard]] BitRate get_peak_rate(TimePoint now) const { return history_.get_peak_rate(now, model_.rate); }
  [[nodiscard]] bool is_far_below_peak_rate(TimePoint now) const { return model_.rate < get_peak_rate(now) / 2; }
  // The uplink's rate if other traffic explains its recent decreases.
  [[nodiscard]] BitRate get_line_rate(TimePoint now) const {
    if (!model_.competing_flow_count && now - get_decrease_time() > kLongWindow) return model_.rate;
    return std::max(model_.rate, std::min(get_peak_rate(now), configured_rate_));
  }
  [[nodiscard]] LineCondition get_condition() const;
  [[nodiscard]] TimePoint get_evidence_time() const { return evidence_time_; }
  [[nodiscard]] TimePoint get_change_time() const { return change_time_; }
  [[nodiscard]] TimePoint get_decrease_time() const { return history_.get_decrease_time(); }
  // When delays last showed that the rate is no higher.
  [[nodiscard]] TimePoint get_confirmed_time() const { return confirmed_time_; }

 private:
  void set_rate(BitRate rate);
  void apply_measurement(TimePoint now, BitRate rate);
  void record_decrease(TimePoint now, BitRate rate);
  [[nodiscard]] BitRate limit_change(TimePoint now, BitRate rate) const;
  [[nodiscard]] Duration get_retry_interval(TimePoint now) const;
  [[nodiscard]] bool is_idle_retry_due(TimePoint now) const;
  [[nodiscard]] bool is_policer_confirmed() const;
  void claim_rate(TimePoint now, BitRate rate);
  bool apply_burst_fit(TimePoint now, const SearchResult& fit);

  BitRate configured_rate_;
  BitRate rate_limit_ = kMaxCapacity;
  BitRate pacing_limit_ = kMaxCapacity;
  BitRate admission_limit_ = kMaxCapacity;
  BottleneckModel model_;
  bool is_measured_ = false;
  bool is_idle_ = false;
  BacklogMeter backlog_meter_;
  std::optional<BitRate> committed_rate_;
  TimePoint commit_time_;

  TimePoint evidence_time_ = kDistantPast;
  TimePoint confirmed_time_ = kDistantPast;
  TimePoint change_time_ = kDistantPast;
  bool is_probe_requested_ = false;
  int inconclusive_probe_count_ = 0;  // Consecutive requested probes that changed nothing.

  RateHistory history_;
  bool is_delivery_rate_reproduced_ = false;
  BitRate delivery_rate_;                                  // The last argument of record_delivery_rate.
  TimePoint delivery_rate_start_time_ = kDistantPast;      // Of the series of overloads that measured delivery_rate_.
  TimePoint configured_rate_failure_time_ = kDistantPast;  // Of an increase above configured_rate_.

  TimePoint burst_test_end_time_ = kNever;  // kNever until a test starts. In the past once burst_time is known.
  DropLease drop_lease_;
  std::optional<std::pair<BottleneckModel, DropLease>> state_before_drop_trial_;
  TimePoint drop_time_ = kDistantPast;

  BitRate unshared_rate_;  // The rate before responsive traffic began.
  TimePoint competition_start_time_;
  TimePoint competing_queue_time_ = kDistantPast;  // When the queue of responsive traffic was last seen.
  Duration competing_delay_{};
  TimePoint competition_suspension_time_ = kDistantPast;
};

}  // namespace viewcast
