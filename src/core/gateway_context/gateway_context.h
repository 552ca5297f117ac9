// What the parts of a gateway share.
#pragma once

#include <memory>
#include <set>
#include <utility>

#include "core/forest/forest.h"
#include "core/gateway_context/control_throttle.h"
#include "core/gateway_context/failure_detector.h"
#include "core/gateway_context/gateway_config.h"
#include "core/gateway_context/load_shedder.h"
#include "core/gateway_context/peer_table.h"
#include "core/link/transport.h"
#include "core/wire/codec.h"
#include "core/wire/gateway_messages.h"

namespace viewcast {

class AccessControl;

// From this many native viewers on, a gateway saves CPU time at the cost of some delay, and admits viewers by CPU time.
// See journal/large-audiences.md.
inline constexpr size_t kLargeAudienceSize = 64;

// Input that the gateway refused.
struct RejectionCounts {
  uint64_t unauthorized_peer_count = 0;
  uint64_t unauthorized_message_count = 0;
  uint64_t unauthorized_frame_count = 0;
  uint64_t malformed_message_count = 0;
  // From a peer of another version, which is no fault.
  uint64_t unknown_topic_count = 0;
  uint64_t incompatible_replica_count = 0;
};

struct GatewayContext {
  const GatewayConfig& config;
  SiteId site = SiteId::kNone;
  Duration frame_period{};
  Transport& transport;
  PeerTable peers;  // Written only by the Gateway, as sessions open and close.

  // These four are written only by the Lifecycle.
  GatewayRole role;
  // Exists on the active gateway. A stopping gateway keeps it, frozen, to forward the frames in flight.
  std::unique_ptr<Forest> forest;
  bool is_draining = false;
  // False from the start until the gateway has met the space or given up waiting for it. Its stored revocation list may
  // be old or missing, so until then it exchanges no frames with clients, and tells them no role.
  bool is_open_to_clients = false;

  RejectionCounts rejections;
  FailureDetector failure_detector{transport};  // Written by the Gateway.
  std::set<SiteId> cpu_full_sites;              // Written by the NeighborTable, and for the own site by the Gateway.
  ControlThrottle throttle{static_cast<uint32_t>(site)};  // Written by the Gateway.
  LoadShedder shedder;                                    // Written by the Gateway and the ViewerService.
  const AccessControl* access = nullptr;                  // Set by GatewayParts.
  std::set<SiteId> unsettled_clock_sites;                 // As in ClockMesh. Written by the TimeService.
  double outside_viewer_share = 0;  // Of the uplink, which the Forest may not use. Written by the ViewerService.
  double browser_uplink_share = 0;  // The same for browsers. Written by the BrowserService.
  BitRate outside_viewer_rate;      // OutsideViewerBudget::entitled_rate. Written by the ViewerService.
  BitRate edge_reserved_rate;       // Of the uplink, which the Forest may not use either. Written by the EdgeService.
  TimePoint browser_deferral_end_time =
      kDistantPast;                               // As SiblingState::defers_browsers. Written by the BrowserService.
  std::vector<uint16_t> expected_camera_indexes;  // Written by Gateway::set_expected_cameras.

  // Whether this gateway runs the site's Forest and answers for the site.
  [[nodiscard]] bool is_serving() const { return forest != nullptr && !is_draining; }

  // Whether frames may be late or withheld here for lack of CPU time.
  [[nodiscard]] bool is_cpu_full() const { return shedder.is_shedding() || failure_detector.is_lagging(); }

  // The Forest must exist. Until the source has described the track, the result has the default values.
  [[nodiscard]] TrackDescriptor get_descriptor(TrackId track) const;

  // These two count what they refuse.
  bool authorize_message(PeerId peer, Topic topic);
  bool authorize_frame(TimePoint now, PeerId peer, const FrameInfo& info);

  template <WireMessage Message>
  void send_state(TimePoint now, PeerId peer, Topic topic, const Message& message, bool is_urgent = true) {
    transport.set_state(now, peer, topic, encode_message(message), is_urgent);
  }

  // Counts a malformed message.
  template <WireMessage Message>
  std::optional<Message> parse_message(ByteSpan bytes) {
    std::optional<Message> message = decode_message<Message>(bytes);
    if (!message) ++rejections.malformed_message_count;
    return message;
  }
};

// Fires at most once per interval, and first when it is first polled.
class IntervalTimer {
 public:
  explicit constexpr IntervalTimer(Duration interval) : interval_(interval) {}

  bool poll_expiry(TimePoint now) {
    if (now < next_time_) return false;
    next_time_ = now + interval_;
    return true;
  }
  void set_interval(Duration interval) { interval_ = interval; }
  void expire_now() { next_time_ = kDistantPast; }
  [[nodiscard]] TimePoint get_next_time() const { return next_time_; }

 private:
  Duration interval_;
  TimePoint next_time_ = kDistantPast;
};

}  // namespace viewcast
