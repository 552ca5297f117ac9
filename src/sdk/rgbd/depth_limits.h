// The depths between which each pixel is foreground, from the learned empty room and the capture volume.
//
// A margin that no sensor noise exceeds would cut off the feet. So each pixel has two far limits: a depth below
// `certain` is foreground, and one below `possible` is foreground only close to a certain region.
#pragma once

#include <Eigen/Geometry>
#include <deque>
#include <optional>

#include "sdk/rgbd/image_input.h"

namespace viewcast::rgbd {

// One entry for each pixel, in the image's depth unit. The limits are exclusive.
struct DepthLimits {
  std::vector<uint16_t> nearest;
  std::vector<uint16_t> certain;
  std::vector<uint16_t> possible;
};

struct ReadingRange {
  uint16_t nearest = UINT16_MAX;
  uint16_t farthest = 0;  // 0 without a reading.
};

// The latest images of the empty room.
class Background {
 public:
  static constexpr size_t kMaxImageCount = 32;

  // Throws InputError if `format` differs from that of the earlier images.
  void add_image(const DepthFormat& format, std::span<const uint16_t> depths);

  // The bottom of `volume` is the floor. Throws as add_image does.
  [[nodiscard]] DepthLimits compute_limits(const DepthFormat& format, const Calibration& calibration,
                                           const std::optional<Eigen::AlignedBox3f>& volume);

 private:
  void check_format(const DepthFormat& format) const;

  DepthFormat format_;
  std::deque<std::vector<uint16_t>> images_;
  std::vector<ReadingRange> ranges_;  // Of images_, and independent of the calibration. Empty until they are needed.
};

}  // namespace viewcast::rgbd
