#include "tools/capture/camera_pipeline.h"

#include "core/base/error.h"
#include "tools/capture/live_source.h"
#include "tools/capture/playback_cursor.h"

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

ImageSeries CameraPipeline::get_image_series() const {
  if (!directory_) return {};
  return {directory_->get_frame_numbers(), std::get<DirectorySource>(camera_.source).frames_per_second};
}

void CameraPipeline::read_frames(const Playlist& playlist, const std::stop_token& stop_token) {
  if (directory_) {
    play_directory(std::get<DirectorySource>(camera_.source), playlist, stop_token);
  } else {
    read_live_source(stop_token);
  }
  const std::scoped_lock lock(mutex_);
  has_source_ended_ = true;
  has_news_.notify_one();
}

void CameraPipeline::read_live_source(const std::stop_token& stop_token) {
  LiveSource source(camera_, stop_token);
  while (true) {
    try {
      std::optional<DepthFrame> frame = source.read_frame();
      if (!frame) return;
      if (publisher_.select_exposure(frame->capture_time_us)) submit_frame(std::move(*frame));
    } catch (const InputError& error) {
      const std::scoped_lock lock(mutex_);
      frame_error_ = error.what();
      if (!source.is_standard_input()) continue;
      input_error_ = frame_error_;
      write_log_line("{}: the camera has stopped: {}", camera_.name, input_error_);
      return;
    }
  }
}

// The time of a tick selects the image, so the cameras of a take stay in step even if one of them misses ticks.
void CameraPipeline::play_directory(const DirectorySource& source, const Playlist& playlist,
                                    const std::stop_token& stop_token) {
  if (const size_t count = playlist.size() - directory_->get_frame_count(); count > 0) {
    write_log_line("{}: warning: the directory lacks {} of the take's {} images, and publishes nothing at their times",
                   camera_.name, count, playlist.size());
  }
  while (!publisher_.get_status().has_grid && !stop_token.stop_requested()) std::this_thread::sleep_for(20ms);
  PlaybackCursor cursor(source, playlist.size());
  while (!stop_token.stop_requested()) {
    const int64_t tick_us = publisher_.take_tick_us();
    int64_t start_us = 0;
    if (playback_start_us_.compare_exchange_strong(start_us, tick_us)) start_us = tick_us;
    const PlaybackStep step =
        cursor.advance_to_tick(Duration(tick_us - start_us), publisher_.get_status().frames_per_second);
    {
      const std::scoped_lock lock(mutex_);
      dropped_frame_count_ += step.dropped_count;
    }
    if (!step.position) return;
    if (const std::optional<size_t> image_index = playlist[*step.position]) play_image(*image_index, tick_us);
    publisher_.wait_until(tick_us);
  }
}

void CameraPipeline::play_image(size_t image_index, int64_t tick_us) try {
  DepthFrame frame = directory_->load_frame(image_index);
  has_image_failed_ = false;
  frame.capture_time_us = tick_us;
  publisher_.wait_until(tick_us);
  submit_frame(std::move(frame));
} catch (const InputError& error) {
  if (!std::exchange(has_image_failed_, true))
    write_log_line("{}: warning: skipping unreadable images: {}", camera_.name, error.what());
  const std::scoped_lock lock(mutex_);
  input_error_ = error.what();
}

void CameraPipeline::submit_frame(DepthFrame frame) {
  auto shared_frame = std::make_shared<const DepthFrame>(std::move(frame));
  const std::scoped_lock lock(mutex_);
  if (pending_frame_) ++dropped_frame_count_;
  pending_frame_ = unchecked_frame_ = std::move(shared_frame);
  has_news_.notify_one();
}

void CameraPipeline::publish_frames(const std::stop_token& stop_token) {
  bool has_failed = false;
  const auto reject_frame = [&](const std::string& cause) {
    const std::scoped_lock lock(mutex_);
    frame_error_ = fmt::format("{}: cannot publish a frame: {}", camera_.name, cause);
    if (!std::exchange(has_failed, true)) write_log_line("{}", frame_error_);
  };
  while (true) {
    std::unique_lock lock(mutex_);
    has_news_.wait(lock, stop_token, [this] { return pending_frame_ || has_source_ended_; });
    const std::shared_ptr<const DepthFrame> frame = std::exchange(pending_frame_, nullptr);
    lock.unlock();
    if (!frame) return;
    try {
      publish_frame(*frame);
      has_failed = false;
    } catch (const std::invalid_argument& error) {
      reject_frame(fmt::format("{}; if the camera's mode has changed, learn the room again", error.what()));
    } catch (const Error& error) {
      if (error.get_result() == VIEWCAST_ERROR_REPLACED) throw;
      reject_frame(error.what());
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

bool CameraPipeline::is_usable() const {
  const std::scoped_lock lock(mutex_);
  return !has_source_ended_ && (frame_error_.empty() || !base_layer_.payload.empty());
}

std::string CameraPipeline::get_error() const {
  const std::scoped_lock lock(mutex_);
  return input_error_.empty() && base_layer_.payload.empty() ? frame_error_ : input_error_;
}

void CameraPipeline::report_dropped_frames() {
  const std::scoped_lock lock(mutex_);
  if (dropped_frame_count_ == 0) return;
  write_log_line("{}: warning: dropped {} frames, because {} was slower than the camera", camera_.name,
                 std::exchange(dropped_frame_count_, 0), directory_ ? "decoding or encoding" : "encoding");
}

void CameraPipeline::check_camera() {
  connection_log_.record_state(publisher_);
  if (++check_count_ % kDropReportInterval == 0) report_dropped_frames();
  std::unique_lock lock(mutex_);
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
