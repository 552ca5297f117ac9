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

// What sessions have known of the path to a site. `latest` may include a queue.
struct PathHistory {
  PathDelays latest;
  PathDelays fastest;
  bool may_have_healed = false;  // The asymmetry of `latest` may be the error of a route that was asymmetric at first.

  static auto tie_fields(auto& self) { return std::tie(self.latest, self.fastest, self.may_have_healed); }
};

// The least one-way delays of a path by the references of its two ends. A shift of one reference changes the two by
// opposite amounts.
struct ReferenceDelays {
  PathDelays delays;
  Duration error{};  // The sum of the two references' errors.

  [[nodiscard]] bool is_valid() const { return delays.is_valid() && is_valid_clock_error(error); }

  static auto tie_fields(auto& self) { return std::tie(self.delays, self.error); }
};

// The sender's offset to a third gateway. With its own offset to that gateway, the receiver derives the sender's.
struct ClockWitness {
  uint32_t clock_id = 0;
  Duration offset{};  // The third gateway's time less the sender's.
  int16_t skew_ppm = 0;
  Duration error{};  // Apart from the asymmetry of a path between sites.
  bool is_established = false;
  bool has_inherited = false;  // From an older session.

  static auto tie_fields(auto& self) {
    return std::tie(self.clock_id, self.offset, self.skew_ppm, self.error, self.is_established, self.has_inherited);
  }
};

struct ClockReport {
  static constexpr bool kIsCompact = true;
  static constexpr size_t kMaxWitnessCount = 32;

  uint32_t clock_id = 0;  // Random for each start of the sender.
  TimeReference reference;
  uint32_t conflict_count = 0;  // Sites whose references and packets contradict `reference`.
  TimePoint time;               // Of the witnesses' offsets.
  std::vector<ClockWitness> witnesses;
  // What earlier sessions knew of the path to the receiver's site.
  std::optional<PathHistory> path_history;
  TimeSourceState source_state = TimeSourceState::kUnknown;

  [[nodiscard]] bool is_valid() const {
    const auto is_valid_witness = [](const ClockWitness& witness) {
      return is_valid_clock_value(witness.offset) && is_valid_clock_error(witness.error);
    };
    const PathHistory history = path_history.value_or(PathHistory{});
    return history.latest.is_valid() && history.fastest.is_valid() && reference.is_valid() &&
           witnesses.size() <= kMaxWitnessCount && std::ranges::all_of(witnesses, is_valid_witness);
  }

  static auto tie_fields(auto& self) {
    return std::tie(self.clock_id, self.reference, self.conflict_count, self.time, self.witnesses, self.path_history,
                    self.source_state);
  }
};

// On Topic::kClockDetails, with each ClockReport unless it stays empty. Release 0.3.0 sends none.
struct ClockDetails {
  static constexpr bool kIsCompact = true;

  Duration source_step{};                     // As in ReferenceTracker::get_source_step.
  std::optional<ReferenceSnapshot> snapshot;  // Only for a sibling.
  // The sender's bounds on third gateways that the receiver may not reach, and whose references prove too little.
  std::vector<PeerClockBound> relayed_clocks;
  // What earlier sessions measured on the path to the receiver's site, until the receiver has compared its reference.
  std::optional<ReferenceDelays> earlier_delays;
  // The session has followed a pause of the sender's clock by this much, which its other sessions do not show. The two
  // directions of the route may have changed by opposite amounts instead.
  Duration disputed_step{};
  Duration inflation{};  // As in PeerClock::set_inflation. A restarted receiver knows no earlier round trip.

  [[nodiscard]] bool is_empty() const {
    return source_step == 0us && !snapshot && relayed_clocks.empty() && !earlier_delays && disputed_step == 0us &&
           inflation == 0us;
  }
  [[nodiscard]] bool is_valid() const {
    return is_valid_clock_value(source_step) && (!snapshot || snapshot->is_valid()) &&
           (!earlier_delays || earlier_delays->is_valid()) && is_valid_clock_error(disputed_step) &&
           is_valid_clock_error(inflation) && relayed_clocks.size() <= ClockReport::kMaxWitnessCount &&
           std::ranges::all_of(relayed_clocks, &PeerClockBound::is_valid);
  }

  static auto tie_fields(auto& self) {
    return std::tie(self.source_step, self.snapshot, self.relayed_clocks, self.earlier_delays, self.disputed_step,
                    self.inflation);
  }
};

}  // namespace viewcast
