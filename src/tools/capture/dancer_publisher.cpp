#include "tools/capture/dancer_publisher.h"

#include <algorithm>
#include <thread>

#include "core/wire/dancer_messages.h"
#include "platform/runtime/process_clock.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::capture {
namespace {

constexpr Duration kMaxFrameSpread = 200ms;
// A sample that is still undecided after this timeout waits for the next call.
constexpr Duration kQueryTimeout = 20ms;
constexpr Duration kQueryPollInterval = 1ms;
// Beyond these 10 s without a gateway, the oldest sample is published as private.
constexpr size_t kMaxSampleCount = size_t{10} * kDancerMessagesPerSecond;

}  // namespace

DancerPublisher::DancerPublisher(const ConnectionOptions& connection, float floor_height_meters)
    : client_(connection, {.messages_per_second = 2 * kDancerMessagesPerSecond}),
      connection_log_(connection),
      floor_height_meters_(floor_height_meters) {}

void DancerPublisher::publish_dancers(const std::list<CameraPipeline>& pipelines) {
  connection_log_.record_state(client_);
  std::vector<CameraFrame> frames;
  for (const CameraPipeline& pipeline : pipelines)
    frames.push_back({pipeline.get_base_layer(), static_cast<uint16_t>(pipeline.get_camera_index())});
  const int64_t latest_time_us = std::ranges::max(frames, {}, &BaseLayer::capture_time_us).capture_time_us;
  std::erase_if(frames, [&](const BaseLayer& frame) {
    return frame.payload.empty() || frame.capture_time_us < latest_time_us - kMaxFrameSpread.count();
  });
  const Duration now = read_api_clock();
  if (!frames.empty()) samples_.push_back({now, std::move(frames)});
  while (!samples_.empty()) {
    if (try_publish_sample(samples_.front())) {
      samples_.pop_front();
    } else if (samples_.size() > kMaxSampleCount) {
      publish_frames(samples_.front().frames, /*is_private=*/true);
      samples_.pop_front();
    } else if (read_api_clock() < now + kQueryTimeout) {
      std::this_thread::sleep_for(kQueryPollInterval);
    } else {
      return;
    }
  }
}

bool DancerPublisher::try_publish_sample(const Sample& sample) {
  const InputPrivacy site_privacy = poll_input_privacy(*client_.get_handle(), sample.time);
  if (site_privacy == InputPrivacy::kUndecided) return false;
  std::vector<CameraFrame> public_frames;
  std::ranges::copy_if(sample.frames, std::back_inserter(public_frames), [&](const CameraFrame& frame) {
    const Duration earliest_time(frame.capture_time_us - frame.capture_time_error_us);
    return poll_input_privacy(*client_.get_handle(), earliest_time, frame.camera_index) == InputPrivacy::kPublic;
  });
  const bool is_private = site_privacy == InputPrivacy::kPrivate || public_frames.empty();
  publish_frames(is_private ? sample.frames : public_frames, is_private);
  return true;
}

// The message has the earliest capture time of its frames.
void DancerPublisher::publish_frames(const std::vector<CameraFrame>& frames, bool is_private) {
  const int64_t time_us = std::ranges::min(frames, {}, &BaseLayer::capture_time_us).capture_time_us;
  if (time_us <= previous_time_us_) return;
  previous_time_us_ = time_us;

  std::vector<viewcast_rgbd_layers> layers;
  layers.reserve(frames.size());
  for (const BaseLayer& frame : frames) layers.push_back({{frame.payload.data()}, {frame.payload.size()}, 1});
  const viewcast_rgbd_dancers dancers = rgbd::locate_dancers(layers, floor_height_meters_);
  std::vector<uint8_t> payload(kStageDancerTag.begin(), kStageDancerTag.end());
  const auto* positions = reinterpret_cast<const uint8_t*>(&dancers.positions[0][0]);
  payload.insert(payload.end(), positions, positions + (dancers.dancer_count * sizeof(dancers.positions[0])));
  const int64_t error_us = std::ranges::max(frames, {}, &BaseLayer::capture_time_error_us).capture_time_error_us;
  publish_or_drop_message(client_, payload, time_us, error_us, is_private);
}

}  // namespace viewcast::capture
