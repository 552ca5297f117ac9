// A camera that films its site's procedural dancers on a floor, and returns depth-plus-colour payloads. Its images take
// a real camera's path: foreground extraction against the learned empty room, and encoding with sharper colour.
#pragma once

#include "core/base/bytes.h"
#include "core/wire/client_messages.h"
#include "sdk/rgbd/foreground_extractor.h"
#include "sdk/rgbd/payload_encoder.h"
#include "sdk/volumetric/depth_renderer.h"

namespace viewcast {

class FigureCamera {
 public:
  // Of the depth image.
  static constexpr int kMinImageHeight = 16;
  static constexpr int kDefaultImageHeight = 360;
  static constexpr int kMaxImageHeight = 1080;
  static constexpr int kColorScale = 2;

  // `site` and `camera` are relative to the studio, as the payloads are.
  FigureCamera(SiteLayout site, const CameraLayout& camera, size_t layer_count, int image_height = kDefaultImageHeight);

  // Cameras of one site show the same pose if they pass the same `time_seconds`. The result has one layer for each of
  // `target_sizes`, which are those of PayloadEncoder.
  std::vector<ByteVector> capture_layers(double time_seconds, std::span<const size_t> target_sizes);
  [[nodiscard]] std::span<const double> get_layer_utilities() const { return encoder_.get_layer_utilities(); }

 private:
  void render_floor();
  void render_dancers(double time_seconds);
  [[nodiscard]] viewcast_rgbd_image get_image() const;

  SiteLayout site_;
  PinholeCamera depth_camera_;
  PinholeCamera color_camera_;
  rgbd::ForegroundExtractor extractor_;
  rgbd::PayloadEncoder encoder_;
  std::vector<uint16_t> floor_depths_;
  std::vector<uint16_t> depths_;
  ByteVector colors_;
};

}  // namespace viewcast
