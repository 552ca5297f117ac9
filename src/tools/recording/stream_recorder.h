// The client that `record` runs for its streams: a FrameSubscription, the ranking that feeds it, and the queue and the
// completeness of its frames. The caller of each public function holds the mutex.
#pragma once

#include "core/viewer/frame_subscription.h"
#include "core/viewer/ranking_source.h"
#include "sdk/client/client_endpoint.h"
#include "tools/recording/recording_commands.h"
#include "tools/recording/stream_completeness.h"

namespace viewcast::recording {

class StreamRecorder final : public ClientEndpoint, private GatewayChannel {
 public:
  // Throws InputError for an invalid ranking, viewpoint or credential.
  StreamRecorder(const ClientHost& host, const RecordOptions& options, TimePoint start_time);

  // Call it every few milliseconds. Returns the captures that belong in the file, in its order.
  std::vector<Capture> take_captures();
  // The changes of the ranking and of the streams' states since the last call.
  std::vector<std::string> take_log_lines() { return std::exchange(log_lines_, {}); }
  // No later capture is recorded.
  void stop_recording(TimePoint stop_time) { stop_time_ = stop_time; }
  // Whether a stream that its gateway does not refuse still awaits a frame.
  [[nodiscard]] bool expects_frames() const { return !list_flowing_streams().empty(); }
  // Call these once each, in this order, after stop_recording.
  std::vector<Capture> take_remaining_captures() { return release_captures(kNever); }
  void append_verdict(const Tolerances& tolerances, Verdict& verdict);

  // With the layout's spelling of the site, by which `replay` finds credentials.
  const std::string& get_stream_name(StreamId stream);
  [[nodiscard]] const SpaceLayout& get_layout() const { return source_.get_layout(); }
  [[nodiscard]] const FrameSubscription& get_subscription() const { return subscription_; }

 private:
  void on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) override;
  void on_gateway_disconnected(TimePoint now, PeerId gateway) override;
  void on_gateway_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan message) override;
  TimePoint advance_client(TimePoint now) override;
  bool accept_frame(TimePoint /*now*/, PeerId peer, const FrameInfo& /*info*/) override { return is_gateway(peer); }
  void on_frame_started(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& /*frame*/) override {}
  void on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) override;

  void send_state(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) override;
  void send_event(TimePoint now, PeerId gateway, Topic topic, ByteSpan event) override;
  [[nodiscard]] TimePoint get_last_receive_time(PeerId gateway) const override;

  void follow_layout(TimePoint now);
  void update_required_streams(TimePoint now);
  void report_refusals(TimePoint now);
  void log_stream_state(StreamId stream, const std::string& state);
  std::vector<Capture> release_captures(TimePoint now);
  [[nodiscard]] std::vector<StreamId> list_flowing_streams() const;
  [[nodiscard]] StreamRefusal describe_refusal(StreamState state, const RefusalDetail& detail) const;

  FrameSubscription subscription_;
  RankingSource source_;
  CaptureQueue queue_;
  StreamCompleteness completeness_;
  bool has_viewpoint_;
  TimePoint stop_time_ = kNever;
  // The newest kSpaceLayout and kDancerPositions of each gateway, and those that are in effect.
  std::map<PeerId, std::map<Topic, ByteVector>> layout_messages_;
  std::map<Topic, ByteVector> applied_messages_;
  // When each camera first entered the layout; kNever once that has been judged.
  std::map<StreamId, TimePoint> layout_entry_times_;
  std::map<StreamId, std::string> stream_names_;
  std::vector<StreamId> required_streams_;
  std::vector<StreamId> logged_ranking_;
  std::map<StreamId, std::string> logged_states_;
  std::vector<std::string> log_lines_;
};

}  // namespace viewcast::recording
