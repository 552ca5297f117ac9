// Routes the events of the Transport and the Forest to the gateway's parts, and advances the parts in order.
#include "core/gateway/gateway.h"

#include <algorithm>

#include "core/gateway/gateway_parts.h"
#include "core/gateway/lifecycle.h"

namespace viewcast {
namespace {

constexpr Duration kThrottledControlInterval = 90ms;
// Both are below kLivenessDelay.
constexpr Duration kThrottledTurnInterval = 10ms;
constexpr Duration kThrottledStandbyTurnInterval = 15ms;

TransportConfig make_transport_config(const GatewayConfig& config, uint64_t seed) {
  return {.uplink_capacity = config.uplink_capacity,
          .downlink_capacity = config.downlink_capacity,
          .uplink_limit = config.uplink_limit,
          .deadline = config.deadline,
          .seed = seed,
          .receive_buffer_size = config.receive_buffer_size};
}

}  // namespace

class Gateway::Implementation final : TransportListener, ForestListener, NeighborListener {
 public:
  Implementation(GatewayConfig config, SecurityProvider& security, DatagramSink& sink, uint64_t seed)
      : config_(std::move(config)),
        sink_(sink),
        random_(seed),
        transport_(make_transport_config(config_, random_.draw_bits()), security, sink, *this),
        context_{.config = config_,
                 .site = make_site_id(config_.layout.site_name),
                 .frame_period = from_seconds(1.0 / config_.frames_per_second),
                 .transport = transport_},
        parts_(context_, security, *this, random_, /*process_id=*/seed),
        lifecycle_(context_, parts_, *this, random_) {}

 private:
  friend class Gateway;

  TimePoint advance(TimePoint now) {
    context_.shedder.record_turn(now, get_min_turn_interval());
    context_.failure_detector.record_turn(now, sink_.get_receive_delay());
    lifecycle_.advance(now);
    if (lifecycle_.is_stopped()) return kNever;
    if (const auto notices = parts_.failover.poll_liveness_notices(now)) sink_.set_liveness_notices(*notices);
    if (std::exchange(has_new_last_hop_, false)) add_in_process_viewers(now);
    const bool is_control_due = !context_.throttle.is_on() || control_timer_.poll_expiry(now);
    if (is_control_due) update_clocks(now);
    follow_access(now);
    if (is_control_due) update_demand(now);
    const TimePoint forest_time = is_control_due && context_.is_serving() ? context_.forest->advance(now) : kNever;
    const TimePoint viewer_time = parts_.viewers.update_viewers(now);
    const TimePoint edge_time = parts_.edges.update_edges(now);
    update_browsers(now);
    if (is_control_due) advance_services(now);
    parts_.failover.report_uplink_usage(now);
    const TimePoint data_time = parts_.data_tracks.advance(now, parts_.failover.get_predecessor_time());
    const TimePoint transport_time = transport_.advance(now);
    // The election's poll also paces the parts whose timers are coarser.
    return std::max(now + 1us, std::min({forest_time, viewer_time, edge_time, data_time, transport_time,
                                         parts_.failover.get_next_time()}));
  }

  [[nodiscard]] Duration get_min_turn_interval() const {
    if (!context_.throttle.is_on()) return {};
    return context_.is_serving() ? kThrottledTurnInterval : kThrottledStandbyTurnInterval;
  }

  void update_clocks(TimePoint now) {
    parts_.time.advance(now);
    if (!context_.is_serving() || !margin_timer_.poll_expiry(now)) return;
    context_.forest->set_clock_margins(parts_.time.get_deadline_margin(), parts_.time.get_deadline_margins());
    context_.forest->set_delay_errors(parts_.time.compute_delay_errors());
  }

  // The inputs of the Forest.
  void update_demand(TimePoint now) {
    parts_.neighbors.advance(now);
    follow_cpu_shortages();
    parts_.cameras.advance(now);
    parts_.browsers.update_demand();
    parts_.viewers.update_demand(now);
    parts_.edges.update_demand(now);
  }

  void advance_services(TimePoint now) {
    parts_.keyframes.advance(now);
    parts_.advisor.advance(now);
    parts_.failover.replicate_state(now);
    parts_.monitor.advance(now);
    parts_.grid.follow_rigs(now, parts_.cameras);
    parts_.grid.advance(now);
    parts_.membership.advance(now);
    parts_.dial_planner.advance(now);
    if (parts_.status_exchange.advance(now)) parts_.status_exchange.send_status(now, get_status(now));
  }

  [[nodiscard]] GatewayStatus get_status(TimePoint now) const {
    GatewayStatus status = collect_status(now, context_, parts_);
    status.uptime = lifecycle_.get_uptime(now);
    status.takeover_count = lifecycle_.get_takeover_count();
    status.is_active &= !parts_.start_barrier.has_successor();
    return status;
  }

  void follow_access(TimePoint now) {
    const bool has_air_changed = parts_.air_switch.take_change();
    const bool has_access_changed = parts_.access.poll_changes(now);
    if (has_access_changed) parts_.viewer_forwarder.remove_forbidden_subscriptions(now);
    if (has_access_changed || has_air_changed) parts_.viewers.mark_viewers_changed();
    if (has_air_changed) parts_.membership.update_own_record();
    if (has_air_changed) parts_.browsers.mark_access_changed();
  }

  // Which sites lack CPU time decides the causes in the statuses.
  void follow_cpu_shortages() {
    if (context_.is_cpu_full()) {
      context_.cpu_full_sites.insert(context_.site);
    } else {
      context_.cpu_full_sites.erase(context_.site);
    }
    if (reported_cpu_full_sites_ == context_.cpu_full_sites) return;
    reported_cpu_full_sites_ = context_.cpu_full_sites;
    for (const TreeNodeStatus& node :
         context_.forest ? context_.forest->get_tree_nodes() : std::vector<TreeNodeStatus>())
      mark_stream_changed(node.track.get_stream());
  }

  void mark_stream_changed(StreamId stream) {
    parts_.viewers.mark_stream_changed(stream);
    parts_.edges.mark_statuses_changed();
    parts_.browsers.mark_stream_changed(stream);
  }

  void attach_last_hop(LastHopSink& sink) {
    parts_.browsers.attach_sink(sink, std::bind_front(&Implementation::on_message, this));
    has_new_last_hop_ = true;
    for (const PeerId peer : {BrowserService::kInsidePeer, BrowserService::kOutsidePeer}) {
      context_.peers[peer] = {.site = context_.site,
                              .identity = {.role = Role::kViewer, .site_name = config_.layout.site_name},
                              .is_in_process = true};
      parts_.access.add_in_process_viewer(peer, peer == BrowserService::kInsidePeer);
    }
  }

  // The grid must have started.
  void add_in_process_viewers(TimePoint now) {
    parts_.time.add_peer(now, BrowserService::kInsidePeer);
    lifecycle_.send_role(now, BrowserService::kInsidePeer);
    parts_.grid.add_recipient(now, BrowserService::kInsidePeer);
  }

  // The studio's browsers count as one viewer that this gateway reaches.
  void update_browsers(TimePoint now) {
    parts_.browsers.update_last_hop(now, parts_.failover.get_client_heartbeat_interval());
    const bool has_browser = parts_.browsers.has_studio_browser();
    if (std::exchange(counts_browser_, has_browser) == has_browser) return;
    has_browser ? parts_.failover.add_peer(now, BrowserService::kInsidePeer)
                : parts_.failover.remove_peer(BrowserService::kInsidePeer);
  }

  bool accept_viewer_hello(TimePoint /*now*/, const ViewerHello& hello) override {
    return parts_.viewers.accept_hello(hello);
  }

  void on_peer_connected(TimePoint now, PeerId peer, const Identity& identity) override {
    ++work_.handshake_count;
    const std::optional<Peer> entry = authorize_peer(identity, context_.site, config_.gateway_index);
    if (!entry) {
      ++context_.rejections.unauthorized_peer_count;
      transport_.disconnect_peer(now, peer);
      return;
    }
    context_.peers[peer] = *entry;
    parts_.revocations.add_peer(now, peer);
    parts_.air_switch.add_peer(now, peer);
    if (!entry->is_client()) parts_.start_barrier.add_gateway(now, peer);
    parts_.time.add_peer(now, peer);
    lifecycle_.send_role(now, peer);
    if (entry->kind != PeerKind::kRemoteGateway) parts_.grid.add_recipient(now, peer);
    parts_.failover.add_peer(now, peer);
    switch (entry->kind) {
      case PeerKind::kSibling:
        return parts_.membership.add_partner(now, peer);
      case PeerKind::kRemoteGateway:
        return parts_.neighbors.add_session(now, peer);
      case PeerKind::kCamera:
        return parts_.cameras.add_camera(now, peer);
      case PeerKind::kViewer:
        parts_.access.add_viewer(now, peer);
        return entry->is_edge() ? parts_.edges.add_edge(peer) : parts_.viewers.add_viewer(peer);
      case PeerKind::kTrack:
        return;
    }
  }

  void on_peer_disconnected(TimePoint now, PeerId peer) override {
    const auto entry = context_.peers.find(peer);
    if (entry == context_.peers.end()) return;
    const PeerKind kind = entry->second.kind;
    parts_.failover.remove_peer(peer);
    if (kind == PeerKind::kRemoteGateway) parts_.neighbors.remove_session(now, peer);
    if (kind == PeerKind::kCamera) parts_.cameras.remove_camera(now, peer);
    if (kind == PeerKind::kViewer) parts_.viewers.remove_viewer(now, peer);
    parts_.air_switch.remove_peer(peer);
    parts_.start_barrier.remove_peer(peer);
    parts_.access.remove_peer(peer);
    parts_.time.remove_peer(peer);
    parts_.grid.remove_peer(peer);
    parts_.membership.remove_peer(peer);
    parts_.revocations.remove_peer(peer);
    parts_.status_exchange.remove_peer(peer);
    parts_.data_tracks.remove_peer(peer);
    parts_.edges.remove_peer(peer);
    context_.peers.erase(entry);
  }

  void on_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) override {
    ++work_.message_count;
    if (!context_.authorize_message(peer, topic)) return;
    if (parts_.edges.receive_message(now, peer, topic, message)) return;
    if (is_data_topic(topic)) return parts_.data_tracks.receive_message(now, peer, topic, message);
    if (topic == Topic::kLayoutRequest) parts_.data_tracks.receive_message(now, peer, topic, message);
    switch (topic) {
      case Topic::kViewRequest:
      case Topic::kViewerReport:
        return parts_.viewers.receive_message(now, peer, topic, message);
      case Topic::kCameraState:
        return parts_.cameras.receive_state(peer, message);
      case Topic::kSiblingState:
      case Topic::kForestReplica:
      case Topic::kPathReplica:
      case Topic::kUplinkUsage:
        return parts_.failover.receive_message(now, peer, topic, message);
      case Topic::kAirReport:
        return parts_.air_switch.receive_report(now, peer, message);
      case Topic::kStartReport:
        return parts_.start_barrier.receive_report(now, peer, message);
      case Topic::kSiteRecord:
      case Topic::kDirectoryDigest:
      case Topic::kDirectoryRequest:
      case Topic::kDirectoryResponse:
      case Topic::kLayoutRequest:
        return parts_.membership.receive_message(now, peer, topic, message);
      case Topic::kStatusRequest:
      case Topic::kStatusReport:
        return parts_.status_exchange.receive_message(now, peer, topic, message);
      case Topic::kKeyframeRequest:
        return parts_.keyframes.receive_request(now, peer, message);
      case Topic::kConnectedClocks:
        return parts_.time.receive_connected_clocks(now, peer, message);
      case Topic::kTimeReference:
        return parts_.time.receive_report(now, peer, message);
      case Topic::kGridPhase:
        return parts_.grid.receive_phase(now, peer, message);
      case Topic::kDivergentRevocationLists:
      case Topic::kRevocationList:
      case Topic::kRevocationDigest:
        return parts_.revocations.receive_message(now, peer, topic, message);
      default:
        return parts_.neighbors.receive_message(now, peer, topic, message);
    }
  }

  bool accept_frame(TimePoint now, PeerId peer, const FrameInfo& info) override {
    return context_.authorize_frame(now, peer, info) &&
           (context_.peers.at(peer).kind != PeerKind::kCamera || parts_.cameras.accept_frame(peer, info));
  }

  void on_frame_started(TimePoint now, PeerId /*peer*/, const FramePointer& frame) override {
    parts_.access.import_frame(*frame);
    parts_.children.forward_frame(now, frame);
    parts_.viewer_forwarder.forward_frame(now, frame);
    parts_.edges.forward_frame(now, frame);
    parts_.monitor.record_started_frame(frame->get_info());
    parts_.keyframes.record_frame(frame->get_info());
  }

  void on_route_added(TimePoint now, const FramePointer& frame) override { parts_.children.forward_frame(now, frame); }

  void on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) override {
    const FrameInfo& info = frame->get_info();
    if (frame_observer_) frame_observer_(now, info);
    parts_.browsers.forward_frame(frame);
    const bool is_decodable = parts_.monitor.record_completed_frame(now, info);
    if (info.track.site == context_.site) {
      parts_.cameras.record_frame(now, info, parts_.grid.get_tick_offset(info.capture_time));
    }
    if (!context_.is_serving()) return;
    const SiteId sender = context_.peers.at(peer).site;
    FrameInfo judged_info = info;
    if (sender != info.track.site) judged_info.clock_error += parts_.time.compute_detour_error(*frame);
    context_.forest->record_frame(now, sender, judged_info);
    if (!is_decodable) parts_.keyframes.request_for_subscribers(now, info);
  }

  void send_state(TimePoint now, SiteId neighbor, Topic topic, ByteSpan value, bool is_urgent) override {
    ++work_.tree_update_count;
    parts_.neighbors.send_forest_state(now, neighbor, topic, value, is_urgent);
    if (is_urgent) parts_.failover.mark_forest_changed();
  }

  void on_child_added(TimePoint now, TrackId track, const ChildEdge& edge, Duration max_cached_age) override {
    ++work_.tree_update_count;
    parts_.children.start_edge(now, track, edge, max_cached_age);
    parts_.failover.mark_forest_changed();
  }

  void on_child_removed(TimePoint /*now*/, TrackId track, SiteId child) override {
    parts_.children.stop_edge(track, child);
    parts_.failover.mark_forest_changed();
  }

  void on_track_state_changed(TimePoint /*now*/, TrackId track, StreamState /*state*/) override {
    mark_stream_changed(track.get_stream());
    parts_.failover.mark_forest_changed();
  }

  void request_keyframe(TimePoint now, TrackId track, SiteId site, float value) override {
    parts_.keyframes.add_waiting_site(now, track, site, value);
  }

  void request_neighbor(TimePoint now, SiteId site) override { parts_.dial_planner.request_site(now, site); }

  void on_link_up(TimePoint now, SiteId site, PeerId peer, TimePoint resend_time) override {
    parts_.grid.add_recipient(now, peer);
    parts_.membership.add_partner(now, peer);
    parts_.children.resend_frames(now, site, resend_time);
  }

  void on_link_down(PeerId peer, bool has_stale_frames) override {
    parts_.grid.remove_recipient(peer);
    parts_.membership.remove_partner(peer);
    if (has_stale_frames) parts_.children.cancel_frames(peer);
  }

  GatewayConfig config_;
  DatagramSink& sink_;
  Random random_;
  Transport transport_;
  GatewayContext context_;
  GatewayParts parts_;
  Lifecycle lifecycle_;
  GatewayWork work_;
  std::set<SiteId> reported_cpu_full_sites_;
  bool has_new_last_hop_ = false;
  bool counts_browser_ = false;
  IntervalTimer control_timer_{kThrottledControlInterval};
  IntervalTimer margin_timer_{context_.frame_period};
  std::function<void(TimePoint, const FrameInfo&)> frame_observer_;
};

Gateway::Gateway(const GatewayConfig& config, SecurityProvider& security, DatagramSink& sink, uint64_t seed)
    : implementation_(std::make_unique<Implementation>(config, security, sink, seed)) {}

Gateway::~Gateway() = default;

void Gateway::receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) {
  if (!implementation_->lifecycle_.is_running()) return;
  implementation_->transport_.receive_datagram(now, source, datagram);
}

TimePoint Gateway::advance(TimePoint now) {
  return implementation_->advance(now);
}

std::optional<Duration> Gateway::get_max_turn_interval() const {
  return implementation_->transport_.get_max_turn_interval();
}

Duration Gateway::get_min_turn_interval() const {
  return implementation_->get_min_turn_interval();
}

void Gateway::update_config(TimePoint now, const GatewayConfig& config) {
  Implementation& self = *implementation_;
  self.config_ = config;
  self.transport_.set_deadline(config.deadline);
  if (self.context_.forest) self.context_.forest->set_deadline(config.deadline);
  self.parts_.cameras.update_layout();
  self.parts_.grid.mark_timing_changed();
  self.parts_.membership.update_own_record();
  self.parts_.viewers.mark_viewers_changed();
  self.parts_.browsers.send_location_rules();
  self.parts_.failover.apply_config(now);
  self.parts_.dial_planner.mark_addresses_changed();
}

void Gateway::set_time_source_state(TimeSourceState state) {
  implementation_->parts_.time.set_source_state(state);
}

void Gateway::set_reference_store(TimePoint now, ByteSpan stored_snapshot,
                                  std::function<void(ByteSpan)> store_snapshot) {
  implementation_->parts_.time.set_store(now, stored_snapshot, std::move(store_snapshot));
}

void Gateway::record_reference_reading(const ReferenceReading& reading) {
  implementation_->parts_.time.record_reading(reading);
}

void Gateway::record_cpu_load(const CpuLoad& load) {
  GatewayParts& parts = implementation_->parts_;
  GatewayContext& context = implementation_->context_;
  context.failure_detector.record_load(load.busy_share);
  context.throttle.record_load(load, parts.neighbors.get_connected_sites().size());
  context.transport.set_delta_coding(!context.throttle.is_on());
  parts.viewers.record_cpu_load(load);
  parts.failover.set_overloaded(parts.viewers.is_overloaded());
}

void Gateway::set_cpu_quota_period(Duration period) {
  implementation_->parts_.failover.set_cpu_quota_period(period);
}

void Gateway::request_stop(TimePoint now) {
  implementation_->parts_.failover.request_stop(now);
}

bool Gateway::is_stopped() const {
  return implementation_->lifecycle_.is_stopped();
}

bool Gateway::is_active() const {
  return implementation_->context_.is_serving();
}

bool Gateway::has_successor() const {
  return implementation_->parts_.start_barrier.has_successor();
}

std::vector<TreeNodeStatus> Gateway::get_tree_nodes() const {
  return is_active() ? implementation_->context_.forest->get_tree_nodes() : std::vector<TreeNodeStatus>{};
}

GatewayStatus Gateway::get_status(TimePoint now) const {
  return implementation_->get_status(now);
}

TransportStatistics Gateway::get_transport_statistics() const {
  return implementation_->transport_.get_statistics();
}

const GatewayWork& Gateway::get_work() const {
  return implementation_->work_;
}

uint64_t Gateway::get_examined_view_count() const {
  return implementation_->parts_.viewers.get_examined_view_count();
}

void Gateway::set_frame_observer(std::function<void(TimePoint now, const FrameInfo& info)> observer) {
  implementation_->frame_observer_ = std::move(observer);
}

StatusExchange& Gateway::get_status_exchange() {
  return implementation_->parts_.status_exchange;
}

void Gateway::attach_last_hop(LastHopSink& sink) {
  implementation_->attach_last_hop(sink);
}

BrowserService& Gateway::get_browser_service() {
  return implementation_->parts_.browsers;
}

AirSwitch& Gateway::get_air_switch() {
  return implementation_->parts_.air_switch;
}

void Gateway::mark_previous_processes_stopped(uint16_t gateway_index) {
  implementation_->parts_.start_barrier.mark_previous_processes_stopped(gateway_index);
}

DataTrackService& Gateway::get_data_tracks() {
  return implementation_->parts_.data_tracks;
}

Membership& Gateway::get_membership() {
  return implementation_->parts_.membership;
}

std::vector<PeerCredential> Gateway::list_camera_credentials() const {
  std::vector<PeerCredential> credentials;
  for (const auto& [peer, entry] : implementation_->context_.peers) {
    if (entry.kind != PeerKind::kCamera) continue;
    credentials.push_back(implementation_->transport_.get_session_table().get_credential(peer));
  }
  return credentials;
}

void Gateway::set_expected_cameras(std::vector<uint16_t> camera_indexes) {
  implementation_->context_.expected_camera_indexes = std::move(camera_indexes);
}

void Gateway::set_wall_time(std::chrono::sys_seconds time) {
  implementation_->parts_.access.set_wall_time(time);
}

bool Gateway::update_revocation_list(TimePoint now, ByteSpan signed_list) {
  return implementation_->parts_.revocations.update_list(now, signed_list);
}

}  // namespace viewcast
