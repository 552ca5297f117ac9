// The time scales and tolerances that all parts of the estimator share.
#pragma once

#include "core/capacity/capacity_types.h"

namespace viewcast {

// A receiver reports frame packets within this time, so no decision is worth making more often.
inline constexpr Duration kReportInterval = 100ms;
// A sender of frames sends a timestamp at least this often.
inline constexpr Duration kTimestampInterval = 2 * kReportInterval;
// Beyond a round trip, a packet has been reported and fitted after this time.
inline constexpr Duration kFitDelay = kReportInterval * 5 / 2;
// The shortest window whose evidence remains if one report is an outlier. It reacts to large changes.
inline constexpr Duration kShortWindow = 3 * kReportInterval;
// A short window and a long round trip: from a change of the sending rate until its effect is known.
inline constexpr Duration kReactionTime = 2 * kShortWindow;
// From a change of a bottleneck until its estimate is within kRateTolerance and the sender's own queue has drained.
inline constexpr Duration kSettlingTime = 1s;
// The window that refines an estimate.
inline constexpr Duration kLongWindow = 2 * kSettlingTime;
// What cost frames to learn, such as a failed increase, holds for this long.
inline constexpr Duration kEvidenceLifetime = 30s;

// Jitter, and the queue that remains when pacing drains its backlog, add less than this to a delay.
inline constexpr Duration kQueueTolerance = 4ms;
// A busy gateway wakes once in this time, so a backlog of this length keeps a bottleneck busy.
inline constexpr Duration kWakeupInterval = 2ms;
// What one train takes at a bottleneck's rate.
inline constexpr Duration kTrainDuration = 1500us;

// Relative differences of two rates: the least that is resolved, and the error of a measurement over a short window.
inline constexpr double kRateResolution = 0.004;
inline constexpr double kRateTolerance = 0.04;
// Two rates within this ratio may be two measurements of the same line. It is also the step of a cautious increase.
inline constexpr double kRateStepRatio = 1.1;
// Above this share of a bottleneck's rate, the estimate may limit admission.
inline constexpr double kBusyUtilization = 0.75;
// Parity covers this much loss for less than a lower rate would cost.
inline constexpr double kRepairableLossRatio = 0.03;

// Fewer sent or lost packets measure nothing.
inline constexpr int kMinPacketCount = 12;
inline constexpr double kMinByteCount = kMinPacketCount * kTypicalPacketSize;
// The logarithm of the likelihood ratio at which a hypothesis replaces the current one.
inline constexpr double kSignificance = 8;
// Another kind of explanation replaces the current one only if it leaves at most this share of the error.
inline constexpr double kMaxAlternativeErrorRatio = 0.6;
// The weight of a new value in a moving average.
inline constexpr double kSmoothingGain = 0.25;

constexpr bool is_within_ratio(BitRate first, BitRate second, double ratio) {
  return first < second * ratio && second < first * ratio;
}
constexpr bool is_within_step(BitRate first, BitRate second) {
  return is_within_ratio(first, second, kRateStepRatio);
}
constexpr bool is_within_tolerance(BitRate first, BitRate second) {
  return is_within_ratio(first, second, 1 + kRateTolerance);
}

}  // namespace viewcast
