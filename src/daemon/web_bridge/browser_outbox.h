// What waits to be written to one browser: the newest value of each control topic first, then packets of data tracks,
// then frames by layer, and within a layer in rank order. All layers count as layer 0 if the viewer needs whole frames.
//
// The socket takes one message at a time, and the browser acknowledges what its script has read, so a slow network and
// a busy page both back up here. A frame is dropped at its deadline, and at a limit the oldest of the highest layer or,
// if the viewer needs whole frames, of the lowest rank.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "core/base/lan_evidence.h"
#include "core/wire/bridge_messages.h"
#include "daemon/web_bridge/browser_clock.h"
#include "daemon/web_bridge/browser_drop_tracker.h"
#include "daemon/web_bridge/browser_frame_forecast.h"
#include "daemon/web_bridge/browser_frame_limiter.h"
#include "daemon/web_bridge/browser_window.h"

namespace viewcast {

class BrowserOutbox {
 public:
  static constexpr size_t kMaxQueuedSize = 4 * size_t{kMaxFrameSize};
  static constexpr size_t kMaxQueuedFrameCount = 1024;
  // While a frame is unacknowledged for longer, further frames would only age in the browser's queue. Upper layers
  // stop at half of it, so that a page that lags loses resolution first. Both exclude the link's round trip.
  static constexpr Duration kMaxAcknowledgmentDelay = 150ms;

  void push_hello(const BridgeHello& hello);
  void push_state(Topic topic, ByteSpan value);
  void push_heartbeat();
  // The frame is dropped if it is still queued at `expiry_time`.
  void push_frame(const FrameInfo& info, ByteVector bytes, TimePoint expiry_time);
  // Past kMaxQueuedFrameCount packets, the oldest is dropped.
  void push_data_packet(const CaptureStamp& stamp, ByteSpan bytes, TimePoint expiry_time);
  // Best first. Other streams come last.
  void set_ranking(std::vector<StreamId> ranking) { ranking_ = std::move(ranking); }
  // As in ViewRequest.
  void set_viewer_options(bool accepts_partial_frames, Duration deadline) {
    accepts_partial_frames_ = accepts_partial_frames;
    viewer_deadline_ = deadline;
  }
  void receive_acknowledgment(TimePoint now, const BridgeAcknowledgment& acknowledgment);
  // A busy page acknowledges late, whereas the browser answers a WebSocket ping at once. A proxy may answer it too, so
  // pings only renew the LanEvidence of a page whose script has been near. Returns whether to send a ping now.
  bool start_due_ping(TimePoint now);
  // For the answer to the newest ping.
  void receive_pong(TimePoint now) { lan_evidence_.record_round_trip(ping_time_, now); }

  // Returns no frame before the first acknowledgment, which sets the clock.
  std::optional<ByteVector> take_message(TimePoint now);

  [[nodiscard]] bool is_clock_void() const { return clock_.is_void(); }
  [[nodiscard]] const LanEvidence& get_lan_evidence() const { return lan_evidence_; }
  // Since the last call.
  uint64_t take_dropped_frame_count() { return std::exchange(dropped_frame_count_, 0); }

 private:
  struct QueuedFrame {
    FrameInfo info;
    ByteVector bytes;
    TimePoint expiry_time;
  };
  struct QueuedPacket {
    CaptureStamp stamp;
    ByteVector bytes;
    TimePoint expiry_time;
  };

  // The layer, or 0 if the viewer needs whole frames, and then the index in the ranking. The lowest is sent first.
  [[nodiscard]] std::pair<uint8_t, ptrdiff_t> get_priority(TrackId track) const;
  [[nodiscard]] bool has_capacity_for(TimePoint now, const QueuedFrame& frame) const;
  void push_control(BridgeMessageType type, Topic topic, ByteSpan header, ByteSpan body);
  std::optional<ByteVector> take_data_message(TimePoint now);
  std::optional<ByteVector> take_frame_message(TimePoint now);

  // The key's order is the order of sending: the hello, states by topic, the heartbeat.
  std::map<std::pair<BridgeMessageType, Topic>, ByteVector> control_messages_;
  std::deque<QueuedPacket> data_packets_;
  std::deque<QueuedFrame> frames_;  // In order of arrival.
  size_t queued_size_ = 0;
  std::vector<StreamId> ranking_;
  bool accepts_partial_frames_ = true;
  Duration viewer_deadline_{};
  BrowserFrameForecast forecast_;
  BrowserClock clock_;
  BrowserWindow window_;
  BrowserFrameLimiter limiter_;
  BrowserDropTracker drop_tracker_;
  // sent_size_ after each unacknowledged frame, and its send time. Bounded by kBridgeWindowSize.
  std::deque<std::pair<uint64_t, TimePoint>> frames_in_flight_;
  // The same for all messages that were sent within LanEvidence::kMaxRoundTripTime of the newest.
  std::map<uint64_t, TimePoint> recent_send_times_;
  LanEvidence lan_evidence_;
  uint64_t near_acknowledgment_count_ = 0;
  TimePoint ping_time_ = kDistantPast;
  uint64_t sent_size_ = 0;
  uint64_t acknowledged_size_ = 0;
  uint64_t dropped_frame_count_ = 0;
};

}  // namespace viewcast
