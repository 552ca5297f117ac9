// Calibrates rendered rigs, and prints each one's error against the true poses. docs/calibration.md has the results.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>

#include "rendered_rig.h"
#include "tools/depth_frames/frame_stream.h"
#include "tools/marker_calibration/bump_detector.h"

namespace viewcast::capture {
namespace {

// As `viewcast calibration snapshot` takes them.
constexpr int kFrameCount = 30;
constexpr int kColorCount = 8;

// Returns the largest error on the stage.
double calibrate_rig(const RigOptions& options) {
  RenderedRig rig(options);
  std::vector<DepthFrame> snapshots;
  snapshots.reserve(options.camera_count);
  for (int index = 0; index < options.camera_count; ++index)
    snapshots.push_back(average_frames(rig.render_frames(index, kFrameCount, kColorCount)));
  const std::clock_t start_time = std::clock();
  std::map<int, CameraView> views;
  for (int index = 0; index < options.camera_count; ++index) views.emplace(index, snapshots[index]);
  Eigen::ArrayXXd rows(options.camera_count, 4);
  for (const auto& [index, solution] : solve_rig(views)) {
    rows.row(index) << rig.measure_error_meters(index, solution),
        (solution.camera_to_studio.translation() - rig.cameras[index].pose.translation()).norm(),
        solution.marker_residual_meters.value_or(0), static_cast<double>(views.at(index).markers.size());
  }
  fmt::print("{:4}  {:13.1f}  {:12.1f}  {:15.1f}  {:15.1f}  {:11}  {:5.1f}\n", options.seed, rows.col(0).mean() * 1000,
             rows.col(0).maxCoeff() * 1000, rows.col(1).maxCoeff() * 1000, rows.col(2).maxCoeff() * 1000,
             rows.col(3).minCoeff(), static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC);
  return rows.col(0).maxCoeff();
}

// Prints how many of the rig's cameras are reported, among three dancers, after a turn about a random axis.
void bump_cameras(const RigOptions& options) {
  RenderedRig rig(options);
  std::vector<BumpDetector> detectors;
  detectors.reserve(options.camera_count);
  for (int index = 0; index < options.camera_count; ++index)
    detectors.emplace_back(average_frames(rig.render_frames(index, kFrameCount, 0)));
  std::mt19937 random(options.seed);
  const auto draw_vector = [&]() -> Eigen::Vector3d {
    return Eigen::Vector3d::NullaryExpr([&] { return std::normal_distribution()(random); });
  };
  for (int count = 0; count < 3; ++count) {
    const Eigen::Vector3d position = draw_vector() * 0.7;
    rig.add_dancer(position.x(), position.z());
  }
  fmt::print("{:4}", options.seed);
  for (const double degrees : {0.0, 0.25, 0.5, 1.0, 5.0}) {
    int report_count = 0;
    for (int index = 0; index < options.camera_count; ++index) {
      const Eigen::Isometry3d pose = rig.cameras[index].pose;
      rig.cameras[index].pose.rotate(Eigen::AngleAxisd(degrees * std::numbers::pi / 180, draw_vector().normalized()));
      if (detectors[index].measure_motion(rig.render_frames(index, 1, 0)[0]).kind != CameraMotion::Kind::kNone)
        ++report_count;
      rig.cameras[index].pose = pose;
    }
    fmt::print("  {} degrees: {:2}", degrees, report_count);
  }
  fmt::print("\n");
}

// For tests of the commands: the frames of each camera in the format of the raw pipe, and the true positions.
void write_rig(const RigOptions& options, const std::filesystem::path& directory) {
  RenderedRig rig(options);
  for (int index = 0; index < options.camera_count; ++index) {
    store_frames(directory / fmt::format("empty-{}.raw", index), rig.render_frames(index, kColorCount, kColorCount));
    fmt::print("{}\n", fmt::join(rig.cameras[index].pose.translation(), " "));
  }
  rig.add_dancer(0.5, -0.3);
  for (int index = 0; index < options.camera_count; ++index)
    store_frames(directory / fmt::format("dancer-{}.raw", index), rig.render_frames(index, 1, 1));
  rig.cameras[0].pose.rotate(Eigen::AngleAxisd(0.02, Eigen::Vector3d::UnitX()));
  store_frames(directory / "bumped-0.raw", rig.render_frames(0, 1, 1));
}

int run_benchmark(int argument_count, char** arguments) {
  RigOptions options;
  int rig_count = 10;
  std::string output_directory;
  CLI::App application("Measures the error of marker calibration on rendered rigs");
  const std::map<std::string, SensorKind> kinds{{"stereo", SensorKind::kStereo},
                                                {"time-of-flight", SensorKind::kTimeOfFlight},
                                                {"structured-light", SensorKind::kStructuredLight}};
  application.add_option("--sensor", options.sensor_kind)->transform(CLI::CheckedTransformer(kinds));
  application.add_option("--first-seed", options.seed);
  application.add_option("--count", rig_count, "The number of rigs")->capture_default_str();
  application.add_option("--camera-count", options.camera_count)->check(CLI::Range(1, 64))->capture_default_str();
  application.add_option("--marker-count", options.marker_count)->check(CLI::Range(0, kMarkerCount));
  application.add_option("--depth-scale-deviation", options.depth_scale_deviation, "Such as 0.003");
  application.add_option("--color-rotation-deviation", options.color_rotation_deviation_radians, "In radians");
  application.add_option("--write", output_directory, "Write the first rig's frames to this directory instead");
  bool measures_bumps = false;
  application.add_flag("--bump", measures_bumps, "Measure the detection of bumped cameras instead");
  CLI11_PARSE(application, argument_count, arguments);
  if (measures_bumps) {
    for (; rig_count > 0; --rig_count, ++options.seed) bump_cameras(options);
    return 0;
  }
  if (!output_directory.empty()) {
    write_rig(options, output_directory);
    return 0;
  }
  fmt::print("seed  mean_error_mm  max_error_mm  max_position_mm  max_residual_mm  min_markers  cpu_s\n");
  double max_error = 0;
  int failure_count = 0;
  for (; rig_count > 0; --rig_count, ++options.seed) {
    try {
      max_error = std::max(max_error, calibrate_rig(options));
    } catch (const std::runtime_error& error) {
      fmt::print("{:4}  {}\n", options.seed, error.what());
      ++failure_count;
    }
  }
  fmt::print("largest error: {:.1f} mm; rigs that failed: {}\n", max_error * 1000, failure_count);
  return 0;
}

}  // namespace
}  // namespace viewcast::capture

int main(int argument_count, char** arguments) {
  return viewcast::capture::run_benchmark(argument_count, arguments);
}
