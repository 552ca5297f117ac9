#include "sdk/client/exposure_model.h"

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

constexpr size_t kMinSampleCount = 8;
// At 30 fps, 1 ms of jitter then leaves 0.25 ms in the phase and 200 ppm in the period.
constexpr size_t kMaxSampleCount = 64;
// The root mean square, in periods, up to which rounding numbers nearly every exposure correctly.
constexpr double kMaxJitter = 0.1;
// At 30 fps, four dropped exposures within this time count as a lower rate.
constexpr Duration kDominantIntervalWindow = 420ms;

}  // namespace

void ExposureModel::record_exposure(TimePoint time) {
  if (times_.size() == kMaxSampleCount) times_.pop_front();
  times_.push_back(time);
  exposure_time_ = time;
  if (times_.size() < kMinSampleCount) return;
  period_s_ = compute_median_interval_s();
  fit_line();
}

std::vector<Duration> ExposureModel::list_intervals() const {
  std::vector<Duration> intervals;
  for (size_t count = times_.size(); count > 1; --count) intervals.push_back(times_[count - 1] - times_[count - 2]);
  return intervals;
}

// The median of the recent intervals, each weighted by its length.
Duration ExposureModel::compute_dominant_interval() const {
  std::vector<Duration> intervals = list_intervals();
  if (intervals.size() < 2) return {};
  intervals.erase(std::ranges::max_element(intervals));
  Duration total{};
  auto end = intervals.begin();
  while (end != intervals.end() && total < kDominantIntervalWindow) total += *end++;
  std::sort(intervals.begin(), end);
  auto median = intervals.begin();
  for (Duration sum = *median; sum < total / 2; sum += *median) ++median;
  return *median;
}

double ExposureModel::compute_median_interval_s() const {
  std::vector<Duration> intervals = list_intervals();
  const auto median = intervals.begin() + (std::ssize(intervals) / 2);
  std::ranges::nth_element(intervals, median);
  return to_seconds(*median);
}

// x is an exposure's number, and y its time since the first.
void ExposureModel::fit_line() {
  double x = 0;
  double x_sum = 0;
  double y_sum = 0;
  double xx_sum = 0;
  double xy_sum = 0;
  double yy_sum = 0;
  for (size_t index = 1; index < times_.size(); ++index) {
    x += std::max(1.0, std::round(to_seconds(times_[index] - times_[index - 1]) / period_s_));
    const double y = to_seconds(times_[index] - times_.front());
    x_sum += x;
    y_sum += y;
    xx_sum += x * x;
    xy_sum += x * y;
    yy_sum += y * y;
  }
  const auto count = static_cast<double>(times_.size());
  const double covariance = xy_sum - (x_sum * y_sum / count);
  const double slope = covariance / (xx_sum - (x_sum * x_sum / count));
  const double residual_variance = (yy_sum - (y_sum * y_sum / count) - (slope * covariance)) / count;
  is_regular_ = residual_variance < kMaxJitter * kMaxJitter * slope * slope;
  if (!is_regular_) return;
  period_s_ = slope;
  exposure_time_ = times_.front() + from_seconds((y_sum / count) + (slope * (x - (x_sum / count))));
}

}  // namespace viewcast
