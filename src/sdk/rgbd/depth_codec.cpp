#include "sdk/rgbd/depth_codec.h"

#include <fmt/core.h>
#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "core/base/error.h"

namespace viewcast::rgbd {
namespace {

// Matches are then runs. In sensor noise, a match at a longer distance costs more bits than its literals.
constexpr uint16_t kHistoryBitCount = 1;
constexpr int kZeroResidualSymbol = 128;
constexpr int kEscapeSymbol = 255;
constexpr size_t kMaxSymbolSize = 3;
constexpr std::array kResidualSteps = {1, 3, 7, 15, 31, 65};
constexpr unsigned kStepPeriod = 1024;  // In pixels.

// For each symbol, what rounding its residual to a multiple of `step` adds to the depth.
std::array<int, kEscapeSymbol> make_rounding_table(int step) {
  std::array<int, kEscapeSymbol> changes{};
  for (int symbol = 1; symbol < kEscapeSymbol; ++symbol) {
    const auto multiple = static_cast<int>(std::lround(static_cast<double>(symbol - kZeroResidualSymbol) / step));
    changes[symbol] = std::clamp(kZeroResidualSymbol + (multiple * step), 1, kEscapeSymbol - 1) - symbol;
  }
  return changes;
}

// Clamps `previous` to the range of the neighbours that are foreground. Unlike a mean, that is a depth that the sensor
// has reported, which matters for one that quantizes disparity. Subtracting 1 makes background the largest value.
[[gnu::always_inline]] inline int predict_depth(int first, int second, int previous) {
  const auto minimum = static_cast<uint16_t>(std::min<uint16_t>(first - 1, second - 1) + 1);
  const int maximum = static_cast<uint16_t>(std::max(first, second) - 1) + 1;
  return std::max<int>(minimum, std::min(previous, maximum));
}

// Calls code_pixel(depth, prediction) for the pixels of `layer`, in the order of their symbols.
template <typename Depth, typename CodePixel>
void visit_layer(const PayloadHeader& header, size_t layer, std::span<Depth> depths, CodePixel code_pixel) {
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

DepthEncoder::DepthEncoder() : stream_(std::make_unique<isal_zstream>()), level_buffer_(ISAL_DEF_LVL1_DEFAULT) {}

DepthEncoder::~DepthEncoder() = default;

// A single step makes the size jump wherever it meets the sensor's own quantization. So runs of pixels alternate
// between the two nearest steps of kResidualSteps, and the size is continuous in mean_step.
int DepthEncoder::round_residuals(const PayloadHeader& header, size_t layer, double mean_step,
                                  std::span<uint16_t> depths) {
  size_t index = 1;
  while (index + 1 < kResidualSteps.size() && kResidualSteps[index] < mean_step) ++index;
  const int fine_step = kResidualSteps[index - 1];
  const int coarse_step = kResidualSteps[index];
  const double coarse_share = std::log(mean_step / fine_step) / std::log(static_cast<double>(coarse_step) / fine_step);
  const auto coarse_pixel_count = static_cast<unsigned>(coarse_share * kStepPeriod);
  const std::array tables = {make_rounding_table(fine_step), make_rounding_table(coarse_step)};
  unsigned pixel_index = 0;
  visit_layer(header, layer, depths, [&](uint16_t& depth, int prediction) {
    const auto& changes = tables[pixel_index++ % kStepPeriod < coarse_pixel_count ? 1 : 0];
    const auto symbol = static_cast<unsigned>(kZeroResidualSymbol + depth - prediction);
    const int rounded_depth = depth + (depth != 0 && symbol < kEscapeSymbol ? changes[symbol] : 0);
    if (rounded_depth > 0 && rounded_depth <= UINT16_MAX) depth = static_cast<uint16_t>(rounded_depth);
    return depth;
  });
  return coarse_step / 2;
}

ByteVector DepthEncoder::encode_layer(const PayloadHeader& header, size_t layer, std::span<const uint16_t> depths) {
  symbols_.resize(kMaxSymbolSize * depths.size());
  uint8_t* cursor = symbols_.data();
  visit_layer(header, layer, depths, [&cursor](int depth, int prediction) {
    const int symbol = kZeroResidualSymbol + depth - prediction;
    const int foreground_mask = depth == 0 ? 0 : -1;
    if (static_cast<unsigned>((symbol - 1) & foreground_mask) < kEscapeSymbol - 1) {
      *cursor++ = static_cast<uint8_t>(symbol & foreground_mask);
    } else {
      for (const int value : {kEscapeSymbol, depth, depth >> 8}) *cursor++ = static_cast<uint8_t>(value);
    }
    return depth;
  });
  return compress_symbols(cursor - symbols_.data());
}

ByteVector DepthEncoder::compress_symbols(size_t size) {
  // Incompressible input is stored, with 5 bytes more per 64 KiB.
  ByteVector section(size + (size / 1000) + 64);
  isal_deflate_stateless_init(stream_.get());
  stream_->level = 1;
  stream_->level_buf = level_buffer_.data();
  stream_->level_buf_size = level_buffer_.size();
  stream_->gzip_flag = IGZIP_ZLIB;
  stream_->hist_bits = kHistoryBitCount;
  stream_->next_in = symbols_.data();
  stream_->avail_in = size;
  stream_->next_out = section.data();
  stream_->avail_out = section.size();
  const int result = isal_deflate_stateless(stream_.get());
  VIEWCAST_ASSERT(result == COMP_OK);
  section.resize(stream_->total_out);
  return section;
}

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
