#include "tools/depth_frames/sensor_json.h"

#include "sdk/rgbd/image_input.h"

namespace viewcast::capture {
namespace {

constexpr NumberRange kSideRange{1, kMaxImageSide};
constexpr NumberRange kFocalLengthRange{1, 100'000};
constexpr NumberRange kCoefficientRange{-100'000, 100'000};

// Accepts a flat array, or an array of rows.
std::vector<float> read_numbers(const JsonField& array, size_t min_count, size_t max_count) {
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

Lens read_depth_lens(const JsonField& object) {
  Lens lens{.width = object.get_member("width").get_integer(kSideRange),
            .height = object.get_member("height").get_integer(kSideRange)};
  if (lens.get_pixel_count() > kMaxDepthPixelCount)
    object.get_member("height").reject_value(fmt::format("width * height of at most {}", kMaxDepthPixelCount));
  if (const std::optional<JsonField> matrix = object.find_member("intrinsic_matrix")) {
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
  read_distortion(object.find_member("distortion"), lens);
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
  const Eigen::Array2f scale =
      Eigen::Array2i(lens.width, lens.height).cast<float>() / Eigen::Array2i(depth.width, depth.height).cast<float>();
  if (std::abs((scale.x() / scale.y()) - 1) > 0.02F) {
    object.reject_value(
        fmt::format("a color_matrix, because colours of {} by {} pixels cannot be registered to depths "
                    "of {} by {}",
                    lens.width, lens.height, depth.width, depth.height));
  }
  lens.focal_length = depth.focal_length.array() * scale;
  lens.principal_point = (depth.principal_point.array() + 0.5F) * scale - 0.5F;
  lens.distortion = depth.distortion;
  return lens;
}

nlohmann::json format_camera_matrix(const Lens& lens) {
  return {
      lens.focal_length.x(), 0, lens.principal_point.x(), 0, lens.focal_length.y(), lens.principal_point.y(), 0, 0, 1};
}

}  // namespace

SensorModel read_sensor_model(const JsonField& object) {
  SensorModel sensor{.depth = read_depth_lens(object)};
  sensor.color = read_color_lens(object, sensor.depth);
  const NumberRange unit_range{rgbd::kMinDepthUnitMeters, rgbd::kMaxDepthUnitMeters};
  // Open3D's depth_scale is in units per metre, and librealsense's in metres per unit.
  const double scale = object.find_number("depth_scale", {unit_range.minimum, 1 / unit_range.minimum}).value_or(0.001);
  if (scale > unit_range.maximum && scale < 1 / unit_range.maximum)
    object.get_member("depth_scale").reject_value("units per metre, such as 1000, or metres per unit, such as 0.001");
  sensor.depth_unit_meters =
      static_cast<float>(object.find_number("depth_unit_meters", unit_range).value_or(std::min(scale, 1 / scale)));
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
