// A sensor model as a JSON object: the header of the raw pipe, and the intrinsics file of a directory of images.
// docs/capture.md lists the keys.
#pragma once

#include "platform/files/json_field.h"
#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

inline constexpr int kMaxImageSide = 8192;
inline constexpr size_t kMaxDepthPixelCount = size_t{1} << 22;

// Throws InputError.
SensorModel read_sensor_model(const JsonField& object);
nlohmann::json format_sensor_model(const SensorModel& sensor);

}  // namespace viewcast::capture
