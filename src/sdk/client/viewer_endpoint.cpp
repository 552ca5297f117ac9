#include "sdk/client/viewer_endpoint.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "core/base/error.h"
#include "core/link/frame.h"

namespace viewcast {
namespace {

std::unique_ptr<Ranker> create_named_ranker(const char* name) {
  auto ranker = create_ranker(name == nullptr ? "" : name);
  if (!ranker) throw InputError(fmt::format("ranker = \"{}\" is unknown", name));
  return ranker;
}

ViewerConfig make_viewer_config(const viewcast_viewer_options& options, const Identity& identity) {
  if (options.deadline_us < 0) throw InputError(fmt::format("deadline_us = {} is negative", options.deadline_us));
  // C allows any value in an enum, and C++ does not.
  const auto sync_scope = std::bit_cast<int>(options.sync_scope);
  if (sync_scope < VIEWCAST_SYNC_SCOPE_DEFAULT || sync_scope > VIEWCAST_SYNC_SCOPE_INDEPENDENT) {
    throw InputError(fmt::format("sync_scope = {} is unknown", sync_scope));
  }
  constexpr std::array<std::optional<SyncScope>, 4> kSyncScopes = {std::nullopt, SyncScope::kSite, SyncScope::kSpace,
                                                                   SyncScope::kIndependent};
  return {.site = identity.get_site_id(),
          .sync_scope = kSyncScopes.at(sync_scope),
          .deadline = std::min<Duration>(Duration(options.deadline_us), 1h),
          .accepts_partial_frames = options.accepts_partial_frames,
          .site_name = identity.site_name};
}

}  // namespace

ViewerEndpoint::ViewerEndpoint(const ClientHost& host, const viewcast_viewer_options& options,
                               PollTimeHandler on_poll_time)
    : ClientEndpoint(host, Role::kViewer),
      core_(make_viewer_config(options, get_identity()), create_named_ranker(options.ranker), *this),
      on_poll_time_(std::move(on_poll_time)) {}

void ViewerEndpoint::update_poll_time(TimePoint now) {
  if (on_poll_time_) on_poll_time_(core_.get_next_poll_time(now));
}

void ViewerEndpoint::on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) {
  core_.add_gateway(now, gateway, gateway_index);
}

void ViewerEndpoint::on_gateway_disconnected(TimePoint now, PeerId gateway) {
  core_.remove_gateway(now, gateway);
}

void ViewerEndpoint::on_gateway_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan message) {
  core_.receive_message(now, gateway, topic, message);
}

TimePoint ViewerEndpoint::advance_client(TimePoint now) {
  host_time_ = now;
  core_.set_handshake_deferred(is_handshake_deferred());
  const TimePoint next_time = core_.advance(now);
  get_transport().set_deadline(core_.get_deadline());
  update_poll_time(now);
  return next_time;
}

bool ViewerEndpoint::accept_frame(TimePoint /*now*/, PeerId peer, const FrameInfo& /*info*/) {
  return is_gateway(peer);
}

void ViewerEndpoint::on_frame_started(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& frame) {
  core_.record_frame_start(frame->get_info());
}

void ViewerEndpoint::on_frame_completed(TimePoint now, PeerId /*peer*/, const FramePointer& frame) {
  core_.receive_frame(now, frame->get_info(), frame->get_bytes(), frame);
}

void ViewerEndpoint::send_state(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan value) {
  get_transport().set_state(host_time_, gateway, topic, value, topic == Topic::kViewRequest);
}

void ViewerEndpoint::send_event(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan event) {
  get_transport().send_event(host_time_, gateway, topic, event);
}

TimePoint ViewerEndpoint::get_last_receive_time(PeerId gateway) const {
  return get_transport().get_last_receive_time(gateway);
}

}  // namespace viewcast
