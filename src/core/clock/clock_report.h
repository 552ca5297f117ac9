// What two gateways tell each other on Topic::kTimeReference. Times are on the sender's clock.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "core/clock/reference_snapshot.h"
#include "core/wire/time_reference.h"

namespace viewcast {

// The one-way delays of a path, as one of its ends names them.
struct PathDelays {
  Duration outbound{};
  Duration inbound{};

  [[nodiscard]] bool is_valid() const { return is_valid_clock_value(outbound) && is_valid_clock_value(inbound); }
  [[nodiscard]] PathDelays reverse_directions() const { return {.outbound = inbound, .inbound = outbound}; }
  [[nodiscard]] Duration get_round_trip() const { return outbound + inbound; }
  [[nodiscard]] Duration get_asymmetry() const { return outbound - inbound; }

  static auto tie_fields(auto& self) { return std::tie(self.outbound, self.inbound); }
};

// The least one-way delays of a path by the references of its two ends. A shift of one reference changes the two by
// opposite amounts.
struct ReferenceDelays {
  PathDelays delays;
  Duration error{};  // The sum of the two references' errors.

  [[nodiscard]] bool is_valid() const { return delays.is_valid() && is_valid_clock_error(error); }

  static auto tie_fields(auto& self) { return std::tie(self.delays, self.error); }
};

struct ClockReport {
  static constexpr bool kIsCompact = true;
  static constexpr size_t kMaxRelayedClockCount = 128;

  uint32_t clock_id = 0;  // Random for each start of the sender, and never 0.
  TimePoint send_time;  // An unchanged state is not sent again, but a young session needs the reports as clock samples.
  TimeReference reference;
  TimeSourceState source_state = TimeSourceState::kUnknown;
  uint32_t conflict_count = 0;                // Sites whose references and packets contradict `reference`.
  Duration source_step{};                     // As in ReferenceTracker::get_source_step.
  std::optional<ReferenceSnapshot> snapshot;  // Only for a sibling.
  // What earlier sessions measured on the path to the receiver's site, until the receiver has compared its reference.
  std::optional<ReferenceDelays> earlier_delays;
  // One of the sender's peers lacks a verifying reference, so the sender asks for the receiver's ConnectedClocks.
  bool is_relaying_clocks = false;
  // The sender's bounds on the gateways that are not in those ConnectedClocks, where the references prove too little.
  std::vector<PeerClockBound> relayed_clocks;

  [[nodiscard]] bool is_valid() const {
    return clock_id != 0 && reference.is_valid() && is_valid_clock_value(source_step) &&
           (!snapshot || snapshot->is_valid()) && (!earlier_delays || earlier_delays->is_valid()) &&
           relayed_clocks.size() <= kMaxRelayedClockCount &&
           std::ranges::all_of(relayed_clocks, &PeerClockBound::is_valid);
  }

  static auto tie_fields(auto& self) {
    return std::tie(self.clock_id, self.send_time, self.reference, self.source_state, self.conflict_count,
                    self.source_step, self.snapshot, self.earlier_delays, self.is_relaying_clocks, self.relayed_clocks);
  }
};

// On Topic::kConnectedClocks: the other sites' gateways to which the sender has a session. It omits those for which the
// receiver may relay a tighter bound: their fastest route leads through it, their own route has a detour, or its last
// bound was tighter.
struct ConnectedClocks {
  std::vector<uint32_t> clock_ids;  // In ascending order.

  bool operator==(const ConnectedClocks&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.clock_ids); }
};

}  // namespace viewcast
