// Decodes any prefix of a depth-plus-colour payload's layers, of any version, to images or points in the shared space.
#pragma once

#include "sdk/rgbd/color_codec.h"
#include "sdk/rgbd/depth_codec.h"
#include "sdk/rgbd/embedded_payload.h"
#include "viewcast/rgbd.h"

namespace viewcast::rgbd {

// Throws InputError. A result is valid until the next call.
class PayloadDecoder {
 public:
  // Places the payloads whose pose is relative to their studio.
  void set_stage(const std::array<float, 3>& position, float yaw_radians);

  viewcast_rgbd_decoded_image decode_image(std::span<const ByteSpan> buffers);
  viewcast_rgbd_point_cloud decode_layers(std::span<const ByteSpan> buffers);
  // Of the last result, in the shared space.
  [[nodiscard]] const Calibration& get_calibration() const { return payload_.description.calibration; }

 private:
  void decode_payload(std::span<const ByteSpan> buffers, int max_color_level);
  void decode_jpeg_payload(std::span<const ByteSpan> buffers);
  viewcast_rgbd_point_cloud unproject_pixels();

  std::array<float, 3> stage_position_{};
  float stage_yaw_radians_ = 0;
  EmbeddedDecoder embedded_decoder_;
  DecodedPayload payload_;
  std::vector<float> positions_;
  ByteVector colors_;

  // For versions 1 and 2.
  DepthDecoder depth_decoder_;
  std::vector<uint16_t> lattice_depths_;
  RgbImage jpeg_image_;
};

}  // namespace viewcast::rgbd
