#include "core/data_tracks/data_link_limiter.h"

#include <utility>

namespace viewcast {
namespace {

// Random loss below this share of the excess is no sign of a full link.
constexpr double kMinLostShareOfExcess = 0.25;
// A longer excess without a queue shows a stale estimate, and a longer queue without an excess shows a new route.
constexpr int kMaxUncorrelatedWindowCount = 6;

}  // namespace

std::optional<BitRate> DataLinkLimiter::update_limit(TimePoint now, const PathStatus& path,
                                                     std::optional<bool> has_queue) {
  const Duration duration = now - window_start_time_;
  if (duration < kWindowLength) return std::nullopt;
  window_start_time_ = now;
  const BitRate rate = BitRate::from_transfer(static_cast<double>(std::exchange(byte_count_, 0)), duration);
  const int64_t lost_count = path.lost_packet_count - std::exchange(lost_packet_count_, path.lost_packet_count);
  const double excess_count = (rate - path.capacity).get_byte_count(duration) / static_cast<double>(path.mtu);
  const bool is_lossy = static_cast<double>(lost_count) > excess_count * kMinLostShareOfExcess;
  if (has_queue && *has_queue != (excess_count > 0)) {
    ++uncorrelated_window_count_;
  } else if (excess_count <= 0) {
    uncorrelated_window_count_ = 0;
  }
  const bool may_be_full = has_queue.value_or(true) && uncorrelated_window_count_ <= kMaxUncorrelatedWindowCount;
  lossy_window_count_ = excess_count > 0 && is_lossy && may_be_full ? lossy_window_count_ + 1 : 0;
  // In an outage no loss is reported.
  const bool is_lossless = !is_lossy && now - path.last_receive_time < kWindowLength;
  lossless_window_count_ = excess_count > 0 && is_lossless ? lossless_window_count_ + 1 : 0;
  const BitRate limit = path.capacity * kLinkShare;
  if (lossy_window_count_ >= kMinWindowCount) overload_rate_ = rate;
  if (limit >= overload_rate_) overload_rate_ = {};
  limit_ = overload_rate_ > BitRate() ? std::optional(limit) : std::nullopt;
  return lossless_window_count_ >= kMinWindowCount ? std::optional(rate / kLinkShare) : std::nullopt;
}

}  // namespace viewcast
