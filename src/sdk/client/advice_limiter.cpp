#include "sdk/client/advice_limiter.h"

#include <algorithm>
#include <cmath>

#include "core/base/frame_info.h"

namespace viewcast {
namespace {

// A link of this capacity sets no limit. The estimate of one that has never shown a queue is higher.
constexpr BitRate kUnlimitedCapacity = BitRate::from_mbps(1000);
// Encoders miss their target by about a tenth, and the backlog of a key frame must drain.
constexpr double kMaxUtilization = 0.75;
// The shares of the deadline that a mean frame and the largest frame may take on the link.
constexpr double kMeanDeadlineShare = 0.25;
constexpr double kMaxDeadlineShare = 0.33;
// The share of the link's rate that a layer gets if the layers below it leave less.
constexpr double kMinLayerShare = 0.03;
// A smaller change is within an encoder's own error.
constexpr double kMinRelativeChange = 0.1;

double apply_hysteresis(double value, double previous) {
  return std::abs(value - previous) > kMinRelativeChange * previous ? value : previous;
}

// 0 means no limit.
template <typename Limit>
Limit select_lower_limit(Limit first, Limit second) {
  return first == Limit{} || second == Limit{} ? std::max(first, second) : std::min(first, second);
}

}  // namespace

void AdviceLimiter::update_limits(TimePoint now, BitRate capacity, Duration frame_period, Duration deadline) {
  const double deadline_s = to_seconds(deadline);
  const double utilization = std::min(kMaxUtilization, kMeanDeadlineShare * deadline_s / to_seconds(frame_period));
  const BitRate total_rate = capacity < kUnlimitedCapacity ? capacity * utilization : BitRate{};
  BitRate remaining_rate = total_rate;
  for (Layer& layer : layers_) {
    const BitRate rate = std::max(remaining_rate, total_rate * kMinLayerShare);
    const double size = rate > BitRate{} ? rate.get_byte_count(deadline) * kMaxDeadlineShare / utilization : 0;
    layer.max_rate = BitRate::from_bps(apply_hysteresis(rate.to_bps(), layer.max_rate.to_bps()));
    layer.max_size = static_cast<uint32_t>(std::min<double>(apply_hysteresis(size, layer.max_size), kMaxFrameSize));
    remaining_rate -= std::min(remaining_rate, layer.meter.get_rate(now));
  }
}

LayerAdvice AdviceLimiter::limit_advice(size_t layer_index, LayerAdvice advice) const {
  const Layer& layer = layers_[layer_index];
  advice.target_rate = select_lower_limit(advice.target_rate, layer.max_rate);
  advice.max_frame_size = select_lower_limit(advice.max_frame_size, layer.max_size);
  advice.max_keyframe_size = select_lower_limit(advice.max_keyframe_size, layer.max_size);
  return advice;
}

}  // namespace viewcast
