// The model of an uplink, a link or a last hop: a token bucket, a queue behind it, and the traffic of others.
//
// Traffic above `rate` builds a backlog, measured as the time that it takes at that rate. The first burst_time of it
// passes at once, the rest waits, and packets are dropped once it reaches drop_backlog. A plain FIFO has no burst_time,
// a shaper has one, and a policer or a shallow buffer has a drop_backlog too short to show as delay. An uplink may have
// a queue per flow instead; see fair_queue_model.h.
#pragma once

#include <algorithm>
#include <optional>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {

inline constexpr BitRate kMinCapacity = BitRate::from_mbps(0.4);
inline constexpr BitRate kMaxCapacity = BitRate::from_mbps(100'000);

// The queue that pacing keeps in a busy bottleneck. It covers a late wakeup, and it shows in the reported delays, so
// that its absence proves spare capacity. A frame of higher priority waits this long at most.
inline constexpr Duration kPacedBacklog = 10ms;
// A larger threshold does not limit pacing, and no probe reaches it.
inline constexpr Duration kMaxDropBacklog = 2 * kPacedBacklog;
// No process wakes often enough to fill a line with less.
inline constexpr Duration kMinPacedBacklog = 400us;
// Queueing beyond what pacing and jitter cause.
inline constexpr Duration kCongestedDelay = 16ms;
// Pacing and probes use no more of a token bucket, since a FIFO that is mistaken for one must not overflow.
inline constexpr Duration kMaxBurstTime = 30ms;

enum class Competition : uint8_t {
  kNone,
  kUnresponsive,  // The line has its configured rate, and constant traffic takes what `rate` lacks.
  kResponsive,    // Traffic such as TCP fills the queue whatever is sent here, and yields only to loss.
};

struct BottleneckModel {
  BitRate rate;
  Duration burst_time{};
  std::optional<Duration> drop_backlog;  // Absent if a long delay precedes any drop.
  Competition competition = Competition::kNone;
  // Present if the uplink has a queue per flow: the mean number of other flows that are backlogged.
  std::optional<double> competing_flow_count;
  Duration paced_backlog = kPacedBacklog;

  // The burst_time of the same bucket at rate_ratio times the rate. One of kMaxBurstTime may be of any larger size.
  [[nodiscard]] Duration get_scaled_burst_time(double rate_ratio) const {
    if (burst_time == kMaxBurstTime) return burst_time;
    return std::min(from_seconds(to_seconds(burst_time) / rate_ratio), kMaxBurstTime);
  }
  // A shorter backlog is less evidence when it is missing.
  [[nodiscard]] double get_backlog_share() const { return to_seconds(paced_backlog) / to_seconds(kPacedBacklog); }
  // The backlog that pacing allows beyond burst_time.
  [[nodiscard]] Duration get_backlog_limit() const {
    return drop_backlog ? std::clamp(*drop_backlog * 2 / 3, kMinPacedBacklog, paced_backlog) : paced_backlog;
  }
};

}  // namespace viewcast
