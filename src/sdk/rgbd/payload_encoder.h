// Encodes a depth image and its registered colour image as the layers of payload version 3.
//
// The image becomes one embedded stream, in one pass. Each layer ends with its own bit plane, or earlier at its target
// size, and the next one continues from there. Layer 0 must hold the foreground's whole shape. If that takes most of
// its target size, the encoder halves the depth image's resolution until it does not.
#pragma once

#include <memory>

#include "sdk/rgbd/embedded_payload.h"
#include "viewcast/rgbd.h"

namespace viewcast::rgbd {

// Throws InputError, naming the field.
class PayloadEncoder {
 public:
  explicit PayloadEncoder(const viewcast_rgbd_encoder_options& options);

  // The result is valid until the next call.
  const std::vector<ByteVector>& encode_image(const viewcast_rgbd_camera& camera, const viewcast_rgbd_image& image,
                                              PoseSpace pose_space = PoseSpace::kShared, uint32_t color_scale = 1);
  // Later frames have one layer for each entry, of that size at most. An entry of 0 sets no limit.
  void set_target_sizes(std::span<const size_t> target_sizes);
  [[nodiscard]] std::span<const double> get_layer_utilities() const;
  // The largest error of a depth in the last frame.
  [[nodiscard]] float measure_depth_error_meters() const;

 private:
  [[nodiscard]] wavelet::Quantization choose_quantization(const ImageDescription& description, int color_level) const;
  // Sets coded_image_ and stream_.
  wavelet::EncodingResult encode_stream(const wavelet::SourceImage& source, const wavelet::Quantization& quantization,
                                        std::span<const size_t> max_sizes);
  wavelet::SourceImage subsample_image(wavelet::SourceImage image, int max_color_level);
  [[nodiscard]] int get_last_plane(size_t layer) const;
  [[nodiscard]] int get_reduction(size_t layer) const;

  viewcast_rgbd_encoder_options options_;
  std::vector<size_t> target_sizes_;
  int subsampling_level_ = 0;  // Every 2^subsampling_level_-th depth of each row and column is coded.

  wavelet::ImageEncoder image_encoder_;
  std::vector<uint16_t> depths_;
  std::vector<uint16_t> subsampled_depths_;
  std::unique_ptr<uint8_t[]> stream_;  // NOLINT(*-avoid-c-arrays): a vector would write to all of its pages.
  // Of the last frame.
  wavelet::SourceImage coded_image_;
  ImageDescription description_;
  size_t stream_size_ = 0;
  std::vector<ByteVector> layers_;
};

}  // namespace viewcast::rgbd
