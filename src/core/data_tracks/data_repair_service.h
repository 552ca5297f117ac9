// A gateway's part in reliable subscriptions. It answers a DataRepairRequest from its cache of recent packets, passes
// the rest of the request toward the publisher, and passes the answers back. Equal requests for another site's
// track are merged.
//
// The cache only saves traffic, and serves the messages of a publisher that has exited. A gateway that has lost it
// passes every request on, so a crash loses no message. Without the publisher, a request visits every gateway of the
// track's site. The last one answers with a gap, once the publisher cannot return the messages any more. Each gateway
// on the way back cuts that gap at the next message in its cache.
#pragma once

#include "core/data_tracks/data_epoch_table.h"
#include "core/data_tracks/data_publishers.h"
#include "core/data_tracks/data_sender.h"
#include "core/data_tracks/page_tracks.h"
#include "core/gateway_context/neighbor_table.h"
#include "core/wire/data_cache.h"
#include "core/wire/data_request_merger.h"

namespace viewcast {

class DataRepairService {
 public:
  DataRepairService(GatewayContext& context, const NeighborTable& neighbors, DataPublishers& publishers,
                    PageTracks& page_tracks, DataEpochTable& epochs, const DataRouter& router,
                    const DataRouter& ended_router, DataSender& sender)
      : context_(context),
        neighbors_(neighbors),
        publishers_(publishers),
        page_tracks_(page_tracks),
        epochs_(epochs),
        router_(router),
        ended_router_(ended_router),
        sender_(sender) {}

  // As in DataCache.
  void cache_packet(TimePoint now, const DataPacket& packet) { cache_.add_packet(now, packet); }
  void remove_expired_packets(TimePoint now);
  void receive_request(TimePoint now, PeerId peer, ByteSpan bytes);
  void receive_repair(TimePoint now, PeerId peer, ByteSpan bytes);
  void remove_peer(PeerId peer) { request_buckets_.erase(peer); }

 private:
  // Returns false while the peer exceeds its rate of requests.
  bool charge_request(TimePoint now, PeerId peer);
  // False for a sibling.
  [[nodiscard]] bool is_outside(PeerId peer) const;
  // The publisher of the request's epoch, the next gateway toward it, or PeerId::kNone.
  [[nodiscard]] PeerId find_upstream_peer(TimePoint now, const DataRepairRequest& request) const;
  // One that the request has not visited, or PeerId::kNone.
  [[nodiscard]] PeerId find_next_sibling(TimePoint now, const DataRepairRequest& request) const;
  // For a track of this site.
  void answer_without_publisher(TimePoint now, DataRepairRequest request);
  // Adds what this gateway knows to an answer that was made without the publisher.
  void apply_summary(TimePoint now, DataGap& gap, bool is_outside) const;
  // The packet may be the only evidence of its message here, and the publisher may exit once it is acknowledged.
  void record_publisher_repair(TimePoint now, PeerId publisher, const DataPacket& packet);
  // Sends `repair` to the last peer of its return path.
  void return_repair(TimePoint now, DataRepair repair);

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  DataPublishers& publishers_;
  PageTracks& page_tracks_;
  DataEpochTable& epochs_;
  const DataRouter& router_;
  const DataRouter& ended_router_;
  DataSender& sender_;
  DataCache cache_;
  DataRequestMerger merger_;
  std::map<PeerId, LeakyBucket> request_buckets_;
};

}  // namespace viewcast
