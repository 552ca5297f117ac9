#include "tools/marker_calibration/rig_solver.h"

#include <fmt/format.h>

#include <Eigen/Dense>
#include <span>

#include "core/base/error.h"
#include "tools/marker_calibration/markers.h"

namespace viewcast::capture {
namespace {

constexpr int kMarkerIterationCount = 8;
constexpr int kSurfaceIterationCount = 10;
constexpr int kFinalIterationCount = 5;
constexpr size_t kMaxSurfelCountPerPair = 2000;
// A sensor's depth errors are correlated across the image. So a marker's corners weigh as much as one measurement, and
// all surfels of an image as much as 10.
constexpr double kCornerWeight = 0.25;
constexpr double kSurfelWeight = 10.0 / kMaxSurfelCountPerPair;
constexpr double kDirectionErrorRadians = 0.00025;  // About a quarter of a pixel.
constexpr double kDepthScaleDeviation = 0.02;
// The error of a measured depth correction. A sensor's depths are also warped, and only the floor is measured.
constexpr double kCorrectionDeviation = 0.0015;
// Limits of a depth correction's logarithm, relative to the median of all cameras.
constexpr double kMaxInlierScaleError = kDepthScaleDeviation;
constexpr double kMaxScaleError = 3 * kDepthScaleDeviation;
// Between the two middle corrections of an even number of cameras, where no majority decides the common scale.
constexpr double kMaxMedianScaleGap = 0.03;
// In radians of rotation, and as the logarithm of a ratio of sizes.
constexpr double kMaxShapeError = 0.05;
constexpr double kMinNormalCosine = 0.85;
constexpr double kMinAxisLengthMeters = 0.3;
constexpr double kStageRadiusMeters = 2.5;  // For the surface residual.

struct Camera {
  int index;
  const CameraView* view;
  Eigen::Affine3d pose = Eigen::Affine3d::Identity();  // It also scales by the depth correction.

  [[nodiscard]] double get_depth_correction() const { return pose.linear().col(0).norm(); }
};

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

// The median of the cameras' sightings, in their common coordinates.
std::optional<Eigen::Vector3d> locate_marker(std::span<const Camera> cameras, int marker_index,
                                             const Camera* excluded_camera = nullptr) {
  std::array<std::vector<double>, 3> coordinates;
  for (const Camera& camera : cameras) {
    if (&camera == excluded_camera || !camera.view->markers.contains(marker_index)) continue;
    const Eigen::Vector3d center = camera.pose * camera.view->markers.at(marker_index).rowwise().mean().eval();
    for (int axis = 0; axis < 3; ++axis) coordinates[axis].push_back(center[axis]);
  }
  if (coordinates[0].empty()) return std::nullopt;
  return Eigen::Vector3d(compute_median(coordinates[0]), compute_median(coordinates[1]),
                         compute_median(coordinates[2]));
}

// Each shared marker proposes a pose. Returns the one that fits the other markers best, which a misread one does not.
std::optional<Eigen::Isometry3d> propose_pose(const CameraView& view, std::span<const Camera> placed_cameras) {
  std::optional<Eigen::Isometry3d> best_pose;
  double best_score = 0;
  for (const Camera& other : placed_cameras) {
    for (const auto& [marker_index, corners] : view.markers) {
      if (!other.view->markers.contains(marker_index)) continue;
      const MarkerCorners target = other.pose * other.view->markers.at(marker_index);
      const Eigen::Isometry3d pose(Eigen::umeyama(corners, target, /*with_scaling=*/false));
      double score = 0;
      for (const auto& [tested_index, tested_corners] : view.markers) {
        if (const std::optional<Eigen::Vector3d> center = locate_marker(placed_cameras, tested_index))
          score += compute_robust_weight((pose * tested_corners.rowwise().mean().eval() - *center).norm(), 0.1);
      }
      if (score <= best_score) continue;
      best_score = score;
      best_pose = pose;
    }
  }
  return best_pose;
}

std::vector<Camera> chain_cameras(const std::map<int, CameraView>& views) {
  std::vector<Camera> unplaced;
  std::vector<int> blind_indices;
  for (const auto& [index, view] : views) {
    unplaced.push_back({index, &view});
    if (view.markers.empty()) blind_indices.push_back(index);
  }
  if (!blind_indices.empty()) {
    throw InputError(
        fmt::format("no marker was found by camera {}; lay one flat on the floor in its colour and depth "
                    "images, light it evenly, and take the snapshots of all cameras again",
                    fmt::join(blind_indices, ", ")));
  }
  std::ranges::stable_sort(unplaced, std::greater(), [](const Camera& camera) { return camera.view->markers.size(); });
  std::vector<Camera> placed{unplaced.front()};
  unplaced.erase(unplaced.begin());
  for (auto camera = unplaced.begin(); camera != unplaced.end();) {
    if (const std::optional<Eigen::Isometry3d> pose = propose_pose(*camera->view, placed)) {
      placed.push_back({camera->index, camera->view, Eigen::Affine3d(*pose)});
      unplaced.erase(camera);
      camera = unplaced.begin();
    } else {
      ++camera;
    }
  }
  if (!unplaced.empty()) {
    throw InputError(
        fmt::format("camera {} shares no marker with camera {} or its neighbours; lay markers where both "
                    "see them, and take the snapshots of all cameras again",
                    unplaced[0].index, placed[0].index));
  }
  return placed;
}

// A point of one camera, and its distance along `direction` from the corresponding point of another.
struct Match {
  Eigen::Vector3d point;
  Eigen::Vector3d direction;
  double residual;
  double expected_error;
};

double combine_errors(const Eigen::Vector3d& first, const Eigen::Vector3d& second) {
  return std::hypot(estimate_depth_error_meters(first.z()), estimate_depth_error_meters(second.z()));
}

std::vector<Match> match_markers(const Camera& source, const Camera& target) {
  std::vector<Match> matches;
  for (const auto& [index, corners] : source.view->markers) {
    if (!target.view->markers.contains(index)) continue;
    for (int corner = 0; corner < 4; ++corner) {
      const Eigen::Vector3d source_point = corners.col(corner);
      const Eigen::Vector3d target_point = target.view->markers.at(index).col(corner);
      const Eigen::Vector3d point = source.pose * source_point;
      const Eigen::Vector3d offset = point - target.pose * target_point;
      for (int axis = 0; axis < 3; ++axis)
        matches.push_back(
            {point, Eigen::Vector3d::Unit(axis), offset[axis], combine_errors(source_point, target_point)});
    }
  }
  return matches;
}

std::vector<Match> match_surfaces(const Camera& source, const Camera& target) {
  constexpr double kMaxDistanceMeters = 0.15;
  std::vector<Match> matches;
  const Eigen::Affine3d source_to_target = target.pose.inverse() * source.pose;
  const std::vector<Surfel>& surfels = source.view->surface.get_surfels();
  for (size_t index = 0; index < surfels.size(); index += (surfels.size() / kMaxSurfelCountPerPair) + 1) {
    const Surfel& surfel = surfels[index];
    const Eigen::Vector3d point = source_to_target * surfel.point;
    const Surfel* other = target.view->surface.find_surfel(point);
    if (other == nullptr || (point - other->point).norm() > kMaxDistanceMeters) continue;
    const Eigen::Vector3d normal = source_to_target.linear() * surfel.normal;
    if (normal.dot(other->normal) < kMinNormalCosine) continue;
    // With the mean of both normals, the residual is also 0 on a curved surface.
    const Eigen::Vector3d direction = (normal + other->normal).normalized();
    matches.push_back({target.pose * point, target.pose.linear() * direction, direction.dot(point - other->point),
                       combine_errors(surfel.point, other->point)});
  }
  return matches;
}

// A colour image gives the direction of a marker several times more exactly than depth gives its distance.
std::vector<Match> match_center(const Camera& camera, const MarkerCorners& corners, const Eigen::Vector3d& center) {
  const Eigen::Vector3d sighting = corners.rowwise().mean();
  const Eigen::Vector3d ray = (camera.pose.linear() * (sighting - camera.view->color_origin)).normalized();
  const Eigen::Vector3d offset = camera.pose * sighting - center;
  const double lateral_error = kDirectionErrorRadians * sighting.norm();
  const Eigen::Vector3d right = ray.unitOrthogonal();
  return {{center, right, right.dot(offset), lateral_error},
          {center, ray.cross(right), ray.cross(right).dot(offset), lateral_error},
          {center, ray, ray.dot(offset), estimate_depth_error_meters(sighting.z())}};
}

enum class Corrections : uint8_t { kFree, kFixed };

// The normal equations for the changes of bodies: first the cameras, and then the markers' centres. Each body has a
// twist, and the logarithm of a scaling about its origin. Markers do not scale.
class MotionSystem {
 public:
  static constexpr int kSize = 7;

  // `loss_scale` multiplies the expected errors in the robust loss. The damping fixes the common motion of all bodies,
  // and the prior on the depth corrections their common scale.
  MotionSystem(std::span<const Camera> cameras, double loss_scale, Corrections corrections)
      : cameras_(cameras),
        loss_scale_(loss_scale),
        gradient_(Eigen::VectorXd::Zero(kSize * (cameras.size() + kMarkerCount))),
        hessian_(Eigen::MatrixXd::Identity(gradient_.size(), gradient_.size())) {
    for (size_t index = 0; index < cameras.size(); ++index) {
      const auto row = static_cast<Eigen::Index>((kSize * index) + 6);
      hessian_(row, row) = corrections == Corrections::kFree ? std::pow(kDepthScaleDeviation, -2) : 1e14;
      gradient_[row] = std::log(cameras[index].get_depth_correction()) * std::pow(kDepthScaleDeviation, -2);
    }
  }

  void add_matches(size_t source, size_t target, const std::vector<Match>& matches, double match_weight) {
    using PairVector = Eigen::Vector<double, 2 * kSize>;
    Eigen::Matrix<double, 2 * kSize, 2 * kSize> hessian = decltype(hessian)::Zero();
    PairVector gradient = PairVector::Zero();
    for (const Match& match : matches) {
      const double weight = match_weight * compute_robust_weight(match.residual, loss_scale_ * match.expected_error) /
                            std::pow(match.expected_error, 2);
      const auto get_scale_derivative = [&](size_t body) {
        return body < cameras_.size() ? match.direction.dot(match.point - cameras_[body].pose.translation()) : 0;
      };
      const Twist motion = compute_jacobian(match.point, match.direction);
      const PairVector jacobian =
          (PairVector() << motion, get_scale_derivative(source), -motion, -get_scale_derivative(target)).finished();
      hessian.noalias() += weight * jacobian * jacobian.transpose();
      gradient += weight * match.residual * jacobian;
    }
    const std::array offsets{kSize * source, kSize * target};
    for (int row = 0; row < 2; ++row) {
      gradient_.segment<kSize>(offsets[row]) += gradient.segment<kSize>(kSize * row);
      for (int column = 0; column < 2; ++column)
        hessian_.block<kSize, kSize>(offsets[row], offsets[column]) +=
            hessian.block<kSize, kSize>(kSize * row, kSize * column);
    }
  }

  // One body in each column.
  [[nodiscard]] Eigen::MatrixXd solve_changes() const {
    return Eigen::VectorXd(hessian_.ldlt().solve(-gradient_)).reshaped(kSize, gradient_.size() / kSize);
  }

 private:
  std::span<const Camera> cameras_;
  double loss_scale_;
  Eigen::VectorXd gradient_;
  Eigen::MatrixXd hessian_;
};

using MarkerCenters = std::map<int, Eigen::Vector3d>;

// One Gauss-Newton step. Without `centers`, it uses only the markers' corners, which tolerates a poor start.
void refine_poses(std::vector<Camera>& cameras, MarkerCenters& centers, double loss_scale, Corrections corrections) {
  MotionSystem system(cameras, loss_scale, corrections);
  // Each camera's measurement is part of this many pairs.
  const double pair_count = std::max(1.0, static_cast<double>(cameras.size()) - 1);
  for (size_t source = 0; source < cameras.size(); ++source) {
    for (size_t target = 0; target < cameras.size(); ++target) {
      if (source == target) continue;
      system.add_matches(source, target, match_markers(cameras[source], cameras[target]), kCornerWeight / pair_count);
      if (!centers.empty())
        system.add_matches(source, target, match_surfaces(cameras[source], cameras[target]),
                           kSurfelWeight / pair_count);
    }
    for (const auto& [index, corners] : cameras[source].view->markers) {
      if (!centers.empty())
        system.add_matches(source, cameras.size() + index, match_center(cameras[source], corners, centers.at(index)),
                           1);
    }
  }
  const Eigen::MatrixXd changes = system.solve_changes();
  for (size_t index = 0; index < cameras.size(); ++index) {
    const Eigen::Affine3d scaled_pose = cameras[index].pose * Eigen::Scaling(std::exp(changes(6, index)));
    cameras[index].pose = to_motion(changes.col(index).head<6>()) * scaled_pose;
  }
  for (auto& [index, center] : centers) center = to_motion(changes.col(cameras.size() + index).head<6>()) * center;
}

// The prior keeps the corrections' mean at 1, which spreads one camera's wrong depth scale over all cameras. This
// excludes such outliers from the mean. Throws InputError if the corrections exceed the errors of working sensors.
void normalize_common_scale(std::vector<Camera>& cameras, MarkerCenters& centers) {
  std::vector<double> log_scales;
  log_scales.reserve(cameras.size());
  for (const Camera& camera : cameras) log_scales.push_back(std::log(camera.get_depth_correction()));
  const double median = compute_median(log_scales);
  const Eigen::ArrayXd errors = Eigen::ArrayXd::Map(log_scales.data(), std::ssize(log_scales)) - median;
  Eigen::Index worst = 0;
  if (errors.abs().maxCoeff(&worst) > kMaxScaleError || errors.abs().minCoeff() > kMaxMedianScaleGap / 2) {
    Eigen::Index opposite = 0;
    const double difference = (errors - errors[worst]).abs().maxCoeff(&opposite);
    throw InputError(fmt::format(
        "the distances that camera {} measures differ by {:.1f}% from those of camera {}; check the depth unit of "
        "both, and that no marker moved between the snapshots",
        cameras[worst].index, 100 * std::expm1(difference), cameras[opposite].index));
  }
  const Eigen::ArrayXd inlier_weights = (errors.abs() <= kMaxInlierScaleError).cast<double>();
  const double factor = std::exp(errors.mean() - ((errors * inlier_weights).sum() / inlier_weights.sum()));
  for (Camera& camera : cameras) camera.pose.prescale(factor);
  for (auto& [index, center] : centers) center *= factor;
}

// The median rotation and scaling from the camera's sightings of markers to the other cameras' sightings of them.
double measure_shape_error(std::span<const Camera> cameras, const Camera& camera) {
  std::array<std::vector<double>, 4> components;  // The rotation vector, and the logarithm of the scale.
  for (const Camera& other : cameras) {
    for (const auto& [index, corners] : camera.view->markers) {
      if (&other == &camera || !other.view->markers.contains(index)) continue;
      const MarkerCorners source = camera.pose * corners;
      const MarkerCorners target = other.pose * other.view->markers.at(index);
      const Eigen::Matrix3d similarity = Eigen::umeyama(source, target).topLeftCorner<3, 3>();
      const double scale = similarity.col(0).norm();
      const Eigen::AngleAxisd rotation(similarity / scale);
      for (int axis = 0; axis < 3; ++axis) components[axis].push_back(rotation.angle() * rotation.axis()[axis]);
      components[3].push_back(std::log(scale));
    }
  }
  if (components[0].empty()) return 0;
  double squared_sum = 0;
  for (const std::vector<double>& values : components) squared_sum += std::pow(compute_median(values), 2);
  return std::sqrt(squared_sum);
}

// A pose with a free scale fits the centres of any two markers, even if one has moved. Their shapes then disagree.
void check_marker_shapes(std::span<const Camera> cameras) {
  std::vector<int> failed_indices;
  for (const Camera& camera : cameras) {
    if (measure_shape_error(cameras, camera) > kMaxShapeError) failed_indices.push_back(camera.index);
  }
  if (failed_indices.empty()) return;
  std::ranges::sort(failed_indices);
  throw InputError(
      fmt::format("the markers of camera {} differ in size or orientation from the other cameras' views of them; check "
                  "that no marker moved between the snapshots, and each camera's depth unit",
                  fmt::join(failed_indices, ", ")));
}

// The James-Stein estimator: corrections that vary no more than their own error would make good sensors worse.
void shrink_corrections(std::vector<Camera>& cameras) {
  double squared_sum = 0;
  for (const Camera& camera : cameras) squared_sum += std::pow(std::log(camera.get_depth_correction()), 2);
  const double noise_share = std::min(
      1.0, static_cast<double>(cameras.size()) * std::pow(kCorrectionDeviation, 2) / std::max(squared_sum, 1e-12));
  for (Camera& camera : cameras) camera.pose.scale(std::pow(camera.get_depth_correction(), -noise_share));
}

void move_to_studio_coordinates(std::vector<Camera>& cameras, const MarkerCenters& centers) {
  if (!centers.contains(0)) throw InputError("no camera found marker 0, which marks the centre of the stage");
  if (!centers.contains(1)) throw InputError("no camera found marker 1, which marks the direction of the audience");
  const Eigen::Vector3d front = centers.at(1) - centers.at(0);
  if (front.norm() < kMinAxisLengthMeters)
    throw InputError(fmt::format("marker 1 is {:.2f} m from marker 0, expected about 1 m", front.norm()));
  Eigen::Vector3d up = Eigen::Vector3d::Zero();
  for (const Camera& camera : cameras) up += camera.pose.linear() * camera.view->floor_normal;
  Eigen::Isometry3d studio(Eigen::Translation3d{centers.at(0)});
  studio.linear().col(0) = up.cross(front).normalized();
  studio.linear().col(1) = up.normalized();
  studio.linear().col(2) = studio.linear().col(0).cross(up.normalized());
  for (Camera& camera : cameras) camera.pose = studio.inverse() * camera.pose;
}

CameraSolution measure_residuals(std::span<const Camera> cameras, const Camera& camera) {
  const double correction = camera.get_depth_correction();
  CameraSolution solution{Eigen::Isometry3d((camera.pose * Eigen::Scaling(1 / correction)).matrix()), correction};
  double squared_sum = 0;
  int marker_count = 0;
  for (const auto& [index, corners] : camera.view->markers) {
    if (const std::optional<Eigen::Vector3d> center = locate_marker(cameras, index, &camera)) {
      squared_sum += (camera.pose * corners.rowwise().mean().eval() - *center).squaredNorm();
      solution.marker_residual_meters = std::sqrt(squared_sum / ++marker_count);
    }
  }
  std::vector<double> distances;
  for (const Camera& other : cameras) {
    if (&other == &camera) continue;
    for (const Match& match : match_surfaces(camera, other)) {
      if (match.point.norm() < kStageRadiusMeters) distances.push_back(std::abs(match.residual));
    }
  }
  if (!distances.empty()) solution.surface_residual_meters = compute_median(std::move(distances));
  return solution;
}

}  // namespace

std::map<int, CameraSolution> solve_rig(const std::map<int, CameraView>& views) {
  VIEWCAST_ASSERT(!views.empty());
  std::vector<Camera> cameras = chain_cameras(views);
  constexpr double kFinalScale = 4;
  MarkerCenters centers;
  for (int remaining = kMarkerIterationCount - 1; remaining >= 0; --remaining)
    refine_poses(cameras, centers, kFinalScale * std::pow(1.4, remaining), Corrections::kFree);
  for (int index = 0; index < kMarkerCount; ++index) {
    if (const std::optional<Eigen::Vector3d> center = locate_marker(cameras, index)) centers[index] = *center;
  }
  for (int remaining = kSurfaceIterationCount - 1; remaining >= 0; --remaining)
    refine_poses(cameras, centers, kFinalScale * std::pow(1.2, std::max(remaining - 5, 0)), Corrections::kFree);
  normalize_common_scale(cameras, centers);
  shrink_corrections(cameras);
  for (int iteration = 0; iteration < kFinalIterationCount; ++iteration)
    refine_poses(cameras, centers, kFinalScale, Corrections::kFixed);
  check_marker_shapes(cameras);
  move_to_studio_coordinates(cameras, centers);
  std::map<int, CameraSolution> solutions;
  for (const Camera& camera : cameras) solutions.emplace(camera.index, measure_residuals(cameras, camera));
  return solutions;
}

}  // namespace viewcast::capture
