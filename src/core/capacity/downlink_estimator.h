// The capacity of the site's downlink, from what arrives on all kRemote paths.
//
// The operator's figure holds until evidence contradicts it. A queue that stands on every path at once is the
// downlink's, and the arrival rate while it stands is the capacity. A queue that is too short for that test shows as
// loss, which the DownlinkOverflowDetector measures. An arrival rate that repeatedly exceeds the estimate raises it.
#pragma once

#include <array>

#include "core/capacity/base_transit_time.h"
#include "core/capacity/capacity_types.h"
#include "core/capacity/downlink_headroom.h"
#include "core/capacity/downlink_overflow_detector.h"
#include "core/capacity/downlink_policer.h"
#include "core/capacity/virtual_queue.h"
#include "core/wire/line_condition.h"

namespace viewcast {

// One path's part in the downlink's traffic.
struct DownlinkFlow {
  uint64_t busy_period_index = 0;
  uint64_t busy_byte_count = 0;
  WindowedMinimum transit_minimum{WindowedMinimum::kLongBucket};
  TimePoint timestamp_time = kNever;  // When the last timestamped packet arrived, and its transit time.
  Duration transit_time{};
  TimePoint step_time = kDistantPast;  // When the delay last doubled from one such packet to the next.
  // Few packets carry a timestamp, so the floor needs a longer window than at the sender.
  BaseTransitTime base_transit_time{kIdleTimeout};
  DownlinkPolicer::Flow policed_flow;
  DownlinkOverflowDetector::Flow overflow_flow;
};

class DownlinkEstimator {
 public:
  explicit DownlinkEstimator(BitRate configured_capacity);

  // Returns whether the packet may have queued in the downlink behind packets of other paths.
  bool record_packet(DownlinkFlow& flow, DownlinkOverflowDetector::Packet packet);
  // transit_time is the one-way delay plus the clock offset of a packet that arrives now.
  void record_transit_time(TimePoint now, PeerId peer, SiteId site, DownlinkFlow& flow, Duration transit_time);
  void set_capacity(BitRate capacity);
  void set_configured_capacity(BitRate capacity);

  [[nodiscard]] BitRate get_capacity() const { return capacity_; }
  [[nodiscard]] BitRate get_usable_capacity() const;      // At the peak rates of a policed downlink.
  [[nodiscard]] BitRate get_admissible_capacity() const;  // Without the DownlinkHeadroom.
  [[nodiscard]] BitRate get_configured_capacity() const { return configured_capacity_; }
  [[nodiscard]] bool is_full(TimePoint now) const;
  // The peak rate for the sender of `flow`, if the downlink is policed.
  [[nodiscard]] std::optional<BitRate> get_peak_rate(TimePoint now, const DownlinkFlow& flow) const;
  // The rate that one sender's probe may add to the frames of all senders, if those limit it.
  [[nodiscard]] std::optional<BitRate> get_probe_limit() const;
  [[nodiscard]] LineCondition get_condition(TimePoint now) const;
  [[nodiscard]] bool has_decreased(TimePoint now) const;  // In the last few hundred milliseconds.

 private:
  void record_overflow(TimePoint now, const DownlinkOverflowDetector::Overflow& overflow);
  void close_bin(TimePoint now);
  void close_epoch(TimePoint now);
  void recover_capacity();
  void record_longer_route(TimePoint now, DownlinkFlow& flow);
  void record_queue_delay(TimePoint now, PeerId peer, Duration delay, bool is_varying);
  [[nodiscard]] bool is_every_path_late(TimePoint now) const;
  void restart_standing_queue(TimePoint now);

  BitRate configured_capacity_;
  BitRate capacity_;
  TimePoint decrease_time_ = kDistantPast;
  uint64_t byte_count_ = 0;
  TimePoint arrival_time_ = kDistantPast;

  VirtualQueue queue_;
  uint64_t busy_period_index_ = 0;
  uint64_t busy_byte_count_ = 0;

  // Peak arrival rates: a few bins make an epoch.
  TimePoint bin_start_time_ = kDistantPast;
  uint64_t bin_start_byte_count_ = 0;
  BitRate previous_bin_rate_;
  TimePoint epoch_start_time_ = kDistantPast;
  uint64_t epoch_start_byte_count_ = 0;
  std::array<BitRate, 5> epoch_peak_rates_{};  // Newest first.
  BitRate mean_rate_;
  uint64_t epoch_frame_byte_count_ = 0;
  BitRate frame_rate_;  // Follows an increase at once, and a decrease within about a second.

  // Short bursts: a virtual queue that is faster than the estimate fills only if the downlink is faster still.
  VirtualQueue excess_queue_;
  bool has_epoch_excess_ = false;
  int excess_epoch_count_ = 0;
  int idle_epoch_count_ = 0;
  int unchanged_epoch_count_ = 0;

  // Since when every timestamped packet has been late.
  TimePoint standing_start_time_ = kNever;
  TimePoint unqueued_time_ = kDistantPast;  // Of the last one that was not.
  uint64_t standing_start_byte_count_ = 0;
  SiteId first_late_site_ = SiteId::kNone;  // Both gateways of one site may be late in the link that they share.
  int other_late_count_ = 0;
  int64_t standing_lost_count_ = 0;
  BitRate standing_peak_rate_;

  DownlinkHeadroom headroom_;
  DownlinkPolicer policer_;
  DownlinkOverflowDetector overflow_detector_;
  // The run of late packets, which unlike the one above no gap in arrivals ends.
  TimePoint late_start_time_ = kNever;
  Duration late_delay_{};
  BitRate unqueued_capacity_;           // The estimate before that run.
  bool has_late_delay_varied_ = false;  // Otherwise all routes may have become longer.
  PeerId late_peer_ = PeerId::kNone;    // kNone once a second peer has been late.
};

}  // namespace viewcast
