// The rig file, which lists the cameras of one machine and their client bundles. docs/capture.md describes its keys.
#pragma once

#include <map>
#include <variant>

#include "core/base/units.h"
#include "tools/depth_frames/image_directory.h"
#include "viewcast/viewcast.hpp"

namespace viewcast::capture {

inline constexpr size_t kMaxCameraCount = 64;
inline constexpr viewcast_rgbd_extractor_options kDefaultVolume{{-3, 0, -3}, {3, 3.5F, 3}};
inline constexpr viewcast_pose kUncalibratedPose{.orientation = {0, 0, 0, 1}, .position = {0, 1, 2.5F}};

struct DirectorySource {
  DirectoryOptions options;
  std::optional<double> frames_per_second;  // Empty for one image on each tick.
  bool is_looped = false;
};

// A program that writes the raw pipe to its standard output. A sensor's driver is such a program.
struct CommandSource {
  std::vector<std::string> arguments;
  std::filesystem::path working_directory;
};

struct PipeSource {
  std::filesystem::path path;  // Of a FIFO. Empty for standard input.
};

struct RigCamera {
  std::string name;  // Of its stream, as SITE/INDEX.
  int index = 0;
  ConnectionOptions connection;
  std::variant<DirectorySource, CommandSource, PipeSource> source;
  // The range of the delay from an exposure to its stated arrival.
  Duration min_capture_delay{};
  std::optional<Duration> max_capture_delay;
  std::optional<int> color_scale;
};

struct RigFile {
  std::filesystem::path path;
  std::vector<RigCamera> cameras;
  std::optional<ConnectionOptions> dancers_connection;
  std::optional<viewcast_rgbd_extractor_options> volume;
  std::filesystem::path cameras_file;

  [[nodiscard]] std::filesystem::path get_snapshot_directory() const { return path.parent_path() / "snapshots"; }
  [[nodiscard]] std::filesystem::path get_snapshot_path(int camera_index) const;
  [[nodiscard]] std::filesystem::path get_room_path(int camera_index) const;
};

struct CameraCalibration {
  viewcast_pose pose{};  // Relative to the stage.
  float depth_correction = 1;
};

// Both throw InputError.
RigFile load_rig_file(const std::filesystem::path& path);
// Reads a file of [[cameras]] tables. The result is by camera index.
std::map<int, CameraCalibration> load_calibrations(const std::filesystem::path& path);

}  // namespace viewcast::capture
