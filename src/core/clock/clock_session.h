// What a gateway knows about the clock of one other gateway, and how it combines that into one offset.
//
// The session's packet estimate errs by half of the asymmetry that its path had when it opened. Three kinds of evidence
// correct it, each overriding the one before: an older session between the same sites, the majority of the paths
// through third sites, and the two gateways' references. What they have shown is kept as a bias when
// they end, since the packet estimate holds its error through later route changes.
//
// Votes override the direct path only if no links within the promised asymmetry explain them. Otherwise the offset
// moves toward them until its margin reaches them.
#pragma once

#include <optional>

#include "core/clock/clock_report.h"
#include "core/clock/peer_clock.h"

namespace viewcast {

// Each interval contains the peer's time less the local time.
struct OffsetEvidence {
  std::optional<TimeInterval> inherited;
  bool is_recalled = false;  // Whether `inherited` is from the path's history, and not from a parallel session.
  std::optional<ClockWitness> parallel;  // The peer's clock by an established session between the same two sites.
  std::optional<TimeInterval> voted;
  bool are_voters_established = true;     // Otherwise `voted` may be wide only because a session is new.
  std::optional<TimeInterval> sole_vote;  // If only one third site has a vote, which makes no majority.
  TimeReference own_reference;
  // Every site has a precise reference. The offset is then the references' difference, which is the same on any route.
  bool is_space_precise = false;
};

class ClockSession {
 public:
  ClockSession(SiteId site, bool is_sibling, std::optional<PathHistory> path_history)
      : site_(site), is_sibling_(is_sibling), path_history_(path_history) {}

  void record_estimate(const PacketEstimate& estimate);
  void record_report(ClockReport report);
  void record_details(const ClockDetails& details) { details_ = details; }
  // As in ClockDetails, of the own clock.
  void set_disputed_step(Duration size) { disputed_step_ = size; }
  // Returns nothing if the packet estimate stands.
  std::optional<ClockCorrection> apply_evidence(const OffsetEvidence& evidence);

  [[nodiscard]] SiteId get_site() const { return site_; }
  [[nodiscard]] bool is_sibling() const { return is_sibling_; }
  [[nodiscard]] bool has_inherited() const { return has_inherited_; }
  [[nodiscard]] bool has_refuted_older_sessions() const { return has_refuted_older_sessions_; }
  [[nodiscard]] bool has_report() const { return report_.clock_id != 0; }
  [[nodiscard]] bool has_time_source() const {
    return report_.source_state == TimeSourceState::kPresent || report_.reference.is_verifying();
  }
  // A gateway whose source is off may have a sibling with one.
  [[nodiscard]] bool may_need_proof() const {
    return has_time_source() || report_.source_state == TimeSourceState::kOff;
  }
  [[nodiscard]] const ClockReport& get_report() const { return report_; }
  [[nodiscard]] const ClockDetails& get_details() const { return details_; }
  [[nodiscard]] const PacketEstimate& get_estimate() const { return estimate_; }
  [[nodiscard]] const std::optional<PathHistory>& get_path_history() const { return path_history_; }

  // The functions below describe the time of the last estimate.
  [[nodiscard]] Duration get_corrected_offset() const { return estimate_.offset + correction_; }
  [[nodiscard]] PathDelays get_corrected_delays() const;
  [[nodiscard]] bool may_have_drained_queue() const {
    return compute_drained_queue_error(correction_) > kAsymmetryMargin;
  }
  [[nodiscard]] bool may_have_healed() const { return compute_healed_route_error(correction_) > kAsymmetryMargin; }
  [[nodiscard]] bool has_standing_queue() const { return !has_inherited_ && estimate_.standing_queue_error > 0us; }
  // Leaves out the vote, so that votes never feed back into each other.
  [[nodiscard]] ClockWitness make_witness(TimePoint now) const;
  // For another session between the same two sites, which must also inherit an outvoted asymmetry.
  [[nodiscard]] ClockWitness make_parallel_witness(TimePoint now) const;
  // A witness of the peer's report, extrapolated.
  [[nodiscard]] ClockWitness update_witness(const ClockWitness& witness) const;
  // The offset under which the path has the asymmetry that earlier sessions knew, at the same round trip.
  [[nodiscard]] std::optional<Duration> recall_offset() const;
  // The peer's reference as a map from the own clock. Only a sibling's offset is exact enough for that.
  [[nodiscard]] TimeReference translate_reference() const;
  // The same for the peer's snapshot, or for its reference if it sends none.
  [[nodiscard]] ReferenceSnapshot translate_snapshot() const;
  // What the two references say, whether they are trusted or not.
  [[nodiscard]] std::optional<TimeInterval> compare_references(const TimeReference& own_reference) const;
  // The same, if both are trusted and the packets do not contradict them.
  [[nodiscard]] std::optional<TimeInterval> compare_trusted_references(const TimeReference& own_reference) const;
  // Empty unless both references are trusted, and the packets do not contradict them.
  [[nodiscard]] std::optional<ReferenceDelays> measure_reference_delays(const TimeReference& own_reference) const;
  // What to add to own_reference to restore the peer's ClockDetails::earlier_delays. Empty if the round trip differs.
  [[nodiscard]] std::optional<TimeInterval> recall_reference_shift(const TimeReference& own_reference) const;
  // What the references and the packets together prove.
  [[nodiscard]] TimeInterval prove_offset(const TimeReference& own_reference) const;
  // What the packets alone prove, also of times that were stamped just before a clock step.
  [[nodiscard]] PeerClockBound make_bound() const;
  // Whether `references` needs no more asymmetry than is known, or than the promises allow without references.
  [[nodiscard]] bool is_plausible(const TimeInterval& references) const;
  // The distance of `references` from the nearer of the two offsets that is_plausible compares it with.
  [[nodiscard]] Duration compute_distance(const TimeInterval& references) const;

 private:
  struct VoteShift {
    Duration offset{};
    Duration error{};
  };

  [[nodiscard]] ReferenceModel translate_model(const ReferenceModel& model) const;
  [[nodiscard]] bool is_vote_distinct() const;
  [[nodiscard]] bool has_outvoted_asymmetry() const;
  [[nodiscard]] VoteShift compute_vote_shift() const;
  // The error of the packet estimate plus `correction`, if the session opened through a queue that has drained.
  [[nodiscard]] Duration compute_drained_queue_error(Duration correction) const;
  // The same if it opened on an asymmetric route that has healed, or has inherited the offset of a session that did.
  [[nodiscard]] Duration compute_healed_route_error(Duration correction) const;
  // Whether the directions are unequal under the packet estimate plus `bias`, which is far from that estimate.
  [[nodiscard]] bool is_asymmetric_under(Duration bias) const;
  // The same if opposite changes of the route's directions were taken for a small clock step.
  [[nodiscard]] Duration compute_false_step_error() const;
  // The largest of the three errors above, that of a queue that still stands, and a disputed step.
  [[nodiscard]] Duration compute_queue_error(Duration correction) const;
  // Whether the votes leave only `offset` of the two offsets that compute_queue_error spans.
  [[nodiscard]] bool is_confirmed(Duration offset, const OffsetEvidence& evidence) const;
  // What a paced backlog in all of a new session's packets may add to the packet estimate's excess error.
  [[nodiscard]] Duration compute_backlog_error() const;
  [[nodiscard]] Duration compute_inherited_error(Duration offset) const;
  [[nodiscard]] Duration compute_ended_detour_error() const;
  void update_vote_bias(Duration offset, const std::optional<TimeInterval>& voted);
  [[nodiscard]] TimePoint get_peer_time() const { return estimate_.time + estimate_.offset; }

  SiteId site_;
  bool is_sibling_;
  std::optional<PathHistory> path_history_;  // Of earlier sessions, until this one is established and has inherited.
  bool has_inherited_ = false;
  TimePoint inheritance_time_;  // When has_inherited_ became true.
  bool has_seen_queue_ = false;
  // That queue has drained, and no older session had known of it, so their offsets have its error.
  bool has_refuted_older_sessions_ = false;
  bool has_recalled_healed_route_ = false;  // PathHistory::may_have_healed of the history that it has inherited.
  // Under the inherited offset, the route that it opened on has stayed asymmetric until it was established. The older
  // session may have ended before that route had rested.
  bool has_opened_on_changed_route_ = false;
  std::optional<ClockWitness> parallel_witness_;  // The last OffsetEvidence::parallel, at parallel_witness_time_.
  TimePoint parallel_witness_time_;
  TimePoint min_vote_time_ = kDistantPast;  // On the peer's clock.
  std::optional<Duration> least_parallel_error_;
  bool is_vote_ambiguous_ = false;  // The voters no longer exclude the offset that vote_bias_ has replaced.
  Duration vote_error_{};
  Duration disputed_step_{};
  PacketEstimate estimate_;
  std::optional<PacketEstimate> baseline_;  // An early estimate, against which the skew is measured.
  ClockReport report_;
  ClockDetails details_;
  // Each is added to the packet estimate. correction_ includes the biases.
  Duration inherited_bias_{};
  Duration vote_bias_{};
  Duration reference_bias_{};
  Duration correction_{};
};

}  // namespace viewcast
