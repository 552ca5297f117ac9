// The sessions' subscriptions to audio and data tracks, and their requests for repairs.
#pragma once

#include "core/last_hop/session.h"

namespace viewcast {

class TrackService {
 public:
  explicit TrackService(LastHopContext& context) : context_(context) {}

  // Both return false for a malformed message.
  bool receive_request(ViewerSession& session, ByteSpan bytes);
  bool receive_repair_request(ViewerSession& session, ByteSpan bytes);
  // Call it when the session is paused, resumed or ended.
  void update_subscriptions(ViewerSession& session);

  void receive_packet(TimePoint now, const SharedPacketPointer& packet, std::span<ViewerSession* const> sessions);
  void receive_repair(ViewerSession& session, UpstreamRepair repair);

 private:
  // As update_subscriptions after the first packet of `track`, which matches a pattern of the session. All sessions do
  // this in one turn, so it recomputes the subscriptions only if an ended track may leave them.
  void add_matched_track(ViewerSession& session, const DataTrackId& track, DataSource& source);

  LastHopContext& context_;
};

}  // namespace viewcast
