// Measures one track's complete frames at this site: how late they are, and how many are missing.
#pragma once

#include <optional>
#include <vector>

#include "core/base/frame_info.h"

namespace viewcast {

class ArrivalMeter {
 public:
  // Only a frame that is_typical counts toward the delay.
  void record_frame(TimePoint now, const FrameInfo& info, bool is_typical);
  // Forgets delay and loss, which describe the previous parent.
  void restart();
  void clear_loss();

  // From capture to completion. It follows a rise faster than a fall.
  [[nodiscard]] std::optional<Duration> get_delay() const {
    return delay_sample_count_ > 0 ? std::optional(delay_) : std::nullopt;
  }
  [[nodiscard]] double get_loss_ratio() const { return loss_ratio_; }
  // The gaps of the last seconds that no repair has filled, and after which a frame arrived that is no key frame. The
  // network has caused these: a parent that drops a frame also withholds the next ones, up to a key frame.
  [[nodiscard]] size_t count_unrepaired_gaps(TimePoint now) const;
  [[nodiscard]] TimePoint get_arrival_time() const { return arrival_time_; }
  [[nodiscard]] TimePoint get_capture_time() const { return capture_time_; }

 private:
  struct FrameGap {
    uint32_t frame_number = 0;  // The first missing one.
    TimePoint detection_time;
  };

  void record_delay(Duration delay);

  TimePoint arrival_time_ = kDistantPast;
  TimePoint capture_time_ = kDistantPast;
  uint32_t frame_number_ = 0;
  uint32_t delay_sample_count_ = 0;
  Duration delay_{};
  double loss_ratio_ = 0;
  std::vector<FrameGap> gaps_;  // At most kMaxGapCount.
};

}  // namespace viewcast
