#include "tools/capture/camera_pipeline.h"

#include "core/base/error.h"
#include "tools/capture/live_source.h"

namespace viewcast::capture {
namespace {

constexpr uint64_t kDropReportInterval = 10;  // In calls of check_camera.

std::optional<ImageDirectory> open_directory(const RigCamera& camera) {
  const auto* source = std::get_if<DirectorySource>(&camera.source);
  if (source == nullptr) return std::nullopt;
  ImageDirectory directory(source->options);
  if (directory.get_unpaired_count() > 0) {
    write_log_line("{}: warning: skipping {} depth images that have no colour image", camera.name,
                   directory.get_unpaired_count());
  }
  return directory;
}

Publisher create_publisher(const RigCamera& camera, const std::vector<double>& layer_utilities) {
  return Publisher(camera.connection, viewcast_publisher_options{.layer_utilities = layer_utilities.data(),
                                                                 .layer_count = layer_utilities.size()});
}

}  // namespace

CameraPipeline::CameraPipeline(const RigCamera& camera, const CameraSetup& setup,
                               std::atomic<int64_t>& playback_start_us)
    : camera_(camera),
      playback_start_us_(playback_start_us),
      directory_(open_directory(camera)),
      encoder_(setup.settings, setup.room_frames),
      publisher_(create_publisher(camera, encoder_.get_encoder().get_layer_utilities())),
      connection_log_(camera.connection) {
  if (setup.reference) bump_detector_.emplace(*setup.reference);
}

void CameraPipeline::read_frames(const std::stop_token& stop_token) {
  if (directory_) {
    play_directory(std::get<DirectorySource>(camera_.source), stop_token);
  } else {
    LiveSource source(camera_, stop_token);
    while (std::optional<DepthFrame> frame = source.read_frame()) {
      if (publisher_.select_exposure(frame->capture_time_us)) submit_frame(std::move(*frame));
    }
  }
  const std::scoped_lock lock(mutex_);
  has_source_ended_ = true;
  has_news_.notify_one();
}

// The time of a tick selects the image, so the cameras of a take stay in step even if one of them misses ticks.
void CameraPipeline::play_directory(const DirectorySource& source, const std::stop_token& stop_token) {
  while (!publisher_.get_status().has_grid && !stop_token.stop_requested()) std::this_thread::sleep_for(20ms);
  while (!stop_token.stop_requested()) {
    const int64_t tick_us = publisher_.take_tick_us();
    int64_t start_us = 0;
    if (playback_start_us_.compare_exchange_strong(start_us, tick_us)) start_us = tick_us;
    const double rate = source.frames_per_second.value_or(publisher_.get_status().frames_per_second);
    const auto index =
        static_cast<size_t>(std::max(0.0, (static_cast<double>(tick_us - start_us) * 1e-6 * rate) + 0.25));
    if (index >= directory_->get_frame_count() && !source.is_looped) return;
    DepthFrame frame = directory_->load_frame(index % directory_->get_frame_count());
    frame.capture_time_us = tick_us;
    publisher_.wait_until(tick_us);
    submit_frame(std::move(frame));
  }
}

void CameraPipeline::submit_frame(DepthFrame frame) {
  auto shared_frame = std::make_shared<const DepthFrame>(std::move(frame));
  const std::scoped_lock lock(mutex_);
  if (pending_frame_) ++dropped_frame_count_;
  pending_frame_ = unchecked_frame_ = std::move(shared_frame);
  has_news_.notify_one();
}

void CameraPipeline::publish_frames(const std::stop_token& stop_token) {
  for (std::string reported_error;;) {
    std::unique_lock lock(mutex_);
    has_news_.wait(lock, stop_token, [this] { return pending_frame_ || has_source_ended_; });
    const std::shared_ptr<const DepthFrame> frame = std::exchange(pending_frame_, nullptr);
    lock.unlock();
    if (!frame) return;
    try {
      publish_frame(*frame);
      reported_error.clear();
    } catch (const std::invalid_argument& error) {
      // A camera may reconnect at another resolution than that of its room. That must not stop the other cameras.
      const std::string text =
          fmt::format("{}: cannot publish a frame: {}; if the camera's mode has changed, learn the room again",
                      camera_.name, error.what());
      if (get_base_layer().payload.empty()) throw InputError(text);
      if (std::exchange(reported_error, text) != text) write_log_line("{}", text);
    }
  }
}

void CameraPipeline::publish_frame(const DepthFrame& frame) {
  encoder_.get_encoder().follow_advice(publisher_);
  const viewcast_rgbd_layers layers = encoder_.encode_frame(frame);
  std::array<viewcast_layer, VIEWCAST_MAX_LAYER_COUNT> list{};
  for (size_t index = 0; index < layers.layer_count; ++index)
    list[index] = {layers.payloads[index], layers.payload_sizes[index], /*is_keyframe=*/true};
  publisher_.publish_frame({.payload = list[0].payload,
                            .payload_size = list[0].payload_size,
                            .capture_time_us = frame.capture_time_us,
                            .tick_time_us = directory_ ? frame.capture_time_us : 0,
                            .is_keyframe = true,
                            .upper_layers = &list[1],
                            .upper_layer_count = layers.layer_count - 1,
                            .capture_time_error_us = frame.capture_time_error_us});
  if (const std::optional<std::string> text = empty_frame_log_.record_frame(frame, encoder_.has_points()))
    write_log_line("{}: {}", camera_.name, *text);
  const auto* payload = static_cast<const uint8_t*>(list[0].payload);
  const std::scoped_lock lock(mutex_);
  if (base_layer_.payload.empty()) {
    write_log_line("{}: publishing depths of {} by {} pixels", camera_.name, frame.sensor.depth.width,
                   frame.sensor.depth.height);
  }
  base_layer_ = {{payload, payload + list[0].payload_size}, frame.capture_time_us, frame.capture_time_error_us};
}

void CameraPipeline::check_camera() {
  connection_log_.record_state(publisher_);
  std::unique_lock lock(mutex_);
  if (++check_count_ % kDropReportInterval == 0 && dropped_frame_count_ > 0) {
    write_log_line("{}: warning: dropped {} frames, because encoding was slower than the camera", camera_.name,
                   std::exchange(dropped_frame_count_, 0));
  }
  const std::shared_ptr<const DepthFrame> frame = std::exchange(unchecked_frame_, nullptr);
  lock.unlock();
  if (!frame) return;
  if (!bump_detector_) bump_detector_.emplace(*frame);
  if (const std::optional<std::string> text = motion_log_.record_motion(bump_detector_->measure_motion(*frame)))
    write_log_line("{}: {}", camera_.name, *text);
}

BaseLayer CameraPipeline::get_base_layer() const {
  const std::scoped_lock lock(mutex_);
  return base_layer_;
}

}  // namespace viewcast::capture
