// A subscription to the frames of ranked streams, without playout: it buffers, orders and discards nothing. To the
// gateways it is a viewer that records. It has no clock, socket or thread.
//
// The host reports sessions and messages, passes each complete frame through parse_frame, and calls advance after any
// input and at the time that advance returned. Only advance sends.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "core/viewer/gateway_selector.h"
#include "core/viewer/viewer_core.h"
#include "core/wire/frame_envelope.h"
#include "core/wire/view_messages.h"

namespace viewcast {

struct SubscriptionConfig {
  SiteId site = SiteId::kNone;
  Duration deadline{};  // As in ViewerConfig.
  bool accepts_partial_frames = true;
  // An inter-coded layer is asked for a key frame while none has arrived for this long. Empty asks for none.
  std::optional<Duration> keyframe_interval;
};

// One layer of a capture.
struct SubscribedFrame {
  TrackId track;
  FrameEnvelope envelope;
  TimePoint capture_time;  // The best estimate on the subscriber's clock. It need not be proved.
  bool is_keyframe = false;
  bool is_private = false;  // As in FrameInfo.
  ByteSpan payload;
};

class FrameSubscription {
 public:
  FrameSubscription(const SubscriptionConfig& config, GatewayChannel& channel) : config_(config), channel_(channel) {}

  void add_gateway(TimePoint now, PeerId gateway, uint16_t gateway_index);
  void remove_gateway(PeerId gateway);
  void receive_message(PeerId gateway, Topic topic, ByteSpan message);
  // Returns nothing for a malformed frame. The payload is a part of `bytes`. Frames may arrive in any order.
  std::optional<SubscribedFrame> parse_frame(TimePoint now, const FrameInfo& info, ByteSpan bytes);
  // Returns the time of the next call.
  TimePoint advance(TimePoint now);

  // Each list is cut to kMaxRankingLength. `retained` is as in ViewRequest: the gateway reports those streams too.
  void set_streams(std::vector<StreamId> ranking, std::vector<StreamId> retained);

  // PeerId::kNone while no responsive gateway claims to be active.
  [[nodiscard]] PeerId get_active_gateway() const { return active_gateway_; }
  // As the active gateway has reported them; empty without one.
  [[nodiscard]] const ViewStatus& get_status() const;
  // Both are 0 until a gateway has stated the space's timing.
  [[nodiscard]] Duration get_deadline() const { return deadline_; }
  [[nodiscard]] Duration get_tick_period() const { return tick_period_; }

 private:
  void request_keyframes(TimePoint now);

  SubscriptionConfig config_;
  GatewayChannel& channel_;
  GatewaySelector selector_;
  GatewayReferences references_;
  std::map<PeerId, ViewStatus> statuses_;
  PeerId active_gateway_ = PeerId::kNone;
  Duration deadline_{};
  Duration tick_period_{};
  ViewRequest request_{
      .accepts_partial_frames = config_.accepts_partial_frames, .deadline = config_.deadline, .is_recording = true};
  bool is_request_stale_ = false;
  std::map<TrackId, TimePoint> keyframe_request_times_;  // The earliest time of each track's next request.
};

}  // namespace viewcast
