#include "tools/marker_calibration/camera_view.h"

#include <random>

#include "tools/marker_calibration/markers.h"

namespace viewcast::capture {
namespace {

using Plane = Eigen::Hyperplane<double, 3>;

constexpr int kMaxPlaneCount = 6;
constexpr size_t kMinPlaneSurfelCount = 100;
constexpr int kPlaneHypothesisCount = 100;
constexpr double kMaxMarkerDistanceMeters = 7;
constexpr double kPixelSizeMeters = 0.005;  // Of the image from above.
constexpr double kMinMarkerSideMeters = 0.1;
constexpr double kMaxMarkerSideMeters = 1;
constexpr double kMaxSideErrorFactor = 1.15;  // Between the printed side and the mean of the measured ones.

bool is_on_plane(const Surfel& surfel, const Plane& plane) {
  return plane.absDistance(surfel.point) < 0.005 + (2 * estimate_depth_error_meters(surfel.point.z())) &&
         surfel.normal.dot(plane.normal()) > 0.8;
}

Plane refit_plane(const std::vector<Surfel>& surfels, const Plane& plane) {
  PlaneFit fit;
  for (const Surfel& surfel : surfels) {
    if (is_on_plane(surfel, plane)) fit.add_point(surfel.point);
  }
  if (fit.get_point_count() < 10) return plane;
  const Eigen::Vector3d coefficients = fit.solve_plane();
  return {-coefficients.normalized(), 1 / coefficients.norm()};
}

// RANSAC, in which one surfel is a hypothesis.
Plane find_largest_plane(const std::vector<Surfel>& surfels) {
  std::minstd_rand random;  // The same input gives the same result.
  std::pair<ptrdiff_t, Plane> best(-1, Plane(Eigen::Vector3d::UnitZ(), 0));
  for (int hypothesis = 0; hypothesis < kPlaneHypothesisCount; ++hypothesis) {
    const Surfel& seed = surfels[random() % surfels.size()];
    const Plane plane = refit_plane(surfels, Plane(seed.normal, seed.point));
    const auto count = std::ranges::count_if(surfels, [&](const Surfel& surfel) { return is_on_plane(surfel, plane); });
    if (count > best.first) best = {count, plane};
  }
  for (int iteration = 0; iteration < 5; ++iteration) best.second = refit_plane(surfels, best.second);
  return best.second;
}

// The colour image as seen from the camera's side of a plane.
class PlaneImage {
 public:
  PlaneImage(const DepthFrame& frame, const Plane& plane, const std::vector<Surfel>& surfels) {
    const Eigen::Vector3d right =
        plane.projection(Eigen::Vector3d::UnitX()) - plane.projection(Eigen::Vector3d::Zero());
    axes_.col(0) = right.norm() > 0.5 ? right.normalized() : plane.normal().unitOrthogonal();
    axes_.col(1) = axes_.col(0).cross(plane.normal());
    Eigen::AlignedBox2d bounds;
    for (const Surfel& surfel : surfels) {
      if (is_on_plane(surfel, plane) && surfel.point.norm() < kMaxMarkerDistanceMeters)
        bounds.extend(axes_.transpose() * surfel.point);
    }
    if (bounds.isEmpty()) return;
    constexpr double kMarginMeters = 0.3;
    origin_ = plane.projection(axes_ * (bounds.min().array() - kMarginMeters).matrix());
    const Eigen::Array2i size = ((bounds.sizes().array() + (2 * kMarginMeters)) / kPixelSizeMeters).cast<int>();
    image_.setConstant(size.y(), size.x(), 128);
    for (int y = 0; y < size.y(); ++y) {
      for (int x = 0; x < size.x(); ++x) {
        const auto pixel = frame.sensor.find_color_pixel(get_point({x + 0.5, y + 0.5}).cast<float>());
        if (!pixel) continue;
        const auto [red, green, blue] = frame.sample_color(*pixel);
        image_(y, x) = static_cast<uint8_t>((red + (2 * green) + blue) / 4);
      }
    }
  }

  std::vector<std::pair<int, MarkerCorners>> find_markers() {
    if (image_.size() == 0) return {};
    std::vector<std::pair<int, MarkerCorners>> markers;
    for (const ImageMarker& marker : detect_markers(image_)) {
      MarkerCorners& corners = markers.emplace_back(marker.index, MarkerCorners::Zero()).second;
      for (int corner = 0; corner < 4; ++corner) corners.col(corner) = get_point(marker.corners.col(corner));
    }
    return markers;
  }

 private:
  [[nodiscard]] Eigen::Vector3d get_point(const Eigen::Vector2d& pixel) const {
    return origin_ + axes_ * pixel * kPixelSizeMeters;
  }

  Eigen::Matrix<double, 3, 2> axes_;  // Right and down.
  Eigen::Vector3d origin_;
  GreyImage image_;
};

// A marker on another plane, or a pattern that happens to decode, is not square.
bool is_square(const MarkerCorners& corners) {
  Eigen::Array<double, 6, 1> sides;
  for (int corner = 0; corner < 4; ++corner)
    sides[corner] = (corners.col(corner) - corners.col((corner + 1) % 4)).norm();
  for (int corner = 0; corner < 2; ++corner)
    sides[4 + corner] = (corners.col(corner) - corners.col(corner + 2)).norm() / std::numbers::sqrt2;
  return sides.mean() > kMinMarkerSideMeters / kMaxSideErrorFactor &&
         sides.mean() < kMaxMarkerSideMeters * kMaxSideErrorFactor && sides.maxCoeff() < 1.25 * sides.minCoeff();
}

// A marker is also square on a plane that is parallel to the floor. Black ink may have no readings, so this also tests
// the surroundings.
bool lies_on_plane(const MarkerCorners& corners, const Plane& plane, const SurfaceMap& surface) {
  const Eigen::Vector3d center = corners.rowwise().mean();
  int balance = 0;
  for (int corner = 0; corner < 4; ++corner) {
    for (const double scale : {0.5, 1.0, 1.5, 2.0, 3.0}) {
      const Surfel* surfel = surface.find_surfel(center + (corners.col(corner) - center) * scale);
      if (surfel != nullptr) balance += is_on_plane(*surfel, plane) ? 1 : -1;
    }
  }
  return balance > 0;
}

}  // namespace

CameraView::CameraView(const DepthFrame& frame)
    : surface(frame),
      color_origin((-frame.sensor.depth_to_color_rotation.transpose() * frame.sensor.depth_to_color_translation)
                       .cast<double>()) {
  if (frame.colors.empty()) return;
  std::vector<Surfel> remaining = surface.get_surfels();
  for (int count = 0; count < kMaxPlaneCount && markers.empty() && remaining.size() >= kMinPlaneSurfelCount; ++count) {
    const Plane plane = find_largest_plane(remaining);
    std::array<int, kMarkerCount> sighting_counts{};
    for (const auto& [index, corners] : PlaneImage(frame, plane, remaining).find_markers()) {
      if (!is_square(corners) || !lies_on_plane(corners, plane, surface)) continue;
      ++sighting_counts[index];
      markers[index] = corners;
      floor_normal = plane.normal();
    }
    std::erase_if(markers, [&](const auto& marker) { return sighting_counts[marker.first] > 1; });
    std::erase_if(remaining, [&](const Surfel& surfel) { return is_on_plane(surfel, plane); });
  }
}

}  // namespace viewcast::capture
