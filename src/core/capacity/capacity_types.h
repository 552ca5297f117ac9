// The inputs and outputs of a CapacityController. Rates count IP and UDP headers.
#pragma once

#include <optional>

#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/wire/line_condition.h"

namespace viewcast {

inline constexpr size_t kMaxFeedbackSize = 160;
inline constexpr size_t kTypicalPacketSize = 1500;
// A path that has carried no frame or padding for this long is idle. Utilizations are means over this time.
inline constexpr Duration kIdleTimeout = 500ms;
// A smaller difference of two delays is jitter.
inline constexpr Duration kJitterTolerance = 1ms;

enum class PathId : uint32_t {};

enum class PathKind : uint8_t {
  kRemote,  // To another site, through the uplink and the downlink.
  kLocal,   // Inside the site.
};

enum class PacketKind : uint8_t {
  kControl,
  kFrame,  // Frame data, retransmissions and FEC.
  kProbe,  // Padding, for poll_probe or for the path MTU.
};

struct CapacityConfig {
  // The operator's figures. A process without kRemote paths leaves them 0.
  BitRate uplink_capacity;
  BitRate downlink_capacity;
  std::optional<BitRate> uplink_limit;  // The operator's hard cap.
  uint64_t seed = 0;
  size_t receive_buffer_size = 212'992;  // Of the socket. It bounds how fast the peers inside the site send bursts.
  // False on an edge. Its viewers have lines of their own, which one key frame overflows at the same time.
  bool may_share_local_hops = true;
};

struct ProbeRequest {
  PeerId peer = PeerId::kNone;
  size_t byte_count = 0;
};

// The figures are for the direction toward the peer.
struct PathEstimate {
  Duration one_way_delay{};    // Without queueing.
  Duration inbound_delay{};    // The same for the direction from the peer.
  Duration queue_delay{};      // Recent queueing and jitter in the network.
  Duration round_trip_time{};  // Smoothed, with queueing.
  BitRate capacity;            // Of this path alone; the uplink may be smaller.
  double loss_ratio = 0;       // Random loss. Loss in a full queue is left out.
  double mean_loss_burst_length = 1;
  int64_t lost_packet_count = 0;  // For any reason, since the session began.
  LossCounts loss_counts;
};

}  // namespace viewcast
