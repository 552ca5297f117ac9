// The tracking request and reply of chronyd's monitoring protocol, version 6. chronyd answers it on UDP port 323 of the
// loopback interface by default, to any user.
#pragma once

#include <array>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace viewcast {

// chronyd answers only a request that is as long as its reply.
using ChronyPacket = std::array<uint8_t, 104>;

// UTC is within `error` of the wall clock plus `correction`, provided that chronyd's sources are right.
struct ChronyTracking {
  bool is_synchronized = false;  // If not, the other fields are 0.
  Duration correction{};
  Duration error{};  // Half the root delay, the root dispersion, and the overshoot of chronyd's fit.
};

ChronyPacket encode_tracking_request(uint32_t sequence);
// Returns nothing for anything but a successful reply to the request with `sequence`.
std::optional<ChronyTracking> parse_tracking_reply(ByteSpan packet, uint32_t sequence);

}  // namespace viewcast
