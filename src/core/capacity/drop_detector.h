// Finds the rate and the drop_backlog of a policer or a shallow buffer from the packets that it dropped.
//
// The backlog is the same at every drop, so what passed between two drops of one burst gives the rate. The traffic is
// then replayed at that rate, and a LossHistogram tests whether losses depend on the backlog. Random loss that starts
// on a full link resembles a bucket that has run empty, so a fit stays on trial until pacing by it halves the loss.
#pragma once

#include <span>

#include "core/capacity/capacity_arbiter.h"
#include "core/capacity/send_log.h"

namespace viewcast {

struct DropFit {
  BitRate rate;
  bool is_rate_measured = false;  // Otherwise it is the current rate.
  Duration drop_backlog{};
  double significance = 0;
  double loss_ratio = 0;
  bool is_from_overshoot = false;  // Most of the lost bytes were padding that was to be dropped.
};

// Whether `trains` have lost at least loss_ratio of their bytes, and more than a few packets.
bool has_loss_ratio(std::span<const UplinkTrain> trains, double loss_ratio);

// Empty unless the losses of `trains` depend on the backlog at a rate that they show.
std::optional<DropFit> fit_overflow(std::span<const UplinkTrain> trains);

// `trains` are those since get_window_start whose losses have been reported.
class DropDetector {
 public:
  // Returns whether examine_trains can find anything. lost_byte_count is a total.
  bool start_examination(TimePoint now, uint64_t lost_byte_count, const CapacityArbiter& arbiter);
  // Returns a new fit, which apply_fit may then submit. Submits the result of a trial, and a lossless backlog.
  std::optional<DropFit> examine_trains(TimePoint now, std::span<const UplinkTrain> trains, CapacityArbiter& arbiter);
  void apply_fit(TimePoint now, const DropFit& fit, CapacityArbiter& arbiter);
  // Another detector has explained the losses of the trains that were sent until `now`.
  void discard_trains(TimePoint now) { start_time_ = now; }
  // Another bottleneck explains the losses so far.
  void withdraw_recent_fits(TimePoint now, CapacityArbiter& arbiter);

  [[nodiscard]] TimePoint get_window_start(TimePoint end_time) const;
  // The loss ratio that remained in a trial that has just succeeded. Each is returned once.
  std::optional<double> take_remaining_loss_ratio();

 private:
  void evaluate_trial(TimePoint now, std::span<const UplinkTrain> trains, CapacityArbiter& arbiter);

  TimePoint start_time_ = kDistantPast;
  uint64_t lost_byte_count_ = 0;
  TimePoint loss_time_ = kDistantPast;  // When lost_byte_count_ last changed by enough for a fit.
  std::optional<double> loss_ratio_before_trial_;
  std::optional<double> remaining_loss_ratio_;
};

}  // namespace viewcast
