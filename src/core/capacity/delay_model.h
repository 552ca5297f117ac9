// Replays logged traffic through the models of the uplink and a link, and compares the predicted delays with the
// reported ones.
//
// Samples are grouped into segments of about 100 ms. Each segment has its own unknown propagation delay, so the
// comparison depends neither on the clock offset nor on steps in path delay. A segment's error is the sum of its
// residuals' distances from their median, which a few late packets do not dominate. Packets that met empty queues bound
// that median from below, so a model that predicts a queue where none was reported has an error on every sample.
#pragma once

#include <span>
#include <vector>

#include "core/capacity/bottleneck_model.h"
#include "core/capacity/fair_queue_model.h"

namespace viewcast {

// When each train of the UplinkLog starts to pass the uplink. With a token bucket, that may precede its send time.
class UplinkSchedule {
 public:
  // Under Competition::kUnresponsive, the line has configured_rate.
  void replay_log(const UplinkLog& log, TimePoint start_time, const BottleneckModel& model, BitRate configured_rate);
  // A train that was not replayed starts at its send time.
  [[nodiscard]] TrainService get_service(const SentTrain& train) const;

 private:
  uint64_t first_index_ = 0;
  std::vector<TrainService> services_;
};

// A lower bound on the propagation delay plus the clock offset, for packets sent until end_time.
struct TransitBound {
  Duration transit_time{};
  TimePoint end_time = kDistantPast;
};

// The samples of one path that were sent at or after a start time.
class SampleWindow {
 public:
  // The replay starts this much earlier, so that the queues are in their true state at the first sample.
  static constexpr Duration kWarmupTime = 150ms;

  // Packets sent before evidence_time are not replayed.
  SampleWindow(const SendLog& log, TimePoint start_time, TimePoint evidence_time, const TransitBound& bound);

  // Samples beyond the one that fixes each segment's propagation delay.
  [[nodiscard]] size_t get_degrees_of_freedom() const { return degrees_of_freedom_; }
  // While is_enabled, no lost packet has entered the link's queue. Otherwise that holds only next to a long delay.
  void set_all_losses_as_overflows(bool is_enabled) { are_all_losses_overflows_ = is_enabled; }
  // Appends one error per segment, in microseconds.
  void append_errors(const UplinkSchedule& uplink, const BottleneckModel& link, std::vector<double>& errors_us) const;

 private:
  struct Segment {
    uint64_t begin_index = 0;
    uint64_t end_index = 0;
  };

  void compute_residuals(const UplinkSchedule& uplink, const BottleneckModel& link) const;
  [[nodiscard]] double compute_segment_error(const Segment& segment) const;

  const SendLog* log_;
  uint64_t first_train_index_;
  uint64_t first_sample_index_;
  TransitBound bound_;
  std::vector<Segment> segments_;  // Newest first.
  size_t degrees_of_freedom_ = 0;
  bool are_all_losses_overflows_ = false;
  mutable std::vector<double> residuals_us_;
  mutable std::vector<double> sorted_residuals_us_;
};

}  // namespace viewcast
