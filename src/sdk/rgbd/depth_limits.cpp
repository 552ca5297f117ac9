#include "sdk/rgbd/depth_limits.h"

#include <algorithm>
#include <cmath>

#include "sdk/rgbd/ray_table.h"

namespace viewcast::rgbd {
namespace {

// How far a foreground point must be from the empty room. journal/foreground-extraction.md has the measurements.
struct Margin {
  float depth_share;
  float depth_meters;
  float floor_height_meters;  // Applies where the empty room has no reading.

  [[nodiscard]] float subtract_from(float depth) const { return (depth * (1 - depth_share)) - depth_meters; }
};
constexpr Margin kCertainMargin{.depth_share = 0.03F, .depth_meters = 0.03F, .floor_height_meters = 0.07F};
constexpr Margin kPossibleMargin{.depth_share = 0.008F, .depth_meters = 0.003F, .floor_height_meters = 0.025F};

struct LimitsMeters {
  float nearest = 0;
  float certain = INFINITY;
  float possible = INFINITY;
};

// Returns the depths between which origin + depth * direction is inside `box`. The range is empty for a NaN direction.
std::pair<float, float> intersect_box(const Eigen::AlignedBox3f& box, const Eigen::Vector3f& origin,
                                      const Eigen::Vector3f& direction) {
  if (direction.hasNaN() || box.isEmpty()) return {0, 0};
  std::pair<float, float> range(0, INFINITY);
  for (int axis = 0; axis < 3; ++axis) {
    const float low = box.min()[axis] - origin[axis];
    const float high = box.max()[axis] - origin[axis];
    if (direction[axis] == 0) {
      if (low > 0 || high < 0) return {0, 0};
      continue;
    }
    range.first = std::max(range.first, std::min(low / direction[axis], high / direction[axis]));
    range.second = std::min(range.second, std::max(low / direction[axis], high / direction[axis]));
  }
  return range;
}

// A learned floor is more exact than the calibrated one, so the height margins apply only without a reading.
void clip_to_volume(const Eigen::AlignedBox3f& volume, const Eigen::Vector3f& origin, const Eigen::Vector3f& direction,
                    bool has_reading, LimitsMeters& limits) {
  const auto intersect_volume = [&](const Margin& margin) {
    Eigen::AlignedBox3f box = volume;
    if (!has_reading) box.min().y() += margin.floor_height_meters;
    return intersect_box(box, origin, direction);
  };
  const auto [nearest, farthest] = intersect_volume(kPossibleMargin);
  limits = {.nearest = nearest,
            .certain = std::min(limits.certain, intersect_volume(kCertainMargin).second),
            .possible = std::min(limits.possible, farthest)};
}

}  // namespace

void Background::check_format(const DepthFormat& format) const {
  if (min_depths_.empty() || format == format_) return;
  throw InputError(
      fmt::format("the image has {} by {} pixels and depth_unit_meters = {}, but the learned background "
                  "has {} by {} and {}",
                  format.width, format.height, format.unit_meters, format_.width, format_.height, format_.unit_meters));
}

void Background::add_image(const DepthFormat& format, std::span<const uint16_t> depths) {
  check_format(format);
  format_ = format;
  max_depths_.resize(depths.size(), 0);
  min_depths_.resize(depths.size(), UINT16_MAX);
  for (size_t pixel = 0; pixel < depths.size(); ++pixel) {
    if (depths[pixel] == 0) continue;
    min_depths_[pixel] = std::min(min_depths_[pixel], depths[pixel]);
    max_depths_[pixel] = std::max(max_depths_[pixel], depths[pixel]);
  }
}

// The edge of an object moves by a pixel from image to image, so this searches the 3 by 3 neighbourhood.
uint16_t Background::find_nearest_reading(size_t x, size_t y) const {
  uint16_t depth = UINT16_MAX;
  for (size_t row = std::max<size_t>(y, 1) - 1; row < std::min(y + 2, format_.height); ++row) {
    for (size_t column = std::max<size_t>(x, 1) - 1; column < std::min(x + 2, format_.width); ++column)
      depth = std::min(depth, min_depths_[(row * format_.width) + column]);
  }
  return depth;
}

DepthLimits Background::compute_limits(const DepthFormat& format, const Calibration& calibration,
                                       const std::optional<Eigen::AlignedBox3f>& volume) const {
  check_format(format);
  const auto to_meters = [&](int depth) { return static_cast<float>(depth) * format.unit_meters; };
  const auto to_units = [&](float meters) {
    return static_cast<uint16_t>(std::clamp<float>(meters / format.unit_meters, 0, UINT16_MAX));
  };
  const Eigen::Vector3f origin(calibration.position.data());
  const Eigen::Matrix3f rotation = Eigen::Quaternionf(calibration.orientation.data()).normalized().matrix();
  RayTable rays({.width = static_cast<uint16_t>(format.width),
                 .height = static_cast<uint16_t>(format.height),
                 .calibration = calibration});
  DepthLimits result;
  for (size_t y = 0, pixel = 0; y < format.height; ++y) {
    rays.select_row(y);
    for (size_t x = 0; x < format.width; ++x, ++pixel) {
      const bool has_reading = !max_depths_.empty() && max_depths_[pixel] != 0;
      LimitsMeters limits;
      if (const uint16_t reading = find_nearest_reading(x, y); reading != UINT16_MAX) {
        const float noise = has_reading ? to_meters(max_depths_[pixel] - min_depths_[pixel]) / 2 : INFINITY;
        limits.certain = kCertainMargin.subtract_from(to_meters(reading));
        limits.possible = std::max(limits.certain, kPossibleMargin.subtract_from(to_meters(reading)) - noise);
      }
      if (volume) {
        const Eigen::Vector2f ray = rays.get_ray(x);
        clip_to_volume(*volume, origin, rotation * Eigen::Vector3f(ray.x(), -ray.y(), -1), has_reading, limits);
      }
      result.nearest.push_back(to_units(limits.nearest));
      result.certain.push_back(to_units(limits.certain));
      result.possible.push_back(to_units(limits.possible));
    }
  }
  return result;
}

}  // namespace viewcast::rgbd
