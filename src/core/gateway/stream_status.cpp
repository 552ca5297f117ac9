#include "core/gateway/stream_status.h"

#include "core/base/error.h"
#include "core/forest/diagnosis.h"
#include "core/forest/price_curve.h"

namespace viewcast {
namespace {

// A coarse figure changes rarely, so that the status is rarely sent.
using ReportedDelay = std::chrono::duration<int64_t, std::centi>;

bool lacks_bandwidth(const TrackStatus& status) {
  return status.state == StreamState::kNoBandwidth || status.state == StreamState::kRejoining ||
         is_capacity_cause(status.detail.cause);
}

// The refusal if the camera and the fastest route alone exceed the viewer's deadline, or leave less than the clock
// margin and the route's hysteresis. No capacity is known to end it.
std::optional<TrackStatus> find_excess_delay(SiteId source, const SiteLayer& layer, const ViewerConstraints& viewer) {
  // A camera that drops its late frames has no descriptor, and its gateway's refusal states the delay.
  const RefusalDetail& detail = layer.status.detail;
  const Duration publish_delay = std::max(layer.descriptor == nullptr ? Duration() : layer.descriptor->publish_delay,
                                          detail.cause == RefusalCause::kSlowCamera ? detail.delay : Duration());
  const Duration deadline = viewer.deadline.value_or(viewer.space_deadline);
  if (const Duration slack = deadline - publish_delay - layer.route_delay; slack >= 0us) {
    if (!lacks_bandwidth(layer.status) || layer.clock_margin + forest_parameters::kRouteDelayHysteresis <= slack)
      return std::nullopt;
    // The margin is an upper limit, so the viewer judges the frames that still flow.
    return TrackStatus{layer.status.state == StreamState::kFlowing ? StreamState::kFlowing : StreamState::kUnreachable,
                       layer.clock_margin > slack ? RefusalDetail::make_clock_error(source, layer.clock_margin)
                                                  : RefusalDetail::make_no_frames(source, viewer.site, 0s)};
  }
  // A recent increase is either a longer route or the queue of a full line, so it proves neither cause.
  const Duration proved_delay = layer.route_delay - layer.route_delay_increase;
  return TrackStatus{
      StreamState::kUnreachable,
      publish_delay + proved_delay > deadline
          ? explain_excess_delay(source, viewer.site,
                                 {publish_delay, proved_delay, layer.delay_uncertainty, layer.route_delay_error},
                                 deadline)
          : RefusalDetail::make_no_frames(source, viewer.site, 0s)};
}

// The sum of path_delay and transfer_time, if only transfer_time makes it exceed `deadline`.
std::optional<Duration> find_excess_transfer_delay(Duration path_delay, Duration transfer_time, Duration period,
                                                   Duration deadline) {
  const Duration delay = path_delay + transfer_time;
  // A hop that carries a key frame in a quarter of a period is ample, so the distance is the cause.
  if (delay <= deadline || path_delay > deadline || transfer_time < period / 4) return std::nullopt;
  return std::chrono::ceil<ReportedDelay>(delay);
}

// The refusal if the fastest route and the transfer of a key frame over the last hop exceed the viewer's deadline. The
// gateway then drops every key frame, although the track's rate may fit.
std::optional<TrackStatus> find_slow_last_hop(const SiteLayer& layer, const ViewerConstraints& viewer) {
  if (layer.descriptor == nullptr || !layer.descriptor->is_inter_coded || viewer.last_hop_capacity <= BitRate())
    return std::nullopt;
  const Duration path_delay = layer.descriptor->publish_delay + layer.route_delay;
  const Duration transfer_time = viewer.last_hop_capacity.get_transfer_time(layer.descriptor->burst_size);
  const Duration deadline = viewer.deadline.value_or(viewer.space_deadline);
  const std::optional delay = find_excess_transfer_delay(path_delay, transfer_time, layer.descriptor->period, deadline);
  if (!delay) return std::nullopt;
  return TrackStatus{
      StreamState::kNoBandwidth,
      RefusalDetail::make_slow_transfer(
          RefusalDetail::make_last_hop_full(viewer.site, round_rate(viewer.last_hop_capacity)), *delay, deadline)};
}

// The parent's bottleneck, if the key frames of required_layers miss the viewer's own deadline only for their transfer
// time there. The Forest judges each layer by itself, and by the longest deadline of the site.
std::optional<RefusalDetail> find_slow_parent(std::span<const SiteLayer> required_layers,
                                              const ViewerConstraints& viewer) {
  const SiteLayer& base = required_layers.front();
  if (!viewer.deadline || !base.parent_bottleneck || !base.has_recent_source_frames) return std::nullopt;
  double byte_count = 0;
  bool is_inter_coded = false;
  for (const SiteLayer& layer : required_layers) {
    if (layer.descriptor == nullptr) return std::nullopt;
    is_inter_coded |= layer.descriptor->is_inter_coded;
    if (layer.parent_bottleneck == base.parent_bottleneck) byte_count += layer.descriptor->burst_size;
  }
  if (!is_inter_coded || base.parent_bottleneck->frame_capacity <= BitRate()) return std::nullopt;
  const Duration path_delay =
      base.descriptor->publish_delay + base.route_delay + base.clock_margin + forest_parameters::kPlayoutMargin;
  const std::optional delay =
      find_excess_transfer_delay(path_delay, base.parent_bottleneck->frame_capacity.get_transfer_time(byte_count),
                                 base.descriptor->period, *viewer.deadline);
  if (!delay) return std::nullopt;
  return RefusalDetail::make_slow_transfer(base.parent_bottleneck->resource, *delay, *viewer.deadline);
}

TrackStatus restrict_to_viewer(TrackId track, const SiteLayer& layer, const ViewerConstraints& viewer) {
  const std::optional excess_delay = find_excess_delay(track.site, layer, viewer);
  const bool is_admitted = track.layer < viewer.last_hop_limit;
  if (lacks_bandwidth(layer.status) && excess_delay)
    return {is_admitted ? excess_delay->state : StreamState::kUnreachable, excess_delay->detail};
  if (is_refusal(layer.status.state)) return layer.status;
  if (viewer.deadline && layer.arrival_delay > *viewer.deadline) {
    const Duration delay = std::chrono::ceil<ReportedDelay>(layer.arrival_delay + layer.arrival_delay_error);
    return excess_delay.value_or(TrackStatus{
        StreamState::kUnreachable, RefusalDetail::make_late_frames(track.site, viewer.site, delay, *viewer.deadline)});
  }
  if (is_admitted) return find_slow_last_hop(layer, viewer).value_or(layer.status);
  if (excess_delay) return *excess_delay;
  if (viewer.is_cpu_full) return {StreamState::kNoBandwidth, RefusalDetail::make_cpu_full(viewer.site)};
  if (viewer.full_uplink_capacity) {
    return {StreamState::kNoBandwidth,
            RefusalDetail::make_outside_share_full(viewer.site, round_rate(*viewer.full_uplink_capacity))};
  }
  return {StreamState::kNoBandwidth,
          RefusalDetail::make_last_hop_full(viewer.site, round_rate(viewer.last_hop_capacity))};
}

// The Forest judges a path by the longest deadline that it has seen, which may be another viewer's shorter one. Its
// verdict includes a transfer of up to a quarter of a period, and the time for playout.
bool meets_viewer_deadline(const RefusalDetail& path, const SiteLayer& layer, const ViewerConstraints& viewer) {
  const TrackDescriptor descriptor = layer.descriptor != nullptr ? *layer.descriptor : TrackDescriptor{};
  return descriptor.publish_delay + path.delay + layer.clock_margin + (descriptor.period / 4) +
             forest_parameters::kDelayDeviation <
         viewer.deadline.value_or(viewer.space_deadline);
}

// Whether the site's observations also hold now and for this viewer.
bool is_cause_valid(const TrackStatus& status, const SiteLayer& layer, const ViewerConstraints& viewer) {
  const RefusalCause cause = status.detail.cause;
  // A lack of capacity explains missing frames only while the source has frames to send. Neither it nor loss explains
  // the wait for the first frame of a track that was never refused.
  if (is_capacity_cause(cause)) return layer.has_recent_source_frames && status.state != StreamState::kJoining;
  if (cause == RefusalCause::kPathLossy) return status.state != StreamState::kJoining;
  if (cause == RefusalCause::kPathTooLong) return !meets_viewer_deadline(status.detail, layer, viewer);
  return cause != RefusalCause::kClockError || layer.is_clock_settled;
}

// A refusal outweighs a join, and one that capacity cannot end outweighs kNoBandwidth.
bool is_worse_state(StreamState state, StreamState other) {
  return std::pair(state != StreamState::kFlowing, state) > std::pair(other != StreamState::kFlowing, other);
}

}  // namespace

StreamStatus make_stream_status(StreamId stream, std::span<const SiteLayer> layers, const ViewerConstraints& viewer) {
  VIEWCAST_ASSERT(!layers.empty() && layers.size() <= kMaxLayerCount);
  StreamStatus result{.stream = stream, .state = StreamState::kFlowing};
  for (size_t index = 0; index < layers.size(); ++index) {
    const TrackId track = make_track_id(stream, static_cast<uint8_t>(index));
    const SiteLayer& layer = layers[track.layer];
    TrackStatus status = restrict_to_viewer(track, layer, viewer);
    if (!is_cause_valid(status, layer, viewer))
      status.detail = RefusalDetail::make_no_frames(stream.site, viewer.site, 0s);
    const bool is_required = track.layer == 0 || !viewer.accepts_partial_frames;
    if (layer.descriptor != nullptr)
      result.layers.push_back({status.state, *layer.descriptor, is_required ? RefusalDetail() : status.detail});
    // A flowing layer's detail says why its frames may be late or missing.
    if (is_required && result.state == status.state && result.detail.cause == RefusalCause::kNone)
      result.detail = status.detail;
    if (!is_required || !is_worse_state(status.state, result.state)) continue;
    result.state = status.state;
    result.detail = status.detail;
  }
  if (result.state == StreamState::kFlowing && result.detail.cause == RefusalCause::kNone) {
    const std::span required_layers = layers.first(viewer.accepts_partial_frames ? 1 : layers.size());
    result.detail = find_slow_parent(required_layers, viewer).value_or(result.detail);
  }
  return result;
}

}  // namespace viewcast
