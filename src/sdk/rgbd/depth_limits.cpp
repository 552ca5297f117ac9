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

constexpr size_t kBlockSize = 8;  // In pixels.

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

// The nearest reading that may be of the same surface as `reading`. The margin exceeds any sensor's noise.
float get_surface_limit(uint16_t reading, float unit_meters) {
  constexpr Margin kSurfaceMargin{.depth_share = 0.1F, .depth_meters = 0.1F, .floor_height_meters = 0};
  return kSurfaceMargin.subtract_from(static_cast<float>(reading) * unit_meters) / unit_meters;
}

// Returns the median of the readings of the farthest surface that a sixth of `sorted_readings` show. A person who
// covers the pixel in the other images is in front of that surface, and so does not count. UINT16_MAX is no reading.
// Returns 0 if there are too few readings.
uint16_t find_far_median(std::span<const uint16_t> sorted_readings, float unit_meters) {
  const std::ptrdiff_t min_count = std::max<std::ptrdiff_t>(2, std::ssize(sorted_readings) / 6);
  const auto end = std::ranges::lower_bound(sorted_readings, UINT16_MAX);
  if (end - sorted_readings.begin() < min_count) return 0;
  const auto begin = std::lower_bound(sorted_readings.begin(), end, get_surface_limit(*(end - min_count), unit_meters));
  return *(begin + ((end - begin) / 2));
}

// Each pixel's median, or that of its farthest surface if it is farther. A missing reading counts as UINT16_MAX.
std::vector<uint16_t> compute_medians(const std::deque<std::vector<uint16_t>>& images, float unit_meters) {
  std::vector<uint16_t> medians(images.front().size());
  std::vector<uint16_t> readings(images.size());
  for (size_t pixel = 0; pixel < medians.size(); ++pixel) {
    std::ranges::transform(images, readings.begin(), [&](const std::vector<uint16_t>& image) -> uint16_t {
      return image[pixel] != 0 ? image[pixel] : UINT16_MAX;
    });
    std::ranges::sort(readings);
    medians[pixel] = std::max(readings[readings.size() / 2], find_far_median(readings, unit_meters));
  }
  return medians;
}

// Returns whether each block of pixels is near a person in `image`, whose outline and feet it then includes.
//
// An outlier would be certain foreground in front of the median. Noise gives scattered outliers, and a person fills
// blocks with them. So does a surface at the limit of the sensor's range, but only a few blocks without a median.
Eigen::ArrayXX<bool> find_occupied_blocks(std::span<const uint16_t> image, std::span<const uint16_t> medians,
                                          const DepthFormat& format) {
  constexpr int kMinOutlierCount = kBlockSize * kBlockSize * 7 / 8;
  constexpr Eigen::Index kRadius = 6;
  constexpr Eigen::Index kMaxFlickerPercent = 1;
  Eigen::ArrayXXi counts = Eigen::ArrayXXi::Zero((format.width / kBlockSize) + 1, (format.height / kBlockSize) + 1);
  Eigen::ArrayXXi counts_with_median = counts;
  for (size_t y = 0, pixel = 0; y < format.height; ++y) {
    for (size_t x = 0; x < format.width; ++x, ++pixel) {
      const float limit_meters = kCertainMargin.subtract_from(static_cast<float>(medians[pixel]) * format.unit_meters);
      if (image[pixel] == 0 || static_cast<float>(image[pixel]) * format.unit_meters >= limit_meters) continue;
      ++counts(x / kBlockSize, y / kBlockSize);
      if (medians[pixel] != UINT16_MAX) ++counts_with_median(x / kBlockSize, y / kBlockSize);
    }
  }
  const bool has_person = (counts_with_median >= kMinOutlierCount).any() ||
                          (counts >= kMinOutlierCount).count() * 100 > counts.size() * kMaxFlickerPercent;
  Eigen::ArrayXX<bool> padded =
      Eigen::ArrayXX<bool>::Zero(counts.rows() + (2 * kRadius), counts.cols() + (2 * kRadius));
  for (Eigen::Index y = 0; has_person && y < counts.cols(); ++y) {
    for (Eigen::Index x = 0; x < counts.rows(); ++x) {
      if (counts(x, y) >= kMinOutlierCount) padded.block(x, y, (2 * kRadius) + 1, (2 * kRadius) + 1) = true;
    }
  }
  return padded.block(kRadius, kRadius, counts.rows(), counts.cols());
}

// Somebody may walk through the room while it is learned. Near that person, no reading below the median counts.
// The feet of somebody who stays are too near the floor to be left out of the median. So a reading that is just in
// front of those of the images without a person does not count either.
std::vector<ReadingRange> find_reading_ranges(const std::deque<std::vector<uint16_t>>& images,
                                              const DepthFormat& format) {
  std::vector<ReadingRange> ranges(format.width * format.height);
  if (images.empty()) return ranges;
  const std::vector<uint16_t> medians = compute_medians(images, format.unit_meters);
  std::vector<Eigen::ArrayXX<bool>> occupied_blocks;
  occupied_blocks.reserve(images.size());
  for (const std::vector<uint16_t>& image : images)
    occupied_blocks.push_back(find_occupied_blocks(image, medians, format));
  const auto add_readings = [&](bool is_occupied, const auto& is_room_reading) {
    for (size_t index = 0; index < images.size(); ++index) {
      for (size_t y = 0, pixel = 0; y < format.height; ++y) {
        for (size_t x = 0; x < format.width; ++x, ++pixel) {
          const uint16_t depth = images[index][pixel];
          if (depth != 0 && occupied_blocks[index](x / kBlockSize, y / kBlockSize) == is_occupied &&
              is_room_reading(pixel, depth))
            ranges[pixel] = {std::min(ranges[pixel].nearest, depth), std::max(ranges[pixel].farthest, depth)};
        }
      }
    }
  };
  add_readings(false, [](size_t, uint16_t) { return true; });
  const std::vector<ReadingRange> unoccupied_ranges = ranges;
  add_readings(true, [&](size_t pixel, uint16_t depth) {
    const uint16_t nearest = unoccupied_ranges[pixel].nearest;
    return depth >= medians[pixel] && (nearest == UINT16_MAX || depth >= nearest ||
                                       static_cast<float>(depth) < get_surface_limit(nearest, format.unit_meters));
  });
  return ranges;
}

// The edge of an object moves by a pixel from image to image, so this searches the 3 by 3 neighbourhood.
uint16_t find_nearest_reading(std::span<const ReadingRange> ranges, const DepthFormat& format, size_t x, size_t y) {
  uint16_t depth = UINT16_MAX;
  for (size_t row = std::max<size_t>(y, 1) - 1; row < std::min(y + 2, format.height); ++row) {
    for (size_t column = std::max<size_t>(x, 1) - 1; column < std::min(x + 2, format.width); ++column)
      depth = std::min(depth, ranges[(row * format.width) + column].nearest);
  }
  return depth;
}

}  // namespace

void Background::check_format(const DepthFormat& format) const {
  if (images_.empty() || format == format_) return;
  throw InputError(
      fmt::format("the image has {} by {} pixels and depth_unit_meters = {}, but the learned background "
                  "has {} by {} and {}",
                  format.width, format.height, format.unit_meters, format_.width, format_.height, format_.unit_meters));
}

void Background::add_image(const DepthFormat& format, std::span<const uint16_t> depths) {
  check_format(format);
  format_ = format;
  ranges_.clear();
  images_.emplace_back(depths.begin(), depths.end());
  if (images_.size() > kMaxImageCount) images_.pop_front();
}

DepthLimits Background::compute_limits(const DepthFormat& format, const Calibration& calibration,
                                       const std::optional<Eigen::AlignedBox3f>& volume) {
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
  if (ranges_.size() != format.width * format.height) ranges_ = find_reading_ranges(images_, format);
  const std::span<const ReadingRange> ranges(ranges_);
  DepthLimits result;
  for (size_t y = 0, pixel = 0; y < format.height; ++y) {
    rays.select_row(y);
    for (size_t x = 0; x < format.width; ++x, ++pixel) {
      const bool has_reading = ranges[pixel].farthest != 0;
      LimitsMeters limits;
      if (const uint16_t reading = find_nearest_reading(ranges, format, x, y); reading != UINT16_MAX) {
        const float noise = has_reading ? to_meters(ranges[pixel].farthest - ranges[pixel].nearest) / 2 : INFINITY;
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
