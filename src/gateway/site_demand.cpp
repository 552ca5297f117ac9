#include "gateway/site_demand.h"

#include <algorithm>
#include <set>

namespace viewcast {

bool is_valid_request(const ViewRequest& request) {
  return std::max({request.ranking.size(), request.retained.size(), request.predicted.size()}) <= kMaxRankingLength &&
         request.expected.size() <= kMaxExpectedCount &&
         std::set<StreamId>(request.ranking.begin(), request.ranking.end()).size() == request.ranking.size();
}

void SiteDemand::add_request(const ViewRequest& request, size_t admitted_count) {
  ranked_streams_.insert(ranked_streams_.end(), request.ranking.begin(), request.ranking.end());
  const bool is_expected = !request.expected.empty() && admitted_count >= request.ranking.size();
  for (size_t index = 0; index < request.ranking.size(); ++index) {
    StreamDemand& demand = streams_[request.ranking[index]];
    // A ranked stream keeps a weight above every prefetch, whatever is expected.
    const float weight = get_rank_weight(is_expected ? kMaxRankingLength - 1 : index);
    (index < admitted_count ? demand.weight : demand.predicted_weight) += weight;
  }
  for (const PredictedStream& expected : request.expected) {
    if (is_expected) streams_[expected.stream].weight += std::clamp(expected.weight, 0.0F, 1.0F);
  }
  for (size_t index = 0; index < request.retained.size(); ++index) {
    streams_[request.retained[index]].predicted_weight += get_rank_weight(index);
  }
  for (const PredictedStream& predicted : request.predicted) {
    streams_[predicted.stream].predicted_weight += std::clamp(predicted.weight, 0.0F, 1.0F);
  }
}

std::vector<StreamDemand> SiteDemand::get_streams() const {
  std::vector<StreamDemand> streams;
  streams.reserve(streams_.size());
  for (const auto& [stream, demand] : streams_) streams.emplace_back(demand).stream = stream;
  if (streams.size() <= kMaxStreamCount) return streams;
  const std::set<StreamId> ranked_streams(ranked_streams_.begin(), ranked_streams_.end());
  std::ranges::stable_sort(streams, std::greater(), [&](const StreamDemand& demand) {
    return std::tuple(ranked_streams.contains(demand.stream), demand.weight, demand.predicted_weight);
  });
  streams.resize(kMaxStreamCount);
  std::ranges::sort(streams, {}, &StreamDemand::stream);
  return streams;
}

}  // namespace viewcast
