#include "core/gateway/viewer_service.h"

#include <algorithm>
#include <ranges>

#include "core/base/error.h"
#include "core/base/location_rules.h"
#include "core/privacy/access_control.h"
#include "core/wire/view_request.h"

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kLargeAudiencePollInterval = 200ms;
// The shortest interval at which a large audience is told of changed streams.
constexpr Duration kStreamChangeInterval = 100ms;
// Sending more viewers the frames that they have missed in a takeover would make the newest frames late.
constexpr size_t kMaxCatchUpViewerCount = 400;
constexpr size_t kMaxTurnStatusCount = 128;

// Whether the last hop's capacity is a figure of the viewer's statuses, or decides if its key frames are in time.
bool depends_on_capacity(const NativeViewer& viewer) {
  for (size_t index = 0; index < viewer.streams.size(); ++index) {
    if (viewer.limit_causes[index] == LimitCause::kLastHop && viewer.last_hop_limits[index] < kMaxLayerCount)
      return true;
  }
  return std::ranges::any_of(viewer.statuses, [](const StreamStatus& status) {
    return std::ranges::any_of(status.layers, &TrackDescriptor::is_inter_coded, &LayerStatus::descriptor);
  });
}

bool is_near_rate(BitRate rate, BitRate other) {
  constexpr double kMaxRatio = 1.1;
  return std::max(rate, other) <= std::min(rate, other) * kMaxRatio;
}

}  // namespace

ViewerService::ViewerService(GatewayContext& context, const SiteDirectory& directory, const TrackMonitor& monitor,
                             ViewerForwarder& forwarder)
    : context_(context),
      directory_(directory),
      forwarder_(forwarder),
      status_builder_(context, directory, monitor),
      admission_(context, directory, status_builder_),
      demand_(context, status_builder_),
      poll_timer_(kPollInterval),
      stream_change_timer_(kStreamChangeInterval) {}

bool ViewerService::accept_hello(const ViewerHello& hello) {
  const GatewayConfig& config = context_.config;
  ViewerClass viewer_class = hello.is_guest ? ViewerClass::kGuest : ViewerClass::kOutside;
  if (locate_address(hello.source, hello.is_guest, config.local_networks, config.lan_addresses) !=
      AddressLocation::kOutside)
    viewer_class = ViewerClass::kInside;
  return admission_.get_cpu_admission().accept_newcomer(viewer_class, hello.queued_hello_count);
}

void ViewerService::add_viewer(PeerId peer) {
  viewers_[peer].arrival_index = next_arrival_index_++;
  context_.transport.set_probing(peer, context_.is_serving());
}

void ViewerService::remove_viewer(TimePoint now, PeerId peer) {
  forwarder_.set_subscriptions(now, peer, {});
  viewers_.erase(peer);
  changed_viewers_.erase(peer);
  demand_.remove_view(peer);
}

void ViewerService::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  NativeViewer& viewer = viewers_.at(peer);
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
    viewer.has_report = true;
  }
}

void ViewerService::receive_request(TimePoint now, PeerId peer, ViewRequest request) {
  if (!is_valid_request(request)) {
    ++context_.rejections.malformed_message_count;
    return;
  }
  NativeViewer& viewer = viewers_.at(peer);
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
    demand_.record_requested_stream(stream);
  }
  if (context_.access->uses_uplink(peer) && !(has_large_audience() && admission_.has_outside_budget())) {
    poll_timer_.expire_now();  // The viewers outside the studio are admitted together.
  } else if (context_.is_serving()) {
    if (has_large_audience()) viewer.is_paused = false;
    admission_.admit_streams(peer, viewer, request);
  }
  viewer.request = std::move(request);
  viewer.request_time = now;
  viewer.is_paused = false;
  mark_viewer_changed(peer);
}

void ViewerService::reset_service(TimePoint now) {
  if (viewers_.size() > kMaxCatchUpViewerCount && context_.is_serving() && !context_.role.is_handover)
    forwarder_.set_min_capture_time(now);
  for (auto& [peer, viewer] : viewers_) {
    forwarder_.set_subscriptions(now, peer, {});
    std::ranges::fill(viewer.last_hop_limits, kMaxLayerCount);
    context_.transport.set_probing(peer, context_.is_serving());
    mark_viewer_changed(peer);
  }
  demand_.mark_streams_changed();
}

void ViewerService::record_cpu_load(const CpuLoad& load) {
  if (!context_.is_serving() || !has_large_audience()) admission_.get_cpu_admission().record_no_load();
  // A large audience is itself the load, and the CpuAdmission sheds it by viewer.
  if (context_.is_serving() && !has_large_audience())
    return context_.shedder.record_load(load, context_.throttle.is_on());
  context_.shedder = {};
  if (!context_.is_serving()) return;
  admission_.get_cpu_admission().record_load(load.busy_share, context_.transport.take_max_batch_wait());
  poll_timer_.expire_now();
}

void ViewerService::mark_viewer_changed(PeerId peer) {
  changed_viewers_.insert(peer);
  demand_.mark_view_changed(peer);
}

void ViewerService::mark_viewers_changed() {
  if (has_large_audience()) {
    are_all_viewers_changed_ = true;
    return;
  }
  for (const PeerId peer : std::views::keys(viewers_)) mark_viewer_changed(peer);
}

void ViewerService::update_demand(TimePoint now) {
  status_builder_.record_turn(now);
  if (!context_.is_serving()) return;
  if (std::exchange(directory_hash_, directory_.get_digest().hash) != directory_.get_digest().hash) {
    mark_viewers_changed();
  }
  poll_timer_.set_interval(has_large_audience() ? kLargeAudiencePollInterval : kPollInterval);
  if (poll_timer_.poll_expiry(now)) poll_viewers(now);
  demand_.advance(now, viewers_);
}

void ViewerService::poll_viewers(TimePoint now) {
  admission_.begin_round(viewers_);
  const bool are_all_changed = std::exchange(are_all_viewers_changed_, false);
  for (auto& [peer, viewer] : viewers_) {
    if (are_all_changed) mark_viewer_changed(peer);
    if (viewer.request) poll_viewer(now, peer, viewer, *viewer.request);
  }
  admission_.end_round(viewers_.size());
  status_builder_.expire_down_sites(now);
}

// No event reports that frames have become too late for this viewer alone, that a site is reachable again, or that the
// last hop has become too slow for key frames, or fast enough.
bool ViewerService::may_status_be_stale(PeerId peer, const NativeViewer& viewer, const ViewRequest& request) const {
  const auto was_site_down = [this](StreamId stream) { return status_builder_.was_site_down(stream.site); };
  const auto is_unreachable = [](const StreamStatus& status) {
    return status.state == StreamState::kUnreachable || status.detail.cause == RefusalCause::kNoFrames;
  };
  return request.is_recording || status_builder_.get_shorter_deadline(request) ||
         std::ranges::any_of(viewer.streams, was_site_down) || std::ranges::any_of(viewer.statuses, is_unreachable) ||
         ((!has_large_audience() || depends_on_capacity(viewer)) &&
          !is_near_rate(context_.transport.get_path_status(peer).capacity, viewer.last_hop_capacity));
}

void ViewerService::poll_viewer(TimePoint now, PeerId peer, NativeViewer& viewer, ViewRequest& request) {
  if (!request.expected.empty() && now - viewer.request_time > kExpectedWeightLifetime) {
    request.expected.clear();  // The application may have stopped giving poses in mid-motion.
    demand_.mark_view_changed(peer);
  }
  if (admission_.admit_streams(peer, viewer, request)) {
    mark_viewer_changed(peer);
  }
  std::set<StreamId> hidden_streams = viewer.unprovable_sites.update_hidden_streams(
      std::span(viewer.statuses).first(std::min(viewer.statuses.size(), request.ranking.size())),
      [this](SiteId site) { return site == context_.site ? 0us : context_.forest->get_clock_margin(site); });
  if (hidden_streams != viewer.hidden_streams) demand_.mark_view_changed(peer);
  viewer.hidden_streams = std::move(hidden_streams);
  if (!viewer.is_told_cpu_full() && may_status_be_stale(peer, viewer, request)) changed_viewers_.insert(peer);
  const bool is_paused = context_.failure_detector.is_silent(now, peer, kViewerTimeout);
  if (std::exchange(viewer.is_paused, is_paused) == is_paused) return;
  mark_viewer_changed(peer);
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
    NativeViewer& viewer = viewers_.at(peer);
    if (viewer.request) update_viewer(now, peer, viewer, *viewer.request);
  }
  return changed_viewers_.empty() ? kNever : now;
}

void ViewerService::update_viewer(TimePoint now, PeerId peer, NativeViewer& viewer, const ViewRequest& request) {
  VIEWCAST_ASSERT(viewer.last_hop_limits.size() == viewer.streams.size());
  viewer.last_hop_capacity = context_.transport.get_path_status(peer).capacity;
  ViewStatus view{.view_id = request.view_id};
  for (size_t index = 0; context_.forest && index < viewer.streams.size(); ++index) {
    StreamStatus& status = view.streams.emplace_back(status_builder_.build_status(now, peer, viewer, request, index));
    const auto previous = std::ranges::find(viewer.statuses, status.stream, &StreamStatus::stream);
    const bool was_refused = previous != viewer.statuses.end() && is_refusal(previous->state);
    if (is_refusal(status.state) && !was_refused && index < request.ranking.size()) ++viewer.refusal_count;
  }
  view.site_names = status_builder_.get_site_names(view.streams);
  if (request.is_recording && context_.forest) view.published_streams = status_builder_.list_published_streams(peer);
  context_.send_state(now, peer, Topic::kViewStatus, view, /*is_urgent=*/!is_overloaded());
  viewer.statuses = std::move(view.streams);
  if (context_.is_serving() && context_.is_open_to_clients) update_subscriptions(now, peer, viewer, request);
}

void ViewerService::update_subscriptions(TimePoint now, PeerId peer, const NativeViewer& viewer,
                                         const ViewRequest& request) {
  std::vector<ViewerSubscription> subscriptions;
  for (size_t index = 0; !viewer.is_paused && index < viewer.streams.size(); ++index) {
    const StreamStatus& status = viewer.statuses[index];
    // Promise 2: a stream that is not sent stands refused.
    VIEWCAST_ASSERT(viewer.last_hop_limits[index] > 0 || is_refusal(status.state));
    if (!context_.access->is_permitted(peer, status.stream.site)) continue;
    // The site may have the lower layers for other viewers.
    if (!request.accepts_partial_frames && status.layers.size() > 1 && is_refusal(status.state)) continue;
    subscriptions.push_back(
        {.stream = status.stream,
         .layer_count = std::min(viewer.last_hop_limits[index], get_layer_limit(request, index)),
         .weight = get_rank_weight(index),
         .is_ranked = index < request.ranking.size(),
         .accepts_partial_frames = request.accepts_partial_frames,
         .is_outside = context_.access->uses_uplink(peer),
         .deadline = status_builder_.get_shorter_deadline(request).value_or(context_.config.deadline),
         .needs_full_quality = request.is_recording && !context_.access->is_outside(peer)});
  }
  forwarder_.set_subscriptions(now, peer, std::move(subscriptions));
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
                                           .latency = viewer.report.latency,
                                           .capacity = path.capacity,
                                           .refusal_count = viewer.refusal_count,
                                           .is_paused = viewer.is_paused});
    if (viewer.has_report) status.quality = viewer.report.quality;
    status.unsynchronized_streams = viewer.report.unsynchronized_streams;
    status.sync_scope = viewer.report.sync_scope.value_or(context_.config.sync_scope);
    status.is_outside = context_.access->is_outside(peer);
    if (const auto tracks = data_tracks.find(peer); tracks != data_tracks.end()) {
      std::ranges::copy_if(tracks->second, std::back_inserter(status.data_tracks),
                           [&](const DataTrackId& track) { return context_.access->is_permitted(peer, track); });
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
