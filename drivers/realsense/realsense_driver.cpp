#include "realsense_driver.h"

#include <algorithm>
#include <iostream>
#include <map>
#include <optional>
#include <random>
#include <thread>

#include "frame_output.h"

namespace viewcast::drivers {
namespace {

constexpr const char* kProgramName = "viewcast-realsense";
constexpr int kSensorFramesPerSecond = 30;
constexpr double kMaxFrameAgeMs = 1000;

struct StreamChoice {
  rs2_stream type;
  rs2_format format;
  std::vector<std::pair<int, int>> sizes;  // The best first. A camera on USB 2 has only the last.
};

nlohmann::json format_camera_matrix(const rs2_intrinsics& lens) {
  return {lens.fx, 0, lens.ppx, 0, lens.fy, lens.ppy, 0, 0, 1};
}

// librealsense projects with the Brown-Conrady polynomial under each of its three names.
nlohmann::json format_distortion(const rs2_intrinsics& lens) {
  if (lens.model == RS2_DISTORTION_NONE) return nlohmann::json::array();
  if (lens.model == RS2_DISTORTION_BROWN_CONRADY || lens.model == RS2_DISTORTION_MODIFIED_BROWN_CONRADY ||
      lens.model == RS2_DISTORTION_INVERSE_BROWN_CONRADY)
    return lens.coeffs;
  throw std::runtime_error(std::string("unsupported lens distortion: ") + rs2_distortion_to_string(lens.model));
}

nlohmann::json describe_sensor(const rs2::depth_frame& depth, const rs2::video_frame& color) {
  const rs2_intrinsics depth_lens = depth.get_profile().as<rs2::video_stream_profile>().get_intrinsics();
  const rs2_intrinsics color_lens = color.get_profile().as<rs2::video_stream_profile>().get_intrinsics();
  const rs2_extrinsics offset = depth.get_profile().get_extrinsics_to(color.get_profile());
  nlohmann::json rows;  // librealsense stores the rotation by columns.
  for (int row = 0; row < 3; ++row)
    rows.push_back({offset.rotation[row], offset.rotation[row + 3], offset.rotation[row + 6]});
  return {{"width", depth_lens.width},
          {"height", depth_lens.height},
          {"intrinsic_matrix", format_camera_matrix(depth_lens)},
          {"distortion", format_distortion(depth_lens)},
          {"depth_unit_meters", depth.get_units()},
          {"color_width", color_lens.width},
          {"color_height", color_lens.height},
          {"color_matrix", format_camera_matrix(color_lens)},
          {"color_distortion", format_distortion(color_lens)},
          {"depth_to_color_rotation", rows},
          {"depth_to_color_translation_meters", offset.translation}};
}

// The middle of the exposure, on CLOCK_MONOTONIC. In its global time domain, librealsense states the start of the
// readout on the wall clock. There is none before it has related the camera's clock to that one, or just after the wall
// clock has stepped.
std::optional<int64_t> get_exposure_time_us(const rs2::frame& frame) {
  if (frame.get_frame_timestamp_domain() == RS2_TIMESTAMP_DOMAIN_SYSTEM_TIME) {
    throw std::runtime_error("the camera's timestamps are arrival times, because the kernel passes no frame metadata");
  }
  if (frame.get_frame_timestamp_domain() != RS2_TIMESTAMP_DOMAIN_GLOBAL_TIME) return std::nullopt;
  const int64_t now_us = read_monotonic_time_us();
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

// `any` is refused among several cameras, because their order may change, and each has its own pose.
//
// Only an open camera tells its serial number. So another driver that is searching may hold this one's camera for a
// moment, and the search is repeated after a random delay, which keeps the two from colliding again.
rs2::device find_device(const DeviceList& devices, const std::string& serial) {
  constexpr int kMaxAttemptCount = 3;
  constexpr unsigned kMaxRetryDelayMs = 500;
  for (int attempt = 1;; ++attempt) {
    std::string serials;
    std::string open_errors;
    for (uint32_t index = 0; index < devices.device_count; ++index) {
      try {
        rs2::device device = devices.open_device(index);
        if (!device.supports(RS2_CAMERA_INFO_SERIAL_NUMBER)) continue;
        const std::string own_serial = device.get_info(RS2_CAMERA_INFO_SERIAL_NUMBER);
        if (serial == own_serial || (serial == "any" && devices.device_count == 1)) return device;
        serials += (serials.empty() ? "" : ", ") + own_serial;
      } catch (const std::runtime_error& error) {
        open_errors += std::string("; another camera is in use or cannot be opened: ") + error.what();
      }
    }
    if (open_errors.empty() || attempt == kMaxAttemptCount) {
      throw std::runtime_error("device = " + serial + ", but the available cameras have the serial numbers [" +
                               serials + "]" + open_errors);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % kMaxRetryDelayMs));
  }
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

std::optional<rs2::stream_profile> find_profile(const rs2::sensor& sensor, const StreamChoice& choice) {
  for (const auto& [width, height] : choice.sizes) {
    for (const rs2::stream_profile& profile : sensor.get_stream_profiles()) {
      const auto video = profile.as<rs2::video_stream_profile>();
      if (video && video.stream_type() == choice.type && video.format() == choice.format && video.width() == width &&
          video.height() == height && video.fps() == kSensorFramesPerSecond)
        return profile;
    }
  }
  return std::nullopt;
}

// Depth and colour may be on one sensor or two.
void start_streams(const std::vector<rs2::sensor>& sensors, const rs2::syncer& syncer) {
  std::vector<StreamChoice> missing{{RS2_STREAM_DEPTH, RS2_FORMAT_Z16, {{848, 480}, {640, 480}}},
                                    {RS2_STREAM_COLOR, RS2_FORMAT_RGB8, {{1280, 720}, {640, 480}}}};
  for (const rs2::sensor& sensor : sensors) {
    std::vector<rs2::stream_profile> profiles;
    std::erase_if(missing, [&](const StreamChoice& choice) {
      const std::optional<rs2::stream_profile> profile = find_profile(sensor, choice);
      if (profile) profiles.push_back(*profile);
      return profile.has_value();
    });
    if (profiles.empty()) continue;
    sensor.open(profiles);
    sensor.start(syncer);
  }
  if (!missing.empty()) throw std::runtime_error("the camera has no depth and RGB streams of 640 by 480 at 30 fps");
}

void submit_frames(const rs2::syncer& syncer, FrameOutput& output) try {
  bool has_reported_skip = false;
  for (int64_t previous_time_us = 0;;) {
    const rs2::frameset frames = syncer.wait_for_frames(/*timeout_ms=*/60'000);
    const rs2::depth_frame depth = frames.get_depth_frame();
    const rs2::video_frame color = frames.get_color_frame();
    if (!depth || !color) continue;
    const std::optional<int64_t> time_us = get_exposure_time_us(depth);
    if (!std::exchange(has_reported_skip, !time_us) && !time_us)
      std::cerr << kProgramName << ": skipping frames whose timestamp is not a global time within the last second\n";
    if (!time_us || *time_us <= previous_time_us) continue;
    previous_time_us = *time_us;
    nlohmann::json header = describe_sensor(depth, color);
    header["capture_time_us"] = *time_us;
    output.submit_frame(header, depth.get_data(), size_t{2} * depth.get_width() * depth.get_height(), color.get_data(),
                        size_t{3} * color.get_width() * color.get_height());
  }
} catch (const std::exception& error) {
  output.report_error(error.what());
}

}  // namespace

void run_realsense_driver(const DeviceList& devices, const std::vector<std::string>& arguments) try {
  // The values of RS2_OPTION_INTER_CAM_SYNC_MODE.
  const std::map<std::string, float> sync_modes{{"master", 1}, {"slave", 2}};
  if (arguments.empty() || arguments.size() > 2 || (arguments.size() == 2 && !sync_modes.contains(arguments[1])))
    throw std::invalid_argument("expected the arguments SERIAL|any [master|slave]");
  FrameOutput output;
  const std::vector<rs2::sensor> sensors = find_device(devices, arguments[0]).query_sensors();
  set_sensor_option(sensors, RS2_OPTION_GLOBAL_TIME_ENABLED, 1);
  // With this option on, the colour sensor lowers its frame rate in dim light.
  set_sensor_option(sensors, RS2_OPTION_AUTO_EXPOSURE_PRIORITY, 0);
  const float sync_mode = arguments.size() == 2 ? sync_modes.at(arguments[1]) : 0;
  if (!set_sensor_option(sensors, RS2_OPTION_INTER_CAM_SYNC_MODE, sync_mode) && sync_mode != 0)
    throw std::runtime_error("the camera has no sync connector");
  if (sync_mode == 0 && devices.device_count > 1)
    std::cerr << kProgramName << ": without `sync` in the rig file, each camera exposes at its own phase\n";
  const rs2::syncer syncer;
  start_streams(sensors, syncer);
  const std::jthread frame_thread([&] { submit_frames(syncer, output); });
  output.write_frames(kProgramName);
} catch (const std::exception& error) {
  FrameOutput::exit_driver(kProgramName, error.what());
}

}  // namespace viewcast::drivers
