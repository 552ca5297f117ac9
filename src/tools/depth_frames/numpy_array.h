// Decodes a depth image in NumPy's format .npy, of any version, byte order and memory order.
#pragma once

#include "tools/depth_frames/image_file.h"

namespace viewcast::capture {

inline constexpr std::string_view kNumpySignature = "\x93NUMPY";

// Integers are depth units, and floating-point values are metres. A depth that 16 bits cannot hold becomes 0. Throws
// InputError, naming `path`.
Image<uint16_t> decode_numpy_array(const std::filesystem::path& path, std::string_view content);

}  // namespace viewcast::capture
