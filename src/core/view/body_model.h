// A statistical model of a dancer whose floor position is known and whose pose and heading are not.
//
// The body is a fixed set of surface samples, each with a position within a dancer's reach and a normal. Any contiguous
// range of samples is itself spread over the whole body, so a site's dancers each take one range. Dancers occlude each
// other; a dancer's own limbs are not modelled, which cost nothing measurable (journal/coverage-ranker.md).
#pragma once

#include <span>

#include "core/view/vector_math.h"

namespace viewcast::body_model {

inline constexpr size_t kSampleCount = 512;
inline constexpr double kCenterHeightMeters = 1;
inline constexpr double kBoundingRadiusMeters = 1.1;

// One value for each sample.
using SampleValues = std::array<float, kSampleCount>;

struct Dancer {
  geometry::Vector floor_position;
  size_t begin_index = 0;  // The dancer's range of samples.
  size_t end_index = 0;
};

// Sets the dancer's range of `visibilities` to the probability that the camera measures each sample. A field of view
// outside (0, pi) is taken as unknown, and excludes nothing.
void compute_camera_visibilities(const Dancer& dancer, const geometry::Vector& position,
                                 const geometry::Quaternion& orientation, double horizontal_fov_radians,
                                 double vertical_fov_radians, SampleValues& visibilities);

// Sets the dancer's range of `weights` to each sample's expected solid angle, up to a common factor, inside the cone of
// `half_angle_radians` around `direction`. The cone's edge is gradual.
void compute_view_weights(const Dancer& dancer, const geometry::Vector& position, const geometry::Vector& direction,
                          double half_angle_radians, SampleValues& weights);

// Sets the dancer's range of `weights` to 0 outside a rectangular picture, whose width and height at a distance of 1
// are twice half_width and half_height.
void clip_to_picture(const Dancer& dancer, const geometry::Vector& position, const geometry::Quaternion& orientation,
                     double half_width, double half_height, SampleValues& weights);

// Whether the ray from `position` along `direction` enters the dancer's trunk or head from outside.
bool is_trunk_on_ray(const Dancer& dancer, const geometry::Vector& position, const geometry::Vector& direction);

// Scales the dancer's range of `values` by the probability that another dancer, at `occluder_position` on the floor, is
// not in the line of sight from `position`.
void apply_occluder(const Dancer& dancer, const geometry::Vector& position, const geometry::Vector& occluder_position,
                    SampleValues& values);

}  // namespace viewcast::body_model
