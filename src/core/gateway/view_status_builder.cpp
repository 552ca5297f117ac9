#include "core/gateway/view_status_builder.h"

#include <algorithm>
#include <utility>

#include "core/gateway/stream_status.h"
#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

// A relay withdraws a route at most 1.3 s after its last packet from the source.
constexpr Duration kMaxStaleRouteTime = 1500ms;
// After a gap of this length between two turns, what the gateway knows of other sites may be outdated.
constexpr Duration kMinStallDuration = 500ms;

}  // namespace

StreamStatus ViewStatusBuilder::build_status(TimePoint now, PeerId peer, const NativeViewer& viewer,
                                             const ViewRequest& request, size_t index) {
  const StreamId stream = viewer.streams[index];
  if (const std::optional<RefusalDetail> refusal = find_access_refusal(peer, stream))
    return {.stream = stream, .state = StreamState::kOffline, .detail = *refusal};
  StreamStatus status = get_stream_status(now, stream, request, viewer.last_hop_limits[index], viewer.last_hop_capacity,
                                          viewer.limit_causes[index]);
  if (status.detail.cause == RefusalCause::kSiteDown) site_down_times_[stream.site] = now;
  return status;
}

void ViewStatusBuilder::record_turn(TimePoint now) {
  if (now >= std::exchange(turn_time_, now) + kMinStallDuration) resume_time_ = now;
}

void ViewStatusBuilder::expire_down_sites(TimePoint now) {
  std::erase_if(site_down_times_, [now](const auto& entry) { return now >= entry.second + kMaxStaleRouteTime; });
}

// The catalog of a site that is down stays as it was, and a relay that was cut off still offers its route to that site.
bool ViewStatusBuilder::has_recent_source_frames(TimePoint now, StreamId stream) const {
  const TimePoint receive_time = context_.transport.find_last_receive_time(stream.site);
  const Duration silence = now - receive_time;
  const bool is_silent_since_resume =
      stream.site != context_.site && receive_time <= resume_time_ && now < resume_time_ + kMaxStaleRouteTime;
  const bool has_lost_session = silence > kMaxHeartbeatGap && silence < kMaxHeartbeatGap + kMaxStaleRouteTime;
  const bool may_be_down = has_lost_session || is_silent_since_resume ||
                           (site_down_times_.contains(stream.site) && silence >= kFastLinkTimeout);
  return !may_be_down && context_.forest->has_recent_source_frames(stream);
}

// A site without CPU time offers no uplink, and its frames are late. The Forest sees only those symptoms.
SiteId ViewStatusBuilder::find_cpu_full_sender(TrackId track, const TrackStatus& status) const {
  const std::set<SiteId>& sites = context_.cpu_full_sites;
  if (sites.empty()) return SiteId::kNone;
  const RefusalCause cause = status.detail.cause;
  if (cause == RefusalCause::kUplinkFull || cause == RefusalCause::kLinkFull)
    return sites.contains(status.detail.site) ? status.detail.site : SiteId::kNone;
  if (cause != RefusalCause::kNoFrames && (cause != RefusalCause::kNone || status.state != StreamState::kFlowing))
    return SiteId::kNone;
  const Forest& forest = *context_.forest;
  const SiteId parent = forest.get_parent(track);
  for (const SiteId site :
       {parent != SiteId::kNone ? parent : forest.get_route_relay(track.site), track.site, context_.site}) {
    if (sites.contains(site)) return site;
  }
  return SiteId::kNone;
}

StreamStatus ViewStatusBuilder::get_stream_status(TimePoint now, StreamId stream, const ViewRequest& request,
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
      layer.is_clock_settled = !context_.unsettled_clock_sites.contains(stream.site);
      layer.clock_margin = forest.get_clock_margin(stream.site);
      layer.delay_uncertainty = forest.get_delay_uncertainty(stream.site);
      layer.parent_bottleneck = forest.find_parent_bottleneck(track);
    }
    layer.route_delay = forest.get_route_delay(stream.site);
    layer.route_delay_error = forest.get_route_delay_error(stream.site);
    layer.route_delay_increase = forest.get_route_delay_increase(stream.site);
    // A site that is reachable is not down, though its path fails in one direction or a queue defers its new session.
    // Nor does a detour that replaces its link meanwhile show that the path is too long.
    const RefusalCause cause = layer.status.detail.cause;
    if ((cause == RefusalCause::kSiteDown ||
         (cause == RefusalCause::kPathTooLong && !forest.has_neighbor(stream.site))) &&
        !context_.failure_detector.has_expired(now, context_.transport.find_last_receive_time(stream.site),
                                               kFastLinkTimeout)) {
      layer.status.detail = RefusalDetail::make_no_frames(
          stream.site, context_.site,
          history == nullptr ? 0s : std::chrono::floor<std::chrono::seconds>(now - history->newest.capture_time));
    }
    if (const SiteId site = find_cpu_full_sender(track, layer.status); site != SiteId::kNone)
      layer.status.detail = RefusalDetail::make_cpu_full(site);
    if (!descriptors.empty()) layer.descriptor = &descriptors[track.layer];
    const Duration period = layer.descriptor == nullptr ? context_.frame_period : layer.descriptor->period;
    if (history != nullptr && now < history->newest.capture_time + context_.config.deadline + (2 * period)) {
      layer.arrival_delay = std::ranges::min(history->arrival_delays);
      layer.arrival_delay_error = history->clock_error;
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

StreamStatus ViewStatusBuilder::get_site_status(TimePoint now, PeerId peer, StreamId stream) const {
  if (const std::optional<RefusalDetail> refusal = find_access_refusal(peer, stream))
    return {.stream = stream, .state = StreamState::kOffline, .detail = *refusal};
  return get_stream_status(now, stream, {.accepts_partial_frames = true}, kMaxLayerCount, BitRate(),
                           LimitCause::kLastHop);
}

std::optional<RefusalDetail> ViewStatusBuilder::find_access_refusal(PeerId peer, StreamId stream) const {
  const AccessControl& access = *context_.access;
  if (!access.is_permitted(peer, stream.site)) return RefusalDetail::make_not_permitted(stream.site);
  if (stream.site == context_.site && access.is_camera_withheld(stream.camera_index) && access.is_outside(peer))
    return RefusalDetail::make_off_air(stream.site);
  const auto entry = directory_.get_entries().find(stream.site);
  if (entry == directory_.get_entries().end() || !entry->second.record.air_state.is_off_air(stream.camera_index) ||
      (stream.site == context_.site && !access.is_outside(peer))) {
    return std::nullopt;
  }
  return RefusalDetail::make_off_air(stream.site);
}

std::optional<Duration> ViewStatusBuilder::get_shorter_deadline(const ViewRequest& request) const {
  if (request.deadline <= Duration() || request.deadline >= context_.config.deadline) return std::nullopt;
  return request.deadline;
}

std::vector<StreamId> ViewStatusBuilder::list_published_streams(PeerId peer) const {
  std::vector<StreamId> streams;
  for (const auto& [site, entry] : directory_.get_entries()) {
    if (context_.access->is_permitted(peer, site)) context_.forest->append_published_streams(site, streams);
  }
  return streams;
}

std::vector<std::string> ViewStatusBuilder::get_site_names(const std::vector<StreamStatus>& statuses) const {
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

}  // namespace viewcast
