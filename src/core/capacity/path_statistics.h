// Delay and random loss of one direction of a path.
#pragma once

#include <array>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {

// The minimum of the last few buckets. A bucket spans bucket_length from its first value, so a path with few values
// looks further back.
class WindowedMinimum {
 public:
  static constexpr Duration kShortBucket = 150ms;
  static constexpr Duration kLongBucket = 1500ms;

  explicit WindowedMinimum(Duration bucket_length) : bucket_length_(bucket_length) {}
  void add_value(TimePoint time, Duration value);
  void reset_minimum(Duration value);
  [[nodiscard]] Duration get_minimum() const { return minimum_; }

 private:
  Duration bucket_length_;
  std::array<Duration, 4> buckets_{};
  size_t bucket_index_ = 0;
  TimePoint bucket_start_time_ = kDistantPast;
  Duration minimum_{};
};

// Averages over the last 3 s or 3,000 packets, whichever is longer, and over at most 30 s. The window restarts after
// a run with far less loss than the estimate explains.
class LossEstimator {
 public:
  void record_packets(TimePoint now, double packet_count, double lost_count);
  void record_bursts(double burst_count, double lost_count);
  // Returns the runs of lost packets since the previous block, given a block's cumulative count.
  int32_t count_new_bursts(uint32_t reported_burst_count);
  void seed_loss_ratio(double loss_ratio);
  // Takes the results of another estimator, with the weight of a full window.
  void continue_estimate(double loss_ratio, double mean_burst_length);
  // A packet leaves that may be too large for the path, so one loss in the next 2 s says nothing.
  void exclude_packet(TimePoint now);

  [[nodiscard]] double get_loss_ratio() const;
  [[nodiscard]] double get_mean_burst_length() const;
  // Whether random loss at the estimated ratio is very unlikely to lose lost_count of packet_count packets.
  [[nodiscard]] bool is_excess_loss(double packet_count, double lost_count) const;

 private:
  // The packets since the loss ratio may have fallen from earlier_loss_ratio.
  struct LossDecrease {
    double earlier_loss_ratio = 0;
    double packet_count = 0;
    double lost_count = 0;
  };

  void detect_end_of_loss(double packet_count, double lost_count);

  TimePoint update_time_ = kDistantPast;
  TimePoint exclusion_end_time_ = kDistantPast;
  uint32_t reported_burst_count_ = 0;
  double excluded_count_ = 0;
  double packet_count_ = 0;
  double lost_count_ = 0;
  double burst_count_ = 0;
  double burst_packet_count_ = 0;
  LossDecrease decrease_;
};

}  // namespace viewcast
