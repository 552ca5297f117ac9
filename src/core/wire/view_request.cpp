#include "core/wire/view_request.h"

#include <algorithm>
#include <functional>
#include <set>

namespace viewcast {
namespace {

template <typename Entry, typename Projection = std::identity>
bool is_valid_list(const std::vector<Entry>& list, size_t max_length, Projection get_stream = {}) {
  std::set<StreamId> streams;
  return list.size() <= max_length && std::ranges::all_of(list, [&](const Entry& entry) {
           return streams.insert(std::invoke(get_stream, entry)).second;
         });
}

// In a mean of rankings, any number of streams weighs at most as much as that number of first ranks.
bool is_mean_of_rankings(const std::vector<PredictedStream>& streams) {
  constexpr float kRoundingTolerance = 1e-3F;
  std::vector<float> weights;
  weights.reserve(streams.size());
  for (const PredictedStream& stream : streams) weights.push_back(std::max(stream.weight, 0.0F));
  std::ranges::sort(weights, std::greater());
  float remaining_weight = kRoundingTolerance;
  for (size_t index = 0; index < weights.size() && remaining_weight >= 0; ++index) {
    remaining_weight += (index < kMaxRankingLength ? get_rank_weight(index) : 0) - weights[index];
  }
  return remaining_weight >= 0;
}

}  // namespace

bool is_valid_request(const ViewRequest& request) {
  return is_valid_list(request.ranking, kMaxRankingLength) && is_valid_list(request.retained, kMaxRankingLength) &&
         is_valid_list(request.predicted, kMaxRankingLength, &PredictedStream::stream) &&
         is_valid_list(request.expected, kMaxExpectedCount, &PredictedStream::stream) &&
         is_mean_of_rankings(request.expected) && request.layer_limits.size() <= kMaxRankingLength &&
         request.deadline >= Duration();
}

uint8_t get_layer_limit(const ViewRequest& request, size_t rank_index) {
  const bool has_limit =
      request.accepts_partial_frames && rank_index < std::min(request.layer_limits.size(), request.ranking.size());
  return has_limit ? std::clamp<uint8_t>(request.layer_limits[rank_index], 1, kMaxLayerCount) : kMaxLayerCount;
}

}  // namespace viewcast
