// Recognizes a downlink that drops bursts instead of queueing them, and divides its rate among the senders.
//
// No sender sees such a policer alone, since it drops when the bursts of several overlap. The receiver replays all
// arrivals at the downlink's rate, and tests whether packets go missing at a high backlog. Each sender is then told a
// peak rate in proportion to its traffic, and the peak rates sum to the downlink's.
#pragma once

#include "core/capacity/capacity_types.h"
#include "core/capacity/drop_lease.h"
#include "core/capacity/loss_histogram.h"
#include "core/capacity/virtual_queue.h"

namespace viewcast {

class DownlinkPolicer {
 public:
  // One path's part in the downlink's traffic.
  class Flow {
    friend class DownlinkPolicer;
    double backlog_bytes_ = 0;  // That its last packet met.
    TimePoint test_start_time_;
    int loss_count_ = 0;  // In that test.
    uint64_t interval_index_ = 0;
    std::array<double, 2> byte_counts_{};  // Of that interval and the one before.
  };

  // follows_loss says that the flow's previous packet is missing. Returns whether a policer has just been found.
  bool record_packet(TimePoint now, Flow& flow, size_t wire_size, PacketKind kind, bool follows_loss, BitRate rate);
  // The DownlinkOverflowDetector's findings, which limit the senders as a policer does.
  void record_overflow(TimePoint now, bool is_below_configured_rate);
  void withdraw_overflow() { overflow_end_time_ = kDistantPast; }
  // Replaces the lease by the shorter limit of an overflow, for a downlink that may return to its configured rate.
  void shorten_lease(TimePoint now);

  // Whether the senders are paced as for a policer, which may be only suspected.
  [[nodiscard]] bool is_active(TimePoint now) const { return now < overflow_end_time_ + kRampTime || is_policed(now); }
  [[nodiscard]] bool is_overflow_limited(TimePoint now) const { return now < overflow_end_time_; }
  [[nodiscard]] std::optional<double> get_confirmed_burst_size(TimePoint now) const;
  [[nodiscard]] std::optional<BitRate> get_peak_rate(TimePoint now, const Flow& flow, BitRate rate) const;

 private:
  // After overflow_end_time_, the peak rates double each second for this long.
  static constexpr Duration kRampTime = 4s;

  struct RampLoss {
    double earlier_packet_count = 0;  // Just before the ramp.
    double earlier_loss_count = 0;
    double excess_loss_count = 0;
  };

  [[nodiscard]] bool is_policed(TimePoint now) const { return has_dropped_frames_ && lease_.is_active(now); }
  void watch_ramp(TimePoint now, bool follows_loss);
  void count_bytes(TimePoint now, Flow& flow, double byte_count);
  void start_test(TimePoint now);
  bool record_loss(TimePoint now, Flow& flow, PacketKind kind, double backlog_bytes);

  VirtualQueue queue_;
  LossHistogram histogram_;
  TimePoint test_start_time_ = kDistantPast;
  int loss_count_ = 0;
  int max_flow_loss_count_ = 0;
  DropLease lease_;
  // Probes may overflow their own links, so their loss starts a lease but limits no sender.
  bool has_dropped_frames_ = false;
  TimePoint overflow_end_time_ = kDistantPast;
  bool is_below_configured_rate_ = false;  // At the last overflow.
  RampLoss ramp_;

  uint64_t interval_index_ = 0;
  TimePoint interval_start_time_ = kDistantPast;
  std::array<double, 2> byte_counts_{};
};

}  // namespace viewcast
