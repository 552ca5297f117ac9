// Limits of a space that several tools must agree on.
#pragma once

#include <cstddef>

namespace viewcast {

inline constexpr size_t kMaxSpaceEdgeCount = 64;

}  // namespace viewcast
