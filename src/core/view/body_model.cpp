// The loops over samples are branch-free and in single precision, so that the compiler vectorizes them.
#include "core/view/body_model.h"

#include <algorithm>
#include <limits>
#include <numbers>

namespace viewcast::body_model {
namespace {

using geometry::Vector;

constexpr double kHeightMeters = 1.8;
constexpr double kReachMeters = 0.5;
// A depth sensor measures nothing at a grazing angle, and everything from this cosine of incidence on.
constexpr float kFullIncidenceCosine = 0.3F;
// Beyond this distance a camera's value falls in proportion to its resolution on the surface.
constexpr float kFullResolutionMeters = 4;
// A dancer this close to the eye wears the headset. The generic body does not model the wearer's arms and head, so its
// samples are weighted as if they were at kWearerDistanceMeters.
constexpr float kWearerRadiusMeters = 0.25F;
constexpr float kMaxWearerEyeHeightMeters = 2.1F;
constexpr float kWearerDistanceMeters = 32;
constexpr float kOccluderRadiusMeters = 0.5F;
constexpr float kOccluderOpacity = 0.6F;

struct FloatVector {
  float x;
  float y;
  float z;

  static FloatVector from_vector(const Vector& vector) {
    const auto [x, y, z] = vector.to_array();
    return {x, y, z};
  }
  [[nodiscard]] float compute_dot_product(const FloatVector& other) const {
    return (x * other.x) + (y * other.y) + (z * other.z);
  }
};

struct SampleVectors {
  SampleValues x;
  SampleValues y;
  SampleValues z;

  [[nodiscard]] FloatVector get_vector(size_t index) const { return {x[index], y[index], z[index]}; }
  void set_vector(size_t index, const Vector& vector) {
    const FloatVector value = FloatVector::from_vector(vector);
    x[index] = value.x;
    y[index] = value.y;
    z[index] = value.z;
  }
};

struct Samples {
  SampleVectors positions;
  SampleVectors normals;
};

// An additive recurrence with one irrational step per dimension: uniform in [0, 1) over every range of `index`.
double get_quasirandom_fraction(size_t index, size_t dimension) {
  constexpr std::array<double, 5> kSteps{0.6180339887, 0.4142135624, 0.7320508076, 0.6457513111, 0.3166247904};
  return std::fmod(0.5 + (static_cast<double>(index) * kSteps[dimension]), 1.0);
}

Vector make_direction(double azimuth_turns, double y) {
  const double radius = std::sqrt(1 - (y * y));
  const double azimuth = 2 * std::numbers::pi * azimuth_turns;
  return {radius * std::cos(azimuth), y, radius * std::sin(azimuth)};
}

Samples generate_samples() {
  Samples samples{};
  for (size_t index = 0; index < kSampleCount; ++index) {
    const auto get_fraction = [index](size_t dimension) { return get_quasirandom_fraction(index, dimension); };
    // Limbs and trunk are mostly upright, so most normals are near the horizontal.
    const double tilt = (2 * get_fraction(1)) - 1;
    samples.normals.set_vector(index, make_direction(get_fraction(0), tilt * (0.4 + (0.55 * tilt * tilt))));
    samples.positions.set_vector(index, (make_direction(get_fraction(3), 0) * (kReachMeters * get_fraction(4))) +
                                            Vector{0, kHeightMeters * get_fraction(2), 0});
  }
  return samples;
}

const Samples& get_samples() {
  static const Samples kSamples = generate_samples();
  return kSamples;
}

// Maps NaN to 0.
float clamp_to_unit_interval(float value) {
  return std::min(1.0F, std::max(0.0F, value));
}

struct LineOfSight {
  FloatVector direction;  // From the sample to the eye; of length 1.
  float inverse_distance;
  float incidence_cosine;  // 0 if the sample faces away.
};

inline LineOfSight trace_sample(const Samples& samples, size_t index, const FloatVector& eye) {
  constexpr float kMinSquaredDistance = 0.01F;
  const FloatVector point = samples.positions.get_vector(index);
  const FloatVector offset{eye.x - point.x, eye.y - point.y, eye.z - point.z};
  const float inverse_distance = 1 / std::sqrt(std::max(kMinSquaredDistance, offset.compute_dot_product(offset)));
  const FloatVector direction{offset.x * inverse_distance, offset.y * inverse_distance, offset.z * inverse_distance};
  return {direction, inverse_distance,
          clamp_to_unit_interval(direction.compute_dot_product(samples.normals.get_vector(index)))};
}

}  // namespace

void compute_camera_visibilities(const Dancer& dancer, const Vector& position, const geometry::Quaternion& orientation,
                                 double horizontal_fov_radians, double vertical_fov_radians,
                                 SampleValues& visibilities) {
  const Samples& samples = get_samples();
  const auto eye = FloatVector::from_vector(position - dancer.floor_position);
  const auto right = FloatVector::from_vector(orientation.rotate_vector({1, 0, 0}));
  const auto up = FloatVector::from_vector(orientation.rotate_vector({0, 1, 0}));
  const auto back = FloatVector::from_vector(orientation.rotate_vector({0, 0, 1}));
  const bool has_frustum = std::min(horizontal_fov_radians, vertical_fov_radians) > 0 &&
                           std::max(horizontal_fov_radians, vertical_fov_radians) < std::numbers::pi;
  const auto horizontal_tangent = static_cast<float>(std::tan(horizontal_fov_radians / 2));
  const auto vertical_tangent = static_cast<float>(std::tan(vertical_fov_radians / 2));
  const float outside_factor = has_frustum ? 0 : 1;
  for (size_t index = dancer.begin_index; index < dancer.end_index; ++index) {
    const LineOfSight line = trace_sample(samples, index, eye);
    const float depth = line.direction.compute_dot_product(back);
    const float margin = std::min((depth * horizontal_tangent) - std::abs(line.direction.compute_dot_product(right)),
                                  (depth * vertical_tangent) - std::abs(line.direction.compute_dot_product(up)));
    visibilities[index] = (margin > 0 ? 1 : outside_factor) *
                          clamp_to_unit_interval(line.incidence_cosine / kFullIncidenceCosine) *
                          clamp_to_unit_interval(kFullResolutionMeters * line.inverse_distance);
  }
}

void compute_view_weights(const Dancer& dancer, const Vector& position, const Vector& direction,
                          double half_angle_radians, SampleValues& weights) {
  constexpr double kEdgeRadians = 0.08;
  const Samples& samples = get_samples();
  const auto eye = FloatVector::from_vector(position - dancer.floor_position);
  const auto back = FloatVector::from_vector(direction * -1);
  const double outer_radians = std::min(half_angle_radians + kEdgeRadians, std::numbers::pi);
  const auto outer_cosine = static_cast<float>(std::cos(outer_radians));
  const auto edge_slope =
      static_cast<float>(1 / (std::cos(std::max(0.0, outer_radians - (2 * kEdgeRadians))) - outer_cosine));
  const float sample_area = 1 / static_cast<float>(dancer.end_index - dancer.begin_index);
  const bool is_wearer =
      std::hypot(eye.x, eye.z) < kWearerRadiusMeters && eye.y > 0 && eye.y < kMaxWearerEyeHeightMeters;
  const float max_inverse_distance = is_wearer ? 1 / kWearerDistanceMeters : std::numeric_limits<float>::max();
  for (size_t index = dancer.begin_index; index < dancer.end_index; ++index) {
    const LineOfSight line = trace_sample(samples, index, eye);
    const float inverse_distance = std::min(line.inverse_distance, max_inverse_distance);
    weights[index] = sample_area * line.incidence_cosine * inverse_distance * inverse_distance *
                     clamp_to_unit_interval((line.direction.compute_dot_product(back) - outer_cosine) * edge_slope);
  }
}

void clip_to_picture(const Dancer& dancer, const Vector& position, const geometry::Quaternion& orientation,
                     double half_width, double half_height, SampleValues& weights) {
  const Samples& samples = get_samples();
  const auto eye = FloatVector::from_vector(position - dancer.floor_position);
  const auto right = FloatVector::from_vector(orientation.rotate_vector({1 / half_width, 0, 0}));
  const auto up = FloatVector::from_vector(orientation.rotate_vector({0, 1 / half_height, 0}));
  const auto back = FloatVector::from_vector(orientation.rotate_vector({0, 0, 1}));
  for (size_t index = dancer.begin_index; index < dancer.end_index; ++index) {
    const FloatVector direction = trace_sample(samples, index, eye).direction;
    const float offset =
        std::max(std::abs(direction.compute_dot_product(right)), std::abs(direction.compute_dot_product(up)));
    weights[index] = offset <= direction.compute_dot_product(back) ? weights[index] : 0;
  }
}

bool is_trunk_on_ray(const Dancer& dancer, const Vector& position, const Vector& direction) {
  constexpr double kTrunkRadiusMeters = 0.25;
  const Vector offset = dancer.floor_position - position;
  const double squared_floor_length = (direction.x * direction.x) + (direction.z * direction.z);
  if (squared_floor_length == 0 || std::hypot(offset.x, offset.z) < kTrunkRadiusMeters) return false;
  // The ray's nearest point to the dancer's vertical axis, relative to her floor position.
  const double distance = ((offset.x * direction.x) + (offset.z * direction.z)) / squared_floor_length;
  const Vector point = (direction * distance) - offset;
  return distance > 0 && std::hypot(point.x, point.z) < kTrunkRadiusMeters && point.y > 0 && point.y < kHeightMeters;
}

void apply_occluder(const Dancer& dancer, const Vector& position, const Vector& occluder_position,
                    SampleValues& values) {
  // In the floor plane, with the eye at the origin.
  const auto target = FloatVector::from_vector(dancer.floor_position - position);
  const auto occluder = FloatVector::from_vector(occluder_position - position);
  const float squared_distance = (target.x * target.x) + (target.z * target.z);
  const float fraction = ((target.x * occluder.x) + (target.z * occluder.z)) / squared_distance;
  const float miss_distance = std::abs((target.x * occluder.z) - (target.z * occluder.x)) / std::sqrt(squared_distance);
  const bool is_between = fraction > 0 && fraction < 1 && miss_distance < kOccluderRadiusMeters + kReachMeters;
  if (!is_between) return;
  const Samples& samples = get_samples();
  for (size_t index = dancer.begin_index; index < dancer.end_index; ++index) {
    const FloatVector point = samples.positions.get_vector(index);
    const float x = target.x + point.x;
    const float z = target.z + point.z;
    const float cross_product = (x * occluder.z) - (z * occluder.x);
    const float squared_miss = cross_product * cross_product / ((x * x) + (z * z));
    const float height = (fraction * (target.y + point.y)) - occluder.y;
    const float opacity =
        std::abs(height - (float{kHeightMeters} / 2)) < float{kHeightMeters} / 2 ? kOccluderOpacity : 0;
    values[index] *=
        1 - (opacity * clamp_to_unit_interval(1 - (squared_miss / (kOccluderRadiusMeters * kOccluderRadiusMeters))));
  }
}

}  // namespace viewcast::body_model
