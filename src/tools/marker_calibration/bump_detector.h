// Tells whether a camera has moved since a reference image of the empty room.
//
// It aligns a sample of the present depths to the reference, by point-to-plane steps with a robust loss that ignores
// dancers and moved furniture. A motion that leaves every visible surface on itself cannot be detected, such as a turn
// about the vertical axis by a camera that sees only the floor. A drift of the depths of up to 2% is removed first if
// it fits better than a motion. On a bare wall and floor both fit, and a motion is reported.
#pragma once

#include "tools/depth_frames/surface_map.h"

namespace viewcast::capture {

struct CameraMotion {
  enum class Kind : uint8_t {
    kNone,
    kMoved,
    kUnrecognized,  // Too little of the reference is visible: the camera has moved far, or is covered.
  };
  Kind kind = Kind::kNone;
  double distance_meters = 0;  // Of kMoved: the RMS distance by which the room's surfaces have moved.
};

class BumpDetector {
 public:
  static constexpr double kMinReportedDistanceMeters = 0.01;

  explicit BumpDetector(const DepthFrame& reference) : reference_(reference) {}

  // A frame of another resolution is compared through its own lens.
  [[nodiscard]] CameraMotion measure_motion(const DepthFrame& frame);

 private:
  struct Sample {
    size_t pixel;
    Eigen::Vector3d ray;
  };

  void select_samples(const Lens& lens);

  SurfaceMap reference_;
  Lens lens_;
  std::vector<Sample> samples_;  // Pixels of lens_ that show a surfel of the reference.
};

}  // namespace viewcast::capture
