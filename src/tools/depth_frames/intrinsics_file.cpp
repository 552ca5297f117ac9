#include "tools/depth_frames/intrinsics_file.h"

#include <fmt/format.h>
#include <strings.h>

#include <iterator>
#include <sstream>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/log/log.h"
#include "tools/depth_frames/sensor_json.h"

namespace viewcast::capture {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxIntrinsicsFileSize = 1 << 20;

// A text file holds a matrix of 3 by 3 or 4 by 4 numbers, as numpy.savetxt, MATLAB or a spreadsheet writes it.
nlohmann::json load_intrinsics(const fs::path& path) {
  const std::string text = read_file(path, kMaxIntrinsicsFileSize);
  if (strcasecmp(path.extension().c_str(), ".json") == 0) return parse_json(text, path.string());
  reject_utf16(text, path.string());
  std::string values;
  std::istringstream lines(text.substr(text.starts_with("\xEF\xBB\xBF") ? 3 : 0));
  for (std::string line; std::getline(lines, line);) values += line.substr(0, line.find('#')) + ' ';
  constexpr std::string_view kSeparators = ",;\"[]";
  std::ranges::replace_if(
      values, [&](char character) { return kSeparators.find(character) != std::string_view::npos; }, ' ');
  std::istringstream input(values);
  std::vector<double> numbers{std::istream_iterator<double>(input), {}};
  if (numbers.size() == 16) {
    numbers.resize(11);
    numbers.erase(numbers.begin() + 7);
    numbers.erase(numbers.begin() + 3);
  }
  if (numbers.size() != 9 || !input.eof())
    throw InputError(
        fmt::format("{}: expected a camera matrix of 3 by 3 or 4 by 4 numbers with decimal points", path.string()));
  return {{"intrinsic_matrix", numbers}};
}

// The tolerances are shares of the size.
bool is_near_center(const Eigen::Vector2f& principal_point, const Eigen::Array2i& size, float x_tolerance,
                    float y_tolerance) {
  const Eigen::Array2f tolerance = size.cast<float>() * Eigen::Array2f(x_tolerance, y_tolerance) + 1;
  return ((principal_point.array() - size.cast<float>() / 2).abs() <= tolerance).all();
}

// An Azure Kinect's principal point is up to a tenth below the centre, which is more than some resolutions differ by.
// So one that is off the centre fits only if it is not at the centre of another of the sensors' common resolutions.
bool fits_image_size(const Eigen::Vector2f& principal_point, const Eigen::Array2i& size) {
  constexpr std::pair<int, int> kCommonSizes[] = {
      {320, 180},  {320, 200},  {320, 240},  {320, 288},   {424, 240},   {480, 270},   {512, 424},
      {640, 360},  {640, 400},  {640, 480},  {640, 576},   {848, 480},   {960, 540},   {1024, 768},
      {1280, 720}, {1280, 800}, {1280, 960}, {1280, 1024}, {1920, 1080}, {1920, 1200}, {1920, 1440}};
  if (is_near_center(principal_point, size, 0.035F, 0.035F)) return true;
  return is_near_center(principal_point, size, 0.07F, 0.12F) &&
         std::ranges::none_of(kCommonSizes, [&](const auto& other) {
           const Eigen::Array2i other_size(other.first, other.second);
           return is_near_center(principal_point, other_size, 0.02F, 0.02F);
         });
}

// The size of the image to which the file's lens belongs. It is 0 by 0 if the lens fits neither image.
Eigen::Array2i find_lens_size(const JsonField& object, const Lens& lens, const ImageFormat& format) {
  constexpr NumberRange kSideRange{1, kMaxImageSide};
  const auto find_side = [&](const std::string& key) {
    const std::optional<int> side = object.find_integer(key, kSideRange);
    return side ? side : object.find_integer("image_" + key, kSideRange);
  };
  const std::optional<int> width = find_side("width");
  const std::optional<int> height = find_side("height");
  if (width || height) return {width.value_or(format.depth_size.x()), height.value_or(format.depth_size.y())};
  if (fits_image_size(lens.principal_point, format.depth_size)) return format.depth_size;
  if (format.color_size && fits_image_size(lens.principal_point, *format.color_size)) return *format.color_size;
  return {0, 0};
}

}  // namespace

SensorModel load_sensor_model(const fs::path& path, const ImageFormat& format) {
  const nlohmann::json file_json = load_intrinsics(path);
  if (!file_json.is_object()) throw InputError(fmt::format("{}: expected a JSON object", path.string()));
  nlohmann::json json = file_json;
  json.erase("image_width");
  json.erase("image_height");
  json["width"] = format.depth_size.x();
  json["height"] = format.depth_size.y();
  if (format.color_size) {
    json.emplace("color_width", format.color_size->x());
    json.emplace("color_height", format.color_size->y());
  }
  if (format.default_depth_scale) json.emplace("depth_scale", *format.default_depth_scale);
  if (format.depth_unit_meters) json["depth_unit_meters"] = *format.depth_unit_meters;
  JsonField::Document document{.file_name = path.string()};
  const JsonField object(json, "", document);
  SensorModel sensor = read_sensor_model(object);
  std::vector<std::string> warnings;
  object.report_unknown_members(warnings);
  for (const std::string& warning : warnings) write_log_line("viewcast: warning: {}", warning);

  const Eigen::Array2i size = find_lens_size(JsonField(file_json, "", document), sensor.depth, format);
  if ((size == format.depth_size).all()) return sensor;
  if (format.color_size && (size == *format.color_size).all() && !json.contains("color_matrix")) {
    write_log_line(
        "viewcast: warning: {}: the intrinsics are those of the colour images, of {} by {} pixels; they are "
        "scaled to the depth images, which must be registered to the colours",
        path.string(), size.x(), size.y());
    sensor.color = {size.x(), size.y(), sensor.depth.focal_length, sensor.depth.principal_point,
                    sensor.depth.distortion};
    sensor.depth = sensor.color.resize_image(format.depth_size.x(), format.depth_size.y());
    return sensor;
  }
  const std::string cause =
      size.x() != 0
          ? fmt::format("the intrinsics are for {} by {}", size.x(), size.y())
          : fmt::format(
                "the intrinsics' principal point ({:g}, {:g}) is far from its centre, so it belongs to another "
                "resolution; for cropped images, state width and height in a JSON file",
                sensor.depth.principal_point.x(), sensor.depth.principal_point.y());
  throw InputError(fmt::format("{}: the depth image has {} by {} pixels, but {}", path.string(), format.depth_size.x(),
                               format.depth_size.y(), cause));
}

}  // namespace viewcast::capture
