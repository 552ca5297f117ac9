// One gateway's sessions to all other gateways, seen together: it gathers the evidence that corrects each session's
// offset, and judges the own reference by the others.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>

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
  void receive_details(TimePoint now, PeerId peer, const ClockDetails& details, const TimeReference& own_reference);
  void set_disputed_step(PeerId peer, Duration size) { sessions_.at(peer).set_disputed_step(size); }
  // Reads every packet estimate. The functions below use the last ones read.
  void read_clocks(TimePoint now);
  void correct_clocks(const TimeReference& own_reference);

  [[nodiscard]] ReferenceAssessment assess_reference(const TimeReference& own_reference) const;
  // `later` is the time of the own source, which has stepped by step_size.
  [[nodiscard]] StepEvidence assess_step(const TimeReference& later, Duration step_size) const;
  // What to add to own_reference, if more sites remember another reference of this site than remember this one.
  // Empty after the first established session with a verifying reference at both ends.
  [[nodiscard]] std::optional<TimeInterval> recall_reference_shift(const TimeReference& own_reference) const;
  // As in ClockDetails.
  [[nodiscard]] std::optional<ReferenceDelays> find_earlier_delays(const ClockSession& receiver) const;
  [[nodiscard]] const ClockSession& get_session(PeerId peer) const { return sessions_.at(peer); }
  // Whether a report to `peer` has enough accurate witnesses of third sites to outvote the direct path.
  [[nodiscard]] bool has_quorum(PeerId peer) const;
  // Fills in the time, the witnesses and the previous delays.
  [[nodiscard]] ClockReport make_report(TimePoint now, PeerId peer) const;
  [[nodiscard]] TimeStatus get_status(const TimeReference& own_reference, bool has_time_source) const;
  // Whether a gateway of `site` other than `peer` reports a time source.
  [[nodiscard]] bool has_other_time_source(SiteId site, PeerId peer) const;
  // Of the gateways whose packets prove more than the references, and of those that only a third site reaches.
  [[nodiscard]] std::vector<PeerClockBound> list_peer_clocks(const TimeReference& own_reference) const;
  // Those of them that a relay has proved, for gateways without a session.
  [[nodiscard]] std::vector<PeerClockBound> list_relayed_bounds() const;
  // As in ClockDetails.
  [[nodiscard]] std::vector<PeerClockBound> list_relayed_clocks(const ClockSession& receiver) const;
  // As in GatewayClock. Empty without a session to a site with a verifying reference.
  [[nodiscard]] std::optional<Duration> estimate_reference_correction(const TimeReference& own_reference) const;
  // For each site, the most by which a viewer takes a capture to be earlier than FrameInfo's time and error say.
  [[nodiscard]] std::map<SiteId, Duration> compute_deadline_margins(const TimeReference& own_reference,
                                                                    bool has_time_source) const;
  // What to add to a time that the peer's session has translated, to get the one that viewers compare.
  [[nodiscard]] Duration get_grid_correction(PeerId peer, const TimeReference& own_reference) const;

 private:
  struct KnownPath {
    PathHistory history;
    TimePoint time;
  };

  struct KnownReference {
    ReferenceDelays delays;
    TimePoint time;
  };

  void remember_reference(const ClockSession& session, const TimeReference& own_reference);
  void read_clock(TimePoint now, PeerId peer, ClockSession& session);
  void correct_clock(PeerId peer, ClockSession& session, const TimeReference& own_reference);
  void select_voters();
  [[nodiscard]] std::vector<const ClockSession*> list_voters(SiteId receiver_site) const;
  [[nodiscard]] OffsetEvidence collect_evidence(const ClockSession& session) const;

  SiteId site_;
  ClockFinder find_clock_;
  std::map<PeerId, ClockSession> sessions_;
  std::unordered_map<uint32_t, PeerId> peers_by_clock_id_;
  std::map<SiteId, PeerId> voters_;
  std::map<SiteId, KnownPath> known_paths_;            // They outlast their sessions.
  std::map<SiteId, KnownReference> known_references_;  // So do these.
  bool has_compared_reference_ = false;  // Since then, this process has itself noticed every step and pause.
  bool are_peers_precise_ = true;
  bool have_peers_time_sources_ = true;
};

}  // namespace viewcast
