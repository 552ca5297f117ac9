// Predicts the streams that a moving viewpoint will rank next, so that its site can bid for them in time.
//
// The pose is extrapolated along an arc, at constant speed and angular velocity, and ranked at several horizons.
// Streams just below the end of the current ranking, which are the neighbours of ranked cameras, get a low weight. A
// prediction is kept for kHoldTime after it was last made, so that a noisy pose does not start and stop joins.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <utility>

#include "core/view/ranker.h"
#include "core/wire/view_messages.h"

namespace viewcast {

class StreamPredictor {
 public:
  static constexpr size_t kMaxPredictionCount = 8;
  static constexpr Duration kHoldTime = 400ms;

  void record_viewpoint(TimePoint now, const Viewpoint& viewpoint);
  // The last recorded viewpoint, `horizon` later. Requires a recorded viewpoint.
  [[nodiscard]] Viewpoint extrapolate_viewpoint(Duration horizon) const;
  // Streams outside `ranking`, the most valuable first. Requires a recorded viewpoint.
  std::vector<PredictedStream> predict_streams(TimePoint now, Ranker& ranker, std::span<const StreamId> ranking);
  // Each stream's mean 1 / rank over the present and the horizons, as of the last predict_streams. Empty if the ranking
  // is not expected to change.
  [[nodiscard]] const std::vector<PredictedStream>& get_expected_weights() const { return expected_weights_; }
  // The streams that the last predict_streams found, for the first time, to enter the ranking by the nearest horizon.
  std::vector<PredictedStream> take_imminent_streams() { return std::exchange(imminent_streams_, {}); }

 private:
  struct Sample {
    TimePoint time;
    Viewpoint viewpoint;
  };
  struct Prediction {
    float weight = 0;
    TimePoint expiry_time;
  };

  void find_imminent_streams(std::span<const StreamId> ranking, const std::vector<StreamId>& nearest_ranking);
  void add_predictions(TimePoint now, std::span<const StreamId> ranking, float confidence);

  std::deque<Sample> samples_;
  std::map<StreamId, Prediction> predictions_;
  std::vector<PredictedStream> expected_weights_;
  std::vector<StreamId> nearest_ranking_;
  std::vector<PredictedStream> imminent_streams_;
};

}  // namespace viewcast
