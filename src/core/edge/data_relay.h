// Audio and data tracks at an edge. It requests the union of its viewers' and its children's tracks, removes the
// redundant copies of each packet, and passes packets and repairs down. It answers repair requests from its cache,
// and merges the rest, so an outage costs the parent the same repairs for any audience.
#pragma once

#include <map>
#include <set>

#include "core/edge_feed/edge_feed.h"
#include "core/last_hop/last_hop_messages.h"
#include "core/session/replay_window.h"
#include "core/wire/data_cache.h"
#include "core/wire/data_request_merger.h"
#include "core/wire/shared_data_request.h"

namespace viewcast {

class DataRelay {
 public:
  // clock_id is that of the edge's UpstreamClock.
  DataRelay(Transport& transport, const EdgeFeed& feed, uint32_t clock_id)
      : transport_(transport), feed_(feed), clock_id_(clock_id) {}

  // Returns false if the message is malformed.
  bool receive_child_request(PeerId child, ByteSpan bytes);
  void remove_child(PeerId child) { children_.erase(child); }
  // These two are as in SharedDataRequest.
  bool update_catalog(ByteSpan bytes) { return shared_request_.update_catalog(bytes); }
  [[nodiscard]] DataRequest make_request(const AudienceDemand& viewers) const;

  // These three send to the children, and return what the LastHops get. A duplicate packet gives nothing.
  std::optional<LastHopInput> receive_packet(TimePoint now, PeerId parent, DataPacket packet);
  std::vector<UpstreamRepair> receive_repair(TimePoint now, PeerId parent, DataRepair repair);
  // The request's return_path starts with a session. What the cache lacks is requested from `parent`.
  std::vector<UpstreamRepair> receive_repair_request(TimePoint now, PeerId parent, DataRepairRequest request);
  void remove_expired_packets(TimePoint now);

 private:
  struct ChildRequest {
    std::set<DataTrackId> tracks;
    std::set<DataTrackId> patterns;
  };
  struct Epoch {
    ReplayWindow window;
    TimePoint receive_time;
  };

  // Returns false for a duplicate.
  bool record_packet(TimePoint now, const DataPacket& packet);
  // Moves the packet's times to the edge's clock.
  void translate_packet(PeerId parent, DataPacket& packet) const;
  [[nodiscard]] CaptureStamp make_stamp(const DataPacket& packet) const;
  // Sends the repairs for children, and returns those for this edge's sessions.
  std::vector<UpstreamRepair> return_repairs(TimePoint now, std::vector<DataRepair> repairs);

  Transport& transport_;
  const EdgeFeed& feed_;
  uint32_t clock_id_;
  std::map<PeerId, ChildRequest> children_;
  SharedDataRequest shared_request_;
  std::map<std::pair<DataTrackId, uint32_t>, Epoch> epochs_;
  DataCache cache_;
  DataRequestMerger merger_;
};

}  // namespace viewcast
