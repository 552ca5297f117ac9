// What a host tells its gateway about true time.
#pragma once

#include "core/base/units.h"

namespace viewcast {

// A host that has a time reference reads it this often.
inline constexpr Duration kReferenceReadingInterval = 250ms;
// The frequency tolerance of a disciplined oscillator: PHI in RFC 5905.
inline constexpr double kMaxOscillatorWander = 15e-6;

// When the process's clock read local_time, UTC since 1970 was within `error` of reference_time.
struct ReferenceReading {
  TimePoint local_time;
  Duration reference_time{};
  Duration error{};

  [[nodiscard]] Duration get_offset() const { return reference_time - local_time.time_since_epoch(); }
};

}  // namespace viewcast
