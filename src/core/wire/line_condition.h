// What a gateway has learned about an uplink, a downlink or a link besides its rate.
#pragma once

#include <optional>
#include <string>
#include <tuple>

#include "core/base/units.h"

namespace viewcast {

// Totals of one path's reported packets. They include bursts of loss, but neither outages nor overflows of a queue.
struct LossCounts {
  int64_t packet_count = 0;
  int64_t lost_count = 0;
};

struct LineCondition {
  Duration competing_delay{};  // The queue that the traffic of other programs, such as TCP, keeps in the line.
  uint32_t burst_size = 0;     // The bytes above its rate that a shaper or a policer passes at once, as far as tested.
  bool is_policed = false;     // The line drops a larger burst instead of queueing it.

  bool operator==(const LineCondition&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.competing_delay, self.burst_size, self.is_policed); }
};

struct LineProblem {
  std::string description;
  std::string remedy;
};

// Returns nothing if the operator has nothing to fix. `line_name` is a noun phrase, such as "the uplink".
std::optional<LineProblem> describe_line_problem(const std::string& line_name, const LineCondition& condition);

}  // namespace viewcast
