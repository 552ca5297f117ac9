#include "core/forest/local_camera.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr Duration kMaxOmissionDuration = 60s;

}  // namespace

void LocalCamera::set_report(TimePoint now, const CameraReport& report) {
  if (report.is_connected && !report_.is_connected) alive_time_ = now;
  if (!report.is_connected && report_.is_connected) disconnection_time_ = now;
  has_stopped_ = !report.is_publishing && (has_stopped_ || report_.is_publishing);
  std::vector<float> utilities = report.utilities.empty() ? report_.utilities : report.utilities;
  report_ = report;
  report_.utilities = std::move(utilities);
}

void LocalCamera::record_frame(TimePoint now, const FrameInfo& info, const ForestConfig& config) {
  const uint8_t layer = info.track.layer;
  if (layer >= kMaxLayerCount) return;
  if (now - std::ranges::max(frame_times_) >= get_timeout(0, config)) alive_time_ = now;
  // After an interruption the camera sends its cached frames, whose age is no measure of its publish delay.
  const Duration period = std::max(meters_[0].get_descriptor().period, config.frame_period);
  if (now - std::ranges::max(frame_times_) > 2 * period) resumption_time_ = now;
  constexpr Duration kMaxTransferTime = 8ms;  // From the camera to the gateway.
  const Duration age = now - info.capture_time;
  const bool is_cached = info.capture_time <= resumption_time_ &&
                         age > report_.publish_delay + std::min(config.frame_period / 4, kMaxTransferTime);
  const std::optional publish_delay = is_cached ? std::nullopt : std::optional(age);
  meters_.at(layer).record_frame(info, publish_delay, config.frame_period);
  if (omission_times_.at(layer) > frame_times_.at(layer) && now - frame_times_.at(layer) <= kMaxOmissionDuration) {
    max_omission_durations_.at(layer) = std::max(max_omission_durations_.at(layer), now - frame_times_.at(layer));
  }
  frame_times_.at(layer) = now;
  for (size_t resting_layer = report_.first_resting_layer;
       resting_layer < std::min<size_t>(layer_count_, report_.utilities.size()); ++resting_layer) {
    frame_times_.at(resting_layer) = now;
  }
  layer_count_ = std::clamp<uint8_t>(layer_count_, layer + 1, kMaxLayerCount);
  if (layer == 0) record_omissions(now, period, config);
}

// Sites request a withdrawn layer again only after its next frame, too late for that frame. A layer that has returned
// before therefore stays described for twice its longest omission.
void LocalCamera::record_omissions(TimePoint now, Duration period, const ForestConfig& config) {
  for (size_t layer = 1; layer < layer_count_; ++layer) {
    if (now - std::max(frame_times_.at(layer), resumption_time_) > period * 3 / 2) omission_times_.at(layer) = now;
  }
  const uint8_t top_layer = layer_count_ - 1;
  if (top_layer >= report_.utilities.size()) max_omission_durations_.at(top_layer) = {};
  const Duration timeout = std::max(get_timeout(top_layer, config), 2 * max_omission_durations_.at(top_layer));
  if (now - std::max(frame_times_.at(top_layer), alive_time_) >= timeout) --layer_count_;
}

std::vector<TrackDescriptor> LocalCamera::describe_layers() const {
  std::vector<TrackDescriptor> layers;
  for (const TrackMeter& meter : meters_) {
    if (layers.size() == layer_count_ || !is_valid_descriptor(meter.get_descriptor())) break;
    layers.push_back(meter.get_descriptor());
  }
  const bool is_declared = report_.utilities.size() >= layers.size();
  float lower_utility = 0;
  for (size_t index = 0; index < layers.size(); ++index) {
    const float utility = is_declared ? std::clamp(report_.utilities[index], lower_utility, 1.F)
                                      : static_cast<float>(index + 1) / static_cast<float>(layers.size());
    layers[index].utility = utility - std::exchange(lower_utility, utility);
    layers[index].layer_count = static_cast<uint8_t>(layers.size());
    layers[index].is_intermittent =
        index > 0 && omission_times_.at(index) != kDistantPast &&
        frame_times_[0] < omission_times_.at(index) + std::max(kCameraTimeout, 4 * layers[0].period);
  }
  return layers;
}

TrackStatus LocalCamera::get_status(TimePoint now, uint8_t layer, const ForestConfig& config) const {
  // A long period extends the timeout for frames, but not that of a camera that is known to have stopped.
  if (has_stopped_ && now >= config.first_offline_time &&
      now >= std::max({disconnection_time_, alive_time_, std::ranges::max(frame_times_)}) + kCameraTimeout)
    return {StreamState::kOffline, RefusalDetail::make_camera_offline(config.site)};
  const auto has_frames = [&](uint8_t index) { return now - frame_times_.at(index) < get_timeout(index, config); };
  if (has_frames(layer)) return {.state = StreamState::kFlowing};
  // The camera publishes, and omits this layer.
  if (has_frames(0)) return {.state = layer < layer_count_ ? StreamState::kFlowing : StreamState::kJoining};
  if (report_.is_connected && report_.late_publish_delay > Duration()) {
    return {StreamState::kUnreachable,
            RefusalDetail::make_slow_camera(config.site, report_.late_publish_delay,
                                            get_publish_delay_limit(config.deadline, config.frame_period))};
  }
  const bool is_starting =
      now - alive_time_ < get_timeout(layer, config) || (!report_.is_connected && now < config.first_offline_time);
  const bool are_frames_missing = report_.is_publishing && !has_frames(0);
  if (is_starting || (are_frames_missing && frame_times_[0] == kDistantPast)) return {.state = StreamState::kJoining};
  if (report_.is_stalled) return {StreamState::kUnreachable, RefusalDetail::make_camera_stalled(config.site)};
  if (are_frames_missing) {
    return {StreamState::kUnreachable, RefusalDetail::make_no_frames(config.site, config.site, now - frame_times_[0])};
  }
  return {StreamState::kOffline, RefusalDetail::make_camera_offline(config.site)};
}

Duration LocalCamera::get_timeout(uint8_t layer, const ForestConfig& config) const {
  const Duration period = std::min(meters_.at(layer).get_descriptor().period, kMaxTrackDelay);
  return std::max({kCameraTimeout, 4 * config.frame_period, 2 * period});
}

}  // namespace viewcast
