#include "lab/simulator/cpu_model.h"

namespace viewcast::simulator {
namespace {

constexpr uint64_t kTurnCostNs = 65'000;
constexpr uint64_t kReceivedPacketCostNs = 10'000;
constexpr uint64_t kSentPacketCostNs = 18'000;
constexpr uint64_t kByteCostNs = 2;
constexpr uint64_t kMessageCostNs = 13'000;
constexpr uint64_t kHandshakeCostNs = 2'000'000;
constexpr uint64_t kTreeUpdateCostNs = 40'000;

}  // namespace

std::chrono::nanoseconds compute_cpu_time(const ProcessWork& work) {
  return std::chrono::nanoseconds(
      (work.turn_count * kTurnCostNs) + (work.received_packet_count * kReceivedPacketCostNs) +
      (work.sent_packet_count * kSentPacketCostNs) + (work.byte_count * kByteCostNs) +
      (work.gateway.message_count * kMessageCostNs) + (work.gateway.handshake_count * kHandshakeCostNs) +
      (work.gateway.tree_update_count * kTreeUpdateCostNs));
}

}  // namespace viewcast::simulator
