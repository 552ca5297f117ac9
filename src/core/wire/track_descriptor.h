// What a track's source states about it. Link, forest and playout read this, and measure no version of their own.
#pragma once

#include <tuple>

#include "core/base/units.h"

namespace viewcast {

inline constexpr BitRate kMinTrackRate = BitRate::from_bps(1e3);  // Also the resolution of a rate on the wire.
inline constexpr Duration kMaxTrackDelay = 1h;

struct TrackDescriptor {
  BitRate rate;             // Of frame bytes, without the overhead of packets.
  uint32_t burst_size = 0;  // The bytes of the largest usual frame: a key frame, if is_inter_coded.
  Duration period{};        // Between two frames.
  float utility = 1;        // What this layer adds to the layers below it. A stream's utilities sum to 1.
  uint8_t layer_count = 1;  // Of the track's stream.
  bool is_inter_coded = false;
  Duration publish_delay{};      // From capture until the frame is complete at the source's gateway.
  bool is_intermittent = false;  // The camera has omitted this layer from a recent frame, so its gaps are no loss.

  bool operator==(const TrackDescriptor&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.rate, self.burst_size, self.period, self.utility, self.layer_count, self.is_inter_coded,
                    self.publish_delay, self.is_intermittent);
  }
};

constexpr bool is_valid_descriptor(const TrackDescriptor& descriptor) {
  return descriptor.rate >= kMinTrackRate && descriptor.period > Duration() && descriptor.period <= kMaxTrackDelay &&
         descriptor.utility >= 0 && descriptor.utility <= 1 && descriptor.publish_delay >= Duration() &&
         descriptor.publish_delay <= kMaxTrackDelay;
}

}  // namespace viewcast
