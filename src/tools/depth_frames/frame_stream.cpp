#include "tools/depth_frames/frame_stream.h"

#include <fmt/format.h>

#include <bit>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/files/sync_file.h"
#include "platform/files/write_file.h"
#include "platform/log/log.h"
#include "tools/depth_frames/sensor_json.h"

namespace viewcast::capture {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kMaxStoredFileSize = size_t{512} << 20;

struct ColorFormat {
  std::string_view name;
  size_t pixel_size;
  size_t red_offset;
};
constexpr ColorFormat kColorFormats[] = {{"rgb", 3, 0}, {"bgr", 3, 2}, {"rgba", 4, 0}, {"bgra", 4, 2}, {"none", 0, 0}};

ColorFormat read_color_format(const JsonField& header) {
  const std::optional<JsonField> field = header.find_member("color_format");
  if (!field) return kColorFormats[0];
  const ColorFormat* format = std::ranges::find(kColorFormats, field->get_string(), &ColorFormat::name);
  if (format == std::end(kColorFormats)) field->reject_value("rgb, bgr, rgba, bgra or none");
  return *format;
}

void convert_to_rgb(const ColorFormat& format, std::vector<uint8_t>& colors) {
  if (format.name == "rgb" || colors.empty()) return;
  const size_t pixel_count = colors.size() / format.pixel_size;
  for (size_t pixel = 0; pixel < pixel_count; ++pixel) {
    const uint8_t* source = &colors[pixel * format.pixel_size];
    const std::array color{source[format.red_offset], source[1], source[2 - format.red_offset]};
    std::ranges::copy(color, &colors[pixel * 3]);
  }
  colors.resize(pixel_count * 3);
}

template <typename Value>
std::span<char> get_bytes(std::vector<Value>& values) {
  return {reinterpret_cast<char*>(values.data()), values.size() * sizeof(Value)};
}

}  // namespace

std::optional<DepthFrame> FrameReader::read_frame() {
  const std::optional<std::string> line = read_header();
  if (!line) return std::nullopt;
  JsonField::Document document{.file_name = fmt::format("{}: the header of frame {}", name_, frame_count_)};
  const nlohmann::json json = parse_json(*line, document.file_name);
  const JsonField header(json, "", document);
  const auto read_time = [&](const char* key, double maximum) {
    return static_cast<int64_t>(header.find_number(key, {0, maximum}).value_or(0));
  };
  DepthFrame frame{.sensor = read_sensor_model(header),
                   .capture_time_us = read_time("capture_time_us", 9e15),
                   .capture_time_error_us = read_time("capture_time_error_us", VIEWCAST_MAX_CAPTURE_TIME_ERROR_US),
                   .arrival_time_us = read_time("arrival_time_us", 9e15)};
  const ColorFormat color_format = read_color_format(header);
  std::vector<std::string> warnings;
  if (frame_count_ == 0) header.report_unknown_members(warnings);
  for (const std::string& warning : warnings) write_log_line("viewcast: warning: {}", warning);
  frame.depths.resize(frame.sensor.depth.get_pixel_count());
  frame.colors.resize(frame.sensor.color.get_pixel_count() * color_format.pixel_size);
  read_pixels(get_bytes(frame.depths));
  read_pixels(get_bytes(frame.colors));
  convert_to_rgb(color_format, frame.colors);
  ++frame_count_;
  return frame;
}

std::optional<std::string> FrameReader::read_header() {
  while (buffer_.find('\n') == std::string::npos && buffer_.size() < kMaxHeaderSize) {
    std::array<char, kMaxHeaderSize> chunk{};
    const size_t size = read_bytes_(std::span(chunk).first(kMaxHeaderSize - buffer_.size()));
    if (size == 0) break;
    buffer_.append(chunk.data(), size);
  }
  if (buffer_.empty()) return std::nullopt;
  const size_t end = buffer_.find('\n');
  if (buffer_[0] == '{' && end == std::string::npos && buffer_.size() < kMaxHeaderSize) reject_truncated_frame();
  if (buffer_[0] != '{' || end == std::string::npos) {
    throw InputError(fmt::format("{}: frame {} does not start with a line of JSON of at most {} bytes{}", name_,
                                 frame_count_, kMaxHeaderSize,
                                 frame_count_ > 0 ? "; check the image sizes in the header before it" : ""));
  }
  std::string line = buffer_.substr(0, end);
  buffer_.erase(0, end + 1);
  return line;
}

void FrameReader::read_pixels(std::span<char> destination) {
  size_t offset = buffer_.copy(destination.data(), destination.size());
  buffer_.erase(0, offset);
  while (offset < destination.size()) {
    const size_t size = read_bytes_(destination.subspan(offset));
    if (size == 0) reject_truncated_frame();
    offset += size;
  }
}

void FrameReader::reject_truncated_frame() const {
  throw TruncatedFrameError(fmt::format("{}: the input ends within frame {}", name_, frame_count_));
}

std::string format_frame(const DepthFrame& frame) {
  nlohmann::json header = format_sensor_model(frame.sensor);
  if (frame.colors.empty()) header["color_format"] = "none";
  std::string bytes = header.dump() + '\n';
  bytes.append(reinterpret_cast<const char*>(frame.depths.data()), frame.depths.size() * sizeof(uint16_t));
  return bytes.append(frame.colors.begin(), frame.colors.end());
}

std::vector<DepthFrame> load_frames(const std::filesystem::path& path) {
  const std::string content = read_file(path, kMaxStoredFileSize);
  size_t offset = 0;
  FrameReader reader(path.string(), [&](std::span<char> buffer) {
    const size_t size = content.copy(buffer.data(), buffer.size(), offset);
    offset += size;
    return size;
  });
  std::vector<DepthFrame> frames;
  while (std::optional<DepthFrame> frame = reader.read_frame()) {
    frames.push_back(std::move(*frame));
    if (frames.back().sensor != frames[0].sensor)
      throw InputError(fmt::format("{}: frame {} has another sensor than frame 0", path.string(), frames.size() - 1));
  }
  if (frames.empty()) throw InputError(fmt::format("{}: the file is empty", path.string()));
  return frames;
}

void store_frames(const std::filesystem::path& path, const std::vector<DepthFrame>& frames) {
  std::string content;
  for (const DepthFrame& frame : frames) content += format_frame(frame);
  create_synced_directories(path.parent_path());
  store_file(path, content);
}

void store_file(const std::filesystem::path& path, std::string_view content) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  write_text_file(temporary_path, content);
  std::filesystem::rename(temporary_path, path);
  sync_parent_directory(path);
}

}  // namespace viewcast::capture
