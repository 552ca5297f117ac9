#include "tools/depth_frames/sensor_json.h"

#include <fmt/format.h>

#include <regex>

#include "sdk/rgbd/image_input.h"

namespace viewcast::capture {
namespace {

constexpr NumberRange kSideRange{1, kMaxImageSide};
constexpr NumberRange kFocalLengthRange{1, 100'000};
constexpr NumberRange kCoefficientRange{-100'000, 100'000};

// The member with the first of `keys` that `object` has.
std::optional<JsonField> find_first_member(const JsonField& object, std::initializer_list<const char*> keys) {
  for (const char* key : keys) {
    if (std::optional<JsonField> member = object.find_member(key)) return member;
  }
  return std::nullopt;
}

// Accepts a flat array or an array of rows, also as the member `data` of a matrix of OpenCV or ROS.
std::vector<float> read_numbers(const JsonField& field, size_t min_count, size_t max_count) {
  const bool is_object = field.get_value().is_object();
  if (is_object) {
    for (const char* key : {"type_id", "rows", "cols", "dt"}) static_cast<void>(field.find_member(key));
  }
  const JsonField array = is_object ? field.get_member("data") : field;
  std::vector<float> numbers;
  for (const JsonField& element : array.get_elements(0, max_count)) {
    for (const JsonField& number :
         element.get_value().is_array() ? element.get_elements(1, max_count) : std::vector{element})
      numbers.push_back(static_cast<float>(number.get_number(kCoefficientRange)));
  }
  if (numbers.size() < min_count || numbers.size() > max_count)
    array.reject_value(fmt::format("{} to {} numbers", min_count, max_count));
  return numbers;
}

// Open3D writes the matrix by columns, and most others by rows. Its zeros tell which.
void read_camera_matrix(const JsonField& field, Lens& lens) {
  Eigen::Matrix3f matrix(read_numbers(field, 9, 9).data());
  if (matrix(0, 2) == 0 && matrix(1, 2) == 0) matrix.transposeInPlace();
  lens.focal_length = matrix.diagonal().head<2>();
  lens.principal_point = matrix.col(2).head<2>();
  if (lens.focal_length.minCoeff() < 1 || matrix(2, 2) != 1)
    field.reject_value("[[fx, 0, cx], [0, fy, cy], [0, 0, 1]]");
}

void read_distortion(const std::optional<JsonField>& field, Lens& lens) {
  if (field) std::ranges::copy(read_numbers(*field, 0, lens.distortion.size()), lens.distortion.begin());
}

void read_depth_distortion(const JsonField& object, Lens& lens) {
  static const std::regex kFisheyeModel("fisheye|kannala|equidistant|theta|kb4", std::regex::icase);
  const std::optional<JsonField> field = find_first_member(
      object, {"distortion", "coeffs", "dist_coeffs", "distCoeffs", "distortion_coefficients", "D", "d"});
  read_distortion(field, lens);
  const std::array keys{"k1", "k2", "p1", "p2", "k3", "k4", "k5", "k6"};
  for (size_t index = 0; index < keys.size() && !field; ++index)
    lens.distortion[index] = static_cast<float>(object.find_number(keys[index], kCoefficientRange).value_or(0));
  for (const char* key : {"distortion_model", "model", "camera_model"}) {
    // Only a known name counts as read, so that any other value is reported as ignored.
    static const std::regex kPolynomialModel("brown|plumb_bob|rational|radtan|none|pinhole|opencv", std::regex::icase);
    const auto model = object.get_value().find(key);
    if (model == object.get_value().end() || !model->is_string()) continue;
    const std::string name = model->get<std::string>();
    if (std::regex_search(name, kFisheyeModel))
      object.get_member(key).reject_value("OpenCV's polynomial lens model; undistort a fisheye camera's images first");
    if (std::regex_search(name, kPolynomialModel)) static_cast<void>(object.get_member(key));
  }
}

float read_depth_unit(const JsonField& object) {
  const NumberRange unit_range{rgbd::kMinDepthUnitMeters, rgbd::kMaxDepthUnitMeters};
  std::optional<JsonField> field;
  // Each key overrides those before it.
  for (const char* key : {"depth_scale", "depth_units", "depth_unit_meters"}) {
    if (const std::optional<JsonField> member = object.find_member(key)) field = member;
  }
  if (!field) return 0.001F;
  if (find_first_member(object, {"depth_unit_meters", "depth_units"}))
    return static_cast<float>(field->get_number(unit_range));
  // Open3D's depth_scale is in units per metre, and librealsense's in metres per unit.
  const double scale = field->get_number({unit_range.minimum, 1 / unit_range.minimum});
  if (scale > unit_range.maximum && scale < 1 / unit_range.maximum)
    field->reject_value("units per metre, such as 1000, or metres per unit, such as 0.001, or else depth_unit_meters");
  return static_cast<float>(std::min(scale, 1 / scale));
}

Lens read_depth_lens(const JsonField& object) {
  Lens lens{.width = object.get_member("width").get_integer(kSideRange),
            .height = object.get_member("height").get_integer(kSideRange)};
  if (lens.get_pixel_count() > kMaxDepthPixelCount)
    object.get_member("height").reject_value(fmt::format("width * height of at most {}", kMaxDepthPixelCount));
  const std::optional<JsonField> matrix =
      object.get_value().contains("fx")
          ? object.find_member("intrinsic_matrix")
          : find_first_member(object, {"intrinsic_matrix", "camera_matrix", "cam_K", "K", "k"});
  if (matrix) {
    read_camera_matrix(*matrix, lens);
  } else {
    const auto read_pair = [&](const char* x_key, const char* y_key, NumberRange range) -> Eigen::Vector2f {
      const double x = object.get_member(x_key).get_number(range);
      return Eigen::Vector2d(x, object.get_member(y_key).get_number(range)).cast<float>();
    };
    lens.focal_length = read_pair("fx", "fy", kFocalLengthRange);
    lens.principal_point = object.find_member("ppx") ? read_pair("ppx", "ppy", kCoefficientRange)
                                                     : read_pair("cx", "cy", kCoefficientRange);
  }
  read_depth_distortion(object, lens);
  return lens;
}

// Without a color_matrix, the colour image is registered to the depth image, at any resolution.
Lens read_color_lens(const JsonField& object, const Lens& depth) {
  Lens lens{.width = object.find_integer("color_width", kSideRange).value_or(depth.width),
            .height = object.find_integer("color_height", kSideRange).value_or(depth.height)};
  if (const std::optional<JsonField> matrix = object.find_member("color_matrix")) {
    read_camera_matrix(*matrix, lens);
    read_distortion(object.find_member("color_distortion"), lens);
    return lens;
  }
  if (!depth.has_aspect_ratio(lens.width, lens.height)) {
    object.reject_value(
        fmt::format("a color_matrix, because colours of {} by {} pixels cannot be registered to depths "
                    "of {} by {}",
                    lens.width, lens.height, depth.width, depth.height));
  }
  return depth.resize_image(lens.width, lens.height);
}

nlohmann::json format_camera_matrix(const Lens& lens) {
  return {
      lens.focal_length.x(), 0, lens.principal_point.x(), 0, lens.focal_length.y(), lens.principal_point.y(), 0, 0, 1};
}

}  // namespace

SensorModel read_sensor_model(const JsonField& object) {
  SensorModel sensor{.depth = read_depth_lens(object)};
  sensor.color = read_color_lens(object, sensor.depth);
  sensor.depth_unit_meters = read_depth_unit(object);
  if (const std::optional<JsonField> field = object.find_member("depth_to_color_rotation")) {
    sensor.depth_to_color_rotation = Eigen::Matrix3f(read_numbers(*field, 9, 9).data()).transpose();
    if (!sensor.depth_to_color_rotation.isUnitary(0.01F)) field->reject_value("a rotation matrix");
  }
  if (const std::optional<JsonField> field = object.find_member("depth_to_color_translation_meters")) {
    sensor.depth_to_color_translation = Eigen::Vector3f(read_numbers(*field, 3, 3).data());
    if (sensor.depth_to_color_translation.norm() > 1) field->reject_value("a distance of at most 1 m");
  }
  return sensor;
}

nlohmann::json format_sensor_model(const SensorModel& sensor) {
  const auto list_values = [](const auto& values) { return std::vector<float>(values.begin(), values.end()); };
  return {{"width", sensor.depth.width},
          {"height", sensor.depth.height},
          {"intrinsic_matrix", format_camera_matrix(sensor.depth)},
          {"distortion", sensor.depth.distortion},
          {"depth_unit_meters", sensor.depth_unit_meters},
          {"color_width", sensor.color.width},
          {"color_height", sensor.color.height},
          {"color_matrix", format_camera_matrix(sensor.color)},
          {"color_distortion", sensor.color.distortion},
          {"depth_to_color_rotation", list_values(sensor.depth_to_color_rotation.reshaped<Eigen::RowMajor>())},
          {"depth_to_color_translation_meters", list_values(sensor.depth_to_color_translation)}};
}

}  // namespace viewcast::capture
