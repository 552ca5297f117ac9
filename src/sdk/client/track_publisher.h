// Publishes one data track: keeps it to its declared rate, cuts its messages into packets, and sends each to every
// gateway of the site that has admitted the track.
//
// A packet is kept until its deadline, and is resent to a gateway that reports it missing. A gateway notices a loss
// only from a later packet, so the newest one is repeated until it is acknowledged.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "core/wire/data_messages.h"
#include "sdk/client/publisher_clock.h"
#include "sdk/client/track_rate_limiter.h"

namespace viewcast {

class TrackPublisher {
 public:
  // Throws InputError for an invalid descriptor.
  TrackPublisher(DataPublication publication, Transport& transport, const PublisherClock& clock);

  void add_gateway(TimePoint now, PeerId gateway);
  void remove_gateway(PeerId gateway);
  void receive_grant(PeerId gateway, ByteSpan value);
  // Tells every gateway whether the active one refuses the track.
  void report_refusal(TimePoint now, bool is_refused);
  // Call it while `gateway` is active and admits the track. See DataPublication::confirmation_time.
  void record_admission(PeerId gateway);
  // Null until the gateway has answered.
  [[nodiscard]] const DataGrant* find_grant(PeerId gateway) const;

  // Returns an error message, and drops the message, if it is over the track's rate.
  [[nodiscard]] std::optional<std::string> queue_message(TimePoint now, ByteSpan payload, TimePoint capture_time,
                                                         Duration capture_error, Duration deadline);
  // Returns the time of the next call.
  TimePoint send_packets(TimePoint now, Duration deadline);

 private:
  struct Gateway {
    DataGrant grant;
    // Each missing packet is resent once in a round.
    TimePoint repair_round_time = kDistantPast;
    uint64_t next_repair_number = 0;
    TimePoint newest_packet_send_time = kDistantPast;
  };
  struct SentPacket {
    TimePoint capture_time;
    ByteVector bytes;
  };

  // `deadline` is a default until the gateway's ticks are confirmed, so that of a grant takes precedence.
  [[nodiscard]] Duration get_retention_time(Duration deadline) const { return retention_time_.value_or(deadline); }
  // These three return the time of their next call.
  TimePoint queue_idle_report(TimePoint now);
  TimePoint send_new_packets(TimePoint now);
  TimePoint resend_packets(TimePoint now, PeerId peer, Gateway& gateway);

  DataPublication publication_;
  Transport& transport_;
  const PublisherClock& clock_;
  std::set<PeerId> connected_gateways_;
  std::map<PeerId, Gateway> gateways_;        // Those that have answered.
  PeerId admitting_gateway_ = PeerId::kNone;  // The last one of record_admission.
  std::optional<Duration> retention_time_;
  uint64_t last_sequence_ = 0;
  uint64_t last_packet_number_ = 0;
  TimePoint idle_report_time_ = kDistantPast;  // Of the next one.
  TrackRateLimiter rate_limiter_;
  // These two are bounded by the rate and the deadline.
  std::deque<DataPacket> packets_;
  std::map<uint64_t, SentPacket> sent_packets_;  // By packet number.
};

}  // namespace viewcast
