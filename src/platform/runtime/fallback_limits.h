// The limits of every host's DatagramSink::open_fallback_socket.
#pragma once

#include "core/base/units.h"

namespace viewcast {

inline constexpr Duration kFallbackPortLifetime = 3s;  // For new dials.
inline constexpr Duration kFallbackIdleTimeout = 15s;  // Longer than a session's.
inline constexpr size_t kMaxFallbackSocketCount = 32;

}  // namespace viewcast
