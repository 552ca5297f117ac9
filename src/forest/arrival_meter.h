// Measures one stream's complete frames at this site: how late they are, how many are missing, and their size.
#pragma once

#include <tuple>

#include "base/frame_info.h"

namespace viewcast {

// Means over the last few seconds.
struct FrameSizes {
  uint32_t frame_count = 0;
  float mean_size = 0;
  uint32_t keyframe_count = 0;
  float mean_keyframe_size = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.frame_count, self.mean_size, self.keyframe_count, self.mean_keyframe_size);
  }
};

class ArrivalMeter {
 public:
  ArrivalMeter() = default;
  // `sizes` is what the previous active gateway measured.
  explicit ArrivalMeter(const FrameSizes& sizes) : sizes_(sizes) {}

  void record_frame(TimePoint now, const FrameInfo& info);
  // Forgets delay and loss, which describe the previous parent.
  void restart();

  [[nodiscard]] bool has_delay() const { return delay_sample_count_ > 0; }
  // From capture to completion. It follows a rise faster than a fall, and changes in steps.
  [[nodiscard]] Duration get_delay() const { return delay_; }
  [[nodiscard]] double get_loss_ratio() const { return loss_ratio_; }
  [[nodiscard]] double get_mean_frame_size() const { return sizes_.mean_size; }
  [[nodiscard]] const FrameSizes& get_frame_sizes() const { return sizes_; }
  // The size of a key frame over the mean size; 1 if every frame is a key frame, or none has arrived.
  [[nodiscard]] double get_keyframe_size_ratio() const;
  [[nodiscard]] bool has_inter_frames() const { return get_keyframe_size_ratio() > 1; }
  [[nodiscard]] TimePoint get_arrival_time() const { return arrival_time_; }
  [[nodiscard]] TimePoint get_capture_time() const { return capture_time_; }

 private:
  void record_delay(Duration delay);
  void record_size(const FrameInfo& info);

  TimePoint arrival_time_ = kDistantPast;
  TimePoint capture_time_ = kDistantPast;
  uint32_t frame_number_ = 0;
  uint32_t delay_sample_count_ = 0;
  Duration smoothed_delay_{};
  Duration delay_{};
  double loss_ratio_ = 0;
  FrameSizes sizes_;
};

}  // namespace viewcast
