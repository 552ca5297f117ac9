// Holds a track's publisher to its declared rates.
#pragma once

#include "core/base/leaky_bucket.h"
#include "core/wire/data_messages.h"

namespace viewcast {

class TrackRateLimiter {
 public:
  // Returns false, and charges nothing, while the track is more than kMaxDataBurst ahead of a rate.
  bool charge_message(TimePoint now, const DataTrackDescriptor& descriptor, size_t payload_size) {
    if (message_bucket_.get_backlog(now) > kMaxDataBurst || payload_bucket_.get_backlog(now) > kMaxDataBurst ||
        !charge_data_bytes(wire_bucket_, now, get_data_wire_size(descriptor.name, payload_size),
                           descriptor.get_wire_rate(), kMaxDataBurst)) {
      return false;
    }
    message_bucket_.add_cost(now, from_seconds(1 / (descriptor.messages_per_second * kRateTolerance)));
    const BitRate payload_rate = BitRate::from_bps(descriptor.bits_per_second * kRateTolerance);
    payload_bucket_.add_cost(now, payload_rate.get_transfer_time(static_cast<double>(payload_size)));
    return true;
  }

 private:
  // A device's clock may run faster than its nominal rate.
  static constexpr double kRateTolerance = 1.02;

  LeakyBucket message_bucket_;
  LeakyBucket payload_bucket_;
  LeakyBucket wire_bucket_;  // Has no tolerance, since gateways reserve and enforce this rate.
};

}  // namespace viewcast
