// Decodes image files. Every function throws InputError, naming the file.
#pragma once

#include <filesystem>
#include <vector>

namespace viewcast::capture {

template <typename Sample>
struct Image {
  int width = 0;
  int height = 0;
  std::vector<Sample> samples;
  bool is_in_millimeters = false;  // The file has floating-point metres, which were converted.
};

// A 16-bit PNG with one channel, or a NumPy array of integers, or of floating-point metres.
Image<uint16_t> load_depth_image(const std::filesystem::path& path);
// A PNG, JPEG, BMP, PPM, TIFF or WebP file of any bit depth, as red, green and blue.
Image<uint8_t> load_color_image(const std::filesystem::path& path);

// Whether the image has one channel of more than 8 bits.
bool has_depth_format(const std::filesystem::path& path);

}  // namespace viewcast::capture
