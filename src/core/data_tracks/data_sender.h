// Sends the packets of data tracks to other sites and to viewers outside the studio, ahead of frames and within the
// uplink's share for them.
//
// The copies of a packet are spaced in time, and alternate between the receiving site's active gateway and its standby.
// The redundancy against loss therefore also covers the crash of that gateway, which this site would learn of only a
// one-way delay after the takeover.
//
// The DataHop of each receiver paces the packets, and drops the redundant copies that its line has no room for. While
// repairs are sent, they take the uplink's share from the backup copies first, and then from their own line's second
// copies, so a backlog is fetched at least as fast as it was published.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "core/data_tracks/data_allocator.h"
#include "core/data_tracks/data_hop.h"
#include "core/data_tracks/data_line_limit.h"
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
  // Reads the capacity estimates and the allocator's rates.
  void update_rates(TimePoint now);
  void remove_peer(PeerId peer) { viewer_lines_.erase(peer); }
  // For all copies: get_reserved_data_rate, or less on an uplink that they have overfilled.
  [[nodiscard]] BitRate get_uplink_share() const;
  [[nodiscard]] std::optional<BitRate> get_rate_limit(SiteId site) const;
  // For one copy of each track, on a line to an outside viewer that those copies have overfilled.
  [[nodiscard]] std::optional<BitRate> get_viewer_rate_limit(PeerId viewer) const;

  // `bytes` encodes `packet`. A gateway that is not serving keeps it briefly, and sends it if it takes over.
  // Shortly after a takeover, a site whose subscription returns also gets the packets that are still timely.
  void send_packet(TimePoint now, const DataPacket& packet, ByteVector bytes);
  // For a short time, a site whose subscription to `track` begins also gets the packets from now on, if still timely.
  void start_backlog(TimePoint now, const DataTrackId& track);
  // Sends one copy of a packet that has missed its deadline to each site that subscribes here.
  void send_late_sample(TimePoint now, const DataPacket& packet);
  // Repairs for an outside viewer displace no copy for a site.
  void send_repair(TimePoint now, PeerId peer, const DataRepair& repair);
  // Returns the time of the next call. An active sibling sent its last packet at predecessor_time.
  TimePoint advance(TimePoint now, TimePoint predecessor_time);

 private:
  struct Packet {
    DataPacket header;  // Without its payload. That of a DataGap has only the track and the current time.
    Topic topic = Topic::kDataPacket;
    TimePoint receive_time;
    size_t wire_size = 0;
    ByteVector bytes;
  };
  using PacketPointer = std::shared_ptr<const Packet>;
  struct Copy {
    PacketPointer packet;
    PeerId peer = PeerId::kNone;
  };
  // Toward a site or an outside viewer.
  struct Line {
    DataHop hop;
    DataLineLimit limit;
    int64_t lost_packet_count = 0;             // At the last update_limit.
    TimePoint congestion_time = kDistantPast;  // Of the last queue or loss.
    TimePoint repair_time = kDistantPast;      // Of the last repair, whether or not it was dropped.

    void update_limit(TimePoint now, const PathStatus& path, BitRate capacity);
    [[nodiscard]] bool is_congested(TimePoint now) const {
      return now < congestion_time + (DataLineLimit::kMinOverloadDuration / 2);
    }
  };
  struct Link : Line {
    std::array<PeerId, 2> peers{};  // The active gateway, and a standby or else the same again.
    TimePoint takeover_time = kDistantPast;
    // A replaced gateway may still serve the subscribers. It gets a further copy until it could have been reached
    // again.
    PeerId predecessor = PeerId::kNone;
    TimePoint predecessor_end_time = kDistantPast;
  };
  // The packets of one track that were scheduled since the takeover or start_backlog.
  struct Backlog {
    TimePoint end_time = kDistantPast;  // Set by start_backlog.
    std::vector<PacketPointer> packets;
    std::set<SiteId> served_sites;
  };

  static PacketPointer make_packet(TimePoint now, DataPacket packet, Topic topic, ByteVector bytes);
  [[nodiscard]] bool is_expired(TimePoint now, const Packet& packet) const;
  // `peer` must be a connected viewer, or a gateway of another site.
  Line& get_line(PeerId peer);
  [[nodiscard]] DataHop::Packet make_hop_packet(TimePoint now, const Packet& packet, PeerId peer) const;
  void schedule_copies(TimePoint now, const PacketPointer& packet);
  void schedule_site_copies(TimePoint now, const PacketPointer& packet, SiteId site, int copy_count);
  // Schedules one copy for each of `peers`, which belong to one hop. On a backup route, the first is redundant too.
  void schedule_hop_copies(TimePoint now, const PacketPointer& packet, std::span<const PeerId> peers, bool is_backup);
  // Whether the redundant copy with copy_index among those for `peer` must leave the uplink's share to repairs.
  bool is_displaced_by_repairs(TimePoint now, PeerId peer, size_t copy_index);
  void schedule_backlogs(TimePoint now);
  void record_backlog_packet(const PacketPointer& packet);
  // Returns the backlog of bucket_ past which copies are dropped.
  Duration update_max_burst(TimePoint now);
  // Does nothing if send_time is kNever, or while bucket_ holds more than max_burst.
  void schedule_copy(TimePoint now, TimePoint send_time, Copy copy, Duration max_burst);
  void send_copy(TimePoint now, const Copy& copy);

  GatewayContext& context_;
  const DataAllocator& allocator_;
  std::map<SiteId, Link> links_;
  std::map<PeerId, Line> viewer_lines_;
  std::deque<PacketPointer> packets_;      // Whose copies are not scheduled yet.
  std::multimap<TimePoint, Copy> copies_;  // By send time. Bounded by bucket_.
  DataLineLimit uplink_limit_;
  LeakyBucket bucket_;
  TimePoint site_repair_time_ = kDistantPast;  // The newest Line::repair_time of links_.
  int peak_copy_count_ = 0;                    // The allocator's highest total since bucket_ was empty.
  std::map<DataTrackId, Backlog> backlogs_;
  Duration max_route_delay_{};
  TimePoint standby_time_ = kDistantPast;  // When this gateway last did not serve.
};

}  // namespace viewcast
