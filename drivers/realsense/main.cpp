#include "frame_output.h"
#include "realsense_driver.h"

int main(int argument_count, char** arguments) try {
  const rs2::device_list devices = rs2::context().query_devices();
  viewcast::drivers::run_realsense_driver({devices.size(), [&](uint32_t index) { return devices[index]; }},
                                          {arguments + 1, arguments + argument_count});
} catch (const std::exception& error) {
  viewcast::drivers::FrameOutput::exit_driver("viewcast-realsense", error.what());
}
