#include "core/last_hop/link_budget.h"

#include <algorithm>

namespace viewcast {
namespace {

// Drops within this time are one event. Each event adds kDropCost to a bucket that drains in real time.
constexpr Duration kDropEventTime = 50ms;
constexpr Duration kDropCost = 1s;
constexpr Duration kMaxDropBacklog = 2s;
// After a reduction or a probe, the frames behind its queue are still dropped.
constexpr Duration kReductionTime = 300ms;
// Below the admission's hysteresis, so that a reduction always refuses something.
constexpr double kMinReductionFactor = 0.85;
// A model's rate below this share of the probed one is a fall of the link, and no stall.
constexpr double kMinStallFactor = 0.4;

constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 8s;
// After a raise that ended in drops, because a viewer sees that.
constexpr Duration kMaxRetryInterval = 32s;
// A viewer without any picture has nothing to lose by either.
constexpr Duration kMaxBlankProbeInterval = 2s;
constexpr Duration kRaiseTrialTime = 4s;
constexpr Duration kProbePhaseTime = 200ms;
constexpr Duration kMaxProbeTime = 8s;
// The pace exceeds the delivered rate by the first factor until two phases have shown a faster link.
constexpr double kFirstProbeGain = 1.25;
constexpr double kProbeGain = 1.75;
// A probe ends after this many phases in a row that do not exceed its best rate by this factor. A congestion window
// grows by less in one phase than the page's timing varies.
constexpr size_t kMaxFlatPhaseCount = 3;
constexpr double kMinProbeGrowth = 1.05;
constexpr Duration kUnusedLimitLifetime = 10s;

// The shared queue at which upper layers and layer 0 yield.
constexpr Duration kUpperLayerQueueTime = 60ms;
constexpr Duration kBaseLayerQueueTime = 180ms;
// A longer route raises the round trip once. A full line raises it again by this much.
constexpr Duration kMinQueueGrowth = 15ms;
// The round trip shows a reduction only after this time.
constexpr Duration kRoundTripFilterTime = 200ms;

BitRate get_usable_rate(BitRate capacity, const LinkDemand& demand) {
  return std::max((capacity - demand.packet_rate) * demand.usable_share, BitRate());
}

}  // namespace

bool LinkBudget::record_drop(TimePoint now, const LinkModel& link, const LinkDemand& demand) {
  if (now < drop_time_ || !link.has_rate()) return false;
  drop_time_ = now + kDropEventTime;
  drop_bucket_.add_cost(now, kDropCost);
  const bool exceeds_rate = demand.admitted_rate + demand.packet_rate > link.get_rate();
  // On a link that is nearly full, one stall of the page both drops a frame and lowers the model's rate.
  const Duration max_backlog = !exceeds_rate ? kMaxDropBacklog : rate_ ? kDropCost : Duration();
  if (drop_bucket_.get_backlog(now) <= max_backlog) return false;
  drop_time_ = now + kReductionTime;
  drop_bucket_ = {};
  // The first stream is admitted beyond the budget if its single frames are in time. It then loses frames all along.
  const bool is_drop_expected = rate_ && demand.admitted_rate * kMinReductionFactor > *rate_;
  if (probe_) {
    // The padding may be the cause.
    if (!is_drop_expected) end_probe(now);
    return false;
  }
  // A recent probe has measured the link for longer than the model, whose rate a stall may have lowered.
  const bool is_model_doubtful = now < raise_time_ + kRaiseTrialTime && link.get_rate() > capacity_ * kMinStallFactor;
  capacity_ = std::max(link.get_rate(), is_model_doubtful ? capacity_ * kMinReductionFactor : BitRate());
  rate_ = std::min(get_usable_rate(capacity_, demand), demand.admitted_rate * kMinReductionFactor);
  refusal_time_ = now;
  if (!is_drop_expected) schedule_probe(now);
  return true;
}

void LinkBudget::schedule_probe(TimePoint now) {
  probe_interval_ = now < raise_time_ + kRaiseTrialTime
                        ? std::clamp(4 * probe_interval_, kMinProbeInterval, kMaxRetryInterval)
                        : kMinProbeInterval;
  raise_time_ = kDistantPast;
  interval_start_time_ = now;
}

bool LinkBudget::record_round_trip(TimePoint now, const LinkModel::Delivery& delivery, const LinkDemand& demand) {
  round_trip_time_ = delivery.round_trip_time;
  min_round_trip_time_ = std::min(min_round_trip_time_, round_trip_time_);
  if (probe_) {
    const bool has_base_layers = demand.admitted_rate >= demand.requested_base_rate;
    if (round_trip_time_ >
        probe_->start_round_trip_time + (has_base_layers ? kUpperLayerQueueTime / 2 : kBaseLayerQueueTime))
      end_probe(now);
  }
  const bool has_upper_layer = demand.admitted_rate > demand.requested_base_rate;
  if (round_trip_time_ < min_round_trip_time_ + (has_upper_layer ? kUpperLayerQueueTime : kBaseLayerQueueTime)) {
    high_round_trip_time_.reset();
    return false;
  }
  if (!high_round_trip_time_ || delivery.send_time < drop_time_) high_round_trip_time_ = round_trip_time_;
  if (round_trip_time_ < *high_round_trip_time_ + kMinQueueGrowth || demand.admitted_rate == BitRate() ||
      demand.usable_share == 0)
    return false;
  high_round_trip_time_ = round_trip_time_;
  drop_time_ = now + kRoundTripFilterTime;
  probe_.reset();
  rate_ = demand.admitted_rate * kMinReductionFactor;
  if (has_upper_layer) rate_ = std::max(*rate_, demand.requested_base_rate);
  capacity_ = (*rate_ / demand.usable_share) + demand.packet_rate;
  refusal_time_ = now;
  schedule_probe(now);
  return true;
}

bool LinkBudget::advance(TimePoint now, const LinkDemand& demand, bool may_probe) {
  if (!was_recently_full()) return false;
  if (probe_ && now > probe_->timeout_time) end_probe(now);
  if (!rate_ || demand.requested_rate <= *rate_) {
    if (now < refusal_time_ + kUnusedLimitLifetime) return false;
    refusal_time_ = kDistantPast;
    rate_.reset();
    probe_.reset();
    return true;
  }
  refusal_time_ = now;
  const Duration interval =
      demand.admitted_rate == BitRate() ? std::min(probe_interval_, kMaxBlankProbeInterval) : probe_interval_;
  if (!probe_ && may_probe && now - interval >= interval_start_time_)
    probe_ = Probe{.pace = capacity_ * kFirstProbeGain,
                   .phase_start_time = now,
                   .timeout_time = now + kMaxProbeTime,
                   .start_round_trip_time = round_trip_time_};
  return false;
}

bool LinkBudget::record_delivery(TimePoint now, const LinkModel::Delivery& delivery, const LinkDemand& demand) {
  if (record_round_trip(now, delivery, demand)) return true;
  if (!probe_ || delivery.send_time < probe_->phase_start_time) return false;
  if (!probe_->first_delivery) probe_->first_delivery = delivery;
  const LinkModel::Delivery& first = *probe_->first_delivery;
  const Duration send_duration = delivery.send_time - first.send_time;
  if (send_duration < kProbePhaseTime) return false;
  const BitRate delivered_rate =
      BitRate::from_transfer(static_cast<double>(delivery.delivered_size - first.delivered_size),
                             std::max(delivery.arrival_time - first.arrival_time, send_duration));
  Probe& probe = *probe_;
  // The first phase may have been served from a token bucket.
  const bool is_first_phase = probe.best_rate == BitRate();
  if (delivered_rate > probe.best_rate * kMinProbeGrowth) {
    probe.best_rate = delivered_rate;
    probe.flat_phase_count = 0;
  } else {
    ++probe.flat_phase_count;
  }
  const BitRate usable_rate = get_usable_rate(delivered_rate, demand);
  const bool is_sufficient = usable_rate >= demand.requested_rate;
  // A link that is no faster than before needs no second look.
  const bool has_found_more = probe.best_rate > capacity_ * kMinProbeGrowth;
  if (is_first_phase || (!is_sufficient && probe.flat_phase_count < (has_found_more ? kMaxFlatPhaseCount : 1))) {
    probe.pace = probe.best_rate * (is_first_phase ? kFirstProbeGain : kProbeGain);
    probe.phase_start_time = now;
    probe.first_delivery.reset();
    return false;
  }
  end_probe(now);
  if (usable_rate <= rate_.value_or(BitRate())) return false;
  capacity_ = delivered_rate;
  raise_time_ = now;
  rate_ = is_sufficient ? std::nullopt : std::optional(usable_rate);
  return true;
}

void LinkBudget::end_probe(TimePoint now) {
  probe_.reset();
  drop_time_ = std::max(drop_time_, now + kReductionTime);
  probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  interval_start_time_ = now;
}

void LinkBudget::record_message(TimePoint now, size_t size) {
  if (probe_) probe_->bucket.add_cost(now, probe_->pace.get_transfer_time(static_cast<double>(size)));
}

TimePoint LinkBudget::get_padding_time(TimePoint now) const {
  // The bucket keeps this backlog, so that a late timer does not lower the pace.
  constexpr Duration kPaddingLead = 5ms;
  return probe_ ? now + probe_->bucket.get_backlog(now) - kPaddingLead : kNever;
}

std::optional<BitRate> LinkBudget::get_pacing_limit() const {
  if (!rate_) return std::nullopt;
  return std::max(capacity_ * kFirstProbeGain, probe_ ? probe_->pace : BitRate());
}

}  // namespace viewcast
