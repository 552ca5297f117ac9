// Limits the copies of each data packet for one viewer outside the studio, whose line they may overfill.
//
// The copies serve only against loss, so a line without a recent loss gets at most kMinDataCopyCount. A standing queue
// halves them, and only a loss without a queue adds one again.
#pragma once

#include <utility>

#include "core/data_tracks/data_allocator.h"
#include "core/link/transport.h"

namespace viewcast {

class DataViewerLimiter {
 public:
  // Returns the most copies that the viewer may get.
  int update_limit(TimePoint now, const PathStatus& path, Duration deadline) {
    const bool has_loss = std::exchange(lost_packet_count_, path.lost_packet_count) < path.lost_packet_count;
    if (has_loss) loss_time_ = now;
    const bool has_queue = path.queue_delay > std::max<Duration>((deadline - path.one_way_delay) / 2, kMinQueueDelay);
    queue_start_time_ = has_queue ? std::min(queue_start_time_, now) : kNever;
    if (has_queue && now - queue_start_time_ >= kMinQueueDuration && max_copy_count_ > 1) {
      max_copy_count_ = (get_limit(now) + 1) / 2;
      queue_start_time_ = now;
      increase_interval_ = std::min(2 * increase_interval_, kMaxIncreaseInterval);
      increase_time_ = now + increase_interval_;
    } else if (has_loss && !has_queue && now >= increase_time_ && max_copy_count_ < kMaxDataCopyCount) {
      ++max_copy_count_;
      increase_time_ = now + increase_interval_;
    }
    return get_limit(now);
  }

 private:
  static constexpr Duration kMinQueueDelay = 30ms;
  // Longer than a track's permitted burst.
  static constexpr Duration kMinQueueDuration = 1s;
  static constexpr Duration kMaxIncreaseInterval = 10min;
  static constexpr Duration kLossRetentionTime = 1min;

  [[nodiscard]] int get_limit(TimePoint now) const {
    return now < loss_time_ + kLossRetentionTime ? max_copy_count_ : std::min(max_copy_count_, kMinDataCopyCount);
  }

  int max_copy_count_ = kMaxDataCopyCount;
  int64_t lost_packet_count_ = 0;
  TimePoint queue_start_time_ = kNever;
  TimePoint loss_time_ = kDistantPast;
  Duration increase_interval_ = 5s;
  TimePoint increase_time_ = kDistantPast;
};

}  // namespace viewcast
