// How many viewers' handshakes a gateway starts. Each takes as much CPU time as serving a viewer for over a second.
//
// The gate is open until the frames of the admitted viewers are late. From then on newcomers get only the loop's idle
// time, until none has been deferred for a while. A deferred viewer has no session, so it costs almost nothing.
#pragma once

#include <optional>

#include "core/base/units.h"

namespace viewcast {

class NewcomerGate {
 public:
  // Hellos beyond this many would wait for longer than a deferred viewer takes to retry.
  static constexpr size_t kMaxQueuedHelloCount = 256;
  // In each load interval, for newcomers that would displace an admitted viewer of a lower class.
  static constexpr size_t kPreferredCount = 4;

  bool accept_newcomer(size_t queued_hello_count, bool is_preferred);
  // Ends a load interval. is_full: the admitted viewers' frames are late, or some of those viewers are refused.
  void record_load(double busy_share, bool is_full);

  // These two are about the last load interval.
  [[nodiscard]] size_t get_accepted_count() const { return previous_counts_.accepted; }
  [[nodiscard]] size_t get_deferred_count() const { return previous_counts_.deferred; }

 private:
  struct Counts {
    size_t accepted = 0;
    size_t preferred = 0;  // Beyond the limit, and not among `accepted`.
    size_t deferred = 0;
  };

  std::optional<size_t> limit_;  // For Counts::accepted.
  Counts counts_;
  Counts previous_counts_;
  int quiet_interval_count_ = 0;
};

}  // namespace viewcast
