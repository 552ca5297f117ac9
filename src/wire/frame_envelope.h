// The header that a publisher puts in front of each payload, and a viewer removes. Relays do not read it.
#pragma once

#include <optional>
#include <tuple>

#include "base/bytes.h"
#include "base/units.h"

namespace viewcast {

// A capture as the publisher's gateway sees it.
struct SiteStamp {
  uint32_t clock_id = 0;     // SpaceTiming::clock_id, or 0 if the publisher has no gateway.
  TimePoint capture_time;    // On that clock.
  bool is_off_grid = false;  // Also while the publisher knows no grid.
  Duration clock_error{};    // Half the round trip to the gateway, which bounds the error of capture_time.

  static auto tie_fields(auto& self) {
    return std::tie(self.clock_id, self.capture_time, self.is_off_grid, self.clock_error);
  }
};

struct FrameEnvelope {
  uint32_t epoch = 0;      // Random for each start of a publisher.
  uint64_t sequence = 0;   // Rises by 1 per frame of an epoch.
  TimePoint capture_time;  // On the publisher's clock.
  SiteStamp site_stamp;

  static auto tie_fields(auto& self) { return std::tie(self.epoch, self.sequence, self.capture_time, self.site_stamp); }
};

struct EnvelopedPayload {
  FrameEnvelope envelope;
  ByteSpan payload;
};

// One byte of length, then the encoded message, so that a later version can append fields.
ByteVector encode_frame_envelope(const FrameEnvelope& envelope);
std::optional<EnvelopedPayload> parse_enveloped_payload(ByteSpan frame_bytes);

}  // namespace viewcast
