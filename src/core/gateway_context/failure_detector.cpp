#include "core/gateway_context/failure_detector.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// Below this load a late turn is a pause of the process, which predicts no other.
constexpr double kMinLoad = 0.8;
// The loop turns at least every 10 ms, and every timeout has room for this lag.
constexpr Duration kTolerableLag = 30ms;
// A ping waits for a poll and a turn, its reply for the socket and another poll, and the peer may be as late.
constexpr int kAllowancePerLag = 8;
constexpr Duration kMaxAllowance = 1s;
constexpr int kDecayTimePerAllowance = 4;

}  // namespace

void FailureDetector::record_turn(TimePoint now, Duration receive_delay) {
  const Duration interval = now - std::min(now, std::exchange(turn_time_, now));
  receive_delay_ = std::min(receive_delay, kMaxAllowance);
  const Duration excess_lag = is_loaded_ ? std::max(interval, receive_delay) - kTolerableLag : 0us;
  load_allowance_ =
      std::clamp(std::max(load_allowance_ - (interval / kDecayTimePerAllowance), excess_lag * kAllowancePerLag), 0us,
                 kMaxAllowance);
}

void FailureDetector::record_load(double busy_share) {
  is_loaded_ = busy_share > kMinLoad;
}

TimePoint FailureDetector::get_sibling_evidence_time(PeerId sibling) const {
  const TimePoint packet_time = transport_.get_last_receive_time(sibling);
  return std::clamp(transport_.get_session_table().get_liveness_time(sibling), packet_time,
                    packet_time + kMaxLivenessTime);
}

}  // namespace viewcast
