// Limits the data tracks on a link that they overfill.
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
  void record_packet(size_t wire_size) { byte_count_ += wire_size; }
  // Returns a new estimate for the link, if the tracks have disproved path.capacity.
  std::optional<BitRate> update_limit(TimePoint now, const PathStatus& path);

  // For all copies of all tracks on the link.
  [[nodiscard]] std::optional<BitRate> get_limit() const { return limit_; }

 private:
  TimePoint window_start_time_ = kDistantPast;
  size_t byte_count_ = 0;
  int64_t lost_packet_count_ = 0;  // At the window's start.
  // The consecutive windows in which the tracks exceeded the estimate, with loss and without.
  int lossy_window_count_ = 0;
  int lossless_window_count_ = 0;
  BitRate overload_rate_;
  std::optional<BitRate> limit_;
};

}  // namespace viewcast
