#include "rendered_rig.h"

#include <numbers>

namespace viewcast::capture {
namespace {

constexpr double kPi = std::numbers::pi;
constexpr double kCellSizeMeters = 0.027;
constexpr double kMaxDepthMeters = 7;

// An error in metres is the constant plus the other coefficient times the square of the depth.
struct SensorTraits {
  Lens depth;
  Lens color;
  float color_offset_meters;
  float color_tilt_radians;
  Eigen::Vector2f noise;
  Eigen::Vector2f ripple;
  float disparity_step;  // In inverse metres.
};

SensorTraits get_traits(SensorKind kind) {
  const Lens wide_color{1280, 720, {610, 610}, {639, 363}, {0.08F, -0.1F, 0.0005F, -0.0003F, 0.04F}};
  switch (kind) {
    case SensorKind::kStereo:
      return {{848, 480, {425, 425}, {423, 238}},
              {1280, 720, {915, 915}, {642, 357}},
              0.015F,
              0.003F,
              {0.001F, 0.0037F},
              {0, 0.0008F},
              0.0015F};
    case SensorKind::kTimeOfFlight:
      return {{640, 576, {504, 504}, {322, 330}, {-0.3F, 0.11F, 0, 0, -0.02F}},
              wide_color,
              0.032F,
              0.1F,
              {0.002F, 0.0005F},
              {0.003F, 0},
              0};
    default:
      return {{640, 480, {570, 570}, {318, 242}},
              {640, 480, {530, 530}, {316, 245}, {0.04F, -0.12F}},
              0.026F,
              0.004F,
              {0.0005F, 0.0014F},
              {0, 0.0008F},
              0.0029F};
  }
}

}  // namespace

RenderedRig::RenderedRig(const RigOptions& options) : options_(options), random_(options.seed) {
  room_.min() = Eigen::Vector3d{-draw_uniform(4, 7), 0, -draw_uniform(4, 7)};
  room_.max() = Eigen::Vector3d{draw_uniform(4, 7), 4, draw_uniform(4, 7)};
  floor_brightness_ = draw_uniform(0.05, 0.5);
  for (int index = 0; index < options.marker_count; ++index) add_marker(index);
  for (int count = static_cast<int>(draw_uniform(0, 5)); count > 0; --count) {
    const double azimuth = draw_uniform(0, 2 * kPi);
    const double radius = draw_uniform(0.15, 0.3);
    spheres_.push_back({{1.7 * std::sin(azimuth), radius, 1.7 * std::cos(azimuth)}, radius});
  }
  for (int index = 0; index < options.camera_count; ++index)
    add_camera(2 * kPi * (index + draw_uniform(-0.3, 0.3)) / options.camera_count);
}

double RenderedRig::draw_uniform(double minimum, double maximum) {
  return std::uniform_real_distribution(minimum, maximum)(random_);
}

void RenderedRig::add_marker(int index) {
  Eigen::Vector2d center(0, index == 0 ? 0 : draw_uniform(0.8, 1.2));
  const auto is_occupied = [&](const Marker& marker) { return (marker.floor_to_sheet * center).norm() < 0.5; };
  while (index > 1 && std::ranges::any_of(markers_, is_occupied))
    center = Eigen::Vector2d{draw_uniform(-1.3, 1.3), draw_uniform(-1.3, 1.3)};
  markers_.push_back(
      {Eigen::Rotation2Dd(draw_uniform(0, 2 * kPi)) * Eigen::Translation2d(-center), get_marker_cells(index)});
}

void RenderedRig::add_camera(double azimuth) {
  const SensorTraits traits = get_traits(options_.sensor_kind);
  Camera camera{.sensor = {.depth = traits.depth, .color = traits.color}};
  camera.sensor.depth_to_color_rotation = Eigen::AngleAxisf(traits.color_tilt_radians, Eigen::Vector3f::UnitX());
  camera.sensor.depth_to_color_translation = {traits.color_offset_meters, 0, 0};
  const double radius = draw_uniform(2.3, 3.3);
  const Eigen::Vector3d position(radius * std::sin(azimuth), draw_uniform(1.2, 2.4), radius * std::cos(azimuth));
  const Eigen::Vector3d focus{draw_uniform(-0.2, 0.2), draw_uniform(0.6, 0.9), draw_uniform(-0.2, 0.2)};
  const Eigen::Vector3d forward = (focus - position).normalized();
  const Eigen::Vector3d right = forward.cross(Eigen::Vector3d::UnitY()).normalized();
  camera.pose = Eigen::Translation3d(position);
  camera.pose.linear() << right, forward.cross(right), forward;
  const bool is_portrait = draw_uniform(0, 1) < 0.3;
  camera.pose.rotate(
      Eigen::AngleAxisd(draw_uniform(-0.05, 0.05) + (is_portrait ? kPi / 2 : 0), Eigen::Vector3d::UnitZ()));
  camera.depth_scale = 1 + (options_.depth_scale_deviation * normal_(random_));
  const Eigen::Vector3d error =
      Eigen::Vector3d::NullaryExpr([&] { return options_.color_rotation_deviation_radians * normal_(random_); });
  camera.color_rotation_error = Eigen::AngleAxisd(error.norm(), error.normalized());
  for (double& value : camera.ripples.reshaped()) value = draw_uniform(-20, 20);
  cameras.push_back(camera);
}

void RenderedRig::add_dancer(double x, double z) {
  for (int index = 0; index < 8; ++index) spheres_.push_back({{x, 0.2 + (0.19 * index), z}, 0.2});
}

RenderedRig::Hit RenderedRig::cast_ray(const Eigen::Vector3d& origin, const Eigen::Vector3d& direction) const {
  Hit hit{INFINITY, Eigen::Vector3d::Zero()};
  for (int axis = 0; axis < 3; ++axis) {
    const double depth = ((direction[axis] > 0 ? room_.max() : room_.min())[axis] - origin[axis]) / direction[axis];
    if (depth > 0 && depth < hit.depth) hit = {depth, Eigen::Vector3d::Unit(axis)};
  }
  for (const auto& [center, radius] : spheres_) {
    const double nearest = (center - origin).dot(direction) / direction.squaredNorm();
    const double squared_chord = (radius * radius) - (origin + nearest * direction - center).squaredNorm();
    if (squared_chord <= 0) continue;
    const double depth = nearest - std::sqrt(squared_chord / direction.squaredNorm());
    if (depth > 0 && depth < hit.depth) hit = {depth, (origin + depth * direction - center) / radius};
  }
  return hit;
}

double RenderedRig::get_brightness(const Eigen::Vector3d& point) const {
  if (point.y() > 1e-6) return 0.4;
  const Eigen::Vector2d position(point.x(), point.z());
  const double light = 0.8 + (0.04 * position.x()) - (0.02 * position.y());
  for (const Marker& marker : markers_) {
    const Eigen::Array2d sheet_position = marker.floor_to_sheet * position;
    if ((sheet_position.abs() > Eigen::Array2d(0.105, 0.148)).any()) continue;
    const Eigen::Array2i cell = (sheet_position / kCellSizeMeters + (kMarkerCellCount / 2.0)).floor().cast<int>();
    const bool is_white = (cell < 0 || cell >= kMarkerCellCount).any() || marker.is_white(cell.y(), cell.x());
    return light * (is_white ? 0.85 : 0.06);
  }
  const bool is_tape = ((position.array() / 1.5).round() * 1.5 - position.array()).abs().minCoeff() < 0.02;
  return light * (is_tape ? 0.7 : floor_brightness_);
}

std::vector<float> RenderedRig::render_depths(const Camera& camera) const {
  const SensorTraits traits = get_traits(options_.sensor_kind);
  std::vector<float> depths;
  double previous_depth = 0;
  for (const Eigen::Vector3f& ray : camera.sensor.depth.compute_rays()) {
    const Eigen::Vector3d direction = camera.pose.linear() * ray.cast<double>();
    const Hit hit = cast_ray(camera.pose.translation(), direction);
    const double ripple = (camera.ripples.matrix() * ray.cast<double>()).array().sin().sum() / std::numbers::sqrt2;
    const double depth =
        (hit.depth * camera.depth_scale) + (ripple * (traits.ripple[0] + (traits.ripple[1] * hit.depth * hit.depth)));
    const bool has_reading = depth < kMaxDepthMeters && std::abs(hit.normal.dot(direction.normalized())) > 0.2;
    const bool is_flying = previous_depth != 0 && std::abs(depth - previous_depth) > 0.2;
    depths.push_back(has_reading ? static_cast<float>(is_flying ? (depth + previous_depth) / 2 : depth) : 0);
    previous_depth = has_reading ? depth : 0;
  }
  return depths;
}

// Each pixel is the mean of 4 by 4 samples that span two pixels, which stands for the blur of the lens.
std::vector<float> RenderedRig::render_brightness(const Camera& camera) const {
  Lens lens = camera.sensor.color;
  lens.width = (2 * lens.width) + 2;
  lens.height = (2 * lens.height) + 2;
  lens.focal_length *= 2;
  lens.principal_point = lens.principal_point.array() * 2 + 1.5F;
  const Eigen::Matrix3d rotation = camera.pose.linear() * camera.color_rotation_error *
                                   camera.sensor.depth_to_color_rotation.transpose().cast<double>();
  const Eigen::Vector3d origin =
      camera.pose.translation() - rotation * camera.sensor.depth_to_color_translation.cast<double>();
  Eigen::ArrayXXf samples(lens.width, lens.height);
  std::ranges::transform(lens.compute_rays(), samples.data(), [&](const Eigen::Vector3f& ray) {
    const Eigen::Vector3d direction = rotation * ray.cast<double>();
    return ray.hasNaN() ? 0 : get_brightness(origin + direction * cast_ray(origin, direction).depth);
  });
  std::vector<float> brightness;
  for (int y = 0; y < camera.sensor.color.height; ++y) {
    for (int x = 0; x < camera.sensor.color.width; ++x)
      brightness.push_back(255 * std::pow(samples.block<4, 4>(2 * x, 2 * y).mean(), 1 / 2.2F));
  }
  return brightness;
}

// Blocks of 4 by 4 pixels share their noise, as the windows of a stereo matcher do.
std::vector<uint16_t> RenderedRig::add_depth_noise(const Lens& lens, const std::vector<float>& depths) {
  const SensorTraits traits = get_traits(options_.sensor_kind);
  const Eigen::ArrayXXf noise =
      Eigen::ArrayXXf::NullaryExpr((lens.width / 4) + 1, (lens.height / 4) + 1, [&] { return normal_(random_); });
  std::vector<uint16_t> readings(depths.size());
  for (int pixel = 0; pixel < std::ssize(depths); ++pixel) {
    const float deviation = noise(pixel % lens.width / 4, pixel / lens.width / 4);
    if (depths[pixel] == 0 || std::fmod(std::abs(deviation) * 1000, 1.0F) < 0.02F) continue;
    float depth = depths[pixel] + (deviation * (traits.noise[0] + (traits.noise[1] * depths[pixel] * depths[pixel])));
    if (traits.disparity_step > 0) depth = 1 / (std::round(1 / depth / traits.disparity_step) * traits.disparity_step);
    readings[pixel] = static_cast<uint16_t>(std::lround(depth * 1000));
  }
  return readings;
}

std::vector<DepthFrame> RenderedRig::render_frames(int camera_index, int frame_count, int color_count) {
  constexpr float kColorNoise = 4;
  const Camera& camera = cameras.at(camera_index);
  const std::vector<float> depths = render_depths(camera);
  const std::vector<float> brightness = color_count > 0 ? render_brightness(camera) : std::vector<float>();
  std::vector<DepthFrame> frames;
  for (int index = 0; index < frame_count; ++index) {
    DepthFrame& frame = frames.emplace_back(DepthFrame{camera.sensor, add_depth_noise(camera.sensor.depth, depths)});
    for (size_t pixel = 0; index < color_count && pixel < brightness.size(); ++pixel) {
      const float level = std::clamp(brightness[pixel] + (kColorNoise * normal_(random_)), 0.0F, 255.0F);
      frame.colors.insert(frame.colors.end(), 3, static_cast<uint8_t>(level));
    }
  }
  return frames;
}

double RenderedRig::measure_error_meters(int camera_index, const CameraSolution& solution) const {
  const Camera& camera = cameras.at(camera_index);
  const Eigen::AlignedBox3d stage(Eigen::Vector3d(-1, 0, -1), Eigen::Vector3d(1, 2, 1));
  double error = 0;
  for (int corner = 0; corner < 8; ++corner) {
    const Eigen::Vector3d point = stage.corner(static_cast<Eigen::AlignedBox3d::CornerType>(corner));
    const Eigen::Vector3d measurement = camera.pose.inverse() * point * camera.depth_scale * solution.depth_correction;
    error = std::max(error, (solution.camera_to_studio * measurement - point).norm());
  }
  return error;
}

}  // namespace viewcast::capture
