#include "core/clock/reference_tracker.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace viewcast {
namespace {

constexpr size_t kMaxReadingCount = 32;
// With fewer readings, one jump of the source could be the median slope.
constexpr size_t kMinHoldoverReadingCount = 5;
// Per second: how fast a fine measurement of the skew loses its precedence over a coarser one.
constexpr double kSkewAgingRate = 2e-6;
constexpr double kMaxUnknownSkew = ReferenceModel::kMaxUnknownSkew;
constexpr Duration kReadingTimeout = 8 * kReferenceReadingInterval;
// An idle session notices a pause within this time.
constexpr Duration kMaxPauseDetectionDelay = 3s;
// Packets refute a reference that errs by this much on any link that can carry frames.
constexpr Duration kMinRefutableStep = 900ms;
constexpr Duration kMinOverlappingStep = 5ms;

// The errors of a healthy source vary by less than a factor of 2.
bool is_much_finer(Duration error, Duration other_error) {
  return error <= kMaxVerifyingReferenceError && 2 * error < other_error;
}

// Other sites find every time within kAsymmetryMargin of their estimate plausible, so they cannot tell two times apart
// whose distance is below twice that.
bool is_small(Duration distance) {
  return std::chrono::abs(distance) <= 2 * kAsymmetryMargin;
}

// A source's successive errors are alike, so a jump by more than one of them is no more likely within its bound than
// out of it. The smallest jumps count only if the two intervals are disjoint.
bool is_continuous(const ReferenceModel& previous, const ReferenceModel& next) {
  return previous.is_consistent_with(next) &&
         std::chrono::abs(next.offset - previous.offset) <= std::max({previous.error, next.error, kMinOverlappingStep});
}

bool is_expired(TimePoint time, TimePoint now) {
  return now > time + ReferenceTracker::kMaxHoldoverTime;
}

bool is_same_step(const ClockStep& first, const ClockStep& second) {
  return std::chrono::abs(first.size - second.size) <= 3ms + (first.size / 10) &&
         first.time <= second.time + kMaxPauseDetectionDelay && second.time <= first.time + kMaxPauseDetectionDelay;
}

ReferenceModel cover_both(ReferenceModel first, const ReferenceModel& second) {
  const TimeInterval both = first.get_interval().compute_hull(second.get_interval());
  first.offset = both.get_middle();
  first.error = both.get_error();
  return first;
}

ReferenceModel cover_pause(ReferenceModel model, Duration pause) {
  model.offset += pause / 2;
  model.error += pause / 2;
  return model;
}

ReferenceStep make_step(const ReferenceSnapshot& state, Duration size) {
  return {.time = state.reading_time, .earlier = state.source, .initial_error = state.source.error, .size = size};
}

// After the holdover, the time before the step keeps its distance from the source.
ReferenceModel extrapolate_earlier(const ReferenceSnapshot& state, TimePoint now) {
  if (!is_expired(state.step->time, now)) return state.step->earlier.extrapolate_to(now);
  ReferenceModel earlier = state.source.extrapolate_to(now);
  earlier.offset -= state.step->size;
  earlier.error = std::max(earlier.error, state.step->initial_error);
  return earlier;
}

// The source's time, and then the one before its step.
std::vector<ReferenceModel> list_alternatives(const ReferenceSnapshot& state, TimePoint now) {
  std::vector models{state.source.extrapolate_to(now)};
  if (state.step) models.push_back(extrapolate_earlier(state, now));
  return models;
}

// The median of slopes over a quarter of the readings each. A jump within the error bound changes only a third of them.
void fit_skew(const std::deque<ReferenceReading>& readings, ReferenceModel& model) {
  const size_t stride = readings.size() / 4;
  std::vector<double> slopes;
  std::vector<double> error_slopes;
  for (size_t index = 1; index < readings.size(); ++index) {
    error_slopes.push_back(to_seconds(readings[index].error - readings[index - 1].error) /
                           to_seconds(readings[index].local_time - readings[index - 1].local_time));
  }
  for (size_t index = stride; index < readings.size(); ++index) {
    const ReferenceReading& first = readings[index - stride];
    const ReferenceReading& last = readings[index];
    const double slope =
        to_seconds(last.get_offset() - first.get_offset()) / to_seconds(last.local_time - first.local_time);
    slopes.push_back(std::clamp<double>(slope, -kMaxClockSkew, kMaxClockSkew));
  }
  std::ranges::sort(slopes);
  std::ranges::sort(error_slopes);
  const double skew = slopes[slopes.size() / 2];
  const double spread = slopes[slopes.size() - 1 - (slopes.size() / 4)] - slopes[slopes.size() / 4];
  // The measured skew includes the source's own estimate, whose uncertainty it states as the growth of its error.
  const double skew_error = kMaxOscillatorWander + spread + std::max(0.0, error_slopes[error_slopes.size() / 2]);
  // A source that moves faster than any oscillator drifts says nothing about the oscillator.
  const bool is_measured = std::abs(skew) <= kMaxUnknownSkew + kMaxOscillatorWander;
  model.skew = static_cast<float>(is_measured ? skew : 0);
  model.skew_error =
      static_cast<float>(is_measured ? std::min(skew_error, kMaxUnknownSkew + std::abs(skew)) : kMaxUnknownSkew);
}

}  // namespace

ClockStep add_clock_steps(const ClockStep& first, const ClockStep& second) {
  if (second.time > first.time + kMaxPauseDetectionDelay) return second;
  const bool is_cancelled = is_same_step({.time = first.time, .size = std::max(first.size, second.size)},
                                         {.time = second.time, .size = -std::min(first.size, second.size)});
  return {.time = std::max(first.time, second.time), .size = is_cancelled ? 0us : first.size + second.size};
}

void ReferenceTracker::record_reading(const ReferenceReading& reading) {
  if (!is_valid_clock_error(2 * reading.error) || (state_ && reading.local_time <= state_->source.time)) return;
  ReferenceModel next{.time = reading.local_time, .offset = reading.get_offset(), .error = reading.error};
  if (!state_) {
    state_.emplace();
  } else if (is_expired(state_->reading_time, next.time)) {
    readings_.clear();
    state_->tracking_start_time.reset();
  } else {
    const ReferenceModel expected = state_->source.extrapolate_to(next.time);
    const bool is_skipped = expected.is_consistent_with(next) && is_much_finer(expected.error, next.error);
    // The source may have moved gradually during the skipped readings.
    const bool is_successive = !std::exchange(has_skipped_reading_, is_skipped) && !readings_.empty();
    if (is_skipped) return;
    const bool has_stepped = detect_step(next, is_successive);
    // Consecutive steps may come from a wrong skew.
    if (!has_stepped || readings_.size() != 1)
      std::tie(next.skew, next.skew_error) = std::pair(expected.skew, expected.skew_error);
    if (has_stepped) readings_.clear();
  }
  readings_.push_back(reading);
  if (readings_.size() > kMaxReadingCount) readings_.pop_front();
  if (readings_.size() >= kMinHoldoverReadingCount) {
    fit_skew(readings_, next);
    cover_finest_skew(next);
    if (!state_->tracking_start_time) state_->tracking_start_time = next.time;
    // An inherited step has hardly a skew, so it takes that of the own readings.
    if (auto& step = state_->step;
        step && step->time < *state_->tracking_start_time && next.skew_error < step->earlier.skew_error) {
      std::tie(step->earlier.skew, step->earlier.skew_error) = std::pair(next.skew, next.skew_error);
    }
  }
  state_->source = next;
  state_->reading_time = next.time;
}

// A source that slews, as chronyd does after its routes have changed, gives a slope that is not the oscillator's skew.
// An earlier fit therefore remains possible while `fit` is coarser or contradicts it.
void ReferenceTracker::cover_finest_skew(ReferenceModel& fit) {
  const ReferenceModel finest = finest_fit_.value_or(fit);
  const float aged_error = finest.skew_error + static_cast<float>(kSkewAgingRate * to_seconds(fit.time - finest.time));
  const float distance = std::abs(fit.skew - finest.skew);
  if (fit.skew_error <= aged_error && distance <= fit.skew_error + aged_error) {
    finest_fit_ = fit;
  } else {
    fit.skew_error = std::max(fit.skew_error, distance + finest.skew_error);
  }
}

bool ReferenceTracker::detect_step(const ReferenceModel& next, bool is_same_source) {
  std::optional<ReferenceStep>& step = state_->step;
  const ReferenceModel expected = state_->source.extrapolate_to(next.time);
  if (is_same_source ? is_continuous(expected, next) : expected.is_consistent_with(next)) {
    if (!step || is_expired(step->time, next.time)) return false;
    // Only the source's own return counts, not a holdover error that has grown to cover the step.
    ReferenceModel without_growth = step->earlier.extrapolate_to(next.time);
    without_growth.error = step->initial_error;
    if (is_continuous(without_growth, next)) step.reset();
    return false;
  }
  const Duration jump = next.offset - expected.offset;
  last_jump_ = add_clock_steps(last_jump_.size > 0us ? last_jump_ : ClockStep{}, {.time = next.time, .size = jump});
  for (SiblingConflict& conflict : std::views::values(sibling_conflicts_)) conflict.distance -= jump;
  // A step onto the time that a sibling has had all along is a correction.
  const bool is_correction = std::erase_if(sibling_conflicts_, [&](const auto& entry) {
                               return std::chrono::abs(entry.second.distance) <= entry.second.error + next.error;
                             }) > 0;
  const bool has_returned = step && is_continuous(extrapolate_earlier(*state_, next.time), next);
  if (has_returned) last_jump_ = {};
  if (is_correction || has_returned) {
    step.reset();
  } else if (step) {
    // The source's time until now remains an alternative.
    const ReferenceModel both = cover_both(extrapolate_earlier(*state_, next.time), expected);
    const bool is_retained = step->may_be_pause && !both.is_consistent_with(next);
    step->size = is_retained ? next.offset - both.offset : step->size + jump;
    if (is_retained) std::tie(step->earlier, step->initial_error) = std::pair(both, both.error);
  } else if (state_->tracking_start_time && !state_->invalid_end_time) {
    step = make_step(*state_, jump);
  }
  exclusion_time_ = kNever;
  return true;
}

std::optional<ClockStep> ReferenceTracker::detect_pause(TimePoint now, const PauseEvidence& evidence) {
  if (!state_) return std::nullopt;
  // A session in acquisition notices no step.
  const auto has_local_peer = [&](const ClockStep& step) {
    return evidence.local_start_time <= step.time - kMaxPauseDetectionDelay;
  };
  const auto find_step = [](const std::vector<ClockStep>& steps, const ClockStep& step) {
    return std::ranges::find_if(steps, [&](const ClockStep& other) { return is_same_step(other, step); });
  };
  const auto contains_step = [&](const auto& steps, const ClockStep& step) {
    return find_step(steps, step) != steps.end();
  };
  const bool is_jump_remote = contains_step(evidence.remote_steps, last_jump_);
  if (contains_step(evidence.local_steps, last_jump_) || (is_jump_remote && !has_local_peer(last_jump_))) {
    if (state_->step) record_pause(last_jump_);
    return std::exchange(last_jump_, {});
  }
  // The local peers may run on the paused machine.
  if (is_jump_remote && state_->step) state_->step->may_be_pause = true;
  // Unless it has jumped, the source has paused too, so it is wrong until its daemon corrects it.
  for (const ClockStep& step : evidence.remote_steps) {
    const auto local_step = find_step(evidence.local_steps, step);
    const bool is_confirmed = local_step != evidence.local_steps.end();
    // Local peers that have not stepped by now may share the pause. suspect_pause covers it while they have time to.
    const bool may_be_shared = evidence.is_site_majority && now > step.time + kMaxPauseDetectionDelay;
    if (!is_confirmed && has_local_peer(step) && !may_be_shared) continue;
    record_pause(step);
    // Jitter affects the measurement of the pause.
    if (is_confirmed && state_->step) state_->step->earlier.error += std::chrono::abs(local_step->size - step.size);
    if (step.time <= last_jump_.time + kMaxPauseDetectionDelay && last_jump_.size > step.size) {
      last_jump_.size -= step.size;
    } else if (!is_confirmed && state_->step) {
      state_->step->may_be_pause = true;  // Opposite changes of a route's two directions give the same packet times.
    }
    return step;
  }
  // A route change at the same time hides a pause from the remote sessions, but the local peers may be wrong instead.
  const std::optional<ClockStep>& step = evidence.local_majority_step;
  if (!step || now <= step->time + (2 * kMaxPauseDetectionDelay)) return std::nullopt;
  record_pause(*step);
  if (state_->step) state_->step->may_be_pause = true;
  return step;
}

void ReferenceTracker::suspect_pause(TimePoint now, const PauseEvidence& evidence) {
  const Duration jump = now <= last_jump_.time + kMaxPauseDetectionDelay ? std::max(0us, last_jump_.size) : 0us;
  const bool has_local_step = !evidence.local_steps.empty();
  suspected_pause_ = std::max(has_local_step ? jump : 0us, evidence.local_majority_step.value_or(ClockStep{}).size);
  if (!has_local_step && jump == 0us && !evidence.is_site_majority) return;
  for (const ClockStep& step : evidence.remote_steps) suspected_pause_ = std::max(suspected_pause_, step.size);
}

void ReferenceTracker::record_restored_shift(TimePoint now, const TimeInterval& shift) {
  if (!state_) return;
  const ReferenceModel source = state_->source.extrapolate_to(now);
  ReferenceModel restored = source;
  restored.offset = get_reference(now).offset + shift.get_middle();
  restored.error = shift.get_error();
  if (state_->step) restored = cover_both(restored, extrapolate_earlier(*state_, now));
  const ReferenceStep step{.time = state_->reading_time,
                           .earlier = restored,
                           .initial_error = restored.error,
                           .size = source.offset - restored.offset,
                           .may_be_pause = true};
  if (step.is_valid()) state_->step = step;
}

void ReferenceTracker::record_pause(const ClockStep& pause) {
  std::optional<ReferenceStep>& step = state_->step;
  if (!step) step = make_step(*state_, 0us);
  step->earlier.offset += pause.size;
  step->size -= pause.size;
  if (std::chrono::abs(step->size) <= step->initial_error + state_->source.error) step.reset();
  sibling_conflicts_.clear();
}

void ReferenceTracker::record_sibling(uint16_t gateway_index, const ReferenceSnapshot& sibling, bool is_first_report) {
  const TimePoint now = sibling.source.time;
  inherit_source(sibling);
  if (!state_) return;
  if (is_first_report && sibling.step && state_->tracking_start_time.value_or(kNever) > sibling.step->time)
    inherit_step(*sibling.step, extrapolate_earlier(sibling, now));
  sibling_conflicts_.erase(gateway_index);
  const std::vector own_models = list_alternatives(*state_, now);
  const std::vector sibling_models = list_alternatives(sibling, now);
  if (std::ranges::find_first_of(own_models, sibling_models, &ReferenceModel::is_consistent_with) != own_models.end())
    return;
  sibling_conflicts_[gateway_index] = {.time = now,
                                       .distance = sibling_models.back().offset - own_models.front().offset,
                                       .error = sibling_models.back().error};
}

void ReferenceTracker::inherit_source(const ReferenceSnapshot& sibling) {
  ReferenceModel next = sibling.source;
  if (next.error > kMaxVerifyingReferenceError) return;
  if (!state_) {
    state_.emplace();
  } else if (!is_expired(state_->reading_time, next.time)) {
    // Without own readings, each report may bring a newer reading or a better measured skew.
    const bool is_update = readings_.empty() && (sibling.reading_time > state_->reading_time + kReadingTimeout ||
                                                 next.skew_error < state_->source.skew_error);
    if (!is_update && !is_much_finer(next.error, state_->source.extrapolate_to(next.time).error)) return;
    // A source that gives readings and disagrees is a conflict, and no step.
    if (!readings_.empty() && !state_->source.is_consistent_with(next)) return;
    // A new session has not yet measured the skew between the two machines.
    const ReferenceModel& own = state_->source;
    if (!detect_step(next, false) && 2 * own.skew_error < next.skew_error &&
        std::abs(own.skew - next.skew) <= own.skew_error + next.skew_error) {
      std::tie(next.skew, next.skew_error) = std::pair(own.skew, own.skew_error);
    }
  }
  readings_.clear();
  state_->source = next;
  state_->reading_time = sibling.reading_time;
  if (!state_->tracking_start_time && sibling.tracking_start_time) state_->tracking_start_time = next.time;
}

// `earlier` is the time before `step`, at the present time.
void ReferenceTracker::inherit_step(const ReferenceStep& step, const ReferenceModel& earlier) {
  const ReferenceModel own = state_->source.extrapolate_to(earlier.time);
  const Duration size = own.offset - earlier.offset;
  if (std::chrono::abs(size) <= own.error + step.initial_error) return;
  state_->step = step;
  state_->step->size = size;
}

void ReferenceTracker::judge_step(TimePoint now, const Judge& judge_reference, const StepEvidence& evidence) {
  const ReferenceStep& step = *state_->step;
  const auto judge_model = [&](const ReferenceModel& model) {
    return judge_reference(model.make_reference(ReferenceState::kTracking));
  };
  const ReferenceVerdict later_verdict = judge_model(state_->source.extrapolate_to(now));
  const bool is_earlier_excluded =
      evidence.is_shared || (later_verdict != ReferenceVerdict::kRefuted &&
                             judge_model(cover_alternatives(now, false)) == ReferenceVerdict::kRefuted);
  exclusion_time_ = is_earlier_excluded ? std::min(exclusion_time_, now) : kNever;
  // On an asymmetric route, packets confirm a wrong step, so that alone excludes nothing.
  is_later_supported_ = is_earlier_excluded || later_verdict == ReferenceVerdict::kConfirmed || step.may_be_pause ||
                        is_expired(step.time, now) ||
                        (evidence.is_alone && std::chrono::abs(step.size) < kMaxClockError);
  const bool is_confirmed =
      is_earlier_excluded && now >= exclusion_time_ + kStepConfirmationTime && !evidence.is_held_by_peer;
  const bool has_lasted =
      is_expired(step.time, now) &&
      (evidence.is_later_nearer || (evidence.is_alone && std::chrono::abs(step.size) >= kMinRefutableStep));
  if (!is_confirmed && !has_lasted) return;
  if (evidence.is_shared) last_shared_step_ = {.time = now, .size = step.size};
  state_->step.reset();
}

void ReferenceTracker::update_trust(TimePoint now, const Judge& judge_reference, const StepEvidence& evidence) {
  if (!state_ || is_expired(state_->reading_time, now)) return;
  if (state_->step) judge_step(now, judge_reference, evidence);
  std::erase_if(sibling_conflicts_, [now](const auto& entry) { return is_expired(entry.second.time, now); });
  for (SiblingConflict& conflict : std::views::values(sibling_conflicts_)) {
    const TimeReference reference = make_sibling_model(now, conflict).make_reference(ReferenceState::kTracking);
    conflict.is_confirmed = judge_reference(reference) == ReferenceVerdict::kConfirmed;
  }
  const ReferenceVerdict verdict =
      judge_reference(cover_pause(cover_alternatives(now, state_->step.has_value()), suspected_pause_)
                          .make_reference(ReferenceState::kTracking));
  if (verdict == ReferenceVerdict::kRefuted) state_->invalid_end_time = now + kInvalidationTime;
  if (verdict == ReferenceVerdict::kConfirmed || now >= state_->invalid_end_time) state_->invalid_end_time.reset();
}

ReferenceModel ReferenceTracker::make_sibling_model(TimePoint now, const SiblingConflict& conflict) const {
  ReferenceModel model = state_->source.extrapolate_to(now);
  model.offset += conflict.distance;
  model.error = conflict.error;
  return model;
}

ReferenceModel ReferenceTracker::cover_alternatives(TimePoint now, bool has_large_alternatives) const {
  const ReferenceModel source = state_->source.extrapolate_to(now);
  const ReferenceModel own = state_->step ? extrapolate_earlier(*state_, now) : source;
  ReferenceModel result = own;
  const auto add_alternative = [&](const ReferenceModel& model, bool is_supported) {
    if (is_small(model.offset - own.offset) || (has_large_alternatives && is_supported))
      result = cover_both(result, model);
  };
  add_alternative(source, is_later_supported_);
  for (const SiblingConflict& conflict : std::views::values(sibling_conflicts_))
    add_alternative(make_sibling_model(now, conflict), conflict.is_confirmed);
  return result;
}

TimeReference ReferenceTracker::get_reference(TimePoint now) const {
  if (!state_ || is_expired(state_->reading_time, now)) return {};
  const ReferenceModel model = cover_pause(cover_alternatives(now, true), suspected_pause_);
  if (state_->invalid_end_time || model.error > kMaxClockError * 3 / 4)
    return state_->source.extrapolate_to(now).make_reference(ReferenceState::kContradicted);
  const bool is_stepped = state_->step || model.error > state_->source.extrapolate_to(now).error + 1us;
  if (is_stepped) return model.make_reference(ReferenceState::kStepped);
  const bool is_recent = !readings_.empty() && now <= state_->reading_time + kReadingTimeout;
  return model.make_reference(is_recent ? ReferenceState::kTracking : ReferenceState::kHoldover);
}

Duration ReferenceTracker::get_source_step(TimePoint now) const {
  if (state_ && state_->step) return state_->step->size;
  return is_expired(last_shared_step_.time, now) ? 0us : last_shared_step_.size;
}

}  // namespace viewcast
