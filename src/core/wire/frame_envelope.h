// The header that a publisher puts in front of each payload, and a viewer removes. Relays do not read it.
#pragma once

#include <optional>
#include <tuple>

#include "core/base/bytes.h"
#include "core/base/frame_info.h"
#include "core/wire/time_reference.h"

namespace viewcast {

// A capture's relation to the grid that its publisher knows.
enum class GridState : uint8_t {
  kUnaligned,  // The grid is unknown, or has moved since the camera's tick.
  kOnGrid,
  kMissed,  // The camera's own phase keeps it off its tick: a late trigger, or a free-running sensor.
};

struct FrameEnvelope {
  static constexpr bool kIsCompact = true;

  uint32_t epoch = 0;      // Random for each start of a publisher.
  uint64_t sequence = 0;   // Rises by 1 per frame of an epoch.
  TimePoint capture_time;  // As the application stated it.
  // On the clock of the publisher's gateway, whose id is SpaceTiming::clock_id. Empty if the publisher has no gateway.
  CaptureStamp site_stamp;
  GridState grid_state = GridState::kUnaligned;
  Duration grid_offset{};   // capture_time less its tick, which is the nearest one; 0 without a grid.
  uint8_t layer_count = 1;  // Of this capture. Each layer is a frame of its own track, with the same envelope.
  std::optional<ReferenceStamp> reference_stamp;  // Empty if the publisher's gateway has no time reference.
  uint8_t dependent_layer_mask = 0;  // Bit i is set if layer i of this capture is known not to be a key frame.
  // No frame has the number sequence - 1: the publisher left out the exposure on which this frame depends.
  bool follows_skipped_frame = false;
  uint32_t private_frame_count = 0;  // Of the epoch's earlier frames, those that were off the air.

  static auto tie_fields(auto& self) {
    return std::tie(self.epoch, self.sequence, self.capture_time, self.site_stamp, self.grid_state, self.grid_offset,
                    self.layer_count, self.reference_stamp, self.dependent_layer_mask, self.follows_skipped_frame,
                    self.private_frame_count);
  }
};

struct EnvelopedPayload {
  FrameEnvelope envelope;
  ByteSpan payload;
};

// One byte of length, then the encoded message, so that a later version can append fields.
ByteVector encode_frame_envelope(const FrameEnvelope& envelope);
std::optional<EnvelopedPayload> parse_enveloped_payload(ByteSpan frame_bytes);

}  // namespace viewcast
