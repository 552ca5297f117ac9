// Totals over the packets of one path between two of its samples.
#pragma once

#include "core/capacity/path.h"

namespace viewcast {

// Counts cover the packets after the sample first_index, up to and including the sample last_index.
class SampleInterval {
 public:
  SampleInterval(const Path& path, uint64_t first_index, uint64_t last_index);

  [[nodiscard]] TimePoint get_start_time() const { return first_.send_time; }
  [[nodiscard]] TimePoint get_end_time() const { return last_.send_time; }
  [[nodiscard]] Duration get_send_span() const { return last_.send_time - first_.send_time; }
  [[nodiscard]] Duration get_arrival_span() const { return get_send_span() + last_.transit_time - first_.transit_time; }
  [[nodiscard]] double get_packet_count() const;
  [[nodiscard]] double get_lost_count() const;
  [[nodiscard]] double get_sent_byte_count() const;
  [[nodiscard]] double get_received_byte_count() const;
  // The bytes that the bottleneck passed, including those that random loss took.
  [[nodiscard]] double get_passed_byte_count() const;

  // These visit every sample of the interval.
  [[nodiscard]] Duration get_min_transit_time() const;
  // Less the backlog that the virtual queues predicted.
  [[nodiscard]] Duration get_min_unpaced_transit_time() const;
  [[nodiscard]] Duration get_min_queue_delay() const;
  [[nodiscard]] Duration get_max_queue_delay() const;
  // Of the exact samples.
  [[nodiscard]] Duration get_mean_queue_delay() const;
  [[nodiscard]] bool is_downlink_contended() const;
  // Whether the packets arrived as a bottleneck of their own would space them. After a longer route or a shared
  // bottleneck, they keep the bursts in which they left.
  [[nodiscard]] bool has_even_arrivals() const;

 private:
  [[nodiscard]] auto get_samples() const;

  const Path* path_;
  uint64_t first_index_;
  uint64_t last_index_;
  DelaySample first_;
  DelaySample last_;
};

// The samples of the packets that were sent from start_time until before end_time, if there are any.
std::optional<SampleInterval> find_interval(const Path& path, TimePoint start_time, TimePoint end_time);
// About what a full-size packet takes longer than a small one.
Duration get_serialization_time(const Path& path);
// Relative to the least delay of the last few seconds. It can be negative.
Duration get_queue_delay(const Path& path, const DelaySample& sample);

}  // namespace viewcast
