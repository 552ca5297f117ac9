// The driver of RealSense cameras. It states the middle of each exposure, and the factory calibration.
#pragma once

#include <functional>
#include <librealsense2/rs.hpp>
#include <string>
#include <vector>

namespace viewcast::drivers {

// Opening a camera claims its USB interfaces, so it throws for a camera that another process has opened.
struct DeviceList {
  uint32_t device_count = 0;
  std::function<rs2::device(uint32_t index)> open_device;
};

// `arguments` are SERIAL|any [master|slave].
[[noreturn]] void run_realsense_driver(const DeviceList& devices, const std::vector<std::string>& arguments);

}  // namespace viewcast::drivers
