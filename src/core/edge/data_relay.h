// Audio and data tracks at an edge. It requests the union of its viewers' and its children's tracks, removes the
// redundant copies of each packet, and passes packets and repairs down. It caches nothing.
#pragma once

#include <map>
#include <set>

#include "core/edge_feed/edge_feed.h"
#include "core/last_hop/last_hop_messages.h"
#include "core/session/replay_window.h"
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

  // These two send to the children, and return what the LastHops get. A duplicate gives nothing.
  std::optional<LastHopInput> receive_packet(TimePoint now, PeerId parent, DataPacket packet);
  std::optional<LastHopInput> receive_repair(TimePoint now, PeerId parent, DataRepair repair);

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
  CaptureStamp translate_packet(PeerId parent, DataPacket& packet) const;

  Transport& transport_;
  const EdgeFeed& feed_;
  uint32_t clock_id_;
  std::map<PeerId, ChildRequest> children_;
  SharedDataRequest shared_request_;
  std::map<std::pair<DataTrackId, uint32_t>, Epoch> epochs_;
};

}  // namespace viewcast
