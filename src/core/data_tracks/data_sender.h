// Sends the packets of data tracks to other sites and to viewers outside the studio, ahead of frames and within the
// uplink's share for them.
//
// The copies of a packet are spaced in time, and alternate between the receiving site's active gateway and its standby.
// The redundancy against loss therefore also covers the crash of that gateway, which this site would learn of only a
// one-way delay after the takeover.
//
// The fragments of a large message are paced to the path's capacity, since all of them at once can exceed a line's
// queue. The estimate may be too high, and a backup route's copy may share the line, so the later copies of such a
// message are also spread over a fixed time. They then replace the fragments that the queue dropped from the first.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "core/data_tracks/data_allocator.h"
#include "core/data_tracks/data_link_limiter.h"
#include "core/gateway_context/gateway_context.h"
#include "core/wire/data_repair_messages.h"

namespace viewcast {

class DataSender {
 public:
  DataSender(GatewayContext& context, const DataAllocator& allocator) : context_(context), allocator_(allocator) {}

  // `sessions` are those to all gateways of the site.
  void set_link(TimePoint now, SiteId site, PeerId active_peer, std::span<const PeerId> sessions);
  // To the most distant site within the deadline, for which any receiver may relay.
  void set_max_route_delay(Duration delay) { max_route_delay_ = delay; }
  // The links share the uplink, so their copies can overfill it while each fits its own link.
  void update_uplink_limit(TimePoint now, bool has_shared_queue);
  // For all copies: get_reserved_data_rate, or less on an uplink that they have overfilled.
  [[nodiscard]] BitRate get_uplink_share() const;
  [[nodiscard]] std::optional<BitRate> get_rate_limit(SiteId site) const;

  // `bytes` encodes `packet`. A gateway that is not serving keeps it briefly, and sends it if it takes over.
  // Shortly after a takeover, a site whose subscription returns also gets the packets that are still timely.
  void send_packet(TimePoint now, const DataPacket& packet, ByteVector bytes);
  // For a short time, a site whose subscription to `track` begins also gets the packets from now on, if still timely.
  void start_backlog(TimePoint now, const DataTrackId& track);
  // Sends one copy of a packet that has missed its deadline to each site that subscribes here.
  void send_late_sample(TimePoint now, const DataPacket& packet);
  // Repairs for a peer outside the studio take what the live copies leave of the uplink's share.
  void send_repair(TimePoint now, PeerId peer, const DataRepair& repair);
  // Returns the time of the next call. An active sibling was last heard at predecessor_time.
  TimePoint advance(TimePoint now, TimePoint predecessor_time);

 private:
  struct Packet {
    DataTrackId track;
    uint64_t sequence = 0;
    TimePoint earliest_capture_time;
    TimePoint receive_time;
    TimePoint expiry_time;
    size_t wire_size = 0;
    int fragment_count = 1;  // Of its message.
    bool delays_next_packet = false;
    int spread_index = 0;  // The fragment index in a large message, and otherwise 0.
    ByteVector bytes;
  };
  struct Copy {
    std::shared_ptr<const Packet> packet;
    PeerId peer = PeerId::kNone;
    TimePoint first_copy_time;
    int index = 0;
  };
  struct Repair {
    SiteId source = SiteId::kNone;
    TimePoint earliest_capture_time;
    TimePoint expiry_time;
    Topic topic = Topic::kDataRepair;
    size_t wire_size = 0;
    ByteVector bytes;
  };
  struct RepairQueue {
    std::deque<Repair> repairs;
    TimePoint send_time = kDistantPast;  // Of the next one.
  };
  struct Link {
    std::array<PeerId, 2> peers{};  // The active gateway, and a standby or else the same again.
    TimePoint takeover_time = kDistantPast;
    // A replaced gateway may still serve the subscribers. It gets a further copy until it could have been heard again.
    PeerId predecessor = PeerId::kNone;
    TimePoint predecessor_end_time = kDistantPast;
    DataLinkLimiter limiter;
    int64_t lost_packet_count = 0;  // Toward both peers, at the last set_link.
  };
  // The packets of one track that were scheduled since the takeover or start_backlog.
  struct Backlog {
    TimePoint end_time = kDistantPast;  // Set by start_backlog.
    std::vector<std::shared_ptr<const Packet>> packets;
    std::set<SiteId> served_sites;
  };

  [[nodiscard]] std::shared_ptr<const Packet> make_packet(TimePoint now, const DataPacket& packet,
                                                          ByteVector bytes) const;
  void schedule_copies(TimePoint now, const std::shared_ptr<const Packet>& packet);
  void schedule_site_copies(TimePoint now, const std::shared_ptr<const Packet>& packet, SiteId site, int copy_count);
  // Returns the time of the next call.
  TimePoint send_due_repairs(TimePoint now);
  void schedule_backlogs(TimePoint now);
  void record_backlog_packet(const std::shared_ptr<const Packet>& packet);
  // Returns how long the packet's first copy waits behind earlier fragments of its track.
  Duration pace_copies(TimePoint now, const Packet& packet, PeerId peer, int copy_count);
  // Returns how long the later copies of the packet wait behind the first, in addition to their spacing.
  [[nodiscard]] Duration get_spread_delay(const Packet& packet, PeerId peer, TimePoint first_copy_time) const;
  // Reschedules the spread copies of the messages before `packet`, for which a subscriber now waits only briefly.
  void shorten_spread(TimePoint now, const Packet& packet);
  // Returns the backlog of bucket_ past which copies are dropped.
  Duration update_max_burst(TimePoint now);
  // Returns whether the copy will be sent.
  bool schedule_copy(TimePoint now, const std::shared_ptr<const Packet>& packet, PeerId peer, int copy_index,
                     Duration pacing_delay = {});

  GatewayContext& context_;
  const DataAllocator& allocator_;
  std::map<SiteId, Link> links_;
  std::deque<std::shared_ptr<const Packet>> packets_;  // Whose copies are not scheduled yet.
  std::multimap<TimePoint, Copy> copies_;              // Bounded by bucket_.
  std::map<PeerId, RepairQueue> repair_queues_;
  DataLinkLimiter uplink_limiter_;
  PathStatus uplink_status_;  // The links as one path.
  LeakyBucket bucket_;
  int peak_copy_count_ = 0;  // The allocator's highest total since bucket_ was empty.
  std::map<std::pair<PeerId, DataTrackId>, TimePoint> next_send_times_;  // While they are in the future.
  std::map<DataTrackId, TimePoint> spread_end_times_;  // Of each track's last spread copy, while in the future.
  std::map<DataTrackId, Backlog> backlogs_;
  Duration max_route_delay_{};
  TimePoint standby_time_ = kDistantPast;  // When this gateway last did not serve.
};

}  // namespace viewcast
