#include "tools/depth_frames/image_file.h"

#include <fmt/format.h>

extern "C" {
#include <libavutil/imgutils.h>
#include <libavutil/intreadwrite.h>
#include <libavutil/pixdesc.h>
#include <libswscale/swscale.h>
}

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "tools/depth_frames/numpy_array.h"
#include "tools/depth_frames/sensor_json.h"
#include "tools/media/media_decoder.h"

namespace viewcast::capture {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxImageFileSize = size_t{256} << 20;
constexpr std::string_view kPngSignature = "\x89PNG";
constexpr std::pair<std::string_view, AVCodecID> kSignatures[] = {
    {kPngSignature, AV_CODEC_ID_PNG}, {"\xFF\xD8", AV_CODEC_ID_MJPEG}, {"BM", AV_CODEC_ID_BMP},
    {"P", AV_CODEC_ID_PPM},           {"II", AV_CODEC_ID_TIFF},        {"MM", AV_CODEC_ID_TIFF},
    {"RIFF", AV_CODEC_ID_WEBP}};

using Frame = media::Handle<AVFrame, av_frame_free>;

// FFmpeg refuses a PNG file for damage in its colour profile or other metadata, none of which affects the samples that
// are read here. So only the critical chunks stay, whose type starts with a capital letter.
std::string remove_ancillary_png_chunks(std::string_view content) {
  constexpr size_t kSignatureSize = 8;
  constexpr size_t kChunkOverhead = 12;  // The length and the type before the data, and the checksum after it.
  std::string result(content.substr(0, kSignatureSize));
  content.remove_prefix(result.size());
  while (content.size() >= kChunkOverhead) {
    const size_t size = kChunkOverhead + AV_RB32(content.data());
    if (size > content.size()) break;
    if (content[4] < 'a' || content[4] > 'z') result += content.substr(0, size);
    content.remove_prefix(size);
  }
  return result.append(content);
}

// Whether the first directory of a TIFF file states one of the two JPEG compressions.
bool has_jpeg_compression(std::string_view content) {
  constexpr size_t kEntrySize = 12;
  constexpr size_t kCompressionTag = 259;
  const auto read_number = [&](size_t offset, size_t size) {
    size_t value = 0;
    for (size_t index = 0; index < size && offset + size <= content.size(); ++index)
      value = (value << 8) | static_cast<uint8_t>(content[offset + (content[0] == 'M' ? index : size - 1 - index)]);
    return value;
  };
  const size_t directory_offset = read_number(4, 4);
  for (size_t index = 0; index < read_number(directory_offset, 2); ++index) {
    const size_t offset = directory_offset + 2 + (index * kEntrySize);
    if (read_number(offset, 2) != kCompressionTag) continue;
    const size_t compression = read_number(offset + 8, 2);
    return compression == 6 || compression == 7;
  }
  return false;
}

Frame decode_image(const fs::path& path, std::string_view file_content) {
  const std::string content =
      file_content.starts_with(kPngSignature) ? remove_ancillary_png_chunks(file_content) : std::string(file_content);
  const auto* format =
      std::ranges::find_if(kSignatures, [&](const auto& entry) { return content.starts_with(entry.first); });
  if (format == std::end(kSignatures))
    throw InputError(fmt::format("{}: expected a PNG, JPEG, BMP, PPM, TIFF or WebP image", path.string()));
  // FFmpeg returns a blank image for these, without an error.
  if (format->second == AV_CODEC_ID_TIFF && has_jpeg_compression(content))
    throw InputError(
        fmt::format("{}: a TIFF file with JPEG compression is not supported; convert it to PNG", path.string()));
  // The strict mode would refuse a TIFF file for any unknown tag, so only the log tells of its damage.
  const bool is_strict = format->second != AV_CODEC_ID_TIFF;
  const uint64_t initial_error_count = media::get_logged_error_count();
  media::Decoder decoder(format->second, [&](AVCodecContext& context) {
    context.err_recognition = is_strict ? AV_EF_EXPLODE : 0;
    context.max_pixels = int64_t{2} * kMaxImageSide * kMaxImageSide;  // It counts the padding of rows.
    return 0;
  });
  const media::Handle<AVPacket, av_packet_free> packet(media::check_allocation(av_packet_alloc()));
  if (av_new_packet(packet.get(), static_cast<int>(content.size())) < 0) throw std::bad_alloc();
  std::ranges::copy(content, packet->data);
  Frame image;
  const int result = decoder.decode_packet(
      packet.get(), [&](const AVFrame& frame) { image.reset(media::check_allocation(av_frame_clone(&frame))); });
  if (!image || (!is_strict && media::get_logged_error_count() > initial_error_count)) {
    throw InputError(fmt::format("{}: the image is damaged, or exceeds {} pixels on a side: {}", path.string(),
                                 kMaxImageSide, media::format_error(result < 0 ? result : AVERROR_INVALIDDATA)));
  }
  if (std::max(image->width, image->height) > kMaxImageSide) {
    throw InputError(fmt::format("{}: the image has {} by {} pixels, expected at most {} on each side", path.string(),
                                 image->width, image->height, kMaxImageSide));
  }
  return image;
}

const AVPixFmtDescriptor& get_pixel_format(const AVFrame& frame) {
  return *av_pix_fmt_desc_get(static_cast<AVPixelFormat>(frame.format));
}

bool is_deep_grey(const AVFrame& frame) {
  // The second component is alpha.
  return get_pixel_format(frame).nb_components <= 2 && get_pixel_format(frame).comp[0].depth > 8;
}

template <typename Sample>
Image<Sample> convert_image(const fs::path& path, const AVFrame& frame, AVPixelFormat format) {
  const Frame output(media::check_allocation(av_frame_alloc()));
  output->width = frame.width;
  output->height = frame.height;
  output->format = format;
  const std::unique_ptr<SwsContext, decltype(&sws_freeContext)> context(
      sws_getContext(frame.width, frame.height, static_cast<AVPixelFormat>(frame.format), frame.width, frame.height,
                     format, SWS_BILINEAR | SWS_ACCURATE_RND | SWS_FULL_CHR_H_INT, nullptr, nullptr, nullptr),
      sws_freeContext);
  if (!context || av_frame_get_buffer(output.get(), 0) < 0 || sws_scale_frame(context.get(), output.get(), &frame) < 0)
    throw InputError(
        fmt::format("{}: cannot convert the pixel format {}", path.string(), get_pixel_format(frame).name));
  const int size = av_image_get_buffer_size(format, frame.width, frame.height, 1);
  Image<Sample> image{frame.width, frame.height, std::vector<Sample>(size / sizeof(Sample))};
  av_image_copy_to_buffer(reinterpret_cast<uint8_t*>(image.samples.data()), size, std::data(output->data),
                          std::data(output->linesize), format, frame.width, frame.height, 1);
  return image;
}

}  // namespace

Image<uint16_t> load_depth_image(const fs::path& path) {
  const std::string content = read_file(path, kMaxImageFileSize);
  if (content.starts_with(kNumpySignature)) return decode_numpy_array(path, content);
  // The other formats can scale their samples, or hold signed or floating-point ones.
  if (!content.starts_with(kPngSignature))
    throw InputError(fmt::format("{}: expected a 16-bit PNG or a NumPy array as the depth image", path.string()));
  const Frame frame = decode_image(path, content);
  if (!is_deep_grey(*frame)) {
    throw InputError(
        fmt::format("{}: expected a 16-bit PNG with one channel; an 8-bit or colour-mapped picture does "
                    "not hold the depths",
                    path.string()));
  }
  Image<uint16_t> image{frame->width, frame->height,
                        std::vector<uint16_t>(static_cast<size_t>(frame->width) * frame->height)};
  std::array<const uint8_t*, 4> planes{frame->data[0]};
  for (int y = 0; y < image.height; ++y) {
    av_read_image_line(&image.samples[static_cast<size_t>(y) * image.width], planes.data(), std::data(frame->linesize),
                       &get_pixel_format(*frame), 0, y, 0, image.width, 0);
  }
  return image;
}

Image<uint8_t> load_color_image(const fs::path& path) {
  const Frame frame = decode_image(path, read_file(path, kMaxImageFileSize));
  if (get_pixel_format(*frame).comp[0].depth <= 8) return convert_image<uint8_t>(path, *frame, AV_PIX_FMT_RGB24);
  // FFmpeg's own reduction to 8 bits passes through YUV, which changes the colours.
  const Image<uint16_t> deep_image = convert_image<uint16_t>(path, *frame, AV_PIX_FMT_RGB48);
  Image<uint8_t> image{frame->width, frame->height, std::vector<uint8_t>(deep_image.samples.size())};
  std::ranges::transform(deep_image.samples, image.samples.begin(), [](uint16_t sample) { return sample >> 8; });
  return image;
}

bool has_depth_format(const fs::path& path) {
  const std::string content = read_file(path, kMaxImageFileSize);
  return content.starts_with(kNumpySignature) || is_deep_grey(*decode_image(path, content));
}

}  // namespace viewcast::capture
