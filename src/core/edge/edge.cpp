// Routes the events of the Transport to the edge's parts, and advances the parts in order.
#include "core/edge/edge.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/error.h"
#include "core/edge/data_relay.h"
#include "core/edge/late_frame_detector.h"
#include "core/edge/native_viewers.h"
#include "core/edge/upstream_demand.h"
#include "core/edge/upstream_mirror.h"
#include "core/last_hop/admission_controller.h"
#include "core/wire/client_messages.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr size_t kMaxChildCount = 8;
constexpr Duration kSelectionInterval = 10ms;
// All edges below a failed origin notice it at about the same time. One that has had no packet from its parent for this
// long, which exceeds a gateway's heartbeat interval, takes no new child, so they do not try each other in turn.
constexpr Duration kMaxOfferingSilence = 250ms;
// Native viewers are asked to move only after this time without a parent, since most changes of parent take less.
constexpr Duration kMaxParentlessTime = 500ms;
constexpr Duration kKeyframeRequestInterval = 200ms;
constexpr Duration kLoadInterval = 1s;
// A frame from further in the future would outlive the deadline in the caches.
constexpr Duration kMaxCaptureLead = 500ms;
// The share of the uplink for viewers' frame bytes. The rest is for headers, pages and retransmissions.
constexpr double kFrameShareOfUplink = 0.9;
// Several heartbeats between edges.
constexpr Duration kMaxLiveEdgeSilence = 500ms;

TransportConfig make_transport_config(const EdgeConfig& config, uint64_t seed) {
  return {.uplink_capacity = config.uplink_capacity,
          .downlink_capacity = config.downlink_capacity,
          .deadline = config.deadline,
          .seed = seed,
          .receive_buffer_size = config.receive_buffer_size};
}

}  // namespace

class Edge::Implementation final : TransportListener, FeedSource {
 public:
  Implementation(EdgeConfig config, SecurityProvider& security, DatagramSink& sink, uint64_t seed)
      : config_(std::move(config)),
        security_(security),
        identity_(security.get_identity()),
        random_(seed),
        clock_id_(std::max(1U, static_cast<uint32_t>(random_.draw_bits()))),
        transport_(make_transport_config(config_, random_.draw_bits()), security, sink, *this),
        parents_(transport_, get_own_id(), random_.draw_bits()),
        mirror_(transport_, parents_, identity_, config_.deadline, clock_id_,
                [this](TimePoint now, LastHopInput input) { publish_input(now, std::move(input)); }),
        feed_(transport_, identity_, *this),
        data_(transport_, feed_, clock_id_),
        viewers_(transport_, identity_, admission_, random_.draw_bits()) {
    VIEWCAST_ASSERT(identity_.role == Role::kEdge);
    VIEWCAST_ASSERT(config_.deadline > 0us && config_.deadline <= kMaxAudienceDeadline);
  }

 private:
  friend class Edge;

  [[nodiscard]] EdgeId get_own_id() const { return {.site = identity_.get_site_id(), .index = identity_.index}; }
  [[nodiscard]] const ParentPeer* find_parent() const {
    const auto parent = parents_.get_peers().find(parents_.get_active_peer());
    return parent == parents_.get_peers().end() ? nullptr : &parent->second;
  }

  TimePoint advance(TimePoint now);
  void update_upstream(TimePoint now);
  [[nodiscard]] FeedState make_feed_state(TimePoint now) const;
  void send_requests(TimePoint now);
  void send_loads(TimePoint now);
  void receive_report(TimePoint now, const LastHopReport& report);
  void request_keyframe(TimePoint now, const KeyframeRequest& request);
  void publish_input(TimePoint now, LastHopInput input);
  void publish_repairs(TimePoint now, std::vector<UpstreamRepair> repairs);
  void send_child_state(TimePoint now, Topic topic, ByteVector value);
  void send_revocations(TimePoint now, PeerId peer);
  void receive_revocations(TimePoint now, Topic topic, ByteSpan message);
  // These two return false if the peer may not send the message, or if it is malformed.
  bool receive_from_parent(TimePoint now, PeerId peer, Topic topic, ByteSpan message);
  bool receive_from_child(TimePoint now, PeerId peer, Topic topic, ByteSpan message);
  [[nodiscard]] bool is_authorized(const Identity& identity) const;

  void on_peer_connected(TimePoint now, PeerId peer, const Identity& identity) override;
  void on_peer_disconnected(TimePoint now, PeerId peer) override;
  void on_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) override;
  bool accept_frame(TimePoint now, PeerId peer, const FrameInfo& info) override;
  void on_frame_started(TimePoint now, PeerId /*peer*/, const FramePointer& frame) override {
    feed_.forward_frame(now, frame);
  }
  void on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) override;

  [[nodiscard]] StreamStatus get_stream_status(TimePoint /*now*/, PeerId /*child*/, StreamId stream) const override {
    return mirror_.get_status(stream);
  }
  [[nodiscard]] std::vector<std::string> list_site_names(const std::vector<StreamStatus>& /*statuses*/) const override {
    return mirror_.get_site_names();
  }
  [[nodiscard]] bool may_send(PeerId /*child*/, const FrameInfo& info) const override { return !info.is_private; }
  [[nodiscard]] FeedUplink measure_uplink() const override;
  void update_viewer_budget(TimePoint now);

  EdgeConfig config_;
  SecurityProvider& security_;
  Identity identity_;
  Random random_;
  uint32_t clock_id_;
  Transport transport_;
  ParentSelector parents_;
  LateFrameDetector late_frames_{config_.deadline};
  UpstreamMirror mirror_;
  UpstreamDemand demand_;
  EdgeFeed feed_;
  DataRelay data_;
  std::shared_ptr<AdmissionController> admission_ = std::make_shared<AdmissionController>();
  NativeViewers viewers_;

  enum class Phase : uint8_t { kCreated, kRunning, kDraining, kStopped } phase_ = Phase::kCreated;
  std::map<PeerId, Role> peers_;
  std::map<Topic, ByteVector> child_states_;                              // What every fed child is sent.
  std::map<std::pair<TrackId, bool>, TimePoint> keyframe_request_times_;  // By track and is_optional.
  std::vector<LastHopInput> inputs_;
  bool are_requests_stale_ = false;
  TimePoint selection_time_ = kDistantPast;  // Of the next call of update_upstream.
  TimePoint parent_time_ = kDistantPast;     // When the edge last had a parent.
  TimePoint load_time_ = kDistantPast;       // Of the next call of send_loads.
  EdgeLoad host_load_;
  EdgeStatus totals_;
};

TimePoint Edge::Implementation::advance(TimePoint now) {
  if (phase_ == Phase::kStopped) {
    transport_.advance(now);
    return kNever;
  }
  if (phase_ == Phase::kCreated) {
    phase_ = Phase::kRunning;
    parents_.set_parents(now, config_.parents);
    const ClientGatewayRole claim{.role = {.is_active = true, .term = 1}};
    publish_input(now, UpstreamState{.topic = Topic::kGatewayRole, .value = encode_message(claim)});
  }
  if (now >= selection_time_) update_upstream(now);
  const bool is_available = phase_ == Phase::kRunning && now < parent_time_ + kMaxParentlessTime;
  TimePoint viewer_time = viewers_.advance(now, is_available, config_.deadline);
  if (const std::optional<LastHopReport> report = viewers_.take_report()) {
    receive_report(now, *report);
    if (!report->repair_requests.empty()) viewer_time = now;  // The cache may have answered them.
  }
  are_requests_stale_ |= demand_.update_streams(now);
  if (std::exchange(are_requests_stale_, false)) send_requests(now);
  if (now >= load_time_ && find_parent() != nullptr) send_loads(now);
  const TimePoint feed_time = feed_.update_tracks(now);
  const TimePoint transport_time = transport_.advance(now);
  return std::max(now + 1us,
                  std::min({selection_time_, viewer_time, demand_.get_update_time(), feed_time, transport_time}));
}

void Edge::Implementation::update_upstream(TimePoint now) {
  selection_time_ = now + kSelectionInterval;
  are_requests_stale_ |= parents_.select_parent(now, late_frames_.has_late_frames(now));
  if (find_parent() != nullptr) parent_time_ = now;
  update_viewer_budget(now);
  data_.remove_expired_packets(now);
  mirror_.update_states(now, demand_.get_streams());
  if (!feed_.update_children(now, make_feed_state(now))) return;
  demand_.set_child_demand(feed_.sum_demand());
  are_requests_stale_ = true;
  for (const PeerId peer : std::views::keys(parents_.get_peers())) {
    if (!feed_.is_fed(peer)) continue;
    for (const auto& [topic, value] : child_states_) transport_.set_state(now, peer, topic, value);
  }
}

// The uplink serves the children's layer 0, the viewers' layer 0, the children's upper layers and the viewers' upper
// layers, in this order.
FeedUplink Edge::Implementation::measure_uplink() const {
  const BitRate capacity = transport_.get_uplink_capacity();
  if (!config_.do_viewers_use_uplink) return {.capacity = capacity, .idle_rate = capacity, .reserved_rate = capacity};
  const BitRate viewer_rate = admission_->get_base_egress_rate() / kFrameShareOfUplink;
  return {.capacity = capacity,
          .idle_rate = std::min(capacity, config_.uplink_capacity - viewer_rate),
          .reserved_rate = capacity};
}

void Edge::Implementation::update_viewer_budget(TimePoint now) {
  if (!config_.do_viewers_use_uplink) return;
  const auto get_spare_rate = [&](BitRate child_rate) {
    return std::max(config_.uplink_capacity - child_rate, BitRate()) * kFrameShareOfUplink;
  };
  viewers_.set_budget(
      now, {.egress_rate = get_spare_rate(feed_.get_total_rate()),
            .base_egress_rate = get_spare_rate(feed_.get_base_rate()),
            .egress_refusal = RefusalDetail::make_uplink_full(identity_.get_site_id(), config_.uplink_capacity)});
}

FeedState Edge::Implementation::make_feed_state(TimePoint now) const {
  FeedState state{.accepts_new_children = false, .is_serving = true, .max_child_count = kMaxChildCount};
  const ParentPeer* parent = find_parent();
  if (parent == nullptr) return state;
  state.offer = parent->offer;
  state.offer.is_draining |= phase_ == Phase::kDraining;
  state.offer.path.push_back(get_own_id());
  state.accepts_new_children = phase_ == Phase::kRunning &&
                               now < transport_.get_last_receive_time(parents_.get_active_peer()) + kMaxOfferingSilence;
  return state;
}

// The Transport does not send a value again that equals the previous one.
void Edge::Implementation::send_requests(TimePoint now) {
  const ByteVector demand = encode_message(EdgeDemand{.is_selected = true,
                                                      .deadline = config_.deadline,
                                                      .streams = demand_.get_streams(),
                                                      .is_draining = phase_ == Phase::kDraining});
  const ByteVector data_request = encode_message(data_.make_request(demand_.get_viewer_demand()));
  for (const auto& [peer, entry] : parents_.get_peers()) {
    const ParentUse use = parents_.get_use(peer);
    if (use == ParentUse::kRetiring) continue;
    const bool is_selected = use == ParentUse::kSelected;
    transport_.set_state(now, peer, Topic::kEdgeDemand, is_selected ? demand : encode_message(EdgeDemand{}));
    transport_.set_state(now, peer, Topic::kDataRequest, is_selected ? data_request : encode_message(DataRequest{}));
    if (entry.identity.role == Role::kGateway)
      transport_.set_state(now, peer, Topic::kLayoutRequest, std::array{static_cast<uint8_t>(is_selected)});
  }
}

void Edge::Implementation::send_loads(TimePoint now) {
  load_time_ = now + kLoadInterval;
  const LastHopStatistics native = viewers_.get_statistics(now);
  EdgeLoads loads{.edges = feed_.list_loads(/*is_origin=*/false)};
  loads.edges.resize(std::min(loads.edges.size(), EdgeLoads::kMaxEdgeCount - 1));
  loads.edges.insert(loads.edges.begin(),
                     {.name = format_member_name(identity_),
                      .parent_name = format_identity(find_parent()->identity),
                      .viewer_count = host_load_.viewer_count + static_cast<uint32_t>(native.session_count),
                      .limited_count = host_load_.limited_count + static_cast<uint32_t>(native.limited_session_count),
                      .stalled_count = host_load_.stalled_count + static_cast<uint32_t>(native.stalled_session_count),
                      .egress_rate = host_load_.egress_rate + native.outside_rate,
                      .busy_share = std::clamp(host_load_.busy_share, 0.F, 1.F)});
  if (host_load_.is_full.value_or(false)) {
    loads.edges.front().streams.emplace();
    loads.edges.front().is_full = true;
  }
  transport_.set_state(now, parents_.get_active_peer(), Topic::kEdgeLoads, encode_message(loads), /*is_urgent=*/false);
}

void Edge::Implementation::receive_report(TimePoint now, const LastHopReport& report) {
  const AudienceDemand& change = report.demand_change;
  demand_.add_viewer_demand(change);
  are_requests_stale_ |= !change.data_tracks.empty() || !change.data_patterns.empty();
  for (const KeyframeRequest& request : report.keyframe_requests) request_keyframe(now, request);
  for (const DataRepairRequest& request : report.repair_requests)
    publish_repairs(now, data_.receive_repair_request(now, parents_.get_active_peer(), request));
}

// The origin decides whether the audience may cause a key frame.
void Edge::Implementation::request_keyframe(TimePoint now, const KeyframeRequest& request) {
  if (request.track.layer >= mirror_.get_status(request.track.get_stream()).layers.size()) return;
  std::erase_if(keyframe_request_times_,
                [now](const auto& entry) { return now >= entry.second + kKeyframeRequestInterval; });
  if (!keyframe_request_times_.try_emplace({request.track, request.is_optional}, now).second) return;
  transport_.send_event(now, parents_.get_active_peer(), Topic::kKeyframeRequest,
                        encode_message(KeyframeRequest{.track = request.track, .is_optional = request.is_optional}),
                        /*is_redundant=*/false);
}

void Edge::Implementation::publish_input(TimePoint now, LastHopInput input) {
  if (const auto* state = std::get_if<UpstreamState>(&input)) {
    send_child_state(now, state->topic, state->value);
    if (state->topic == Topic::kDataCatalog) are_requests_stale_ |= data_.update_catalog(state->value);
  }
  if (const auto* clock = std::get_if<UpstreamClock>(&input))
    send_child_state(now, Topic::kTimeReference, clock->gateway_clock);
  if (std::holds_alternative<UpstreamStatuses>(input)) feed_.mark_statuses_changed();
  viewers_.receive_input(now, input);
  if (config_.has_host_last_hops) inputs_.push_back(std::move(input));
}

void Edge::Implementation::publish_repairs(TimePoint now, std::vector<UpstreamRepair> repairs) {
  for (UpstreamRepair& repair : repairs) publish_input(now, std::move(repair));
}

void Edge::Implementation::send_child_state(TimePoint now, Topic topic, ByteVector value) {
  // An edge that may become a child must not hold an outdated clock.
  const bool is_clock = topic == Topic::kTimeReference;
  for (const auto& [peer, entry] : parents_.get_peers()) {
    if (feed_.is_fed(peer) || (is_clock && entry.identity.role == Role::kEdge))
      transport_.set_state(now, peer, topic, value, /*is_urgent=*/is_clock);
  }
  child_states_[topic] = std::move(value);
}

bool Edge::Implementation::is_authorized(const Identity& identity) const {
  const SiteId site = identity.get_site_id();
  const bool is_own_site = site == identity_.get_site_id();
  if (identity.role == Role::kGateway) return !is_own_site;
  if (identity.role == Role::kEdge) return !is_own_site || identity.index != identity_.index;
  // A viewer takes the capture times of its own site's streams on trust, so that site must have no cameras.
  return identity.role == Role::kViewer &&
         (is_own_site || std::ranges::count(config_.viewer_site_names, site, make_site_id) > 0);
}

void Edge::Implementation::on_peer_connected(TimePoint now, PeerId peer, const Identity& identity) {
  if (phase_ == Phase::kStopped || !is_authorized(identity)) {
    ++totals_.rejected_input_count;
    return transport_.disconnect_peer(now, peer);
  }
  peers_[peer] = identity.role;
  send_revocations(now, peer);
  if (identity.role == Role::kViewer) {
    if (config_.do_viewers_use_uplink) transport_.set_uplink_charging(peer, true);
    return viewers_.add_viewer(now, peer, identity);
  }
  transport_.set_heartbeat_interval(peer, kEdgeHeartbeatInterval);
  parents_.add_peer(now, peer, identity);
  are_requests_stale_ = true;
  if (identity.role != Role::kEdge) return;
  feed_.add_child(peer, identity);
  transport_.set_state(now, peer, Topic::kGatewayRole, child_states_.at(Topic::kGatewayRole));
}

void Edge::Implementation::on_peer_disconnected(TimePoint now, PeerId peer) {
  const auto entry = peers_.extract(peer);
  if (!entry) return;
  if (entry.mapped() == Role::kViewer) return viewers_.remove_viewer(now, peer);
  parents_.remove_peer(peer);
  feed_.remove_child(peer);
  data_.remove_child(peer);
  selection_time_ = kDistantPast;
}

void Edge::Implementation::on_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return;
  const bool is_accepted = entry->second == Role::kViewer
                               ? viewers_.receive_message(now, peer, topic, message)
                               : receive_from_parent(now, peer, topic, message) ||
                                     (entry->second == Role::kEdge && receive_from_child(now, peer, topic, message));
  if (!is_accepted) ++totals_.rejected_input_count;
}

bool Edge::Implementation::receive_from_parent(TimePoint now, PeerId peer, Topic topic, ByteSpan message) {
  if (topic == Topic::kRevocationList || topic == Topic::kDivergentRevocationLists) {
    receive_revocations(now, topic, message);
    return true;
  }
  if (topic == Topic::kGatewayRole || topic == Topic::kEdgeOffer || UpstreamMirror::is_mirrored_topic(topic)) {
    mirror_.mark_state_changed(peer, topic);
    selection_time_ = kDistantPast;
    return parents_.receive_state(peer, topic, message);
  }
  std::optional<LastHopInput> input;
  const bool is_parent = parents_.get_use(peer) != ParentUse::kNone;
  if (auto packet = topic == Topic::kDataPacket ? parse_data_packet(message) : std::nullopt) {
    if (is_parent) input = data_.receive_packet(now, peer, std::move(*packet));
  } else if (auto repair = topic == Topic::kDataRepair ? parse_repair(message) : std::nullopt) {
    if (is_parent) publish_repairs(now, data_.receive_repair(now, peer, std::move(*repair)));
  } else {
    return false;
  }
  if (input) publish_input(now, std::move(*input));
  return true;
}

bool Edge::Implementation::receive_from_child(TimePoint now, PeerId peer, Topic topic, ByteSpan message) {
  if (topic == Topic::kEdgeDemand) {
    selection_time_ = kDistantPast;
    return feed_.receive_demand(peer, message);
  }
  if (topic == Topic::kEdgeLoads) return feed_.receive_loads(peer, message);
  if (topic == Topic::kDataRequest) {
    are_requests_stale_ = true;
    return data_.receive_child_request(peer, message);
  }
  if (const auto request = topic == Topic::kKeyframeRequest ? decode_message<KeyframeRequest>(message) : std::nullopt) {
    if (feed_.is_sent(peer, request->track)) request_keyframe(now, *request);
    return true;
  }
  auto request = topic == Topic::kDataRepairRequest ? parse_repair_request(message) : std::nullopt;
  if (!request || request->return_path.empty()) return false;
  request->return_path.push_back(peer);
  if (request->subscription_age) *request->subscription_age += transport_.get_path_status(peer).round_trip_time;
  if (feed_.is_fed(peer) && request->return_path.size() <= kMaxEdgeDepth)
    receive_report(now, {.repair_requests = {std::move(*request)}});
  return true;
}

void Edge::Implementation::receive_revocations(TimePoint now, Topic topic, ByteSpan message) {
  const bool is_new = topic == Topic::kRevocationList ? security_.update_revocation_list(message)
                                                      : security_.update_divergent_lists(message);
  if (!is_new) return;
  for (const PeerId peer : std::views::keys(peers_)) send_revocations(now, peer);
}

void Edge::Implementation::send_revocations(TimePoint now, PeerId peer) {
  if (security_.get_revocation_list().empty()) return;
  if (peers_.at(peer) == Role::kGateway) {
    const ByteVector digest = encode_message(security_.get_revocations().get_digest());
    return transport_.set_state(now, peer, Topic::kRevocationDigest, digest, /*is_urgent=*/false);
  }
  transport_.set_state(now, peer, Topic::kRevocationList, security_.get_revocation_list(), /*is_urgent=*/false);
  if (security_.count_sendable_lists() < 2) return;
  transport_.set_state(now, peer, Topic::kDivergentRevocationLists, security_.encode_divergent_lists(), false);
}

bool Edge::Implementation::accept_frame(TimePoint now, PeerId peer, const FrameInfo& info) {
  return parents_.get_use(peer) != ParentUse::kNone && info.track.layer < kMaxLayerCount && !info.is_private &&
         info.capture_time < now + kMaxCaptureLead;
}

void Edge::Implementation::on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) {
  FrameInfo info = frame->get_info();
  if (peer == parents_.get_active_peer()) late_frames_.record_frame(now, peer, info);
  ++totals_.received_frame_count;
  totals_.received_size += info.size;
  info.sender_stamp = {.clock_id = clock_id_, .capture_time = info.capture_time, .clock_error = info.clock_error};
  SharedFramePointer shared = make_shared_frame(info, frame->get_bytes());
  viewers_.add_frame(shared, frame, mirror_.describe_track(info.track));
  publish_input(now, std::move(shared));
}

Edge::Edge(EdgeConfig config, SecurityProvider& security, DatagramSink& sink, uint64_t seed)
    : implementation_(std::make_unique<Implementation>(std::move(config), security, sink, seed)) {}

Edge::~Edge() = default;

void Edge::receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) {
  if (implementation_->phase_ != Implementation::Phase::kCreated)
    implementation_->transport_.receive_datagram(now, source, datagram);
}

TimePoint Edge::advance(TimePoint now) {
  return implementation_->advance(now);
}

std::optional<Duration> Edge::get_max_turn_interval() const {
  return implementation_->transport_.get_max_turn_interval();
}

std::vector<LastHopInput> Edge::take_inputs() {
  return std::exchange(implementation_->inputs_, {});
}

std::shared_ptr<AdmissionController> Edge::get_admission() const {
  return implementation_->admission_;
}

void Edge::receive_report(TimePoint now, const LastHopReport& report) {
  implementation_->receive_report(now, report);
}

void Edge::set_parents(TimePoint now, std::vector<EdgeParentConfig> parents) {
  Implementation& self = *implementation_;
  self.config_.parents = std::move(parents);
  if (self.phase_ != Implementation::Phase::kStopped) self.parents_.set_parents(now, self.config_.parents);
}

void Edge::set_viewer_sites(TimePoint now, std::vector<std::string> site_names) {
  Implementation& self = *implementation_;
  self.config_.viewer_site_names = std::move(site_names);
  for (const auto& [peer, role] : std::map(self.peers_)) {  // A disconnection erases its entry.
    if (!self.is_authorized(self.transport_.get_session_table().get_credential(peer).identity))
      self.transport_.disconnect_peer(now, peer);
  }
}

void Edge::update_revocation_list(TimePoint now, ByteSpan signed_list) {
  implementation_->receive_revocations(now, Topic::kRevocationList, signed_list);
}

void Edge::set_wall_time(std::chrono::sys_seconds time) {
  implementation_->viewers_.set_wall_time(time);
}

void Edge::record_cpu_load(TimePoint now, double busy_share) {
  implementation_->viewers_.record_cpu_load(now, busy_share);
}

void Edge::set_load(const EdgeLoad& load) {
  implementation_->host_load_ = load;
}

void Edge::start_draining() {
  Implementation& self = *implementation_;
  if (self.phase_ == Implementation::Phase::kRunning) self.phase_ = Implementation::Phase::kDraining;
  self.are_requests_stale_ = true;
}

bool Edge::is_idle() const {
  return implementation_->feed_.count_fed_children() == 0 && !implementation_->viewers_.has_served_viewer();
}

void Edge::stop_edge(TimePoint now) {
  Implementation& self = *implementation_;
  self.phase_ = Implementation::Phase::kStopped;
  self.parents_.set_parents(now, {});
  while (!self.peers_.empty()) self.transport_.disconnect_peer(now, self.peers_.begin()->first);
}

EdgeState Edge::get_state() const {
  const Implementation& self = *implementation_;
  if (self.phase_ == Implementation::Phase::kStopped) return EdgeState::kStopped;
  if (self.phase_ == Implementation::Phase::kDraining) return EdgeState::kDraining;
  return self.find_parent() == nullptr ? EdgeState::kNoParent : EdgeState::kServing;
}

EdgeStatus Edge::get_status(TimePoint now) const {
  const Implementation& self = *implementation_;
  EdgeStatus status = self.totals_;
  status.state = get_state();
  if (const ParentPeer* parent = self.find_parent()) {
    status.parent_name = format_identity(parent->identity);
    status.origin_site_name = parent->offer.origin_name;
    status.depth = static_cast<uint8_t>(parent->offer.path.size() + 1);
  } else {
    status.parent_error = self.parents_.describe_missing_parent();
  }
  status.standby_parent_count = self.parents_.get_standby_count();
  status.parent_change_count = self.parents_.get_change_count();
  status.child_count = self.feed_.count_fed_children();
  for (const EdgeStreamDemand& demand : self.demand_.get_streams()) {
    const StreamStatus stream = self.mirror_.get_status(demand.stream);
    for (size_t layer = 0; layer < std::clamp<size_t>(stream.layers.size(), 1, demand.weights.size()); ++layer) {
      ++status.requested_track_count;
      if (is_refusal(layer == 0 ? stream.state : stream.layers[layer].state)) ++status.refused_track_count;
    }
  }
  for (const auto& [peer, entry] : self.parents_.get_peers()) {
    if (entry.identity.role == Role::kEdge && !entry.offer.is_draining &&
        now < self.transport_.get_last_receive_time(peer) + kMaxLiveEdgeSilence)
      status.live_edges.push_back({.site = entry.identity.get_site_id(), .index = entry.identity.index});
  }
  status.native_viewers = self.viewers_.get_statistics(now);
  return status;
}

}  // namespace viewcast
