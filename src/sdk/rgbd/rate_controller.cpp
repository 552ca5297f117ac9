#include "sdk/rgbd/rate_controller.h"

#include <algorithm>
#include <cmath>

namespace viewcast::rgbd {
namespace {

// Differences of log(size) and of log(coarseness).
constexpr double kSizeTolerance = 0.07;
constexpr double kMinMeasurableStep = 0.15;
// The range of the exponent on sensor images. It is highest where the step begins to exceed the depth noise.
constexpr double kMinExponent = 0.15;
constexpr double kMaxExponent = 4;

}  // namespace

void RateController::set_target_size(size_t target_size) {
  target_size_ = target_size;
  update_coarseness();
}

bool RateController::record_size(size_t size) {
  const double step = std::log(coarseness_ / last_coarseness_);
  if (last_size_ > 0 && std::abs(step) * std::max(exponent_, 1.0) > kMinMeasurableStep) {
    exponent_ = std::clamp(std::log(last_size_ / static_cast<double>(size)) / step, kMinExponent, kMaxExponent);
  }
  last_coarseness_ = coarseness_;
  last_size_ = static_cast<double>(size);
  update_coarseness();
  return exponent_ * std::abs(std::log(coarseness_ / last_coarseness_)) > kSizeTolerance;
}

bool RateController::was_far_too_large() const {
  constexpr double kMaxSizeRatio = 1.25;
  return coarseness_ > last_coarseness_ && last_size_ > kMaxSizeRatio * static_cast<double>(target_size_);
}

void RateController::update_coarseness() {
  const double size_ratio = target_size_ == 0 ? 0 : last_size_ / static_cast<double>(target_size_);
  coarseness_ = std::clamp(last_coarseness_ * std::pow(size_ratio, 1 / exponent_), 1.0, kMaxCoarseness);
}

}  // namespace viewcast::rgbd
