#include "tools/depth_frames/image_file.h"

#include <fmt/format.h>
#include <stb_image.h>

#include <cmath>
#include <cstring>
#include <regex>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "tools/depth_frames/sensor_json.h"

namespace viewcast::capture {
namespace {

constexpr size_t kMaxImageFileSize = size_t{256} << 20;

template <typename Sample>
Image<Sample> decode_image(const std::filesystem::path& path, const std::string& content, auto decode,
                           int channel_count) {
  const auto* bytes = reinterpret_cast<const stbi_uc*>(content.data());
  const auto size = static_cast<int>(content.size());
  Image<Sample> image;
  int file_channel_count = 0;
  if (stbi_info_from_memory(bytes, size, &image.width, &image.height, &file_channel_count) == 0)
    throw InputError(fmt::format("{}: expected a PNG, JPEG, BMP or PPM image", path.string()));
  if (std::max(image.width, image.height) > kMaxImageSide) {
    throw InputError(fmt::format("{}: the image has {} by {} pixels, expected at most {} on each side", path.string(),
                                 image.width, image.height, kMaxImageSide));
  }
  if (channel_count == 1 && (file_channel_count != 1 || stbi_is_16_bit_from_memory(bytes, size) == 0)) {
    throw InputError(
        fmt::format("{}: expected a 16-bit PNG with one channel; an 8-bit or colour-mapped picture does "
                    "not hold the depths",
                    path.string()));
  }
  const std::unique_ptr<Sample, void (*)(void*)> samples(
      decode(bytes, size, &image.width, &image.height, &file_channel_count, channel_count), stbi_image_free);
  if (!samples) throw InputError(fmt::format("{}: the image is damaged: {}", path.string(), stbi_failure_reason()));
  image.samples.assign(samples.get(),
                       samples.get() + (static_cast<size_t>(image.width) * image.height * channel_count));
  return image;
}

template <typename Value>
void convert_to_millimeters(const std::filesystem::path& path, std::string_view values, std::vector<uint16_t>& depths) {
  constexpr Value kMaxMeters = 65;
  bool has_near_depth = false;
  bool has_far_depth = false;
  for (size_t pixel = 0; pixel < depths.size(); ++pixel) {
    Value meters = 0;
    std::memcpy(&meters, &values[pixel * sizeof(Value)], sizeof(Value));
    if (meters > 0 && meters < kMaxMeters) depths[pixel] = static_cast<uint16_t>(std::lround(meters * 1000));
    has_near_depth |= depths[pixel] != 0;
    has_far_depth |= std::isfinite(meters) && meters >= kMaxMeters;
  }
  if (has_far_depth && !has_near_depth) {
    throw InputError(fmt::format(
        "{}: every depth is at least {} m; a floating-point array holds metres, so save millimetres as uint16",
        path.string(), kMaxMeters));
  }
}

// Version 1 of the format, which numpy.save writes for such arrays: 10 bytes, a line of Python, and the values.
Image<uint16_t> decode_numpy_array(const std::filesystem::path& path, const std::string& content) {
  static const std::regex kHeader(
      R"(\{'descr': '<(u2|f4|f8)', 'fortran_order': False, 'shape': \((\d{1,4}), (\d{1,4})(, 1)?\), \} *\n)");
  constexpr size_t kPrefixSize = 10;
  const std::string header = content.substr(std::min(kPrefixSize, content.size()), 256);
  std::smatch match;
  if (!content.starts_with("\x93NUMPY\x01") ||
      !std::regex_search(header, match, kHeader, std::regex_constants::match_continuous))
    throw InputError(
        fmt::format("{}: expected a two-dimensional NumPy array of uint16, float32 or float64", path.string()));
  Image<uint16_t> image{
      .width = std::stoi(match[3]), .height = std::stoi(match[2]), .is_in_millimeters = match[1] != "u2"};
  const std::string_view values = std::string_view(content).substr(kPrefixSize + match.length());
  const size_t pixel_count = static_cast<size_t>(image.width) * image.height;
  const size_t value_size = std::stoul(match.str(1).substr(1));
  if (pixel_count == 0 || values.size() != pixel_count * value_size)
    throw InputError(fmt::format("{}: the size of the file does not match the array's shape", path.string()));
  image.samples.resize(pixel_count);
  if (value_size == sizeof(uint16_t)) std::memcpy(image.samples.data(), values.data(), values.size());
  if (value_size == sizeof(float)) convert_to_millimeters<float>(path, values, image.samples);
  if (value_size == sizeof(double)) convert_to_millimeters<double>(path, values, image.samples);
  return image;
}

}  // namespace

Image<uint16_t> load_depth_image(const std::filesystem::path& path) {
  const std::string content = read_file(path, kMaxImageFileSize);
  if (path.extension() == ".npy") return decode_numpy_array(path, content);
  if (!content.starts_with("\x89PNG"))
    throw InputError(fmt::format("{}: expected a 16-bit PNG or a NumPy array as the depth image", path.string()));
  return decode_image<uint16_t>(path, content, stbi_load_16_from_memory, 1);
}

Image<uint8_t> load_color_image(const std::filesystem::path& path) {
  return decode_image<uint8_t>(path, read_file(path, kMaxImageFileSize), stbi_load_from_memory, 3);
}

bool is_16_bit_image(const std::filesystem::path& path) {
  return stbi_is_16_bit(path.c_str()) != 0;
}

}  // namespace viewcast::capture
