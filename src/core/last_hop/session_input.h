// Reads what a viewer sends, and draws from it whether the viewer is there and where it is.
#pragma once

#include "core/base/random.h"
#include "core/last_hop/track_service.h"
#include "core/last_hop/view_service.h"

namespace viewcast {

class SessionInput {
 public:
  SessionInput(LastHopContext& context, ViewService& views, TrackService& tracks)
      : context_(context), views_(views), tracks_(tracks), random_(context.config.seed + 1) {}

  // Both return false if the session must end.
  bool receive_message(TimePoint now, ViewerSession& session, ByteSpan message);
  bool receive_control(TimePoint now, ViewerSession& session, Topic topic, ByteSpan message);

  // A busy page acknowledges late, whereas the browser answers a WebSocket ping at once. A proxy may answer it too, so
  // pings only renew the LanEvidence of a page whose script has been near.
  std::optional<std::string> take_ping(TimePoint now, ViewerSession& session);
  void receive_pong(TimePoint now, ViewerSession& session, std::string_view payload);

  [[nodiscard]] AddressLocation locate_session(const ViewerSessionConfig& config) const;
  void update_location(TimePoint now, ViewerSession& session);
  void set_paused(ViewerSession& session, bool is_paused);
  // A session is sent no frame of a layer that awaits a key frame, so its viewer cannot tell that from a failed path.
  // This puts the wait into its status, and requests a key frame of layer 0 for it. The viewer itself requests those of
  // upper layers while layer 0 flows.
  void poll_keyframe_waits(ViewerSession& session);

 private:
  bool receive_record(TimePoint now, ViewerSession& session, const WireRecord& record);
  bool receive_acknowledgment(TimePoint now, ViewerSession& session, ByteSpan content);
  void receive_keyframe_request(const ViewerSession& session, KeyframeRequest request);

  LastHopContext& context_;
  ViewService& views_;
  TrackService& tracks_;
  Random random_;
};

}  // namespace viewcast
