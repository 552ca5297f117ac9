// Audio and data tracks: a reserved class of traffic outside the Forest. docs/tracks.md explains the model.
//
// The serving gateway selects routes and allocates the uplink's share, and sends its routes and subscriptions to every
// gateway of its neighbours, so a standby has all that it needs to take over. Every gateway passes each new packet to
// its siblings and to the subscribers in the studio. A space without tracks exchanges no message.
#pragma once

#include <map>
#include <set>

#include "core/base/lateness_detector.h"
#include "core/data_tracks/command_replicator.h"
#include "core/data_tracks/dancer_service.h"
#include "core/data_tracks/data_downlink.h"
#include "core/data_tracks/data_epoch_store.h"
#include "core/data_tracks/data_neighbor_table.h"
#include "core/data_tracks/data_publishers.h"
#include "core/data_tracks/data_repair_service.h"
#include "core/data_tracks/data_sender.h"
#include "core/data_tracks/data_subscriber_table.h"
#include "core/data_tracks/data_subscription_history.h"
#include "core/data_tracks/page_tracks.h"
#include "core/gateway_context/neighbor_table.h"
#include "core/gateway_context/site_directory.h"
#include "core/session/replay_window.h"

namespace viewcast {

class DataTrackService {
 public:
  DataTrackService(GatewayContext& context, const NeighborTable& neighbors, const SiteDirectory& directory,
                   PageTracks::PacketStamper stamp_packet, uint64_t seed);

  // Takes the topics for which is_data_topic holds, and Topic::kLayoutRequest.
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  void remove_peer(PeerId peer);
  // A session is one page's connection. The host has authorized it, and calls advance afterwards.
  PageResponse receive_page_request(TimePoint now, uint64_t session_id, const PageRequest& request);
  // Calls `handler` once the pages' commands so far would survive a crash of this gateway, at least as a gap.
  void wait_for_page_commands(std::function<void()> handler) { commands_.add_handler(std::move(handler)); }
  void close_page_session(TimePoint now, uint64_t session_id) { page_tracks_.close_session(now, session_id); }
  // Call it before the first advance, with what the last process wrote, and then follow get_epoch_store.
  void restore_epochs(TimePoint now, std::span<const DataEpochRecord> records);
  DataEpochStore& get_epoch_store() { return epoch_store_; }
  // Returns the time of the next call. predecessor_time is Election::get_predecessor_time.
  TimePoint advance(TimePoint now, TimePoint predecessor_time);

  [[nodiscard]] const std::map<PeerId, std::set<DataTrackId>>& get_subscribers() const {
    return subscribers_.get_tracks();
  }
  [[nodiscard]] bool has_route(const DataTrackId& track) const { return router_.get_selections().contains(track); }

 private:
  struct Epoch {
    ReplayWindow window;
    TimePoint receive_time;
    uint64_t max_packet_number = 0;
  };
  struct Lateness {
    LatenessDetector detector;
    TimePoint capture_time = kDistantPast;  // Of the newest packet that was timely or forwarded as a sample.
  };

  // Returns false if the value is malformed.
  bool receive_state(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  bool receive_replica(TimePoint now, PeerId sibling, ByteSpan bytes);
  void receive_packet(TimePoint now, PeerId peer, DataPacket packet);
  void close_epoch(PeerId publisher);
  void forward_page_packets(TimePoint now);
  // Takes an authorized packet, with its capture time on this gateway's clock.
  void forward_packet(TimePoint now, DataPacket packet, bool is_from_sibling);
  [[nodiscard]] bool is_lateness_monitored(const DataTrackId& track) const;
  // Forwards a few of the late packets, from which the sites downstream detect the lateness.
  void record_lateness(TimePoint now, const DataPacket& packet, bool is_late);
  bool authorize_packet(TimePoint now, PeerId peer, const DataPacket& packet);
  // Returns false for a duplicate.
  bool record_packet(TimePoint now, const DataPacket& packet);

  void update_tracks(TimePoint now);
  void send_replicas(TimePoint now);
  void send_catalogs(TimePoint now, const DataNeighborTable::SiteSessions& sessions);
  // Of the sites whose fastest route meets the deadline.
  [[nodiscard]] Duration get_max_route_delay() const;
  // Also updates downlink_ and subscription_history_.
  [[nodiscard]] std::map<SiteId, DataSubscriptions> make_subscriptions(TimePoint now,
                                                                       std::span<const DataNeighbor> neighbors);
  // For a neighbour, or with this site for its viewers.
  [[nodiscard]] DataCatalog make_catalog(SiteId site) const;

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  const SiteDirectory& directory_;
  DataPublishers publishers_;
  PageTracks page_tracks_;
  CommandReplicator commands_;
  DataEpochTable epoch_table_;
  DataEpochStore epoch_store_{epoch_table_};
  DataRouter router_;
  DataRouter ended_router_;  // For DataCatalog::ended_routes.
  DataAllocator allocator_;
  DataDownlink downlink_;
  DataLineLimit downlink_limit_;
  RateMeter downlink_meter_;  // Of the first copies that were sent to this site, including the lost ones.
  DataSubscriptionHistory subscription_history_;
  DataSender sender_;
  DataRepairService repairs_;
  DancerService dancers_;
  DataNeighborTable data_neighbors_;
  DataSubscriberTable subscribers_;

  std::vector<PeerId> siblings_;
  std::map<std::pair<DataTrackId, uint32_t>, Epoch> epochs_;
  std::map<DataTrackId, Lateness> lateness_;
  bool is_in_use_ = false;  // Since the first message about a track.
  bool was_serving_ = false;
  bool has_new_state_ = false;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace viewcast
