// The site's publishers of data tracks: which of them are admitted, and whether each keeps to its declared rate.
//
// Of the publishers with one credential, the newest counts. Tracks are admitted oldest first, while the uplink's share
// could carry all of them to one other site. A track that was refused or silent counts as new, so it displaces no
// other. Every gateway of the site decides this by itself. One that started later learns of a refusal or a
// silence from the publisher, and of an admission from the packets that its siblings pass on, so all reach the same
// result. Publishers that connect within 2 s of each other, as after an outage, keep their earlier order.
#pragma once

#include <map>

#include "core/gateway_context/gateway_context.h"
#include "core/wire/data_messages.h"

namespace viewcast {

// The most that data tracks take of the uplink, with all copies and headers.
inline BitRate get_reserved_data_rate(const GatewayConfig& config) {
  constexpr double kUplinkShare = 0.1;
  return std::min(config.uplink_capacity, config.uplink_limit.value_or(config.uplink_capacity)) * kUplinkShare;
}

class DataPublishers {
 public:
  explicit DataPublishers(GatewayContext& context) : context_(context) {}

  void receive_publication(PeerId peer, ByteSpan bytes);
  void remove_peer(PeerId peer) { publishers_.erase(peer); }
  // Answers every publisher, and returns the admitted tracks.
  std::vector<DataTrackDescriptor> admit_tracks(TimePoint now, size_t remote_track_count);
  // Acknowledges a packet that the peer has sent before, and returns whether this is one.
  bool acknowledge_duplicate(TimePoint now, PeerId peer, const DataPacket& packet);
  // Whether the packet is of the peer's own admitted track, and within its rate. It must not be a duplicate.
  bool accept_packet(TimePoint now, PeerId peer, const DataPacket& packet);
  // Adds the packet to the receipt of the next grant. `peer` must have declared a track.
  void acknowledge_packet(PeerId peer, const DataPacket& packet);
  void record_sibling_packet(const DataPacket& packet);
  // The newest session of that epoch's publisher, or PeerId::kNone.
  [[nodiscard]] PeerId find_peer(const DataTrackId& track, uint32_t epoch) const;
  // Null unless `peer` has declared a track.
  [[nodiscard]] const DataTrackDescriptor* find_descriptor(PeerId peer) const;
  // Empty if the track fits beside admitted_tracks.
  [[nodiscard]] std::string find_admission_error(const DataTrackDescriptor& descriptor,
                                                 std::span<const DataTrackDescriptor> admitted_tracks,
                                                 size_t remote_track_count) const;

 private:
  struct Publisher {
    DataPublication publication;  // Its times are on this gateway's clock.
    DataTrackId track;
    bool is_admitted = false;
    bool is_running = false;             // A sibling has accepted its packets, and it has been admitted here since.
    bool is_established = false;         // Admitted in the previous update, and not newly connected.
    TimePoint priority_time;             // Its start, or the last time at which it was not admitted.
    TimePoint connection_time = kNever;  // Since when it has been alive without interruption.
    DataReceipt receipt;
    LeakyBucket bucket;
    LeakyBucket idle_report_bucket;

    [[nodiscard]] bool is_newly_connected(TimePoint now) const;
  };

  // Of the newly connected `peers`, orders those that had fallen silent earlier after those that were still running.
  void demote_stalled_publishers(TimePoint now, std::vector<PeerId> peers);
  void send_grant(TimePoint now, PeerId peer, DataGrant grant = {});

  GatewayContext& context_;
  std::map<PeerId, Publisher> publishers_;
};

// Whether a client's process still runs. Its session outlives it by several seconds.
inline bool is_client_alive(TimePoint now, const GatewayContext& context, PeerId peer) {
  return now < context.transport.get_last_receive_time(peer) + (4 * kClientHeartbeatInterval);
}

}  // namespace viewcast
