// What a gateway knows about the clock of one other gateway: the session's packets, and the peer's ClockReport.
//
// Proofs use the intersection of the references and the causal interval. Scheduling uses one offset inside it: the
// packet estimate, as far as the references allow it.
#pragma once

#include <optional>

#include "core/clock/clock_report.h"
#include "core/clock/peer_clock.h"

namespace viewcast {

class ClockSession {
 public:
  ClockSession(SiteId site, bool is_sibling) : site_(site), is_sibling_(is_sibling) {}

  void record_estimate(const PacketEstimate& estimate);
  void record_report(ClockReport report) { report_ = std::move(report); }
  // Returns nothing if the packet estimate stands.
  std::optional<ClockCorrection> update_correction(const TimeReference& own_reference);

  [[nodiscard]] SiteId get_site() const { return site_; }
  [[nodiscard]] bool is_sibling() const { return is_sibling_; }
  [[nodiscard]] bool has_report() const { return report_.clock_id != 0; }
  [[nodiscard]] bool has_time_source() const {
    return report_.source_state == TimeSourceState::kPresent || report_.reference.is_verifying();
  }
  [[nodiscard]] const ClockReport& get_report() const { return report_; }
  [[nodiscard]] const PacketEstimate& get_estimate() const { return estimate_; }

  // The functions below describe the time of the last estimate.
  [[nodiscard]] Duration get_corrected_offset() const { return estimate_.offset + correction_; }
  [[nodiscard]] PathDelays get_corrected_delays() const;
  // The peer's snapshot on the own clock. Only a sibling sends one, as only its offset is exact enough.
  [[nodiscard]] std::optional<ReferenceSnapshot> translate_snapshot() const;
  // What the two references say, whether they are trusted or not.
  [[nodiscard]] std::optional<TimeInterval> compare_references(const TimeReference& own_reference) const;
  // The same, if both are trusted and the packets do not contradict them.
  [[nodiscard]] std::optional<TimeInterval> compare_trusted_references(const TimeReference& own_reference) const;
  // Empty unless both references are trusted, and the packets do not contradict them.
  [[nodiscard]] std::optional<ReferenceDelays> measure_reference_delays(const TimeReference& own_reference) const;
  // What to add to own_reference to restore the peer's ClockReport::earlier_delays. Empty if the round trip differs.
  [[nodiscard]] std::optional<TimeInterval> restore_reference_shift(const TimeReference& own_reference) const;
  // What the references and the packets together prove.
  [[nodiscard]] TimeInterval prove_offset(const TimeReference& own_reference) const;
  // What the packets alone prove, also of times that were stamped just before a clock step.
  [[nodiscard]] PeerClockBound make_bound() const;
  // Whether the round trip has more than doubled.
  [[nodiscard]] bool has_detour() const;
  // The tighter of make_bound() and `relayed`, unless `relayed` may predate a clock step.
  [[nodiscard]] PeerClockBound select_bound(const PeerClockBound& relayed) const;
  // Whether `references` needs no more asymmetry than is known, or than an ordinary route has.
  [[nodiscard]] bool is_plausible(const TimeInterval& references) const;
  // The distance of `references` from the nearer of the two offsets that is_plausible compares it with.
  [[nodiscard]] Duration compute_distance(const TimeInterval& references) const;

 private:
  [[nodiscard]] ReferenceModel translate_model(const ReferenceModel& model) const;
  [[nodiscard]] TimePoint get_peer_time() const { return estimate_.time + estimate_.offset; }

  SiteId site_;
  bool is_sibling_;
  PacketEstimate estimate_;
  std::optional<PacketEstimate> baseline_;  // An early estimate, against which the skew is measured.
  ClockReport report_;
  Duration correction_{};  // The offset for scheduling, less the packet estimate.
};

}  // namespace viewcast
