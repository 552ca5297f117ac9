#include "core/edge_feed/edge_feed.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/forest/admission.h"
#include "core/forest/price_curve.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// Updates follow a change after the first interval, and the capacity estimates after the second.
constexpr Duration kMinUpdateInterval = 10ms;
constexpr Duration kMaxUpdateInterval = 100ms;
// Descriptors and the figures of refusals change all the time, so only a new state or cause is sent sooner.
constexpr Duration kStatusInterval = 500ms;
// A layer that is sent bids this much more, so that the noise of weights and rates does not exchange layers.
constexpr float kHoldFactor = 1.5F;
// In the uplink, a frame for an edge follows the frames of any rank for sites.
constexpr float kPriorityFactor = 0.005F;
// The edge needs this much of the audience's deadline for its own hop.
constexpr double kLastHopDeadlineShare = 0.05;

bool has_same_states(const StreamStatus& first, const StreamStatus& second) {
  const auto has_same_state = [](const auto& left, const auto& right) {
    return left.state == right.state && left.detail.has_same_cause(right.detail);
  };
  return first.stream == second.stream && has_same_state(first, second) &&
         std::ranges::equal(first.layers, second.layers, has_same_state);
}

// The requested layers that the source has or expects. A stream without descriptors counts as one layer.
size_t count_available_layers(const StreamStatus& status, size_t requested_count) {
  if (is_refusal(status.state)) return 0;
  const auto refused = std::ranges::find_if(status.layers, is_refusal, &LayerStatus::state);
  return std::clamp<size_t>(refused - status.layers.begin(), 1, requested_count);
}

// Refuses the layers from first_layer on, unless the source does.
StreamStatus refuse_layers(StreamStatus status, size_t first_layer, const RefusalDetail& refusal) {
  if (first_layer == 0 && !is_refusal(status.state)) {
    status.state = StreamState::kNoBandwidth;
    status.detail = refusal;
  }
  for (size_t layer = first_layer; layer < status.layers.size(); ++layer) {
    if (is_refusal(status.layers[layer].state)) continue;
    status.layers[layer].state = StreamState::kNoBandwidth;
    status.layers[layer].detail = layer == 0 ? RefusalDetail() : refusal;
  }
  return status;
}

}  // namespace

void EdgeFeed::add_child(PeerId peer, const Identity& identity) {
  children_[peer].identity = identity;
}

void EdgeFeed::remove_child(PeerId peer) {
  has_new_demand_ |= is_fed(peer);
  children_.erase(peer);
}

bool EdgeFeed::receive_demand(PeerId peer, ByteSpan bytes) {
  std::optional<EdgeDemand> demand = parse_edge_demand(bytes);
  if (!demand) return false;
  Child& child = children_.at(peer);
  child.is_selected = demand->is_selected;
  child.is_draining = demand->is_draining;
  child.deadline = demand->deadline;
  child.max_weight = 0;
  std::map<StreamId, Stream> previous_streams = std::exchange(child.streams, {});
  for (EdgeStreamDemand& entry : demand->streams) {
    Stream& stream = child.streams[entry.stream];
    if (auto previous = previous_streams.extract(entry.stream)) stream = std::move(previous.mapped());
    stream.source_status.stream = entry.stream;
    stream.weights = std::move(entry.weights);
    child.max_weight = std::max(child.max_weight, std::ranges::max(stream.weights));
    if (stream.sent_layer_count > stream.weights.size())
      set_sent_layer_count(kDistantPast, peer, child, stream, static_cast<uint8_t>(stream.weights.size()));
  }
  for (Stream& stream : std::views::values(previous_streams))
    set_sent_layer_count(kDistantPast, peer, child, stream, 0);
  has_new_demand_ = true;
  return true;
}

bool EdgeFeed::receive_loads(PeerId peer, ByteSpan bytes) {
  std::optional<EdgeLoads> loads = parse_edge_loads(bytes);
  if (loads) children_.at(peer).loads = std::move(loads->edges);
  return loads.has_value();
}

void EdgeFeed::release_streams(PeerId peer, Child& child) {
  for (Stream& stream : std::views::values(child.streams)) set_sent_layer_count(kDistantPast, peer, child, stream, 0);
}

bool EdgeFeed::update_children(TimePoint now, const FeedState& state) {
  has_new_demand_ |= std::exchange(is_serving_, state.is_serving) != state.is_serving;
  const auto needs_slot = [&](PeerId peer, const Child& child) {
    return child.is_selected && now <= transport_.get_last_receive_time(peer) + kEdgeTimeout;
  };
  std::array<size_t, 2> slot_counts{};
  const auto get_slot_count = [&](const Child& child) -> size_t& { return slot_counts.at(child.is_draining ? 1 : 0); };
  for (auto& [peer, child] : children_) {
    const bool keeps_slot = child.has_slot && needs_slot(peer, child) && get_slot_count(child) < state.max_child_count;
    has_new_demand_ |= std::exchange(child.has_slot, keeps_slot) != keeps_slot;
    get_slot_count(child) += keeps_slot ? 1 : 0;
  }
  const auto has_free_slot = [&](const Child& child) {
    return state.accepts_new_children && get_slot_count(child) < state.max_child_count;
  };
  for (auto& [peer, child] : children_) {
    if (child.has_slot || !has_free_slot(child) || !needs_slot(peer, child)) continue;
    child.has_slot = has_new_demand_ = true;
    ++get_slot_count(child);
  }
  for (auto& [peer, child] : children_) {
    if (has_new_demand_) transport_.set_probing(peer, is_fed(peer));
    if (has_new_demand_ && !is_fed(peer)) release_streams(peer, child);
    EdgeOffer offer = state.offer;
    offer.is_available &=
        (child.has_slot || has_free_slot(child)) && now <= transport_.get_last_receive_time(peer) + kOfferTimeout;
    offer.sibling_count = static_cast<uint16_t>(slot_counts[0] + slot_counts[1] - (child.has_slot ? 1 : 0));
    if (offer == child.sent_offer) continue;
    transport_.set_state(now, peer, Topic::kEdgeOffer, encode_message(offer));
    child.sent_offer = std::move(offer);
  }
  are_statuses_stale_ |= has_new_demand_;
  const bool has_new_admission = std::exchange(has_new_admission_, false);
  return std::exchange(has_new_demand_, false) || has_new_admission;
}

TimePoint EdgeFeed::update_tracks(TimePoint now) {
  if (children_.empty()) {
    used_reserved_rate_ = {};
    return kNever;
  }
  const TimePoint due_time = update_time_ + (are_statuses_stale_ ? kMinUpdateInterval : kMaxUpdateInterval);
  if (now < due_time) return due_time;
  update_time_ = now;
  are_statuses_stale_ = false;
  for (auto& [peer, child] : children_) {
    if (!is_fed(peer)) continue;
    for (auto& [id, stream] : child.streams) stream.source_status = source_.get_stream_status(now, peer, id);
  }
  admit_layers(now);
  for (auto& [peer, child] : children_) send_statuses(now, peer, child);
  return has_new_admission_ ? now : now + kMaxUpdateInterval;
}

void EdgeFeed::admit_layers(TimePoint now) {
  struct Request {
    PeerId peer = PeerId::kNone;
    Stream* stream = nullptr;
    Budget* link = nullptr;
    bool uses_uplink = false;
    double wire_overhead = 1;
    size_t layer_count = 0;  // At first those that are available, and then those that fit.
  };
  std::map<PeerId, Budget> links;
  std::vector<Request> requests;
  for (auto& [peer, child] : children_) {
    if (!is_fed(peer)) continue;
    const PathStatus path = transport_.get_path_status(peer);
    Budget& link = links[peer] = make_budget(path.capacity);
    for (Stream& stream : std::views::values(child.streams)) {
      stream.refusal = {};
      requests.push_back({peer, &stream, &link, child.identity.get_site_id() != site_, path.wire_overhead,
                          count_available_layers(stream.source_status, stream.weights.size())});
    }
  }
  const FeedUplink uplink = requests.empty() ? FeedUplink() : source_.measure_uplink();
  // Admits the layers in [first_layer, end_layer) of each request, and returns their rate in the uplink.
  const auto admit_range = [&](size_t first_layer, size_t end_layer, BitRate uplink_rate) {
    Budget uplink_budget = make_budget(std::max(uplink_rate, BitRate()));
    std::vector<Claim> claims;
    for (size_t index = 0; index < requests.size(); ++index) {
      const Request& request = requests[index];
      const std::vector<LayerStatus>& layers = request.stream->source_status.layers;
      float density = kInfiniteCost;
      for (size_t layer = first_layer; layer < std::min({end_layer, request.layer_count, layers.size()}); ++layer) {
        const TrackDescriptor& descriptor = layers[layer].descriptor;
        const bool is_sent = layer < request.stream->sent_layer_count;
        const float value = request.stream->weights[layer] * (layer == 0 ? 1 : descriptor.utility);
        density = std::min(density, get_density(value * (is_sent ? kHoldFactor : 1), descriptor.rate));
        claims.push_back({.index = (index * kMaxLayerCount) + layer,
                          .density = density,
                          .rate = descriptor.rate * request.wire_overhead,
                          .budgets = {request.link, request.uses_uplink ? &uplink_budget : nullptr},
                          .was_admitted = is_sent,
                          .group = index});
      }
    }
    admit_claims(claims);
    for (const Claim& claim : claims) {
      Request& request = requests[claim.index / kMaxLayerCount];
      const size_t layer = claim.index % kMaxLayerCount;
      if (claim.full_budget == nullptr || layer >= request.layer_count) continue;
      request.layer_count = layer;
      request.stream->refusal =
          claim.full_budget == request.link
              ? RefusalDetail::make_link_full(site_, children_.at(request.peer).identity.get_site_id(),
                                              round_rate(request.link->capacity))
              : RefusalDetail::make_uplink_full(site_, round_rate(uplink.capacity));
    }
    return uplink_budget.admitted_rate;
  };
  base_rate_ = admit_range(0, 1, std::max(uplink.idle_rate, uplink.reserved_rate));
  total_rate_ = base_rate_ + admit_range(1, kMaxLayerCount, uplink.idle_rate - base_rate_);
  used_reserved_rate_ = std::min(base_rate_, uplink.reserved_rate);
  is_uplink_shared_ = uplink.reserved_rate < uplink.capacity;
  exceeds_reserved_rate_ = base_rate_ > uplink.reserved_rate;
  for (const Request& request : requests) {
    const bool fits = request.stream->refusal.cause == RefusalCause::kNone;
    const auto admitted_count = static_cast<uint8_t>(fits ? kMaxLayerCount : request.layer_count);
    has_new_admission_ |= std::exchange(request.stream->admitted_layer_count, admitted_count) != admitted_count;
    set_sent_layer_count(now, request.peer, children_.at(request.peer), *request.stream,
                         static_cast<uint8_t>(request.layer_count));
  }
}

// `now` is used only if the count rises.
void EdgeFeed::set_sent_layer_count(TimePoint now, PeerId peer, const Child& child, Stream& stream,
                                    uint8_t layer_count) {
  const StreamId id = stream.source_status.stream;
  const uint8_t previous_count = std::exchange(stream.sent_layer_count, layer_count);
  for (uint8_t layer = layer_count; layer < previous_count; ++layer)
    transport_.cancel_track(peer, make_track_id(id, layer));
  for (uint8_t layer = previous_count; layer < layer_count; ++layer) {
    for (const FramePointer& frame : transport_.get_cached_frames(make_track_id(id, layer)))
      send_frame(now, peer, child, stream, frame);
  }
}

void EdgeFeed::forward_frame(TimePoint now, const FramePointer& frame) {
  const FrameInfo& info = frame->get_info();
  for (auto& [peer, child] : children_) {
    const auto entry = child.streams.find(info.track.get_stream());
    if (entry == child.streams.end() || info.track.layer >= entry->second.sent_layer_count) continue;
    Stream& stream = entry->second;
    send_frame(now, peer, child, stream, frame);
    if (!info.is_keyframe) continue;
    stream.keyframe_numbers.at(info.track.layer) = info.frame_number;
    if (std::ranges::count(stream.keyframe_numbers, info.frame_number) >= stream.sent_layer_count)
      stream.joint_keyframe_time = info.capture_time;
  }
}

void EdgeFeed::send_frame(TimePoint now, PeerId peer, const Child& child, const Stream& stream,
                          const FramePointer& frame) {
  const FrameInfo& info = frame->get_info();
  if (!source_.may_send(peer, info)) return;
  const std::vector<LayerStatus>& layers = stream.source_status.layers;
  const auto upper_layers = layers | std::views::take(stream.sent_layer_count) | std::views::drop(info.track.layer + 1);
  const TimePoint deadline =
      info.capture_time + std::chrono::round<Duration>(child.deadline * (1 - kLastHopDeadlineShare));
  transport_.send_frame(
      now, peer, frame,
      {.priority = kPriorityFactor * stream.weights[info.track.layer] / child.max_weight,
       .arrival_deadline = deadline,
       .arrival_target = deadline,
       .is_speculative = is_uplink_shared_ && (info.track.layer > 0 || exceeds_reserved_rate_),
       .descriptor = info.track.layer < layers.size() ? layers[info.track.layer].descriptor : TrackDescriptor(),
       .has_inter_coded_upper_layer = std::ranges::any_of(
           upper_layers, [](const LayerStatus& layer) { return layer.descriptor.is_inter_coded; })});
}

void EdgeFeed::send_statuses(TimePoint now, PeerId peer, Child& child) {
  EdgeStatuses message;
  for (const Stream& stream : std::views::values(child.streams)) {
    if (!is_fed(peer)) break;
    const bool fits = stream.refusal.cause == RefusalCause::kNone;
    message.streams.push_back(fits ? stream.source_status
                                   : refuse_layers(stream.source_status, stream.sent_layer_count, stream.refusal));
  }
  const bool has_new_state = !std::ranges::equal(message.streams, child.sent_statuses, has_same_states);
  if (!has_new_state && (message.streams.empty() || now < child.status_time + kStatusInterval)) return;
  message.site_names = source_.list_site_names(message.streams);
  message.site_names.push_back(site_name_);
  transport_.set_state(now, peer, Topic::kEdgeStatuses, encode_message(message), /*is_urgent=*/false);
  child.sent_statuses = std::move(message.streams);
  child.status_time = now;
}

StreamWeights EdgeFeed::sum_weights(bool includes_refused) const {
  StreamWeights sums;
  for (const auto& [peer, child] : children_) {
    if (!is_fed(peer)) continue;
    for (const auto& [id, stream] : child.streams) {
      const size_t layer_count =
          std::min<size_t>(stream.weights.size(), includes_refused ? kMaxLayerCount : stream.admitted_layer_count);
      for (size_t layer = 0; layer < layer_count; ++layer) sums[id].at(layer) += stream.weights[layer];
    }
  }
  return sums;
}

std::vector<AudienceStream> EdgeFeed::list_audience_streams(const Child& child, bool is_origin) {
  float weight_sum = 0;
  std::vector<AudienceStream> entries;
  for (const Stream& stream : std::views::values(child.streams)) {
    if (stream.weights[0] <= kIdleEdgeWeight) continue;
    weight_sum += stream.weights[0];
    const bool fits = stream.refusal.cause == RefusalCause::kNone;
    if (!is_origin && (fits || stream.sent_layer_count > 0)) continue;
    StreamStatus status =
        fits ? stream.source_status : refuse_layers(stream.source_status, stream.sent_layer_count, stream.refusal);
    const auto request_count =
        std::ranges::count_if(stream.weights, [](float weight) { return weight > kIdleEdgeWeight; });
    status.layers.resize(std::min<size_t>(status.layers.size(), request_count));
    if (std::ranges::none_of(status.layers, is_refusal, &LayerStatus::state)) status.layers.clear();
    entries.push_back({std::move(status), stream.weights[0]});
  }
  std::ranges::stable_sort(entries, std::greater(), &AudienceStream::share);
  entries.resize(std::min(entries.size(), kMaxRankingLength));
  for (AudienceStream& entry : entries) entry.share /= weight_sum;
  return entries;
}

std::vector<EdgeLoad> EdgeFeed::list_loads(bool is_origin) const {
  // An edge that has just moved is still listed by its previous parent.
  std::map<std::string, EdgeLoad> loads;
  for (const auto& [peer, child] : children_) {
    if (!is_fed(peer)) continue;
    for (const EdgeLoad& load : child.loads) {
      if (loads.size() < EdgeLoads::kMaxEdgeCount) loads.emplace(load.name, load);
    }
    const auto entry = loads.find(format_member_name(child.identity));
    std::vector<AudienceStream> streams = list_audience_streams(child, is_origin);
    if (entry != loads.end() && !streams.empty()) entry->second.streams = std::move(streams);
  }
  const auto values = std::views::values(loads);
  return {values.begin(), values.end()};
}

bool EdgeFeed::is_fed(PeerId peer) const {
  const auto child = children_.find(peer);
  return is_serving_ && child != children_.end() && child->second.has_slot;
}

bool EdgeFeed::is_sent(PeerId peer, TrackId track) const {
  if (!is_fed(peer)) return false;
  const std::map<StreamId, Stream>& streams = children_.at(peer).streams;
  const auto stream = streams.find(track.get_stream());
  return stream != streams.end() && track.layer < stream->second.sent_layer_count;
}

std::vector<TrackId> EdgeFeed::list_sent_tracks(PeerId peer) const {
  std::vector<TrackId> tracks;
  for (const auto& [id, stream] : children_.at(peer).streams) {
    for (uint8_t layer = 0; layer < stream.sent_layer_count; ++layer) tracks.push_back(make_track_id(id, layer));
  }
  return tracks;
}

TimePoint EdgeFeed::get_joint_keyframe_time(PeerId peer, StreamId stream) const {
  return children_.at(peer).streams.at(stream).joint_keyframe_time;
}

size_t EdgeFeed::count_fed_children() const {
  return static_cast<size_t>(
      std::ranges::count_if(std::views::keys(children_), [this](PeerId peer) { return is_fed(peer); }));
}

}  // namespace viewcast
