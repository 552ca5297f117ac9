// Measures a track's descriptor at its source. No other site measures one.
#pragma once

#include <optional>
#include <tuple>

#include "core/base/frame_info.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

// The mean of a positive quantity that is steady between steps. Two successive outliers on one side start a new mean,
// so it follows a step at once and still averages noise over a long window.
class SteppedMean {
 public:
  void add_sample(float sample, float window_sample_count);
  // The same for the interval between two captures. A pause or a change of phase is no change of the period.
  void add_interval(float interval, float window_sample_count);
  // The same for a frame's size. A step within the noise of single frames shows as a run of samples on one side.
  void add_size(float size, float window_sample_count);
  // Whether `sample` differs from the mean by more than the noise so far.
  [[nodiscard]] bool is_outlier(float sample) const;
  // 0 without samples.
  [[nodiscard]] float get_mean() const { return mean_; }

  static auto tie_fields(auto& self) { return std::tie(self.mean_, self.sample_count_, self.deviation_); }

 private:
  [[nodiscard]] float get_relative_error(float sample) const;

  float mean_ = 0;
  float sample_count_ = 0;
  float deviation_ = 0;  // The mean of |sample - mean| / max(sample, mean).
  std::optional<float> outlier_;
  // The latest samples that all differ from the mean by more than deviation_, on one side.
  int run_count_ = 0;
  float run_mean_ = 0;
};

struct FrameSizeEstimate {
  // The newest frame's size over the size that the descriptor predicts. 1 if it is smaller, or within the noise.
  float growth_factor = 1;
  float delta_size = 0;  // Of the frames between key frames, without growth_factor. 0 if unknown.
};

class TrackMeter {
 public:
  // default_period is assumed until the second frame. A frame that was sent again has no publish_delay.
  void record_frame(const FrameInfo& info, std::optional<Duration> publish_delay, Duration default_period);

  // Its figures change only by more than their noise, since each change travels to every site that needs the track.
  // The caller sets `utility` and layer_count.
  [[nodiscard]] const TrackDescriptor& get_descriptor() const { return descriptor_; }
  // `newest_frame` need not be complete or recorded yet.
  [[nodiscard]] FrameSizeEstimate estimate_frame_size(const FrameInfo& newest_frame) const;

  static auto tie_fields(auto& self) {
    return std::tie(self.descriptor_, self.frame_size_, self.period_s_, self.publish_delay_s_, self.keyframe_ratio_,
                    self.keyframe_interval_, self.delta_frame_count_);
  }

 private:
  void record_size(const FrameInfo& info, float window_frame_count);
  [[nodiscard]] TrackDescriptor measure_descriptor(Duration default_period) const;

  TrackDescriptor descriptor_;
  SteppedMean frame_size_;  // Of an inter-coded track, without its key frames.
  SteppedMean period_s_;
  SteppedMean publish_delay_s_;
  SteppedMean keyframe_ratio_;  // A key frame's size over that of the other frames. A step in the rate leaves it.
  float keyframe_interval_ = 0;
  uint32_t delta_frame_count_ = 0;  // Since the newest key frame.
  uint32_t keyframe_count_ = 0;     // Since the newest other frame.
  FrameInfo newest_frame_{.capture_time = kDistantPast};
};

}  // namespace viewcast
