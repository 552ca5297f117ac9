// A gateway's time reference, as it tells its clients and other gateways, and a capture time in reference time.
// Reference time is UTC, counted from 1970 like the wall clock. docs/time.md explains the model.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/frame_info.h"
#include "core/wire/time_interval.h"

namespace viewcast {

// Two errors of this size fit the largest phase gap of nearly every set of eight 30 fps rigs.
inline constexpr Duration kMaxPreciseReferenceError = 3ms;
// A coarser reference still bounds a time, but its middle is no better an estimate than that of the packets.
inline constexpr Duration kMaxVerifyingReferenceError = 25ms;
// The two directions of an ordinary route differ by up to 20 ms, which shifts an estimated offset by half of that. The
// rest covers rounding and drift. No proof relies on this figure.
inline constexpr Duration kAsymmetryMargin = 10'500us;

enum class ReferenceState : uint8_t {
  kNone,
  kTracking,
  kHoldover,      // The source gives no readings. The last one is extrapolated.
  kStepped,       // The source has jumped by more than its error. The last reading before the jump is extrapolated.
  kContradicted,  // Under this reference, packets would arrive before they were sent.
};

enum class TimeSourceState : uint8_t {
  kUnknown,  // As far as the gateway knows, its site has never had a time source.
  kPresent,  // The site has one or has had one, whether or not it gives readings now.
  kOff,      // The gateway's configuration turns it off.
};

// The true capture time is within reference_error + hop_error of capture_time.
struct ReferenceStamp {
  Duration capture_time{};
  Duration reference_error{};  // Of the publisher's gateway.
  Duration hop_error{};        // Between the publisher and that gateway.

  static auto tie_fields(auto& self) { return std::tie(self.capture_time, self.reference_error, self.hop_error); }
};

// Maps one gateway's clock to reference time.
struct TimeReference {
  ReferenceState state = ReferenceState::kNone;
  TimePoint time;
  Duration offset{};  // Reference time less the gateway's time, at `time`.
  float skew = 0;     // The offset's change per unit of the gateway's time.
  Duration error{};   // The gateway replaces the value before its extrapolation errs by more.

  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] bool is_trusted() const {
    return state == ReferenceState::kTracking || state == ReferenceState::kHoldover ||
           state == ReferenceState::kStepped;
  }
  [[nodiscard]] bool is_verifying() const { return is_trusted() && error <= kMaxVerifyingReferenceError; }
  [[nodiscard]] bool is_precise() const { return is_trusted() && error <= kMaxPreciseReferenceError; }
  [[nodiscard]] Duration get_offset(TimePoint gateway_time) const {
    return offset + from_seconds(to_seconds(gateway_time - time) * static_cast<double>(skew));
  }
  // `site_stamp` is on the gateway's clock. Empty unless is_trusted.
  [[nodiscard]] std::optional<ReferenceStamp> make_stamp(const CaptureStamp& site_stamp) const;

  static auto tie_fields(auto& self) { return std::tie(self.state, self.time, self.offset, self.skew, self.error); }
};

// The most by which the rates of two clocks differ in any message.
inline constexpr float kMaxClockSkew = 0.02F;

// Over 500 years, and small enough that sums of such values cannot overflow.
constexpr bool is_valid_clock_value(Duration value) {
  return std::chrono::abs(value) < Duration(int64_t{1} << 54);
}

// What packets prove about the clock of another site's gateway: no packet arrives before it was sent.
struct PeerClockBound {
  // The most by which `skew` is wrong.
  static constexpr double kMaxSkewError = 250e-6;

  uint32_t clock_id = 0;  // As in SpaceTiming.
  TimePoint peer_time;
  Duration offset{};  // The stating gateway's time less the peer's, at peer_time.
  float skew = 0;     // The offset's change per unit of the peer's time.
  Duration error{};

  [[nodiscard]] bool is_valid() const;
  // `stamp` is on the peer's clock, and the result on the stating gateway's.
  [[nodiscard]] TimeInterval translate_stamp(const CaptureStamp& stamp) const;

  static auto tie_fields(auto& self) {
    return std::tie(self.clock_id, self.peer_time, self.offset, self.skew, self.error);
  }
};

// What a gateway tells a client on Topic::kTimeReference. Only viewers get the last two fields.
struct GatewayClock {
  TimeReference reference;
  std::vector<PeerClockBound> peer_clocks;  // Those that prove more than the two references do.
  // While `reference` is not verifying: what to add to a time that it has converted from reference time, by the
  // estimate of the sites whose references are. It proves nothing.
  std::optional<Duration> reference_correction;

  static auto tie_fields(auto& self) {
    auto& [state, time, offset, skew, error] = self.reference;
    return std::tie(state, time, offset, skew, error, self.peer_clocks, self.reference_correction);
  }
};

// A client's copy of its gateways' GatewayClock messages.
class GatewayReferences {
 public:
  // Takes a value of Topic::kTimeReference. A malformed one counts as no reference.
  void receive_reference(PeerId gateway, ByteSpan message);
  void remove_gateway(PeerId gateway) { clocks_.erase(gateway); }

  // Null unless the gateway's reference is_trusted.
  [[nodiscard]] const TimeReference* find_reference(PeerId gateway) const;
  [[nodiscard]] const PeerClockBound* find_peer_clock(PeerId gateway, uint32_t clock_id) const;
  [[nodiscard]] std::optional<Duration> find_reference_correction(PeerId gateway) const;
  // `site_stamp` is on the clock of `gateway`.
  [[nodiscard]] std::optional<ReferenceStamp> make_stamp(PeerId gateway, const CaptureStamp& site_stamp) const;

 private:
  std::map<PeerId, GatewayClock> clocks_;
};

}  // namespace viewcast
