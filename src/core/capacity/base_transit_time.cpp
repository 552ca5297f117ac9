#include "core/capacity/base_transit_time.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr double kMaxClockDrift = 200e-6;
// CUBIC holds its window nearly constant for about half of each cycle, and for less than this on any access line.
constexpr Duration kMaxTcpPlateau = 20s;

}  // namespace

void BaseTransitTime::add_value(TimePoint time, Duration transit_time, bool is_queue_standing) {
  floor_.add_value(time, transit_time);
  if ((is_queue_standing || has_varying_queue()) && unqueued_time_ != kNever) {
    const Duration drift = from_seconds(to_seconds(time - unqueued_time_) * kMaxClockDrift);
    base_.add_value(time, std::min(transit_time, unqueued_base_ + drift));
  } else {
    base_.add_value(time, transit_time);
    unqueued_time_ = time;
    unqueued_base_ = get_base();
  }
  unqueued_base_ = std::min(unqueued_base_, transit_time);
  update_level(time);
}

void BaseTransitTime::update_level(TimePoint time) {
  const Duration floor = get_floor();
  const Duration queue_delay = floor - get_base();
  if (queue_delay < kQueueTolerance) {
    level_count_ = 0;
    return;
  }
  // Earlier movement does not count against a step that is several times as large.
  if (queue_delay > 4 * (level_.max_floor - get_base()) && !has_varying_queue()) level_count_ = 0;
  level_.min_floor = std::min(level_.min_floor, floor);
  level_.max_floor = std::max(level_.max_floor, floor);
  // TCP lowers its queue by at least 30% after a loss, so a smaller share of it may be noise.
  if (level_count_ == 0 || level_.max_floor - level_.min_floor > std::max(kQueueTolerance, queue_delay / 8)) {
    if (level_count_++ == 0) rise_time_ = time;
    level_ = {.start_time = time, .min_floor = floor, .max_floor = floor};
  }
  const Duration route_duration =
      std::clamp(3 * (level_.start_time - rise_time_), WindowedMinimum::kLongBucket, kMaxTcpPlateau);
  if (time - level_.start_time > route_duration) reset_base(level_.min_floor);
}

void BaseTransitTime::reset_base(Duration transit_time) {
  base_.reset_minimum(transit_time);
  unqueued_base_ = transit_time;
  level_count_ = 0;
}

}  // namespace viewcast
