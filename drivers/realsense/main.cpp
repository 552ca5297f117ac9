#include "frame_output.h"
#include "realsense_driver.h"

int main(int argument_count, char** arguments) try {
  viewcast::drivers::run_realsense_driver(rs2::context().query_devices(), {arguments + 1, arguments + argument_count});
} catch (const std::exception& error) {
  viewcast::drivers::FrameOutput::exit_driver("viewcast-realsense", error.what());
}
