// Turns one camera's frames into payloads: it extracts the foreground, registers the colours of only those pixels, and
// encodes both.
#pragma once

#include "tools/capture/occlusion_map.h"
#include "tools/capture/rig_file.h"
#include "viewcast/rgbd.hpp"

namespace viewcast::capture {

// Gives each depth pixel color_scale by color_scale colours, from its projection into the colour image.
class ColorRegistration {
 public:
  // Without a color_scale, it is 2 if the colour camera resolves at least 1.4 times as much as the depth camera.
  ColorRegistration(const SensorModel& sensor, std::optional<int> color_scale);

  // A pixel that is outside the colour image, or occluded in it, becomes background. Without colours, all are grey. The
  // image is valid until the next call.
  viewcast_rgbd_image register_colors(const DepthFrame& frame, const uint16_t* foreground_depths);

  [[nodiscard]] const SensorModel& get_sensor() const { return sensor_; }
  [[nodiscard]] int get_color_scale() const { return color_scale_; }
  // Whether the last image had a foreground pixel.
  [[nodiscard]] bool has_points() const;

 private:
  SensorModel sensor_;
  int color_scale_;
  std::vector<Eigen::Vector3f> rays_;
  OcclusionMap occlusion_map_;
  std::vector<uint16_t> depths_;
  std::vector<uint8_t> colors_;
};

struct EncoderSettings {
  CameraCalibration calibration;
  viewcast_rgbd_extractor_options volume{};
  std::optional<int> color_scale;
};

class FrameEncoder {
 public:
  // `room_frames` may be empty.
  FrameEncoder(const EncoderSettings& settings, const std::vector<DepthFrame>& room_frames);

  // The payloads are valid until the next call.
  viewcast_rgbd_layers encode_frame(const DepthFrame& frame);

  rgbd::Encoder& get_encoder() { return encoder_; }
  // Whether the last encoded frame had a point.
  [[nodiscard]] bool has_points() const { return registration_ && registration_->has_points(); }

 private:
  [[nodiscard]] viewcast_rgbd_image correct_depths(viewcast_rgbd_image image) const;

  EncoderSettings settings_;
  rgbd::Extractor extractor_;
  std::optional<ColorRegistration> registration_;
  rgbd::Encoder encoder_;
};

}  // namespace viewcast::capture
