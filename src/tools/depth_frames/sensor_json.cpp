#include "tools/depth_frames/sensor_json.h"

#include <fmt/format.h>

#include <functional>
#include <regex>

#include "sdk/rgbd/image_input.h"

namespace viewcast::capture {
namespace {

constexpr NumberRange kSideRange{1, kMaxImageSide};
constexpr NumberRange kFocalLengthRange{1, 100'000};
constexpr NumberRange kCoefficientRange{-100'000, 100'000};

// The first of `keys` whose value is_usable. Other tools give some of these keys other meanings, so such a value counts
// as unread, and is reported as ignored.
std::optional<JsonField> find_usable_member(const JsonField& object, std::initializer_list<const char*> keys,
                                            const auto& is_usable) {
  for (const char* key : keys) {
    const auto member = object.get_value().find(key);
    if (member != object.get_value().end() && is_usable(*member)) return object.get_member(key);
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

void read_separate_coefficients(const JsonField& object, Lens& lens) {
  const std::array keys{"k1", "k2", "p1", "p2", "k3", "k4", "k5", "k6"};
  for (size_t index = 0; index < keys.size(); ++index) {
    if (const auto field = find_usable_member(object, {keys[index]}, std::mem_fn(&nlohmann::json::is_number)))
      lens.distortion[index] = static_cast<float>(field->get_number(kCoefficientRange));
  }
}

void read_distortion(const JsonField& field, Lens& lens) {
  if (field.get_value().contains("k1")) {
    read_separate_coefficients(field, lens);
    return;
  }
  // OpenCV appends six coefficients of a thin prism and a tilted sensor.
  constexpr size_t kMaxCoefficientCount = 14;
  std::vector<float> numbers = read_numbers(field, 0, kMaxCoefficientCount);
  while (!numbers.empty() && numbers.back() == 0) numbers.pop_back();
  if (numbers.size() > lens.distortion.size()) field.reject_value("0 to 8 numbers, and after those only zeros");
  std::ranges::copy(numbers, lens.distortion.begin());
}

void read_depth_distortion(const JsonField& object, Lens& lens) {
  std::optional<JsonField> field = object.find_member("distortion");
  if (!field) {
    field = find_usable_member(
        object, {"coeffs", "dist_coeffs", "distCoeffs", "distortion_coefficients", "D", "d"},
        [](const nlohmann::json& value) { return value.is_array() || value.contains("data") || value.contains("k1"); });
  }
  if (field) {
    read_distortion(*field, lens);
  } else {
    read_separate_coefficients(object, lens);
  }
  const auto find_model = [&](const std::regex& pattern) {
    return find_usable_member(object, {"distortion_model", "model", "camera_model"}, [&](const nlohmann::json& value) {
      constexpr size_t kMaxNameLength = 100;
      return value.is_string() && std::regex_search(value.get<std::string>().substr(0, kMaxNameLength), pattern);
    });
  };
  static const std::regex kFisheyeModel("fisheye|kannala|equidistant|theta|kb4", std::regex::icase);
  static const std::regex kPolynomialModel("brown|plumb_bob|rational|radtan|none|pinhole|opencv", std::regex::icase);
  if (const std::optional<JsonField> model = find_model(kFisheyeModel))
    model->reject_value("OpenCV's polynomial lens model; undistort a fisheye camera's images first");
  static_cast<void>(find_model(kPolynomialModel));
}

float read_depth_unit(const JsonField& object) {
  static constexpr NumberRange kUnitRange{rgbd::kMinDepthUnitMeters, rgbd::kMaxDepthUnitMeters};
  // Each of these overrides those before it.
  const std::optional<JsonField> scale_field = object.find_member("depth_scale");
  const std::optional<JsonField> units_field =
      find_usable_member(object, {"depth_units"}, [](const nlohmann::json& value) {
        return value.is_number() && value >= kUnitRange.minimum && value <= kUnitRange.maximum;
      });
  if (const std::optional<double> unit = object.find_number("depth_unit_meters", kUnitRange))
    return static_cast<float>(*unit);
  if (units_field) return static_cast<float>(units_field->get_number(kUnitRange));
  if (!scale_field) return 0.001F;
  // Open3D's depth_scale is in units per metre, and librealsense's in metres per unit.
  const double scale = scale_field->get_number({kUnitRange.minimum, 1 / kUnitRange.minimum});
  if (scale > kUnitRange.maximum && scale < 1 / kUnitRange.maximum)
    scale_field->reject_value(
        "units per metre, such as 1000, or metres per unit, such as 0.001, or else depth_unit_meters");
  return static_cast<float>(std::min(scale, 1 / scale));
}

Lens read_depth_lens(const JsonField& object) {
  Lens lens{.width = object.get_member("width").get_integer(kSideRange),
            .height = object.get_member("height").get_integer(kSideRange)};
  if (lens.get_pixel_count() > kMaxDepthPixelCount)
    object.get_member("height").reject_value(fmt::format("width * height of at most {}", kMaxDepthPixelCount));
  std::optional<JsonField> matrix = object.find_member("intrinsic_matrix");
  if (!matrix && !object.get_value().contains("fx"))
    matrix =
        find_usable_member(object, {"camera_matrix", "cam_K", "K", "k"}, std::mem_fn(&nlohmann::json::is_structured));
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
    if (const std::optional<JsonField> field = object.find_member("color_distortion")) read_distortion(*field, lens);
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
