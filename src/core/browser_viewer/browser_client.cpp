#include "core/browser_viewer/browser_client.h"

namespace viewcast {
namespace {

ServerRefusal describe_refusal(const DialRefusal& refusal) {
  ServerRefusal result{.is_full = refusal.is_full()};
  if (refusal.reason == SessionEndReason::kCpuFull) result.detail = RefusalDetail::make_cpu_full(refusal.site);
  if (refusal.reason == SessionEndReason::kEgressFull)
    result.detail = RefusalDetail::make_uplink_full(refusal.site, BitRate());
  return result;
}

}  // namespace

void BrowserClient::record_socket_open(TimePoint now, PeerId socket) {
  if (dialer_.has_socket(socket)) viewer_.open_socket(now, socket, /*is_standby=*/dialer_.is_on_trial(socket));
}

void BrowserClient::receive_message(TimePoint now, PeerId socket, const std::shared_ptr<const ByteVector>& bytes) {
  if (!dialer_.has_socket(socket)) return;
  receive_time_ = now;
  dialer_.record_message(now, socket);
  if (auto error = viewer_.receive_message(now, socket, bytes)) dialer_.record_failure(now, socket, std::move(*error));
}

void BrowserClient::record_socket_close(TimePoint now, PeerId socket) {
  if (dialer_.has_socket(socket)) dialer_.record_failure(now, socket, "the connection was refused or closed");
}

void BrowserClient::record_suspension(TimePoint now) {
  viewer_.discard_frames(now);
  dialer_.record_suspension(now);
}

TimePoint BrowserClient::advance(TimePoint now) {
  ViewerCore* core = viewer_.get_core();
  GatewayAvailability availability = GatewayAvailability::kNone;
  if (core != nullptr && core->is_handshake_deferred()) availability = GatewayAvailability::kDeferring;
  if (core != nullptr && core->get_active_gateway() != PeerId::kNone) availability = GatewayAvailability::kActive;
  // The dialer is first, so that an edge that it activates is sent the view in this call.
  const TimePoint dial_time = dialer_.advance(now, availability);
  if (now > due_time_) stall_estimator_.record_timer_delay(now, now - due_time_);
  if (core != nullptr) {
    if (has_edges()) core->set_view_margin(stall_estimator_.get_margin());
    const std::optional<DialRefusal> refusal = dialer_.find_refusal();
    core->set_server_refusal(refusal ? std::optional(describe_refusal(*refusal)) : std::nullopt);
  }
  const TimePoint next_time = std::min(dial_time, viewer_.advance(now));
  due_time_ = std::max(next_time, now);
  return next_time;
}

void BrowserClient::on_hello(PeerId socket, const StreamHello& hello) {
  if (site_name_.empty()) site_name_ = hello.site_name;
  site_urls_ = hello.site_urls;
  dialer_.record_hello(receive_time_, socket, hello);
}

void BrowserClient::on_move_request(PeerId socket, const StreamHello& hello) {
  dialer_.record_move_request(receive_time_, socket, hello);
}

void BrowserClient::on_parent_state(PeerId socket, bool has_parent) {
  dialer_.record_parent_state(receive_time_, socket, has_parent);
}

// A page that stalls makes its frames late by itself, and a move would only add to its work.
void BrowserClient::on_starvation(PeerId socket, Duration starvation) {
  dialer_.record_starvation(socket, stall_estimator_.has_long_stalls() ? 0us : starvation);
}

void BrowserClient::on_end(PeerId socket, const StreamHello& hello, SessionEndReason reason, Duration retry_delay) {
  if (reason == SessionEndReason::kReplaced) dialer_.stop_dialing();
  dialer_.record_refusal(socket, hello, reason, retry_delay);
}

void BrowserClient::close_socket(TimePoint now, PeerId socket) {
  viewer_.close_socket(now, socket);
  host_.close_socket(socket);
}

}  // namespace viewcast
