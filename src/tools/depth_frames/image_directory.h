// A recording that is stored as depth and colour images. docs/capture.md lists the layouts that it recognizes.
//
// The words "depth", "color" and "rgb" in a file's relative path tell its kind, or else its pixel format does. Masks
// and infrared images are ignored. The last number in a file's name orders it. Images are paired by equal numbers, or
// by the nearest one if the numbers are timestamps.
#pragma once

#include <filesystem>

#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

struct DirectoryOptions {
  std::filesystem::path path;
  std::filesystem::path intrinsics_file;   // Empty to search the directory.
  std::optional<float> depth_unit_meters;  // Replaces that of the intrinsics file.
};

// The median difference between consecutive rising `numbers`. Infinite if there are fewer than two.
double compute_median_step(const std::vector<double>& numbers);

// Every function throws InputError, naming the file.
class ImageDirectory {
 public:
  static constexpr size_t kMaxFileCount = 1'000'000;

  explicit ImageDirectory(const DirectoryOptions& options);

  [[nodiscard]] size_t get_frame_count() const { return pairs_.size(); }
  [[nodiscard]] size_t get_unpaired_count() const { return unpaired_count_; }
  // The number in the name of each frame's depth image. They rise.
  [[nodiscard]] const std::vector<double>& get_frame_numbers() const { return frame_numbers_; }
  [[nodiscard]] DepthFrame load_frame(size_t index) const;

 private:
  struct ImagePair {
    std::filesystem::path depth_path;
    std::filesystem::path color_path;  // Empty if the directory has no colour images.
  };

  std::vector<ImagePair> pairs_;
  std::vector<double> frame_numbers_;
  size_t unpaired_count_ = 0;  // Depth images without a colour image, which are omitted.
  SensorModel sensor_;
};

}  // namespace viewcast::capture
