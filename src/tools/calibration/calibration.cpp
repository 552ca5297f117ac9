// Places a rig: finds its up direction, unit and stage, applies the similarity transform into the shared space, and
// checks that the cameras then face the stage, which a wrong axis or unit does not survive.
#include "tools/calibration/calibration.h"

#include <fmt/format.h>

#include <Eigen/LU>
#include <numbers>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "tools/calibration/rig_formats.h"

namespace viewcast::calibration {
namespace {

using Eigen::Matrix3d;
using Eigen::Vector3d;

constexpr double kRadiansPerDegree = std::numbers::pi / 180;
constexpr double kMaxAimErrorDegrees = 45;
constexpr double kMaxTiltSine = 0.1;
constexpr double kMinDistanceMeters = 0.2;
constexpr double kMaxDistanceMeters = 100;
constexpr double kMaxCoordinateMeters = 100'000;

void check_option(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return;
  throw InputError(fmt::format("{} is {}, expected a number from {} to {}", name, value, minimum, maximum));
}

void check_options(const ImportOptions& options) {
  for (const float value : options.stage) check_option("--stage", value, -kMaxCoordinateMeters, kMaxCoordinateMeters);
  check_option("--yaw-deg", options.yaw_degrees, -360, 360);
  for (const double value : options.fov_degrees.value_or(std::array{1.0, 1.0}))
    check_option("--fov-deg", value, 1, 179);
  check_option("--meters-per-unit", options.meters_per_unit.value_or(1), 1e-6, 1e6);
  check_option("--radius-m", options.radius_meters.value_or(1), kMinDistanceMeters, kMaxDistanceMeters);
  check_option("--focus-height-m", options.focus_height_meters, 0, 10);
  if (options.up) check_option("the length of --up", Vector3d(options.up->data()).norm(), 1e-6, 1e6);
}

class RigPlacer {
 public:
  RigPlacer(Rig rig, std::string file_name, ImportOptions options)
      : rig_(std::move(rig)), file_name_(std::move(file_name)), options_(std::move(options)) {}

  ImportedRig place_rig() {
    if (rig_.cameras.empty() || rig_.cameras.size() > kMaxCameraCount) {
      reject_file(fmt::format("has {} cameras, expected 1 to {}", rig_.cameras.size(), kMaxCameraCount));
    }
    const double meters_per_unit = find_meters_per_unit();
    const Vector3d up = find_up_direction();
    Vector3d floor_center = Vector3d::Zero();
    if (!rig_.is_registered_to_floor) {
      floor_center = find_focus() - up * (options_.focus_height_meters / meters_per_unit);
    }
    const Matrix3d rotation =
        Eigen::AngleAxisd(options_.yaw_degrees * kRadiansPerDegree, Vector3d::UnitY()) * compute_leveling_rotation(up);
    for (RigCamera& camera : rig_.cameras) {
      camera.position = rotation * (camera.position - floor_center) * meters_per_unit;
      camera.rotation = rotation * camera.rotation;
    }
    check_aim();
    if (!options_.up && up != rig_.up) check_heights();
    ImportedRig result{.format_name = rig_.format_name, .warnings = warnings_};
    for (uint16_t index = 0; const RigCamera& camera : rig_.cameras) {
      result.cameras.push_back(make_layout(camera, index++));
      result.camera_names.push_back(camera.name);
    }
    return result;
  }

 private:
  [[noreturn]] void reject_file(std::string_view cause) const {
    throw InputError(fmt::format("{}: this {} file {}", file_name_, rig_.format_name, cause));
  }

  // The shortest rotation from `up` to +Y. For -Y, where there are many, the half turn about X.
  static Matrix3d compute_leveling_rotation(const Vector3d& up) {
    const Vector3d axis = up.cross(Vector3d::UnitY());
    return Eigen::AngleAxisd(std::atan2(axis.norm(), up.y()), axis.isZero() ? Vector3d::UnitX() : axis.normalized())
        .toRotationMatrix();
  }

  // The point with the least squared distance from the optical axes.
  [[nodiscard]] Vector3d find_focus() const {
    constexpr double kMinDeterminant = 0.005;  // Two axes 8 degrees apart.
    Matrix3d projection_sum = Matrix3d::Zero();
    Vector3d position_sum = Vector3d::Zero();
    for (const RigCamera& camera : rig_.cameras) {
      const Vector3d axis = camera.rotation.col(2).normalized();
      const Matrix3d projection = Matrix3d::Identity() - axis * axis.transpose();
      projection_sum += projection;
      position_sum += projection * camera.position;
    }
    if ((projection_sum / static_cast<double>(rig_.cameras.size())).determinant() < kMinDeterminant) {
      reject_file("has parallel optical axes, so they locate no stage; expected cameras that converge on it");
    }
    return projection_sum.inverse() * position_sum;
  }

  [[nodiscard]] double find_meters_per_unit() const {
    if (options_.meters_per_unit) return *options_.meters_per_unit;
    if (rig_.meters_per_unit && !options_.radius_meters) return *rig_.meters_per_unit;
    const Vector3d focus = find_focus();
    double radius = 0;
    for (const RigCamera& camera : rig_.cameras) radius += (camera.position - focus).norm();
    radius /= static_cast<double>(rig_.cameras.size());
    if (radius < 1e-6) reject_file("has all cameras at one position");
    if (options_.radius_meters) return *options_.radius_meters / radius;
    reject_file(
        fmt::format("states no scale; pass --meters-per-unit, or --radius-m with the cameras' mean distance from the "
                    "performer, which is {:.3g} units in the file",
                    radius));
  }

  // The variance of the optical axes' components along `direction`.
  [[nodiscard]] double compute_axis_variance(const Vector3d& direction) const {
    Eigen::ArrayXd components(rig_.cameras.size());
    for (Eigen::Index index = 0; const RigCamera& camera : rig_.cameras)
      components[index++] = camera.rotation.col(2).dot(direction);
    return (components - components.mean()).square().mean();
  }

  // Whether the cameras are mounted in portrait or landscape in the format's axes. An arc of portrait cameras is also a
  // column of upright ones around `mean_up`, so this assumes that a rig is wider than it is high.
  [[nodiscard]] bool is_portrait_rig(const Vector3d& mean_up) const {
    constexpr double kMinPitchCosine = 0.7;
    const auto camera_count = static_cast<double>(rig_.cameras.size());
    double mean_roll_sine = 0;
    double mean_pitch_cosine = 0;
    for (const RigCamera& camera : rig_.cameras) {
      const Eigen::Vector2d image_up = camera.rotation.leftCols<2>().transpose() * rig_.up;
      mean_roll_sine += image_up.cwiseAbs().minCoeff() / camera_count;
      mean_pitch_cosine += image_up.norm() / camera_count;
    }
    return mean_roll_sine < kMaxTiltSine && mean_pitch_cosine > kMinPitchCosine &&
           mean_up.dot(rig_.up) > -2 * kMaxTiltSine && compute_axis_variance(rig_.up) < compute_axis_variance(mean_up);
  }

  // Structure from motion leaves the world's axes arbitrary. Upright cameras have their X axes level, and the rolls
  // of hand-held ones cancel.
  Vector3d find_up_direction() {
    if (options_.up) return Vector3d(options_.up->data()).normalized();
    if (rig_.is_registered_to_floor) return rig_.up;
    const auto camera_count = static_cast<double>(rig_.cameras.size());
    Vector3d mean_up = Vector3d::Zero();
    double mean_roll_sine = 0;
    for (const RigCamera& camera : rig_.cameras) {
      mean_up += camera.rotation.col(1) / camera_count;
      mean_roll_sine += std::abs(camera.rotation.col(0).dot(rig_.up)) / camera_count;
    }
    const double tilt_sine = std::min(mean_roll_sine, mean_up.normalized().cross(rig_.up).norm());
    if (tilt_sine < kMaxTiltSine && mean_up.dot(rig_.up) > 0) return rig_.up;
    if (mean_up.norm() < 0.5) reject_file("has cameras that agree on no up direction; pass --up X Y Z");
    mean_up.normalize();
    if (is_portrait_rig(mean_up)) return rig_.up;
    warnings_.push_back(
        fmt::format("{}: the cameras are not upright in the format's axes; using their mean up direction, --up {:.3f} "
                    "{:.3f} {:.3f}",
                    file_name_, mean_up.x(), mean_up.y(), mean_up.z()));
    return mean_up;
  }

  // An estimated up direction that puts a camera below the floor is wrong.
  void check_heights() const {
    constexpr double kMinHeightMeters = -0.2;
    for (size_t index = 0; index < rig_.cameras.size(); ++index) {
      const double height = rig_.cameras[index].position.y();
      if (height >= kMinHeightMeters) continue;
      reject_file(fmt::format("puts camera {} at {:.3g} m below the floor if the cameras are upright; pass --up X Y Z",
                              index, -height));
    }
  }

  // Requires positions in metres from the centre of the stage floor.
  void check_aim() {
    const Vector3d subject(0, options_.focus_height_meters, 0);
    std::vector<size_t> averted_indices;
    for (size_t index = 0; index < rig_.cameras.size(); ++index) {
      const RigCamera& camera = rig_.cameras[index];
      const Vector3d offset = camera.position - subject;
      if (offset.norm() < kMinDistanceMeters || offset.norm() > kMaxDistanceMeters) {
        reject_file(fmt::format("puts camera {} at {:.3g} m from the performer, expected {} to {}; check the unit",
                                index, offset.norm(), kMinDistanceMeters, kMaxDistanceMeters));
      }
      if (camera.rotation.col(2).dot(offset.normalized()) < std::cos(kMaxAimErrorDegrees * kRadiansPerDegree)) {
        averted_indices.push_back(index);
      }
    }
    if (averted_indices.empty()) return;
    const std::string cause = fmt::format("cameras [{}] aimed more than {} degrees away from the performer",
                                          fmt::join(averted_indices, ", "), kMaxAimErrorDegrees);
    if (2 * averted_indices.size() > rig_.cameras.size()) {
      reject_file(fmt::format("has {}; check that the rig is registered and uses the format's axes", cause));
    }
    warnings_.push_back(fmt::format("{}: has {}", file_name_, cause));
  }

  [[nodiscard]] Eigen::Vector2d get_fov_radians(const RigCamera& camera, uint16_t index) const {
    if (options_.fov_degrees) return Eigen::Vector2d(options_.fov_degrees->data()) * kRadiansPerDegree;
    if (camera.fov_radians && camera.fov_radians->minCoeff() > kRadiansPerDegree &&
        camera.fov_radians->maxCoeff() < 179 * kRadiansPerDegree) {
      return *camera.fov_radians;
    }
    reject_file(fmt::format(
        "has no pinhole field of view of 1 to 179 degrees for camera {}; pass --fov-deg HORIZONTAL VERTICAL "
        "from the sensor's data sheet",
        index));
  }

  [[nodiscard]] CameraLayout make_layout(const RigCamera& camera, uint16_t index) const {
    const Eigen::Vector2f fov_radians = get_fov_radians(camera, index).cast<float>();
    CameraLayout layout{
        .camera_index = index, .horizontal_fov_radians = fov_radians.x(), .vertical_fov_radians = fov_radians.y()};
    Eigen::Vector3f::Map(layout.position.data()) =
        camera.position.cast<float>() + Eigen::Vector3f(options_.stage.data());
    Eigen::Vector4f::Map(layout.orientation.data()) =
        Eigen::Quaterniond(camera.rotation).normalized().coeffs().cast<float>();
    return layout;
  }

  Rig rig_;
  std::string file_name_;
  ImportOptions options_;
  std::vector<std::string> warnings_;
};

}  // namespace

ImportedRig import_rig(std::string_view text, const std::string& file_name, const ImportOptions& options) {
  check_options(options);
  if (const size_t start = text.find_first_not_of("\xEF\xBB\xBF \t\r\n"); start < text.size() && text[start] == '<') {
    throw InputError(fmt::format(
        "{}: the file is XML, as cwipc's former cameraconfig.xml; expected JSON, such as its cameraconfig.json",
        file_name));
  }
  const nlohmann::json value = parse_json(text, file_name);
  JsonField::Document document{.file_name = file_name};
  return RigPlacer(read_rig({value, "", document}, file_name, options.camera_type), file_name, options).place_rig();
}

ImportedRig import_rig_file(const std::filesystem::path& path, const ImportOptions& options) {
  return import_rig(read_file(path, kMaxFileSize), path.string(), options);
}

}  // namespace viewcast::calibration
