#include "core/forest/track_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace viewcast {
namespace {

constexpr Duration kWindow = 3s;
constexpr float kOutlierDeviationCount = 4;
// A quarter of uniform noise deviates on each side, so a run of this length has a probability of 2 in a million.
constexpr int kMinStepRunCount = 10;
constexpr double kMinRelativeChange = 0.025;
// Assumed until the second key frame. As many key frames in a row end inter-frame coding.
constexpr uint32_t kDefaultKeyframeInterval = 15;

bool is_significant_change(double value, double previous) {
  return std::abs(value - previous) > kMinRelativeChange * previous;
}

}  // namespace

float SteppedMean::get_relative_error(float sample) const {
  return std::abs(sample - mean_) / std::max(sample, mean_);
}

bool SteppedMean::is_outlier(float sample) const {
  return mean_ > 0 &&
         get_relative_error(sample) > kOutlierDeviationCount * std::max<float>(deviation_, kMinRelativeChange);
}

void SteppedMean::add_sample(float sample, float window_sample_count) {
  const auto add_to_mean = [&](float value) {
    sample_count_ = std::clamp(sample_count_ + 1, 1.F, window_sample_count);
    mean_ += (value - mean_) / sample_count_;
  };
  if (mean_ <= 0) return add_to_mean(sample);
  const bool is_outlier = this->is_outlier(sample);
  deviation_ += (get_relative_error(sample) - deviation_) / window_sample_count;
  const std::optional<float> previous = std::exchange(outlier_, std::nullopt);
  const bool is_step = is_outlier && previous && (*previous > mean_) == (sample > mean_);
  if (is_step) sample_count_ = 0;
  if (previous) add_to_mean(*previous);
  if (is_outlier && !is_step) {
    outlier_ = sample;
  } else {
    add_to_mean(sample);
  }
}

// A pause lengthens one interval. A step back in phase shortens up to two, by different amounts.
void SteppedMean::add_interval(float interval, float window_sample_count) {
  if (outlier_) {
    const float tolerance = kOutlierDeviationCount * std::max<float>(deviation_, kMinRelativeChange);
    const bool is_confirmed = *outlier_ > mean_ ? interval - mean_ > tolerance * interval
                                                : std::abs(interval - *outlier_) <= tolerance * interval;
    if (!is_confirmed) outlier_.reset();
  }
  add_sample(interval, window_sample_count);
}

void SteppedMean::add_size(float size, float window_sample_count) {
  const bool is_deviant = mean_ > 0 && get_relative_error(size) > std::max<float>(deviation_, kMinRelativeChange);
  if (!is_deviant || (size > mean_) != (run_mean_ > mean_)) run_count_ = 0;
  if (is_deviant) run_mean_ += (size - run_mean_) / static_cast<float>(++run_count_);
  add_sample(size, window_sample_count);
  if (run_count_ < kMinStepRunCount) return;
  mean_ = run_mean_;
  sample_count_ = static_cast<float>(std::exchange(run_count_, 0));
  outlier_.reset();
}

void TrackMeter::record_frame(const FrameInfo& info, std::optional<Duration> publish_delay, Duration default_period) {
  if (info.capture_time <= newest_frame_.capture_time) return;
  const auto window_frame_count = static_cast<float>(std::max<int64_t>(kWindow / default_period, 1));
  if (info.frame_number == newest_frame_.frame_number + 1 && newest_frame_.capture_time != kDistantPast) {
    const Duration interval = info.capture_time - newest_frame_.capture_time;
    // A missed exposure in the first interval must not set the period.
    const bool may_be_missed_exposure = period_s_.get_mean() <= 0 && interval < 3 * default_period;
    period_s_.add_interval(
        static_cast<float>(to_seconds(may_be_missed_exposure ? std::min(interval, default_period) : interval)),
        window_frame_count);
  }
  if (publish_delay)
    publish_delay_s_.add_sample(static_cast<float>(to_seconds(std::max<Duration>(*publish_delay, 1us))),
                                window_frame_count);
  record_size(info, window_frame_count);
  newest_frame_ = info;

  const TrackDescriptor measured = measure_descriptor(default_period);
  if (is_significant_change(measured.rate.to_bps(), descriptor_.rate.to_bps()) ||
      is_significant_change(to_seconds(measured.period + measured.publish_delay),
                            to_seconds(descriptor_.period + descriptor_.publish_delay)) ||
      2 * measured.burst_size < descriptor_.burst_size || measured.is_inter_coded != descriptor_.is_inter_coded) {
    descriptor_ = measured;
  }
}

FrameSizeEstimate TrackMeter::estimate_frame_size(const FrameInfo& newest_frame) const {
  const float size = static_cast<float>(newest_frame.size) /
                     (newest_frame.is_keyframe ? std::max(keyframe_ratio_.get_mean(), 1.F) : 1);
  return {.growth_factor = frame_size_.is_outlier(size) ? std::max(size / frame_size_.get_mean(), 1.F) : 1,
          .delta_size = frame_size_.get_mean()};
}

// Requested key frames come in bursts, which are over by the time that a mean shows them. An interval between key
// frames therefore counts in proportion to its length. See journal/key-frames.md.
void TrackMeter::record_size(const FrameInfo& info, float window_frame_count) {
  const auto size = static_cast<float>(std::max(info.size, 1U));
  if (!info.is_keyframe) {
    if (keyframe_ratio_.get_mean() <= 0) frame_size_ = {};
    // If the rate has changed next to a key frame, the size of that frame may belong to either rate.
    const bool has_rate_changed = frame_size_.is_outlier(size);
    frame_size_.add_size(size, window_frame_count);
    if (std::exchange(keyframe_count_, 0) > 0 || keyframe_ratio_.get_mean() <= 0) {
      const float delta_size = has_rate_changed ? std::min(size, frame_size_.get_mean()) : frame_size_.get_mean();
      const float ratio = std::max(static_cast<float>(newest_frame_.size) / delta_size, 1.F);
      // The encoder has been capped, at either rate. While the earlier size keeps a site refused, no second key frame
      // may follow.
      if (2 * ratio < keyframe_ratio_.get_mean() && 2 * newest_frame_.size < descriptor_.burst_size)
        keyframe_ratio_ = {};
      if (!has_rate_changed || keyframe_ratio_.get_mean() <= 0) keyframe_ratio_.add_sample(ratio, window_frame_count);
    }
    ++delta_frame_count_;
    return;
  }
  if (++keyframe_count_ >= kDefaultKeyframeInterval) keyframe_ratio_ = {};
  const auto interval = static_cast<float>(std::exchange(delta_frame_count_, 0)) + 1;
  if (keyframe_ratio_.get_mean() <= 0) {
    frame_size_.add_size(size, window_frame_count);
    keyframe_interval_ = kDefaultKeyframeInterval;
  } else {
    keyframe_interval_ = std::lerp(keyframe_interval_, interval, std::min(interval / (2 * window_frame_count), 1.F));
  }
}

TrackDescriptor TrackMeter::measure_descriptor(Duration default_period) const {
  const auto get_duration = [](const SteppedMean& seconds) {
    return from_seconds(std::clamp<double>(seconds.get_mean(), 1e-6, to_seconds(kMaxTrackDelay)));
  };
  const Duration period = period_s_.get_mean() > 0 ? get_duration(period_s_) : default_period;
  const double frame_size = std::clamp<double>(frame_size_.get_mean(), 1, kMaxFrameSize);
  const double burst_size = std::clamp<double>(frame_size * keyframe_ratio_.get_mean(), frame_size, kMaxFrameSize);
  const double interval = std::max<double>(keyframe_interval_, delta_frame_count_ + 1.0);
  const BitRate rate = BitRate::from_transfer(frame_size + ((burst_size - frame_size) / interval), period);
  return {.rate = kMinTrackRate * std::min<double>(std::ceil(rate / kMinTrackRate), UINT32_MAX),
          .burst_size = static_cast<uint32_t>(burst_size),
          .period = period,
          .is_inter_coded = keyframe_ratio_.get_mean() > 0,
          .publish_delay = get_duration(publish_delay_s_)};
}

}  // namespace viewcast
