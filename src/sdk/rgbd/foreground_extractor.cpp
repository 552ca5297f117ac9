#include "sdk/rgbd/foreground_extractor.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

namespace viewcast::rgbd {
namespace {

// Neighbours on one surface differ in depth by at most this many pixel widths, which is an incidence of 83 degrees.
constexpr float kMaxSlope = 8;
constexpr float kMinStepShare = 0.015F;  // Of the depth. A high resolution does not lower a sensor's depth noise.
constexpr float kMinRegionSquareMeters = 0.002F;
constexpr size_t kMinRegionPixelCount = 50;
constexpr float kMaxGrowthMeters = 0.25F;

}  // namespace

ForegroundExtractor::ForegroundExtractor(const viewcast_rgbd_extractor_options& options) {
  const Eigen::Vector3f minimum(&options.volume_min_meters[0]);
  const Eigen::Vector3f maximum(&options.volume_max_meters[0]);
  if (minimum == Eigen::Vector3f::Zero() && maximum == minimum) return;
  if (!(minimum.array() < maximum.array()).all()) {
    throw InputError(fmt::format("volume_min_meters = [{}], expected each below that of volume_max_meters = [{}]",
                                 fmt::join(options.volume_min_meters, ", "),
                                 fmt::join(options.volume_max_meters, ", ")));
  }
  volume_.emplace(minimum, maximum);
}

void ForegroundExtractor::learn_background(const viewcast_rgbd_image& image) {
  const DepthFormat format = read_depths(image, depths_);
  background_.add_image(format, depths_);
  cache_.reset();
}

viewcast_rgbd_image ForegroundExtractor::extract_foreground(const viewcast_rgbd_camera& camera,
                                                            const viewcast_rgbd_image& image) {
  const Calibration calibration = read_calibration(camera);
  format_ = read_depths(image, depths_);
  pixel_angle_ = 1 / std::ranges::min(calibration.focal_length_pixels);
  if (!cache_ || cache_->format != format_ || cache_->calibration != calibration)
    cache_ = CachedLimits{format_, calibration, background_.compute_limits(format_, calibration, volume_)};
  classify_pixels(cache_->limits);
  remove_flying_pixels();
  select_regions();
  grow_regions();
  std::ranges::transform(depths_, labels_, depths_.begin(), [](uint16_t depth, Label label) -> uint16_t {
    return label == Label::kForeground ? depth : 0;
  });
  viewcast_rgbd_image foreground = image;
  foreground.depths = depths_.data();
  foreground.depth_stride = 0;
  return foreground;
}

// This function and the next have loops without branches over local spans, which the compiler vectorizes.
void ForegroundExtractor::classify_pixels(const DepthLimits& limits) {
  labels_.resize(depths_.size());
  const std::span labels(labels_);
  const std::span depths(depths_);
  const std::span nearest(limits.nearest);
  const std::span certain(limits.certain);
  const std::span possible(limits.possible);
  for (size_t index = 0; index < labels.size(); ++index) {
    const uint16_t depth = depths[index];
    const int label = static_cast<int>(depth < possible[index]) + static_cast<int>(depth < certain[index]);
    labels[index] = static_cast<Label>(label * static_cast<int>(depth > nearest[index]));
  }
}

// A finger that is one pixel wide is nearer than both of its neighbours, and so stays.
void ForegroundExtractor::remove_flying_pixels() {
  const std::span labels(labels_);
  const std::span depths(depths_);
  const float step_share = get_step_share();
  const auto check_range = [=](size_t begin, size_t end, size_t offset) {
    for (size_t index = begin; index < end; ++index) {
      const int depth = depths[index];
      const int step = static_cast<int>(static_cast<float>(depth) * step_share);
      const int low = std::min<int>(depths[index - offset], depths[index + offset]);
      const int high = std::max<int>(depths[index - offset], depths[index + offset]);
      const bool is_flying = std::min(low, std::min(depth - low, high - depth) - step) > 0;
      labels[index] = static_cast<Label>(static_cast<int>(labels[index]) * static_cast<int>(!is_flying));
    }
  };
  // Most of an image is background, so it is checked in chunks that are skipped unless they have another label.
  constexpr size_t kChunkSize = 128;
  const size_t width = format_.width;
  for (size_t row = 0; row < depths.size(); row += width) {
    for (size_t begin = row; begin < row + width; begin += kChunkSize) {
      const size_t end = std::min(begin + kChunkSize, row + width);
      uint8_t label_bits = 0;
      for (size_t index = begin; index < end; ++index) label_bits |= static_cast<uint8_t>(labels[index]);
      if (label_bits == 0) continue;
      check_range(std::max(begin, row + 1), std::min(end, row + width - 1), 1);
      if (row > 0 && row + width < depths.size()) check_range(begin, end, width);
    }
  }
}

float ForegroundExtractor::get_step_share() const {
  return std::max(kMinStepShare, kMaxSlope * pixel_angle_);
}

void ForegroundExtractor::select_regions() {
  boundary_.clear();
  for (auto label = labels_.begin(); (label = std::find(label, labels_.end(), Label::kCertain)) != labels_.end();) {
    const auto index = static_cast<size_t>(label - labels_.begin());
    add_region({static_cast<uint16_t>(index % format_.width), static_cast<uint16_t>(index / format_.width)});
  }
}

void ForegroundExtractor::add_region(Pixel seed) {
  labels_[get_index(seed)] = Label::kForeground;
  region_.assign(1, seed);
  const size_t earlier_boundary_size = boundary_.size();
  uint64_t depth_sum = 0;
  for (size_t next = 0; next < region_.size();) {
    const Pixel pixel = region_[next++];
    depth_sum += depths_[get_index(pixel)];
    if (add_neighbors(pixel, Label::kCertain)) boundary_.push_back(pixel);
  }
  const auto pixel_count = static_cast<float>(region_.size());
  const float pixel_width_meters = static_cast<float>(depth_sum) / pixel_count * format_.unit_meters * pixel_angle_;
  if (region_.size() < kMinRegionPixelCount ||
      pixel_count * pixel_width_meters * pixel_width_meters < kMinRegionSquareMeters) {
    for (const Pixel pixel : region_) labels_[get_index(pixel)] = Label::kPossible;  // A larger region may reach it.
    boundary_.resize(earlier_boundary_size);
  }
}

void ForegroundExtractor::grow_regions() {
  for (int ring = 1; !boundary_.empty(); ++ring) {
    const float max_depth = kMaxGrowthMeters / (static_cast<float>(ring) * pixel_angle_ * format_.unit_meters);
    region_.clear();
    for (const Pixel pixel : boundary_) {
      if (static_cast<float>(depths_[get_index(pixel)]) <= max_depth) add_neighbors(pixel, Label::kPossible);
    }
    boundary_.swap(region_);
  }
}

bool ForegroundExtractor::add_neighbors(Pixel pixel, Label label) {
  const uint16_t* depth = &depths_[get_index(pixel)];
  Label* own_label = &labels_[get_index(pixel)];
  const int step = static_cast<int>(static_cast<float>(*depth) * get_step_share());
  const auto width = static_cast<int>(format_.width);
  bool has_possible_neighbor = false;
  const auto add_neighbor = [&](int x_offset, int y_offset) {
    const int offset = (y_offset * width) + x_offset;
    if (own_label[offset] == label && std::abs(depth[offset] - *depth) <= step) {
      own_label[offset] = Label::kForeground;
      region_.push_back({static_cast<uint16_t>(pixel.x + x_offset), static_cast<uint16_t>(pixel.y + y_offset)});
    }
    has_possible_neighbor |= own_label[offset] == Label::kPossible;
  };
  if (pixel.x > 0) add_neighbor(-1, 0);
  if (pixel.x + 1 < width) add_neighbor(1, 0);
  if (pixel.y > 0) add_neighbor(0, -1);
  if (pixel.y + size_t{1} < format_.height) add_neighbor(0, 1);
  return has_possible_neighbor;
}

}  // namespace viewcast::rgbd
