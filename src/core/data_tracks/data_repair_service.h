// A gateway's part in reliable subscriptions. It answers a DataRepairRequest from its cache of recent packets, passes
// the rest of the request toward the publisher, and passes the answers back.
//
// The cache only saves traffic, and serves the messages of a publisher that has exited. A gateway that has lost it
// passes every request on, so a crash loses no message.
#pragma once

#include "core/data_tracks/data_publishers.h"
#include "core/data_tracks/data_sender.h"
#include "core/data_tracks/page_tracks.h"
#include "core/gateway_context/neighbor_table.h"
#include "core/wire/data_log.h"

namespace viewcast {

class DataRepairService {
 public:
  DataRepairService(GatewayContext& context, const NeighborTable& neighbors, const DataPublishers& publishers,
                    const PageTracks& page_tracks, const DataRouter& router, DataSender& sender)
      : context_(context),
        neighbors_(neighbors),
        publishers_(publishers),
        page_tracks_(page_tracks),
        router_(router),
        sender_(sender) {}

  // The packet must be authorized, and its capture time must be on this gateway's clock.
  void cache_packet(const DataPacket& packet);
  void remove_expired_packets(TimePoint now);
  void receive_request(TimePoint now, PeerId peer, ByteSpan bytes);
  void receive_repair(TimePoint now, PeerId peer, ByteSpan bytes);
  void remove_peer(PeerId peer) { request_buckets_.erase(peer); }

 private:
  // Returns false while the peer exceeds its rate of requests.
  bool charge_request(TimePoint now, PeerId peer);
  // The publisher of the request's epoch, the next gateway toward it, or PeerId::kNone.
  [[nodiscard]] PeerId find_upstream_peer(const DataRepairRequest& request) const;
  // Reports the rest of `request` as lost, because a newer publisher has replaced that of its epoch.
  void answer_for_replaced_publisher(TimePoint now, const DataRepairRequest& request, const DataLog& log);
  // Sends `repair` to the last peer of its return path.
  void return_repair(TimePoint now, DataRepair repair);

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  const DataPublishers& publishers_;
  const PageTracks& page_tracks_;
  const DataRouter& router_;
  DataSender& sender_;
  std::map<std::pair<DataTrackId, uint32_t>, DataLog> logs_;  // By track and epoch.
  size_t byte_count_ = 0;                                     // Of all logs.
  std::map<PeerId, LeakyBucket> request_buckets_;
};

}  // namespace viewcast
