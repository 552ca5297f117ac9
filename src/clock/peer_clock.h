// The offset between a peer's monotonic clock and the local one.
//
// A packet's transit time, read from two clocks, is its delay plus or minus the offset. The least transit time of each
// direction in an epoch of 1 s is nearly free of queueing and of process pauses, and half their difference measures
// offset + asymmetry. A Kalman filter tracks offset and skew from these measurements, and trusts each the less, the
// further its round trip exceeds the recent minimum.
//
// Clocks drift but do not step. A measurement that steps away from the prediction and stays there is therefore a change
// of path asymmetry, and leaves the offset unchanged. The asymmetry of the first 2 s cannot be observed and is taken
// as 0. Only an offset that contradicts causality, as after a suspended machine, restarts the estimate.
#pragma once

#include <array>
#include <limits>

#include "base/units.h"

namespace viewcast {

class PeerClock {
 public:
  // A packet that left here at local_send_time arrived at peer_receive_time.
  void record_outbound_packet(TimePoint local_send_time, TimePoint peer_receive_time);
  // A packet that left the peer at peer_send_time arrives `now`. Call it after the outbound packets that it reports.
  void record_inbound_packet(TimePoint now, TimePoint peer_send_time);

  // True after one packet in each direction. The functions below require it.
  [[nodiscard]] bool is_ready() const { return phase_ != Phase::kEmpty; }
  [[nodiscard]] TimePoint to_local_time(TimePoint peer_time) const;
  // Peer time minus local time.
  [[nodiscard]] Duration get_offset(TimePoint now) const;
  [[nodiscard]] double get_skew_ppm() const { return skew_ * 1e6; }
  // About three standard deviations, apart from the initial path asymmetry.
  [[nodiscard]] Duration get_error_bound() const;

 private:
  enum class Phase : uint8_t { kEmpty, kAcquiring, kTracking };
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  [[nodiscard]] double predict_offset_us(TimePoint time) const;
  void start_epoch(TimePoint now);
  void acquire_offset(TimePoint now);
  void track_offset(TimePoint now);
  void advance_filter(TimePoint now);
  void update_filter(double innovation_us, double variance_us2);
  void record_outlier(double innovation_us, double tolerance_us);

  Phase phase_ = Phase::kEmpty;
  TimePoint reference_time_;
  double offset_us_ = 0;  // At reference_time_.
  double skew_ = 0;
  double offset_variance_us2_ = 0;
  double covariance_us_ = 0;
  double skew_variance_ = 0;

  // The least delays of the epoch, under the predicted offset.
  TimePoint epoch_start_time_;
  double outbound_delay_us_ = kInfinity;
  double inbound_delay_us_ = kInfinity;

  std::array<double, 6> recent_round_trips_us_{};
  size_t epoch_count_ = 0;
  double least_round_trip_us_ = kInfinity;
  double asymmetry_us_ = 0;  // Half of outbound minus inbound delay.
  double outlier_us_ = 0;
  int outlier_count_ = 0;
};

}  // namespace viewcast
