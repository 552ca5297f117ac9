#include "core/forest/resource.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/forest/parameters.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kNearFitTime = 1s;
constexpr Duration kMaxDipDuration = 1s;
constexpr Duration kMinReductionInterval = 30s;
constexpr double kReducedHeadroomShare = 1.0 / 3;

}  // namespace

Budget* Resource::reset_budget(BitRate capacity) {
  // A capacity that has changed by more than its noise is a new case.
  if (capacity > budget_.capacity * 1.1) reduction_time_ = kDistantPast;
  // Admitted claims may exceed the estimate by its noise. If they really do, the send backlog lowers the estimate.
  budget_ = make_budget(capacity, 2 * kHeadroomShare);
  // One burst of control traffic or of key frames lowers the capacity briefly, and a claim that it evicted may never
  // fit the headroom again.
  if (capacity >= peak_capacity_ || round_time_ > peak_time_ + kMaxDipDuration) {
    peak_capacity_ = capacity;
    peak_time_ = round_time_;
  }
  budget_.dip_allowance = std::min(peak_capacity_ - capacity, capacity * (2 * kHeadroomShare));
  if (reduction_time_ != kDistantPast && round_time_ - reduction_time_ < kNearFitTime)
    budget_.headroom = budget_.headroom * kReducedHeadroomShare;
  is_near_fit_ = false;
  clearing_price_ = 0;
  return &budget_;
}

void Resource::record_claim(const Claim& claim) {
  if (claim.is_optional) return;
  is_near_fit_ =
      is_near_fit_ || (claim.full_budget == &budget_ &&
                       claim.rate <= budget_.get_spare_rate() + (budget_.headroom * (1 - kReducedHeadroomShare)));
  if (claim.is_tentative) return;
  if (claim.full_budget == &budget_ && claim.rate <= budget_.capacity)
    clearing_price_ = std::max(clearing_price_, claim.density);
}

void Resource::finish_round(TimePoint now) {
  const double gain = to_seconds(now - std::exchange(round_time_, now)) / to_seconds(kPriceTimeConstant);
  price_ = std::lerp(price_, clearing_price_, static_cast<float>(std::min(gain, 1.0)));
  update_headroom(now);
}

// The headroom would keep a claim that just fits out for ever. It is reduced briefly once the claim has fitted for
// kNearFitTime, and so rarely that a wrong guess causes no oscillation.
void Resource::update_headroom(TimePoint now) {
  near_fit_time_ = is_near_fit_ ? std::min(near_fit_time_, now) : kNever;
  if (now - near_fit_time_ >= kNearFitTime && now - reduction_time_ >= kMinReductionInterval) reduction_time_ = now;
}

}  // namespace viewcast
