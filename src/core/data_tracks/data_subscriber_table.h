// The data tracks that each viewer or edge of this gateway has requested, by name or by a pattern.
#pragma once

#include <map>
#include <set>

#include "core/data_tracks/data_downlink.h"
#include "core/data_tracks/data_sender.h"

namespace viewcast {

class DataSubscriberTable {
 public:
  DataSubscriberTable(GatewayContext& context, const DataRouter& router, const DataSender& sender,
                      DataDownlink& downlink)
      : context_(context), router_(router), sender_(sender), downlink_(downlink) {}

  // Returns false if the value is malformed.
  bool receive_request(TimePoint now, PeerId peer, ByteSpan bytes);
  void remove_peer(PeerId peer);
  // Subscribes each peer to the track if one of its patterns matches, before it learns of the track from the catalog.
  void apply_patterns(const DataTrackId& track);
  // The same for each track that has a route.
  void apply_patterns();

  [[nodiscard]] const std::map<PeerId, std::set<DataTrackId>>& get_tracks() const { return subscribers_; }
  [[nodiscard]] std::vector<DataAllocator::ViewerRequest> list_outside_requests(TimePoint now) const;

 private:
  void apply_patterns(PeerId peer, const DataTrackId& track);
  void apply_patterns(PeerId peer);

  GatewayContext& context_;
  const DataRouter& router_;
  const DataSender& sender_;
  DataDownlink& downlink_;
  std::map<PeerId, std::set<DataTrackId>> subscribers_;
  std::map<PeerId, std::set<DataTrackId>> patterns_;
  std::map<PeerId, std::set<DataTrackId>> refused_tracks_;  // As in DataRequest.
};

}  // namespace viewcast
