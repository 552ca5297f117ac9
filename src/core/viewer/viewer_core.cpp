#include "core/viewer/viewer_core.h"

#include <algorithm>
#include <map>
#include <utility>

#include "core/playout/playout.h"
#include "core/viewer/gateway_selector.h"
#include "core/viewer/missing_layer.h"
#include "core/viewer/poll_monitor.h"
#include "core/viewer/ranking_source.h"
#include "core/viewer/refusal_text.h"
#include "core/wire/codec.h"
#include "core/wire/frame_envelope.h"
#include "core/wire/grid_messages.h"
#include "core/wire/keyframe_request.h"
#include "core/wire/view_messages.h"

namespace viewcast {
namespace {

// A gateway that has not acknowledged a view after this long counts as down, however responsive it seems.
constexpr Duration kAcknowledgementTimeout = 100ms;
// From a gateway's first packet after a silence until it has retransmitted its newest status.
constexpr Duration kStatusUpdateDelay = 250ms;
constexpr Duration kKeyframeRequestInterval = 100ms;
constexpr Duration kReportInterval = 1s;
constexpr Duration kBusyTimerInterval = 20ms;
constexpr Duration kIdleTimerInterval = 250ms;

}  // namespace

class ViewerCore::Implementation {
 public:
  Implementation(const ViewerConfig& config, std::unique_ptr<Ranker> ranker, GatewayChannel& channel)
      : channel_(channel),
        site_name_(config.site_name),
        source_(std::move(ranker)),
        playout_({.local_site = config.site,
                  .min_wakeup_margin = config.wakeup_margin,
                  .sync_scope = config.sync_scope,
                  .deadline = config.deadline,
                  .accepts_partial_frames = config.accepts_partial_frames,
                  .has_early_capture_times = config.has_early_capture_times}) {}

 private:
  friend class ViewerCore;

  // The host's and the application's threads read the clock in either order.
  TimePoint clamp_time(TimePoint now) {
    if (now_ == kDistantPast) playout_.start_playout(now);
    return now_ = std::max(now_, now);
  }

  [[nodiscard]] const PlayoutOptions& get_options() const { return playout_.get_settings().options; }
  void receive_message(PeerId gateway, Topic topic, ByteSpan message);
  TimePoint advance();
  void update_view();
  void update_layer_limits();
  void expire_statuses();
  void follow_active_gateway();
  void apply_stream_states(const ViewStatus* status);
  void acknowledge_views();
  void send_view_request();
  void broadcast_state(Topic topic, ByteSpan value);
  void drop_expired_frames();
  void request_keyframes(PeerId gateway);
  void send_report(PeerId gateway);
  void explain_missing_layers(std::span<PlayoutFrame> frames) const;

  GatewayChannel& channel_;
  std::string site_name_;
  GatewaySelector selector_;
  GatewayReferences references_;
  RankingSource source_;
  Playout playout_;
  PollMonitor poll_monitor_;
  TimePoint now_ = kDistantPast;

  std::map<PeerId, ViewStatus> statuses_;
  // For each gateway whose status has expired: from when its packets renew that status.
  std::map<PeerId, TimePoint> status_renewal_times_;
  TimePoint followed_receive_time_ = kDistantPast;  // Of the last packet that renewed the statuses in effect.
  bool is_site_down_ = true;
  bool is_access_denied_ = false;
  TimePoint deferral_end_time_ = kDistantPast;  // Covers the setup of the session that follows a deferral.
  bool is_handshake_deferred_ = false;
  std::optional<ServerRefusal> server_refusal_;
  PeerId followed_gateway_ = PeerId::kNone;
  bool are_stream_states_stale_ = false;
  bool is_request_stale_ = false;
  std::vector<uint8_t> layer_limits_;  // For the latest ranking; empty unless partial frames are accepted.
  bool needs_layout_ = false;
  bool has_application_layout_ = false;
  // The newest of each gateway. A gateway that becomes active again does not repeat its layout.
  std::map<PeerId, ByteVector> layouts_;
  PeerId layout_gateway_ = PeerId::kNone;   // Whose entry of layouts_ is in effect.
  std::map<PeerId, SpaceDancers> dancers_;  // A gateway that has never had a position sends none.
  PeerId dancer_gateway_ = PeerId::kNone;   // Whose entry of dancers_ is in effect.

  std::map<TrackId, TimePoint> keyframe_request_times_;
  TimePoint report_time_ = kDistantPast;
  PlayoutStatistics reported_statistics_;
};

void ViewerCore::Implementation::receive_message(PeerId gateway, Topic topic, ByteSpan message) {
  const auto status = statuses_.find(gateway);
  if (status == statuses_.end()) return;
  selector_.receive_message(gateway, topic, message);
  if (topic == Topic::kViewStatus) {
    auto decoded = decode_message<ViewStatus>(message);
    if (!decoded || decoded->view_id > playout_.get_views().get_latest_view().id) return;
    for (const std::string& name : decoded->site_names) source_.record_site_name(name);
    status->second = std::move(*decoded);
    status_renewal_times_.erase(gateway);
    are_stream_states_stale_ = true;
  } else if (topic == Topic::kTimeReference) {
    references_.receive_reference(gateway, message);
  } else if (topic == Topic::kDancerPositions && !has_application_layout_) {
    dancers_[gateway] = decode_message<SpaceDancers>(message).value_or(SpaceDancers{});
    if (gateway == dancer_gateway_) dancer_gateway_ = PeerId::kNone;
  } else if (topic == Topic::kSpaceLayout && !has_application_layout_) {
    layouts_[gateway].assign(message.begin(), message.end());
    if (gateway == layout_gateway_) layout_gateway_ = PeerId::kNone;
  }
}

TimePoint ViewerCore::Implementation::advance() {
  selector_.select_gateway(now_, [this](PeerId peer) { return channel_.get_last_receive_time(peer); });
  expire_statuses();
  follow_active_gateway();
  acknowledge_views();
  drop_expired_frames();
  if (std::exchange(is_request_stale_, false)) {
    send_view_request();
    if (needs_layout_)
      broadcast_state(Topic::kLayoutRequest, std::array{static_cast<uint8_t>(!has_application_layout_)});
  }
  if (followed_gateway_ != PeerId::kNone) {
    request_keyframes(followed_gateway_);
    if (now_ >= report_time_ + kReportInterval) send_report(followed_gateway_);
  }
  const ViewHistory& views = playout_.get_views();
  const bool is_acknowledgement_pending =
      views.get_acknowledged_id() < views.get_latest_view().id && !statuses_.empty();
  return std::min(now_ + (is_acknowledgement_pending ? kBusyTimerInterval : kIdleTimerInterval),
                  playout_.get_next_request_time(now_));
}

void ViewerCore::Implementation::update_view() {
  is_request_stale_ = true;
  are_stream_states_stale_ |= followed_gateway_ == PeerId::kNone;
  const std::vector<StreamId>& ranking = source_.get_ranking();
  if (ranking != playout_.get_views().get_latest_view().ranking) playout_.add_view(now_, ranking);
  update_layer_limits();
}

// Layer 0 tells when an unsynchronized stream fits again. Its upper layers would only cost bandwidth and key frames.
void ViewerCore::Implementation::update_layer_limits() {
  if (!get_options().accepts_partial_frames) return;
  std::vector<uint8_t> limits = source_.get_layer_limits();
  const std::vector<StreamStatus> unsynchronized = playout_.list_unsynchronized_streams();
  for (size_t index = 0; index < limits.size(); ++index) {
    if (std::ranges::count(unsynchronized, source_.get_ranking()[index], &StreamStatus::stream) > 0) limits[index] = 1;
  }
  playout_.set_layer_limits(now_, limits);
  for (const StreamId stream : playout_.list_live_streams())
    playout_.lower_layer_limit(now_, stream, source_.get_layer_limit(stream));
  is_request_stale_ |= limits != layer_limits_;
  layer_limits_ = std::move(limits);
}

void ViewerCore::Implementation::expire_statuses() {
  for (const GatewayState& gateway : selector_.get_gateways()) {
    if (now_ - gateway.last_receive_time > kObservationLifetime) {
      status_renewal_times_[gateway.peer] = kNever;
    } else if (const auto entry = status_renewal_times_.find(gateway.peer); entry != status_renewal_times_.end()) {
      entry->second = std::min(entry->second, now_ + kStatusUpdateDelay);
    }
  }
  are_stream_states_stale_ |=
      std::erase_if(status_renewal_times_, [this](const auto& entry) { return now_ >= entry.second; }) > 0;
}

void ViewerCore::Implementation::follow_active_gateway() {
  const GatewayState* active = selector_.get_active_gateway();
  if (active != nullptr && now_ - active->last_receive_time > kObservationLifetime) active = nullptr;
  if (active != nullptr && server_refusal_ && !active->is_responsive(now_)) active = nullptr;
  const PeerId peer = active == nullptr ? PeerId::kNone : active->peer;
  // A starting gateway answers before it states a role.
  const bool is_site_down = std::ranges::none_of(selector_.get_gateways(), [this](const GatewayState& gateway) {
    return now_ - gateway.last_receive_time <= kObservationLifetime;
  });
  are_stream_states_stale_ |= std::exchange(is_site_down_, is_site_down) != is_site_down;
  const bool is_deferred =
      now_ < deferral_end_time_ ||
      std::ranges::any_of(
          selector_.get_gateways(),
          [this](const GatewayState& gateway) {
            return gateway.is_sibling_deferring && now_ - gateway.last_receive_time <= kObservationLifetime;
          });
  are_stream_states_stale_ |= std::exchange(is_handshake_deferred_, is_deferred) != is_deferred;
  if (peer != followed_gateway_ || are_stream_states_stale_) {
    followed_gateway_ = peer;
    are_stream_states_stale_ = false;
    apply_stream_states(active == nullptr || status_renewal_times_.contains(peer) ? nullptr : &statuses_[peer]);
  }
  if (active == nullptr) return;
  if (!status_renewal_times_.contains(peer)) followed_receive_time_ = active->last_receive_time;
  if (source_.record_statuses(now_, statuses_[peer].streams)) update_view();
  if (const auto& timing = active->timing)
    playout_.set_timing(timing->deadline, get_frame_period(*timing), timing->sync_scope);
  if (std::exchange(dancer_gateway_, peer) != peer && (dancers_.contains(peer) || source_.has_live_dancers())) {
    source_.set_live_dancers(now_, dancers_[peer]);
    update_view();
  }
  if (peer != layout_gateway_ && layouts_.contains(peer)) {
    layout_gateway_ = peer;
    auto layout = decode_message<SpaceLayout>(layouts_.at(peer));
    if (layout && !source_.set_layout(now_, std::move(*layout))) update_view();
  }
}

void ViewerCore::Implementation::apply_stream_states(const ViewStatus* status) {
  const RefusalDetail no_gateway =
      is_site_down_ ? RefusalDetail::make_site_down(get_options().local_site) : RefusalDetail();
  for (const StreamId stream : playout_.list_live_streams()) {
    if (is_site_down_ && is_access_denied_) {
      playout_.set_gateway_status(
          now_,
          {.stream = stream, .state = StreamState::kOffline, .detail = RefusalDetail::make_not_permitted(stream.site)});
    } else if (status == nullptr && server_refusal_) {
      playout_.set_gateway_status(
          now_, {.stream = stream,
                 .state = server_refusal_->is_full ? StreamState::kNoBandwidth : StreamState::kJoining,
                 .detail = server_refusal_->detail});
    } else if (status == nullptr && is_handshake_deferred_) {
      playout_.set_gateway_status(now_, {.stream = stream,
                                         .state = StreamState::kNoBandwidth,
                                         .detail = RefusalDetail::make_cpu_full(get_options().local_site)});
    } else if (status == nullptr) {
      playout_.set_gateway_status(now_, {.stream = stream, .detail = no_gateway}, now_ - followed_receive_time_);
    } else if (const auto entry = std::ranges::find(status->streams, stream, &StreamStatus::stream);
               entry != status->streams.end()) {
      playout_.set_gateway_status(now_, *entry);
    } else {
      playout_.set_gateway_status(now_, {.stream = stream});
    }
  }
}

// A view is acknowledged once one gateway has it, and every other has it too or is down.
void ViewerCore::Implementation::acknowledge_views() {
  const ViewHistory& views = playout_.get_views();
  uint64_t held_by_any_id = 0;
  uint64_t held_by_all_id = UINT64_MAX;
  for (const GatewayState& gateway : selector_.get_gateways()) {
    const uint64_t view_id = statuses_[gateway.peer].view_id;
    const View* missing_view = views.find_view_after(view_id);
    const bool is_overdue = missing_view != nullptr && now_ - missing_view->send_time > kAcknowledgementTimeout;
    held_by_any_id = std::max(held_by_any_id, view_id);
    // Its sibling has taken over, and so has noticed its silence sooner than this viewer can.
    const bool is_superseded = gateway.role.is_active && &gateway != selector_.get_active_gateway();
    if (gateway.is_responsive(now_) && !is_overdue && !is_superseded)
      held_by_all_id = std::min(held_by_all_id, view_id);
  }
  playout_.acknowledge_view(std::min(held_by_any_id, held_by_all_id));
}

void ViewerCore::Implementation::send_view_request() {
  const View& latest = playout_.get_views().get_latest_view();
  if (latest.id == 0) return;
  ViewRequest request{.view_id = latest.id,
                      .ranking = latest.ranking,
                      .predicted = source_.get_predicted_streams(),
                      .expected = source_.get_expected_weights(),
                      .accepts_partial_frames = get_options().accepts_partial_frames,
                      .deadline = get_options().deadline};
  request.layer_limits = layer_limits_;
  for (const StreamId stream : playout_.get_views().get_effective_ranking()) {
    if (std::ranges::find(latest.ranking, stream) == latest.ranking.end()) request.retained.push_back(stream);
  }
  for (const StreamId stream : source_.get_avoided_streams()) {
    const bool is_listed =
        std::ranges::count(latest.ranking, stream) + std::ranges::count(request.retained, stream) > 0;
    if (!is_listed && request.retained.size() < kMaxRankingLength) request.retained.push_back(stream);
  }
  broadcast_state(Topic::kViewRequest, encode_message(request));
}

void ViewerCore::Implementation::broadcast_state(Topic topic, ByteSpan value) {
  for (const GatewayState& gateway : selector_.get_gateways()) channel_.send_state(now_, gateway.peer, topic, value);
}

void ViewerCore::Implementation::drop_expired_frames() {
  const auto get_expired_count = [this] {
    return playout_.get_statistics().drop_counts[static_cast<size_t>(FrameDropCause::kExpired)];
  };
  const uint64_t previous_count = get_expired_count();
  playout_.drop_expired_frames(now_);
  if (get_expired_count() > previous_count && now_ - WakeupEstimator::kMaxDelay > playout_.get_next_poll_time(now_))
    poll_monitor_.record_stall(now_);
}

void ViewerCore::Implementation::request_keyframes(PeerId gateway) {
  if (!poll_monitor_.is_polling_steady(now_)) return;
  for (const auto& [stream, weight] : source_.take_imminent_streams()) {
    const KeyframeRequest request{
        .track = make_track_id(stream, 0), .weight = weight, .kind = KeyframeRequestKind::kPredicted};
    channel_.send_event(now_, gateway, Topic::kKeyframeRequest, encode_message(request));
  }
  std::erase_if(keyframe_request_times_,
                [this](const auto& entry) { return now_ - entry.second >= kKeyframeRequestInterval; });
  for (const KeyframeRequest& request : playout_.list_keyframe_requests(now_)) {
    if (!keyframe_request_times_.try_emplace(request.track, now_).second) continue;
    channel_.send_event(now_, gateway, Topic::kKeyframeRequest, encode_message(request));
  }
}

void ViewerCore::Implementation::send_report(PeerId gateway) {
  const PlayoutStatistics& statistics = playout_.get_statistics();
  const auto instant_count = static_cast<int64_t>(statistics.instant_count - reported_statistics_.instant_count);
  ViewerReport report{.quality = static_cast<float>(playout_.take_quality(now_, report_time_)),
                      .unsynchronized_streams = playout_.list_reported_refusals(),
                      .sync_scope = get_options().sync_scope};
  if (instant_count > 0) {
    report.latency = (statistics.latency_sum - reported_statistics_.latency_sum) / instant_count;
  }
  channel_.send_state(now_, gateway, Topic::kViewerReport, encode_message(report));
  report_time_ = now_;
  reported_statistics_ = statistics;
}

void ViewerCore::Implementation::explain_missing_layers(std::span<PlayoutFrame> frames) const {
  const auto entry = statuses_.find(followed_gateway_);
  const auto statuses = entry == statuses_.end() ? std::span<const StreamStatus>() : entry->second.streams;
  for (PlayoutFrame& frame : frames) {
    frame.missing_layer =
        explain_missing_layer(frame, source_.get_layer_limit(frame.stream), statuses, get_options().local_site);
  }
}

ViewerCore::ViewerCore(const ViewerConfig& config, std::unique_ptr<Ranker> ranker, GatewayChannel& channel)
    : implementation_(std::make_unique<Implementation>(config, std::move(ranker), channel)) {}

ViewerCore::~ViewerCore() = default;

void ViewerCore::add_gateway(TimePoint now, PeerId gateway, uint16_t gateway_index) {
  Implementation& self = *implementation_;
  self.selector_.add_gateway(self.clamp_time(now), gateway, gateway_index);
  self.statuses_[gateway] = {};
  self.is_request_stale_ = true;
}

void ViewerCore::remove_gateway(TimePoint now, PeerId gateway) {
  Implementation& self = *implementation_;
  self.clamp_time(now);
  self.selector_.remove_gateway(gateway);
  self.references_.remove_gateway(gateway);
  self.statuses_.erase(gateway);
  self.status_renewal_times_.erase(gateway);
  self.layouts_.erase(gateway);
  self.dancers_.erase(gateway);
}

void ViewerCore::receive_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan message) {
  implementation_->clamp_time(now);
  implementation_->receive_message(gateway, topic, message);
}

void ViewerCore::record_frame_start(const FrameInfo& info) {
  implementation_->playout_.record_frame_start(info);
}

void ViewerCore::receive_frame(TimePoint now, const FrameInfo& info, ByteSpan bytes,
                               std::shared_ptr<const void> owner) {
  Implementation& self = *implementation_;
  const auto parsed = parse_enveloped_payload(bytes);
  if (!parsed || !is_valid_clock_error(info.clock_error) || !is_valid_clock_error(info.sender_stamp.clock_error)) {
    self.playout_.count_malformed_frame();
    return;
  }
  self.playout_.receive_frame(self.clamp_time(now), info, *parsed, std::move(owner), self.references_);
}

void ViewerCore::discard_frames(TimePoint now) {
  implementation_->playout_.start_playout(implementation_->clamp_time(now));
}

void ViewerCore::set_handshake_deferred(bool is_deferred) {
  Implementation& self = *implementation_;
  self.deferral_end_time_ = is_deferred ? kNever : std::min(self.deferral_end_time_, self.now_ + kObservationLifetime);
}

bool ViewerCore::is_handshake_deferred() const {
  return implementation_->is_handshake_deferred_;
}

void ViewerCore::set_server_refusal(const std::optional<ServerRefusal>& refusal) {
  implementation_->are_stream_states_stale_ |= std::exchange(implementation_->server_refusal_, refusal) != refusal;
}

void ViewerCore::set_view_margin(Duration margin) {
  implementation_->playout_.set_view_margin(margin);
}

void ViewerCore::set_access_denied(bool is_denied) {
  implementation_->are_stream_states_stale_ |=
      std::exchange(implementation_->is_access_denied_, is_denied) != is_denied;
}

TimePoint ViewerCore::advance(TimePoint now) {
  implementation_->clamp_time(now);
  return implementation_->advance();
}

std::optional<std::string> ViewerCore::set_ranking(TimePoint now, std::span<const std::string> stream_names) {
  implementation_->clamp_time(now);
  auto error = implementation_->source_.set_stream_names(stream_names);
  if (!error) implementation_->update_view();
  return error;
}

std::optional<std::string> ViewerCore::set_viewpoint(TimePoint now, const Viewpoint& viewpoint) {
  auto error = implementation_->source_.set_viewpoint(implementation_->clamp_time(now), viewpoint);
  if (error) return error;
  request_layout();
  implementation_->update_view();
  return std::nullopt;
}

std::optional<std::string> ViewerCore::set_layout(TimePoint now, const SpaceLayout& layout) {
  Implementation& self = *implementation_;
  if (auto error = self.source_.set_layout(self.clamp_time(now), layout)) return error;
  self.has_application_layout_ = true;
  self.layouts_.clear();
  self.dancers_.clear();
  self.source_.set_live_dancers(self.now_, {});
  self.update_view();
  return std::nullopt;
}

std::optional<std::string> ViewerCore::set_hidden_sites(TimePoint now, std::span<const std::string> site_names) {
  auto error = implementation_->source_.set_hidden_sites(implementation_->clamp_time(now), site_names);
  if (!error) implementation_->update_view();
  return error;
}

std::optional<std::string> ViewerCore::set_layer_limit(TimePoint now, std::string_view stream_name,
                                                       size_t max_layer_count) {
  Implementation& self = *implementation_;
  if (!self.get_options().accepts_partial_frames) return "a layer limit requires a viewer that accepts partial frames";
  self.clamp_time(now);
  auto error = self.source_.set_layer_limit(stream_name, max_layer_count);
  if (!error) self.update_view();
  return error;
}

std::optional<std::string> ViewerCore::request_keyframe(std::string_view stream_name, size_t layer_index) {
  const auto stream = parse_stream_name(stream_name);
  if (!stream) return "stream is not of the form SITE/INDEX";
  if (layer_index >= kMaxLayerCount)
    return "layer_index = " + std::to_string(layer_index) + " is not below " + std::to_string(kMaxLayerCount);
  implementation_->playout_.request_keyframe(make_track_id(*stream, static_cast<uint8_t>(layer_index)));
  return std::nullopt;
}

void ViewerCore::request_layout() {
  implementation_->needs_layout_ = true;
  implementation_->is_request_stale_ = true;
}

std::optional<ViewerEvent> ViewerCore::poll_event(TimePoint now) {
  Implementation& self = *implementation_;
  const uint64_t oldest_view_id = self.playout_.get_views().get_views().front().id;
  auto event = self.playout_.poll_event(self.clamp_time(now));
  self.poll_monitor_.record_poll(self.now_);
  if (event && event->type == ViewerEvent::Type::kStreamStatus) self.update_layer_limits();
  // The view in effect determines the retained streams.
  self.is_request_stale_ |= self.playout_.get_views().get_views().front().id != oldest_view_id;
  if (event) self.explain_missing_layers(event->frames);
  return event;
}

bool ViewerCore::has_message_to_send() const {
  const Implementation& self = *implementation_;
  return self.is_request_stale_ ||
         (self.poll_monitor_.is_polling_steady(self.now_) && !self.playout_.list_keyframe_requests(self.now_).empty());
}

TimePoint ViewerCore::get_next_poll_time(TimePoint now) {
  return implementation_->playout_.get_next_poll_time(implementation_->clamp_time(now));
}

std::string ViewerCore::get_stream_name(StreamId stream) const {
  return implementation_->source_.get_stream_name(stream);
}

std::string ViewerCore::get_site_name(SiteId site) const {
  const std::string& own_name = implementation_->site_name_;
  if (!own_name.empty() && site == make_site_id(own_name)) return own_name;
  return implementation_->source_.get_site_name(site);
}

std::string ViewerCore::format_refusal_detail(const RefusalDetail& detail) const {
  return format_refusal_text(detail, get_site_name(detail.site), get_site_name(detail.peer_site));
}

const SpaceLayout& ViewerCore::get_layout() const {
  return implementation_->source_.get_layout();
}

Duration ViewerCore::get_deadline() const {
  return implementation_->playout_.get_settings().deadline;
}

const PlayoutStatistics& ViewerCore::get_statistics() const {
  return implementation_->playout_.get_statistics();
}

PeerId ViewerCore::get_active_gateway() const {
  return implementation_->followed_gateway_;
}

}  // namespace viewcast
