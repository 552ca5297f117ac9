// What a gateway has put on the site's uplink since its previous report.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "core/base/units.h"

namespace viewcast {

struct UplinkUsage {
  uint64_t byte_count = 0;
  uint64_t control_byte_count = 0;  // A part of byte_count.
  bool is_draining = false;         // The other bytes are frames, not handshakes.
  // In a handover, the time within which the sender's most urgent queued frame must leave; 0 without one.
  std::optional<Duration> slack;

  static auto tie_fields(auto& self) {
    return std::tie(self.byte_count, self.control_byte_count, self.is_draining, self.slack);
  }
};

}  // namespace viewcast
