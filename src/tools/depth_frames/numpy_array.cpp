#include "tools/depth_frames/numpy_array.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <regex>

#include "core/base/error.h"

namespace viewcast::capture {
namespace {

constexpr size_t kMaxHeaderSize = 1024;
constexpr double kMaxMeters = 65;

struct ArrayHeader {
  size_t size = 0;  // Up to the first value.
  bool is_big_endian = false;
  char kind = 0;  // 'u', 'i' or 'f'.
  size_t value_size = 0;
  bool is_column_major = false;
  int width = 0;
  int height = 0;
};

// The signature, the version and a length precede one line of Python.
ArrayHeader parse_header(const std::filesystem::path& path, std::string_view content) {
  static const std::regex kType(R"(['"]descr['"] *: *['"]([<>])([ui][248]|f[248])['"])");
  static const std::regex kColumnOrder(R"(['"]fortran_order['"] *: *True)");
  static const std::regex kShape(
      R"(['"]shape['"] *: *\( *(?:1, *)??([1-9]\d{0,3})L?, *([1-9]\d{0,3})L?(?:, *1)?,? *\))");
  const size_t offset = content.substr(kNumpySignature.size()).starts_with('\1') ? 10 : 12;
  const std::string_view text = content.substr(std::min(offset, content.size()), kMaxHeaderSize);
  const std::string line(text.substr(0, text.find('\n')));
  std::smatch type;
  std::smatch shape;
  if (line.size() == text.size() || !std::regex_search(line, type, kType) || !std::regex_search(line, shape, kShape)) {
    std::string printable_line = line.substr(0, std::min<size_t>(line.rfind('}') + 1, 120));
    std::ranges::replace_if(printable_line, [](char character) { return character < ' ' || character > '~'; }, '?');
    throw InputError(
        fmt::format("{}: expected a two-dimensional NumPy array of integers or floats of 16 to 64 bits, "
                    "but its header is \"{}\"",
                    path.string(), printable_line));
  }
  return {.size = offset + line.size() + 1,
          .is_big_endian = type[1] == ">",
          .kind = type.str(2)[0],
          .value_size = std::stoul(type.str(2).substr(1)),
          .is_column_major = std::regex_search(line, kColumnOrder),
          .width = std::stoi(shape[2]),
          .height = std::stoi(shape[1])};
}

// A negative or infinite value has no depth, so it may become any value that is out of range.
double read_value(const ArrayHeader& header, std::string_view bytes) {
  uint64_t bits = 0;
  for (size_t index = 0; index < bytes.size(); ++index)
    bits = (bits << 8) | static_cast<uint8_t>(bytes[header.is_big_endian ? index : bytes.size() - 1 - index]);
  if (header.kind != 'u' && bits >> ((8 * bytes.size()) - 1) != 0) return 0;
  if (header.kind != 'f') return static_cast<double>(bits);
  if (bytes.size() == sizeof(double)) return std::bit_cast<double>(bits);
  if (bytes.size() == sizeof(float)) return std::bit_cast<float>(static_cast<uint32_t>(bits));
  // Half precision has 5 bits of exponent and 10 of mantissa.
  return std::ldexp(static_cast<double>(1024 + (bits & 1023)), static_cast<int>(bits >> 10) - 25);
}

}  // namespace

Image<uint16_t> decode_numpy_array(const std::filesystem::path& path, std::string_view content) {
  const ArrayHeader header = parse_header(path, content);
  const size_t width = header.width;
  const size_t height = header.height;
  if (content.size() - header.size != width * height * header.value_size)
    throw InputError(fmt::format("{}: the size of the file does not match the array's shape", path.string()));
  const bool has_meters = header.kind == 'f';
  Image<uint16_t> image{header.width, header.height, std::vector<uint16_t>(width * height), has_meters};
  size_t near_count = 0;
  size_t far_count = 0;
  double min_far_value = INFINITY;
  double max_far_value = 0;
  for (size_t pixel = 0; pixel < image.samples.size(); ++pixel) {
    const size_t index = header.is_column_major ? (pixel % width * height) + (pixel / width) : pixel;
    const double value =
        read_value(header, content.substr(header.size + (index * header.value_size), header.value_size));
    if (!has_meters) {
      if (value <= UINT16_MAX) image.samples[pixel] = static_cast<uint16_t>(value);
    } else if (value < kMaxMeters) {
      image.samples[pixel] = static_cast<uint16_t>(std::lround(value * 1000));
      near_count += image.samples[pixel] != 0 ? 1 : 0;
    } else if (value < 1000 * kMaxMeters) {  // Renderers give their background larger values.
      ++far_count;
      min_far_value = std::min(min_far_value, value);
      max_far_value = std::max(max_far_value, value);
    }
  }
  // Resizing leaves a few small values at the edges of holes. A small figure before a renderer's far plane has more.
  const bool has_far_plane = min_far_value == max_far_value && near_count >= 50;
  if (far_count > 100 * near_count && !has_far_plane) {
    throw InputError(fmt::format(
        "{}: {}every depth is at least {} m; a floating-point array holds metres, so save millimetres as uint16",
        path.string(), near_count > 0 ? "almost " : "", kMaxMeters));
  }
  return image;
}

}  // namespace viewcast::capture
