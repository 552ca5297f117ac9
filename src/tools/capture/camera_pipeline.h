// Publishes one camera, on three threads.
//
//   read_frames:    source -> exposure selection or pacing -> the pending frame
//   publish_frames: the pending frame -> extraction -> encoding to the advice -> publisher
//   check_camera:   logs the connection, dropped frames and a bumped camera, beside the two others
//
// At most one frame is pending. A newer one replaces it, so a slow encoder costs frames but adds no delay.
// Bad input of the camera is logged and recorded, never thrown, so that it does not stop the rig's other cameras.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "tools/capture/empty_frame_log.h"
#include "tools/capture/frame_encoder.h"
#include "tools/capture/motion_log.h"
#include "tools/capture/playlist.h"
#include "tools/capture/rig_file.h"
#include "tools/stream_io/connection_log.h"

namespace viewcast::capture {

struct CameraSetup {
  EncoderSettings settings;
  std::vector<DepthFrame> room_frames;
  std::optional<DepthFrame> reference;  // Of the camera at rest. Empty to use its first frame.
};

struct BaseLayer {
  std::vector<uint8_t> payload;
  int64_t capture_time_us = 0;
  int64_t capture_time_error_us = 0;
};

class CameraPipeline {
 public:
  // All directories of a rig share playback_start_us, which is 0 until the first of them starts.
  CameraPipeline(const RigCamera& camera, const CameraSetup& setup, std::atomic<int64_t>& playback_start_us);

  [[nodiscard]] int get_camera_index() const { return camera_.index; }
  [[nodiscard]] ImageSeries get_image_series() const;

  // Both return at the end of the source, or after a stop request. Only a directory uses `playlist`.
  void read_frames(const Playlist& playlist, const std::stop_token& stop_token);
  void publish_frames(const std::stop_token& stop_token);

  // False once the source has ended, and while the camera has had an error but has never published a frame.
  [[nodiscard]] bool is_usable() const;
  // The error that kept the camera from ever publishing, or that lost a part of its input. Empty for none.
  [[nodiscard]] std::string get_error() const;
  // Logs the frames that were dropped since the last report.
  void report_dropped_frames();

  // Call it once a second. Throws if another camera has replaced this one.
  void check_camera();

  // Of the last published frame. Its payload is empty before the first.
  [[nodiscard]] BaseLayer get_base_layer() const;

 private:
  void read_live_source(const std::stop_token& stop_token);
  void play_directory(const DirectorySource& source, const Playlist& playlist, const std::stop_token& stop_token);
  void play_image(size_t image_index, int64_t tick_us);
  void submit_frame(DepthFrame frame);
  void publish_frame(const DepthFrame& frame);

  const RigCamera& camera_;
  std::atomic<int64_t>& playback_start_us_;
  std::optional<ImageDirectory> directory_;
  FrameEncoder encoder_;
  Publisher publisher_;
  EmptyFrameLog empty_frame_log_;  // Of publish_frames.
  bool has_image_failed_ = false;  // Of read_frames: whether the previous image was unreadable.

  // Of check_camera.
  ConnectionLog connection_log_;
  std::optional<BumpDetector> bump_detector_;
  MotionLog motion_log_;
  uint64_t check_count_ = 0;

  mutable std::mutex mutex_;  // For the members below.
  std::condition_variable_any has_news_;
  std::shared_ptr<const DepthFrame> pending_frame_;
  std::shared_ptr<const DepthFrame> unchecked_frame_;
  bool has_source_ended_ = false;
  uint64_t dropped_frame_count_ = 0;  // Since the last report.
  BaseLayer base_layer_;
  std::string frame_error_;  // Why a frame was last rejected. It matters only while base_layer_ is empty.
  std::string input_error_;  // Of standard input, or of a directory's image.
};

}  // namespace viewcast::capture
