#include "core/data_tracks/data_downlink_limiter.h"

#include <algorithm>
#include <ranges>

#include "core/data_tracks/data_allocator.h"
#include "core/data_tracks/data_link_limiter.h"

namespace viewcast {
namespace {

// Of the packets, after all copies and routes have repaired what they can.
constexpr double kMinLossRatio = 0.02;
// For this long after a limit has ended, one overloaded window restores it.
constexpr Duration kRetryTime = 5s;
// Above this share of the estimate for kMinDataCopyCount copies, one more may fill the downlink: the estimate can be a
// third too high.
constexpr double kMaxShareForExtraCopies = 0.4;
// Of the estimate, for all copies that arrive. Three copies of what the configured downlink admits stay below it.
constexpr double kMinFullShare = 0.8;

}  // namespace

void DataDownlinkLimiter::record_packet(const DataPacket& packet, bool is_delivered) {
  const auto [entry, is_new] = arrivals_.try_emplace(packet.track);
  Arrivals& arrivals = entry->second;
  if (is_new || arrivals.epoch != packet.epoch) {
    arrivals = {.epoch = packet.epoch, .start_number = packet.packet_number, .max_number = packet.packet_number};
    return;
  }
  arrivals.max_number = std::max(arrivals.max_number, packet.packet_number);
  arrivals.delivered_count += is_delivered ? 1 : 0;
  ++arrivals.copy_count;
  arrivals.byte_count += get_data_wire_size(packet.track.name, packet.payload.size());
}

void DataDownlinkLimiter::update_limit(TimePoint now, BitRate capacity, bool has_shared_queue) {
  const Duration duration = now - window_start_time_;
  if (duration < DataLinkLimiter::kWindowLength) return;
  window_start_time_ = now;
  // The packets of an outage count neither as lost nor toward the rate.
  std::erase_if(arrivals_, [](const auto& entry) { return entry.second.copy_count == 0; });
  double sent_count = 0;
  double delivered_count = 0;
  double sent_byte_count = 0;
  double received_byte_count = 0;
  for (Arrivals& arrivals : std::views::values(arrivals_)) {
    const auto packet_count = static_cast<double>(arrivals.max_number - arrivals.start_number);
    sent_count += packet_count;
    delivered_count += arrivals.delivered_count;
    received_byte_count += static_cast<double>(arrivals.byte_count);
    sent_byte_count += packet_count * static_cast<double>(arrivals.byte_count) / arrivals.copy_count;
    arrivals = {.epoch = arrivals.epoch, .start_number = arrivals.max_number, .max_number = arrivals.max_number};
  }
  const BitRate rate = BitRate::from_transfer(sent_byte_count, duration) * kMinDataCopyCount;
  const BitRate limit = capacity * DataLinkLimiter::kLinkShare;
  const bool is_lossy = sent_count - delivered_count > sent_count * kMinLossRatio;
  overloaded_window_count_ = is_lossy && has_shared_queue && rate > limit ? overloaded_window_count_ + 1 : 0;
  const int min_window_count = now < limit_time_ + kRetryTime ? 1 : DataLinkLimiter::kMinWindowCount;
  if (overloaded_window_count_ >= min_window_count) overload_rate_ = std::max(overload_rate_, rate);
  if (limit >= overload_rate_) overload_rate_ = {};
  limit_ = overload_rate_ > BitRate() ? std::optional(limit) : std::nullopt;
  if (limit_) limit_time_ = now;

  const bool has_room = rate <= capacity * kMaxShareForExtraCopies;
  const bool is_window_full = is_lossy || received_byte_count > capacity.get_byte_count(duration) * kMinFullShare;
  if (is_window_full) ++full_window_count_;
  if (has_room || !has_shared_queue) full_window_count_ = 0;
  is_full_ = !has_room && (is_full_ || full_window_count_ >= DataLinkLimiter::kMinWindowCount);
}

}  // namespace viewcast
