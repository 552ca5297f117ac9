#include "core/keyframes/keyframe_policy.h"

#include <algorithm>
#include <cmath>

#include "core/forwarding/site_demand.h"

namespace viewcast {
namespace {

// For how much longer a site is expected to wait, if the camera is not asked now.
constexpr Duration kExpectedWaitTime = 250ms;
// A stream without any layer also holds back the lower ranks of its view, or gets the view refused.
constexpr double kHeldBackViewFactor = 1.6;
// Urgent requests take capacity at any price, so it costs the other viewers with a blank more than its price shows.
constexpr double kBurstCostFactor = 4;
// An overdue waiter that keeps losing key frames still ignores their price, but not the chains that they break. This
// limit keeps its wait to a few seconds.
constexpr int kMaxOverdueHalvingCount = 4;

}  // namespace

void KeyframeDemand::add_waiter(float weight, bool is_optional, Duration wait_time, int answer_count) {
  weight = std::ldexp(weight, -answer_count);
  // A stream that is still missing then holds up its viewer's whole view change.
  const bool is_overdue = !is_optional && wait_time >= kMaxKeyframeWaitTime;
  const int halving_count = std::clamp(answer_count - 1, 0, kMaxOverdueHalvingCount);
  if (is_overdue) weight = std::max(weight, std::ldexp(get_rank_weight(0), -halving_count));
  weight_ += weight;
  expected_loss_ += weight * (is_optional ? 1 : kHeldBackViewFactor) * to_seconds(wait_time + kExpectedWaitTime) /
                    to_seconds(period_);
  is_optional_ &= is_optional;
  is_urgent_ |= is_overdue || (!is_optional && weight >= get_rank_weight(0));
}

bool KeyframeDemand::is_request_due(double keyframe_cost, std::optional<Duration> periodic_wait_time) const {
  if (periodic_wait_time && is_optional_) {
    const double gain = weight_ * to_seconds(*periodic_wait_time) / to_seconds(period_);
    if (gain <= keyframe_cost) return false;
  }
  return is_urgent_ || expected_loss_ >= (is_optional_ ? 1 : kBurstCostFactor) * keyframe_cost;
}

}  // namespace viewcast
