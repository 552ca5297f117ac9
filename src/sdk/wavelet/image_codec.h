// An intra-only, embedded code for the foreground of a depth image and its colours. Every prefix that holds the shape
// decodes, and a longer one decodes to a better image, so rate control is truncation.
//
// The stream is one range code of a header, the Shape, and the bit planes of the Transform. Colour may have 2 or 4
// times the resolution of depth. The shape is then enlarged, and depth joins the transform at the level of its own
// resolution.
//
// The module uses no exceptions, no library and no global state. One thread at a time may use an object.
#pragma once

#include "sdk/wavelet/bit_plane_coder.h"

namespace viewcast::wavelet {

inline constexpr int kMaxSide = 8191;  // Of the depth image.
// Of the colour pixels in the foreground's bounding box. A decoder needs up to about 170 bytes for each.
inline constexpr int64_t kMaxBoxPixelCount = 1 << 22;
inline constexpr int kMaxColorLevel = 2;
inline constexpr int kMaxReduction = 3;
inline constexpr float kMinStep = 0.25F;
inline constexpr float kMaxStep = 2000;

enum class CodecStatus : uint8_t {
  kOk,
  kShapeTruncated,  // The buffer or the prefix ends before the shape does.
  kOutOfRange,      // A size, step or level exceeds the limits above.
};

struct SourceImage {
  int width = 0;
  int height = 0;
  const uint16_t* depths = nullptr;  // Without row padding. 0 is background.
  int color_level = 0;               // The colour image has 2^color_level times the width and the height.
  const uint8_t* colors = nullptr;
  size_t color_stride = 0;  // In bytes.
  size_t color_pixel_size = 3;
  std::array<size_t, 3> channel_offsets{0, 1, 2};  // Of red, green and blue in a pixel.
};

// The steps are those of the last bit plane. Their ratio also divides the bytes of every prefix.
struct Quantization {
  float depth_step = 1;  // In depth units.
  float color_step = 3;
  float break_depth_share = 0.03F;  // Neighbours whose depths differ by more lie on different surfaces.
  int last_plane = 0;               // The stream ends where the steps are 2^last_plane times as large.
};

struct EncodingResult {
  CodecStatus status = CodecStatus::kOk;
  size_t size = 0;
  size_t min_prefix_size = 0;
  PlaneSizes plane_sizes{};  // An entry may exceed `size` if the stream ends before that plane does.
};

class ImageEncoder {
 public:
  // Stops when `output` is full, or after the last bit plane. The shape must fit into max_shape_size bytes.
  EncodingResult encode_image(const SourceImage& image, const Quantization& quantization, std::span<uint8_t> output,
                              size_t max_shape_size = SIZE_MAX);

 private:
  Transform transform_;
  BitPlaneCoder<RangeEncoder> bit_planes_;
};

// The foreground's bounding box, in pixels of the source's depth image.
struct Box {
  int left = 0;
  int top = 0;
  int width = 0;
  int height = 0;
};

// Covers the box. The background is 0.
template <typename Pixel>
struct DecodedPlane {
  int width = 0;
  int height = 0;
  std::vector<Pixel> pixels;
};

struct DecodedImage {
  Box box;
  int depth_reduction = 0;  // Pixel (x, y) of `depths` is the box's pixel 2^depth_reduction (x, y).
  DecodedPlane<uint16_t> depths;
  DecodedPlane<uint32_t> colors;  // Red, green, blue and alpha, from the lowest byte.
};

class ImageDecoder {
 public:
  // Divides the colours' width and height by 2^reduction, rounding up, and by more if they would exceed the depths' by
  // over 2^max_color_level. The depths are reduced only as far as they would exceed the colours. Changes `image` only
  // on success.
  CodecStatus decode_image(std::span<const uint8_t> prefix, int reduction, DecodedImage& image,
                           int max_color_level = kMaxColorLevel);

 private:
  Transform transform_;
  BitPlaneCoder<RangeDecoder> bit_planes_;
};

}  // namespace viewcast::wavelet
