#pragma once

#include <memory_resource>

#include "core/link/outgoing_segment.h"
#include "core/link/transport_options.h"

namespace viewcast {

class FrameSender;

// How a transfer competes for capacity, in order of service.
enum class ServiceClass : uint8_t {
  kOnTarget,     // Is to arrive by its arrival_target.
  kPastTarget,   // Will miss its target, and keeps its position for the sake of the rest of the subtree.
  kOnDeadline,   // Gave up its target for transfers of higher priority.
  kDeferred,     // Gave up its deadline too, and leaves only if capacity turns out to be free.
  kSpeculative,  // See SendOptions::is_speculative.
};

// Lower keys leave first.
struct SendKey {
  ServiceClass service_class = ServiceClass::kOnTarget;
  uint8_t layer_order = 0;
  float negated_priority = 0;
  TimePoint time;
  auto operator<=>(const SendKey&) const = default;
};

// One frame on its way to one peer.
struct Transfer {
  FrameSender* sender = nullptr;
  FramePointer frame;  // Null once the transfer has been dropped.
  SendOptions options;
  ServiceClass service_class = ServiceClass::kOnTarget;
  SendKey send_key;
  uint64_t sequence = 0;         // The order of entry into the queue, which breaks ties.
  uint32_t keyframe_number = 0;  // Of the key frame that begins the frame's chain; 0 if that is unknown.
  bool precedes_others = false;
  bool is_queued = false;
  bool is_sent = false;  // Every source symbol has left once.
  // The frame's received size when the transfer last ran out of bytes to forward.
  std::optional<uint32_t> starved_size;
  std::pmr::vector<OutgoingSegment> segments;  // Empty until the first symbol leaves.
  size_t pending_bytes = 0;                    // Of the pending symbols, on the wire.

  // Layer 0 of a stream that has upper layers. Beyond the outside viewers' share, it has no precedence.
  [[nodiscard]] bool is_base_layer() const {
    return frame->get_info().track.layer == 0 && options.descriptor.layer_count > 1 && !options.exceeds_outside_share;
  }
  // A track's descriptor may lag its first delta frames.
  [[nodiscard]] bool is_inter_coded() const {
    return options.descriptor.is_inter_coded || !frame->get_info().is_keyframe;
  }
  [[nodiscard]] bool is_starved() const { return starved_size == frame->get_received_size(); }
};

using TransferPointer = std::shared_ptr<Transfer>;

}  // namespace viewcast
