#include "core/keyframes/keyframe_scheduler.h"

#include <algorithm>
#include <ranges>

#include "core/link/transfer_timing.h"

namespace viewcast {
namespace {

// A key frame that follows a request by more frames than this is a periodic one, from a camera that ignores requests.
constexpr uint32_t kMaxAnswerFrameCount = 8;
// About twice the frames that can be queued within a deadline.
constexpr uint32_t kForecastFrameCount = 10;
// A source with hundreds of copies forecasts fewer frames of each, so that a forecast takes under 1 ms. The interval
// between two forecasts keeps them near a twentieth of a core.
constexpr size_t kMaxForecastJobCount = 1000;
constexpr uint32_t kMinForecastFrameCount = 3;
constexpr Duration kForecastIntervalPerCopy = 100us;
// Each new waiter causes a decision, and a popular source has hundreds a second. They share a forecast for this long,
// unless a camera publishes a frame.
constexpr Duration kForecastLifetime = 16ms;
// A track without a frame for this long is left out of the forecast.
constexpr Duration kTrackTimeout = 1s;
// The share of its slack that a frame may spend in the source's queue. Relays and retransmissions need the rest.
constexpr double kSourceSlackShare = 0.45;
// The queue that pacing keeps in the network.
constexpr Duration kPacedQueueDelay = 8ms;
// Losing a frame costs about 8 frames of its chain, and a frame that exceeds that share is lost one time in four.
constexpr double kLateFrameCost = 2;
// The share of one frame's value that a viewer who already shows the track is expected to lose with a key frame.
constexpr double kKeyframeLossShare = 0.2;
constexpr Duration kMinSizeProbeInterval = 1s;
constexpr Duration kMaxSizeProbeInterval = 8s;
// The planner refuses a key frame that takes more than about this share of its slack, even on an idle path.
constexpr double kMaxKeyframeSlackShare = 0.8;

}  // namespace

std::optional<uint32_t> KeyframeScheduler::Track::count_frames_before_keyframe() const {
  if (!keyframe_number) return std::nullopt;
  const uint32_t frame_count = newest.frame_number - *keyframe_number;
  return frame_count < keyframe_interval ? std::optional(keyframe_interval - frame_count - 1) : std::nullopt;
}

KeyframeScheduler::Queues KeyframeScheduler::Queues::forecast_addition(std::vector<SendJob> jobs) const {
  Queues addition{.uplink = uplink, .link_late_byte_count = link_late_byte_count};
  std::map<PeerId, std::vector<SendJob>> jobs_by_peer;
  for (const SendJob& job : jobs) jobs_by_peer[job.peer].push_back(job);
  for (auto& [peer, link_jobs] : jobs_by_peer) {
    const auto previous = links.find(peer);
    if (previous == links.end()) continue;
    SendForecast& link = addition.links.insert(*previous).first->second;
    link.add_jobs(std::move(link_jobs));
    addition.link_late_byte_count += link.get_late_byte_count() - previous->second.get_late_byte_count();
  }
  addition.uplink.add_jobs(std::move(jobs));
  return addition;
}

void KeyframeScheduler::Queues::apply_addition(Queues addition) {
  addition.links.merge(links);
  *this = std::move(addition);
}

double KeyframeScheduler::Queues::get_late_byte_count() const {
  return std::max(link_late_byte_count, uplink.get_late_byte_count());
}

void KeyframeScheduler::record_frame(const FrameInfo& info) {
  Track& track = tracks_[info.track];
  if (info.capture_time <= track.newest.capture_time) return;
  if (info.frame_number - track.newest.frame_number >= kMaxFramesInFlight) track = {};
  track.newest = info;
  load_.reset();
  if (!info.is_keyframe) {
    track.delta_frame_size = info.size;
    return;
  }
  const bool is_requested =
      track.request_frame_number && info.frame_number - *track.request_frame_number <= kMaxAnswerFrameCount;
  if (!is_requested && track.keyframe_number) track.keyframe_interval = info.frame_number - *track.keyframe_number;
  track.keyframe_number = info.frame_number;
  track.keyframe_time = info.capture_time;
  track.request_frame_number.reset();
  track.repeat_time = kDistantPast;
}

void KeyframeScheduler::request_keyframes(TimePoint now, const std::map<TrackId, KeyframeDemand>& demands) {
  std::vector<std::pair<TrackId, KeyframeDemand>> candidates;
  std::ranges::copy_if(demands, std::back_inserter(candidates),
                       [this](const auto& entry) { return tracks_.contains(entry.first); });
  std::ranges::stable_sort(candidates, std::greater(),
                           [](const auto& entry) { return entry.second.get_expected_loss(); });
  if (load_ && now >= load_->time + kForecastLifetime) load_.reset();
  if (now >= next_probe_time_) probe_keyframe_sizes(now);
  for (const auto& [id, demand] : candidates) {
    const Track& track = tracks_.at(id);
    if (track.request_frame_number) {
      if (now >= track.repeat_time) request_from_camera(now, id, demand.is_one_layer_sufficient());
      continue;
    }
    const std::optional<uint32_t> frame_count = track.count_frames_before_keyframe();
    const auto wait_time =
        frame_count ? std::optional(*frame_count * context_.get_descriptor(id).period) : std::nullopt;
    // The request replaces the periodic key frame, so it adds only the part of an interval that it cuts off.
    const double tree_cost =
        get_tree_cost(id) * (frame_count ? static_cast<double>(*frame_count) / track.keyframe_interval : 1);
    if (!frame_count && !demand.is_request_due(tree_cost, wait_time)) continue;
    if (!load_ && now < next_forecast_time_) continue;
    Load& load = load_ ? *load_ : load_.emplace(measure_load(now));
    next_forecast_time_ =
        load.time + std::min(std::ssize(load.copies) * kForecastIntervalPerCopy, context_.frame_period / 2);
    const Queues& queues = forecast_request(load, id);
    const double added_cost =
        kLateFrameCost * load.value_per_byte * (queues.get_late_byte_count() - load.queues.get_late_byte_count());
    if (added_cost > demand.get_expected_loss() || !demand.is_request_due(tree_cost + added_cost, wait_time)) continue;
    load.queues.apply_addition(queues);
    load.request_forecasts.clear();
    request_from_camera(now, id, demand.is_one_layer_sufficient());
  }
}

bool KeyframeScheduler::is_refused_for_keyframe_size(TrackId track) const {
  const TrackDescriptor descriptor = context_.get_descriptor(track);
  const auto& children = context_.forest->get_children(track);
  return std::ranges::any_of(context_.forest->list_requested_edges(track), [&](const ChildEdge& edge) {
    const PeerId peer = neighbors_.get_link_peer(edge.child);
    if (edge.is_speculative || peer == PeerId::kNone || std::ranges::count(children, edge.child, &ChildEdge::child) > 0)
      return false;
    const PathStatus path = context_.transport.get_path_status(peer);
    const Duration slack = edge.target_delay - descriptor.publish_delay - path.one_way_delay - kPacedQueueDelay;
    const double max_size = std::min(path.capacity, context_.transport.get_uplink_capacity()).get_byte_count(slack) *
                            kMaxKeyframeSlackShare / path.wire_overhead;
    return tracks_.at(track).delta_frame_size < max_size && descriptor.burst_size > max_size;
  });
}

void KeyframeScheduler::probe_keyframe_sizes(TimePoint now) {
  for (auto& [id, track] : tracks_) {
    const Duration interval = std::max(track.size_probe_interval, kMinSizeProbeInterval);
    if (now < track.keyframe_time + interval || now > track.newest.capture_time + kTrackTimeout) continue;
    track.size_probe_interval = is_refused_for_keyframe_size(id) ? std::min(2 * interval, kMaxSizeProbeInterval) : 0us;
    if (track.size_probe_interval == 0us) continue;
    track.keyframe_time = now;
    next_probe_time_ = now + (kForecastFrameCount * context_.frame_period);
    Load& load = load_ ? *load_ : load_.emplace(measure_load(now));
    const Queues& queues = forecast_request(load, id);
    if (queues.get_late_byte_count() > load.queues.get_late_byte_count()) return;
    load.queues.apply_addition(queues);
    load.request_forecasts.clear();
    return request_from_camera(now, id, /*is_optional=*/true);
  }
}

double KeyframeScheduler::get_tree_cost(TrackId track) const {
  double value = 0;
  for (const ChildEdge& edge : context_.forest->get_children(track)) value += edge.priority;
  return context_.forest->get_keyframe_cost(track) + (kKeyframeLossShare * value);
}

// Appends the next frames of one copy. A child that waits for a key frame gets nothing before it. The frames that it
// gets because of a request are no cost of that request, since admission has reserved their rate.
void KeyframeScheduler::append_jobs(const Load& load, const Copy& copy, bool is_requested,
                                    std::vector<SendJob>& jobs) const {
  const Track& track = tracks_.at(copy.track);
  const TrackDescriptor& descriptor = copy.descriptor;
  const uint32_t due_index = track.request_frame_number ? 0 : track.count_frames_before_keyframe().value_or(UINT32_MAX);
  const uint32_t keyframe_index = is_requested ? 0 : due_index;
  const size_t frame_count =
      std::clamp<size_t>(kMaxForecastJobCount / load.copies.size(), kMinForecastFrameCount, kForecastFrameCount);
  for (uint32_t index = 0; index < frame_count; ++index) {
    if (copy.awaits_keyframe && index < due_index && index != keyframe_index) continue;
    const bool is_keyframe = index == keyframe_index || !descriptor.is_inter_coded;
    const double byte_count = (is_keyframe ? descriptor.burst_size : track.delta_frame_size) * copy.wire_overhead;
    const TimePoint release_time =
        std::max(load.time, track.newest.capture_time + descriptor.publish_delay + ((index + 1) * descriptor.period));
    const Duration duration = get_send_duration(copy.capacity, static_cast<size_t>(byte_count));
    const Duration slack = std::max(copy.departure_delay - descriptor.publish_delay - duration, 0us);
    jobs.push_back({copy.peer, release_time,
                    release_time + duration + std::chrono::round<Duration>(slack * kSourceSlackShare), byte_count});
  }
}

KeyframeScheduler::Load KeyframeScheduler::measure_load(TimePoint now) const {
  const Transport& transport = context_.transport;
  Load load{.time = now, .queues = {.uplink = SendForecast(transport.get_uplink_capacity())}};
  std::vector<SendJob> jobs = transport.list_uplink_jobs(now);
  // Relayed frames arrive at any phase of the tick.
  const Duration step = context_.frame_period / 2;
  const double relayed_byte_count = transport.get_relayed_rate(now).get_byte_count(step);
  for (uint32_t index = 0; index < 2 * kForecastFrameCount; ++index) {
    jobs.push_back({PeerId::kNone, now + (index * step), now + ((index + 2) * step), relayed_byte_count});
  }
  double value = 0;
  double byte_count = 1;
  std::map<PeerId, PathStatus> paths;
  for (const auto& [id, track] : tracks_) {
    if (now > track.newest.capture_time + kTrackTimeout) continue;
    const TrackDescriptor descriptor = context_.get_descriptor(id);
    for (const ChildEdge& edge : context_.forest->get_children(id)) {
      const PeerId peer = neighbors_.get_link_peer(edge.child);
      if (edge.is_speculative || peer == PeerId::kNone) continue;
      const PathStatus& path = paths.contains(peer) ? paths.at(peer) : paths[peer] = transport.get_path_status(peer);
      load.queues.links.try_emplace(peer, path.capacity);
      load.copies.push_back({id, peer, edge.target_delay - path.one_way_delay - kPacedQueueDelay,
                             std::min(path.capacity, transport.get_uplink_capacity()), path.wire_overhead, descriptor,
                             transport.is_awaiting_keyframe(peer, id)});
      if (track.delta_frame_size == 0) continue;
      value += edge.priority;
      byte_count += track.delta_frame_size;
    }
  }
  load.value_per_byte = value / byte_count;
  for (const Copy& copy : load.copies) append_jobs(load, copy, /*is_requested=*/false, jobs);
  load.queues.apply_addition(load.queues.forecast_addition(std::move(jobs)));
  return load;
}

const KeyframeScheduler::Queues& KeyframeScheduler::forecast_request(Load& load, TrackId track) const {
  if (const auto entry = load.request_forecasts.find(track); entry != load.request_forecasts.end())
    return entry->second;
  std::vector<SendJob> jobs;
  for (const Copy& copy : load.copies) {
    if (copy.track != track) continue;
    const size_t start_index = jobs.size();
    append_jobs(load, copy, /*is_requested=*/false, jobs);
    for (SendJob& job : std::span(jobs).subspan(start_index)) job.byte_count = -job.byte_count;
    append_jobs(load, copy, /*is_requested=*/true, jobs);
  }
  return load.request_forecasts.emplace(track, load.queues.forecast_addition(std::move(jobs))).first->second;
}

void KeyframeScheduler::request_from_camera(TimePoint now, TrackId id, bool is_optional) {
  Track& track = tracks_.at(id);
  track.request_frame_number = track.request_frame_number.value_or(track.newest.frame_number);
  track.repeat_time = now + (2 * std::max(context_.get_descriptor(id).period, context_.frame_period));
  cameras_.send_keyframe_request(
      now, {.track = id, .newest_frame_number = track.newest.frame_number, .is_optional = is_optional});
}

}  // namespace viewcast
