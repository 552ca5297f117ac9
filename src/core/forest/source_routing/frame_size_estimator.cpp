#include "core/forest/source_routing/frame_size_estimator.h"

#include <algorithm>
#include <ranges>

namespace viewcast {

FrameSizeEstimate get_size_estimate(const FrameSizeEstimates& estimates, TrackId track) {
  const auto entry = estimates.find(track);
  return entry == estimates.end() ? FrameSizeEstimate() : entry->second;
}

FrameSizeEstimate FrameSizeEstimator::estimate_size(const FrameInfo& newest_frame) const {
  const auto camera = cameras_.find(newest_frame.track.camera_index);
  return camera == cameras_.end() ? FrameSizeEstimate() : camera->second.estimate_frame_size(newest_frame);
}

FrameSizeEstimate FrameSizeEstimator::record_frame(const FrameInfo& info) {
  if (!cameras_.contains(info.track.camera_index) || info.track.layer >= kMaxLayerCount) return {};
  FrameInfo& newest = newest_frames_.try_emplace(info.track, info).first->second;
  if (info.capture_time > newest.capture_time) newest = info;
  return estimate_size(newest);
}

FrameSizeEstimates FrameSizeEstimator::estimate_sizes(Duration frame_period) const {
  TimePoint tick_start_time = kDistantPast;
  for (const FrameInfo& frame : std::views::values(newest_frames_))
    tick_start_time = std::max(tick_start_time, frame.capture_time - (frame_period / 2));
  FrameSizeEstimates estimates;
  float factor_sum = 0;
  float published_count = 0;
  for (const auto& [track, frame] : newest_frames_) {
    estimates[track] = estimate_size(frame);
    if (frame.capture_time < tick_start_time) continue;
    factor_sum += estimates[track].growth_factor;
    ++published_count;
  }
  for (auto& [track, estimate] : estimates) {
    if (newest_frames_.at(track).capture_time < tick_start_time)
      estimate.growth_factor = std::max(estimate.growth_factor, factor_sum / published_count);
  }
  return estimates;
}

}  // namespace viewcast
