// The GStreamer sink's scan of a key frame must find the same NAL units as a search for whole start codes.
#include <algorithm>
#include <array>

#include "core/base/error.h"
#include "gstreamer/nal_unit_types.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace viewcast::gstreamer;
  constexpr std::array<uint8_t, 3> kStartCode{0, 0, 1};
  const std::span payload(data, size);
  NalUnitTypes expected_h264_types;
  NalUnitTypes expected_h265_types;
  for (size_t index = 0; index + kStartCode.size() < size; ++index) {
    if (!std::ranges::equal(payload.subspan(index, kStartCode.size()), kStartCode)) continue;
    const uint8_t header = payload[index + kStartCode.size()];
    expected_h264_types.set(header % 32);
    expected_h265_types.set(header / 2 % 64);
  }
  VIEWCAST_ASSERT(find_nal_unit_types(payload, /*is_h264=*/true) == expected_h264_types);
  VIEWCAST_ASSERT(find_nal_unit_types(payload, /*is_h264=*/false) == expected_h265_types);
  return 0;
}
