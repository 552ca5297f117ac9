#include "platform/time_source/chrony_error_bound.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/clock/reference_reading.h"

namespace viewcast {
namespace {

// These two limit measurements_ to 240 elements.
constexpr Duration kMinMeasurementInterval = 15s;
constexpr Duration kMaxMeasurementAge = 1h;
// The drift in the 2 s by which a sample's time is uncertain.
constexpr Duration kSampleTimeError = 200us;

}  // namespace

Duration ChronyErrorBound::update_bound(TimePoint now, Duration offset, double skew,
                                        std::span<const ChronySample> samples) {
  VIEWCAST_ASSERT(!samples.empty());
  std::map<ChronySourceId, TimePoint> sample_times;
  Duration least_error = Duration::max();
  Measurement best_measurement;
  for (const ChronySample& sample : samples) {
    VIEWCAST_ASSERT(sample.is_used);
    // A source's sample time never decreases. Its maximum makes the error grow evenly, which a holdover extrapolates.
    const TimePoint time =
        std::max(now - sample.max_age, sample_times_.try_emplace(sample.source_id, kDistantPast).first->second);
    sample_times[sample.source_id] = time;
    const double age_s = to_seconds(now - time);
    const Measurement measurement{.time = time,
                                  .offset = offset - from_seconds(skew * age_s) + sample.offset,
                                  .error = sample.error + kSampleTimeError};
    const Duration error =
        std::chrono::abs(sample.offset) + sample.error + from_seconds(compute_max_drift(measurement, skew) * age_s);
    if (error < least_error) std::tie(least_error, best_measurement) = std::pair(error, measurement);
  }
  sample_times_ = std::move(sample_times);
  record_measurement(best_measurement);
  return least_error;
}

double ChronyErrorBound::compute_max_drift(const Measurement& latest, double skew) const {
  double drift = kMaxOscillatorError + std::abs(skew);
  for (const Measurement& earlier : measurements_) {
    const double interval_s = to_seconds(latest.time - earlier.time);
    if (interval_s <= 0) break;
    const double mean_skew = to_seconds(latest.offset - earlier.offset) / interval_s;
    drift = std::min(drift, std::abs(skew - mean_skew) + (to_seconds(latest.error + earlier.error) / interval_s) +
                                kMaxOscillatorWander);
  }
  return drift;
}

void ChronyErrorBound::record_measurement(const Measurement& measurement) {
  if (!measurements_.empty() && measurement.time < measurements_.back().time + kMinMeasurementInterval) return;
  measurements_.push_back(measurement);
  while (measurements_.front().time <= measurement.time - kMaxMeasurementAge) measurements_.pop_front();
}

}  // namespace viewcast
