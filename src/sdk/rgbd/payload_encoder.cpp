#include "sdk/rgbd/payload_encoder.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "sdk/rgbd/image_input.h"

namespace viewcast::rgbd {
namespace {

constexpr int kMaxPassCount = 5;

ColorView get_colors(const viewcast_rgbd_image& image) {
  const auto format = static_cast<ColorFormat>(
      resolve_field<uint32_t>("color_format", image.color_format, 0, 0, VIEWCAST_RGBD_COLOR_BGRA));
  return {image.colors, resolve_stride("color_stride", image.color_stride, image.width * get_pixel_size(format)),
          format};
}

}  // namespace

PayloadEncoder::PayloadEncoder(const viewcast_rgbd_encoder_options& options)
    : options_{
          .layer_count = resolve_field<uint32_t>("layer_count", options.layer_count, 3, 1, kMaxLayerCount),
          .color_quality = resolve_field<uint32_t>("color_quality", options.color_quality, 70, 1, 100),
          .depth_step_meters = resolve_field("depth_step_meters", options.depth_step_meters, 0.002F,
                                             kMinDepthUnitMeters, kMaxDepthUnitMeters),
          .max_depth_meters = resolve_field("max_depth_meters", options.max_depth_meters, INFINITY, 0.0F, INFINITY)} {}

std::vector<ByteVector> PayloadEncoder::encode_image(const viewcast_rgbd_camera& camera,
                                                     const viewcast_rgbd_image& image) {
  check_image_size(image.width, image.height);
  if (image.depths == nullptr || image.colors == nullptr) throw InputError("depths or colors is NULL");
  ColorView colors = get_colors(image);
  PayloadHeader header;
  header.layer_count = options_.layer_count;
  header.calibration = read_calibration(camera);
  header.depth_unit_micrometers = quantize_depths(image);

  const Crop crop = crop_depths(image.width, image.height);
  header.width = static_cast<uint16_t>(crop.width);
  header.height = static_cast<uint16_t>(crop.height);
  header.calibration.principal_point_pixels[0] -= static_cast<float>(crop.left);
  header.calibration.principal_point_pixels[1] -= static_cast<float>(crop.top);
  colors.pixels += (crop.top * colors.stride) + (crop.left * get_pixel_size(colors.format));

  std::vector<ByteVector> layers = encode_layers(header, colors);
  // The second pass may overshoot. Further ones are worth their time only for a layer that is too large.
  for (int pass_count = 1; record_sizes(layers) && pass_count < kMaxPassCount; ++pass_count) {
    const auto controllers = std::span(controllers_).first(layers.size());
    if (pass_count > 1 && std::ranges::none_of(controllers, &RateController::was_far_too_large)) break;
    layers = encode_layers(header, colors);
  }
  return layers;
}

void PayloadEncoder::set_target_sizes(std::span<const size_t> target_sizes) {
  if (target_sizes.empty() || target_sizes.size() > options_.layer_count) {
    throw InputError(fmt::format("layer_count = {}, expected 1 to {}", target_sizes.size(), options_.layer_count));
  }
  encoded_layer_count_ = target_sizes.size();
  for (size_t layer = 0; layer < target_sizes.size(); ++layer)
    controllers_.at(layer).set_target_size(target_sizes[layer]);
}

std::vector<ByteVector> PayloadEncoder::encode_layers(const PayloadHeader& header, const ColorView& colors) {
  std::vector<double> color_scales(header.layer_count);
  for (size_t layer = 0; layer < header.layer_count; ++layer)
    color_scales[layer] = std::sqrt(controllers_.at(layer).get_coarseness());
  const std::vector<ByteVector> color_sections =
      encode_colors(header, colors, depths_, options_.color_quality, color_scales);
  std::vector<ByteVector> depth_sections(encoded_layer_count_);
  Payload payload{.header = header};
  rounded_depths_ = depths_;
  double max_error_units = 0.5;
  for (size_t layer = 0; layer < encoded_layer_count_; ++layer) {
    if (const double coarseness = controllers_.at(layer).get_coarseness(); coarseness > 1) {
      max_error_units =
          std::max(max_error_units, 0.5 + DepthEncoder::round_residuals(header, layer, coarseness, rounded_depths_));
    }
    depth_sections[layer] = depth_encoder_.encode_layer(header, layer, rounded_depths_);
    payload.layers.push_back({.depth = depth_sections[layer], .color = color_sections[layer]});
  }
  depth_error_meters_ = static_cast<float>(max_error_units * header.depth_unit_micrometers * 1e-6);
  return serialize_payload(payload);
}

bool PayloadEncoder::record_sizes(std::span<const ByteVector> layers) {
  bool has_miss = false;
  for (size_t layer = 0; layer < layers.size(); ++layer)
    has_miss |= controllers_.at(layer).record_size(layers[layer].size());
  return has_miss;
}

uint16_t PayloadEncoder::quantize_depths(const viewcast_rgbd_image& image) {
  const float input_unit = read_depths(image, depths_).unit_meters;
  // A unit below the input's could not state the largest depths. The factor absorbs the rounding error of a float.
  const float unit_micrometers =
      std::max(std::ceil(input_unit * 1e6F * 0.999999F), std::round(options_.depth_step_meters * 1e6F));
  const float scale = input_unit * 1e6F / unit_micrometers;
  const auto max_input = static_cast<uint16_t>(
      std::min({std::round(options_.max_depth_meters / input_unit), (UINT16_MAX + 0.25F) / scale, float{UINT16_MAX}}));
  for (uint16_t& depth : depths_) {
    // NOLINTNEXTLINE(bugprone-incorrect-roundings): the value is not negative, and this form is vectorized.
    const auto units = static_cast<int>((static_cast<float>(depth) * scale) + 0.5F);
    const int range_mask = (depth - max_input - 1) >> 31;
    depth = static_cast<uint16_t>(units & range_mask);
  }
  return static_cast<uint16_t>(unit_micrometers);
}

// The corner stays on the lattice of layer 0, so its samples do not shift from frame to frame as the subject moves.
PayloadEncoder::Crop PayloadEncoder::crop_depths(size_t width, size_t height) {
  std::vector<uint16_t> column_masks(width);
  std::vector<uint16_t> row_masks(height);
  for (size_t y = 0; y < height; ++y) {
    uint16_t row_mask = 0;
    for (size_t x = 0; x < width; ++x) {
      const uint16_t depth = depths_[(y * width) + x];
      column_masks[x] |= depth;
      row_mask |= depth;
    }
    row_masks[y] = row_mask;
  }
  const auto find_range = [step = size_t{1} << (options_.layer_count - 1)](std::span<const uint16_t> masks) {
    while (masks.size() > 1 && masks.back() == 0) masks = masks.first(masks.size() - 1);
    size_t start = 0;
    while (start + 1 < masks.size() && masks[start] == 0) ++start;
    start -= start % step;
    return std::pair(start, masks.size() - start);
  };
  Crop crop;
  std::tie(crop.left, crop.width) = find_range(column_masks);
  std::tie(crop.top, crop.height) = find_range(row_masks);
  for (size_t y = 0; y < crop.height; ++y) {
    std::memmove(&depths_[y * crop.width], &depths_[((crop.top + y) * width) + crop.left],
                 crop.width * sizeof(uint16_t));
  }
  depths_.resize(crop.width * crop.height);
  return crop;
}

}  // namespace viewcast::rgbd
