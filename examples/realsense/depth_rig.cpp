#include "depth_rig.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <iostream>
#include <map>
#include <optional>
#include <sstream>
#include <viewcast/rgbd.hpp>

namespace {

constexpr int kWidth = 640;
constexpr int kHeight = 480;
constexpr int kSensorFramesPerSecond = 30;
constexpr float kMaxDepthMeters = 4;  // Farther pixels are the studio's walls.
constexpr std::array kLayerUtilities{0.25, 0.5, 1.0};
constexpr double kMaxFrameAgeMs = 1000;

viewcast_pose parse_pose(std::string text) {
  std::replace(text.begin(), text.end(), ',', ' ');
  std::istringstream input(text);
  viewcast_pose pose{};
  for (float& value : pose.position) input >> value;
  for (float& value : pose.orientation) input >> value;
  if (!input || !input.eof()) throw std::invalid_argument("the pose is not of the form X,Y,Z,QX,QY,QZ,QW");
  return pose;
}

viewcast_rgbd_camera describe_camera(const viewcast_pose& pose, const rs2_intrinsics& intrinsics) {
  viewcast_rgbd_camera camera{pose, {intrinsics.fx, intrinsics.fy}, {intrinsics.ppx, intrinsics.ppy}, {}};
  for (size_t index = 0; index < std::size(intrinsics.coeffs); ++index) {
    camera.distortion[index] = intrinsics.coeffs[index];
    if (intrinsics.coeffs[index] != 0 && intrinsics.model != RS2_DISTORTION_BROWN_CONRADY) {
      throw std::runtime_error(std::string("unsupported depth distortion: ") +
                               rs2_distortion_to_string(intrinsics.model));
    }
  }
  return camera;
}

// Gives each depth pixel the colour at its projection into the colour image. The colour camera's field of view is the
// narrower one, and a pixel outside it becomes background, where rs2::align would make it a black point.
class ColorRegistration {
 public:
  // The image is valid until the next call.
  viewcast_rgbd_image register_frames(const rs2::depth_frame& depth, const rs2::video_frame& color) {
    projector_.map_to(color);
    const rs2::points points = projector_.calculate(depth);
    const rs2::texture_coordinate* coordinates = points.get_texture_coordinates();
    const auto* depths = static_cast<const uint16_t*>(depth.get_data());
    const auto* colors = static_cast<const uint8_t*>(color.get_data());
    for (size_t index = 0; index < depths_.size(); ++index) {
      const float x = (coordinates[index].u * kWidth) + 0.5F;
      const float y = (coordinates[index].v * kHeight) + 0.5F;
      const bool has_color = x >= 0 && x < kWidth && y >= 0 && y < kHeight;
      depths_[index] = has_color ? depths[index] : 0;
      if (!has_color) continue;
      std::copy_n(&colors[3 * ((static_cast<size_t>(y) * kWidth) + static_cast<size_t>(x))], 3, &colors_[3 * index]);
    }
    return {kWidth, kHeight, depths_.data(), colors_.data(), VIEWCAST_RGBD_COLOR_RGB, depth.get_units(), 0, 0};
  }

 private:
  rs2::pointcloud projector_;
  std::vector<uint16_t> depths_ = std::vector<uint16_t>(size_t{kWidth} * kHeight);
  std::vector<uint8_t> colors_ = std::vector<uint8_t>(3 * depths_.size());
};

// The middle of the exposure, on the library's clock. In its global time domain, librealsense states the start of the
// readout on the wall clock. There is none before it has related the camera's clock to that one, or just after the wall
// clock has stepped.
std::optional<int64_t> get_exposure_time_us(const rs2::frame& frame, viewcast::Publisher& publisher) {
  if (frame.get_frame_timestamp_domain() == RS2_TIMESTAMP_DOMAIN_SYSTEM_TIME) {
    throw std::runtime_error("the camera's timestamps are arrival times; install librealsense with frame metadata");
  }
  if (frame.get_frame_timestamp_domain() != RS2_TIMESTAMP_DOMAIN_GLOBAL_TIME) return std::nullopt;
  const int64_t now_us = publisher.get_time_us();
  const std::chrono::duration<double, std::milli> wall_time = std::chrono::system_clock::now().time_since_epoch();
  const double age_ms = wall_time.count() - frame.get_timestamp();
  if (age_ms < 0 || age_ms > kMaxFrameAgeMs) return std::nullopt;
  int32_t readout_delay_us = 0;  // The camera's counters wrap at 32 bits.
  if (frame.supports_frame_metadata(RS2_FRAME_METADATA_SENSOR_TIMESTAMP)) {
    readout_delay_us = static_cast<int32_t>(frame.get_frame_metadata(RS2_FRAME_METADATA_FRAME_TIMESTAMP) -
                                            frame.get_frame_metadata(RS2_FRAME_METADATA_SENSOR_TIMESTAMP));
  }
  return now_us - static_cast<int64_t>(age_ms * 1000) - std::max(readout_delay_us, 0);
}

rs2::device find_device(const std::vector<rs2::device>& devices, const std::string& serial) {
  for (const rs2::device& device : devices) {
    if (!device.supports(RS2_CAMERA_INFO_SERIAL_NUMBER)) continue;
    if (serial == "any" || serial == device.get_info(RS2_CAMERA_INFO_SERIAL_NUMBER)) return device;
  }
  throw std::runtime_error("no RealSense camera is connected with SERIAL = " + serial);
}

// Removes a leading sync flag, and returns its value of RS2_OPTION_INTER_CAM_SYNC_MODE.
std::optional<float> take_sync_mode(std::vector<std::string>& arguments) {
  const std::map<std::string, float> modes{{"--sync-master", 1}, {"--sync-slave", 2}};
  const auto entry = arguments.empty() ? modes.end() : modes.find(arguments.front());
  if (entry == modes.end()) return std::nullopt;
  arguments.erase(arguments.begin());
  return entry->second;
}

// Returns whether any sensor has the option.
bool set_sensor_option(const std::vector<rs2::sensor>& sensors, rs2_option option, float value) {
  bool is_supported = false;
  for (const rs2::sensor& sensor : sensors) {
    if (!sensor.supports(option)) continue;
    sensor.set_option(option, value);
    is_supported = true;
  }
  return is_supported;
}

// Starts depth and colour, which may be on one sensor or two, and returns the intrinsics of depth.
rs2_intrinsics start_streams(const std::vector<rs2::sensor>& sensors, const rs2::syncer& syncer) {
  std::map<rs2_stream, rs2_format> missing{{RS2_STREAM_DEPTH, RS2_FORMAT_Z16}, {RS2_STREAM_COLOR, RS2_FORMAT_RGB8}};
  rs2_intrinsics intrinsics{};
  for (const rs2::sensor& sensor : sensors) {
    std::vector<rs2::stream_profile> profiles;
    for (const rs2::stream_profile& profile : sensor.get_stream_profiles()) {
      const auto video = profile.as<rs2::video_stream_profile>();
      const auto entry = missing.find(profile.stream_type());
      if (!video || entry == missing.end() || video.format() != entry->second) continue;
      if (video.width() != kWidth || video.height() != kHeight || video.fps() != kSensorFramesPerSecond) continue;
      if (entry->first == RS2_STREAM_DEPTH) intrinsics = video.get_intrinsics();
      profiles.push_back(profile);
      missing.erase(entry);
    }
    if (profiles.empty()) continue;
    sensor.open(profiles);
    sensor.start(syncer);
  }
  if (!missing.empty()) throw std::runtime_error("the camera has no depth and RGB streams of 640 x 480 at 30 fps");
  return intrinsics;
}

[[noreturn]] void publish_frames(const rs2::syncer& syncer, const viewcast_rgbd_camera& camera,
                                 viewcast::Publisher& publisher) {
  viewcast_rgbd_encoder_options options{};
  options.layer_count = kLayerUtilities.size();
  options.max_depth_meters = kMaxDepthMeters;
  viewcast::rgbd::Encoder encoder(options);
  ColorRegistration registration;
  for (int64_t previous_time_us = 0;;) {
    const rs2::frameset frames = syncer.wait_for_frames();
    if (!frames.get_depth_frame() || !frames.get_color_frame()) continue;
    const std::optional<int64_t> time_us = get_exposure_time_us(frames.get_depth_frame(), publisher);
    if (!time_us) std::cerr << "skipping a frame whose timestamp is not a global time within the last second\n";
    if (!time_us || *time_us <= previous_time_us) continue;
    previous_time_us = *time_us;
    if (!publisher.select_exposure(*time_us)) continue;
    const viewcast_rgbd_image image = registration.register_frames(frames.get_depth_frame(), frames.get_color_frame());
    encoder.follow_advice(publisher);
    viewcast::rgbd::publish_layers(publisher, encoder.encode_image(camera, image), *time_us);
  }
}

}  // namespace

int run_depth_rig(const std::vector<rs2::device>& devices, std::vector<std::string> arguments) try {
  const std::optional<float> sync_mode = take_sync_mode(arguments);
  if (arguments.size() < 4) {
    throw std::invalid_argument(
        "usage: realsense_rig [--sync-master|--sync-slave] CREDENTIAL SERIAL|any X,Y,Z,QX,QY,QZ,QW GATEWAY...");
  }
  const viewcast_pose pose = parse_pose(arguments[2]);
  const std::vector<rs2::sensor> sensors = find_device(devices, arguments[1]).query_sensors();
  set_sensor_option(sensors, RS2_OPTION_GLOBAL_TIME_ENABLED, 1);
  // With this option on, the colour sensor lowers its frame rate in dim light.
  set_sensor_option(sensors, RS2_OPTION_AUTO_EXPOSURE_PRIORITY, 0);
  if (sync_mode && !set_sensor_option(sensors, RS2_OPTION_INTER_CAM_SYNC_MODE, *sync_mode)) {
    throw std::runtime_error("the camera has no sync connector");
  }
  if (!sync_mode && devices.size() > 1)
    std::cerr << "without --sync-master or --sync-slave, each camera exposes at its own phase\n";
  const rs2::syncer syncer;

  viewcast_publisher_options options{};
  options.sensor_frames_per_second = kSensorFramesPerSecond;
  options.layer_utilities = kLayerUtilities.data();
  options.layer_count = kLayerUtilities.size();
  viewcast::Publisher publisher({{arguments.begin() + 3, arguments.end()}, arguments[0]}, options);
  publish_frames(syncer, describe_camera(pose, start_streams(sensors, syncer)), publisher);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
