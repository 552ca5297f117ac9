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
// From this many views on, their blank costs are not updated with every update of the trees.
constexpr size_t kMinSampledViewCount = 64;
constexpr Duration kBlankCostSampleInterval = 125ms;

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

bool is_obtainable(const TreeNode& node) {
  return !is_refusal(node.reported_status.state) ||
         (node.reported_status.state == StreamState::kNoBandwidth && node.search.min_bid < kInfiniteCost);
}

bool has_local_stream(const ViewDemand& view, SiteId site) {
  return std::ranges::any_of(view.streams, [&](const StreamDemand& demand) { return demand.stream.site == site; });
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
  std::map<PeerId, float> exponents;
  for (const ViewDemand& view : views) exponents[view.viewer] = blank_cost_exponents_[view.viewer];
  blank_cost_exponents_ = std::move(exponents);
  update_view_change_times(views);
  weights_ = std::move(weights);
  views_ = std::move(views);
  invalidate_values();
}

void LocalDemand::update_view_change_times(std::span<const ViewDemand> new_views) {
  std::map<PeerId, std::span<const StreamDemand>> old_streams;
  for (const ViewDemand& view : views_) old_streams[view.viewer] = view.streams;
  std::map<PeerId, TimePoint> times;
  for (const ViewDemand& view : new_views) {
    const bool is_unchanged =
        std::ranges::equal(view.streams, old_streams[view.viewer], {}, &StreamDemand::stream, &StreamDemand::stream);
    times[view.viewer] = is_unchanged ? view_change_times_[view.viewer] : update_time_;
  }
  view_change_times_ = std::move(times);
}

void LocalDemand::update_consumers(TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  // The decay ends, so that it releases no change long after the trees have come to rest.
  if (std::exchange(has_changed_, false)) change_time_ = now;
  if (now - change_time_ > kTurnoverTimeConstant) site_.turnover_per_second = 0;
  site_.turnover_per_second *= static_cast<float>(std::exp(-to_seconds(elapsed) / to_seconds(kTurnoverTimeConstant)));
  if (views_.size() < kMinSampledViewCount || now >= blank_cost_time_ + kBlankCostSampleInterval)
    update_blank_costs(now - std::exchange(blank_cost_time_, now));
  if (!std::exchange(are_values_stale_, false)) return;
  for (auto& [track, node] : site_.nodes) {
    node.local_consumers.clear();
    node.routed_consumer = {};
  }
  for (const ViewDemand& view : views_) add_view(view);
  add_edge_consumers(site_);
}

// A long blank is worse than several short ones, so its cost doubles while it lasts. The cost falls slowly, because the
// stream that has ended the blank must keep its bid. With constant views it does not fall, so the trees come to rest.
void LocalDemand::update_blank_costs(Duration elapsed) {
  constexpr Duration kRiseInterval = 250ms;  // About the time that a parent takes to answer a bid.
  constexpr Duration kFallInterval = 3s;
  // Only an exponent's integer part counts, so that bids change rarely.
  // The limit exceeds the sum of the raised costs of the viewers that share a copy.
  // A large space has so many blank viewers at once that a higher limit would only make them outbid each other.
  const float max_exponent = site_.is_large_space() ? 2.99F : 7.99F;
  for (const ViewDemand& view : views_) {
    // A viewer that has a local stream must not outbid one that has no stream at all, which a change of views leaves.
    // The changes of other viewers do not lower its limit for good.
    const bool is_limited = has_local_stream(view, site_.config.site);
    const bool is_settled = is_limited && !site_.is_large_space() &&
                            update_time_ > view_change_times_.at(view.viewer) + (2 * kTurnoverTimeConstant);
    const bool are_views_changing = !is_settled && update_time_ - change_time_ <= kTurnoverTimeConstant;
    const float max_exponent_with_local_stream = site_.is_large_space() || are_views_changing ? 1.99F : 2.99F;
    const std::optional stream = find_essential_stream(view);
    const bool is_blank = stream && is_refusal(get_limiting_node(view, *stream).reported_status.state);
    if (!is_blank && !are_views_changing) continue;
    const double step =
        to_seconds(std::min(elapsed, kRiseInterval)) / to_seconds(is_blank ? kRiseInterval : -kFallInterval);
    float& exponent = blank_cost_exponents_.at(view.viewer);
    const float previous_exponent = exponent;
    exponent = std::clamp(exponent + static_cast<float>(step), 0.F,
                          is_limited ? max_exponent_with_local_stream : max_exponent);
    if (std::floor(exponent) != std::floor(previous_exponent)) invalidate_values();
  }
}

void LocalDemand::add_view(const ViewDemand& view) {
  const Duration deadline =
      view.deadline > Duration() ? std::min(view.deadline, site_.config.deadline) : site_.config.deadline;
  const Duration latency_floor = get_latency_floor(view, site_.get_arrival_limit(deadline));
  const auto make_consumer = [&](StreamId stream) {
    return Consumer{.deadline_delay = site_.get_arrival_limit(deadline, stream.site),
                    .latency_cost_per_second = kLatencyCostPerSecond,
                    .preferred_delay = latency_floor};
  };
  std::vector<StreamId> streams;
  std::vector<StreamValuation> valuations;
  const std::optional essential_stream = find_essential_stream(view);
  for (const StreamDemand& demand : view.streams) {
    StreamValuation valuation = value_demand(view, demand);
    if (!competes_for_capacity(demand.stream)) {
      add_consumers(demand.stream, valuation, make_consumer(demand.stream));
      continue;
    }
    if (demand.stream == essential_stream) {
      const float blank_cost = std::ldexp(kBlankCost, static_cast<int>(blank_cost_exponents_.at(view.viewer)));
      valuation.values[0] += blank_cost;
      // Any higher rank would end the blank too. Without the same raise, enforce_rank_order would divide blank_cost
      // among them, and viewers that have a stream would outbid this one. The exceptions are those of
      // update_blank_costs.
      if (!site_.is_large_space() && !has_local_stream(view, site_.config.site)) {
        for (StreamValuation& higher_rank : valuations) higher_rank.values[0] += blank_cost - kBlankCost;
      }
    }
    streams.push_back(demand.stream);
    valuations.push_back(valuation);
  }
  enforce_rank_order(valuations);
  for (size_t index = 0; index < streams.size(); ++index) {
    if (route_upper_layers(view, streams[index], valuations[index]))
      add_instant_target(view, streams[index], valuations[index]);
    add_consumers(streams[index], valuations[index], make_consumer(streams[index]));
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

// The layer that decides whether the viewer gets frames of `stream`: layer 0, unless the viewer needs whole frames and
// a higher bid could obtain an upper layer that is not granted.
const TreeNode& LocalDemand::get_limiting_node(const ViewDemand& view, StreamId stream) const {
  const TreeNode& base = site_.get_or_add_node(make_track_id(stream, 0));
  if (view.accepts_partial_frames || !base.subscription.is_granted()) return base;
  for (size_t layer = 1; layer < site_.catalog.get_layers(stream).size(); ++layer) {
    const TreeNode* node = site_.find_node(make_track_id(stream, static_cast<uint8_t>(layer)));
    if (node != nullptr && !node->subscription.is_granted() && is_obtainable(*node)) return *node;
  }
  return base;
}

// The remote stream without which the viewer has none: the only one granted, or else the best one not yet refused.
std::optional<StreamId> LocalDemand::find_essential_stream(const ViewDemand& view) const {
  std::optional<StreamId> best;
  std::pair<int, float> best_rank;
  // A rejoin takes long in a large space, so a viewer that was blank does not risk both of two granted streams.
  const bool keeps_blank_cost = site_.is_large_space() && blank_cost_exponents_.at(view.viewer) >= 1;
  for (const StreamDemand& demand : view.streams) {
    if (!competes_for_capacity(demand.stream)) continue;
    const TreeNode& node = get_limiting_node(view, demand.stream);
    std::pair rank(node.subscription.is_granted() ? 0 : 1, 0.F);
    if (is_refusal(node.reported_status.state)) rank = {2, node.search.min_bid - demand.weight};
    if (best && rank.first == 0 && best_rank.first == 0 && !keeps_blank_cost) return std::nullopt;
    if (!best || rank < best_rank) std::tie(best, best_rank) = std::pair(demand.stream, rank);
  }
  return best;
}

// Rank order binds only among the remote streams that some bid could obtain.
bool LocalDemand::competes_for_capacity(StreamId stream) const {
  if (stream.site == site_.config.site) return false;
  const TreeNode* node = site_.find_node(make_track_id(stream, 0));
  return node == nullptr || is_obtainable(*node);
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
