// Numbers the site's requests, and limits those that no view change waits for: further attempts to join, standing
// requests and moves.
//
// Control packets leave ahead of frames. Without a limit, a thin uplink collapses: requests displace frames, children
// take the missing frames for failed parents, and their searches cause more requests.
#pragma once

#include <algorithm>

#include "core/base/leaky_bucket.h"
#include "core/base/random.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

class RequestIssuer {
 public:
  explicit RequestIssuer(uint64_t seed)
      : random_(seed), newest_id_(static_cast<uint32_t>(random_.draw_index(1 << 13))) {}

  uint32_t allocate_id() { return ++newest_id_; }
  [[nodiscard]] uint32_t get_newest_id() const { return newest_id_; }
  // Continues after a predecessor whose last snapshot had saved_id as its newest.
  void restore_id(uint32_t saved_id) { newest_id_ = saved_id + kSnapshotIdGap; }

  [[nodiscard]] bool has_budget(TimePoint now) const { return bucket_.get_backlog(now) < kBurstTime; }
  void charge_request(TimePoint now, BitRate uplink_capacity) {
    // The debt is bounded, so that a storm of first attempts delays the others only briefly.
    if (bucket_.get_backlog(now) < 2 * kBurstTime)
      bucket_.add_cost(now,
                       std::max(uplink_capacity * kUplinkShare, kMinTrackRate).get_transfer_time(kRequestWireSize));
  }
  // A factor between 0 and 1 for a retry interval, so that sites do not retry at the same time.
  double draw_retry_jitter() { return random_.draw_uniform(); }

 private:
  static constexpr double kUplinkShare = 0.02;
  static constexpr double kRequestWireSize = 300;  // A request and its release; the answers are about as large.
  static constexpr Duration kBurstTime = 500ms;
  // More than the requests that an active gateway makes after its last snapshot.
  static constexpr uint32_t kSnapshotIdGap = 256;

  Random random_;
  uint32_t newest_id_;
  LeakyBucket bucket_;
};

}  // namespace viewcast
