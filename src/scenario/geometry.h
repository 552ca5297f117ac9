// Where a scenario's cameras stand and where its pose viewers look. Metres, right-handed, +Y up.
#pragma once

#include "scenario/scenario.h"

namespace viewcast::scenario {

inline constexpr int kPoseRateHz = 30;

inline std::array<float, 3> to_floats(const Vector3& vector) {
  return {static_cast<float>(vector[0]), static_cast<float>(vector[1]), static_cast<float>(vector[2])};
}

// The point that the site's cameras aim at, 1 m above its stage.
Vector3 get_stage_center(const Site& site);

Vector3 get_camera_position(const Site& site, int camera_index);

// Returns the quaternion (x, y, z, w) that turns -Z toward `look_at` without roll.
std::array<float, 4> compute_orientation(const Vector3& position, const Vector3& look_at);

// Interpolates linearly, and holds the first and last pose outside their times. `poses` must not be empty.
KeyPose interpolate_pose(const std::vector<KeyPose>& poses, double time_s);

}  // namespace viewcast::scenario
