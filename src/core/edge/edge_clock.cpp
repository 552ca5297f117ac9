#include "core/edge/edge_clock.h"

#include <algorithm>

namespace viewcast {
namespace {

// Is added to each bound. Half of it covers a skew that is wrong by 500 ppm for kEdgeClockLifetime.
constexpr Duration kErrorSlack = 1ms;

Duration add_hop_error(Duration error, const PacketEstimate& hop) {
  return std::min(error + hop.absolute_error + kErrorSlack, kMaxClockError);
}

float limit_skew(double skew) {
  return std::clamp(static_cast<float>(skew), -kMaxClockSkew, kMaxClockSkew);
}

// `bound` is on the clock of the other end of `hop`.
PeerClockBound translate_bound(const PeerClockBound& bound, const PacketEstimate& hop) {
  const TimePoint peer_time = hop.time + hop.offset - bound.offset;
  const TimeInterval interval = bound.translate_stamp({.capture_time = peer_time});
  return {.clock_id = bound.clock_id,
          .peer_time = peer_time,
          .offset = interval.get_middle() - hop.offset - peer_time.time_since_epoch(),
          .skew = limit_skew(bound.skew - hop.skew),
          .error = add_hop_error(interval.get_error(), hop)};
}

}  // namespace

GatewayClock translate_parent_clock(const GatewayClock& parent, const PacketEstimate& hop,
                                    std::span<const OriginClock> origin_clocks) {
  GatewayClock clock{.reference_correction = parent.reference_correction};
  if (parent.reference.is_trusted()) {
    clock.reference = {.state = parent.reference.state,
                       .time = hop.time,
                       .offset = parent.reference.get_offset(hop.time + hop.offset) + hop.offset,
                       .skew = limit_skew(parent.reference.skew + hop.skew),
                       .error = add_hop_error(parent.reference.error, hop)};
  }
  for (const auto& [clock_id, origin_hop] : origin_clocks) {
    const PeerClockBound identity{.clock_id = clock_id, .peer_time = origin_hop.time + origin_hop.offset};
    clock.peer_clocks.push_back(translate_bound(identity, origin_hop));
  }
  for (const PeerClockBound& bound : parent.peer_clocks) clock.peer_clocks.push_back(translate_bound(bound, hop));
  return clock;
}

bool is_hop_covered(const PacketEstimate& published, const PacketEstimate& current) {
  const Duration expected_offset =
      published.offset + from_seconds(to_seconds(current.time - published.time) * limit_skew(published.skew));
  return std::chrono::abs(current.offset - expected_offset) + current.absolute_error <=
         published.absolute_error + (kErrorSlack / 2);
}

}  // namespace viewcast
