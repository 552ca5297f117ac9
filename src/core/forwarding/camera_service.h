// The cameras of the own site: their sessions, what they declare, and how well they keep to the capture grid.
//
// The Forest reports a camera without frames as offline, unless it counts as publishing. It does for as long as the
// frames may be missing for another reason: the camera is reachable and says that it publishes, or this gateway has
// been stalled and may not have read what the camera sent.
//
// Of two publishers with one credential, the one that started later is the camera. Each gateway derives this from their
// states, so the choice survives a failover, and does not depend on the order in which they connect.
#pragma once

#include <map>

#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/gateway_status.h"
#include "core/session/security_provider.h"
#include "core/wire/camera_messages.h"
#include "core/wire/grid_messages.h"
#include "core/wire/keyframe_request.h"

namespace viewcast {

class CameraService {
 public:
  // A running camera has found a gateway this long after the gateway's start, also if it has to give up a session
  // first.
  static constexpr Duration kConnectionTime = 5s;

  explicit CameraService(GatewayContext& context);

  // Expects the configuration's cameras, and forgets a removed one unless it is connected.
  void update_layout();
  void add_camera(TimePoint now, PeerId peer);
  void remove_camera(TimePoint now, PeerId peer);
  void receive_state(PeerId peer, ByteSpan message);
  // Tells the Forest about every camera.
  void report_cameras(TimePoint now);
  void advance(TimePoint now);
  // False for a frame of a replaced publisher, and for one of its successor that would be interleaved with those.
  bool accept_frame(PeerId peer, const FrameInfo& info);
  // `grid_offset` is the capture time less the nearest tick.
  void record_frame(TimePoint now, const FrameInfo& info, Duration grid_offset);
  void send_keyframe_request(TimePoint now, const KeyframeRequest& request);
  void set_advice(TimePoint now, uint16_t camera_index, std::vector<LayerAdvice> advice);

  [[nodiscard]] std::vector<uint16_t> list_camera_indexes() const;
  // One for each free-running camera, with `now` as the reference time.
  [[nodiscard]] std::vector<RigPhase> get_rigs(TimePoint now) const;
  // Leaves out what the Forest measures.
  [[nodiscard]] std::vector<CameraStatus> get_statuses(TimePoint now) const;

 private:
  using Session = std::pair<const PeerId, CameraState>;
  // Repeated key frame requests for one layer, without a key frame in between.
  struct UnansweredRequests {
    TimePoint first_time;
    TimePoint last_time = kDistantPast;
  };
  struct Camera {
    bool is_in_layout = false;                 // Of the present configuration, or of an earlier one.
    std::optional<PeerCredential> credential;  // Of the newest session.
    // A restarted camera has a second session until its first one times out.
    std::map<PeerId, CameraState> sessions;
    // CameraState::start_time of the last frame's publisher, which identifies it across its sessions.
    std::optional<TimePoint> publisher_start_time;
    TimePoint last_capture_time = kDistantPast;
    TimePoint predecessor_end_time = kDistantPast;
    TimePoint last_frame_time = kDistantPast;
    TimePoint wait_start_time = kDistantPast;  // Until then, the gateway was not serving or the camera had no session.
    Duration previous_grid_offset{};
    std::map<uint8_t, UnansweredRequests> unanswered_requests;  // By layer.
    TimePoint keyframe_overdue_time = kDistantPast;
    TimePoint base_capture_time = kDistantPast;  // Of the newest complete frame of layer 0.
    CameraStatus status;
    FrameReceipt receipt;
  };

  void acknowledge_frames(TimePoint now);
  // A camera without a pose is expected until its credential is revoked.
  void remove_revoked_cameras();
  [[nodiscard]] uint16_t get_camera_index(PeerId peer) const;
  [[nodiscard]] bool has_recent_packet(PeerId peer) const;
  [[nodiscard]] bool has_recent_frame(TimePoint now, const Camera& camera) const;
  [[nodiscard]] bool is_publishing(const Session& session) const;
  [[nodiscard]] TimePoint get_start_time(const Session& session) const;
  // The newest publishing session, or else the newest one; null if there is none.
  [[nodiscard]] const Session* find_current_session(const Camera& camera) const;
  [[nodiscard]] bool has_newer_publisher(const Camera& camera, const Session& session) const;
  void update_skipped_share(Camera& camera, const FrameInfo& info) const;
  void report_camera(TimePoint now, uint16_t camera_index);

  GatewayContext& context_;
  std::map<uint16_t, Camera> cameras_;
  std::vector<uint16_t> changed_cameras_;
  std::vector<FrameInfo> completed_frames_;  // Since the last advance.
  IntervalTimer renewal_timer_;
  // The time up to which the cameras' packets have surely been read. After a stall it catches up at double speed.
  TimePoint read_time_ = kNever;
};

}  // namespace viewcast
