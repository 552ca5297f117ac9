#include "sdk/client/publisher_clock.h"

#include <algorithm>
#include <tuple>

namespace viewcast {

std::optional<TickSchedule> PublisherClock::find_grid(TimePoint now) const {
  const GatewayState* source = find_source(now);
  if (source == nullptr || !source->is_responsive(now)) return std::nullopt;
  const SpaceTiming& timing = *source->timing;
  const TimePoint tick_time =
      find_nearest_tick(timing.tick_time, timing.frames_per_second, to_gateway_time(*source, now));
  const Duration clock_offset = transport_.to_local_time(source->peer, tick_time) - tick_time;
  return TickSchedule{.tick_time = tick_time + clock_offset,
                      .frames_per_second = timing.frames_per_second,
                      .move = {.time = timing.move.time + clock_offset, .shift = timing.move.shift}};
}

void PublisherClock::stamp_capture(TimePoint now, TimePoint capture_time, Duration capture_error,
                                   FrameEnvelope& envelope) const {
  envelope.site_stamp = {};
  envelope.reference_stamp.reset();
  const GatewayState* source = find_source(now);
  if (source == nullptr) return;
  envelope.site_stamp = {.clock_id = source->timing->clock_id,
                         .capture_time = to_gateway_time(*source, capture_time),
                         .clock_error = capture_error + transport_.get_path_status(source->peer).clock_error};
  envelope.reference_stamp = references_.make_stamp(source->peer, envelope.site_stamp);
}

const GatewayState* PublisherClock::find_source(TimePoint now) const {
  const auto get_precedence = [&](const GatewayState& gateway) {
    return std::tuple(gateway.timing.has_value(), gateway.is_responsive(now),
                      &gateway == selector_.get_active_gateway());
  };
  const std::span<const GatewayState> gateways = selector_.get_gateways();
  const auto best = std::ranges::max_element(gateways, {}, get_precedence);
  return best != gateways.end() && best->timing ? &*best : nullptr;
}

// The second step removes the clock skew that has accumulated since the gateway's tick.
TimePoint PublisherClock::to_gateway_time(const GatewayState& gateway, TimePoint time) const {
  TimePoint gateway_time = gateway.timing->tick_time;
  for (int step = 0; step < 2; ++step) gateway_time += time - transport_.to_local_time(gateway.peer, gateway_time);
  return gateway_time;
}

}  // namespace viewcast
