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

struct ReadingRange {
  uint16_t nearest = UINT16_MAX;
  uint16_t farthest = 0;  // 0 without a reading.
};

// A missing reading counts as the farthest one, UINT16_MAX.
std::vector<uint16_t> compute_medians(const std::deque<std::vector<uint16_t>>& images) {
  std::vector<uint16_t> medians(images.front().size());
  std::vector<uint16_t> readings(images.size());
  const auto median = readings.begin() + std::ssize(readings) / 2;
  for (size_t pixel = 0; pixel < medians.size(); ++pixel) {
    std::ranges::transform(images, readings.begin(), [&](const std::vector<uint16_t>& image) -> uint16_t {
      return image[pixel] != 0 ? image[pixel] : UINT16_MAX;
    });
    std::ranges::nth_element(readings, median);
    medians[pixel] = *median;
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
std::vector<ReadingRange> find_reading_ranges(const std::deque<std::vector<uint16_t>>& images,
                                              const DepthFormat& format) {
  std::vector<ReadingRange> ranges(format.width * format.height);
  if (images.empty()) return ranges;
  const std::vector<uint16_t> medians = compute_medians(images);
  for (const std::vector<uint16_t>& image : images) {
    const Eigen::ArrayXX<bool> is_occupied = find_occupied_blocks(image, medians, format);
    for (size_t y = 0, pixel = 0; y < format.height; ++y) {
      for (size_t x = 0; x < format.width; ++x, ++pixel) {
        const uint16_t depth = image[pixel];
        if (depth == 0 || (depth < medians[pixel] && is_occupied(x / kBlockSize, y / kBlockSize))) continue;
        ranges[pixel] = {std::min(ranges[pixel].nearest, depth), std::max(ranges[pixel].farthest, depth)};
      }
    }
  }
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
  images_.emplace_back(depths.begin(), depths.end());
  if (images_.size() > kMaxImageCount) images_.pop_front();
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
  const std::vector<ReadingRange> ranges = find_reading_ranges(images_, format);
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
