// Turns a host's readings into the gateway's TimeReference, and decides whether to trust it.
//
// Two consecutive readings that differ by more than their errors allow are a step: a fault of the source, its
// correction, or a pause of the gateway's own clock. The earlier time is then held over, and the error covers the later
// time too if anything supports that. The step ends when the source returns, or when evidence excludes the earlier
// time. The error also covers a sibling whose reference disagrees.
//
// The same holdover bridges a source that gives no readings, or much coarser ones, as a restarted chronyd does. Its
// error grows with the drift that the measured skew may miss.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/clock/reference_reading.h"
#include "core/clock/reference_snapshot.h"

namespace viewcast {

// What packets and the other sites' references say about a reference.
enum class ReferenceVerdict : uint8_t { kUndecided, kConfirmed, kRefuted };

// What the other gateways say about a step of the own source.
struct StepEvidence {
  bool is_alone = false;         // No other site with a reference is connected.
  bool is_shared = false;        // The other sites' sources made the same step, as at a leap second.
  bool is_held_by_peer = false;  // A gateway that shares the step does not cover the later time yet.
  bool is_later_nearer = false;  // Most sites' packets fit the later time, and better than the earlier one.
};

// For each session, the sum of its recent ClockSteps less the pauses already detected, if that is positive.
struct PauseEvidence {
  TimePoint local_start_time = kNever;  // Of the oldest session with a client or sibling.
  std::vector<ClockStep> local_steps;   // Of clients and siblings.
  std::vector<ClockStep> remote_steps;
  bool is_site_majority = false;  // Whether most sites that could show a pause show it in both directions.
  // A step that most clients and siblings inside the site have followed, and that is too large for their routes.
  std::optional<ClockStep> local_majority_step;
};

// Their sum, which is 0 if they cancel within the error of measurement. `second` alone if `first` is too old to be of
// the same pause.
ClockStep add_clock_steps(const ClockStep& first, const ClockStep& second);

class ReferenceTracker {
 public:
  using Judge = std::function<ReferenceVerdict(const TimeReference&)>;

  // A time daemon corrects a wrong step well within this time.
  static constexpr Duration kMaxHoldoverTime = 10min;
  // Outlasts the restart of the gateway whose packets refuted the reference.
  static constexpr Duration kInvalidationTime = 10s;
  // For how long evidence must exclude the time before a step. Every gateway answers a report within it.
  static constexpr Duration kStepConfirmationTime = 1500ms;

  // Ignores a reading that is not later than the previous one, or whose error is not in [0, kMaxClockError / 2].
  void record_reading(const ReferenceReading& reading);
  // Concludes that the own clock has paused if two of three agree: the source, a local peer and a remote one.
  // Most sites alone widen the error, and so does one without a local peer. Returns the pause, which later evidence
  // must not repeat.
  std::optional<ClockStep> detect_pause(TimePoint now, const PauseEvidence& evidence);
  // `evidence` includes unconfirmed steps. Until the next call, the error covers the pause that they suggest.
  void suspect_pause(TimePoint now, const PauseEvidence& evidence);
  // Other sites remember this site's reference time as get_reference(now) plus `shift`. The error then covers both.
  void record_restored_shift(TimePoint now, const TimeInterval& shift);
  // `sibling` is trusted, and on the own clock. Takes over a source that is much finer than the own one. With
  // is_first_report, also takes over a step that this gateway has missed.
  void record_sibling(uint16_t gateway_index, const ReferenceSnapshot& sibling, bool is_first_report);
  void invalidate_sibling(uint16_t gateway_index) { sibling_conflicts_.erase(gateway_index); }
  void update_trust(TimePoint now, const Judge& judge_reference, const StepEvidence& evidence = {});

  // Its error holds at `now`.
  [[nodiscard]] TimeReference get_reference(TimePoint now) const;
  // The size of the step that is held over, or that was lately accepted as shared. Otherwise 0.
  [[nodiscard]] Duration get_source_step(TimePoint now) const;
  [[nodiscard]] Duration get_suspected_pause() const { return suspected_pause_; }
  [[nodiscard]] const std::optional<ReferenceSnapshot>& get_snapshot() const { return state_; }
  // `snapshot` is valid, and from an earlier process on the same clock. Call it before the first reading.
  void restore_snapshot(const ReferenceSnapshot& snapshot) { state_ = snapshot; }

 private:
  struct SiblingConflict {
    TimePoint time;
    Duration distance{};  // The sibling's time less the own source's.
    Duration error{};
    bool is_confirmed = false;
  };

  void inherit_source(const ReferenceSnapshot& sibling);
  void cover_finest_skew(ReferenceModel& fit);
  // The functions below require state_.
  // Returns whether `next`, which is about to replace the source, is a step.
  bool detect_step(const ReferenceModel& next, bool is_same_source);
  void inherit_step(const ReferenceStep& step, const ReferenceModel& earlier);
  void record_pause(const ClockStep& pause);
  void judge_step(TimePoint now, const Judge& judge_reference, const StepEvidence& evidence);
  // Covers the times that no other site can tell from the own one. With has_large_alternatives, also those that other
  // sites support.
  [[nodiscard]] ReferenceModel cover_alternatives(TimePoint now, bool has_large_alternatives) const;
  [[nodiscard]] ReferenceModel make_sibling_model(TimePoint now, const SiblingConflict& conflict) const;

  std::deque<ReferenceReading> readings_;     // The own ones since the last step.
  std::optional<ReferenceModel> finest_fit_;  // The recent fit to readings_ with the least skew_error.
  std::optional<ReferenceSnapshot> state_;
  bool has_skipped_reading_ = false;  // The last one was much coarser than the holdover.
  bool is_later_supported_ = false;
  TimePoint exclusion_time_ = kNever;  // Since when the evidence has excluded the time before the step.
  ClockStep last_jump_;                // The sum of the source's recent jumps that no pause explains.
  ClockStep last_shared_step_;
  Duration suspected_pause_{};
  std::map<uint16_t, SiblingConflict> sibling_conflicts_;  // They outlast the siblings' sessions.
};

}  // namespace viewcast
