// Limits the data tracks on a link that they overfill, or on the uplink as the sum of all links.
//
// Tracks are not paced, so they can exceed the link's estimate, which then carries no frame and no probe. An estimate
// may be stale, and a refusal loses messages. Tracks are therefore limited only while the excess also loses packets.
// An excess without loss disproves the estimate instead.
#pragma once

#include <optional>

#include "core/link/transport.h"

namespace viewcast {

class DataLinkLimiter {
 public:
  static constexpr Duration kWindowLength = 500ms;
  // Longer than a short outage, and than a track's permitted burst.
  static constexpr int kMinWindowCount = 4;
  // The rest is left to frames and probes.
  static constexpr double kLinkShare = 0.75;

  void record_packet(size_t wire_size) { byte_count_ += wire_size; }
  // Returns a new estimate for the link, if the tracks have disproved path.capacity.
  // With `has_queue`, a limit also requires a queue that began at about the same time as the excess.
  std::optional<BitRate> update_limit(TimePoint now, const PathStatus& path, std::optional<bool> has_queue = {});

  // For all copies of all tracks on the link.
  [[nodiscard]] std::optional<BitRate> get_limit() const { return limit_; }

 private:
  TimePoint window_start_time_ = kDistantPast;
  size_t byte_count_ = 0;
  int64_t lost_packet_count_ = 0;  // At the window's start.
  // The consecutive windows in which the tracks exceeded the estimate, with loss and without.
  int lossy_window_count_ = 0;
  int lossless_window_count_ = 0;
  // The windows with only an excess or only a queue, since the last with neither.
  int uncorrelated_window_count_ = 0;
  BitRate overload_rate_;
  std::optional<BitRate> limit_;
};

}  // namespace viewcast
