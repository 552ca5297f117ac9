// The RealSense driver on librealsense's software device. The left half of the image is 2 m away and the right half
// 6 m. The top half is red and the bottom half blue. Each exposure's middle is a multiple of kPeriod on
// CLOCK_MONOTONIC.
//
// The environment may set COLOR_FOCAL_LENGTH, TIMESTAMP_DOMAIN, and the SYNC_MODE without which there are no frames.
// BUSY_CAMERA_COUNT cameras that other processes hold precede this one.
#include <chrono>
#include <cstdlib>
#include <librealsense2/hpp/rs_internal.hpp>
#include <thread>

#include "realsense_driver.h"

namespace {

using std::chrono::microseconds;
using std::chrono::steady_clock;

constexpr int kWidth = 640;
constexpr int kHeight = 480;
constexpr float kDepthUnitMeters = 0.0005F;
constexpr microseconds kPeriod{33'333};
constexpr microseconds kReadoutDelay{8000};
constexpr microseconds kTransferDelay{12'000};
constexpr rs2_intrinsics kIntrinsics{kWidth, kHeight, 320, 240, 400, 400, RS2_DISTORTION_BROWN_CONRADY, {}};

int read_setting(const char* name, int default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoi(text) : default_value;
}

struct Stream {
  rs2::software_sensor sensor;
  rs2::stream_profile profile;
  void* pixels;
  int pixel_size;
};

Stream add_stream(rs2::software_device& device, rs2_stream type, rs2_format format, void* pixels, int pixel_size) {
  rs2::software_sensor sensor = device.add_sensor(rs2_stream_to_string(type));
  rs2_intrinsics intrinsics = kIntrinsics;
  if (type == RS2_STREAM_COLOR)
    intrinsics.fx = intrinsics.fy = static_cast<float>(read_setting("COLOR_FOCAL_LENGTH", 400));
  const auto profile =
      sensor.add_video_stream({type, 0, type, kWidth, kHeight, 30, pixel_size, format, intrinsics}, true);
  return {sensor, profile, pixels, pixel_size};
}

[[noreturn]] void produce_frames(std::vector<Stream> streams) {
  const auto domain =
      static_cast<rs2_timestamp_domain>(read_setting("TIMESTAMP_DOMAIN", RS2_TIMESTAMP_DOMAIN_GLOBAL_TIME));
  const auto sync_mode = static_cast<float>(read_setting("SYNC_MODE", 0));
  for (int64_t index = steady_clock::now().time_since_epoch() / kPeriod;; ++index) {
    const steady_clock::time_point readout_time((index * kPeriod) + kReadoutDelay);
    std::this_thread::sleep_until(readout_time + kTransferDelay);
    if (streams[0].sensor.get_option(RS2_OPTION_INTER_CAM_SYNC_MODE) != sync_mode) continue;
    if (streams[1].sensor.get_option(RS2_OPTION_AUTO_EXPOSURE_PRIORITY) != 0) continue;
    const std::chrono::duration<double, std::milli> timestamp =
        std::chrono::system_clock::now().time_since_epoch() - (steady_clock::now() - readout_time);
    for (Stream& stream : streams) {
      // The counter wraps between the exposure and the readout.
      stream.sensor.set_metadata(RS2_FRAME_METADATA_SENSOR_TIMESTAMP, (int64_t{1} << 32) - kReadoutDelay.count());
      stream.sensor.set_metadata(RS2_FRAME_METADATA_FRAME_TIMESTAMP, 0);
      stream.sensor.on_video_frame({stream.pixels, [](void*) {}, kWidth * stream.pixel_size, stream.pixel_size,
                                    timestamp.count(), domain, static_cast<int>(index), stream.profile,
                                    kDepthUnitMeters});
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  std::vector<uint16_t> depths(size_t{kWidth} * kHeight);
  std::vector<uint8_t> colors(depths.size() * 3);
  for (size_t index = 0; index < depths.size(); ++index) {
    depths[index] = index % kWidth < kWidth / 2 ? 4000 : 12'000;
    colors[(3 * index) + (index < depths.size() / 2 ? 0 : 2)] = 255;
  }
  rs2::software_device device;
  device.register_info(RS2_CAMERA_INFO_SERIAL_NUMBER, "1234");
  std::vector streams{add_stream(device, RS2_STREAM_DEPTH, RS2_FORMAT_Z16, depths.data(), 2),
                      add_stream(device, RS2_STREAM_COLOR, RS2_FORMAT_RGB8, colors.data(), 3)};
  streams[0].sensor.add_read_only_option(RS2_OPTION_DEPTH_UNITS, kDepthUnitMeters);
  streams[0].sensor.add_option(RS2_OPTION_INTER_CAM_SYNC_MODE, {0, 2, 0, 1});
  streams[1].sensor.add_option(RS2_OPTION_AUTO_EXPOSURE_PRIORITY, {.min = 0, .max = 1, .def = 1, .step = 1});
  streams[0].profile.register_extrinsics_to(streams[1].profile, {{1, 0, 0, 0, 1, 0, 0, 0, 1}, {0, 0, 0}});
  device.create_matcher(RS2_MATCHER_DEFAULT);
  std::thread(produce_frames, streams).detach();
  const auto busy_count = static_cast<uint32_t>(read_setting("BUSY_CAMERA_COUNT", 0));
  const auto open_device = [&](uint32_t index) -> rs2::device {
    if (index < busy_count) throw rs2::error("failed to set power state");
    return device;
  };
  viewcast::drivers::run_realsense_driver({busy_count + 1, open_device}, {argv + 1, argv + argc});
}
