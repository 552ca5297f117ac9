// Usage: viewcast-openni2 URI|any
//
// The driver of cameras with an OpenNI2 module, such as the Asus Xtion. A URI may also name a .oni recording.
#include <OpenNI.h>

#include <cmath>

#include "frame_output.h"

namespace viewcast::drivers {
namespace {

constexpr const char* kProgramName = "viewcast-openni2";

void check_status(openni::Status status, const std::string& action) {
  if (status != openni::STATUS_OK) throw std::runtime_error(action + " failed: " + openni::OpenNI::getExtendedError());
}

// Selects 640 by 480 at 30 fps if the camera has it. A recording has only one mode.
void start_stream(openni::Device& device, openni::SensorType type, openni::PixelFormat format,
                  openni::VideoStream& stream) {
  check_status(stream.create(device, type), "opening a stream");
  const openni::Array<openni::VideoMode>& modes = stream.getSensorInfo().getSupportedVideoModes();
  for (int index = 0; index < modes.getSize() && !device.isFile(); ++index) {
    const openni::VideoMode& mode = modes[index];
    if (mode.getResolutionX() == 640 && mode.getResolutionY() == 480 && mode.getFps() == 30 &&
        mode.getPixelFormat() == format)
      check_status(stream.setVideoMode(mode), "selecting 640 by 480 pixels");
  }
  if (stream.getVideoMode().getPixelFormat() != format)
    throw std::runtime_error("the camera has no stream of depths in millimetres, or none of RGB colours");
  if (stream.getMirroringEnabled()) check_status(stream.setMirroringEnabled(false), "disabling the mirror image");
  check_status(stream.start(), "starting a stream");
}

// Writes each depth frame with the latest colour frame.
class FramePairer {
 public:
  // Registered depths have the field of view of the colour stream.
  FramePairer(FrameOutput& output, const openni::VideoStream& lens_stream, bool has_color)
      : output_(output), field_of_view_(lens_stream.getHorizontalFieldOfView()), has_color_(has_color) {
    if (!(field_of_view_ > 0)) throw std::runtime_error("the camera states no field of view");
  }

  void read_frame(openni::VideoStream& stream) {
    const int64_t arrival_time_us = read_monotonic_time_us();
    openni::VideoFrameRef frame;
    if (stream.readFrame(&frame) != openni::STATUS_OK) return;
    const std::scoped_lock lock(mutex_);
    if (frame.getSensorType() == openni::SENSOR_COLOR) {
      color_ = frame;
    } else if (!has_color_ || color_.isValid()) {
      submit_frame(frame, arrival_time_us);
    }
  }

 private:
  void submit_frame(const openni::VideoFrameRef& depth, int64_t arrival_time_us) {
    const double focal_length = depth.getWidth() / 2.0 / std::tan(field_of_view_ / 2);
    nlohmann::json header{{"arrival_time_us", arrival_time_us},
                          {"width", depth.getWidth()},
                          {"height", depth.getHeight()},
                          {"fx", focal_length},
                          {"fy", focal_length},
                          {"cx", (depth.getWidth() - 1) / 2.0},
                          {"cy", (depth.getHeight() - 1) / 2.0},
                          {"color_format", has_color_ ? "rgb" : "none"}};
    if (has_color_) header.update({{"color_width", color_.getWidth()}, {"color_height", color_.getHeight()}});
    output_.submit_frame(header, depth.getData(), depth.getDataSize(), has_color_ ? color_.getData() : nullptr,
                         has_color_ ? color_.getDataSize() : 0);
  }

  FrameOutput& output_;
  double field_of_view_;
  bool has_color_;
  std::mutex mutex_;
  openni::VideoFrameRef color_;
};

// OpenNI2 needs a listener of its own for each stream.
class StreamListener : public openni::VideoStream::NewFrameListener {
 public:
  explicit StreamListener(FramePairer& pairer) : pairer_(pairer) {}
  void onNewFrame(openni::VideoStream& stream) override { pairer_.read_frame(stream); }

 private:
  FramePairer& pairer_;
};

[[noreturn]] void run_driver(const std::string& uri) {
  FrameOutput output;
  check_status(openni::OpenNI::initialize(), "loading OpenNI2");
  openni::Device device;
  check_status(device.open(uri == "any" ? openni::ANY_DEVICE : uri.c_str()), "opening the device " + uri);
  const bool has_color = device.hasSensor(openni::SENSOR_COLOR) &&
                         device.isImageRegistrationModeSupported(openni::IMAGE_REGISTRATION_DEPTH_TO_COLOR);
  openni::VideoStream depth;
  openni::VideoStream color;
  start_stream(device, openni::SENSOR_DEPTH, openni::PIXEL_FORMAT_DEPTH_1_MM, depth);
  if (has_color) {
    start_stream(device, openni::SENSOR_COLOR, openni::PIXEL_FORMAT_RGB888, color);
    check_status(device.setImageRegistrationMode(openni::IMAGE_REGISTRATION_DEPTH_TO_COLOR), "registering the depths");
    if (!device.isFile()) check_status(device.setDepthColorSyncEnabled(true), "synchronizing the colours");
  } else {
    std::fprintf(stderr, "%s: the camera cannot register depths to colours, so the dancers are grey\n", kProgramName);
  }
  FramePairer pairer(output, has_color ? color : depth, has_color);
  StreamListener color_listener(pairer);
  StreamListener depth_listener(pairer);
  if (has_color) check_status(color.addNewFrameListener(&color_listener), "listening for colours");
  check_status(depth.addNewFrameListener(&depth_listener), "listening for depths");
  output.write_frames(kProgramName);
}

}  // namespace
}  // namespace viewcast::drivers

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("expected one argument: URI or any");
  viewcast::drivers::run_driver(arguments[1]);
} catch (const std::exception& error) {
  viewcast::drivers::FrameOutput::exit_driver(viewcast::drivers::kProgramName, error.what());
}
