// Usage: viewcast-freenect SERIAL|any
//
// The driver of the first Kinect, for the Xbox 360. libfreenect registers its depths to the colour image.
#include <libfreenect.h>

#include <thread>
#include <vector>

#include "frame_output.h"

namespace viewcast::drivers {
namespace {

constexpr const char* kProgramName = "viewcast-freenect";
constexpr size_t kWidth = 640;
constexpr size_t kHeight = 480;
constexpr double kFocalLength = 525;  // The nominal one of the colour camera. The device states none.

struct State {
  FrameOutput output;
  std::vector<uint8_t> colors;  // Of the latest colour frame.
};

void receive_colors(freenect_device* device, void* pixels, uint32_t /*timestamp*/) {
  const auto* colors = static_cast<const uint8_t*>(pixels);
  static_cast<State*>(freenect_get_user(device))->colors.assign(colors, colors + (3 * kWidth * kHeight));
}

void receive_depths(freenect_device* device, void* pixels, uint32_t /*timestamp*/) {
  State& state = *static_cast<State*>(freenect_get_user(device));
  if (state.colors.empty()) return;
  const nlohmann::json header{{"arrival_time_us", read_monotonic_time_us()},
                              {"width", kWidth},
                              {"height", kHeight},
                              {"fx", kFocalLength},
                              {"fy", kFocalLength},
                              {"cx", (kWidth - 1) / 2.0},
                              {"cy", (kHeight - 1) / 2.0}};
  state.output.submit_frame(header, pixels, 2 * kWidth * kHeight, state.colors.data(), state.colors.size());
}

void check_result(int result, const std::string& action) {
  if (result < 0) throw std::runtime_error(action + " failed with the error " + std::to_string(result));
}

[[noreturn]] void run_driver(const std::string& serial) {
  State state;
  freenect_context* context = nullptr;
  check_result(freenect_init(&context, nullptr), "loading libfreenect");
  freenect_select_subdevices(context, FREENECT_DEVICE_CAMERA);
  freenect_device* device = nullptr;
  check_result(serial == "any" ? freenect_open_device(context, &device, 0)
                               : freenect_open_device_by_camera_serial(context, &device, serial.c_str()),
               "opening the device " + serial);
  freenect_set_user(device, &state);
  freenect_set_depth_callback(device, receive_depths);
  freenect_set_video_callback(device, receive_colors);
  check_result(
      freenect_set_depth_mode(device, freenect_find_depth_mode(FREENECT_RESOLUTION_MEDIUM, FREENECT_DEPTH_REGISTERED)),
      "selecting registered depths");
  check_result(
      freenect_set_video_mode(device, freenect_find_video_mode(FREENECT_RESOLUTION_MEDIUM, FREENECT_VIDEO_RGB)),
      "selecting RGB colours");
  check_result(freenect_start_depth(device), "starting the depth stream");
  check_result(freenect_start_video(device), "starting the colour stream");
  const std::jthread event_thread([&] {
    while (freenect_process_events(context) >= 0) continue;
    state.output.report_error("the camera was disconnected");
  });
  state.output.write_frames(kProgramName);
}

}  // namespace
}  // namespace viewcast::drivers

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("expected one argument: SERIAL or any");
  viewcast::drivers::run_driver(arguments[1]);
} catch (const std::exception& error) {
  viewcast::drivers::FrameOutput::exit_driver(viewcast::drivers::kProgramName, error.what());
}
