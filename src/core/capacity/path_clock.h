// Holds a path's PeerClock, and decides when its offset is good enough for the path to be used.
#pragma once

#include "core/capacity/capacity_types.h"
#include "core/capacity/site_round_trips.h"
#include "core/clock/peer_clock.h"

namespace viewcast {

class PathClock {
 public:
  PathClock(TimePoint now, PathKind kind) : start_time_(now), kind_(kind) {}

  void set_peer_site(SiteId site) { site_ = site; }
  // Call it after the packets of a feedback block were recorded in the PeerClock.
  void update_readiness(TimePoint now, SiteRoundTrips& site_round_trips);

  [[nodiscard]] PeerClock& get_peer_clock() { return clock_; }
  [[nodiscard]] SiteId get_peer_site() const { return site_; }
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] Duration get_error_bound(TimePoint now) const;

 private:
  void update_inflation(TimePoint now, SiteRoundTrips& site_round_trips);
  void record_offset(TimePoint now, SiteRoundTrips& site_round_trips);

  TimePoint start_time_;
  TimePoint offset_record_time_ = kDistantPast;
  PathKind kind_;
  SiteId site_ = SiteId::kNone;
  PeerClock clock_;
  bool is_ready_ = false;
  // The round trip is inflated and an earlier session confirms the offset, which the acquisition may still change.
  bool is_offset_provisional_ = false;
};

}  // namespace viewcast
