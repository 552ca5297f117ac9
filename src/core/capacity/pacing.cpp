#include "core/capacity/pacing.h"

#include <algorithm>

#include "core/capacity/path.h"

namespace viewcast {
namespace {

constexpr double kUplinkPeakRateRatio = 2.5;
constexpr Duration kPeakBacklog = 1ms;

// While the uplink's rate is in doubt, its backlog alternates between two levels, which costs no throughput. Reported
// delays follow it only if the uplink is as slow as estimated. The period is no multiple of a common frame period.
// Otherwise the backlog stays at the low level, because an urgent frame waits behind all of it.
constexpr Duration kModulationPeriod = 77ms;
constexpr Duration kLowPhaseLength = 28ms;
constexpr Duration kLowBacklog = kWakeupInterval + kTrainDuration;

// The backlogs above keep the uplink busy through a wakeup that is kWakeupInterval late. On a machine that is often
// later, they grow by the excess, which the steps make follow the 99th percentile. See journal/cpu-per-wakeup.md.
constexpr Duration kWakeupDelayRise = 250us;
constexpr Duration kWakeupDelayFall = 2us;

// Not positive outside a low phase. At the operator's cap, a backlog would be a burst above the cap.
Duration get_remaining_low_phase(TimePoint time, const Bottleneck& uplink) {
  if (uplink.arbiter.is_at_limit() || uplink.arbiter.is_configured_rate_confirmed(time)) return kModulationPeriod;
  return kLowPhaseLength - ((time - kDistantPast) % kModulationPeriod);
}

Duration get_backlog_limit(const Bottleneck& bottleneck) {
  return bottleneck.arbiter.get_model().get_backlog_limit();
}

}  // namespace

void UplinkPacer::record_wakeup_delay(Duration delay) {
  excess_wakeup_delay_ += delay > kWakeupInterval + excess_wakeup_delay_ ? kWakeupDelayRise : -kWakeupDelayFall;
  excess_wakeup_delay_ = std::clamp(excess_wakeup_delay_, 0us, kPacedBacklog - kLowBacklog);
}

void UplinkPacer::charge_packet(TimePoint now, Bottleneck& uplink, size_t wire_size) {
  uplink.queue.add_bytes(now, uplink.arbiter.get_model(), wire_size);
  peak_queue_.add_bytes(now, {.rate = uplink.arbiter.get_rate() * kUplinkPeakRateRatio}, wire_size);
}

Duration UplinkPacer::get_low_backlog(const Bottleneck& uplink) const {
  return std::min(get_backlog_limit(uplink), kLowBacklog + (uplink.arbiter.is_at_limit() ? 0us : excess_wakeup_delay_));
}

// The peak queue drains more than twice as fast as the uplink.
Duration UplinkPacer::get_peak_backlog() const {
  return kWakeupInterval + (excess_wakeup_delay_ / 2);
}

TimePoint UplinkPacer::get_send_time(TimePoint now, const Bottleneck& uplink, Duration extension) const {
  const TimePoint time = std::max({now, uplink.queue.get_send_time(get_backlog_limit(uplink)) - extension,
                                   peak_queue_.get_send_time(get_peak_backlog())});
  const Duration remaining_low_phase = get_remaining_low_phase(time, uplink);
  if (remaining_low_phase <= 0us) return time;
  return std::clamp(uplink.queue.get_send_time(get_low_backlog(uplink)) - extension, time, time + remaining_low_phase);
}

size_t UplinkPacer::get_free_bytes(TimePoint now, const Bottleneck& uplink, Duration extension) const {
  const Duration limit =
      get_remaining_low_phase(now, uplink) > 0us ? get_low_backlog(uplink) : get_backlog_limit(uplink);
  const BitRate rate = uplink.arbiter.get_rate();
  return std::min(uplink.queue.get_free_bytes(now, rate, limit + extension),
                  peak_queue_.get_free_bytes(now, rate * kUplinkPeakRateRatio, get_peak_backlog()));
}

void PathPacer::set_credit(TimePoint now, size_t credit_size, size_t sent_byte_count) {
  credit_size_ = credit_size - std::min(credit_size, sent_byte_count);
  credit_time_ = now;
}

size_t PathPacer::get_credit(TimePoint now) const {
  return now - credit_time_ < kBurstGap ? credit_size_ : 0;
}

Duration PathPacer::charge_packet(TimePoint now, Bottleneck& link, size_t wire_size) {
  const BottleneckModel model = link.arbiter.get_pacing_model();
  link.queue.add_bytes(now, model, wire_size);
  if (peak_rate_ && (get_credit(now) == 0 || peak_queue_.get_backlog(now) < kPeakBacklog)) {
    peak_queue_.add_bytes(now, {.rate = get_peak_rate()}, wire_size);
  }
  credit_size_ -= std::min(credit_size_, wire_size);
  if (uses_uplink()) charged_uplink_->pacer.charge_packet(now, *charged_uplink_, wire_size);
  if (uplink_ == nullptr) return link.queue.get_backlog(now);
  const TimePoint link_entry_time = now + uplink_->queue.get_backlog(now);
  exit_time_ = std::clamp(exit_time_, link_entry_time - model.burst_time, link_entry_time + VirtualQueue::kMaxBacklog) +
               model.rate.get_transfer_time(static_cast<double>(wire_size));
  return std::max(exit_time_, link_entry_time) - now;
}

TimePoint PathPacer::get_send_time(TimePoint now, const Bottleneck& link, BacklogExtension extension) const {
  const TimePoint time = std::max({now, link.queue.get_send_time(get_backlog_limit(link)) - extension.link,
                                   get_credit(now) > 0 ? now : peak_queue_.get_send_time(kPeakBacklog)});
  return uses_uplink() ? charged_uplink_->pacer.get_send_time(time, *charged_uplink_, extension.uplink) : time;
}

size_t PathPacer::get_allowance(TimePoint now, const Bottleneck& link, BacklogExtension extension) const {
  if (get_send_time(now, link, extension) > now) return 0;
  size_t free_bytes =
      link.queue.get_free_bytes(now, link.arbiter.get_pacing_rate(), get_backlog_limit(link) + extension.link);
  if (peak_rate_) {
    const size_t peak_bytes = peak_queue_.get_free_bytes(now, get_peak_rate(), kPeakBacklog);
    free_bytes = std::min(free_bytes, std::max(peak_bytes, get_credit(now)));
  }
  if (uses_uplink())
    free_bytes = std::min(free_bytes, charged_uplink_->pacer.get_free_bytes(now, *charged_uplink_, extension.uplink));
  return std::max(kTypicalPacketSize, free_bytes);
}

BitRate PathPacer::get_rate(const Bottleneck& link) const {
  // Between sites the peak rate follows the traffic, and so does credit.
  const bool is_peak_rate_fixed = uplink_ == nullptr && credit_time_ == kDistantPast;
  return std::min(link.arbiter.get_pacing_rate(), is_peak_rate_fixed ? get_peak_rate() : kMaxCapacity);
}

Duration PathPacer::get_min_backlog_limit(const Bottleneck& link) const {
  return std::min({get_backlog_limit(link), get_backlog_limit(*uplink_), peak_rate_ ? kPeakBacklog : kPacedBacklog});
}

}  // namespace viewcast
