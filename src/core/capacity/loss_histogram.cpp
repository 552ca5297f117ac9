#include "core/capacity/loss_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <ranges>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {
namespace {

// Correlated losses can make a small difference significant.
constexpr double kMinLossRatioContrast = 5;
// Jitter behind the bottleneck bunches this share of the packets at most.
constexpr double kMaxBunchedShare = 0.05;

// A bucket is a float's exponent and its first two mantissa bits.
constexpr uint32_t kBucketsPerDoubling = 4;
constexpr int kBucketShift = std::numeric_limits<float>::digits - std::bit_width(kBucketsPerDoubling);
constexpr uint32_t kFirstBucket = std::bit_cast<uint32_t>(1024.0F) >> kBucketShift;

double compute_log_likelihood(double packet_count, double loss_count) {
  return loss_count > 0 ? loss_count * std::log(loss_count / std::max(packet_count, loss_count)) : 0;
}

}  // namespace

size_t LossHistogram::find_bucket_index(double backlog_bytes) {
  const uint32_t bucket = std::bit_cast<uint32_t>(static_cast<float>(backlog_bytes)) >> kBucketShift;
  return std::min<size_t>(std::max(bucket, kFirstBucket) - kFirstBucket, std::tuple_size_v<decltype(buckets_)> - 1);
}

std::optional<LossHistogram::Threshold> LossHistogram::find_threshold() const {
  Counts above;
  for (const Counts& bucket : buckets_) {
    above = {above.packet_count + bucket.packet_count, above.loss_count + bucket.loss_count};
  }
  const double random_log_likelihood = compute_log_likelihood(above.packet_count, above.loss_count);
  Counts below;
  double best_significance = 0;
  double median_rank = 0;
  for (const Counts& bucket : buckets_) {
    below = {below.packet_count + bucket.packet_count, below.loss_count + bucket.loss_count};
    above = {above.packet_count - bucket.packet_count, above.loss_count - bucket.loss_count};
    if (above.loss_count * below.packet_count <= kMinLossRatioContrast * below.loss_count * above.packet_count)
      continue;
    const double significance = compute_log_likelihood(below.packet_count, below.loss_count) +
                                compute_log_likelihood(above.packet_count, above.loss_count) - random_log_likelihood;
    if (significance <= best_significance) continue;
    best_significance = significance;
    median_rank = below.loss_count + (above.loss_count / 2);
  }
  // Many thresholds were tried, and losses are correlated.
  if (best_significance < 2 * kSignificance) return std::nullopt;
  uint32_t index = 0;
  for (; median_rank > buckets_.at(index).loss_count; ++index) median_rank -= buckets_.at(index).loss_count;
  // A threshold that many packets exceed twofold is none.
  double excess_packet_count = 0;
  for (const Counts& bucket : std::views::drop(buckets_, index + kBucketsPerDoubling + 1)) {
    excess_packet_count += bucket.packet_count;
  }
  if (excess_packet_count > below.loss_count + (kMaxBunchedShare * below.packet_count)) return std::nullopt;
  return Threshold{.backlog_bytes = std::bit_cast<float>((kFirstBucket + index) << kBucketShift),
                   .significance = best_significance};
}

}  // namespace viewcast
