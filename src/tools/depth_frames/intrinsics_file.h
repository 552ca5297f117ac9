// The intrinsics file of a directory of images.
//
// Such a file often omits the image size for which it was written. The principal point then stands for that size, since
// it is near the centre of an image that is not cropped.
#pragma once

#include <filesystem>

#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

// What the directory tells about its sensor.
struct ImageFormat {
  Eigen::Array2i depth_size;
  std::optional<Eigen::Array2i> color_size;
  std::optional<double> default_depth_scale;  // Applies if the file states no unit.
  std::optional<double> depth_unit_meters;    // Replaces the file's unit.
};

// Logs the keys that it ignores. Throws InputError, naming the file.
SensorModel load_sensor_model(const std::filesystem::path& path, const ImageFormat& format);

}  // namespace viewcast::capture
