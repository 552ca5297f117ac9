// The limits that the four promises set, and the margins that playout keeps from them.
#pragma once

#include "core/base/units.h"

namespace viewcast {

inline constexpr Duration kSyncWindow = 33ms;

// Two scheduling delays of 20 ms in a row: one in the application's previous turn, and one in the wake-up.
inline constexpr Duration kSchedulingMargin = 42ms;
// A view takes effect or is refused within 500 ms.
inline constexpr Duration kViewTimeout = 500ms - kSchedulingMargin;
// From this age of an unanswered view, missing streams are refused if that makes its instant complete.
inline constexpr Duration kViewCompletionAge = 350ms;

// A stream whose next frame is overdue by at most this only misses frames. After that it is interrupted.
inline constexpr Duration kInterruptionTimeout = 200ms;

// No ranked stream goes 1 s neither delivered nor refused. A stream that has not arrived is refused first, so that the
// lower ranks that it held back are delivered before their own timeout.
inline constexpr Duration kJoinTimeout = 700ms;
inline constexpr Duration kStarvationTimeout = 880ms;

// Below 2 frames per second a healthy stream cannot meet the timeouts, so they start when its next frame is due.
constexpr Duration get_timeout_extension(Duration period) {
  return period > 525ms ? period : 0us;
}

// Within 1 s of a gateway's crash, an instant holds every stream that is not refused. A viewer cannot see every crash,
// so it keeps that bound at all times.
inline constexpr Duration kRecoveryTimeout = 1s;
inline constexpr Duration kRecoveryMargin = 200ms;

}  // namespace viewcast
