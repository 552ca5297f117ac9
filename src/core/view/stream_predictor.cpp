#include "core/view/stream_predictor.h"

#include <algorithm>

#include "core/view/vector_math.h"

namespace viewcast {
namespace {

using geometry::Quaternion;
using geometry::Vector;

constexpr Duration kVelocityInterval = 60ms;
// Poses further apart than this say nothing about velocity.
constexpr Duration kMaxSampleGap = 500ms;
constexpr size_t kMaxSampleCount = 128;
constexpr int kArcStepCount = 4;
constexpr size_t kNeighborCount = 2;
constexpr float kNeighborConfidence = 0.2F;

struct Horizon {
  Duration duration;
  float confidence;
};
constexpr std::array<Horizon, 3> kHorizons{{{150ms, 0.8F}, {300ms, 0.5F}, {450ms, 0.3F}}};

void add_mean_weights(std::span<const StreamId> ranking, std::map<StreamId, float>& weights) {
  for (size_t index = 0; index < ranking.size(); ++index) {
    weights[ranking[index]] += 1.0F / static_cast<float>((index + 1) * (kHorizons.size() + 1));
  }
}

}  // namespace

void StreamPredictor::record_viewpoint(TimePoint now, const Viewpoint& viewpoint) {
  if (!samples_.empty() && now - samples_.back().time > kMaxSampleGap) samples_.clear();
  samples_.push_back({.time = now, .viewpoint = viewpoint});
  while (samples_.size() > kMaxSampleCount || (samples_.size() > 2 && now - samples_[1].time >= kVelocityInterval)) {
    samples_.pop_front();
  }
}

Viewpoint StreamPredictor::extrapolate_viewpoint(Duration horizon) const {
  const Viewpoint& earlier = samples_.front().viewpoint;
  Viewpoint viewpoint = samples_.back().viewpoint;
  const Duration interval = samples_.back().time - samples_.front().time;
  if (interval < kVelocityInterval / 4) return viewpoint;
  const double factor = to_seconds(horizon) / to_seconds(interval);
  const Quaternion orientation = Quaternion::from_array(viewpoint.orientation);
  const Quaternion rotation = orientation * Quaternion::from_array(earlier.orientation).get_inverse();
  viewpoint.orientation = (rotation.scale_angle(factor) * orientation).to_array();
  // The velocity turns with the viewer. It was measured half an interval ago.
  Vector position = Vector::from_array(viewpoint.position);
  const double step_factor = factor / kArcStepCount;
  const Vector step = (position - Vector::from_array(earlier.position)) * step_factor;
  for (int index = 0; index < kArcStepCount; ++index)
    position = position + rotation.scale_angle(0.5 + (step_factor * (index + 0.5))).rotate_vector(step);
  viewpoint.position = position.to_array();
  return viewpoint;
}

std::vector<PredictedStream> StreamPredictor::predict_streams(TimePoint now, Ranker& ranker,
                                                              std::span<const StreamId> ranking) {
  std::erase_if(predictions_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  // An application sets no pose while its viewpoint rests.
  if (now - samples_.back().time > kMaxSampleGap) samples_.erase(samples_.begin(), samples_.end() - 1);
  std::map<StreamId, float> mean_weights;
  add_mean_weights(ranking, mean_weights);
  bool is_changing = false;
  for (const Horizon& horizon : kHorizons) {
    const std::vector<StreamId> future_ranking = ranker.rank_streams(extrapolate_viewpoint(horizon.duration));
    add_predictions(now, future_ranking, horizon.confidence);
    add_mean_weights(future_ranking, mean_weights);
    is_changing |= !std::ranges::equal(future_ranking, ranking);
    if (horizon.duration == kHorizons.front().duration) find_imminent_streams(ranking, future_ranking);
  }
  expected_weights_.clear();
  for (const auto& [stream, weight] : mean_weights) {
    if (is_changing) expected_weights_.push_back({stream, weight});
  }
  Viewpoint widened = samples_.back().viewpoint;
  widened.max_stream_count += kNeighborCount;
  add_predictions(now, ranker.rank_streams(widened), kNeighborConfidence);

  std::vector<PredictedStream> predicted;
  for (const auto& [stream, prediction] : predictions_) {
    if (std::ranges::find(ranking, stream) == ranking.end()) predicted.push_back({stream, prediction.weight});
  }
  std::ranges::stable_sort(predicted, std::greater{}, &PredictedStream::weight);
  predicted.resize(std::min(predicted.size(), kMaxPredictionCount));
  return predicted;
}

void StreamPredictor::find_imminent_streams(std::span<const StreamId> ranking,
                                            const std::vector<StreamId>& nearest_ranking) {
  imminent_streams_.clear();
  for (size_t index = 0; index < nearest_ranking.size(); ++index) {
    const StreamId stream = nearest_ranking[index];
    if (std::ranges::count(ranking, stream) + std::ranges::count(nearest_ranking_, stream) > 0) continue;
    imminent_streams_.push_back({stream, kHorizons.front().confidence / static_cast<float>(index + 1)});
  }
  nearest_ranking_ = nearest_ranking;
}

void StreamPredictor::add_predictions(TimePoint now, std::span<const StreamId> ranking, float confidence) {
  for (size_t index = 0; index < ranking.size(); ++index) {
    const float weight = confidence / static_cast<float>(index + 1);
    Prediction& prediction = predictions_[ranking[index]];
    if (weight >= prediction.weight) prediction = {.weight = weight, .expiry_time = now + kHoldTime};
  }
}

}  // namespace viewcast
