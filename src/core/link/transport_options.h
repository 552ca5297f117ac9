#pragma once

#include <optional>

#include "core/base/units.h"
#include "core/session/protocol_version.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

// See journal/send-order.md.
enum class SchedulingPolicy : uint8_t {
  kPriorityWithinTargets,
  // Needs no arrival targets, but makes frames of low priority late on an uplink that could carry them in time.
  kStrictPriority,
  // Gives all peers the same slack, but lets a backlog delay large subtrees, whose new members then get late frames.
  kEarliestTarget,
};

// kNackOnly adds no parity, but cannot repair a long link. kFecOnly adds no delay, but spends parity where a
// retransmission is cheaper. See journal/loss-repair.md.
enum class RepairPolicy : uint8_t { kHybrid, kNackOnly, kFecOnly };

// How the frames for the viewers of the own site leave.
enum class ViewerBatching : uint8_t {
  kOff,  // Each frame at once. Those for viewers outside the studio share the uplink's queue with other sites.
  kOn,   // A viewer's frames together, after those for other sites. See BatchQueue.
  // Also pads the packets on fast paths to one size, so that a batch is one train. It needs an uplink with room.
  kPadded,
};

struct TransportConfig {
  // Shared by all paths to other sites. Peers of the own site use neither. The figures are initial estimates.
  BitRate uplink_capacity;
  BitRate downlink_capacity;
  std::optional<BitRate> uplink_limit;  // The operator's hard cap.
  Duration deadline = 300ms;            // Frames older than this leave the cache.
  uint64_t seed = 0;                    // Differs from one start of the process to the next.
  size_t max_cache_bytes = 256 << 20;   // Beyond it the oldest frames leave the cache early.
  size_t receive_buffer_size = 212992;  // The socket's SO_RCVBUF, which limits how fast local peers may burst.
  SchedulingPolicy scheduling_policy = SchedulingPolicy::kPriorityWithinTargets;
  RepairPolicy repair_policy = RepairPolicy::kHybrid;
  uint64_t first_packet_number = 0;  // Of each session.
  ProtocolSupport protocol;
};

struct SendOptions {
  // The sum of 1 / rank over the viewers that depend on this copy. Under overload the highest layer is dropped first,
  // and within a layer the lowest priority.
  float priority = 1;
  // The frame is of use if its last byte reaches the peer by this time, and is dropped as soon as it cannot.
  TimePoint arrival_deadline;
  // The earlier time by which the peer needs it to forward it to its whole subtree in time.
  TimePoint arrival_target;
  // Prefetched and lingering tracks use only capacity that no other frame needs.
  bool is_speculative = false;
  // Of the frame's track. The default describes an intra-coded stream without layers.
  TrackDescriptor descriptor;
  // Arriving this long before arrival_target keeps the frame from raising any viewer's latency.
  Duration preferred_lead{};
  // A higher layer of the stream is inter-coded. A viewer that lacks this frame cannot decode that layer's either.
  bool has_inter_coded_upper_layer = false;
  // Tells the peer where to forward the frame. At most kMaxRouteSize bytes.
  ByteVector route;
  // For a viewer outside the studio, and not within such viewers' share of the uplink. It is dropped before any other.
  bool exceeds_outside_share = false;
};

}  // namespace viewcast
