#include "core/edge/upstream_mirror.h"

#include <algorithm>
#include <utility>

#include "core/wire/codec.h"
#include "core/wire/dancer_messages.h"

namespace viewcast {
namespace {

// In the order in which they are applied.
constexpr std::array kMirroredTopics{Topic::kTimeReference,   Topic::kSpaceTiming, Topic::kSpaceLayout,
                                     Topic::kDancerPositions, Topic::kDataCatalog, Topic::kEdgeStatuses};

bool is_requested(std::span<const EdgeStreamDemand> demands, StreamId stream) {
  return std::ranges::binary_search(demands, stream, {}, &EdgeStreamDemand::stream);
}

bool is_valid_status(const StreamStatus& status) {
  return status.layers.size() <= kMaxLayerCount &&
         std::ranges::all_of(status.layers, is_valid_descriptor, &LayerStatus::descriptor);
}

}  // namespace

UpstreamMirror::UpstreamMirror(Transport& transport, const ParentSelector& parents, const Identity& identity,
                               Duration deadline, uint32_t clock_id, InputHandler handle_input)
    : transport_(transport),
      parents_(parents),
      site_(identity.get_site_id()),
      deadline_(deadline),
      clock_id_(clock_id),
      handle_input_(std::move(handle_input)),
      site_names_{identity.site_name} {}

bool UpstreamMirror::is_mirrored_topic(Topic topic) {
  return std::ranges::count(kMirroredTopics, topic) > 0;
}

void UpstreamMirror::mark_state_changed(PeerId peer, Topic topic) {
  if (peer == source_) changed_topics_.insert(topic);
}

const ByteVector* UpstreamMirror::find_state(PeerId peer, Topic topic) const {
  const std::map<Topic, ByteVector>& states = parents_.get_peers().at(peer).states;
  const auto state = states.find(topic);
  return state == states.end() ? nullptr : &state->second;
}

void UpstreamMirror::update_states(TimePoint now, std::span<const EdgeStreamDemand> demands) {
  if (std::exchange(source_, parents_.get_active_peer()) != parents_.get_active_peer())
    changed_topics_ = {kMirroredTopics.begin(), kMirroredTopics.end()};
  const std::set<Topic> topics = std::exchange(changed_topics_, {});
  if (source_ == PeerId::kNone) {
    report_missing_parent(now, demands);
  } else {
    loss_time_ = kNever;
    update_clock(now, topics.contains(Topic::kTimeReference));
    for (const Topic topic : kMirroredTopics) {
      if (const ByteVector* value = topics.contains(topic) ? find_state(source_, topic) : nullptr)
        apply_state(now, topic, *value);
    }
  }
  if (statuses_.size() > demands.size()) forget_statuses(now, demands);
}

void UpstreamMirror::apply_state(TimePoint now, Topic topic, const ByteVector& value) {
  if (topic == Topic::kTimeReference) return;
  if (topic == Topic::kSpaceTiming) return apply_timing(now, value);
  if (topic == Topic::kDataCatalog) catalog_ = value;
  if (topic != Topic::kEdgeStatuses) return handle_input_(now, UpstreamState{.topic = topic, .value = value});
  std::optional<EdgeStatuses> message = decode_message<EdgeStatuses>(value);
  if (!message || message->streams.size() > kMaxEdgeStreamCount ||
      !std::ranges::all_of(message->streams, is_valid_status))
    return;
  site_names_.resize(1);
  for (std::string& name : message->site_names) {
    if (is_valid_name(name) && std::ranges::count(site_names_, name) == 0) site_names_.push_back(std::move(name));
  }
  update_statuses(now, std::move(message->streams));
}

void UpstreamMirror::apply_timing(TimePoint now, const ByteVector& value) {
  std::optional<SpaceTiming> timing = decode_message<SpaceTiming>(value);
  if (!timing) return;
  timing->deadline = deadline_;
  timing->clock_id = clock_id_;
  timing->tick_time = transport_.to_local_time(source_, timing->tick_time);
  timing->move = {};  // Only publishers follow the ticks exactly.
  handle_input_(now, UpstreamState{.topic = Topic::kSpaceTiming, .value = encode_message(*timing)});
}

void UpstreamMirror::update_statuses(TimePoint now, std::vector<StreamStatus> statuses) {
  std::erase_if(statuses, [this](const StreamStatus& status) {
    const auto previous = statuses_.find(status.stream);
    return previous != statuses_.end() && encode_message(EdgeStatuses{.streams = {previous->second}}) ==
                                              encode_message(EdgeStatuses{.streams = {status}});
  });
  if (statuses.empty()) return;
  for (const StreamStatus& status : statuses) statuses_[status.stream] = status;
  handle_input_(now, UpstreamStatuses{.streams = std::move(statuses), .site_names = site_names_});
}

void UpstreamMirror::update_clock(TimePoint now, bool is_stale) {
  const PacketEstimate hop = transport_.find_peer_clock(source_)->get_packet_estimate(now);
  if (!is_stale && published_hop_ && now < published_hop_->time + kEdgeClockLifetime &&
      is_hop_covered(*published_hop_, hop))
    return;
  const ByteVector* value = find_state(source_, Topic::kTimeReference);
  const std::optional<GatewayClock> parent = value == nullptr ? std::nullopt : decode_message<GatewayClock>(*value);
  if (!parent || !parent->reference.is_valid() || !std::ranges::all_of(parent->peer_clocks, &PeerClockBound::is_valid))
    return;
  std::vector<OriginClock> origin_clocks;
  for (const auto& [peer, entry] : parents_.get_peers()) {
    if (entry.identity.role != Role::kGateway || parents_.get_use(peer) == ParentUse::kNone) continue;
    const ByteVector* timing = find_state(peer, Topic::kSpaceTiming);
    const uint32_t clock_id =
        timing == nullptr ? 0 : decode_message<SpaceTiming>(*timing).value_or(SpaceTiming{}).clock_id;
    if (clock_id != 0) origin_clocks.push_back({clock_id, transport_.find_peer_clock(peer)->get_packet_estimate(now)});
  }
  published_hop_ = hop;
  const GatewayClock clock = translate_parent_clock(*parent, hop, origin_clocks);
  handle_input_(now, UpstreamClock{.clock_id = clock_id_, .gateway_clock = encode_message(clock)});
}

void UpstreamMirror::report_missing_parent(TimePoint now, std::span<const EdgeStreamDemand> demands) {
  loss_time_ = std::min(loss_time_, now);
  if (std::optional<DataCatalog> catalog = catalog_.empty() ? std::nullopt : parse_data_catalog(catalog_)) {
    for (DataRoute& route : catalog->routes) route.state = std::max(route.state, DataTrackState::kUnreachable);
    handle_input_(now, UpstreamState{.topic = Topic::kDataCatalog, .value = encode_message(*catalog)});
    handle_input_(now, UpstreamState{.topic = Topic::kDancerPositions, .value = encode_message(SpaceDancers{})});
  }
  catalog_.clear();
  const Duration duration = std::chrono::floor<std::chrono::seconds>(now - loss_time_);
  std::vector<StreamStatus> statuses;
  for (const EdgeStreamDemand& demand : demands) {
    const RefusalDetail detail = RefusalDetail::make_no_frames(demand.stream.site, site_, duration);
    const auto previous = statuses_.find(demand.stream);
    if (previous != statuses_.end() && previous->second.detail == detail) continue;
    StreamStatus& status = statuses.emplace_back(get_status(demand.stream));
    status = {.stream = demand.stream, .state = StreamState::kUnreachable, .detail = detail, .layers = status.layers};
    for (LayerStatus& layer : status.layers) layer = {StreamState::kUnreachable, layer.descriptor, detail};
  }
  update_statuses(now, std::move(statuses));
}

void UpstreamMirror::forget_statuses(TimePoint now, std::span<const EdgeStreamDemand> demands) {
  UpstreamStatuses forgotten;
  std::erase_if(statuses_, [&](const auto& entry) {
    if (is_requested(demands, entry.first)) return false;
    forgotten.streams.push_back({.stream = entry.first});
    return true;
  });
  handle_input_(now, std::move(forgotten));
}

StreamStatus UpstreamMirror::get_status(StreamId stream) const {
  const auto status = statuses_.find(stream);
  return status == statuses_.end() ? StreamStatus{.stream = stream} : status->second;
}

SendOptions UpstreamMirror::describe_track(TrackId track) const {
  SendOptions options;
  const auto status = statuses_.find(track.get_stream());
  for (size_t layer = track.layer; status != statuses_.end() && layer < status->second.layers.size(); ++layer) {
    const TrackDescriptor& descriptor = status->second.layers[layer].descriptor;
    if (layer == track.layer) options.descriptor = descriptor;
    options.has_inter_coded_upper_layer |= layer > track.layer && descriptor.is_inter_coded;
  }
  return options;
}

}  // namespace viewcast
