// Any bytes are rejected, or decode within the limits. Used as pixels, they keep their mask. A damaged stream of those
// pixels reaches the decoder's later stages, which random bytes rarely do.
#include <algorithm>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "sdk/wavelet/image_codec.h"

namespace viewcast::wavelet {
namespace {

size_t count_decoded_pixels(ByteSpan bytes, int reduction) {
  DecodedImage image;
  ImageDecoder().decode_image(bytes, reduction, image);
  VIEWCAST_ASSERT(image.colors.pixels.size() <= kMaxBoxPixelCount);
  return image.depths.pixels.size() - std::ranges::count(image.depths.pixels, 0);
}

void check_round_trip(ByteSpan bytes) {
  const int width = 1 + (bytes[0] % 80);
  const int color_level = bytes[1] % (kMaxColorLevel + 1);
  const size_t color_stride = (size_t{3} * width) << color_level;
  const auto height = static_cast<int>(std::min<size_t>((bytes.size() / color_stride) >> color_level, 80));
  if (height == 0) return;
  std::vector<uint16_t> depths(static_cast<size_t>(width) * height);
  std::memcpy(depths.data(), bytes.data(), depths.size() * sizeof(uint16_t));
  ByteVector stream(100 + bytes.size());
  const EncodingResult result =
      ImageEncoder().encode_image({width, height, depths.data(), color_level, bytes.data(), color_stride}, {}, stream);
  VIEWCAST_ASSERT(result.status == CodecStatus::kOk);
  VIEWCAST_ASSERT(count_decoded_pixels(ByteSpan(stream).first(result.size), 0) ==
                  depths.size() - std::ranges::count(depths, 0));
  stream[bytes[2] % stream.size()] ^= bytes.back();
  count_decoded_pixels(stream, bytes[1] >> 6);
}

}  // namespace
}  // namespace viewcast::wavelet

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::wavelet::count_decoded_pixels({data, size}, 0);
  if (size >= 3) viewcast::wavelet::check_round_trip({data, size});
  return 0;
}
