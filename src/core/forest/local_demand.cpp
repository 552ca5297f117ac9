#include "core/forest/local_demand.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/forest/edge_consumers.h"
#include "core/forest/objective.h"
#include "core/forest/routes.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

// A frame that arrives after the deadline of its instant's earliest capture costs the viewer that capture.
constexpr float kCaptureLagShare = 0.5F;
constexpr Duration kTurnoverTimeConstant = 3s;
// From this many views on, they are not sampled with every update of the trees.
constexpr size_t kMinSampledViewCount = 64;
constexpr Duration kSampleInterval = 125ms;

void limit_stream_count(std::vector<ViewDemand>& views, std::map<StreamId, float>& weights) {
  if (weights.size() <= LocalDemand::kMaxStreamCount) return;
  std::vector<std::pair<StreamId, float>> streams(weights.begin(), weights.end());
  std::ranges::stable_sort(streams, std::greater(), &std::pair<StreamId, float>::second);
  weights = {streams.begin(), streams.begin() + LocalDemand::kMaxStreamCount};
  const auto is_excess = [&](const StreamDemand& demand) { return !weights.contains(demand.stream); };
  for (ViewDemand& view : views) {
    std::erase_if(view.streams, is_excess);
    std::erase_if(view.predicted, is_excess);
  }
}

}  // namespace

void LocalDemand::set_views(std::vector<ViewDemand> views) {
  std::map<StreamId, float> weights;
  for (const ViewDemand& view : views) {
    for (const StreamDemand& demand : view.streams) weights[demand.stream] += demand.weight;
    for (const StreamDemand& demand : view.predicted) weights.try_emplace(demand.stream);
  }
  limit_stream_count(views, weights);
  // The first views, also those after a takeover, are no change.
  if (!weights_.empty() && weights != weights_) {
    has_changed_ = true;
    float total_weight = 0;
    float added_weight = 0;
    for (const auto& [stream, weight] : weights) {
      total_weight += weight;
      added_weight += std::max(weight - weights_[stream], 0.F);
    }
    if (total_weight > 0)
      site_.turnover_per_second += added_weight / total_weight / static_cast<float>(to_seconds(kTurnoverTimeConstant));
    for (auto& [track, node] : site_.nodes) node.changes.record_view_change();
  }
  weights_ = std::move(weights);
  views_ = std::move(views);
  invalidate_values();
}

void LocalDemand::update_consumers(TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  // The decay ends, so that it releases no change long after the trees have come to rest.
  if (std::exchange(has_changed_, false)) change_time_ = now;
  if (now - change_time_ > kTurnoverTimeConstant) site_.turnover_per_second = 0;
  site_.turnover_per_second *= static_cast<float>(std::exp(-to_seconds(elapsed) / to_seconds(kTurnoverTimeConstant)));
  if (are_values_stale_ || views_.size() < kMinSampledViewCount || now >= sample_time_ + kSampleInterval)
    sample_views(now);
  if (!std::exchange(are_values_stale_, false)) return;
  for (auto& [track, node] : site_.nodes) {
    node.local_consumers.clear();
    node.routed_consumer = {};
  }
  for (size_t index = 0; index < views_.size(); ++index) add_view(views_[index], remote_views_[index]);
  add_edge_consumers(site_);
}

void LocalDemand::sample_views(TimePoint now) {
  remote_views_.clear();
  for (const ViewDemand& view : views_) remote_views_.push_back(describe_remote_view(site_, view));
  const bool are_views_changing = now - change_time_ <= kTurnoverTimeConstant;
  const Duration elapsed = std::min(now - std::exchange(sample_time_, now), 2 * kSampleInterval);
  are_values_stale_ |= first_streams_.update_bids(elapsed, remote_views_, are_views_changing, site_.is_large_space());
  // In a small space raising top streams has only cost quality (journal/routing-plateau.md).
  if (site_.is_large_space()) {
    are_values_stale_ |= switch_tracker_.update_switches(elapsed, remote_views_);
  } else {
    switch_tracker_ = {};
  }
  are_values_stale_ |= downlink_scheduler_.update_deficits(elapsed, remote_views_, switch_tracker_, are_views_changing);
}

void LocalDemand::add_view(const ViewDemand& view, const RemoteView& remote_view) {
  const Duration deadline =
      view.deadline > Duration() ? std::min(view.deadline, site_.config.deadline) : site_.config.deadline;
  const Duration latency_floor = get_latency_floor(view, site_.get_arrival_limit(deadline));
  const auto make_consumer = [&](StreamId stream) {
    return Consumer{.deadline_delay = site_.get_arrival_limit(deadline, stream.site),
                    .latency_cost_per_second = kLatencyCostPerSecond,
                    .preferred_delay = latency_floor};
  };
  std::vector<StreamValuation> valuations;
  const float blank_cost = first_streams_.get_blank_cost(view.viewer);
  // A rejoin takes long in a large space, so a viewer that was blank does not risk both of two granted streams.
  const std::optional essential_stream = find_essential_stream(remote_view, blank_cost > kBlankCost);
  for (const StreamDemand& demand : view.streams) {
    StreamValuation valuation = value_demand(view, demand);
    if (!competes_for_capacity(site_, demand.stream)) {
      add_consumers(demand.stream, valuation, make_consumer(demand.stream));
      continue;
    }
    if (demand.stream == essential_stream) valuation.values[0] += blank_cost;
    valuations.push_back(valuation);
  }
  enforce_rank_order(valuations);
  for (size_t index = 0; index < valuations.size(); ++index) {
    const RemoteStream& remote_stream = remote_view.streams.at(index);
    const StreamId stream = remote_stream.stream;
    // This follows enforce_rank_order, which would divide it among the higher ranks.
    add_base_value(valuations[index], first_streams_.get_value(view.viewer, stream) +
                                          switch_tracker_.get_value(view.viewer, stream) +
                                          downlink_scheduler_.get_value(view.viewer, remote_stream));
    if (route_upper_layers(view, stream, valuations[index])) add_instant_target(view, stream, valuations[index]);
    add_consumers(stream, valuations[index], make_consumer(stream));
  }

  for (const StreamDemand& demand : view.predicted) {
    StreamValuation valuation = value_demand(view, demand);
    const bool has_small_base = view.accepts_partial_frames && site_.catalog.get_layers(demand.stream).size() > 1;
    for (size_t layer = 0; layer < kMaxLayerCount; ++layer) {
      valuation.values.at(layer) *= layer == 0 && has_small_base ? kBasePrefetchShare : kPrefetchShare;
    }
    route_upper_layers(view, demand.stream, valuation);
    add_consumers(demand.stream, valuation,
                  {.deadline_delay = make_consumer(demand.stream).deadline_delay, .is_speculative = true});
  }
}

StreamValuation LocalDemand::value_demand(const ViewDemand& view, const StreamDemand& demand) const {
  const std::span layers = site_.catalog.get_layers(demand.stream);
  StreamValuation valuation = value_stream(demand.weight, layers, view.accepts_partial_frames, demand.layer_limit);
  if (valuation.base_layer_count < layers.size()) valuation.values[0] += demand.weight * kPresenceUtility;
  for (size_t layer = 0; layer < valuation.layers.size(); ++layer) {
    const TreeNode* node = site_.find_node(make_track_id(demand.stream, static_cast<uint8_t>(layer)));
    if (node != nullptr && node->subscription.is_granted())
      valuation.values.at(layer) *= (1 + get_hold_bonus(site_, *node)) * get_damping_factor(*node);
  }
  return valuation;
}

// Takes the layers that the stream's source routes out of `valuation`. A site's request has one deadline, so a viewer
// with a shorter one stays with the auction. Returns whether the stream has routed layers.
bool LocalDemand::route_upper_layers(const ViewDemand& view, StreamId stream, StreamValuation& valuation) {
  const Neighbor* source = site_.find_neighbor(stream.site);
  if (source == nullptr || !source->routing.is_routing ||
      (view.deadline > Duration() && view.deadline < site_.config.deadline))
    return false;
  const Duration deadline_delay = site_.get_arrival_limit(site_.config.deadline, stream.site) -
                                  std::chrono::round<Duration>(get_capture_lag(view, stream.site) * kCaptureLagShare);
  for (size_t layer = valuation.base_layer_count; layer < valuation.layers.size(); ++layer) {
    Consumer& consumer = site_.get_or_add_node(make_track_id(stream, static_cast<uint8_t>(layer))).routed_consumer;
    const float value = std::exchange(valuation.values.at(layer), 0);
    if (value <= 0) break;
    consumer.value += value;
    consumer.deadline_delay +=
        std::chrono::round<Duration>((deadline_delay - consumer.deadline_delay) * (value / consumer.value));
  }
  return valuation.base_layer_count < valuation.layers.size();
}

// A viewer may release an instant at the deadline of its earliest capture, and a missing layer 0 then breaks the chains
// above it. Half of the value of layer 0 therefore gets that deadline.
void LocalDemand::add_instant_target(const ViewDemand& view, StreamId stream, StreamValuation& valuation) {
  const Duration lag = get_capture_lag(view, stream.site) / kDelayResolution * kDelayResolution;
  if (lag <= Duration()) return;
  valuation.values[0] /= 2;
  add_consumers(stream, {.values = {valuation.values[0]}},
                {.deadline_delay = site_.get_arrival_limit(site_.config.deadline, stream.site) - lag});
}

// By how much `source` captures after the view's earliest rig.
Duration LocalDemand::get_capture_lag(const ViewDemand& view, SiteId source) const {
  const auto own = site_.capture_times.find(source);
  const double period_s = to_seconds(site_.config.frame_period);
  double lag_s = 0;
  for (const StreamDemand& demand : view.streams) {
    const auto other = site_.capture_times.find(demand.stream.site);
    if (own != site_.capture_times.end() && other != site_.capture_times.end())
      lag_s = std::max(lag_s, std::remainder(to_seconds(own->second - other->second), period_s));
  }
  return from_seconds(lag_s);
}

void LocalDemand::add_consumers(StreamId stream, const StreamValuation& valuation, const Consumer& viewer) {
  for (uint8_t layer = 0; layer < kMaxLayerCount && valuation.values.at(layer) > 0; ++layer) {
    TreeNode& node = site_.get_or_add_node(make_track_id(stream, layer));
    auto consumer = std::ranges::find_if(node.local_consumers, [&](const Consumer& other) {
      return other.deadline_delay == viewer.deadline_delay && other.preferred_delay == viewer.preferred_delay;
    });
    if (consumer == node.local_consumers.end()) {
      consumer = node.local_consumers.insert(consumer, viewer);
      consumer->latency_cost_per_second = 0;
    }
    consumer->value += valuation.values.at(layer);
    consumer->latency_cost_per_second += viewer.latency_cost_per_second * node.descriptor.utility;
  }
}

// The delay of the view's farthest stream on its fastest path.
Duration LocalDemand::get_latency_floor(const ViewDemand& view, Duration deadline_delay) const {
  Duration floor{};
  for (const StreamDemand& demand : view.streams) {
    const std::span layers = site_.catalog.get_layers(demand.stream);
    const std::optional delay =
        get_min_delay(site_, demand.stream.site, layers.empty() ? TrackDescriptor() : layers.back());
    if (delay && *delay <= deadline_delay) floor = std::max(floor, *delay);
  }
  return floor;
}

}  // namespace viewcast
