#include "core/capacity/downlink_estimator.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr Duration kBinLength = 12ms;
constexpr int kEpochsPerStep = 3;
// Below this capacity a bin holds under four packets, and arrivals may never show that it has returned.
constexpr BitRate kMinObservableCapacity = BitRate::from_mbps(4);
// A sender's pacing causes no more, in its uplink and its link together.
constexpr Duration kStandingDelay = 2 * kPacedBacklog;
// Little is left of a typical router's queue of 50 ms, and a longer one makes frames late.
constexpr Duration kLongQueueDelay = 35ms;

}  // namespace

DownlinkEstimator::DownlinkEstimator(BitRate configured_capacity) : configured_capacity_(configured_capacity) {
  set_capacity(configured_capacity);
}

bool DownlinkEstimator::record_packet(DownlinkFlow& flow, DownlinkOverflowDetector::Packet packet) {
  const TimePoint now = packet.arrival_time;
  const size_t wire_size = packet.wire_size;
  standing_lost_count_ += packet.lost_count;
  // The queue of a downlink that delays every packet is long enough to be measured by its delay.
  if (late_start_time_ != kNever) packet.lost_count = 0;
  if (const auto overflow = overflow_detector_.record_packet(flow.overflow_flow, packet, capacity_))
    record_overflow(now, *overflow);
  // A token bucket passes bursts above its rate, which must not raise the estimate.
  const BitRate policed_rate = std::min(capacity_, configured_capacity_);
  if (policer_.record_packet(now, flow.policed_flow, wire_size, packet.kind, packet.lost_count > 0, policed_rate)) {
    decrease_time_ = now;
  }
  if (capacity_ < configured_capacity_) policer_.shorten_lease(now);
  if (capacity_ > policed_rate && policer_.is_active(now)) set_capacity(policed_rate);
  if (now - bin_start_time_ >= kBinLength) close_bin(now);
  // A busy downlink has no gaps. A paused process and an outage have.
  if (standing_start_time_ != kNever &&
      now - arrival_time_ > 8ms + capacity_.get_transfer_time(4 * kTypicalPacketSize)) {
    standing_start_time_ = kNever;
  }
  arrival_time_ = now;
  byte_count_ += wire_size;
  if (packet.kind == PacketKind::kFrame) epoch_frame_byte_count_ += wire_size;
  if (capacity_ < configured_capacity_) {
    has_epoch_excess_ |= excess_queue_.get_backlog(now) > kQueueTolerance;
    if (!has_epoch_excess_) excess_queue_.add_bytes(now, {.rate = capacity_ / kBusyUtilization}, wire_size);
  }

  // A packet that did not queue finds the virtual queue empty when its own transmission starts.
  const Duration backlog = queue_.get_backlog(now);
  if (backlog == 0us) {
    ++busy_period_index_;
    busy_byte_count_ = 0;
  }
  // Arrivals never exceed the capacity, so only a slower virtual queue shows a backlog while the real one is busy.
  if (backlog < kTrainDuration) queue_.add_bytes(now, {.rate = capacity_ / kRateStepRatio}, wire_size);
  if (flow.busy_period_index != busy_period_index_) flow.busy_byte_count = 0;
  flow.busy_period_index = busy_period_index_;
  flow.busy_byte_count += wire_size;
  busy_byte_count_ += wire_size;
  const auto other_byte_count = static_cast<double>(busy_byte_count_ - flow.busy_byte_count);
  return other_byte_count > (kRateStepRatio - 1) * static_cast<double>(busy_byte_count_) &&
         other_byte_count > capacity_.get_byte_count(kWakeupInterval);
}

void DownlinkEstimator::record_overflow(TimePoint now, const DownlinkOverflowDetector::Overflow& overflow) {
  if (overflow.is_withdrawn) {
    policer_.withdraw_overflow();
    return set_capacity(std::max(capacity_, overflow.rate));
  }
  decrease_time_ = now;
  set_capacity(std::min(overflow.rate, std::max(capacity_, configured_capacity_)));
  policer_.record_overflow(now, capacity_ < configured_capacity_);
}

void DownlinkEstimator::record_transit_time(TimePoint now, PeerId peer, SiteId site, DownlinkFlow& flow,
                                            Duration transit_time) {
  flow.transit_minimum.add_value(now, transit_time);
  flow.base_transit_time.add_value(now, transit_time, is_every_path_late(now));
  const BaseTransitTime& base = flow.base_transit_time;
  if (base.get_base() - flow.transit_minimum.get_minimum() >= kStandingDelay) record_longer_route(now, flow);
  if (transit_time - flow.transit_time > std::max(2 * kStandingDelay, flow.transit_time - base.get_base()))
    flow.step_time = now;
  // Until its window has passed a step, the floor still moves through the levels that preceded the step.
  const bool is_varying = base.has_varying_queue() && base.get_level_time() > flow.step_time + (5 * kIdleTimeout);
  record_queue_delay(now, peer, transit_time - base.get_base(), is_varying);
  // A delay that lasts while another path's packet passes without queueing is that of this path's route.
  const Duration lasting_time = std::min(transit_time, std::exchange(flow.transit_time, transit_time));
  if (std::exchange(flow.timestamp_time, now) < unqueued_time_ &&
      lasting_time - flow.transit_minimum.get_minimum() >= kStandingDelay) {
    flow.transit_minimum.reset_minimum(lasting_time - (kStandingDelay / 2));
  }
  const Duration queue_delay = transit_time - flow.transit_minimum.get_minimum();
  if (queue_delay < kQueueTolerance) unqueued_time_ = now;
  if (queue_delay < kStandingDelay) {
    standing_start_time_ = kNever;
    return;
  }
  if (standing_start_time_ == kNever) {
    restart_standing_queue(now);
    first_late_site_ = site;
  }
  if (site != first_late_site_) ++other_late_count_;
  if (other_late_count_ < 2) return;
  // The queue that follows a decrease of the capacity says nothing about bursts.
  const bool is_busy = frame_rate_ > capacity_ * kBusyUtilization && now - decrease_time_ > kLongWindow;
  if (is_busy && standing_lost_count_ >= kMinPacketCount / 2) {
    headroom_.record_congestion(now);
    headroom_.confirm_congestion();
  } else if (is_busy && queue_delay >= kLongQueueDelay && !is_every_path_late(now)) {
    headroom_.record_congestion(now);
  }
  if (now - standing_start_time_ < kTimestampInterval) return;
  const BitRate rate =
      BitRate::from_transfer(static_cast<double>(byte_count_ - standing_start_byte_count_), now - standing_start_time_);
  // Arrivals from a queue of their own are even. Faster bursts show that other traffic fills the gaps between them.
  const bool is_shared = is_every_path_late(now) && epoch_peak_rates_.at(1) > rate * (1 + kRateTolerance);
  // Without loss, such bursts near the estimate show at once that the line is as fast as before, as on longer routes.
  const bool is_capacity_confirmed =
      standing_lost_count_ == 0 &&
      standing_peak_rate_ > std::max(capacity_ * kBusyUtilization, rate * (1 + kRateTolerance));
  if (!is_shared && !is_capacity_confirmed && rate < capacity_ * (1 - kRateTolerance)) {
    set_capacity(rate);
    decrease_time_ = now;
    headroom_ = {};
    epoch_peak_rates_.fill(BitRate{});
  }
  restart_standing_queue(now);
}

// A delay that has stayed constant for seconds, while the arrivals left the estimate unused, was no queue. The rates
// that were measured during that delay were only those of the admitted streams.
void DownlinkEstimator::record_longer_route(TimePoint now, DownlinkFlow& flow) {
  flow.transit_minimum.reset_minimum(flow.base_transit_time.get_base());
  if (is_every_path_late(now) && mean_rate_ < capacity_ * kBusyUtilization)
    set_capacity(std::max(capacity_, std::min(unqueued_capacity_, configured_capacity_)));
}

void DownlinkEstimator::record_queue_delay(TimePoint now, PeerId peer, Duration delay, bool is_varying) {
  late_delay_ = delay;
  has_late_delay_varied_ = delay >= kStandingDelay && (has_late_delay_varied_ || is_varying);
  late_peer_ = late_start_time_ == kNever || peer == late_peer_ ? peer : PeerId::kNone;
  late_start_time_ = delay >= kStandingDelay ? std::min(late_start_time_, now) : kNever;
  if (late_start_time_ == kNever) {
    headroom_.confirm_congestion();
    unqueued_capacity_ = capacity_;
  }
  if (is_every_path_late(now)) headroom_.withdraw_congestion();
}

void DownlinkEstimator::set_configured_capacity(BitRate capacity) {
  if (std::exchange(configured_capacity_, capacity) != capacity) set_capacity(capacity);
}

void DownlinkEstimator::set_capacity(BitRate capacity) {
  capacity_ = std::clamp(is_within_tolerance(capacity, configured_capacity_) ? configured_capacity_ : capacity,
                         kMinCapacity, kMaxCapacity);
  excess_epoch_count_ = 0;
  idle_epoch_count_ = 0;
  unchanged_epoch_count_ = 0;
}

// The peak rates follow the senders' past traffic and not the ranks, so each needs room above its sender's demand.
BitRate DownlinkEstimator::get_usable_capacity() const {
  return byte_count_ > 0 && policer_.is_active(arrival_time_) ? capacity_ / kRateStepRatio : capacity_;
}

BitRate DownlinkEstimator::get_admissible_capacity() const {
  return std::min(get_usable_capacity(), capacity_ * (1 - headroom_.get_share(arrival_time_)));
}

bool DownlinkEstimator::is_full(TimePoint now) const {
  return policer_.is_active(now) || (mean_rate_ > capacity_ * kBusyUtilization && capacity_ >= configured_capacity_);
}

std::optional<BitRate> DownlinkEstimator::get_peak_rate(TimePoint now, const DownlinkFlow& flow) const {
  return policer_.get_peak_rate(now, flow.policed_flow, capacity_ * (1 - kRateTolerance));
}

// A probe at the limit queues for a tenth of its duration. Below the configured capacity, only a probe that exceeds the
// estimate may show that the downlink has recovered.
std::optional<BitRate> DownlinkEstimator::get_probe_limit() const {
  const BitRate limit = (capacity_ * kRateStepRatio) - frame_rate_;
  if (limit >= capacity_ || capacity_ < configured_capacity_) return std::nullopt;
  return std::max(limit, BitRate{});
}

// The senders drain a queue of their own within a second.
bool DownlinkEstimator::is_every_path_late(TimePoint now) const {
  return now - late_start_time_ > kSettlingTime && late_peer_ == PeerId::kNone;
}

LineCondition DownlinkEstimator::get_condition(TimePoint now) const {
  const bool has_queue = is_every_path_late(now - kSettlingTime) && has_late_delay_varied_;
  const std::optional<double> burst_size = policer_.get_confirmed_burst_size(now);
  return {.competing_delay = has_queue ? late_delay_ : 0us,
          .burst_size = static_cast<uint32_t>(burst_size.value_or(0)),
          .is_policed = burst_size.has_value()};
}

bool DownlinkEstimator::has_decreased(TimePoint now) const {
  return now - decrease_time_ < 2 * kTimestampInterval;
}

void DownlinkEstimator::close_bin(TimePoint now) {
  const auto bin_byte_count = static_cast<double>(byte_count_ - bin_start_byte_count_);
  // One packet less, since the bin's edges cut transmissions.
  const BitRate rate =
      BitRate::from_transfer(std::max(0.0, bin_byte_count - kTypicalPacketSize), now - bin_start_time_);
  // What a late process reads at once inflates one bin, but not two in a row.
  epoch_peak_rates_.front() = std::max(epoch_peak_rates_.front(), std::min(rate, previous_bin_rate_));
  if (standing_start_time_ < bin_start_time_)
    standing_peak_rate_ = std::max(standing_peak_rate_, std::min(rate, previous_bin_rate_));
  previous_bin_rate_ = rate;
  bin_start_time_ = now;
  bin_start_byte_count_ = byte_count_;
  if (now - epoch_start_time_ >= kTimestampInterval) close_epoch(now);
}

void DownlinkEstimator::close_epoch(TimePoint now) {
  mean_rate_ =
      BitRate::from_transfer(static_cast<double>(byte_count_ - epoch_start_byte_count_), now - epoch_start_time_);
  const BitRate frame_rate =
      BitRate::from_transfer(static_cast<double>(std::exchange(epoch_frame_byte_count_, 0)), now - epoch_start_time_);
  frame_rate_ = std::max(frame_rate, frame_rate_ + ((frame_rate - frame_rate_) * kSmoothingGain));
  epoch_start_time_ = now;
  epoch_start_byte_count_ = byte_count_;
  // The bursts of a ramp that has ended in loss prove nothing.
  if (policer_.is_overflow_limited(now)) {
    epoch_peak_rates_.fill(BitRate{});
    has_epoch_excess_ = false;
  }
  auto sorted_rates = epoch_peak_rates_;
  std::ranges::sort(sorted_rates);
  // Timing noise must not lift the estimate above the operator's figure, so that takes all epochs, not two.
  const BitRate rate =
      std::max(std::min(sorted_rates.at(3), configured_capacity_), sorted_rates.front() / (1 + kRateTolerance));
  if (rate > capacity_ * (1 + kRateTolerance)) set_capacity(rate);
  std::shift_right(epoch_peak_rates_.begin(), epoch_peak_rates_.end(), 1);
  epoch_peak_rates_.front() = BitRate{};
  recover_capacity();
}

// Frames of a few packets fill no bin, and a downlink that admits no stream sees no frames at all. Each step is
// the one after which traffic that filled the estimate no longer limits admission.
void DownlinkEstimator::recover_capacity() {
  if (capacity_ >= configured_capacity_) return;
  excess_epoch_count_ = std::exchange(has_epoch_excess_, false) ? excess_epoch_count_ + 1 : 0;
  idle_epoch_count_ = mean_rate_ < capacity_ * (1 - kBusyUtilization) ? idle_epoch_count_ + 1 : 0;
  const bool is_trial_due = capacity_ < kMinObservableCapacity && ++unchanged_epoch_count_ >= 3 * kEpochsPerStep;
  if (is_trial_due || excess_epoch_count_ >= kEpochsPerStep || idle_epoch_count_ >= kEpochsPerStep) {
    set_capacity(std::min(capacity_ / kBusyUtilization, configured_capacity_));
  }
}

void DownlinkEstimator::restart_standing_queue(TimePoint now) {
  standing_start_time_ = now;
  standing_start_byte_count_ = byte_count_;
  other_late_count_ = 0;
  standing_lost_count_ = 0;
  standing_peak_rate_ = {};
}

}  // namespace viewcast
