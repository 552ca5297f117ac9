#include "core/edge/native_viewers.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/wire/client_messages.h"
#include "core/wire/codec.h"
#include "core/wire/edge_messages.h"
#include "core/wire/view_request.h"

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 100ms;
// A silent viewer gets no frames and has no demand. It may have moved while it could not reach this edge.
constexpr Duration kPauseTimeout = 3s;
// A viewer that was ended for lack of room may cost more than the mean viewer, for whom there is room again.
constexpr Duration kReadmissionDelay = 30s;

RefusalDetail describe_full_server(SessionEndReason reason, SiteId site) {
  if (reason == SessionEndReason::kEgressFull) return RefusalDetail::make_uplink_full(site, BitRate());
  return reason == SessionEndReason::kCpuFull ? RefusalDetail::make_cpu_full(site) : RefusalDetail();
}

}  // namespace

NativeViewers::NativeViewers(Transport& transport, const Identity& identity,
                             std::shared_ptr<AdmissionController> admission, uint64_t seed)
    : transport_(transport),
      site_name_(identity.site_name),
      last_hop_({.site_name = identity.site_name,
                 .server_index = identity.index,
                 .is_edge = true,
                 .seed = seed,
                 .admission = std::move(admission),
                 .session_kind = SessionKind::kDatagram}) {}

void NativeViewers::add_viewer(TimePoint now, PeerId peer, const Identity& identity) {
  Viewer& viewer = viewers_[peer] = {.identity = identity};
  send_role(now, peer, viewer);
  update_viewer(now, peer, viewer);
}

void NativeViewers::remove_viewer(TimePoint now, PeerId peer) {
  const auto viewer = viewers_.extract(peer);
  if (viewer && viewer.mapped().service != Viewer::Service::kStandby) last_hop_.close_session(now, peer);
}

bool NativeViewers::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) {
  Viewer& viewer = viewers_.at(peer);
  if (message.size() > kMaxRequestSize) return false;
  switch (topic) {
    case Topic::kEdgeSelection: {
      const auto selection = decode_message<EdgeSelection>(message);
      if (!selection) return false;
      viewer.term = selection->term;
      update_viewer(now, peer, viewer);
      send_role(now, peer, viewer);
      return true;
    }
    case Topic::kViewRequest:
    case Topic::kLayoutRequest:
    case Topic::kDataRequest:
      viewer.requests[topic].assign(message.begin(), message.end());
      break;
    case Topic::kViewerReport:
    case Topic::kKeyframeRequest:
    case Topic::kDataRepairRequest:
      break;
    default:
      return topic == Topic::kRevocationDigest;
  }
  if (viewer.service != Viewer::Service::kStandby) {
    last_hop_.receive_control(now, peer, topic, message);
  } else if (topic == Topic::kViewRequest) {
    return send_view_status(now, peer, viewer);
  }
  return true;
}

bool NativeViewers::send_view_status(TimePoint now, PeerId peer, const Viewer& viewer) {
  const auto entry = viewer.requests.find(Topic::kViewRequest);
  const auto request = entry == viewer.requests.end() ? std::nullopt : decode_message<ViewRequest>(entry->second);
  if (!request) return false;
  ViewStatus status{.view_id = request->view_id};
  if (viewer.refusal && is_valid_request(*request)) {
    const RefusalDetail detail = describe_full_server(*viewer.refusal, make_site_id(site_name_));
    status.site_names = {site_name_};
    for (const StreamId stream : request->ranking)
      status.streams.push_back({.stream = stream, .state = StreamState::kNoBandwidth, .detail = detail});
  }
  transport_.set_state(now, peer, Topic::kViewStatus, encode_message(status));
  return true;
}

void NativeViewers::update_viewer(TimePoint now, PeerId peer, Viewer& viewer) {
  using Service = Viewer::Service;
  Service service = viewer.identity.limits.is_expired(wall_time_) ? Service::kExpired : Service::kServed;
  if (viewer.term == 0 || now > transport_.get_last_receive_time(peer) + kPauseTimeout) service = Service::kStandby;
  const auto previous_state = std::pair(viewer.service, viewer.is_active());
  const std::optional<SessionEndReason> previous_refusal = viewer.refusal;
  if (viewer.service != Service::kStandby && (service != viewer.service || last_hop_.is_ended(peer))) {
    // The LastHop has counted the refusal of a session that it ended for lack of room.
    if (last_hop_.is_ended(peer) && last_hop_.get_end_reason(peer) != SessionEndReason::kProtocolError) {
      viewer.refusal = last_hop_.get_end_reason(peer);
      viewer.readmission_time = now + kReadmissionDelay;
    }
    last_hop_.close_session(now, peer);
    viewer.service = Service::kStandby;
  }
  if (service == Service::kStandby) viewer.refusal.reset();
  if (viewer.service != service) open_session(now, peer, viewer, service);
  if (previous_state != std::pair(viewer.service, viewer.is_active())) send_role(now, peer, viewer);
  if (viewer.service == Service::kStandby && viewer.refusal != previous_refusal) send_view_status(now, peer, viewer);
  const bool is_served = viewer.service != Service::kStandby;
  if (is_served) {
    const PathStatus path = transport_.get_path_status(peer);
    last_hop_.set_path_capacity(now, peer, path.capacity / path.wire_overhead);
  }
  const bool is_heard = now <= transport_.get_last_receive_time(peer) + (is_served ? kOfferTimeout : kPauseTimeout);
  const bool is_available =
      is_available_ && is_heard && (is_served || (now >= viewer.readmission_time && !last_hop_.find_refusal()));
  if (std::exchange(viewer.sent_availability, is_available) != is_available)
    transport_.set_state(now, peer, Topic::kEdgeOffer, encode_message(EdgeOffer{.is_available = is_available}));
}

void NativeViewers::open_session(TimePoint now, PeerId peer, Viewer& viewer, Viewer::Service service) {
  // Each poll repeats the attempt, and the statistics count one refusal.
  if (viewer.refusal && now >= viewer.readmission_time) viewer.refusal = last_hop_.find_refusal();
  if (viewer.refusal) return;
  const std::vector<std::string>& site_names = viewer.identity.limits.site_names;
  std::vector<SiteId> permitted_sites(site_names.size());
  std::ranges::transform(site_names, permitted_sites.begin(), make_site_id);
  // An expired viewer is told that it may have no stream.
  if (service == Viewer::Service::kExpired) permitted_sites = {SiteId::kNone};
  viewer.refusal = last_hop_.open_session(now, peer,
                                          {.kind = SessionKind::kDatagram,
                                           .permitted_sites = std::move(permitted_sites),
                                           .viewer_name = viewer.identity.viewer_name,
                                           .address = transport_.get_path_status(peer).address});
  if (viewer.refusal) return;
  viewer.service = service;
  for (const auto& [topic, request] : viewer.requests) last_hop_.receive_control(now, peer, topic, request);
}

void NativeViewers::send_role(TimePoint now, PeerId peer, const Viewer& viewer) {
  const ClientGatewayRole claim{.role = {.is_active = viewer.is_active(), .term = viewer.term}};
  transport_.set_state(now, peer, Topic::kGatewayRole, encode_message(claim));
  transport_.set_heartbeat_interval(peer, viewer.is_active() ? kEdgeHeartbeatInterval : kStandbyEdgeHeartbeatInterval);
  transport_.set_probing(peer, viewer.service != Viewer::Service::kStandby);
}

void NativeViewers::add_frame(const SharedFramePointer& shared, FramePointer frame, SendOptions options) {
  frames_[shared.get()] = {.frame = std::move(frame), .options = std::move(options)};
  frame_order_.push_back(shared);
}

TimePoint NativeViewers::advance(TimePoint now, bool is_available, Duration deadline) {
  if (std::exchange(is_available_, is_available) != is_available || now >= poll_time_) {
    poll_time_ = now + kPollInterval;
    for (auto& [peer, viewer] : viewers_) update_viewer(now, peer, viewer);
  }
  while (!frame_order_.empty() && frames_.at(frame_order_.front().get()).frame->get_start_time() + deadline < now) {
    frames_.erase(frame_order_.front().get());
    frame_order_.pop_front();
  }
  last_hop_.advance(now);
  output_time_ = now;
  for (const PeerId peer : last_hop_.take_ready_sessions()) {
    output_peer_ = peer;
    last_hop_.take_output(now, peer, *this);
  }
  return std::min(last_hop_.get_next_time(), poll_time_);
}

bool NativeViewers::has_served_viewer() const {
  return std::ranges::any_of(std::views::values(viewers_),
                             [](const Viewer& viewer) { return viewer.service != Viewer::Service::kStandby; });
}

void NativeViewers::send_state(Topic topic, ByteSpan value) {
  // The LastHop's role is the same for all viewers, and each viewer has a term of its own.
  if (topic == Topic::kGatewayRole) return;
  transport_.set_state(output_time_, output_peer_, topic, value,
                       /*is_urgent=*/topic == Topic::kViewStatus || topic == Topic::kTimeReference);
}

void NativeViewers::send_event(Topic topic, ByteSpan event) {
  transport_.send_event(output_time_, output_peer_, topic, event);
}

void NativeViewers::send_packet(const SharedPacket& packet) {
  send_event(Topic::kDataPacket, encode_message(packet.packet));
}

void NativeViewers::send_frame(const SharedFramePointer& frame, float weight, TimePoint deadline) {
  const auto entry = frames_.find(frame.get());
  if (entry == frames_.end()) return;
  SendOptions options = entry->second.options;
  options.priority = weight;
  options.arrival_deadline = options.arrival_target = deadline;
  transport_.send_frame(output_time_, output_peer_, entry->second.frame, options);
}

void NativeViewers::cancel_track(TrackId track) {
  transport_.cancel_track(output_peer_, track);
}

}  // namespace viewcast
