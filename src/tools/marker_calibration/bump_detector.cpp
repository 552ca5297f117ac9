#include "tools/marker_calibration/bump_detector.h"

#include <Eigen/Cholesky>
#include <algorithm>

namespace viewcast::capture {
namespace {

constexpr size_t kSampleCount = 3000;
constexpr size_t kMinSampleCount = 100;
constexpr int kIterationCount = 10;
constexpr double kInlierScale = 5;  // Multiplies the expected error.
constexpr double kMinInlierShare = 0.3;
// A drift must fit this much better than a motion. In a bare room both fit, and the camera then counts as moved.
constexpr double kMinDriftAdvantage = 1.005;
constexpr double kMaxDriftShare = 0.02;  // Of the depths, as an RMS.

struct Alignment {
  Eigen::Isometry3d motion = Eigen::Isometry3d::Identity();
  // Of the motion before the last step.
  double matched_count = 0;  // Of the points that fall on a surfel.
  double inlier_count = 0;
  double squared_displacement_sum = 0;
};

// The median of a cross around `pixel`, which halves the noise of a single frame. On a plane it has no bias.
float filter_depth(const DepthFrame& frame, size_t pixel) {
  constexpr size_t kArmLength = 4;
  const size_t row_offset = kArmLength * frame.sensor.depth.width;
  if (pixel < row_offset || pixel + row_offset >= frame.depths.size()) return frame.get_depth_meters(pixel);
  std::array pixels{pixel, pixel - kArmLength, pixel + kArmLength, pixel - row_offset, pixel + row_offset};
  std::ranges::sort(pixels, {}, [&](size_t neighbor) { return frame.depths[neighbor]; });
  return frame.get_depth_meters(pixels[2]);
}

void refine_alignment(const SurfaceMap& reference, const std::vector<Eigen::Vector3d>& points, double scale,
                      Alignment& alignment) {
  Eigen::Matrix<double, 6, 6> hessian = Eigen::Matrix<double, 6, 6>::Identity();
  Twist gradient = Twist::Zero();
  alignment.matched_count = alignment.inlier_count = alignment.squared_displacement_sum = 0;
  for (const Eigen::Vector3d& point : points) {
    const Eigen::Vector3d moved_point = alignment.motion * point;
    const Surfel* surfel = reference.find_surfel(moved_point);
    if (surfel == nullptr) continue;
    const double residual = surfel->normal.dot(moved_point - surfel->point);
    const double error = estimate_depth_error_meters(point.z());
    const double robust_weight = compute_robust_weight(residual, scale * error);
    const Twist jacobian = compute_jacobian(moved_point, surfel->normal);
    hessian += robust_weight / (error * error) * jacobian * jacobian.transpose();
    gradient += robust_weight / (error * error) * residual * jacobian;
    ++alignment.matched_count;
    alignment.inlier_count += robust_weight;
    alignment.squared_displacement_sum += robust_weight * std::pow(surfel->normal.dot(moved_point - point), 2);
  }
  alignment.motion = to_motion(hessian.ldlt().solve(-gradient)) * alignment.motion;
}

Alignment align_points(const SurfaceMap& reference, const std::vector<Eigen::Vector3d>& points) {
  // A wide loss finds a large motion, but a crowd can attract it. So it competes with a narrow one.
  Alignment best;
  for (const double scale_ratio : {1.0, 1.6}) {
    Alignment alignment;
    for (int remaining = kIterationCount - 1; remaining >= -2; --remaining)
      refine_alignment(reference, points, kInlierScale * std::pow(scale_ratio, std::max(remaining, 0)), alignment);
    if (alignment.inlier_count > 1.1 * best.inlier_count) best = alignment;
  }
  return best;
}

struct DriftCorrection {
  std::vector<Eigen::Vector3d> points;
  double inlier_count = 0;
  double squared_share_sum = 0;  // Over the inliers, of the relative change of their depths.
};

// A warming sensor scales its depths, or shifts its disparities by an amount that is linear in the column. So each
// depth changes by a share that is linear in 1, z and x.
DriftCorrection correct_drift(const SurfaceMap& reference, const std::vector<Eigen::Vector3d>& points) {
  Eigen::Vector3d drift = Eigen::Vector3d::Zero();
  DriftCorrection correction;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    Eigen::Matrix3d hessian = Eigen::Matrix3d::Identity();
    Eigen::Vector3d gradient = Eigen::Vector3d::Zero();
    correction = {};
    for (const Eigen::Vector3d& point : points) {
      const Eigen::Vector3d terms(1, point.z(), point.x());
      const Eigen::Vector3d& corrected_point = correction.points.emplace_back(point * (1 + drift.dot(terms)));
      const Surfel* surfel = reference.find_surfel(point);
      if (surfel == nullptr) continue;
      const double residual = surfel->normal.dot(corrected_point - surfel->point);
      const double error = estimate_depth_error_meters(point.z());
      const double robust_weight = compute_robust_weight(residual, kInlierScale * error);
      const Eigen::Vector3d jacobian = surfel->normal.dot(point) * terms;
      hessian += robust_weight / (error * error) * jacobian * jacobian.transpose();
      gradient += robust_weight / (error * error) * residual * jacobian;
      correction.inlier_count += robust_weight;
      correction.squared_share_sum += robust_weight * std::pow(drift.dot(terms), 2);
    }
    drift -= hessian.ldlt().solve(gradient);
  }
  return correction;
}

}  // namespace

void BumpDetector::select_samples(const Lens& lens) {
  lens_ = lens;
  samples_.clear();
  const std::vector<Eigen::Vector3f> rays = lens.compute_rays();
  // An odd step does not divide the usual widths, so the samples do not line up in columns.
  for (size_t pixel = 0; pixel < rays.size(); pixel += (rays.size() / kSampleCount) | 1) {
    const Eigen::Vector3d ray = rays[pixel].cast<double>();
    if (reference_.find_surfel(ray) != nullptr) samples_.push_back({pixel, ray});
  }
}

CameraMotion BumpDetector::measure_motion(const DepthFrame& frame) {
  if (frame.sensor.depth != lens_) select_samples(frame.sensor.depth);
  if (samples_.size() < kMinSampleCount) return {};
  std::vector<Eigen::Vector3d> points;
  for (const auto& [pixel, ray] : samples_) {
    if (const float depth = filter_depth(frame, pixel); depth != 0) points.emplace_back(ray * depth);
  }
  Alignment best = align_points(reference_, points);
  const DriftCorrection correction = correct_drift(reference_, points);
  // A motion takes points off the surfels and a drift does not, so their fits are compared per matched point.
  if (correction.inlier_count * best.matched_count >
          kMinDriftAdvantage * best.inlier_count * static_cast<double>(points.size()) &&
      correction.squared_share_sum < kMaxDriftShare * kMaxDriftShare * correction.inlier_count)
    best = align_points(reference_, correction.points);
  if (best.inlier_count < kMinInlierShare * static_cast<double>(samples_.size()))
    return {CameraMotion::Kind::kUnrecognized};
  const double distance = std::sqrt(best.squared_displacement_sum / best.inlier_count);
  if (distance < kMinReportedDistanceMeters) return {};
  return {CameraMotion::Kind::kMoved, distance};
}

}  // namespace viewcast::capture
