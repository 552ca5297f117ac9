// The driver of RealSense cameras. It states the middle of each exposure, and the factory calibration.
#pragma once

#include <librealsense2/rs.hpp>
#include <string>
#include <vector>

namespace viewcast::drivers {

// `arguments` are SERIAL|any [master|slave].
[[noreturn]] void run_realsense_driver(const std::vector<rs2::device>& devices,
                                       const std::vector<std::string>& arguments);

}  // namespace viewcast::drivers
