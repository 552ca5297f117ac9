// Holds a path's PeerClock, and decides when its offset is good enough for the path to be used.
#pragma once

#include "core/capacity/capacity_types.h"
#include "core/clock/peer_clock.h"

namespace viewcast {

class PathClock {
 public:
  explicit PathClock(PathKind kind) : kind_(kind) {}

  void set_peer_site(SiteId site) { site_ = site; }
  // Call it after the packets of a feedback block were recorded in the PeerClock.
  void update_readiness();

  [[nodiscard]] PeerClock& get_peer_clock() { return clock_; }
  [[nodiscard]] SiteId get_peer_site() const { return site_; }
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // As CapacityController::get_clock_error.
  [[nodiscard]] Duration get_error_bound(TimePoint now) const;

 private:
  PathKind kind_;
  SiteId site_ = SiteId::kNone;
  PeerClock clock_;
  bool is_ready_ = false;
};

}  // namespace viewcast
