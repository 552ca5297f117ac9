// Encodes a depth image and its registered colour image as the layers of a depth-plus-colour payload. It quantizes the
// depths, and crops both images to the foreground. A frame that misses a layer's target size is encoded once more.
#pragma once

#include "sdk/rgbd/color_codec.h"
#include "sdk/rgbd/depth_codec.h"
#include "sdk/rgbd/rate_controller.h"
#include "viewcast/rgbd.h"

namespace viewcast::rgbd {

// Throws InputError, naming the field.
class PayloadEncoder {
 public:
  explicit PayloadEncoder(const viewcast_rgbd_encoder_options& options);

  std::vector<ByteVector> encode_image(const viewcast_rgbd_camera& camera, const viewcast_rgbd_image& image);
  // Later frames have one layer for each entry, of about that size at most. An entry of 0 sets no limit.
  void set_target_sizes(std::span<const size_t> target_sizes);
  // The largest error of a depth in the last frame.
  [[nodiscard]] float get_depth_error_meters() const { return depth_error_meters_; }

 private:
  struct Crop {
    size_t left = 0;
    size_t top = 0;
    size_t width = 1;
    size_t height = 1;
  };

  // Fills depths_, and returns its unit in micrometres.
  uint16_t quantize_depths(const viewcast_rgbd_image& image);
  Crop crop_depths(size_t width, size_t height);
  std::vector<ByteVector> encode_layers(const PayloadHeader& header, const ColorView& colors);
  // Returns whether any layer missed its target.
  bool record_sizes(std::span<const ByteVector> layers);

  viewcast_rgbd_encoder_options options_;
  DepthEncoder depth_encoder_;
  std::vector<uint16_t> depths_;
  std::vector<uint16_t> rounded_depths_;
  std::array<RateController, VIEWCAST_MAX_LAYER_COUNT> controllers_;
  size_t encoded_layer_count_ = options_.layer_count;
  float depth_error_meters_ = 0;
};

}  // namespace viewcast::rgbd
