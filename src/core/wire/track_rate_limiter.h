// Holds a track's publisher to its declared rates.
#pragma once

#include "core/base/leaky_bucket.h"
#include "core/wire/data_messages.h"

namespace viewcast {

class TrackRateLimiter {
 public:
  // Returns false, and charges nothing, while the track is more than kMaxDataBurst ahead of a rate. The message may use
  // the rates that the track has left unused for the last credit_duration.
  bool charge_message(TimePoint now, const DataTrackDescriptor& descriptor, size_t payload_size,
                      Duration credit_duration = {}) {
    for (const LeakyBucket& bucket : {message_bucket_, payload_bucket_, wire_bucket_}) {
      if (bucket.get_backlog(now) > kMaxDataBurst) return false;
    }
    const TimePoint start_time = now - credit_duration;
    message_bucket_.add_cost(start_time, from_seconds(1 / (descriptor.messages_per_second * kRateTolerance)));
    const BitRate payload_rate = BitRate::from_bps(descriptor.bits_per_second * kRateTolerance);
    payload_bucket_.add_cost(start_time, payload_rate.get_transfer_time(static_cast<double>(payload_size)));
    const size_t wire_size = get_data_wire_size(descriptor.name, payload_size);
    wire_bucket_.add_cost(start_time, descriptor.get_wire_rate().get_transfer_time(static_cast<double>(wire_size)));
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
