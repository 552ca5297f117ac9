#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <string_view>

namespace viewcast::gstreamer {

using NalUnitTypes = std::bitset<64>;  // Indexed by nal_unit_type.

// Returns the type of every NAL unit in `payload`, an Annex B byte stream of H.264, or of H.265 if is_h264 is false.
inline NalUnitTypes find_nal_unit_types(std::span<const uint8_t> payload, bool is_h264) {
  NalUnitTypes types;
  const std::string_view bytes(reinterpret_cast<const char*>(payload.data()), payload.size());
  for (size_t index = bytes.find('\1', 2); index < bytes.size() && index + 1 < bytes.size();
       index = bytes.find('\1', index + 1)) {
    if (bytes[index - 2] == 0 && bytes[index - 1] == 0)
      types.set(is_h264 ? payload[index + 1] & 0x1F : (payload[index + 1] >> 1) & 0x3F);
  }
  return types;
}

}  // namespace viewcast::gstreamer
