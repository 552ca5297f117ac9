// Translates between a camera's clock and those of its gateways: their ticks to the camera, and its captures to them.
//
// It prefers the active gateway. A standby has the same grid and a reference of its own, so it serves during a
// failover.
#pragma once

#include "core/clock/tick_schedule.h"
#include "core/link/transport.h"
#include "core/viewer/gateway_selector.h"
#include "core/wire/frame_envelope.h"
#include "core/wire/time_reference.h"

namespace viewcast {

class PublisherClock {
 public:
  PublisherClock(const Transport& transport, const GatewaySelector& selector)
      : transport_(transport), selector_(selector) {}

  void receive_reference(PeerId gateway, ByteSpan message) { references_.receive_reference(gateway, message); }
  void remove_gateway(PeerId gateway) { references_.remove_gateway(gateway); }

  // Empty unless a responsive gateway has stated it.
  [[nodiscard]] std::optional<TickSchedule> find_grid(TimePoint now) const;
  // Sets the envelope's site_stamp and reference_stamp.
  void stamp_capture(TimePoint now, TimePoint capture_time, Duration capture_error, FrameEnvelope& envelope) const;

 private:
  // Null if no gateway has stated its timing.
  [[nodiscard]] const GatewayState* find_source(TimePoint now) const;
  [[nodiscard]] TimePoint to_gateway_time(const GatewayState& gateway, TimePoint time) const;

  const Transport& transport_;
  const GatewaySelector& selector_;
  GatewayReferences references_;
};

}  // namespace viewcast
