#include "sdk/rgbd/payload_encoder.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "sdk/rgbd/image_input.h"

namespace viewcast::rgbd {
namespace {

// journal/payload-version-3.md has the measurements behind these values.
constexpr uint32_t kDefaultColorQuality = 70;
constexpr float kDefaultColorStep = 6;
constexpr float kDefaultDepthStepPixels = 0.75F;
// By default a larger foreground, such as a whole room, gets coarser steps. That bounds its bytes and its coding time.
constexpr float kMaxFullQualityPixelCount = 80'000;
// By the number of layers above: a layer's last bit plane.
constexpr std::array<int, kMaxLayerCount> kLastPlanes{0, 2, 4, 5};
// A frame of n layers has the last n.
constexpr std::array<double, kMaxLayerCount> kLayerUtilities{0.5, 0.55, 0.75, 1};

// Shares of layer 0's target size. Halving the resolution about halves the shape's size, so they leave a hysteresis.
constexpr double kMaxShapeShare = 0.8;
constexpr double kMinShapeShare = 0.3;
constexpr int kMaxSubsamplingLevel = 6;
constexpr size_t kMaxStreamSize = VIEWCAST_MAX_PAYLOAD_SIZE - 1024;
// Holds any shape at kMaxSubsamplingLevel.
constexpr size_t kFallbackStreamSize = 4096;

// JPEG's factor on its quantizers.
float get_quantizer_percent(uint32_t quality) {
  return quality < 50 ? 5000 / static_cast<float>(quality) : static_cast<float>(200 - (2 * quality));
}

wavelet::SourceImage describe_source(const viewcast_rgbd_image& image, uint32_t color_scale) {
  check_image_size(image.width, image.height);
  if (std::max(image.width, image.height) > wavelet::kMaxSide) {
    throw InputError(fmt::format("the image has {} by {} pixels, expected at most {} a side", image.width, image.height,
                                 wavelet::kMaxSide));
  }
  if (image.depths == nullptr || image.colors == nullptr) throw InputError("depths or colors is NULL");
  if (!std::has_single_bit(color_scale) || color_scale > 1U << wavelet::kMaxColorLevel)
    throw InputError(fmt::format("color_scale = {}, expected 1, 2 or 4", color_scale));
  const auto format = resolve_field<uint32_t>("color_format", image.color_format, 0, 0, VIEWCAST_RGBD_COLOR_BGRA);
  const size_t pixel_size = format < VIEWCAST_RGBD_COLOR_RGBA ? 3 : 4;
  const size_t red_offset = format == VIEWCAST_RGBD_COLOR_BGR || format == VIEWCAST_RGBD_COLOR_BGRA ? 2 : 0;
  return {.width = static_cast<int>(image.width),
          .height = static_cast<int>(image.height),
          .color_level = std::countr_zero(color_scale),
          .colors = image.colors,
          .color_stride = resolve_stride("color_stride", image.color_stride, pixel_size * image.width * color_scale),
          .color_pixel_size = pixel_size,
          .channel_offsets = {red_offset, 1, 2 - red_offset}};
}

struct ForegroundStatistics {
  float pixel_count = 0;
  float mean_depth = 0;
};

ForegroundStatistics measure_foreground(std::span<const uint16_t> depths) {
  constexpr size_t kBlockSize = 1 << 15;  // The sums of a block fit into narrow vector lanes.
  uint64_t sum = 0;
  uint64_t count = 0;
  for (size_t offset = 0; offset < depths.size(); offset += kBlockSize) {
    uint32_t block_sum = 0;
    uint16_t block_count = 0;
    for (const uint16_t depth : depths.subspan(offset, std::min(kBlockSize, depths.size() - offset))) {
      block_sum += depth;
      block_count += depth != 0 ? 1 : 0;
    }
    sum += block_sum;
    count += block_count;
  }
  return {static_cast<float>(count), static_cast<float>(sum) / static_cast<float>(std::max<uint64_t>(count, 1))};
}

}  // namespace

PayloadEncoder::PayloadEncoder(const viewcast_rgbd_encoder_options& options)
    : options_{.layer_count = resolve_field<uint32_t>("layer_count", options.layer_count, 3, 1, kMaxLayerCount),
               .color_quality = resolve_field<uint32_t>("color_quality", options.color_quality, 0, 1, 100),
               .depth_step_meters = resolve_field("depth_step_meters", options.depth_step_meters, 0.0F,
                                                  kMinDepthUnitMeters, kMaxDepthUnitMeters),
               .max_depth_meters =
                   resolve_field("max_depth_meters", options.max_depth_meters, INFINITY, 0.0F, INFINITY)},
      target_sizes_(options_.layer_count),
      stream_(std::make_unique_for_overwrite<uint8_t[]>(kMaxStreamSize)) {}  // NOLINT(*-avoid-c-arrays)

void PayloadEncoder::set_target_sizes(std::span<const size_t> target_sizes) {
  if (target_sizes.empty() || target_sizes.size() > options_.layer_count) {
    throw InputError(fmt::format("layer_count = {}, expected 1 to {}", target_sizes.size(), options_.layer_count));
  }
  target_sizes_.assign(target_sizes.begin(), target_sizes.end());
}

std::span<const double> PayloadEncoder::get_layer_utilities() const {
  return std::span(kLayerUtilities).last(options_.layer_count);
}

int PayloadEncoder::get_last_plane(size_t layer) const {
  return kLastPlanes.at(options_.layer_count - 1 - layer);
}

// A prefix this coarse has almost no coefficient in the finest bands.
int PayloadEncoder::get_reduction(size_t layer) const {
  return get_last_plane(layer) >= 4 ? 1 : 0;
}

const std::vector<ByteVector>& PayloadEncoder::encode_image(const viewcast_rgbd_camera& camera,
                                                            const viewcast_rgbd_image& image, PoseSpace pose_space,
                                                            uint32_t color_scale) {
  wavelet::SourceImage source = describe_source(image, color_scale);
  const Calibration calibration = read_calibration(camera);
  description_ = {pose_space, read_depths(image, depths_).unit_meters, calibration};
  source.depths = depths_.data();
  if (const float limit = std::round(options_.max_depth_meters / description_.depth_unit_meters); limit < UINT16_MAX) {
    for (const auto max_depth = static_cast<uint16_t>(limit); uint16_t& depth : depths_)
      depth = depth > max_depth ? 0 : depth;
  }

  std::vector<size_t> max_sizes;
  for (const size_t target_size : target_sizes_) {
    const size_t header_size = max_sizes.empty() ? get_base_layer_header_size(description_) : kUpperLayerHeaderSize;
    max_sizes.push_back(target_size == 0 ? kMaxStreamSize
                                         : std::min(target_size - std::min(target_size, header_size), kMaxStreamSize));
  }
  const wavelet::EncodingResult result =
      encode_stream(source, choose_quantization(description_, source.color_level), max_sizes);
  resample_calibration(0, 0, 1 << subsampling_level_, description_.calibration);
  if (subsampling_level_ > 0 &&
      static_cast<double>(result.min_prefix_size) < kMinShapeShare * static_cast<double>(max_sizes[0])) {
    --subsampling_level_;
  }

  std::vector<EmbeddedLayer> layers;
  stream_size_ = 0;
  for (size_t layer = 0; layer < max_sizes.size(); ++layer) {
    const size_t end =
        std::min({stream_size_ + max_sizes[layer], result.plane_sizes.at(get_last_plane(layer)), result.size});
    const size_t start = std::exchange(stream_size_, std::max({end, stream_size_, result.min_prefix_size}));
    layers.push_back({.section = {&stream_[start], stream_size_ - start}, .reduction = get_reduction(layer)});
  }
  layers_ = serialize_layers(description_, layers);
  return layers_;
}

// A colour pixel's share of the picture falls with color_level, so its step rises.
wavelet::Quantization PayloadEncoder::choose_quantization(const ImageDescription& description, int color_level) const {
  const auto [pixel_count, mean_depth] = measure_foreground(depths_);
  const float scale = options_.color_quality == 0
                          ? std::max(1.0F, pixel_count / kMaxFullQualityPixelCount)
                          : get_quantizer_percent(options_.color_quality) / get_quantizer_percent(kDefaultColorQuality);
  const float depth_step = options_.depth_step_meters > 0 ? options_.depth_step_meters / description.depth_unit_meters
                                                          : scale * kDefaultDepthStepPixels * mean_depth /
                                                                description.calibration.focal_length_pixels[0];
  const float color_step = scale * kDefaultColorStep * static_cast<float>(1 << color_level);
  return {.depth_step = std::clamp(depth_step, wavelet::kMinStep, wavelet::kMaxStep),
          .color_step = std::clamp(color_step, wavelet::kMinStep, wavelet::kMaxStep),
          .last_plane = get_last_plane(target_sizes_.size() - 1)};
}

wavelet::EncodingResult PayloadEncoder::encode_stream(const wavelet::SourceImage& source,
                                                      const wavelet::Quantization& quantization,
                                                      std::span<const size_t> max_sizes) {
  const size_t max_size = std::min(std::reduce(max_sizes.begin(), max_sizes.end()), kMaxStreamSize);
  const auto max_shape_size = static_cast<size_t>(kMaxShapeShare * static_cast<double>(max_sizes[0]));
  if (max_sizes[0] == kMaxStreamSize) subsampling_level_ = 0;
  for (int max_color_level = wavelet::kMaxColorLevel;;) {
    coded_image_ = subsample_image(source, max_color_level);
    const bool is_coarsest = subsampling_level_ == kMaxSubsamplingLevel;
    const std::span output(stream_.get(), is_coarsest ? std::max(max_size, kFallbackStreamSize) : max_size);
    const wavelet::EncodingResult result =
        image_encoder_.encode_image(coded_image_, quantization, output, is_coarsest ? output.size() : max_shape_size);
    if (result.status == wavelet::CodecStatus::kOk) return result;
    if (result.status == wavelet::CodecStatus::kOutOfRange) {  // The foreground's box has too many colour pixels.
      max_color_level = coded_image_.color_level - 1;
    } else {
      ++subsampling_level_;
    }
    VIEWCAST_ASSERT(max_color_level >= 0 && subsampling_level_ <= kMaxSubsamplingLevel);
  }
}

// The colours keep their resolution as far as max_color_level allows.
wavelet::SourceImage PayloadEncoder::subsample_image(wavelet::SourceImage image, int max_color_level) {
  const int step = 1 << subsampling_level_;
  // The colours of a partial cell would lie outside the image, so only an image smaller than a cell has one.
  if (std::min(image.width, image.height) < step) max_color_level = 0;
  const int skipped_level_count = std::max(0, image.color_level + subsampling_level_ - max_color_level);
  image.color_level += subsampling_level_ - skipped_level_count;
  image.color_stride <<= skipped_level_count;
  image.color_pixel_size <<= skipped_level_count;
  if (step == 1) return image;
  const size_t source_width = image.width;
  image.width = std::max(1, image.width / step);
  image.height = std::max(1, image.height / step);
  subsampled_depths_.clear();
  for (int y = 0; y < image.height; ++y) {
    for (int x = 0; x < image.width; ++x) subsampled_depths_.push_back(depths_[step * ((y * source_width) + x)]);
  }
  image.depths = subsampled_depths_.data();
  return image;
}

float PayloadEncoder::measure_depth_error_meters() const {
  wavelet::DecodedImage decoded;
  if (wavelet::ImageDecoder().decode_image({stream_.get(), stream_size_}, 0, decoded, 0) != wavelet::CodecStatus::kOk)
    return 0;
  int max_error = 0;
  const uint16_t* decoded_depth = decoded.depths.pixels.data();
  for (ptrdiff_t y = decoded.box.top; y < decoded.box.top + decoded.box.height; ++y) {
    for (const uint16_t depth :
         std::span(coded_image_.depths + (y * coded_image_.width) + decoded.box.left, decoded.box.width))
      max_error = std::max(max_error, std::abs(depth - *decoded_depth++));
  }
  return static_cast<float>(max_error) * description_.depth_unit_meters;
}

}  // namespace viewcast::rgbd
