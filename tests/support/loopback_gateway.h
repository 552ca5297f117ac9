#pragma once

#include <thread>

#include "core/link/frame.h"
#include "core/link/transport.h"
#include "core/wire/air_replica.h"
#include "core/wire/camera_messages.h"
#include "core/wire/client_messages.h"
#include "core/wire/codec.h"
#include "core/wire/grid_messages.h"
#include "core/wire/view_messages.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {

// Active from the start. Acknowledges every view and frame, and sends every frame to every viewer.
class LoopbackGateway final : public TransportListener {
 public:
  // Long enough that a slow machine loses no frame.
  static constexpr Duration kDeadline = 20s;

  LoopbackGateway(const Credential& credential, uint64_t term)
      : term_(term),
        security_(create_tls_security_provider(credential)),
        transport_({.deadline = kDeadline, .seed = term}, *security_, socket_, *this),
        thread_([this] { socket_.run_endpoint(transport_); }) {}
  ~LoopbackGateway() override {
    socket_.request_stop();
    thread_.join();
  }
  [[nodiscard]] std::string get_address() const { return format_socket_address(socket_.get_local_address()); }

  void on_peer_connected(TimePoint now, PeerId peer, const Identity& /*identity*/) override {
    transport_.set_heartbeat_interval(peer, get_heartbeat_interval({.is_active = true}));
    transport_.set_state(now, peer, Topic::kGatewayRole, encode_message(GatewayRole{.is_active = true, .term = term_}));
    transport_.set_state(now, peer, Topic::kSpaceTiming, encode_message(SpaceTiming{kDeadline, 25, now}));
    AirReplica air;
    air.add_on_command(kDistantPast, std::nullopt);
    transport_.set_state(now, peer, Topic::kAirReport, encode_message(air.make_report(now, ProcessPhase::kRunning)));
  }
  void on_peer_disconnected(TimePoint /*now*/, PeerId /*peer*/) override {}
  void on_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) override {
    if (topic != Topic::kViewRequest) return;
    const ViewRequest request = *decode_message<ViewRequest>(message);
    transport_.set_state(now, peer, Topic::kViewStatus, encode_message(ViewStatus{request.view_id}));
    viewer_ = peer;
    for (const FramePointer& frame : frames_) forward_frame(now, frame);
  }
  bool accept_frame(TimePoint /*now*/, PeerId /*peer*/, const FrameInfo& /*info*/) override { return true; }
  void on_frame_started(TimePoint now, PeerId /*peer*/, const FramePointer& frame) override {
    frames_.push_back(frame);
    forward_frame(now, frame);
  }
  void on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) override {
    receipt_.add_frame(frame->get_info().track.layer, frame->get_info().frame_number);
    transport_.set_state(now, peer, Topic::kCameraGrant, encode_message(CameraGrant{.receipt = receipt_}));
  }

 private:
  void forward_frame(TimePoint now, const FramePointer& frame) {
    const TimePoint deadline = frame->get_info().capture_time + kDeadline;
    transport_.send_frame(now, viewer_, frame, {.arrival_deadline = deadline, .arrival_target = deadline});
  }

  uint64_t term_;
  UdpHost socket_{{.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)}};
  std::unique_ptr<SecurityProvider> security_;
  Transport transport_;
  PeerId viewer_ = PeerId::kNone;
  std::vector<FramePointer> frames_;
  FrameReceipt receipt_;
  std::thread thread_;
};

}  // namespace viewcast
