// The value that an uplink, link or downlink is expected to lose, given the copies that cross it.
//
// All cameras of a source publish at once, and a sender serves the earliest deadline first. A copy therefore completes
// after the copies with less slack, and after one key frame among them. What remains of its slack is its margin. Other
// sources' frames and further key frames add a random backlog, whose tail is exponential, as in an M/G/1 queue:
//
//   lost share = exp(-margin / backlog),   backlog = jitter + variance of the arriving work / (2 (1 - utilization)).
//
// A queue whose mean rate exceeds its capacity also loses the copies of the least value per byte. The search evaluates
// this model thousands of times per tick, so its quantities are floats: milliseconds, bytes, and bytes per millisecond.
#pragma once

#include <cstdint>
#include <span>

namespace viewcast {

using SiteIndex = uint8_t;
inline constexpr SiteIndex kMaxRoutedSiteCount = 16;

// The frames of one track on one link.
struct RoutedCopy {
  float slack_ms = 0;  // What the tightest receiver below the copy has left for queueing and transfer.
  float rate = 0;
  float unconfirmed_rate = 0;  // The part of `rate` that only the newest frame suggests.
  float frame_size = 0;        // Of an inter-coded track, between its key frames.
  float keyframe_excess = 0;   // By how many bytes a key frame exceeds frame_size.
  float value = 0;             // Of all receivers below the copy.
  float urgent_value = 0;      // The part of `value` that is lost soon after slack_ms.
  uint16_t track_index = 0;    // Among its source's tracks.
  SiteIndex source = 0;
  SiteIndex sender = 0;
  SiteIndex receiver = 0;

  bool operator==(const RoutedCopy&) const = default;
};

struct QueueCapacity {
  float rate = 0;           // 0 for a link that does not exist.
  float reserved_rate = 0;  // Of the tracks that are not routed by their source. They are served first.
};

enum class QueueDiscipline : uint8_t {
  kEarliestDeadline,  // An uplink or link, which its sender schedules.
  kFifo,              // A downlink, which queues in the network.
};

// `copies` is sorted by rising slack_ms.
float estimate_lost_value(const QueueCapacity& capacity, QueueDiscipline discipline,
                          std::span<const RoutedCopy* const> copies);

}  // namespace viewcast
