// Everything that a Transport keeps for one peer. It dispatches the peer's packets to its parts, and runs their timers.
#pragma once

#include "core/link/control_receiver.h"
#include "core/link/control_sender.h"
#include "core/link/frame_receiver.h"
#include "core/link/frame_sender.h"
#include "core/link/loss_detector.h"
#include "core/link/revocation_gate.h"
#include "core/link/send_queue.h"
#include "core/link/transport.h"

namespace viewcast {

class PeerLink {
 public:
  struct Host {
    LinkContext& context;
    SendQueue& uplink_queue;
    ControlWriter& writer;
    TransportListener& listener;
    FrameReceiverListener& frame_listener;
    const SecurityProvider& security;
  };

  PeerLink(TimePoint now, const Host& host, PeerId peer, Identity identity, PathKind kind);
  // The listener's callbacks may close the link, so it must be destroyed only after they have returned.
  void close_link();

  void receive_packet(TimePoint now, uint64_t packet_number, ByteSpan packet);
  // Sends what is due, and sets the path's timer to a time after `now`.
  void run_timers(TimePoint now, bool is_feedback_due);
  void send_padding(TimePoint now, size_t byte_count);

  void set_heartbeat_interval(TimePoint now, Duration interval);
  // Only a link that carries tracks or requests has such frequent heartbeats.
  [[nodiscard]] bool is_in_use() const { return heartbeat_interval_ < 100ms; }
  void set_probing(TimePoint now, bool is_enabled);
  void seed_path(TimePoint now, const PathSeed& seed);
  void send_frame(TimePoint now, const FramePointer& frame, const SendOptions& options);
  void send_event(TimePoint now, Topic topic, ByteSpan event, bool is_redundant);
  void cancel_track(TrackId track);
  [[nodiscard]] PeerDecodeState& get_decode_state() { return frame_sender_.get_decode_state(); }

  // Whether the listener has been told of the peer.
  [[nodiscard]] SiteId get_site() const { return site_; }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] PathStatus get_status(TimePoint now) const;
  [[nodiscard]] PeerPath& get_path() { return path_; }
  [[nodiscard]] ControlSender& get_control_sender() { return control_sender_; }
  [[nodiscard]] RevocationGate& get_revocation_gate() { return revocation_gate_; }

 private:
  // A transfer stays in its queue when PeerPath::uses_uplink changes.
  void cancel_transfers(const std::function<bool(const Transfer&)>& is_cancelled) {
    local_queue_.cancel_transfers(is_cancelled);
    uplink_queue_.cancel_transfers(is_cancelled);
  }
  void receive_control_packet(TimePoint now, ByteSpan packet);
  void receive_chunk(TimePoint now, const ControlChunk& chunk);
  void receive_state(TimePoint now, const StateChunk& chunk);
  void advance_revocation_gate(TimePoint now);
  void receive_feedback(TimePoint now, ByteSpan block);
  [[nodiscard]] TimePoint get_heartbeat_time() const;

  Host host_;
  Identity identity_;
  SiteId site_ = identity_.get_site_id();
  bool is_connected_ = false;
  Duration heartbeat_interval_ = 1s;
  PeerPath path_;
  MtuProber mtu_prober_{path_};
  LossDetector loss_detector_{path_};
  ControlSender control_sender_{path_};
  ControlReceiver control_receiver_{path_};
  RevocationGate revocation_gate_{path_, control_sender_, host_.security};
  SendQueue local_queue_;
  SendQueue& uplink_queue_;
  FrameSender frame_sender_;
  FrameReceiver frame_receiver_;
};

}  // namespace viewcast
