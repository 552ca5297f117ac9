#include "tools/capture/rig_file.h"

#include <fmt/format.h>

#include <sstream>

#include "core/base/error.h"
#include "daemon/config/config_tables.h"
#include "platform/files/read_file.h"
#include "platform/security/credential.h"

namespace viewcast::capture {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileSize = size_t{4} << 20;
constexpr size_t kMaxArgumentCount = 256;
constexpr double kMaxCaptureDelayMs = 5000;

struct Bundle {
  ConnectionOptions connection;
  Identity identity;
};

fs::path read_path(const TomlField& field, const fs::path& directory) {
  return FileContext{.directory = directory}.read_path(field);
}

Bundle load_bundle(const TomlField& field, const fs::path& directory) try {
  const fs::path bundle = directory / field.read_string();
  std::istringstream words(read_file(bundle / "options", kMaxFileSize));
  ConnectionOptions connection;
  for (std::string option, value; words >> option >> value;) {
    if (option == "--gateway") connection.gateway_addresses.push_back(value);
    if (option == "--credential") connection.credential_path = bundle / value;
  }
  if (connection.gateway_addresses.empty() || connection.credential_path.empty())
    throw InputError(fmt::format("{}: expected --gateway and --credential", (bundle / "options").string()));
  return {connection, Credential::load_file(connection.credential_path).get_identity()};
} catch (const InputError& error) {
  field.reject_value(fmt::format("expected a client's directory from `viewcast bundle`: {}", error.what()));
}

DirectorySource read_directory_source(const TomlField& table, const fs::path& directory) {
  DirectorySource source{.options = {.path = read_path(table.get_field("directory"), directory)}};
  if (const auto field = table.find_field("intrinsics_file"))
    source.options.intrinsics_file = read_path(*field, directory);
  if (const auto field = table.find_field("depth_unit_meters"))
    source.options.depth_unit_meters = static_cast<float>(field->read_number(1e-6, 0.065));
  if (const auto field = table.find_field("frames_per_second"))
    source.frames_per_second = field->read_number(0.1, 1000);
  if (const auto field = table.find_field("loop")) source.is_looped = field->read_boolean();
  return source;
}

// Each driver is a program beside this one, so that its SDK is no dependency of ours and cannot crash other cameras.
CommandSource read_sensor_source(const TomlField& table, const fs::path& directory) {
  const TomlField field = table.get_field("sensor");
  const std::string sensor = field.read_string();
  if (sensor != "realsense" && sensor != "openni2" && sensor != "freenect")
    field.reject_value("expected realsense, openni2 or freenect; for another sensor, set command or pipe");
  const fs::path driver = fs::read_symlink("/proc/self/exe").replace_filename("viewcast-" + sensor);
  if (!fs::exists(driver))
    field.reject_value(fmt::format("its driver {} is missing; `./run realsense` builds its package", driver.string()));
  const std::optional<TomlField> device = table.find_field("device");
  CommandSource source{{driver, device ? device->read_string() : "any"}, directory};
  if (const auto sync = table.find_field("sync")) {
    source.arguments.push_back(sync->read_string());
    if (sensor != "realsense") sync->reject_value("only realsense has a sync cable");
    if (source.arguments.back() != "master" && source.arguments.back() != "slave")
      sync->reject_value("expected master or slave");
  }
  if (sensor != "realsense" && !table.find_field("max_capture_delay_ms"))
    field.reject_value("its SDK does not tell when a frame was exposed, so the camera needs max_capture_delay_ms");
  return source;
}

void read_source(const TomlField& table, const fs::path& directory, RigCamera& camera) {
  const auto check_keys = [&](std::vector<std::string_view> keys) {
    keys.insert(keys.end(), {"bundle", "color_scale"});
    table.check_table(keys);
  };
  if (table.find_field("directory")) {
    check_keys({"directory", "intrinsics_file", "depth_unit_meters", "frames_per_second", "loop"});
    camera.source = read_directory_source(table, directory);
  } else if (table.find_field("sensor")) {
    check_keys({"sensor", "device", "sync", "capture_delay_ms", "max_capture_delay_ms"});
    camera.source = read_sensor_source(table, directory);
  } else if (const auto command = table.find_field("command")) {
    check_keys({"command", "capture_delay_ms", "max_capture_delay_ms"});
    CommandSource source{.working_directory = directory};
    for (const TomlField& argument : command->read_array(1, kMaxArgumentCount))
      source.arguments.push_back(argument.read_string());
    camera.source = source;
  } else if (const auto pipe = table.find_field("pipe")) {
    check_keys({"pipe", "capture_delay_ms", "max_capture_delay_ms"});
    const fs::path path = pipe->read_string() == "-" ? fs::path() : read_path(*pipe, directory);
    if (!path.empty() && !fs::is_fifo(path)) pipe->reject_value(R"(expected "-" or a FIFO, which mkfifo creates)");
    camera.source = PipeSource{path};
  } else {
    table.get_field("bundle").reject_value("the camera needs one of sensor, directory, command and pipe");
  }
}

RigCamera read_camera(const TomlField& table, const fs::path& directory) {
  table.check_table({"bundle", "color_scale", "directory", "intrinsics_file", "depth_unit_meters", "frames_per_second",
                     "loop", "sensor", "device", "sync", "command", "pipe", "capture_delay_ms",
                     "max_capture_delay_ms"});
  const auto [connection, identity] = load_bundle(table.get_field("bundle"), directory);
  if (identity.role != Role::kCamera)
    table.get_field("bundle").reject_value("expected the bundle of a camera, not of " + format_identity(identity));
  RigCamera camera{fmt::format("{}/{}", identity.site_name, identity.index), identity.index, connection};
  read_source(table, directory, camera);
  double min_delay_ms = 0;
  if (const auto field = table.find_field("capture_delay_ms")) min_delay_ms = field->read_number(0, kMaxCaptureDelayMs);
  camera.min_capture_delay = from_milliseconds(min_delay_ms);
  if (const auto field = table.find_field("max_capture_delay_ms"))
    camera.max_capture_delay = from_milliseconds(field->read_number(min_delay_ms, kMaxCaptureDelayMs));
  if (const auto field = table.find_field("color_scale")) {
    camera.color_scale = field->read_integer(1, 4);
    if (camera.color_scale == 3) field->reject_value("expected 1, 2 or 4");
  }
  return camera;
}

// Empty for a source that several cameras may share.
std::string identify_source(const RigCamera& camera) {
  if (const auto* pipe = std::get_if<PipeSource>(&camera.source)) return "pipe " + pipe->path.string();
  const auto* command = std::get_if<CommandSource>(&camera.source);
  if (command == nullptr || !fs::path(command->arguments[0]).filename().string().starts_with("viewcast-")) return "";
  return fmt::format(
      "{}", fmt::join(std::span(command->arguments).first(std::min<size_t>(command->arguments.size(), 2)), " "));
}

void check_against_earlier_cameras(const TomlField& table, const RigCamera& camera, const RigFile& rig) {
  const TomlField field = table.get_field("bundle");
  const auto get_site = [](const RigCamera& member) { return member.name.substr(0, member.name.find('/')); };
  for (const RigCamera& other : rig.cameras) {
    if (other.name == camera.name) field.reject_value("an earlier camera is also " + camera.name);
    if (get_site(other) != get_site(camera))
      field.reject_value(fmt::format("{} and {} are in different sites", camera.name, other.name));
    if (!identify_source(camera).empty() && identify_source(camera) == identify_source(other))
      field.reject_value(fmt::format("{} has the same source; give each camera its own device or pipe", other.name));
  }
}

std::optional<viewcast_rgbd_extractor_options> read_volume(const TomlField& document) {
  const std::optional<TomlField> minimum = document.find_field("volume_min_meters");
  const std::optional<TomlField> maximum = document.find_field("volume_max_meters");
  if (!minimum && !maximum) return std::nullopt;
  constexpr double kMaxCoordinate = 1000;
  viewcast_rgbd_extractor_options volume = kDefaultVolume;
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto read_coordinate = [&](const TomlField& corner) {
      return static_cast<float>(corner.read_array(3, 3)[axis].read_number(-kMaxCoordinate, kMaxCoordinate));
    };
    float& low = volume.volume_min_meters[axis];
    float& high = volume.volume_max_meters[axis];
    if (minimum) low = read_coordinate(*minimum);
    if (maximum) high = read_coordinate(*maximum);
    if (low < high) continue;
    if (maximum)
      maximum->read_array(3, 3)[axis].reject_value(
          fmt::format("expected more than {}, the value in volume_min_meters", low));
    minimum->read_array(3, 3)[axis].reject_value(
        fmt::format("expected less than {}, the value in volume_max_meters", high));
  }
  return volume;
}

}  // namespace

fs::path RigFile::get_snapshot_path(int camera_index) const {
  return get_snapshot_directory() / fmt::format("camera-{}.rgbd", camera_index);
}

fs::path RigFile::get_room_path(int camera_index) const {
  return path.parent_path() / fmt::format("rooms/camera-{}.rgbd", camera_index);
}

RigFile load_rig_file(const fs::path& path) {
  const toml::table root = parse_toml(read_file(path, kMaxFileSize), path.string());
  const TomlField document(root, "");
  document.check_table({"cameras", "cameras_file", "dancers_bundle", "volume_min_meters", "volume_max_meters"});
  const fs::path directory = path.parent_path();
  RigFile rig{.path = path, .volume = read_volume(document), .cameras_file = directory / "cameras.toml"};
  if (const auto field = document.find_field("cameras_file")) rig.cameras_file = read_path(*field, directory);
  if (rig.cameras_file.lexically_normal() == path.lexically_normal())
    throw InputError(fmt::format("{}: the calibration is stored under this name; rename the rig file", path.string()));
  for (const TomlField& table : document.get_field("cameras").read_array(1, kMaxCameraCount)) {
    RigCamera camera = read_camera(table, directory);
    check_against_earlier_cameras(table, camera, rig);
    rig.cameras.push_back(std::move(camera));
  }
  if (const auto field = document.find_field("dancers_bundle")) {
    const auto [connection, identity] = load_bundle(*field, directory);
    if (identity.role != Role::kTrack || identity.viewer_name != "dancers" ||
        !rig.cameras[0].name.starts_with(identity.site_name + "/"))
      field->reject_value("expected the bundle of the track dancers of the cameras' site, not of " +
                          format_identity(identity));
    rig.dancers_connection = connection;
  }
  return rig;
}

std::map<int, CameraCalibration> load_calibrations(const fs::path& path) {
  const toml::table root = parse_toml(read_file(path, kMaxFileSize), path.string());
  const TomlField document(root, "");
  document.check_table({"cameras"});
  GatewayFile file;
  read_cameras(document, file);
  if (!file.stage_relative_layout) {
    throw InputError(fmt::format(R"({}: expected [[cameras]] tables with relative_to = "stage", whose poses have the )"
                                 "centre of the stage floor as their origin",
                                 path.string()));
  }
  std::map<int, CameraCalibration> calibrations;
  const std::vector<TomlField> tables = document.get_field("cameras").read_array(0, SIZE_MAX);
  for (size_t index = 0; index < tables.size(); ++index) {
    const CameraLayout& camera = file.stage_relative_layout->cameras.at(index);
    CameraCalibration& calibration = calibrations[camera.camera_index];
    std::ranges::copy(camera.orientation, std::begin(calibration.pose.orientation));
    std::ranges::copy(camera.position, std::begin(calibration.pose.position));
    if (const auto field = tables[index].find_field("depth_correction"))
      calibration.depth_correction = static_cast<float>(field->read_number(0.5, 2));
  }
  return calibrations;
}

}  // namespace viewcast::capture
