#include "core/clock/reference_tracker.h"

#include <algorithm>
#include <vector>

namespace viewcast {
namespace {

constexpr size_t kMaxReadingCount = 32;
// With fewer readings, one jump of the source could be the median slope.
constexpr size_t kMinHoldoverReadingCount = 5;
// The frequency tolerance of a disciplined oscillator: PHI in RFC 5905.
constexpr double kMaxWander = 15e-6;
// Of an oscillator whose rate has not been measured.
constexpr double kMaxUnknownSkew = 1000e-6;
constexpr Duration kReadingTimeout = 8 * kReferenceReadingInterval;

// The errors of a healthy source vary by less than a factor of 2.
bool is_much_finer(const TimeReference& reference, Duration other_error) {
  return reference.is_verifying() && 2 * reference.error < other_error;
}

// Other sites find every time within kAsymmetryMargin of their estimate plausible, so they cannot tell whether a step
// below twice that was a fault or a correction. The result then contains both times.
TimeReference cover_small_step(TimeReference earlier, const TimeReference& later) {
  if (std::chrono::abs(later.offset - earlier.offset) > 2 * kAsymmetryMargin) return earlier;
  const TimeInterval both{std::min(earlier.offset - earlier.error, later.offset - later.error),
                          std::max(earlier.offset + earlier.error, later.offset + later.error)};
  earlier.offset = both.get_middle();
  earlier.error = both.get_error();
  return earlier;
}

}  // namespace

TimeReference ReferenceTracker::Model::extrapolate_reading(TimePoint now, ReferenceState state) const {
  const double age_s = to_seconds(now - reading.local_time);
  return {.state = state,
          .time = now,
          .offset = reading.get_offset() + from_seconds(age_s * skew),
          .skew = static_cast<float>(skew),
          .error = reading.error + from_seconds(std::abs(age_s) * skew_error)};
}

bool ReferenceTracker::Model::is_consistent_with(const ReferenceReading& later) const {
  const TimeReference expected = extrapolate_reading(later.local_time, ReferenceState::kTracking);
  return std::chrono::abs(later.get_offset() - expected.offset) <= expected.error + later.error;
}

// The median of slopes over a quarter of the readings each. A jump within the error bound changes only a third of them.
ReferenceTracker::Model ReferenceTracker::fit_model() const {
  const size_t stride = std::max<size_t>(1, readings_.size() / 4);
  std::vector<double> slopes;
  std::vector<double> error_slopes;
  for (size_t index = 1; index < readings_.size(); ++index) {
    error_slopes.push_back(to_seconds(readings_[index].error - readings_[index - 1].error) /
                           to_seconds(readings_[index].local_time - readings_[index - 1].local_time));
  }
  for (size_t index = stride; index < readings_.size(); ++index) {
    const ReferenceReading& first = readings_[index - stride];
    const ReferenceReading& last = readings_[index];
    const double slope =
        to_seconds(last.get_offset() - first.get_offset()) / to_seconds(last.local_time - first.local_time);
    slopes.push_back(std::clamp<double>(slope, -kMaxClockSkew, kMaxClockSkew));
  }
  std::ranges::sort(slopes);
  std::ranges::sort(error_slopes);
  Model model{.reading = readings_.back(), .skew_error = kMaxUnknownSkew};
  if (!slopes.empty()) model.skew = slopes[slopes.size() / 2];
  if (readings_.size() >= kMinHoldoverReadingCount) {
    model.skew_error = kMaxWander + slopes[slopes.size() - 1 - (slopes.size() / 4)] - slopes[slopes.size() / 4];
    // The measured skew is the source's own estimate, whose uncertainty it states as the growth of its error.
    const double stated_error = std::min(error_slopes[error_slopes.size() / 2], kMaxUnknownSkew + std::abs(model.skew));
    model.skew_error = std::max(model.skew_error, stated_error);
  }
  return model;
}

void ReferenceTracker::record_reading(const ReferenceReading& reading) {
  if (!is_valid_clock_error(2 * reading.error) || (model_ && reading.local_time <= model_->reading.local_time)) return;
  if (model_ && !model_->is_consistent_with(reading)) {
    const bool can_hold_over = readings_.size() >= kMinHoldoverReadingCount && reading.local_time >= distrust_end_time_;
    if (can_hold_over && !model_before_step_) {
      model_before_step_ = model_;
      readings_before_step_ = readings_;
    }
    readings_.clear();
  } else if (model_ &&
             is_much_finer(model_->extrapolate_reading(reading.local_time, ReferenceState::kHoldover), reading.error)) {
    return;
  }
  readings_.push_back(reading);
  // Only the source's own return counts, not a holdover error that has grown to cover the step.
  if (model_before_step_) {
    const Model without_growth{.reading = model_before_step_->reading, .skew = model_before_step_->skew};
    const bool has_stepped = readings_.size() == 1;
    if ((has_stepped ? *model_before_step_ : without_growth).is_consistent_with(reading)) {
      model_before_step_.reset();
      // The earlier readings hold over the next step, however soon it comes.
      if (has_stepped) readings_.insert(readings_.begin(), readings_before_step_.begin(), readings_before_step_.end());
    }
  }
  if (readings_.size() > kMaxReadingCount) readings_.pop_front();
  model_ = fit_model();
  // An inherited model has no readings, so its skew is that of the first own ones.
  if (model_before_step_ && readings_before_step_.empty() && model_->skew_error < model_before_step_->skew_error) {
    model_before_step_->skew = model_->skew;
    model_before_step_->skew_error = model_->skew_error;
  }
}

void ReferenceTracker::inherit_reference(const TimeReference& sibling) {
  if (model_before_step_) return;
  if (is_much_finer(sibling, model_ ? get_reference(sibling.time).error : kMaxClockError)) {
    model_ = {.reading = {.local_time = sibling.time,
                          .reference_time = sibling.time.time_since_epoch() + sibling.offset,
                          .error = sibling.error},
              .skew_error = kMaxUnknownSkew};
    readings_.clear();
  } else if (sibling.state == ReferenceState::kStepped) {
    inherit_step(sibling, *model_);
  }
}

void ReferenceTracker::inherit_step(const TimeReference& stepped, const Model& own_model) {
  const TimeReference own = own_model.extrapolate_reading(stepped.time, ReferenceState::kTracking);
  // If `stepped` covers both times of a small step, the earlier one is at the end that is farther from the own time.
  const bool covers_own_time = std::chrono::abs(stepped.offset - own.offset) <= stepped.error;
  const Duration error = covers_own_time ? std::min(own.error, stepped.error) : stepped.error;
  const Duration offset = stepped.offset + ((stepped.error - error) * (stepped.offset < own.offset ? -1 : 1));
  if (std::chrono::abs(offset - own.offset) <= error + own.error) return;
  model_before_step_ = {.reading = {.local_time = stepped.time,
                                    .reference_time = stepped.time.time_since_epoch() + offset,
                                    .error = error},
                        .skew = own_model.skew,
                        .skew_error = own_model.skew_error};
  readings_before_step_.clear();
}

void ReferenceTracker::update_trust(TimePoint now,
                                    const std::function<ReferenceVerdict(const TimeReference&)>& judge_reference) {
  if (model_before_step_ && now > model_before_step_->reading.local_time + kMaxHoldoverTime) model_before_step_.reset();
  if (model_ && now > model_->reading.local_time + kMaxHoldoverTime) *this = {};
  if (!model_) return;
  ReferenceVerdict verdict = judge_reference(get_reference(now));
  if (model_before_step_ && verdict != ReferenceVerdict::kCorroborated) {
    const ReferenceVerdict later_verdict = judge_reference(model_->extrapolate_reading(now, ReferenceState::kTracking));
    if (verdict == ReferenceVerdict::kRefuted || later_verdict == ReferenceVerdict::kCorroborated) {
      model_before_step_.reset();
      verdict = later_verdict;
    }
  }
  if (verdict == ReferenceVerdict::kRefuted) distrust_end_time_ = now + kDistrustTime;
  if (verdict == ReferenceVerdict::kCorroborated) distrust_end_time_ = kDistantPast;
}

TimeReference ReferenceTracker::get_reference(TimePoint now) const {
  if (!model_) return {};
  if (now < distrust_end_time_) return model_->extrapolate_reading(now, ReferenceState::kContradicted);
  if (model_before_step_) {
    return cover_small_step(model_before_step_->extrapolate_reading(now, ReferenceState::kStepped),
                            model_->extrapolate_reading(now, ReferenceState::kStepped));
  }
  const bool is_recent = now <= model_->reading.local_time + kReadingTimeout;
  return model_->extrapolate_reading(now, is_recent ? ReferenceState::kTracking : ReferenceState::kHoldover);
}

}  // namespace viewcast
