// Decodes any prefix of a depth-plus-colour payload's layers to points in the shared space.
#pragma once

#include "sdk/rgbd/color_codec.h"
#include "sdk/rgbd/depth_codec.h"
#include "viewcast/rgbd.h"

namespace viewcast::rgbd {

class PayloadDecoder {
 public:
  // The result is valid until the next call. Throws InputError.
  const viewcast_rgbd_point_cloud& decode_layers(std::span<const ByteSpan> buffers);
  // Of the last result, in the shared space.
  [[nodiscard]] const Calibration& get_calibration() const { return calibration_; }

 private:
  void unproject_pixels(const PayloadHeader& header, size_t layer_count);

  DepthDecoder depth_decoder_;
  std::vector<uint16_t> depths_;
  RgbImage image_;
  std::vector<float> positions_;
  ByteVector colors_;
  Calibration calibration_;
  viewcast_rgbd_point_cloud cloud_{};
};

}  // namespace viewcast::rgbd
