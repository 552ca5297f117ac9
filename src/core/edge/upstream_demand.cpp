#include "core/edge/upstream_demand.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr Duration kMinUpdateInterval = 5ms;
constexpr Duration kWeightInterval = 500ms;
constexpr float kPredictedShare = 0.3F;

float to_rank_weight(int64_t weight) {
  return static_cast<float>(weight) / static_cast<float>(kFirstRankWeight);
}

bool is_subset(const std::vector<EdgeStreamDemand>& streams, const std::vector<EdgeStreamDemand>& others) {
  return std::ranges::all_of(streams, [&](const EdgeStreamDemand& demand) {
    const auto other = std::ranges::lower_bound(others, demand.stream, {}, &EdgeStreamDemand::stream);
    return other != others.end() && other->stream == demand.stream && other->weights.size() >= demand.weights.size();
  });
}

}  // namespace

void UpstreamDemand::add_viewer_demand(const AudienceDemand& change) {
  viewers_.add_demand(change);
  has_new_input_ |= !change.streams.empty();
}

void UpstreamDemand::set_child_demand(StreamWeights weights) {
  children_ = std::move(weights);
  has_new_input_ = true;
}

TimePoint UpstreamDemand::get_update_time() const {
  return update_time_ + (has_new_input_ ? kMinUpdateInterval : kWeightInterval);
}

StreamWeights UpstreamDemand::sum_weights(TimePoint now) {
  StreamWeights sums = children_;
  for (const auto& [stream, audience] : viewers_.streams) {
    LayerWeights& sum = sums[stream];
    sum[0] += kPredictedShare * to_rank_weight(audience.predicted_weight);
    for (uint8_t layer = 0; layer < kMaxLayerCount && (layer == 0 || audience.viewer_counts.at(layer) > 0); ++layer) {
      sum.at(layer) += to_rank_weight(audience.weights.at(layer));
      request_times_[make_track_id(stream, layer)] = now;
    }
  }
  std::erase_if(request_times_, [now](const auto& entry) { return now > entry.second + kLingerTime; });
  for (const auto& [track, time] : request_times_) {
    float& weight = sums[track.get_stream()].at(track.layer);
    weight = std::max(weight, kIdleEdgeWeight);
  }
  return sums;
}

bool UpstreamDemand::update_streams(TimePoint now) {
  if (now < get_update_time()) return false;
  update_time_ = now;
  has_new_input_ = false;
  std::vector<EdgeStreamDemand> streams;
  for (const auto& [stream, weights] : sum_weights(now)) {
    EdgeStreamDemand& demand = streams.emplace_back(EdgeStreamDemand{.stream = stream});
    for (size_t layer = 0; layer < kMaxLayerCount && weights.at(layer) > 0; ++layer)
      demand.weights.push_back(std::min(weights.at(layer), kMaxAudienceWeight));
  }
  if (streams.size() > kMaxEdgeStreamCount) {
    std::ranges::stable_sort(streams, std::greater(), [](const EdgeStreamDemand& demand) { return demand.weights[0]; });
    streams.resize(kMaxEdgeStreamCount);
    std::ranges::sort(streams, {}, &EdgeStreamDemand::stream);
  }
  if (streams == streams_ || (now < change_time_ + kWeightInterval && is_subset(streams, streams_))) return false;
  streams_ = std::move(streams);
  change_time_ = now;
  return true;
}

}  // namespace viewcast
