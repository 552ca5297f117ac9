#include "core/capacity/path_statistics.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/capacity/feedback.h"

namespace viewcast {
namespace {

constexpr Duration kMinLossWindow = 3s;
constexpr double kLossWindowPackets = 3000;
constexpr double kPriorPackets = 30;  // Without loss.
constexpr double kSeedPackets = 500;
constexpr double kBurstWindow = 50;
// The estimate restarts when a loss ratio this many times lower explains the recent packets better, by this logarithm
// of the likelihood ratio.
constexpr double kLossDecreaseFactor = 8;
constexpr double kMaxLossRatio = 0.9;

}  // namespace

void WindowedMinimum::add_value(TimePoint time, Duration value) {
  if (bucket_start_time_ == kDistantPast) buckets_.fill(value);
  if (time - bucket_start_time_ >= bucket_length_) {
    bucket_start_time_ = time;
    bucket_index_ = (bucket_index_ + 1) % buckets_.size();
    buckets_.at(bucket_index_) = value;
  }
  buckets_.at(bucket_index_) = std::min(buckets_.at(bucket_index_), value);
  minimum_ = std::ranges::min(buckets_);
}

void WindowedMinimum::reset_minimum(Duration value) {
  buckets_.fill(value);
  minimum_ = value;
}

void LossEstimator::record_packets(TimePoint now, double packet_count, double lost_count) {
  if (now < exclusion_end_time_) {
    const double excluded_count = std::clamp(lost_count, 0.0, excluded_count_);
    excluded_count_ -= excluded_count;
    lost_count -= excluded_count;
  }
  const double elapsed_s = update_time_ == kDistantPast ? 0 : to_seconds(now - update_time_);
  update_time_ = now;
  const double window_share = std::clamp(packet_count / kLossWindowPackets, elapsed_s / to_seconds(kEvidenceLifetime),
                                         elapsed_s / to_seconds(kMinLossWindow));
  const double decay = 1 / (1 + window_share);
  packet_count_ = (packet_count_ * decay) + packet_count;
  lost_count_ = (lost_count_ * decay) + lost_count;
  detect_end_of_loss(packet_count, lost_count);
}

// A cumulative-sum test. A slow path would otherwise pay for parity up to 30 s after its loss has ended.
void LossEstimator::detect_end_of_loss(double packet_count, double lost_count) {
  if (decrease_.packet_count == 0) decrease_.earlier_loss_ratio = get_loss_ratio();
  decrease_.packet_count += packet_count;
  decrease_.lost_count += lost_count;
  const double missing_count = decrease_.packet_count * decrease_.earlier_loss_ratio * (1 - (1 / kLossDecreaseFactor));
  const double significance =
      (missing_count - (decrease_.lost_count * std::log(kLossDecreaseFactor))) / get_mean_burst_length();
  if (significance >= kSignificance) {
    const double kept_share = std::min(1.0, packet_count_ / std::max(1.0, decrease_.packet_count));
    packet_count_ = decrease_.packet_count * kept_share;
    lost_count_ = std::max(0.0, decrease_.lost_count) * kept_share;
  }
  if (significance <= 0 || significance >= kSignificance) decrease_ = {};
}

void LossEstimator::record_bursts(double burst_count, double lost_count) {
  const double decay = 1 / (1 + (std::max(0.0, burst_count) / kBurstWindow));
  burst_count_ = (burst_count_ * decay) + burst_count;
  burst_packet_count_ = (burst_packet_count_ * decay) + lost_count;
}

int32_t LossEstimator::count_new_bursts(uint32_t reported_burst_count) {
  return subtract_reported_counts(reported_burst_count, std::exchange(reported_burst_count_, reported_burst_count));
}

void LossEstimator::seed_loss_ratio(double loss_ratio) {
  packet_count_ = kSeedPackets;
  lost_count_ = loss_ratio * (kSeedPackets + kPriorPackets);
}

void LossEstimator::continue_estimate(double loss_ratio, double mean_burst_length) {
  packet_count_ = kLossWindowPackets;
  lost_count_ = std::clamp(loss_ratio, 0.0, kMaxLossRatio) * (packet_count_ + kPriorPackets);
  burst_count_ = std::min(lost_count_, kBurstWindow);
  burst_packet_count_ = (std::clamp(mean_burst_length, 1.0, kBurstWindow) * (burst_count_ + 1)) - 1;
}

void LossEstimator::exclude_packet(TimePoint now) {
  excluded_count_ = now < exclusion_end_time_ ? excluded_count_ + 1 : 1;
  exclusion_end_time_ = now + kLongWindow;
}

double LossEstimator::get_loss_ratio() const {
  return std::clamp(lost_count_ / (packet_count_ + kPriorPackets), 0.0, kMaxLossRatio);
}

double LossEstimator::get_mean_burst_length() const {
  return std::max(1.0, (burst_packet_count_ + 1) / (std::max(0.0, burst_count_) + 1));
}

bool LossEstimator::is_excess_loss(double packet_count, double lost_count) const {
  const double expected_count = packet_count * get_loss_ratio();
  // The variance of a Poisson number of geometric bursts is its mean times this.
  const double dispersion = (2 * get_mean_burst_length()) - 1;
  return lost_count >=
         expected_count + (4 * std::sqrt(expected_count * dispersion)) + (2 * dispersion) + (0.02 * packet_count);
}

}  // namespace viewcast
