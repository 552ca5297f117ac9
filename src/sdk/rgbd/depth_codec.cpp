#include "sdk/rgbd/depth_codec.h"

#include <fmt/core.h>
#include <isa-l/igzip_lib.h>

#include <algorithm>

#include "core/base/error.h"

namespace viewcast::rgbd {
namespace {

constexpr int kZeroResidualSymbol = 128;
constexpr int kEscapeSymbol = 255;
constexpr size_t kMaxSymbolSize = 3;

// Clamps `previous` to the range of the neighbours that are foreground. Unlike a mean, that is a depth that the sensor
// has reported, which matters for one that quantizes disparity. Subtracting 1 makes background the largest value.
[[gnu::always_inline]] inline int predict_depth(int first, int second, int previous) {
  const auto minimum = static_cast<uint16_t>(std::min<uint16_t>(first - 1, second - 1) + 1);
  const int maximum = static_cast<uint16_t>(std::max(first, second) - 1) + 1;
  return std::max<int>(minimum, std::min(previous, maximum));
}

// Calls code_pixel(depth, prediction) for the pixels of `layer`, in the order of their symbols.
template <typename CodePixel>
void visit_layer(const PayloadHeader& header, size_t layer, std::span<uint16_t> depths, CodePixel code_pixel) {
  const int width = header.width;
  const int height = header.height;
  const int step = header.get_step(layer);
  int previous = 0;
  const auto visit_pixel = [&](int index, int first, int second) {
    const int depth = code_pixel(depths[index], predict_depth(first, second, previous));
    previous = depth != 0 ? depth : previous;
  };
  if (layer == 0) {
    for (int y = 0; y < height; y += step) {
      for (int x = 0; x < width; x += step) visit_pixel((y * width) + x, 0, 0);
    }
    return;
  }
  const auto visit_midpoint = [&](int index, int offset, bool has_second) {
    visit_pixel(index, depths[index - offset], has_second ? depths[index + offset] : 0);
  };
  for (int y = 0; y < height; y += 2 * step) {
    for (int x = step; x < width; x += 2 * step) visit_midpoint((y * width) + x, step, x + step < width);
  }
  for (int y = step; y < height; y += 2 * step) {
    for (int x = 0; x < width; x += step) visit_midpoint((y * width) + x, step * width, y + step < height);
  }
}

}  // namespace

DepthDecoder::DepthDecoder() : state_(std::make_unique<inflate_state>()) {}

DepthDecoder::~DepthDecoder() = default;

void DepthDecoder::decode_layer(const PayloadHeader& header, size_t layer, ByteSpan section,
                                std::span<uint16_t> depths) {
  // Large enough for any symbols, so that the loop needs no bounds check.
  symbols_.resize(kMaxSymbolSize * depths.size());
  isal_inflate_init(state_.get());
  state_->crc_flag = ISAL_ZLIB;
  state_->next_in = const_cast<uint8_t*>(section.data());
  state_->avail_in = section.size();
  state_->next_out = symbols_.data();
  state_->avail_out = symbols_.size();
  if (isal_inflate_stateless(state_.get()) != ISAL_DECOMP_OK) {
    throw InputError(
        fmt::format("the depth section of layer {} is not a zlib stream of at most {} bytes", layer, symbols_.size()));
  }
  const uint8_t* cursor = symbols_.data();
  visit_layer(header, layer, depths, [&cursor](uint16_t& depth, int prediction) {
    const int symbol = *cursor++;
    if (symbol == kEscapeSymbol) {
      depth = static_cast<uint16_t>(cursor[0] | cursor[1] << 8);
      cursor += 2;
    } else {
      depth = symbol == 0 ? 0 : static_cast<uint16_t>(prediction + symbol - kZeroResidualSymbol);
    }
    return depth;
  });
  if (cursor != state_->next_out) {
    throw InputError(fmt::format("the depth section of layer {} does not fit an image of {} by {} pixels", layer,
                                 header.width, header.height));
  }
}

}  // namespace viewcast::rgbd
