#include "core/gateway/encoder_advisor.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace viewcast {
namespace {

// An encoder that was paused restarts with a key frame, so a layer stays requested this long after its last request.
constexpr Duration kRequestHoldTime = 2s;
constexpr Duration kPeakRateTimeConstant = 30s;
// The queue that pacing keeps in the network, and the peer's downlink queue.
constexpr Duration kQueueDelay = 15ms;
constexpr double kTypicalWireOverhead = 1.05;
// The largest share of the uplink that the advice leaves to relayed tracks. Without a limit, lowering the site's own
// rates would free capacity, which further relayed tracks would then take.
constexpr double kMaxRelayedShare = 0.5;
// A smaller change is within an encoder's own error.
constexpr double kMinRelativeChange = 0.1;
// The rate of an encoder that keeps to its advice, relative to target_rate. max_frame_size may hold it lower.
constexpr double kMinFollowingRatio = 0.5;
constexpr double kMaxFollowingRatio = 1.25;
// A camera that follows its advice has changed its measured rate by kMinRelativeChange within this time.
constexpr Duration kAdviceResponseTime = 3s;

bool is_significant_change(double value, double previous) {
  return std::abs(value - previous) > kMinRelativeChange * previous;
}

void update_advice(LayerAdvice& advice, const LayerAdvice& derived) {
  if (is_significant_change(derived.target_rate.to_bps(), advice.target_rate.to_bps()))
    advice.target_rate = derived.target_rate;
  for (const auto size : {&LayerAdvice::max_frame_size, &LayerAdvice::max_keyframe_size}) {
    if (is_significant_change(derived.*size, advice.*size)) advice.*size = derived.*size;
  }
}

}  // namespace

void EncoderAdvisor::advance(TimePoint now) {
  if (!context_.is_serving()) return tracks_.clear();
  if (!timer_.poll_expiry(now)) return;
  std::vector<TrackId> ids;
  std::vector<AdvisedTrack> tracks;
  std::map<uint16_t, std::vector<LayerAdvice>> camera_advice;
  for (const uint16_t camera_index : cameras_.list_camera_indexes()) {
    camera_advice[camera_index] = {};
    TrackId id{context_.site, camera_index};
    for (const TrackDescriptor& descriptor : context_.forest->get_layers(id.get_stream())) {
      tracks.push_back(describe_track(now, ids.emplace_back(id), descriptor));
      ++id.layer;
    }
  }
  const BitRate uplink_capacity = context_.transport.get_uplink_capacity() / kTypicalWireOverhead;
  const BitRate relayed_rate = std::min(context_.transport.get_relayed_rate(now), uplink_capacity * kMaxRelayedShare);
  const std::vector<LayerAdvice> results = derive_advice(uplink_capacity - relayed_rate, tracks);
  for (size_t index = 0; index < ids.size(); ++index) {
    const TrackId id = ids[index];
    Track& track = tracks_.at(id);
    update_advice(track.advice, results[index]);
    // Without dependent frames, the key frames of all tracks share every tick.
    if (!context_.get_descriptor(id).is_inter_coded) track.advice.max_keyframe_size = track.advice.max_frame_size;
    track.advice.is_requested = now < track.request_time + kRequestHoldTime;
    std::vector<LayerAdvice>& advice = camera_advice.at(id.camera_index);
    for (LayerAdvice& lower : advice) lower.is_requested |= track.advice.is_requested;
    advice.push_back(track.advice);
  }
  for (auto& [camera_index, advice] : camera_advice) cameras_.set_advice(now, camera_index, std::move(advice));
}

BitRate EncoderAdvisor::get_unadvised_rate(TrackId id) const {
  const auto entry = tracks_.find(id);
  if (entry == tracks_.end()) return {};
  const Track& track = entry->second;
  const BitRate target_rate = track.advice.target_rate;
  const bool is_following =
      track.previous_rate > target_rate * kMinFollowingRatio && track.previous_rate < target_rate * kMaxFollowingRatio;
  return is_following && track.highest_rate > target_rate * kMaxFollowingRatio ? track.highest_rate : BitRate();
}

void EncoderAdvisor::Track::update_highest_rate(TimePoint now, BitRate rate, bool is_paused) {
  const bool is_own_rate = relation != AdviceRelation::kMayLimit && now >= relation_start_time + kAdviceResponseTime;
  highest_rate = is_own_rate ? rate : std::max(highest_rate, rate);

  const BitRate target_rate = advice.target_rate;
  AdviceRelation new_relation = AdviceRelation::kMayLimit;
  if (target_rate == BitRate() || target_rate >= highest_rate) new_relation = AdviceRelation::kAllowsHighestRate;
  // An encoder far below highest_rate may have followed its advice down to its minimum rate.
  if (rate > std::max(target_rate * kMaxFollowingRatio, highest_rate * kMinFollowingRatio) && target_rate > BitRate())
    new_relation = AdviceRelation::kExceeded;
  if (is_paused) new_relation = AdviceRelation::kMayLimit;
  const bool is_responding = new_relation == AdviceRelation::kExceeded && !is_own_rate &&
                             rate < relation_start_rate * (1 - kMinRelativeChange);
  if (std::exchange(relation, new_relation) == new_relation && !is_responding) return;
  relation_start_time = now;
  relation_start_rate = rate;
}

// Returns the requested edges. A site withdraws its requests for the layers above a refused one. Those still count,
// since their encoders would otherwise return to the rates that did not fit.
std::vector<ChildEdge> EncoderAdvisor::update_requests(TimePoint now, TrackId id) {
  std::vector<ChildEdge> edges = context_.forest->list_requested_edges(id);
  std::map<SiteId, SiteRequest>& requests = tracks_.at(id).requests;
  auto previous_requests = std::exchange(requests, {});
  const std::span children = context_.forest->get_children(id);
  for (const ChildEdge& edge : edges) {
    if (!edge.is_speculative)
      requests[edge.child] = {edge, now, std::ranges::count(children, edge.child, &ChildEdge::child) > 0};
  }
  if (id.layer == 0) return edges;
  for (const auto& [site, lower] : tracks_.at(make_track_id(id.get_stream(), id.layer - 1)).requests) {
    const auto previous = previous_requests.find(site);
    if (previous == previous_requests.end() || requests.contains(site)) continue;
    const TimePoint time = lower.is_granted ? previous->second.time : lower.time;
    if (now < time + kRequestHoldTime) requests[site] = {edges.emplace_back(std::move(previous->second.edge)), time};
  }
  return edges;
}

AdvisedTrack EncoderAdvisor::describe_track(TimePoint now, TrackId id, const TrackDescriptor& descriptor) {
  Track& state = tracks_.try_emplace(id, Track{.request_time = now}).first->second;
  // A rate must last for two frames: that of a new track is measured from its first key frame.
  const BitRate rate = std::min(std::exchange(state.previous_rate, descriptor.rate), descriptor.rate);
  const double decay = std::exp(-to_seconds(context_.frame_period) / to_seconds(kPeakRateTimeConstant));
  state.peak_rate = std::max(state.peak_rate * decay, rate);
  // The advice limits the frame size, not the frame rate. A slower camera's first rates assume the space's period.
  const Duration previous_period = std::exchange(state.previous_period, descriptor.period);
  if (descriptor.period > Duration() && descriptor.period != previous_period)
    state.highest_rate = state.highest_rate * (to_seconds(previous_period) / to_seconds(descriptor.period));
  state.update_highest_rate(now, rate, /*is_paused=*/id.layer > 0 && !state.advice.is_requested);

  AdvisedTrack track{.period = descriptor.period,
                     .peak_rate = std::max(state.peak_rate, descriptor.rate),
                     .is_base_layer = id.layer == 0 && descriptor.layer_count > 1,
                     .is_upper_layer = id.layer > 0};
  // A recorded stream's top layer gets no copies, and so no limit. Its lower layers still fit the other sites' lines.
  const bool is_top_layer = id.layer > 0 && id.layer + 1 == descriptor.layer_count;
  bool is_unlimited = false;
  for (const ViewerSubscription& subscription : std::views::values(viewers_.get_subscribers(id.get_stream()))) {
    if (id.layer >= subscription.layer_count) continue;
    state.request_time = now;
    is_unlimited |= is_top_layer && subscription.needs_full_quality;
    if (subscription.is_ranked) track.local_value += subscription.weight * descriptor.utility;
  }
  if (context_.forest->has_edge_demand(id)) state.request_time = now;
  for (const ChildEdge& edge : update_requests(now, id)) {
    state.request_time = now;
    const PeerId peer = neighbors_.get_link_peer(edge.child);
    if (is_unlimited || edge.is_speculative || edge.priority < kMaxEdgeValue || peer == PeerId::kNone) continue;
    const PathStatus path = context_.transport.get_path_status(peer);
    track.copies.push_back({.child = edge.child,
                            .value = edge.priority,
                            .slack = edge.target_delay - descriptor.publish_delay - path.one_way_delay - kQueueDelay,
                            .link_capacity = path.capacity / path.wire_overhead});
  }
  return track;
}

}  // namespace viewcast
