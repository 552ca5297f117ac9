#include "tools/capture/rig_calibration.h"

#include <fmt/format.h>

#include <regex>

#include "core/base/error.h"
#include "daemon/config/gateway_file.h"
#include "tools/depth_frames/frame_stream.h"
#include "tools/marker_calibration/rig_solver.h"

namespace viewcast::capture {
namespace {

namespace fs = std::filesystem;

// Includes the snapshots that were copied from the studio's other machines.
std::map<int, fs::path> list_snapshots(const RigFile& rig) {
  for (const RigCamera& camera : rig.cameras) {
    if (fs::exists(rig.get_snapshot_path(camera.index))) continue;
    throw InputError(fmt::format("{}: {} does not exist; run: viewcast calibration snapshot {}", camera.name,
                                 rig.get_snapshot_path(camera.index).string(), rig.path.string()));
  }
  static const std::regex kName(R"(camera-(\d{1,5})\.rgbd)");
  std::map<int, fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(rig.get_snapshot_directory())) {
    const std::string name = entry.path().filename().string();
    if (std::smatch match; std::regex_match(name, match, kName) && std::stoi(match[1]) <= UINT16_MAX)
      paths[std::stoi(match[1])] = entry.path();
  }
  return paths;
}

CameraLayout make_layout(int index, const Eigen::Isometry3d& camera_to_studio, const SensorModel& sensor) {
  const viewcast_pose pose = to_viewcast_pose(camera_to_studio);
  // Only the pixels that both cameras see are published.
  const auto get_tangents = [](const Lens& lens) -> Eigen::Array2f {
    return Eigen::Array2i(lens.width, lens.height).cast<float>() / lens.focal_length.array() / 2;
  };
  const Eigen::Array2f fov = 2 * get_tangents(sensor.depth).min(get_tangents(sensor.color)).atan();
  return {static_cast<uint16_t>(index), std::to_array(pose.position), std::to_array(pose.orientation), fov.x(),
          fov.y()};
}

std::string format_millimeters(std::optional<double> meters) {
  return meters ? fmt::format("{:.1f}", *meters * 1000) : "-";
}

}  // namespace

void calibrate_rig(const RigFile& rig, double max_residual_meters) {
  std::map<int, SensorModel> sensors;
  std::map<int, CameraView> views;
  for (const auto& [index, path] : list_snapshots(rig)) {
    const DepthFrame snapshot = load_frames(path)[0];
    sensors.emplace(index, snapshot.sensor);
    views.emplace(index, snapshot);
  }
  std::string tables = "# Written by `viewcast calibration solve`.\n";
  std::vector<int> failed_indices;
  std::string report =
      "camera  markers  marker_residual_mm  surface_residual_mm     x_m     y_m     z_m  depth_correction\n";
  for (const auto& [index, solution] : solve_rig(views)) {
    const CameraLayout layout = make_layout(index, solution.camera_to_studio, sensors.at(index));
    tables += fmt::format("{}depth_correction = {:.5f}\n", format_camera_tables({layout}, PoseOrigin::kStage),
                          solution.depth_correction);
    report += fmt::format("{:6}  {:7}  {:>18}  {:>19}{:8.3f}  {:16.4f}\n", index, views.at(index).markers.size(),
                          format_millimeters(solution.marker_residual_meters),
                          format_millimeters(solution.surface_residual_meters), fmt::join(layout.position, ""),
                          solution.depth_correction);
    if (std::max(solution.marker_residual_meters, solution.surface_residual_meters) > max_residual_meters)
      failed_indices.push_back(index);
  }
  fmt::print("{}", report);
  if (!failed_indices.empty()) {
    throw InputError(
        fmt::format("the residual of camera {} exceeds --max-residual-mm {}, so {} was not written; check "
                    "that no marker moved between the snapshots in {}, and that all lie flat",
                    fmt::join(failed_indices, ", "), max_residual_meters * 1000, rig.cameras_file.string(),
                    rig.get_snapshot_directory().string()));
  }
  store_file(rig.cameras_file, tables);
  fmt::print("Wrote {}\n", rig.cameras_file.string());
}

}  // namespace viewcast::capture
