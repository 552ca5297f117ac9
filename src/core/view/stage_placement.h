// Converts from a studio's coordinates, whose origin is the centre of its stage floor, to the shared space: a rotation
// about +Y by the stage's yaw, then a translation to the stage.
#pragma once

#include <utility>

#include "core/view/vector_math.h"
#include "core/wire/client_messages.h"

namespace viewcast {

inline geometry::Quaternion get_stage_rotation(const SiteLayout& site) {
  const double half_angle = static_cast<double>(site.stage_yaw_radians) / 2;
  return {{0, std::sin(half_angle), 0}, std::cos(half_angle)};
}

inline std::array<float, 3> place_position(const SiteLayout& site, const std::array<float, 3>& position) {
  using geometry::Vector;
  return (Vector::from_array(site.stage) + get_stage_rotation(site).rotate_vector(Vector::from_array(position)))
      .to_array();
}

// The cameras and dancers of `site` are relative to its stage. Those of the result are in the shared space.
inline SiteLayout place_site(SiteLayout site) {
  for (CameraLayout& camera : site.cameras) {
    camera.position = place_position(site, camera.position);
    camera.orientation = (get_stage_rotation(site) * geometry::Quaternion::from_array(camera.orientation)).to_array();
  }
  for (auto& position : site.dancer_positions) position = place_position(site, position);
  return site;
}

// The inverse of place_site.
inline SiteLayout make_stage_relative(SiteLayout site) {
  const geometry::Quaternion rotation = get_stage_rotation(site).get_inverse();
  const geometry::Vector offset = rotation.rotate_vector(geometry::Vector::from_array(site.stage) * -1);
  const auto stage = std::exchange(site.stage, offset.to_array());
  site.stage_yaw_radians *= -1;
  site = place_site(std::move(site));
  site.stage = stage;
  site.stage_yaw_radians *= -1;
  return site;
}

}  // namespace viewcast
