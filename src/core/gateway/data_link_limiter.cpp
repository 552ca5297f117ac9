#include "core/gateway/data_link_limiter.h"

#include <utility>

namespace viewcast {
namespace {

constexpr Duration kWindowLength = 500ms;
// Longer than a short outage, and than a track's permitted burst.
constexpr int kMinWindowCount = 4;
// The rest is left to frames and probes.
constexpr double kLinkShare = 0.75;
// Random loss below this share of the excess is no sign of a full link.
constexpr double kMinLostShareOfExcess = 0.25;

}  // namespace

std::optional<BitRate> DataLinkLimiter::update_limit(TimePoint now, const PathStatus& path) {
  const Duration duration = now - window_start_time_;
  if (duration < kWindowLength) return std::nullopt;
  window_start_time_ = now;
  const BitRate rate = BitRate::from_transfer(static_cast<double>(std::exchange(byte_count_, 0)), duration);
  const int64_t lost_count = path.lost_packet_count - std::exchange(lost_packet_count_, path.lost_packet_count);
  const double excess_count = (rate - path.capacity).get_byte_count(duration) / static_cast<double>(path.mtu);
  const bool is_lossy = static_cast<double>(lost_count) > excess_count * kMinLostShareOfExcess;
  lossy_window_count_ = excess_count > 0 && is_lossy ? lossy_window_count_ + 1 : 0;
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
