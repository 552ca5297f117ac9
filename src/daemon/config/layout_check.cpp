#include "daemon/config/layout_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

using Position = std::array<float, 3>;

constexpr float kDepthCameraRangeM = 6;
// A dancer is a sphere of this radius that rests on the floor.
constexpr float kDancerRadiusM = 1;

Position get_offset_to_dancer(const Position& origin, const Position& floor_position) {
  return {floor_position[0] - origin[0], floor_position[1] + kDancerRadiusM - origin[1], floor_position[2] - origin[2]};
}

float get_length(const Position& offset) {
  return std::hypot(offset[0], offset[1], offset[2]);
}

bool can_capture_dancer(const CameraLayout& camera, const Position& floor_position) {
  const Position offset = get_offset_to_dancer(camera.position, floor_position);
  const float distance = get_length(offset);
  if (distance <= kDancerRadiusM) return true;
  const auto [x, y, z, w] = camera.orientation;
  // The product of `offset` and the camera's rotated -Z axis.
  const float depth =
      -(offset[0] * 2 * (x * z + w * y)) - (offset[1] * 2 * (y * z - w * x)) - (offset[2] * (1 - 2 * (x * x + y * y)));
  const float edge_angle = std::acos(std::clamp(depth / distance, -1.0F, 1.0F)) - std::asin(kDancerRadiusM / distance);
  return distance <= kDepthCameraRangeM &&
         edge_angle <= std::max(camera.horizontal_fov_radians, camera.vertical_fov_radians) / 2;
}

}  // namespace

std::optional<LayoutProblem> find_layout_problem(const SiteLayout& layout) {
  if (layout.cameras.empty()) return std::nullopt;
  std::vector<Position> floor_positions = layout.dancer_positions;
  floor_positions.push_back(layout.stage);
  Position centre{};
  std::vector<uint16_t> misplaced_indexes;
  for (const CameraLayout& camera : layout.cameras) {
    for (size_t axis = 0; axis < centre.size(); ++axis) {
      centre.at(axis) += camera.position.at(axis) / static_cast<float>(layout.cameras.size());
    }
    if (std::ranges::none_of(floor_positions,
                             [&](const Position& position) { return can_capture_dancer(camera, position); })) {
      misplaced_indexes.push_back(camera.camera_index);
    }
  }
  const float centre_distance = get_length(get_offset_to_dancer(centre, layout.stage));
  if (misplaced_indexes.empty() && centre_distance <= kDepthCameraRangeM) return std::nullopt;
  std::string description = fmt::format("the centre of the cameras is {:.1f} m from the stage at [{}]", centre_distance,
                                        fmt::join(layout.stage, ", "));
  if (!misplaced_indexes.empty()) {
    description += fmt::format("; these cameras face away from the stage or are over {} m from it: {}",
                               kDepthCameraRangeM, fmt::join(misplaced_indexes, ", "));
  }
  return LayoutProblem{
      description,
      fmt::format("poses without relative_to = \"stage\" are in the shared space: correct the stage, or repeat the "
                  "calibration import with --stage {}",
                  fmt::join(layout.stage, " "))};
}

}  // namespace viewcast
