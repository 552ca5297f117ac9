#include "sdk/rgbd/dancer_locator.h"

#include <Eigen/Geometry>
#include <algorithm>
#include <cmath>

namespace viewcast::rgbd {
namespace {

constexpr double kCellSizeMeters = 0.1;
constexpr int kBodyRadiusCells = 3;
constexpr double kReachMeters = 0.55;
// Lower points may be the floor.
constexpr double kMinHeightMeters = 0.1;
constexpr double kMaxHeightMeters = 2.5;
constexpr double kMaxCoordinateMeters = 1e5;
// Per camera that sees the dancer, which a third of the cameras are taken to do.
constexpr double kMinAreaSquareMeters = 0.15;

}  // namespace

void DancerLocator::add_points(const viewcast_rgbd_point_cloud& cloud, const Calibration& calibration) {
  ++camera_count_;
  if (cloud.point_count == 0) return;
  const Eigen::Vector3f forward =
      Eigen::Quaternionf(calibration.orientation.data()).normalized() * -Eigen::Vector3f::UnitZ();
  const auto points = Eigen::Matrix3Xf::Map(cloud.positions, 3, static_cast<Eigen::Index>(cloud.point_count));
  const Eigen::VectorXd depths =
      ((points.colwise() - Eigen::Vector3f(calibration.position.data())).transpose() * forward).cast<double>();
  // The spacing of points grows with their depth, and the cloud states it for the mean depth.
  const double spacing_ratio = static_cast<double>(cloud.point_spacing_meters) / depths.mean();
  if (!std::isfinite(spacing_ratio)) return;
  for (size_t index = 0; index < cloud.point_count; ++index) {
    const Eigen::Vector3d point = Eigen::Vector3f::Map(cloud.positions + (3 * index)).cast<double>();
    const double height = point.y() - static_cast<double>(floor_height_meters_);
    if (height < kMinHeightMeters || height > kMaxHeightMeters || !(point.norm() < kMaxCoordinateMeters)) continue;
    const double area = std::pow(spacing_ratio * depths[static_cast<Eigen::Index>(index)], 2);
    const CellIndex cell(std::lround(point.x() / kCellSizeMeters), std::lround(point.z() / kCellSizeMeters));
    cells_.try_emplace(cell, Eigen::Vector3d::Zero()).first->second += area * Eigen::Vector3d(1, point.x(), point.z());
  }
}

Eigen::Vector3d DancerLocator::sum_body_cells(CellIndex center) const {
  Eigen::Vector3d sum = Eigen::Vector3d::Zero();
  for (int x = center.first - kBodyRadiusCells; x <= center.first + kBodyRadiusCells; ++x) {
    const auto end = cells_.upper_bound({x, center.second + kBodyRadiusCells});
    for (auto cell = cells_.lower_bound({x, center.second - kBodyRadiusCells}); cell != end; ++cell)
      sum += cell->second;
  }
  return sum;
}

viewcast_rgbd_dancers DancerLocator::take_dancers() {
  const double min_area = kMinAreaSquareMeters * std::max(1.0, static_cast<double>(camera_count_) / 3);
  viewcast_rgbd_dancers dancers{};
  for (; dancers.dancer_count < VIEWCAST_RGBD_MAX_DANCER_COUNT; ++dancers.dancer_count) {
    Eigen::Vector3d peak = Eigen::Vector3d::Zero();
    for (const auto& [index, cell] : cells_) {
      if (const Eigen::Vector3d sum = sum_body_cells(index); sum[0] > peak[0]) peak = sum;
    }
    if (peak[0] < min_area) break;
    const Eigen::Vector2d center = peak.tail<2>() / peak[0];
    Eigen::Vector3f::Map(dancers.positions[dancers.dancer_count]) =
        Eigen::Vector3f(static_cast<float>(center[0]), floor_height_meters_, static_cast<float>(center[1]));
    std::erase_if(cells_, [&center](const auto& entry) {
      return (Eigen::Vector2d(entry.first.first, entry.first.second) * kCellSizeMeters - center).norm() < kReachMeters;
    });
  }
  return dancers;
}

}  // namespace viewcast::rgbd
