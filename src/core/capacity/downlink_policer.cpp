#include "core/capacity/downlink_policer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {
namespace {

constexpr int kLossesPerTest = 48;
// A FIFO at its full rate has a backlog of a few packets too, from the jitter of their timestamps.
constexpr double kMinBurstSize = 8 * kTypicalPacketSize;

}  // namespace

bool DownlinkPolicer::record_packet(TimePoint now, Flow& flow, size_t wire_size, PacketKind kind, bool follows_loss,
                                    BitRate rate) {
  watch_ramp(now, follows_loss);
  count_bytes(now, flow, static_cast<double>(wire_size));
  queue_.add_bytes(now, {.rate = rate}, wire_size);
  const double backlog_bytes = rate.get_byte_count(queue_.get_backlog(now));
  const double previous_backlog_bytes = std::exchange(flow.backlog_bytes_, backlog_bytes);
  // A policer that needs longer for a test's losses costs little, and random loss would complete a test that one
  // overflow has begun.
  if (now - test_start_time_ > kIdleTimeout) start_test(now);
  histogram_.add_packet(previous_backlog_bytes);
  return follows_loss && record_loss(now, flow, kind, previous_backlog_bytes);
}

// Limited senders cannot show that the downlink has recovered, and each test of that costs some frames.
void DownlinkPolicer::record_overflow(TimePoint now, bool is_below_configured_rate) {
  is_below_configured_rate_ = is_below_configured_rate;
  const bool is_recurring = now < overflow_end_time_ + kEvidenceLifetime;
  const Duration recovery_duration = is_recurring ? kEvidenceLifetime / 3 : 2 * kLongWindow;
  const Duration configured_duration = is_recurring ? 8 * kEvidenceLifetime : kEvidenceLifetime;
  overflow_end_time_ = now + (is_below_configured_rate ? recovery_duration : configured_duration);
}

// The limits return as soon as their increase adds to the loss, which is sooner than an overflow can be measured.
void DownlinkPolicer::watch_ramp(TimePoint now, bool follows_loss) {
  if (now < overflow_end_time_ - kLongWindow || now >= overflow_end_time_ + kRampTime) {
    ramp_ = {};
  } else if (now < overflow_end_time_) {
    ramp_.earlier_packet_count += 1;
    ramp_.earlier_loss_count += follows_loss ? 1 : 0;
  } else {
    const double tolerated_ratio = (2 * ramp_.earlier_loss_count / (ramp_.earlier_packet_count + 1)) + kRateResolution;
    ramp_.excess_loss_count = std::max(0.0, ramp_.excess_loss_count + (follows_loss ? 1 : 0) - tolerated_ratio);
    if (ramp_.excess_loss_count >= kMinPacketCount) record_overflow(now, is_below_configured_rate_);
  }
}

void DownlinkPolicer::shorten_lease(TimePoint now) {
  overflow_end_time_ = std::min(overflow_end_time_, now + kEvidenceLifetime);
  if (!is_policed(now)) return;
  lease_ = {};
  if (now >= overflow_end_time_) record_overflow(now, /*is_below_configured_rate=*/true);
}

void DownlinkPolicer::count_bytes(TimePoint now, Flow& flow, double byte_count) {
  if (now - interval_start_time_ >= kIdleTimeout / 2) {
    interval_start_time_ = now;
    ++interval_index_;
    byte_counts_ = {0, byte_counts_[0]};
  }
  if (const uint64_t age = interval_index_ - std::exchange(flow.interval_index_, interval_index_); age > 0) {
    flow.byte_counts_ = {0, age == 1 ? flow.byte_counts_[0] : 0};
  }
  byte_counts_[0] += byte_count;
  flow.byte_counts_[0] += byte_count;
}

void DownlinkPolicer::start_test(TimePoint now) {
  histogram_ = {};
  test_start_time_ = now;
  loss_count_ = max_flow_loss_count_ = 0;
}

bool DownlinkPolicer::record_loss(TimePoint now, Flow& flow, PacketKind kind, double backlog_bytes) {
  histogram_.add_loss(backlog_bytes);
  if (std::exchange(flow.test_start_time_, test_start_time_) != test_start_time_) flow.loss_count_ = 0;
  max_flow_loss_count_ = std::max(max_flow_loss_count_, ++flow.loss_count_);
  if (++loss_count_ < kLossesPerTest) return false;
  const auto threshold = histogram_.find_threshold();
  // The loss of a single flow may be that of its sender's uplink, and that sender finds the policer in either case.
  const bool is_shared = max_flow_loss_count_ < kLossesPerTest * 3 / 4;
  start_test(now);
  if (!threshold || !is_shared || threshold->backlog_bytes < kMinBurstSize) return false;
  const bool is_new = now >= overflow_end_time_ && !is_policed(now);
  has_dropped_frames_ = !is_new || kind != PacketKind::kProbe;
  lease_.record_detection(now, threshold->backlog_bytes);
  return is_new && has_dropped_frames_;
}

std::optional<double> DownlinkPolicer::get_confirmed_burst_size(TimePoint now) const {
  return is_policed(now) && lease_.is_confirmed() ? std::optional(lease_.get_threshold_bytes()) : std::nullopt;
}

std::optional<BitRate> DownlinkPolicer::get_peak_rate(TimePoint now, const Flow& flow, BitRate rate) const {
  if (!is_active(now)) return std::nullopt;
  const uint64_t age = interval_index_ - flow.interval_index_;
  const double byte_count = age <= 1 ? flow.byte_counts_.at(1 - age) : 0;
  // Lifting the limits at once would overflow a downlink that has not recovered, at the cost of frames of every rank.
  if (!is_policed(now) && now > overflow_end_time_)
    rate = rate * std::exp2(to_seconds(now - overflow_end_time_) / to_seconds(kSettlingTime));
  // The shares of a nearly idle downlink predict nothing.
  return rate * (byte_count / std::max(byte_counts_[1], rate.get_byte_count(kIdleTimeout / 8)));
}

}  // namespace viewcast
