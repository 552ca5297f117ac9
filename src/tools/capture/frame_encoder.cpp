#include "tools/capture/frame_encoder.h"

#include <algorithm>

namespace viewcast::capture {
namespace {

constexpr uint8_t kGrey = 180;

int select_color_scale(const SensorModel& sensor) {
  constexpr size_t kMaxDoubledPixelCount = size_t{1} << 20;
  const bool is_finer = sensor.color.focal_length.x() >= 1.4F * sensor.depth.focal_length.x();
  return is_finer && sensor.depth.get_pixel_count() <= kMaxDoubledPixelCount ? 2 : 1;
}

}  // namespace

ColorRegistration::ColorRegistration(const SensorModel& sensor, std::optional<int> color_scale)
    : sensor_(sensor),
      color_scale_(color_scale.value_or(select_color_scale(sensor))),
      rays_(sensor.depth.compute_rays()),
      occlusion_map_(sensor),
      colors_(3 * rays_.size() * color_scale_ * color_scale_, kGrey) {}

viewcast_rgbd_image ColorRegistration::register_colors(const DepthFrame& frame, const uint16_t* foreground_depths) {
  depths_.assign(foreground_depths, foreground_depths + rays_.size());
  const size_t width = sensor_.depth.width;
  const size_t scale = color_scale_;
  // The two cameras look the same way, so a step within a depth pixel is a fixed step in the colour image.
  const Eigen::Vector2f step = sensor_.color.focal_length.cwiseQuotient(sensor_.depth.focal_length) / color_scale_;
  const Eigen::Vector2f first_offset = step * (static_cast<float>(1 - color_scale_) / 2);
  if (!frame.colors.empty()) occlusion_map_.render_occluders(frame, rays_, depths_);
  for (size_t pixel = 0; pixel < depths_.size() && !frame.colors.empty(); ++pixel) {
    if (depths_[pixel] == 0) continue;
    const std::optional<Eigen::Vector2f> center =
        sensor_.find_color_pixel(rays_[pixel] * frame.get_depth_meters(pixel));
    if (!center || occlusion_map_.is_occluded(*center, frame.get_depth_meters(pixel))) {
      depths_[pixel] = 0;
      continue;
    }
    const size_t first_index = ((pixel / width * width * scale) + (pixel % width)) * scale;
    for (size_t y = 0; y < scale; ++y) {
      for (size_t x = 0; x < scale; ++x) {
        const Eigen::Vector2f offset = first_offset + step.cwiseProduct(Eigen::Vector2f(x, y));
        std::ranges::copy(frame.sample_color(*center + offset), &colors_[3 * (first_index + (y * width * scale) + x)]);
      }
    }
  }
  viewcast_rgbd_image image = frame.make_depth_image();
  image.depths = depths_.data();
  image.colors = colors_.data();
  return image;
}

bool ColorRegistration::has_points() const {
  return std::ranges::any_of(depths_, [](uint16_t depth) { return depth != 0; });
}

FrameEncoder::FrameEncoder(const EncoderSettings& settings, const std::vector<DepthFrame>& room_frames)
    : settings_(settings), extractor_(settings.volume) {
  for (const DepthFrame& frame : room_frames) extractor_.learn_background(correct_depths(frame.make_depth_image()));
  // The first extraction digests the room, which would make the first frame late.
  if (!room_frames.empty()) encode_frame(room_frames[0]);
}

viewcast_rgbd_image FrameEncoder::correct_depths(viewcast_rgbd_image image) const {
  image.depth_unit_meters *= settings_.calibration.depth_correction;
  return image;
}

viewcast_rgbd_layers FrameEncoder::encode_frame(const DepthFrame& frame) {
  if (!registration_ || registration_->get_sensor() != frame.sensor)
    registration_.emplace(frame.sensor, settings_.color_scale);
  const viewcast_rgbd_camera camera = frame.sensor.depth.make_camera(settings_.calibration.pose);
  const viewcast_rgbd_image foreground =
      extractor_.extract_foreground(camera, correct_depths(frame.make_depth_image()));
  return encoder_.encode_studio_image(
      camera, correct_depths(registration_->register_colors(frame, static_cast<const uint16_t*>(foreground.depths))),
      registration_->get_color_scale());
}

}  // namespace viewcast::capture
