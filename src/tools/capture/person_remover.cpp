#include "tools/capture/person_remover.h"

#include <algorithm>
#include <span>

#include "viewcast/rgbd.hpp"

namespace viewcast::capture {
namespace {

// journal/bugs/bug-learned-room-keeps-still-person.md has the measurements behind these sizes.
constexpr float kMinClearanceMeters = 0.25F;  // Between a free-standing surface and the room behind it.
constexpr float kMaxSpanMeters = 1.2F;
constexpr float kMinOpenWidthMeters = 0.4F;  // A narrower gap in the readings is a shadow or a dark object.
constexpr float kMaxStepMeters = 0.15F;      // Between neighbouring pixels of one body.
constexpr float kMinHeightMeters = 1;
constexpr float kMinMovingHeightMeters = 0.5F;
constexpr float kMaxHeightMeters = 2.3F;
constexpr float kMinMeanWidthMeters = 0.17F;
constexpr float kMaxMeanWidthMeters = 0.6F;
constexpr float kLimbReachMeters = 0.5F;
constexpr float kOutlineWidthMeters = 0.05F;  // A sensor blurs a silhouette by this much.
constexpr float kFootHeightMeters = 0.25F;    // The lowest part of a body lacks the clearance from the floor.
constexpr float kInterpolationScale = 0.98F;  // The interpolated room has no noise, so it is moved to the front.

// Indexed by x and y, where y is the image axis that is nearer to the vertical.
using Mask = Eigen::ArrayXX<bool>;
using Cell = Eigen::Array2i;

// The room's depths in metres, with 0 for no reading.
struct RoomImage {
  RoomImage(const std::vector<DepthFrame>& frames, const viewcast_pose& pose)
      : lens(frames[0].sensor.depth),
        rotation(Eigen::Quaternionf(&pose.orientation[0]).normalized().matrix() *
                 Eigen::Vector3f(1, -1, -1).asDiagonal()),
        is_transposed(std::abs(rotation(1, 0)) > std::abs(rotation(1, 1))),
        depths(lens.width, lens.height) {
    std::vector<uint16_t> readings(frames.size());
    const auto reading = readings.begin() + ((std::ssize(readings) - 1) / 6);
    for (size_t pixel = 0; pixel < lens.get_pixel_count(); ++pixel) {
      std::ranges::transform(frames, readings.begin(), [&](const DepthFrame& frame) { return frame.depths[pixel]; });
      std::ranges::nth_element(readings, reading, std::greater());
      depths(static_cast<Eigen::Index>(pixel)) = static_cast<float>(*reading) * frames[0].sensor.depth_unit_meters;
    }
    if (is_transposed) depths.transposeInPlace();
  }

  [[nodiscard]] Cell get_image_position(const Cell& cell) const { return is_transposed ? cell.reverse() : cell; }
  [[nodiscard]] size_t get_pixel_index(const Cell& cell) const {
    const Cell position = get_image_position(cell);
    return (static_cast<size_t>(position.y()) * lens.width) + position.x();
  }
  [[nodiscard]] Cell get_upward_step() const { return {0, rotation(1, is_transposed ? 0 : 1) > 0 ? 1 : -1}; }
  [[nodiscard]] bool contains_cell(const Cell& cell) const {
    return (cell >= 0).all() && cell.x() < depths.rows() && cell.y() < depths.cols();
  }
  [[nodiscard]] float get_depth(const Cell& cell) const { return depths(cell.x(), cell.y()); }
  [[nodiscard]] float get_pixel_width_meters(const Cell& cell) const {
    return get_depth(cell) / lens.focal_length.mean();
  }
  // In the camera's coordinates. The lens's distortion is negligible for a person's size.
  [[nodiscard]] Eigen::Vector3f get_point(const Cell& cell) const {
    const Eigen::Vector2f position = get_image_position(cell).cast<float>();
    const Eigen::Vector3f ray = (position - lens.principal_point).cwiseQuotient(lens.focal_length).homogeneous();
    return ray * get_depth(cell);
  }

  Lens lens;
  Eigen::Matrix3f rotation;  // From the camera's coordinates to the studio's.
  bool is_transposed;
  Eigen::ArrayXXf depths;
};

// The distance from `start` to the first pixel along `step` at which the camera sees past it, or infinity.
float measure_edge_distance_meters(const RoomImage& room, const Cell& start, const Cell& step) {
  const float pixel_width = room.get_pixel_width_meters(start);
  float distance = 0;
  float open_width = 0;
  for (Cell cell = start; room.contains_cell(cell) && distance < kMaxSpanMeters; cell += step) {
    open_width = room.get_depth(cell) == 0 ? open_width + pixel_width : 0;
    if (room.get_depth(cell) > room.get_depth(start) + kMinClearanceMeters || open_width > kMinOpenWidthMeters)
      return distance - open_width;
    distance += pixel_width;
  }
  return INFINITY;
}

Mask find_free_standing_cells(const RoomImage& room) {
  return Mask::NullaryExpr(room.depths.rows(), room.depths.cols(), [&](Eigen::Index x, Eigen::Index y) {
    const Cell cell(x, y);
    return room.get_depth(cell) != 0 &&
           measure_edge_distance_meters(room, cell, {-1, 0}) + measure_edge_distance_meters(room, cell, {1, 0}) <
               kMaxSpanMeters;
  });
}

// Returns the region of `seed`, and clears it in `mask`.
std::vector<Cell> take_region(const RoomImage& room, const Cell& seed, Mask& mask) {
  std::vector<Cell> region{seed};
  mask(seed.x(), seed.y()) = false;
  for (size_t index = 0; index < region.size(); ++index) {
    for (const Cell& offset : {Cell(-1, 0), Cell(1, 0), Cell(0, -1), Cell(0, 1)}) {
      const Cell cell = region[index] + offset;
      if (room.contains_cell(cell) && mask(cell.x(), cell.y()) &&
          std::abs(room.get_depth(cell) - room.get_depth(region[index])) < kMaxStepMeters) {
        mask(cell.x(), cell.y()) = false;
        region.push_back(cell);
      }
    }
  }
  return region;
}

struct RegionShape {
  Eigen::Vector3f center = Eigen::Vector3f::Zero();
  float height_meters = 0;
  float mean_width_meters = 0;
  bool is_upright = false;    // The points spread more vertically than along either horizontal axis, unlike a table's.
  bool has_free_top = false;  // The camera sees over it, unlike over a pillar.
};

RegionShape measure_region(const RoomImage& room, const std::vector<Cell>& region) {
  RegionShape shape;
  float area = 0;
  for (const Cell& cell : region) {
    shape.center += room.get_point(cell) / static_cast<float>(region.size());
    area += room.get_pixel_width_meters(cell) * room.get_pixel_width_meters(cell);
  }
  const auto [first, last] = std::ranges::minmax(region, {}, [](const Cell& cell) { return cell.y(); });
  Eigen::Vector3f extent = room.get_point(last) - room.get_point(first);
  extent[room.is_transposed ? 1 : 0] = 0;
  shape.height_meters = extent.norm();
  // A camera that looks down sees less than the height.
  const float projected_height =
      static_cast<float>(last.y() - first.y() + 1) * shape.center.z() / room.lens.focal_length.mean();
  shape.mean_width_meters = area / projected_height;
  Eigen::Array3f variances = Eigen::Array3f::Zero();
  for (const Cell& cell : region) variances += (room.rotation * (room.get_point(cell) - shape.center)).array().square();
  shape.is_upright = variances.y() > std::max(variances.x(), variances.z());
  const Cell upward_step = room.get_upward_step();
  shape.has_free_top =
      measure_edge_distance_meters(room, upward_step.y() < 0 ? first : last, upward_step) < kMaxSpanMeters;
  return shape;
}

// Whether something moves within a limb's reach of `center` in at least half of the images.
bool has_moving_limbs(const RoomImage& room, const Eigen::Vector3f& center, float depth_unit_meters,
                      const std::vector<std::vector<uint16_t>>& moving_depths) {
  const std::vector<Eigen::Vector3f> rays = room.lens.compute_rays();
  const auto has_limb = [&](const std::vector<uint16_t>& depths) {
    for (size_t pixel = 0; pixel < depths.size(); ++pixel) {
      const float depth = static_cast<float>(depths[pixel]) * depth_unit_meters;
      if (depth != 0 && (rays[pixel] * depth - center).norm() < kLimbReachMeters) return true;
    }
    return false;
  };
  return 2 * std::ranges::count_if(moving_depths, has_limb) >= std::ssize(moving_depths);
}

// Adds the region, its outline, and the surfaces without a clearance above and below it to `mask`.
void mark_body(const RoomImage& room, const std::vector<Cell>& region, float depth, Mask& mask) {
  const auto count_pixels = [&](float meters) {
    return static_cast<int>(std::ceil(meters / depth * room.lens.focal_length.mean()));
  };
  const int outline_width = count_pixels(kOutlineWidthMeters);
  const int foot_height = count_pixels(kFootHeightMeters);
  Mask body = Mask::Zero(mask.rows(), mask.cols());
  for (const Cell& start : region) {
    for (Cell cell = start - Cell(0, foot_height); cell.y() <= start.y() + foot_height; ++cell.y()) {
      if (!room.contains_cell(cell)) continue;
      body(cell.x(), cell.y()) |= std::abs(cell.y() - start.y()) <= outline_width ||
                                  std::abs(room.get_depth(cell) - room.get_depth(start)) < kMinClearanceMeters;
    }
  }
  for (Eigen::Index shift = 0; shift <= std::min<Eigen::Index>(outline_width, mask.rows()); ++shift) {
    const Eigen::Index count = mask.rows() - shift;
    mask.topRows(count) = mask.topRows(count) || body.bottomRows(count);
    mask.bottomRows(count) = mask.bottomRows(count) || body.topRows(count);
  }
}

// Replaces the cells between `left` and `right`, exclusively. A plane is linear in inverse depth.
void interpolate_room(const RoomImage& room, const Cell& left, const Cell& right, std::vector<DepthFrame>& frames) {
  // A silhouette's shadow has no readings.
  const auto find_reading = [&](Cell cell, int direction) {
    while (room.contains_cell(cell) && room.get_depth(cell) == 0) cell.x() += direction;
    return room.contains_cell(cell) ? std::optional(cell) : std::nullopt;
  };
  const std::optional<Cell> left_reading = find_reading(left, -1);
  const std::optional<Cell> right_reading = find_reading(right, 1);
  for (Cell cell = left + Cell(1, 0); cell.x() < right.x(); ++cell.x()) {
    float depth = 0;
    if (left_reading && right_reading) {
      const float share =
          static_cast<float>(cell.x() - left_reading->x()) / static_cast<float>(right_reading->x() - left_reading->x());
      depth = 1 / std::lerp(1 / room.get_depth(*left_reading), 1 / room.get_depth(*right_reading), share);
    } else if (left_reading || right_reading) {
      depth = room.get_depth(left_reading ? *left_reading : *right_reading);
    }
    depth *= kInterpolationScale;
    // The room's own reading is better wherever it is not in front of the interpolation.
    if (depth != 0 && room.get_depth(cell) >= depth) continue;
    for (DepthFrame& frame : frames)
      frame.depths[room.get_pixel_index(cell)] = static_cast<uint16_t>(depth / frame.sensor.depth_unit_meters);
  }
}

void replace_masked_cells(const RoomImage& room, const Mask& mask, std::vector<DepthFrame>& frames) {
  for (int y = 0; y < mask.cols(); ++y) {
    for (int x = 0; x < mask.rows(); ++x) {
      const int left = x - 1;
      while (x < mask.rows() && mask(x, y)) ++x;
      if (x > left + 1) interpolate_room(room, {left, y}, {x, y}, frames);
    }
  }
}

}  // namespace

std::vector<std::vector<uint16_t>> extract_moving_depths(const std::vector<DepthFrame>& frames) {
  rgbd::Extractor extractor;
  for (const DepthFrame& frame : frames) extractor.learn_background(frame.make_depth_image());
  const viewcast_rgbd_camera camera = frames[0].sensor.depth.make_camera({.orientation = {0, 0, 0, 1}});
  std::vector<std::vector<uint16_t>> images;
  for (const DepthFrame& frame : frames) {
    const viewcast_rgbd_image foreground = extractor.extract_foreground(camera, frame.make_depth_image());
    const std::span depths(static_cast<const uint16_t*>(foreground.depths), frame.depths.size());
    images.emplace_back(depths.begin(), depths.end());
  }
  return images;
}

std::vector<RemovedPerson> remove_persons(std::vector<DepthFrame>& frames, const viewcast_pose& pose,
                                          const viewcast_rgbd_extractor_options& volume) {
  const Eigen::AlignedBox3f box(Eigen::Vector3f(&volume.volume_min_meters[0]),
                                Eigen::Vector3f(&volume.volume_max_meters[0]));
  const RoomImage room(frames, pose);
  const std::vector<std::vector<uint16_t>> moving_depths = extract_moving_depths(frames);
  const auto is_person = [&](const RegionShape& shape) {
    if (!shape.is_upright || shape.height_meters < kMinMovingHeightMeters || shape.height_meters > kMaxHeightMeters ||
        shape.mean_width_meters < kMinMeanWidthMeters || shape.mean_width_meters > kMaxMeanWidthMeters)
      return false;
    if (!box.contains(room.rotation * shape.center + Eigen::Vector3f(&pose.position[0]))) return false;
    return (shape.height_meters >= kMinHeightMeters && shape.has_free_top) ||
           has_moving_limbs(room, shape.center, frames[0].sensor.depth_unit_meters, moving_depths);
  };

  std::vector<RemovedPerson> persons;
  Mask candidates = find_free_standing_cells(room);
  Mask bodies = Mask::Zero(candidates.rows(), candidates.cols());
  for (int y = 0; y < candidates.cols(); ++y) {
    for (int x = 0; x < candidates.rows(); ++x) {
      if (!candidates(x, y)) continue;
      const std::vector<Cell> region = take_region(room, {x, y}, candidates);
      const RegionShape shape = measure_region(room, region);
      if (!is_person(shape)) continue;
      mark_body(room, region, shape.center.z(), bodies);
      const Eigen::Vector2f position =
          shape.center.hnormalized().cwiseProduct(room.lens.focal_length) + room.lens.principal_point;
      persons.push_back(
          {shape.height_meters, shape.center.norm(), static_cast<int>(position.x()), static_cast<int>(position.y())});
    }
  }
  replace_masked_cells(room, bodies, frames);
  return persons;
}

}  // namespace viewcast::capture
