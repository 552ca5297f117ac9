// The header that a publisher puts in front of each payload, and a viewer removes. Relays do not read it.
#pragma once

#include <optional>
#include <tuple>

#include "base/bytes.h"
#include "base/units.h"

namespace viewcast {

struct FrameEnvelope {
  uint32_t epoch = 0;      // Random for each start of a publisher.
  uint64_t sequence = 0;   // Rises by 1 per frame of an epoch.
  TimePoint capture_time;  // On the publisher's clock.

  static auto tie_fields(auto& self) { return std::tie(self.epoch, self.sequence, self.capture_time); }
};

struct EnvelopedPayload {
  FrameEnvelope envelope;
  ByteSpan payload;
};

// One byte of length, then the encoded message, so that a later version can append fields.
ByteVector encode_frame_envelope(const FrameEnvelope& envelope);
std::optional<EnvelopedPayload> parse_enveloped_payload(ByteSpan frame_bytes);

}  // namespace viewcast
