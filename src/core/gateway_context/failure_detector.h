// Decides whether the silence of a peer means that it has failed.
//
// Silence is evidence only as far as this gateway has read its socket. While its loop is short of CPU time, its own
// packets leave late too, and so do the replies to them. Both delays are added to every timeout.
//
// A sibling whose protocol thread is late sends liveness notices from another thread. They count for at most
// kMaxLivenessTime after its last packet, so a gateway whose protocol thread hangs is still replaced.
// See journal/failure-detector.md.
#pragma once

#include "core/link/transport.h"

namespace viewcast {

// How often a gateway sends to a gateway of another site.
inline constexpr Duration kFastHeartbeatInterval = 80ms;  // While their link is in use.
inline constexpr Duration kIdleHeartbeatInterval = 1s;
// To or from a standby. Two intervals stay below the session layer's redial timeout.
inline constexpr Duration kStandbyLinkHeartbeatInterval = 1200ms;

// A link in use moves to a second active gateway of the same site after two missed heartbeats.
inline constexpr Duration kLinkMoveTimeout = kFastHeartbeatInterval * 5 / 2;
// A link in use is closed after this silence, and a site with a shorter one is not down.
inline constexpr Duration kFastLinkTimeout = 500ms;
// The same while another gateway of that site answers, which then takes over and continues the grants.
inline constexpr Duration kReplacementTimeout = 1s;
// Every live gateway with a session, even a standby, has sent a heartbeat within this time.
inline constexpr Duration kMaxHeartbeatGap = kStandbyLinkHeartbeatInterval + 100ms;
// An idle link is closed after two missed heartbeats of a standby, and a round trip.
inline constexpr Duration kIdleLinkTimeout = 3200ms;
// A silent viewer gets no frames and has no demand. Its session, and with it its view, stays for longer.
inline constexpr Duration kViewerTimeout = 3s;

class FailureDetector {
 public:
  explicit FailureDetector(const Transport& transport) : transport_(transport) {}

  // Call it at the start of each turn, with DatagramSink::get_receive_delay.
  void record_turn(TimePoint now, Duration receive_delay);
  // Call it every Gateway::kLoadInterval.
  void record_load(double busy_share);

  // Whether `timeout` has passed since evidence_time, which is that of a packet or a reply.
  [[nodiscard]] bool has_expired(TimePoint now, TimePoint evidence_time, Duration timeout) const {
    return now > evidence_time + timeout + get_allowance();
  }
  [[nodiscard]] bool is_silent(TimePoint now, PeerId peer, Duration timeout) const {
    return has_expired(now, transport_.get_last_receive_time(peer), timeout);
  }
  // Of the newest packet or liveness notice that counts. `sibling` must be connected.
  [[nodiscard]] TimePoint get_sibling_evidence_time(PeerId sibling) const;
  // What is added to every timeout.
  [[nodiscard]] Duration get_allowance() const { return receive_delay_ + load_allowance_; }
  [[nodiscard]] Duration get_receive_delay() const { return receive_delay_; }
  // Whether the loop is saturated, and has recently been late for that reason.
  [[nodiscard]] bool is_lagging() const { return load_allowance_ > 0us; }

 private:
  const Transport& transport_;
  TimePoint turn_time_ = kNever;
  Duration receive_delay_{};
  Duration load_allowance_{};
  bool is_loaded_ = false;
};

}  // namespace viewcast
