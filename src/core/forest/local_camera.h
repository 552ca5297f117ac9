// A camera of this site, as the root of its trees: its descriptors, and whether it publishes.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "core/forest/forest_types.h"
#include "core/forest/track_meter.h"

namespace viewcast {

// The publish delay above which missing frames are attributed to the camera. The rest of the deadline is for transfer.
inline Duration get_publish_delay_limit(Duration deadline, Duration frame_period) {
  return deadline - std::min(frame_period, deadline / 2);
}

class LocalCamera {
 public:
  void set_report(TimePoint now, const CameraReport& report);
  void record_frame(TimePoint now, const FrameInfo& info, const ForestConfig& config);
  // After a takeover, the camera counts as connecting, and sends its cached frames again.
  void resume_at(TimePoint now) { alive_time_ = resumption_time_ = now; }

  // From layer 0, as far as frames have arrived.
  [[nodiscard]] std::vector<TrackDescriptor> describe_layers() const;
  [[nodiscard]] FrameSizeEstimate estimate_frame_size(const FrameInfo& newest_frame) const {
    return meters_.at(newest_frame.track.layer).estimate_frame_size(newest_frame);
  }
  [[nodiscard]] TrackStatus get_status(TimePoint now, uint8_t layer, const ForestConfig& config) const;

  static auto tie_fields(auto& self) { return std::tie(self.meters_, self.report_.utilities, self.layer_count_); }

 private:
  void record_omissions(TimePoint now, Duration period, const ForestConfig& config);
  [[nodiscard]] Duration get_timeout(uint8_t layer, const ForestConfig& config) const;

  CameraReport report_;
  std::array<TrackMeter, kMaxLayerCount> meters_;
  std::array<TimePoint, kMaxLayerCount> frame_times_{kDistantPast, kDistantPast, kDistantPast, kDistantPast};
  std::array<TimePoint, kMaxLayerCount> omission_times_ = frame_times_;  // When each layer was last found omitted.
  std::array<Duration, kMaxLayerCount> max_omission_durations_{};        // After which each layer has returned.
  uint8_t layer_count_ = 0;                                              // Of the recent frames.
  TimePoint resumption_time_ = kDistantPast;
  TimePoint alive_time_ = kDistantPast;  // When the camera connected or resumed.
  TimePoint disconnection_time_ = kDistantPast;
  bool has_stopped_ = false;  // It has published, and has since ended that or its session.
};

}  // namespace viewcast
