// Limits how often a busy event loop wakes, as interrupt moderation does for a network interface.
//
// A wakeup costs as much CPU time as relaying dozens of packets. Turns draw on a token bucket: a lightly loaded loop
// reacts at once, and a loop that keeps being woken takes one larger batch per interval. Kernel timestamps keep delay
// measurements exact. See journal/relay-efficiency.md.
//
// Each gateway on a path adds about half of its interval to a frame's latency. A loop that is mostly idle therefore
// uses only a quarter of the interval. See journal/added-latency.md.
//
// Late wakeups on busy cores show that the machine is short of CPU time. The interval then grows, which saves up to a
// third of the loop's time, as long as the socket's buffer has room for the larger batches. A virtual machine also
// wakes late while its cores are idle, and a longer interval would only add delay there. See journal/cpu-per-wakeup.md
// and journal/host-model.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/units.h"

namespace viewcast {

// After a stall, the backlog is read before timers run, so that they do not take it for silence; but only for twice
// as long as the last advance took, within limits. So a saturated loop delays what it sends before what it receives.
inline Duration get_receive_time_limit(Duration send_delay) {
  return std::clamp<Duration>(2 * send_delay, 4ms, 16ms);
}

class TurnLimiter {
 public:
  static constexpr int kBurstTurnCount = 64;
  static constexpr Duration kMaxExtension = 5ms;

  // The interval is shortened so that a 10 Gbit/s network cannot fill the socket's buffer within it.
  TurnLimiter(Duration interval, size_t receive_buffer_size)
      : interval_(
            std::min(interval,
                     BitRate::from_mbps(kArrivalRateMbps).get_transfer_time(static_cast<double>(receive_buffer_size)))),
        max_batch_size_(receive_buffer_size / 4) {}

  // `now` is when the turn began, and `batch_size` the bytes that it received.
  void record_turn(TimePoint now, size_t batch_size, Duration max_interval = Duration::max(),
                   Duration min_interval = {}) {
    if (batch_size > max_batch_size_) large_batch_time_ = now;
    if (now <= large_batch_time_ + kLargeBatchMemory) min_interval = {};
    const Duration extension = update_extension(now);
    const double load = std::max(load_, to_seconds(extension) / to_seconds(kMaxExtension));
    const Duration base_interval = from_seconds(to_seconds(interval_) * std::lerp(kIdleIntervalShare, 1.0, load));
    const Duration interval = std::min(std::max(base_interval + extension, min_interval), max_interval);
    next_turn_time_ = std::clamp(next_turn_time_, now - kBurstTurnCount * interval, now) + interval;
  }
  // How long after get_next_turn_time a sleep until then ended.
  void record_wakeup_delay(Duration delay) {
    mean_wakeup_delay_s_ += (to_seconds(std::min(delay, kMaxExtension)) - mean_wakeup_delay_s_) * kDelayGain;
  }
  // The share of the time since the previous call that the loop has spent in turns.
  void record_busy_share(double busy_share) {
    const double load = std::clamp((busy_share - kLowBusyShare) / (kHighBusyShare - kLowBusyShare), 0.0, 1.0);
    load_ = std::max(load, std::midpoint(load, load_));
  }
  // The unused share of the machine's CPU time.
  void record_idle_share(double idle_share) {
    const double shortage = std::clamp((kAmpleIdleShare - idle_share) / (kAmpleIdleShare - kScarceIdleShare), 0.0, 1.0);
    max_extension_ = from_seconds(to_seconds(kMaxExtension) * shortage);
  }
  // At most one extended interval after the last turn began.
  [[nodiscard]] TimePoint get_next_turn_time() const { return next_turn_time_; }

 private:
  static constexpr double kArrivalRateMbps = 10'000;
  static constexpr double kIdleIntervalShare = 0.25;
  // Between these, the interval rises to its full length. Admission limits the load only above them.
  static constexpr double kLowBusyShare = 0.4;
  static constexpr double kHighBusyShare = 0.6;
  static constexpr Duration kLargeBatchMemory = 2s;
  static constexpr Duration kUncontendedWakeupDelay = 200us;
  static constexpr int kExtensionPerDelay = 40;
  static constexpr int kDecayTimePerExtension = 4000;
  static constexpr double kDelayGain = 1.0 / 128;
  // The full extension frees about this share of a saturated machine, so it must still apply there.
  static constexpr double kScarceIdleShare = 0.3;
  static constexpr double kAmpleIdleShare = 0.4;

  // It decays slowly, because the extension itself ends the late wakeups.
  Duration update_extension(TimePoint now) {
    const Duration excess_delay = from_seconds(mean_wakeup_delay_s_) - kUncontendedWakeupDelay;
    const Duration extension = std::clamp(excess_delay * kExtensionPerDelay, 0us, kMaxExtension);
    extension_end_time_ = std::max(extension_end_time_, now + (extension * kDecayTimePerExtension));
    if (now <= large_batch_time_ + kLargeBatchMemory) return 0us;
    return std::min((extension_end_time_ - now) / kDecayTimePerExtension, max_extension_);
  }

  Duration interval_;
  size_t max_batch_size_;
  Duration max_extension_ = kMaxExtension;
  double load_ = 1;  // 0 at kLowBusyShare, and 1 at kHighBusyShare.
  double mean_wakeup_delay_s_ = 0;
  TimePoint large_batch_time_ = kDistantPast;
  TimePoint extension_end_time_ = kDistantPast;
  TimePoint next_turn_time_ = kDistantPast;
};

}  // namespace viewcast
