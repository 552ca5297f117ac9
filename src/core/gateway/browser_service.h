// The gateway as the upstream side of the LastHop that serves its browsers, usually on another thread.
//
// However many browsers there are, the gateway's other parts see two in-process viewers, one inside the studio and one
// outside. Whatever only the first may get is marked as private, so the gateway's access rules hold unchanged.
//
// The studio's own browsers bid for their views as native viewers do. All others together bid as a few viewers.
#pragma once

#include <functional>

#include "core/gateway/viewer_service.h"
#include "core/last_hop/last_hop.h"
#include "core/wire/shared_data_request.h"

namespace viewcast {

// Its functions must not call the Gateway.
class LastHopSink {
 public:
  virtual ~LastHopSink() = default;
  virtual void send_input(LastHopInput input) = 0;
  virtual void set_budget(const LastHopBudget& budget) = 0;
};

// Delivers a message of an in-process viewer to the gateway's parts.
using MessageHandler = std::function<void(TimePoint now, PeerId peer, Topic topic, ByteSpan message)>;

class BrowserService final : InProcessPeers {
 public:
  // Above the identifiers of a Transport's sessions, and below those of a ViewerHub's.
  static constexpr PeerId kInsidePeer{0x7FFFFFFE};
  static constexpr PeerId kOutsidePeer{0x7FFFFFFF};

  BrowserService(GatewayContext& context, ViewerService& viewers, ViewerForwarder& forwarder)
      : context_(context), viewers_(viewers), forwarder_(forwarder) {}

  // The caller then adds the two peers to the gateway's parts.
  void attach_sink(LastHopSink& sink, MessageHandler handle_message);
  void send_location_rules();

  void receive_report(TimePoint now, const LastHopReport& report);
  // Call it about every 100 ms.
  void set_statistics(const LastHopStatistics& statistics) { statistics_ = statistics; }
  // Call it about every 100 ms while a lack of CPU time delays or refuses new sessions.
  void record_deferral(TimePoint now);
  // Call it about every 500 ms. `sessions` may be a part of all.
  void set_sessions(const std::vector<SessionStatus>& sessions);

  void forward_frame(const FramePointer& frame);
  void mark_stream_changed(StreamId stream);
  void mark_access_changed();
  // Call these before and after the Forest advances.
  void update_demand();
  void update_last_hop(TimePoint now, Duration heartbeat_interval);

  [[nodiscard]] const std::vector<ViewerStatus>& get_statuses() const { return statuses_; }
  // Whether a browser that is no guest's answers.
  [[nodiscard]] bool has_studio_browser() const { return has_studio_browser_; }

 private:
  void receive_message(PeerId peer, Topic topic, ByteSpan message) override;
  void receive_data_packet(DataPacket packet);
  void receive_repair(DataRepair repair);
  [[nodiscard]] bool is_private(const DataPacket& packet) const;

  void send_requests(TimePoint now);
  void send_private_sources();
  void send_statuses(TimePoint now);
  void update_subscriptions(TimePoint now);
  void update_budget();
  [[nodiscard]] ViewDemand make_shared_bid() const;
  [[nodiscard]] bool is_withdrawn(StreamId stream) const;

  GatewayContext& context_;
  ViewerService& viewers_;
  ViewerForwarder& forwarder_;
  LastHopSink* sink_ = nullptr;
  MessageHandler handle_message_;

  AudienceDemand demand_;
  std::map<PeerId, SessionView> views_;
  bool has_new_weights_ = false;
  bool are_bids_stale_ = false;
  bool are_subscriptions_stale_ = false;
  bool has_requested_layout_ = false;
  bool has_requested_catalog_ = false;
  SharedDataRequest shared_request_;
  bool is_data_request_stale_ = false;
  uint64_t served_term_ = 0;                  // The gateway's term plus 1 while it serves browsers, and otherwise 0.
  std::map<StreamId, uint8_t> layer_counts_;  // That the LastHop is sent.
  std::vector<KeyframeRequest> keyframe_requests_;  // They wait for the subscriptions of the same report.

  std::map<StreamId, StreamStatus> sent_statuses_;
  std::set<StreamId> changed_streams_;
  std::optional<PrivateSources> private_sources_;
  Duration heartbeat_interval_{};
  IntervalTimer poll_timer_{100ms};

  LastHopStatistics statistics_;
  std::vector<ViewerStatus> statuses_;
  bool has_studio_browser_ = false;
  TimePoint charge_time_ = kNever;
};

}  // namespace viewcast
