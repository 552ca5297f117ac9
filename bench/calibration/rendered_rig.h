// A studio that is drawn from a seed, and rendered through models of depth sensors.
//
// The cameras stand in an irregular ring. The room has walls, a floor with tape marks, a few round objects and the
// markers at the size of A4 sheets. Depth has temporal noise, disparity steps, a fixed ripple, flying pixels and
// dropouts. Colour has its own lens and offset, blur, uneven light and noise.
#pragma once

#include <random>

#include "tools/depth_frames/depth_frame.h"
#include "tools/marker_calibration/markers.h"
#include "tools/marker_calibration/rig_solver.h"

namespace viewcast::capture {

enum class SensorKind : uint8_t {
  kStereo,           // Like a RealSense D435: 848 by 480, and colour of 1280 by 720.
  kTimeOfFlight,     // Like an Azure Kinect: 640 by 576, and colour of 1280 by 720.
  kStructuredLight,  // Like an Xtion: 640 by 480 for both.
};

struct RigOptions {
  uint32_t seed = 0;
  SensorKind sensor_kind = SensorKind::kStereo;
  int camera_count = 10;
  int marker_count = kMarkerCount;
  // Standard deviations of errors in each sensor's factory calibration, which the frames do not state.
  double depth_scale_deviation = 0;
  double color_rotation_deviation_radians = 0;  // About each axis.
};

struct Sphere {
  Eigen::Vector3d center;
  double radius;
};

class RenderedRig {
 public:
  struct Camera {
    SensorModel sensor;
    Eigen::Isometry3d pose;  // Camera to studio.
    double depth_scale;
    Eigen::Matrix3d color_rotation_error;
    Eigen::Array<double, 4, 3> ripples;  // The two frequencies and the phase of each.
  };

  explicit RenderedRig(const RigOptions& options);

  // Only the first color_count frames have colours.
  std::vector<DepthFrame> render_frames(int camera_index, int frame_count, int color_count);
  // Adds a column of spheres, 1.7 m high.
  void add_dancer(double x, double z);

  // The largest distance between a point of the stage, 2 m wide and high, and where `solution` puts the camera's
  // measurement of it.
  [[nodiscard]] double measure_error_meters(int camera_index, const CameraSolution& solution) const;

  std::vector<Camera> cameras;

 private:
  struct Marker {
    Eigen::Isometry2d floor_to_sheet;
    Eigen::Array<bool, kMarkerCellCount, kMarkerCellCount> is_white;
  };
  struct Hit {
    double depth;
    Eigen::Vector3d normal;
  };

  double draw_uniform(double minimum, double maximum);
  void add_camera(double azimuth);
  void add_marker(int index);
  [[nodiscard]] Hit cast_ray(const Eigen::Vector3d& origin, const Eigen::Vector3d& direction) const;
  [[nodiscard]] double get_brightness(const Eigen::Vector3d& point) const;
  [[nodiscard]] std::vector<float> render_depths(const Camera& camera) const;
  [[nodiscard]] std::vector<float> render_brightness(const Camera& camera) const;
  std::vector<uint16_t> add_depth_noise(const Lens& lens, const std::vector<float>& depths);

  RigOptions options_;
  std::mt19937 random_;
  std::normal_distribution<float> normal_;
  Eigen::AlignedBox3d room_;
  double floor_brightness_;
  std::vector<Sphere> spheres_;
  std::vector<Marker> markers_;
};

}  // namespace viewcast::capture
