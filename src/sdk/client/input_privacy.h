// Whether data that a publisher derives from an input may leave the studio.
#pragma once

#include <cstdint>

namespace viewcast {

enum class InputPrivacy : uint8_t {
  kUndecided,  // No gateway has stated the air state since the input arrived.
  kPublic,     // The source has been on the air ever since the input arrived.
  kPrivate,
};

}  // namespace viewcast
