// What a gateway has measured on its path to a site. The path that replaces it after a takeover at either end starts
// from these values, so that admission sees no change.
#pragma once

#include <tuple>

#include "core/base/units.h"

namespace viewcast {

struct PathSeed {
  BitRate capacity;
  float loss_ratio = 0;
  float mean_loss_burst_length = 1;
  uint64_t packet_count_since_loss = 0;
  float wire_overhead = 1;
  Duration one_way_delay{};  // 0 if unknown.

  static auto tie_fields(auto& self) {
    return std::tie(self.capacity, self.loss_ratio, self.mean_loss_burst_length, self.packet_count_since_loss,
                    self.wire_overhead, self.one_way_delay);
  }
};

// The same for the site's access line. A control rate is the part of the line's rate that frames cannot use.
struct SiteSeed {
  BitRate uplink_rate;
  BitRate uplink_control_rate;
  BitRate downlink_rate;
  BitRate downlink_control_rate;

  static auto tie_fields(auto& self) {
    return std::tie(self.uplink_rate, self.uplink_control_rate, self.downlink_rate, self.downlink_control_rate);
  }
};

}  // namespace viewcast
