// Removes everything but the dancers from a depth image.
//
// 1. DepthLimits classifies each pixel as background, possible foreground or certain foreground.
// 2. A flying pixel, which a sensor interpolates between a silhouette and the surface behind it, becomes background.
// 3. Certain pixels form regions without a step in depth. A region that is smaller than a hand is noise.
// 4. The remaining regions grow into adjacent possible pixels, by at most the length of a foot.
#pragma once

#include "sdk/rgbd/depth_limits.h"

namespace viewcast::rgbd {

// Throws InputError, naming the field.
class ForegroundExtractor {
 public:
  explicit ForegroundExtractor(const viewcast_rgbd_extractor_options& options);

  void learn_background(const viewcast_rgbd_image& image);
  // Returns `image` with depths of 0 in the background. The depths are valid until the next call.
  viewcast_rgbd_image extract_foreground(const viewcast_rgbd_camera& camera, const viewcast_rgbd_image& image);

 private:
  enum class Label : uint8_t { kBackground, kPossible, kCertain, kForeground };
  struct Pixel {
    uint16_t x;
    uint16_t y;
  };
  struct CachedLimits {
    DepthFormat format;
    Calibration calibration;
    DepthLimits limits;
  };

  void classify_pixels(const DepthLimits& limits);
  void remove_flying_pixels();
  void select_regions();
  void add_region(Pixel seed);
  void grow_regions();
  // Labels the neighbours of `pixel` that have `label` and lie on its surface as foreground, and appends them to
  // region_. Returns whether a possible neighbour remains.
  bool add_neighbors(Pixel pixel, Label label);
  // The largest difference between neighbours on one surface, as a share of their depth.
  [[nodiscard]] float get_step_share() const;
  [[nodiscard]] size_t get_index(Pixel pixel) const { return (pixel.y * format_.width) + pixel.x; }

  std::optional<Eigen::AlignedBox3f> volume_;
  Background background_;
  std::optional<CachedLimits> cache_;

  // Of the current image.
  DepthFormat format_;
  float pixel_angle_ = 0;  // The width of a pixel at a depth of 1.
  std::vector<uint16_t> depths_;
  std::vector<Label> labels_;
  std::vector<Pixel> region_;
  std::vector<Pixel> boundary_;  // Foreground pixels beside possible ones.
};

}  // namespace viewcast::rgbd
