#include "core/capacity/delay_estimator.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr int kSmoothingDivisor = 8;
// Among the frames of this time, some packet meets an empty queue.
constexpr Duration kSeedSamplingTime = 500ms;
// Two consecutive packets that are this much later replace a minimum that no packet has repeated for kMaxMinimumAge.
constexpr Duration kMinRouteIncrease = 30ms;
constexpr Duration kMaxMinimumAge = 1s;

void update_delay(Duration& reported_delay, Duration delay) {
  delay = std::clamp(delay, 0us, kLogRetention);
  if (std::chrono::abs(delay - reported_delay) > std::min(kJitterTolerance, delay / 4)) reported_delay = delay;
}

}  // namespace

void DelayEstimator::record_sample(const DelaySample& sample, const SentTrain& train, BitRate link_rate,
                                   bool is_queue_standing) {
  transit_times_.add_value(sample.send_time, sample.transit_time, is_queue_standing);
  // train.backlog includes the train's first packet, which keeps it above kQueueTolerance on a slow, saturated link.
  // Such a packet gives a weaker bound, so it only replaces a bound that no window can use.
  const bool is_bound_stale = sample.send_time - unqueued_send_time_ > kLongWindow;
  const Duration max_backlog =
      kQueueTolerance + (is_bound_stale ? link_rate.get_transfer_time(train.packet_size) : 0us);
  if (train.backlog <= max_backlog && sample.packet_number == train.first_packet_number && sample.is_exact()) {
    unqueued_minimum_.add_value(sample.send_time, sample.transit_time - train.backlog);
    unqueued_send_time_ = sample.send_time;
  }
  const Duration queue_delay = std::min<Duration>(sample.transit_time - transit_times_.get_floor(), 1s);
  queue_delay_ += (queue_delay - queue_delay_) / (2 * kSmoothingDivisor);
}

void DelayEstimator::record_round_trip(TimePoint now, Duration outbound_transit_time, Duration inbound_transit_time,
                                       Duration clock_offset) {
  const Duration round_trip_time = std::clamp(outbound_transit_time + inbound_transit_time, 1us, kLogRetention);
  round_trip_time_ += (round_trip_time - round_trip_time_) / (round_trip_time_ == 0us ? 1 : kSmoothingDivisor);
  record_inbound_transit_time(now, inbound_transit_time);
  // On a busy path with jitter, the short minimum exceeds the base without any change of route.
  const bool has_delay_risen = transit_times_.get_floor() > get_base_transit_time() + kQueueTolerance;
  update_delay(one_way_delay_, (has_delay_risen ? transit_times_.get_floor() : get_base_transit_time()) - clock_offset);
  if (now < seed_expiry_time_) one_way_delay_ = std::min(one_way_delay_, seeded_delay_);
  update_delay(inbound_delay_, inbound_minimum_.get_minimum() + clock_offset);
}

// The window of an idle or lossy path spans several seconds, which would hide a longer route for that long.
void DelayEstimator::record_inbound_transit_time(TimePoint now, Duration transit_time) {
  inbound_minimum_.add_value(now, transit_time);
  const Duration max_usual_time = inbound_minimum_.get_minimum() + kMinRouteIncrease;
  const Duration least_of_two = std::min(transit_time, std::exchange(last_inbound_transit_time_, transit_time));
  if (transit_time <= max_usual_time) usual_inbound_time_ = now;
  if (least_of_two > max_usual_time && now > usual_inbound_time_ + kMaxMinimumAge)
    inbound_minimum_.reset_minimum(least_of_two);
}

void DelayEstimator::continue_estimate(TimePoint now, Duration one_way_delay) {
  if (one_way_delay <= 0us) return;
  seeded_delay_ = one_way_delay;
  seed_expiry_time_ = now + round_trip_time_ + kSeedSamplingTime;
  one_way_delay_ = std::min(one_way_delay_, one_way_delay);
}

TransitBound DelayEstimator::get_transit_bound() const {
  const Duration transit_time = std::min(unqueued_minimum_.get_minimum(), get_base_transit_time());
  return {.transit_time = transit_time - kJitterTolerance, .end_time = unqueued_send_time_};
}

}  // namespace viewcast
