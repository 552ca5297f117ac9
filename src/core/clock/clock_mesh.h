// One gateway's sessions to all other gateways, seen together: it lists what their packets prove, corrects their
// offsets by the references, and judges the own reference by the others.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/clock/clock_session.h"
#include "core/clock/reference_tracker.h"
#include "core/clock/time_status.h"

namespace viewcast {

struct ReferenceAssessment {
  ReferenceVerdict verdict = ReferenceVerdict::kUndecided;
  uint32_t conflict_count = 0;  // As in ClockReport.
};

class ClockMesh {
 public:
  // Returns the clock of a connected peer, or null.
  using ClockFinder = std::function<PeerClock*(PeerId)>;

  ClockMesh(SiteId site, ClockFinder find_clock) : site_(site), find_clock_(std::move(find_clock)) {}

  void add_peer(TimePoint now, PeerId peer, SiteId site);
  void remove_peer(PeerId peer);
  // Corrects the peer's clock at once, ahead of its first frame. `report` must be valid.
  void receive_report(TimePoint now, PeerId peer, ClockReport report, const TimeReference& own_reference);
  // Reads every packet estimate. The functions below use the last ones read.
  void read_clocks(TimePoint now);
  void correct_clocks(const TimeReference& own_reference);

  [[nodiscard]] ReferenceAssessment assess_reference(const TimeReference& own_reference) const;
  // `later` is the time of the own source, which has stepped by step_size.
  [[nodiscard]] StepEvidence assess_step(const TimeReference& later, Duration step_size) const;
  // What to add to own_reference, if more sites remember another reference of this site than remember this one.
  // Empty after the first established session with a verifying reference at both ends.
  [[nodiscard]] std::optional<TimeInterval> restore_reference_shift(const TimeReference& own_reference) const;
  // As in ClockReport.
  [[nodiscard]] std::optional<ReferenceDelays> find_earlier_delays(const ClockSession& receiver) const;
  [[nodiscard]] const ClockSession& get_session(PeerId peer) const { return sessions_.at(peer); }
  [[nodiscard]] TimeStatus get_status(const TimeReference& own_reference, bool has_time_source) const;
  // Of the gateways whose packets prove more than the references, and of those that only a third site reaches.
  [[nodiscard]] std::vector<PeerClockBound> list_peer_clocks(const TimeReference& own_reference) const;
  // Those of them that a relay has proved, for gateways without a session.
  [[nodiscard]] std::vector<PeerClockBound> list_relayed_bounds() const;
  // The message for `relay`. is_routed_through_relay tells whether a site's fastest route leads through it.
  [[nodiscard]] ConnectedClocks list_connected_clocks(const ClockSession& relay,
                                                      const std::function<bool(SiteId)>& is_routed_through_relay) const;
  // These two are as in ClockReport. `connected` is the receiver's.
  [[nodiscard]] bool is_relaying_clocks() const { return is_relaying_clocks_; }
  [[nodiscard]] std::vector<PeerClockBound> list_relayed_clocks(const ClockSession& receiver,
                                                                const ConnectedClocks& connected) const;
  // As in GatewayClock. Empty without a session to a site with a verifying reference.
  [[nodiscard]] std::optional<Duration> estimate_reference_correction(const TimeReference& own_reference) const;
  // For each site, by how much a viewer takes a capture to be earlier than FrameInfo's time and error say.
  [[nodiscard]] std::map<SiteId, Duration> compute_deadline_margins(const TimeReference& own_reference) const;
  // The sites with a session that is testing a suspected clock step. Their margins cover both outcomes meanwhile.
  [[nodiscard]] std::set<SiteId> list_unsettled_sites() const;
  // For each site, by how much a delay that this gateway measures from it may be too high.
  [[nodiscard]] std::map<SiteId, Duration> compute_delay_errors(const TimeReference& own_reference) const;
  // What to add to a time that the peer's session has translated, to get the one that viewers compare.
  [[nodiscard]] Duration get_grid_correction(PeerId peer, const TimeReference& own_reference) const;

 private:
  enum class IntervalLimit : uint8_t { kMinimum, kMaximum };

  // For each site, the least distance from a session's offset to `limit` of its proved interval.
  [[nodiscard]] std::map<SiteId, Duration> compute_offset_margins(const TimeReference& own_reference,
                                                                  IntervalLimit limit) const;
  struct KnownReference {
    ReferenceDelays delays;
    TimePoint time;
  };

  // By clock_id: the tightest bound that two sessions through a relay prove.
  [[nodiscard]] std::map<uint32_t, PeerClockBound> chain_relayed_bounds() const;
  void remember_reference(const ClockSession& session, const TimeReference& own_reference);
  void read_clock(TimePoint now, PeerId peer, ClockSession& session);
  void correct_clock(PeerId peer, ClockSession& session, const TimeReference& own_reference);
  // Whether a gateway of `site` other than `peer` reports a time source.
  [[nodiscard]] bool has_other_time_source(SiteId site, PeerId peer) const;

  SiteId site_;
  ClockFinder find_clock_;
  std::map<PeerId, ClockSession> sessions_;
  std::map<SiteId, KnownReference> known_references_;  // They outlast their sessions.
  bool has_compared_reference_ = false;  // Since then, this process has itself noticed every step and pause.
  bool is_relaying_clocks_ = false;
};

}  // namespace viewcast
