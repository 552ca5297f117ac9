// Publishes one data track: keeps it to its declared rate, cuts its messages into packets, and sends each to every
// gateway of the site that has admitted the track.
//
// A packet is kept until its deadline, and is resent to a gateway that reports it missing. A gateway notices a loss
// only from a later packet, so the newest one is repeated until it is acknowledged. Reliable subscribers can
// also request older packets, which the DataHistory keeps.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "core/wire/data_history.h"
#include "core/wire/data_messages.h"
#include "core/wire/track_rate_limiter.h"
#include "sdk/client/air_follower.h"
#include "sdk/client/publisher_clock.h"

namespace viewcast {

class TrackPublisher {
 public:
  // Throws InputError for an invalid descriptor.
  TrackPublisher(DataPublication publication, Transport& transport, const PublisherClock& clock,
                 const AirFollower& air);

  void add_gateway(TimePoint now, PeerId gateway);
  void remove_gateway(PeerId gateway);
  void receive_grant(PeerId gateway, ByteSpan value);
  void receive_repair_request(TimePoint now, PeerId gateway, ByteSpan bytes);
  // Tells every gateway whether the active one refuses the track.
  void report_refusal(TimePoint now, bool is_refused);
  // Call it while `gateway` is active and admits the track. See DataPublication::confirmation_time.
  void record_admission(PeerId gateway);
  // Null until the gateway has answered.
  [[nodiscard]] const DataGrant* find_grant(PeerId gateway) const;

  // Returns an error message, and drops the message, if it is over the track's rate. With `is_private`, the message
  // stays inside the studio even while that is on the air.
  [[nodiscard]] std::optional<std::string> queue_message(TimePoint now, ByteSpan payload, TimePoint capture_time,
                                                         Duration capture_error, bool is_private = false);
  // Returns the time of the next call.
  TimePoint send_packets(TimePoint now);
  // Of the published messages, those of which no gateway has acknowledged some packet, before or at its deadline.
  [[nodiscard]] uint64_t count_unacknowledged_messages() const;
  // Of the messages that the history keeps, those that an exit would lose: a gateway has neither acknowledged
  // them nor requested them for a reliable subscriber.
  [[nodiscard]] uint64_t count_undelivered_messages() const;
  // These two also count a requested message until a gateway acknowledges its repair.
  // When the newest undelivered message was published, or kDistantPast.
  [[nodiscard]] TimePoint get_last_undelivered_time() const;
  // Whether an undelivered message has a sequence number from first_sequence to last_sequence.
  [[nodiscard]] bool has_undelivered_message(uint64_t first_sequence, uint64_t last_sequence) const;
  [[nodiscard]] uint32_t get_epoch() const { return publication_.epoch; }
  [[nodiscard]] uint64_t get_last_sequence() const { return last_sequence_; }
  // The highest sequence number in a packet or an idle report that a gateway has acknowledged. Reliable subscribers get
  // each message up to it or a gap. After an exit, they never learn of the later ones.
  [[nodiscard]] uint64_t get_announced_sequence() const { return announced_sequence_; }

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
    uint64_t unacknowledged_sequence = 0;  // Of its message; 0 once a gateway has acknowledged the packet.
    ByteVector bytes;
  };
  struct UndeliveredPacket {
    uint64_t sequence = 0;
    TimePoint publish_time;
    TimePoint expiry_time;
    bool is_sent = false;
    bool is_requested = false;  // It was sent as a repair, which may have been lost.
  };

  // Returns false, and charges nothing, if the message is neither within the track's rate nor within the repairs'.
  bool charge_late_message(TimePoint now, bool is_within_rate, size_t payload_size);
  void apply_air_state(DataPacket& packet) const;
  void stamp_packet(TimePoint now, DataPacket& packet) const;
  void remove_expired_packets(TimePoint now);
  void record_announcement(const DataPacket& packet);
  // These three return the time of their next call.
  TimePoint queue_idle_report(TimePoint now);
  TimePoint send_new_packets(TimePoint now);
  TimePoint resend_packets(TimePoint now, PeerId peer, Gateway& gateway);

  DataPublication publication_;
  Transport& transport_;
  const PublisherClock& clock_;
  const AirFollower& air_;
  std::set<PeerId> connected_gateways_;
  std::map<PeerId, Gateway> gateways_;        // Those that have answered.
  PeerId admitting_gateway_ = PeerId::kNone;  // The last one of record_admission.
  Duration retention_time_;  // Of packets_ and sent_packets_: the deadline, once a gateway has stated it.
  uint64_t last_sequence_ = 0;
  uint64_t announced_sequence_ = 0;
  // The sequence number that each sent packet states, by packet number, until a receipt reaches it. A receipt may
  // arrive after the packet's deadline.
  std::map<uint64_t, uint64_t> pending_announcements_;
  // From the capture of the last message to its publication. Idle reports allow the next one a deadline more.
  Duration publish_delay_{};
  uint64_t last_private_sequence_ = 0;
  uint64_t last_packet_number_ = 0;
  TimePoint idle_report_time_ = kDistantPast;  // Of the next one.
  TrackRateLimiter rate_limiter_;
  LeakyBucket repair_bucket_;  // Of the late messages.
  DataHistory history_;
  // These two are bounded by the rate and the deadline.
  std::deque<DataPacket> packets_;
  std::map<uint64_t, SentPacket> sent_packets_;  // By packet number.
  uint64_t expired_message_count_ = 0;           // Of those that were unacknowledged at their deadline.
  uint64_t last_expired_sequence_ = 0;
  std::map<uint64_t, UndeliveredPacket> undelivered_packets_;  // By packet number.
};

}  // namespace viewcast
