// Counters of a Transport. Every dropped packet and frame is counted with its cause.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace viewcast {

enum class TrafficKind : uint8_t { kPayload, kRepair, kControl, kProbe };
inline constexpr std::array<std::string_view, 4> kTrafficKindNames = {"payload", "repair", "control", "probe"};

enum class DropCause : uint8_t {
  // Frames that were to be sent, counted once per peer.
  kSendDeadline,    // Could no longer arrive by its arrival_deadline.
  kSendOverload,    // Gave way to frames of higher priority.
  kSendIncomplete,  // Did not arrive here completely in time.
  kSendCancelled,   // cancel_track, or the peer disconnected.
  kSendQueueFull,
  // Frames that were being received.
  kReceiveIncomplete,  // Still lacked bytes at the deadline.
  kReceiveLate,        // Its first packet came after the deadline.
  kReceiveRejected,    // accept_frame returned false.
  kReceiveCacheFull,
  // Packets and messages.
  kPacketUnauthenticated,  // Includes replayed and duplicated datagrams.
  kPacketMalformed,
  kPacketUnknownFrame,  // Its frame's description never arrived.
  kRepairLate,          // A requested retransmission could not arrive in time.
  kRepairBudget,        // A requested retransmission exceeded the repair budget.
  kEventQueueFull,
  kMessageOversized,
};
inline constexpr std::array<std::string_view, 16> kDropCauseNames = {
    "send_deadline",      "send_overload",          "send_incomplete",  "send_cancelled",
    "send_queue_full",    "receive_incomplete",     "receive_late",     "receive_rejected",
    "receive_cache_full", "packet_unauthenticated", "packet_malformed", "packet_unknown_frame",
    "repair_late",        "repair_budget",          "event_queue_full", "message_oversized"};

// Byte counts include IP, UDP and encryption overhead.
struct TransportStatistics {
  std::array<uint64_t, kTrafficKindNames.size()> sent_bytes{};    // Indexed by TrafficKind.
  std::array<uint64_t, kTrafficKindNames.size()> uplink_bytes{};  // The part of sent_bytes that left the site.
  std::array<uint64_t, kDropCauseNames.size()> drop_counts{};     // Indexed by DropCause.
  uint64_t sent_packet_count = 0;
  uint64_t received_packet_count = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_frame_count = 0;
  uint64_t sent_frame_bytes = 0;  // The sum of FrameInfo::size over sent frames.
  uint64_t completed_frame_count = 0;
  uint64_t retransmitted_packet_count = 0;
  uint64_t fec_recovered_packet_count = 0;
  uint64_t cache_bytes = 0;  // A gauge: the memory of live frames.

  void count_drop(DropCause cause, uint64_t count = 1) { drop_counts[static_cast<size_t>(cause)] += count; }
  [[nodiscard]] uint64_t get_drop_count(DropCause cause) const { return drop_counts[static_cast<size_t>(cause)]; }
  [[nodiscard]] uint64_t get_sent_bytes(TrafficKind kind) const { return sent_bytes[static_cast<size_t>(kind)]; }
};

}  // namespace viewcast
