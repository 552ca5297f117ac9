#include "core/gateway/viewer_service.h"

#include <algorithm>
#include <ranges>

#include "core/base/error.h"
#include "core/forwarding/site_demand.h"
#include "core/gateway/guest_bids.h"
#include "core/gateway/last_hop_admission.h"
#include "core/gateway/stream_status.h"
#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kLargeAudiencePollInterval = 200ms;
// The shortest interval between two updates of a large audience's demand.
constexpr Duration kNewStreamDemandInterval = 20ms;
// The shortest interval at which a large audience is told of changed streams.
constexpr Duration kStreamChangeInterval = 100ms;
// Sending more viewers the frames that they have missed in a takeover would make the newest frames late.
constexpr size_t kMaxCatchUpViewerCount = 400;
constexpr size_t kMaxTurnStatusCount = 128;
// A silent viewer gets no frames and has no demand. Its session, and with it its view, stays for longer.
constexpr Duration kPauseTimeout = 3s;
constexpr Duration kSiteSilenceTimeout = 500ms;
// A relay withdraws a route at most 1.3 s after its last packet from the source.
constexpr Duration kMaxStaleRouteTime = 1500ms;
// Even a standby sends a heartbeat within this time.
constexpr Duration kMaxHeartbeatInterval = 1300ms;
// From a view request until the Forest has judged its streams by its deadline.
constexpr Duration kMaxDemandDelay = 100ms;

bool is_near_rate(BitRate rate, BitRate other) {
  constexpr double kMaxRatio = 1.1;
  return std::max(rate, other) <= std::min(rate, other) * kMaxRatio;
}

// `index` counts the ranking, and then the retained streams.
uint8_t get_shed_limit(const LoadShedder& shedder, const ViewRequest& request, size_t index) {
  if (index >= request.ranking.size()) return shedder.is_shedding() ? 0 : kMaxLayerCount;
  const uint8_t limit = shedder.get_layer_limit(index);
  // A viewer that needs whole frames loses a stream only with its layer 0.
  return request.accepts_partial_frames || limit == 0 ? limit : kMaxLayerCount;
}

}  // namespace

ViewerService::ViewerService(GatewayContext& context, const SiteDirectory& directory, const TrackMonitor& monitor,
                             ViewerForwarder& forwarder)
    : context_(context),
      directory_(directory),
      monitor_(monitor),
      forwarder_(forwarder),
      cpu_admission_(context.frame_period),
      poll_timer_(kPollInterval),
      stream_change_timer_(kStreamChangeInterval) {}

void ViewerService::add_viewer(PeerId peer) {
  viewers_[peer].arrival_index = next_arrival_index_++;
  context_.transport.set_probing(peer, context_.is_serving());
}

void ViewerService::remove_viewer(TimePoint now, PeerId peer) {
  forwarder_.set_subscriptions(now, peer, {});
  viewers_.erase(peer);
  changed_viewers_.erase(peer);
  mark_demand_changed();
}

void ViewerService::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  Viewer& viewer = viewers_.at(peer);
  if (topic == Topic::kViewRequest) {
    auto request = context_.parse_message<ViewRequest>(bytes);
    if (request) receive_request(now, peer, std::move(*request));
  } else if (auto report = context_.parse_message<ViewerReport>(bytes)) {
    std::vector<StreamStatus>& streams = report->unsynchronized_streams;
    streams.resize(std::min(streams.size(), kMaxRankingLength));
    streams.shrink_to_fit();
    if (report->sync_scope.value_or(context_.config.sync_scope) == SyncScope::kSpace)
      viewer.unprovable_sites.record_refusals(streams);
    viewer.report = std::move(*report);
  }
}

void ViewerService::receive_request(TimePoint now, PeerId peer, ViewRequest request) {
  if (!is_valid_request(request)) {
    ++context_.rejections.malformed_message_count;
    return;
  }
  Viewer& viewer = viewers_.at(peer);
  const std::vector<StreamId> previous_streams = std::exchange(viewer.streams, request.ranking);
  for (const StreamId stream : request.retained) {
    if (std::ranges::count(viewer.streams, stream) == 0) viewer.streams.push_back(stream);
  }
  const std::vector<uint8_t> previous_limits = std::exchange(viewer.last_hop_limits, {});
  const std::vector<LimitCause> previous_causes = std::exchange(viewer.limit_causes, {});
  for (const StreamId stream : viewer.streams) {
    const auto index = static_cast<size_t>(std::ranges::find(previous_streams, stream) - previous_streams.begin());
    viewer.last_hop_limits.push_back(index < previous_limits.size() ? previous_limits[index] : kMaxLayerCount);
    viewer.limit_causes.push_back(index < previous_causes.size() ? previous_causes[index] : LimitCause::kLastHop);
    if (!demanded_streams_.contains(stream)) demand_change_ = DemandChange::kNewStream;
  }
  if (context_.access->is_outside(peer) && !(has_large_audience() && outside_budget_)) {
    poll_timer_.expire_now();  // The viewers outside the studio are admitted together.
  } else if (context_.is_serving()) {
    if (has_large_audience()) viewer.is_paused = false;
    admit_streams(peer, viewer, request);
  }
  viewer.request = std::move(request);
  viewer.request_time = now;
  viewer.is_paused = false;
  changed_viewers_.insert(peer);
  mark_demand_changed();
}

void ViewerService::reset_service(TimePoint now) {
  if (viewers_.size() > kMaxCatchUpViewerCount && context_.is_serving() && !context_.role.is_handover)
    forwarder_.set_min_capture_time(now);
  for (auto& [peer, viewer] : viewers_) {
    forwarder_.set_subscriptions(now, peer, {});
    std::ranges::fill(viewer.last_hop_limits, kMaxLayerCount);
    context_.transport.set_probing(peer, context_.is_serving());
    changed_viewers_.insert(peer);
  }
  demand_change_ = DemandChange::kNewStream;
}

void ViewerService::record_cpu_load(double busy_share) {
  // A large audience is itself the load, and the CpuAdmission sheds it by viewer.
  if (context_.is_serving() && !has_large_audience()) return context_.shedder.record_load(busy_share);
  context_.shedder = {};
  if (!context_.is_serving()) return;
  cpu_admission_.record_load(busy_share, context_.transport.take_max_batch_wait());
  poll_timer_.expire_now();
}

void ViewerService::mark_viewers_changed() {
  if (has_large_audience()) {
    are_all_viewers_changed_ = true;
    return;
  }
  for (const PeerId peer : std::views::keys(viewers_)) changed_viewers_.insert(peer);
  mark_demand_changed();
}

void ViewerService::update_demand(TimePoint now) {
  if (!context_.is_serving()) return;
  if (std::exchange(directory_hash_, directory_.get_digest().hash) != directory_.get_digest().hash) {
    mark_viewers_changed();
  }
  poll_timer_.set_interval(has_large_audience() ? kLargeAudiencePollInterval : kPollInterval);
  if (poll_timer_.poll_expiry(now)) poll_viewers(now);
  if (demand_change_ == DemandChange::kNone) return;
  const Duration interval =
      demand_change_ == DemandChange::kNewStream ? kNewStreamDemandInterval : kLargeAudiencePollInterval;
  if (!has_large_audience() || now >= demand_time_ + interval) publish_demand(now);
}

void ViewerService::publish_demand(TimePoint now) {
  demand_change_ = DemandChange::kNone;
  demand_time_ = now;
  demanded_streams_.clear();
  std::vector<ViewDemand> views;
  GuestBids guest_bids;
  for (const auto& [peer, viewer] : viewers_) {
    if (!viewer.request || viewer.is_paused) continue;
    demanded_streams_.insert(viewer.streams.begin(), viewer.streams.end());
    // A viewer that has no CPU time for its top rank must not cost the Forest any.
    if (viewer.is_refused()) continue;
    ViewDemand& view = views.emplace_back(make_view_demand(*viewer.request, viewer.last_hop_limits));
    view.viewer = peer;
    if (context_.shedder.is_shedding()) view.predicted.clear();
    for (StreamDemand& demand : view.streams) {
      if (viewer.hidden_streams.contains(demand.stream)) demand.weight = get_rank_weight(kMaxRankingLength - 1);
    }
    for (auto* demands : {&view.streams, &view.predicted}) {
      std::erase_if(*demands,
                    [&](const StreamDemand& demand) { return find_access_refusal(peer, demand.stream).has_value(); });
    }
    guest_bids.merge_last_view(context_.peers.at(peer).identity, views);
  }
  examined_view_count_ += views.size();
  views.insert(views.end(), browser_views_.begin(), browser_views_.end());
  context_.forest->set_views(now, std::move(views));
}

OutsideViewerBudget ViewerService::make_outside_budget(double wire_overhead, BitRate previous_base_rate) const {
  const auto other_site_count = std::ranges::count_if(directory_.get_entries(), [this](const auto& entry) {
    return entry.first != context_.site && !entry.second.record.has_left;
  });
  return {context_.transport.get_uplink_capacity() / wire_overhead, context_.forest->get_tree_nodes(),
          static_cast<size_t>(other_site_count), previous_base_rate};
}

BitRate ViewerService::get_outside_rate() const {
  return outside_budget_ ? outside_budget_->base_layers.admitted_rate + outside_budget_->upper_layers.admitted_rate
                         : BitRate();
}

void ViewerService::poll_viewers(TimePoint now) {
  double wire_overhead = 0;
  for (const auto& [peer, viewer] : viewers_) {
    if (!viewer.request || !context_.access->is_outside(peer)) continue;
    wire_overhead = std::max(wire_overhead, context_.transport.get_path_status(peer).wire_overhead);
  }
  const BitRate previous_base_rate = outside_budget_ ? outside_budget_->base_layers.admitted_rate : BitRate();
  outside_budget_.reset();
  if (wire_overhead > 0) {
    outside_budget_ = make_outside_budget(wire_overhead, previous_base_rate);
    context_.outside_viewer_rate = outside_budget_->entitled_rate;
  }
  update_cpu_cutoff();
  const bool are_all_changed = std::exchange(are_all_viewers_changed_, false);
  if (are_all_changed) mark_demand_changed();
  for (auto& [peer, viewer] : viewers_) {
    viewer.outside_base_rate = viewer.outside_upper_rate = {};
    if (are_all_changed) changed_viewers_.insert(peer);
    if (viewer.request) poll_viewer(now, peer, viewer, *viewer.request);
  }
  update_batching();
  std::erase_if(site_down_times_, [now](const auto& entry) { return now >= entry.second + kMaxStaleRouteTime; });
  context_.outside_viewer_share = outside_budget_ ? outside_budget_->get_reserved_share() : 0;
}

void ViewerService::update_batching() {
  const bool is_uplink_ample = !outside_budget_ || get_outside_rate() < outside_budget_->upper_layers.capacity;
  const ViewerBatching batching = is_uplink_ample ? ViewerBatching::kPadded : ViewerBatching::kOn;
  context_.transport.set_viewer_batching(has_large_audience() ? batching : ViewerBatching::kOff);
}

void ViewerService::update_cpu_cutoff() {
  if (has_large_audience()) {
    for (const auto& [peer, viewer] : viewers_) {
      if (!viewer.request || viewer.is_paused) continue;
      const std::vector<LastHopStream> streams = list_streams(peer, viewer, *viewer.request);
      cpu_admission_.add_claims(make_cpu_viewer(peer, viewer, *viewer.request, streams));
    }
  }
  cpu_admission_.update_cutoff();
}

CpuViewer ViewerService::make_cpu_viewer(PeerId peer, const Viewer& viewer, const ViewRequest& request,
                                         std::span<const LastHopStream> streams) const {
  ViewerClass viewer_class = ViewerClass::kInside;
  if (context_.access->is_outside(peer))
    viewer_class =
        context_.peers.at(peer).identity.limits == ViewerLimits{} ? ViewerClass::kOutside : ViewerClass::kGuest;
  return {viewer_class, viewer.arrival_index, request.accepts_partial_frames, streams};
}

// No event reports that frames have become too late for this viewer alone, that a site is reachable again, or that the
// last hop has become too slow for key frames, or fast enough.
bool ViewerService::may_status_be_stale(PeerId peer, const Viewer& viewer, const ViewRequest& request) const {
  const auto was_site_down = [this](StreamId stream) { return site_down_times_.contains(stream.site); };
  return get_shorter_deadline(request) || std::ranges::any_of(viewer.streams, was_site_down) ||
         std::ranges::count(viewer.statuses, StreamState::kUnreachable, &StreamStatus::state) > 0 ||
         !is_near_rate(context_.transport.get_path_status(peer).capacity, viewer.last_hop_capacity);
}

void ViewerService::poll_viewer(TimePoint now, PeerId peer, Viewer& viewer, ViewRequest& request) {
  if (!request.expected.empty() && now - viewer.request_time > kExpectedWeightLifetime) {
    request.expected.clear();  // The application may have stopped giving poses in mid-motion.
    mark_demand_changed();
  }
  admit_streams(peer, viewer, request);
  std::set<StreamId> hidden_streams = viewer.unprovable_sites.update_hidden_streams(
      std::span(viewer.statuses).first(std::min(viewer.statuses.size(), request.ranking.size())),
      [this](SiteId site) { return site == context_.site ? 0us : context_.forest->get_clock_margin(site); });
  if (hidden_streams != viewer.hidden_streams) mark_demand_changed();
  viewer.hidden_streams = std::move(hidden_streams);
  if (!viewer.is_told_cpu_full() && may_status_be_stale(peer, viewer, request)) changed_viewers_.insert(peer);
  const bool is_paused = now > context_.transport.get_last_receive_time(peer) + kPauseTimeout;
  if (std::exchange(viewer.is_paused, is_paused) == is_paused) return;
  changed_viewers_.insert(peer);
  mark_demand_changed();
}

std::vector<LastHopStream> ViewerService::list_streams(PeerId peer, const Viewer& viewer,
                                                       const ViewRequest& request) const {
  std::vector<LastHopStream> streams;
  streams.reserve(viewer.streams.size());
  for (size_t index = 0; index < viewer.streams.size(); ++index) {
    const auto layers = context_.forest->get_layers(viewer.streams[index]);
    TrackId track = make_track_id(viewer.streams[index], 0);
    while (track.layer < layers.size() && !is_refusal(context_.forest->get_track_state(track))) ++track.layer;
    streams.push_back(
        {.layers = layers,
         .weight = index < request.ranking.size() ? get_rank_weight(index) : 0,
         .layer_limit = get_layer_limit(request, index),
         .available_layer_count = find_access_refusal(peer, viewer.streams[index]) ? uint8_t{0} : track.layer,
         .previous_limit = viewer.last_hop_limits[index]});
  }
  return streams;
}

void ViewerService::admit_streams(PeerId peer, Viewer& viewer, const ViewRequest& request) {
  ++examined_view_count_;
  std::vector<LastHopStream> streams = list_streams(peer, viewer, request);
  const CpuViewer cpu_viewer = make_cpu_viewer(peer, viewer, request, streams);
  std::vector<uint8_t> cpu_limits(streams.size());
  for (size_t index = 0; index < streams.size(); ++index) {
    cpu_limits[index] =
        std::min(cpu_admission_.get_layer_limit(cpu_viewer, index), get_shed_limit(context_.shedder, request, index));
    streams[index].available_layer_count = std::min(streams[index].available_layer_count, cpu_limits[index]);
  }
  if (viewer.is_refused() && cpu_limits == viewer.last_hop_limits) return;
  const PathStatus path = context_.transport.get_path_status(peer);
  const bool uses_uplink = outside_budget_ && !viewer.is_paused && context_.access->is_outside(peer);
  const BitRate capacity = path.capacity / path.wire_overhead;
  std::vector<uint8_t> limits = admit_last_hop(streams, request.accepts_partial_frames, capacity);
  std::vector<LimitCause> causes(limits.size(), LimitCause::kLastHop);
  if (uses_uplink) {
    BitRate& base_rate = outside_budget_->base_layers.admitted_rate;
    BitRate& upper_rate = outside_budget_->upper_layers.admitted_rate;
    const BitRate other_base_rate = base_rate -= viewer.outside_base_rate;
    const BitRate other_upper_rate = upper_rate -= viewer.outside_upper_rate;
    const std::vector<uint8_t> path_limits =
        std::exchange(limits, admit_last_hop(streams, request.accepts_partial_frames, capacity, &*outside_budget_));
    for (size_t index = 0; index < limits.size(); ++index) {
      if (limits[index] < path_limits[index]) causes[index] = LimitCause::kOutsideShare;
    }
    viewer.outside_base_rate = base_rate - other_base_rate;
    viewer.outside_upper_rate = upper_rate - other_upper_rate;
  }
  for (size_t index = 0; index < limits.size(); ++index) {
    if (cpu_limits[index] >= limits[index]) continue;
    limits[index] = cpu_limits[index];
    causes[index] = LimitCause::kCpu;
  }
  if (limits == viewer.last_hop_limits && causes == viewer.limit_causes) return;
  viewer.limit_causes = std::move(causes);
  viewer.last_hop_limits = std::move(limits);
  changed_viewers_.insert(peer);
  mark_demand_changed();
}

TimePoint ViewerService::update_viewers(TimePoint now) {
  if (!changed_streams_.empty() && (!has_large_audience() || stream_change_timer_.poll_expiry(now))) {
    const auto is_changed = [this](StreamId stream) { return changed_streams_.contains(stream); };
    for (const auto& [peer, viewer] : viewers_) {
      if (!viewer.is_told_cpu_full() && std::ranges::any_of(viewer.streams, is_changed)) changed_viewers_.insert(peer);
    }
    changed_streams_.clear();
  }
  for (size_t count = 0; count < kMaxTurnStatusCount && !changed_viewers_.empty(); ++count) {
    const PeerId peer = changed_viewers_.extract(changed_viewers_.begin()).value();
    Viewer& viewer = viewers_.at(peer);
    if (viewer.request) update_viewer(now, peer, viewer, *viewer.request);
  }
  return changed_viewers_.empty() ? kNever : now;
}

void ViewerService::update_viewer(TimePoint now, PeerId peer, Viewer& viewer, const ViewRequest& request) {
  VIEWCAST_ASSERT(viewer.last_hop_limits.size() == viewer.streams.size());
  const BitRate capacity = context_.transport.get_path_status(peer).capacity;
  viewer.last_hop_capacity = capacity;
  ViewStatus view{.view_id = request.view_id};
  for (size_t index = 0; context_.forest && index < viewer.streams.size(); ++index) {
    const StreamId stream = viewer.streams[index];
    const std::optional<RefusalDetail> access_refusal = find_access_refusal(peer, stream);
    StreamStatus& status = view.streams.emplace_back(
        access_refusal ? StreamStatus{.stream = stream, .state = StreamState::kOffline, .detail = *access_refusal}
                       : get_stream_status(now, stream, request, viewer.last_hop_limits[index], capacity,
                                           viewer.limit_causes[index]));
    if (status.detail.cause == RefusalCause::kSiteDown) site_down_times_[stream.site] = now;
    const auto previous = std::ranges::find(viewer.statuses, status.stream, &StreamStatus::stream);
    // The Forest may not have seen this viewer's deadline yet. A later poll states the cause if it still holds.
    const bool is_new_cause = previous == viewer.statuses.end() || previous->detail.cause != status.detail.cause;
    if (is_new_cause && status.detail.cause == RefusalCause::kPathTooLong &&
        now < viewer.request_time + kMaxDemandDelay && has_viewer_with_shorter_deadline(request))
      status.detail = RefusalDetail::make_no_frames(stream.site, context_.site, 0s);
    const bool was_refused = previous != viewer.statuses.end() && is_refusal(previous->state);
    if (is_refusal(status.state) && !was_refused && index < request.ranking.size()) ++viewer.refusal_count;
  }
  view.site_names = get_site_names(view.streams);
  context_.send_state(now, peer, Topic::kViewStatus, view, /*is_urgent=*/!is_overloaded());
  viewer.statuses = std::move(view.streams);
  if (context_.is_serving() && context_.is_open_to_clients) update_subscriptions(now, peer, viewer, request);
}

void ViewerService::update_subscriptions(TimePoint now, PeerId peer, const Viewer& viewer, const ViewRequest& request) {
  std::vector<ViewerSubscription> subscriptions;
  for (size_t index = 0; !viewer.is_paused && index < viewer.streams.size(); ++index) {
    const StreamStatus& status = viewer.statuses[index];
    // Promise 2: a stream that is not sent stands refused.
    VIEWCAST_ASSERT(viewer.last_hop_limits[index] > 0 || is_refusal(status.state));
    if (!context_.access->is_permitted(peer, status.stream.site)) continue;
    // The site may have the lower layers for other viewers.
    if (!request.accepts_partial_frames && status.layers.size() > 1 && is_refusal(status.state)) continue;
    subscriptions.push_back({.stream = status.stream,
                             .layer_count = std::min(viewer.last_hop_limits[index], get_layer_limit(request, index)),
                             .weight = get_rank_weight(index),
                             .is_ranked = index < request.ranking.size(),
                             .accepts_partial_frames = request.accepts_partial_frames,
                             .deadline = get_shorter_deadline(request).value_or(context_.config.deadline)});
  }
  forwarder_.set_subscriptions(now, peer, std::move(subscriptions));
}

// The catalog of a site that is down stays as it was, and a relay that was cut off still offers its route to that site.
bool ViewerService::has_recent_source_frames(TimePoint now, StreamId stream) const {
  const Duration silence = now - context_.transport.find_last_receive_time(stream.site);
  const bool has_lost_session = silence > kMaxHeartbeatInterval && silence < kMaxHeartbeatInterval + kMaxStaleRouteTime;
  const bool may_be_down =
      has_lost_session || (site_down_times_.contains(stream.site) && silence >= kSiteSilenceTimeout);
  return !may_be_down && context_.forest->has_recent_source_frames(stream);
}

StreamStatus ViewerService::get_stream_status(TimePoint now, StreamId stream, const ViewRequest& request,
                                              uint8_t last_hop_limit, BitRate last_hop_capacity,
                                              LimitCause limit_cause) const {
  const Forest& forest = *context_.forest;
  const auto descriptors = forest.get_layers(stream);
  std::vector<SiteLayer> layers(std::max<size_t>(descriptors.size(), 1));
  for (size_t index = 0; index < layers.size(); ++index) {
    const TrackId track = make_track_id(stream, static_cast<uint8_t>(index));
    SiteLayer& layer = layers[track.layer];
    layer.status = {.state = forest.get_track_state(track), .detail = forest.get_refusal_detail(track)};
    const TrackHistory* history = monitor_.find_history(track);
    layer.has_recent_source_frames = has_recent_source_frames(now, stream);
    if (stream.site != context_.site) {
      layer.clock_margin = forest.get_clock_margin(stream.site);
      layer.delay_uncertainty = forest.get_delay_uncertainty(stream.site);
    }
    layer.route_delay = forest.get_route_delay(stream.site);
    layer.route_delay_increase = forest.get_route_delay_increase(stream.site);
    // A site that is heard is not down, though its path fails in one direction or a queue defers its new session.
    // Nor does a detour that replaces its link meanwhile show that the path is too long.
    const RefusalCause cause = layer.status.detail.cause;
    if ((cause == RefusalCause::kSiteDown ||
         (cause == RefusalCause::kPathTooLong && !forest.has_neighbor(stream.site))) &&
        now < context_.transport.find_last_receive_time(stream.site) + kSiteSilenceTimeout) {
      layer.status.detail = RefusalDetail::make_no_frames(
          stream.site, context_.site,
          history == nullptr ? 0s : std::chrono::floor<std::chrono::seconds>(now - history->newest.capture_time));
    }
    if (!descriptors.empty()) layer.descriptor = &descriptors[track.layer];
    const Duration period = layer.descriptor == nullptr ? context_.frame_period : layer.descriptor->period;
    if (history != nullptr && now < history->newest.capture_time + context_.config.deadline + (2 * period)) {
      layer.arrival_delay = std::ranges::min(history->arrival_delays);
    }
  }
  return make_stream_status(stream, layers,
                            {.site = context_.site,
                             .accepts_partial_frames = request.accepts_partial_frames,
                             .last_hop_limit = last_hop_limit,
                             .deadline = get_shorter_deadline(request),
                             .last_hop_capacity = last_hop_capacity,
                             .space_deadline = context_.config.deadline,
                             .full_uplink_capacity = limit_cause == LimitCause::kOutsideShare
                                                         ? std::optional(context_.transport.get_uplink_capacity())
                                                         : std::nullopt,
                             .is_cpu_full = limit_cause == LimitCause::kCpu});
}

StreamStatus ViewerService::get_site_status(TimePoint now, PeerId peer, StreamId stream) const {
  if (const std::optional<RefusalDetail> refusal = find_access_refusal(peer, stream))
    return {.stream = stream, .state = StreamState::kOffline, .detail = *refusal};
  return get_stream_status(now, stream, {.accepts_partial_frames = true}, kMaxLayerCount, BitRate(),
                           LimitCause::kLastHop);
}

std::optional<RefusalDetail> ViewerService::find_access_refusal(PeerId peer, StreamId stream) const {
  const AccessControl& access = *context_.access;
  if (!access.is_permitted(peer, stream.site)) return RefusalDetail::make_not_permitted(stream.site);
  if (stream.site == context_.site && access.is_withheld(stream.camera_index) && access.is_outside(peer))
    return RefusalDetail::make_off_air(stream.site);
  const auto entry = directory_.get_entries().find(stream.site);
  if (entry == directory_.get_entries().end() || !entry->second.record.air_state.is_off_air(stream.camera_index) ||
      (stream.site == context_.site && !access.is_outside(peer))) {
    return std::nullopt;
  }
  return RefusalDetail::make_off_air(stream.site);
}

std::optional<Duration> ViewerService::get_shorter_deadline(const ViewRequest& request) const {
  if (request.deadline <= Duration() || request.deadline >= context_.config.deadline) return std::nullopt;
  return request.deadline;
}

bool ViewerService::has_viewer_with_shorter_deadline(const ViewRequest& request) const {
  const Duration deadline = get_shorter_deadline(request).value_or(context_.config.deadline);
  return std::ranges::any_of(std::views::values(viewers_), [&](const Viewer& other) {
    return other.request && get_shorter_deadline(*other.request).value_or(deadline) < deadline;
  });
}

std::vector<std::string> ViewerService::get_site_names(const std::vector<StreamStatus>& statuses) const {
  std::set<std::string> names;
  for (const StreamStatus& status : statuses) {
    std::vector sites{status.detail.site, status.detail.peer_site};
    for (const LayerStatus& layer : status.layers)
      sites.insert(sites.end(), {layer.detail.site, layer.detail.peer_site});
    for (const SiteId site : sites) {
      const auto entry = directory_.get_entries().find(site);
      if (entry != directory_.get_entries().end()) names.insert(entry->second.record.layout.site_name);
    }
  }
  return {names.begin(), names.end()};
}

std::vector<ViewerStatus> ViewerService::get_statuses(
    const std::map<PeerId, std::set<DataTrackId>>& data_tracks) const {
  std::vector<ViewerStatus> statuses;
  for (const auto& [peer, viewer] : viewers_) {
    const PathStatus path = context_.transport.get_path_status(peer);
    ViewerStatus& status =
        statuses.emplace_back(ViewerStatus{.viewer_name = context_.peers.at(peer).identity.viewer_name,
                                           .address = path.address,
                                           .streams = viewer.statuses,
                                           .quality = viewer.report.quality,
                                           .latency = viewer.report.latency,
                                           .capacity = path.capacity,
                                           .refusal_count = viewer.refusal_count,
                                           .is_paused = viewer.is_paused});
    status.unsynchronized_streams = viewer.report.unsynchronized_streams;
    status.sync_scope = viewer.report.sync_scope.value_or(context_.config.sync_scope);
    status.is_outside = context_.access->is_outside(peer);
    if (const auto tracks = data_tracks.find(peer); tracks != data_tracks.end()) {
      std::ranges::copy_if(tracks->second, std::back_inserter(status.data_tracks),
                           [&](const DataTrackId& track) { return context_.access->is_permitted(peer, track.site); });
    }
    if (!viewer.request) continue;
    status.view_id = viewer.request->view_id;
    status.layer_limits = viewer.request->layer_limits;
    status.deadline = viewer.request->deadline;
    status.needs_whole_frames = !viewer.request->accepts_partial_frames;
    status.streams.resize(std::min(status.streams.size(), viewer.request->ranking.size()));
  }
  return statuses;
}

}  // namespace viewcast
