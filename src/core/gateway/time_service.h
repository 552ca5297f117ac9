// Publishes the gateway's time reference to its clients, exchanges ClockReports with other gateways, and corrects the
// clock offsets of their sessions. A standby runs it too. docs/time.md explains the model.
#pragma once

#include <functional>
#include <map>

#include "core/clock/clock_mesh.h"
#include "core/clock/reference_tracker.h"
#include "core/gateway_context/gateway_context.h"

namespace viewcast {

class TimeService {
 public:
  TimeService(GatewayContext& context, uint64_t random_bits);

  void set_source_state(TimeSourceState state);
  // As Gateway::set_reference_store.
  void set_store(TimePoint now, ByteSpan stored_snapshot, std::function<void(ByteSpan)> store_snapshot);
  void record_reading(const ReferenceReading& reading);
  // For every kind of peer, once it is in the context's table.
  void add_peer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  // Takes Topic::kTimeReference from a sibling or a remote gateway.
  void receive_report(TimePoint now, PeerId peer, ByteSpan bytes);
  void receive_connected_clocks(TimePoint now, PeerId peer, ByteSpan bytes);
  void advance(TimePoint now);

  // Random for each start of the gateway.
  [[nodiscard]] uint32_t get_clock_id() const { return clock_id_; }
  [[nodiscard]] const TimeReference& get_reference() const { return clock_.reference; }
  [[nodiscard]] TimeStatus get_status() const { return mesh_.get_status(clock_.reference, has_time_source()); }
  // By how much a viewer takes a capture to be earlier than FrameInfo's time and error say: for each site that
  // has a session, and their median for any other.
  [[nodiscard]] const std::map<SiteId, Duration>& get_deadline_margins() const { return deadline_margins_; }
  [[nodiscard]] Duration get_deadline_margin() const { return deadline_margin_; }
  // By how much more that is for the complete `frame`, because the offsets of its relays add up to another offset than
  // that of the session with its source. 0 within kAsymmetryMargin, and without such a session.
  [[nodiscard]] Duration compute_detour_error(const Frame& frame) const;
  // As in ClockMesh.
  [[nodiscard]] std::map<SiteId, Duration> compute_delay_errors() const {
    return mesh_.compute_delay_errors(clock_.reference);
  }
  // `peer` is a gateway.
  [[nodiscard]] Duration get_grid_correction(PeerId peer) const {
    return mesh_.get_grid_correction(peer, clock_.reference);
  }

 private:
  // Another gateway.
  struct Recipient {
    TimePoint start_time;
    TimePoint report_time;
    ClockReport sent_report;
    std::optional<ConnectedClocks> sent_clocks;
    std::optional<ConnectedClocks> received_clocks;
    bool has_sent_snapshot = false;
    bool has_restored_reference = false;
  };

  // What one session has shown of pauses of the own clock.
  struct SessionSteps {
    TimePoint detection_start_time = kNever;  // Since when PeerClock::can_detect_steps has been true.
    TimePoint start_time;
    ClockStep last_step;
    ClockStep unexplained;  // The sum of its recent steps, less the detected pauses.
  };

  [[nodiscard]] bool has_time_source() const { return source_state_ == TimeSourceState::kPresent; }
  [[nodiscard]] TimeReference get_current_reference(TimePoint now) const;
  // Each returns whether it has changed clock_.
  bool update_reference(TimePoint now);
  bool update_peer_clocks(TimePoint now);
  void update_clients(TimePoint now, bool has_new_reference);
  void update_deadline_margins();
  void follow_sibling(PeerId sibling);
  void update_session_steps(TimePoint now);
  [[nodiscard]] PauseEvidence collect_pause_evidence(TimePoint now, bool includes_suspected_steps) const;
  [[nodiscard]] std::optional<ClockStep> find_local_majority_step() const;
  // Whether a suspected step has appeared, matched or ended in a session with a gateway.
  bool poll_suspected_steps(TimePoint now);
  void detect_pause(TimePoint now);
  // The suspected or detected pause of the own clock that a session with a gateway may not have shown yet.
  [[nodiscard]] Duration compute_pending_pause() const;
  void update_store(TimePoint now);
  void send_clock(TimePoint now, PeerId client);
  [[nodiscard]] ClockReport make_report(TimePoint now, PeerId peer) const;
  // Sends a report if the last one is outdated.
  void update_report(TimePoint now, PeerId peer, const TimeReference& current_reference);
  void send_report(TimePoint now, PeerId peer, ClockReport report, bool is_urgent);
  void send_connected_clocks(TimePoint now, PeerId peer);
  [[nodiscard]] Duration get_report_interval(TimePoint now, const Recipient& recipient) const;

  GatewayContext& context_;
  uint32_t clock_id_;
  ReferenceTracker tracker_;
  ClockMesh mesh_;
  TimeSourceState source_state_ = TimeSourceState::kUnknown;
  GatewayClock clock_;  // As the viewers have it.
  TimePoint peer_clocks_time_ = kDistantPast;
  std::map<SiteId, Duration> deadline_margins_;
  uint32_t conflict_count_ = 0;
  Duration deadline_margin_ = kAsymmetryMargin;
  std::map<PeerId, Recipient> recipients_;
  std::map<PeerId, SessionSteps> session_steps_;
  std::function<void(ByteSpan)> store_snapshot_;
  TimePoint store_time_ = kDistantPast;
  ReferenceSnapshot stored_snapshot_;
  IntervalTimer update_timer_{kReferenceReadingInterval};
  IntervalTimer suspected_step_timer_{20ms};
  IntervalTimer step_probe_timer_{100ms};
  size_t suspected_step_count_ = 0;
};

}  // namespace viewcast
