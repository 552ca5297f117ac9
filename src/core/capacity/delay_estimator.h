// The delays of one path, toward the peer unless stated otherwise. A transit time is a one-way delay plus the clock
// offset.
#pragma once

#include "core/capacity/base_transit_time.h"
#include "core/capacity/delay_model.h"

namespace viewcast {

class DelayEstimator {
 public:
  void record_sample(const DelaySample& sample, const SentTrain& train, BitRate link_rate, bool is_queue_standing);
  void record_round_trip(TimePoint now, Duration outbound_transit_time, Duration inbound_transit_time,
                         Duration clock_offset);
  // An idle session's few samples may all have waited in a queue. Until its frames give better ones, its estimate is at
  // most that of the session that it replaces.
  void continue_estimate(TimePoint now, Duration one_way_delay);
  // The route has become longer.
  void reset_base_transit_time(Duration transit_time) { transit_times_.reset_base(transit_time); }

  [[nodiscard]] const BaseTransitTime& get_transit_times() const { return transit_times_; }
  [[nodiscard]] Duration get_base_transit_time() const { return transit_times_.get_base(); }
  [[nodiscard]] TransitBound get_transit_bound() const;
  [[nodiscard]] Duration get_one_way_delay() const { return one_way_delay_; }
  [[nodiscard]] Duration get_inbound_delay() const { return inbound_delay_; }
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }

 private:
  void record_inbound_transit_time(TimePoint now, Duration transit_time);

  WindowedMinimum inbound_minimum_{WindowedMinimum::kShortBucket};
  Duration last_inbound_transit_time_{};
  TimePoint usual_inbound_time_ = kDistantPast;  // Of the last inbound packet that was near inbound_minimum_.
  BaseTransitTime transit_times_{WindowedMinimum::kShortBucket};
  // Of packets that met almost no virtual backlog, less that backlog.
  WindowedMinimum unqueued_minimum_{WindowedMinimum::kLongBucket};
  TimePoint unqueued_send_time_ = kDistantPast;  // Of the newest of them.
  Duration one_way_delay_{};
  Duration seeded_delay_{};
  TimePoint seed_expiry_time_ = kDistantPast;
  Duration inbound_delay_{};
  Duration queue_delay_{};
  Duration round_trip_time_{};
};

}  // namespace viewcast
