// The C API of libviewcast-rgbd.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>

#include "core/base/error.h"
#include "sdk/rgbd/dancer_locator.h"
#include "sdk/rgbd/foreground_extractor.h"
#include "sdk/rgbd/payload_decoder.h"
#include "sdk/rgbd/payload_encoder.h"

struct viewcast_rgbd_encoder {
  viewcast::rgbd::PayloadEncoder encoder;
};

struct viewcast_rgbd_extractor {
  viewcast::rgbd::ForegroundExtractor extractor;
};

struct viewcast_rgbd_decoder {
  viewcast::rgbd::PayloadDecoder decoder;
};

namespace {

using viewcast::InputError;
using viewcast::rgbd::PoseSpace;

thread_local std::array<char, 512> last_error{};

viewcast_result catch_errors(auto call) noexcept try {
  call();
  return VIEWCAST_OK;
} catch (const std::exception& error) {
  static_cast<void>(std::snprintf(last_error.data(), last_error.size(), "%s", error.what()));
  return dynamic_cast<const InputError*>(&error) != nullptr ? VIEWCAST_ERROR_INVALID_ARGUMENT : VIEWCAST_ERROR_SYSTEM;
}

void require_pointers(std::string_view names, const auto*... pointers) {
  if ((!pointers || ...)) throw InputError(fmt::format("{} is NULL", names));
}

viewcast_result encode_image(viewcast_rgbd_encoder* encoder, const viewcast_rgbd_camera* camera,
                             const viewcast_rgbd_image* image, PoseSpace pose_space, uint32_t color_scale,
                             viewcast_rgbd_layers* layers) {
  return catch_errors([&] {
    require_pointers("encoder, camera, image or layers", encoder, camera, image, layers);
    const auto& payloads = encoder->encoder.encode_image(*camera, *image, pose_space, color_scale);
    *layers = {};
    for (const viewcast::ByteVector& payload : payloads) {
      layers->payloads[layers->layer_count] = payload.data();
      layers->payload_sizes[layers->layer_count++] = payload.size();
    }
  });
}

std::vector<viewcast::ByteSpan> list_buffers(const viewcast_rgbd_layers& layers) {
  if (layers.layer_count < 1 || layers.layer_count > VIEWCAST_MAX_LAYER_COUNT)
    throw InputError(fmt::format("layer_count = {}, expected 1 to {}", layers.layer_count, VIEWCAST_MAX_LAYER_COUNT));
  std::vector<viewcast::ByteSpan> buffers;
  for (size_t index = 0; index < layers.layer_count; ++index) {
    require_pointers("a layer's payload", layers.payloads[index]);
    buffers.emplace_back(static_cast<const uint8_t*>(layers.payloads[index]), layers.payload_sizes[index]);
  }
  return buffers;
}

}  // namespace

const char* viewcast_rgbd_get_last_error() {
  return last_error.data();
}

viewcast_result viewcast_rgbd_encoder_create(const viewcast_rgbd_encoder_options* options,
                                             viewcast_rgbd_encoder** encoder) {
  return catch_errors([&] {
    require_pointers("options or encoder", options, encoder);
    *encoder = new viewcast_rgbd_encoder{viewcast::rgbd::PayloadEncoder(*options)};
  });
}

void viewcast_rgbd_encoder_destroy(viewcast_rgbd_encoder* encoder) {
  delete encoder;
}

size_t viewcast_rgbd_encoder_get_layer_utilities(const viewcast_rgbd_encoder* encoder, double* utilities) {
  return std::ranges::copy(encoder->encoder.get_layer_utilities(), utilities).out - utilities;
}

viewcast_result viewcast_rgbd_encoder_set_target_sizes(viewcast_rgbd_encoder* encoder, const size_t* target_sizes,
                                                       size_t layer_count) {
  return catch_errors([&] {
    require_pointers("encoder or target_sizes", encoder, target_sizes);
    encoder->encoder.set_target_sizes({target_sizes, layer_count});
  });
}

float viewcast_rgbd_encoder_get_depth_error_meters(const viewcast_rgbd_encoder* encoder) {
  float error_meters = NAN;
  catch_errors([&] { error_meters = encoder->encoder.measure_depth_error_meters(); });
  return error_meters;
}

viewcast_result viewcast_rgbd_encode_studio_image(viewcast_rgbd_encoder* encoder, const viewcast_rgbd_camera* camera,
                                                  const viewcast_rgbd_image* image, uint32_t color_scale,
                                                  viewcast_rgbd_layers* layers) {
  return encode_image(encoder, camera, image, PoseSpace::kStudio, color_scale, layers);
}

viewcast_result viewcast_rgbd_encode_image(viewcast_rgbd_encoder* encoder, const viewcast_rgbd_camera* camera,
                                           const viewcast_rgbd_image* image, viewcast_rgbd_layers* layers) {
  return encode_image(encoder, camera, image, PoseSpace::kShared, 1, layers);
}

viewcast_result viewcast_rgbd_extractor_create(const viewcast_rgbd_extractor_options* options,
                                               viewcast_rgbd_extractor** extractor) {
  return catch_errors([&] {
    require_pointers("options or extractor", options, extractor);
    *extractor = new viewcast_rgbd_extractor{viewcast::rgbd::ForegroundExtractor(*options)};
  });
}

void viewcast_rgbd_extractor_destroy(viewcast_rgbd_extractor* extractor) {
  delete extractor;
}

viewcast_result viewcast_rgbd_learn_background(viewcast_rgbd_extractor* extractor, const viewcast_rgbd_image* image) {
  return catch_errors([&] {
    require_pointers("extractor or image", extractor, image);
    extractor->extractor.learn_background(*image);
  });
}

viewcast_result viewcast_rgbd_extract_foreground(viewcast_rgbd_extractor* extractor, const viewcast_rgbd_camera* camera,
                                                 const viewcast_rgbd_image* image, viewcast_rgbd_image* foreground) {
  return catch_errors([&] {
    require_pointers("extractor, camera, image or foreground", extractor, camera, image, foreground);
    *foreground = extractor->extractor.extract_foreground(*camera, *image);
  });
}

viewcast_result viewcast_rgbd_decoder_create(viewcast_rgbd_decoder** decoder) {
  return catch_errors([&] {
    require_pointers("decoder", decoder);
    *decoder = new viewcast_rgbd_decoder;
  });
}

void viewcast_rgbd_decoder_destroy(viewcast_rgbd_decoder* decoder) {
  delete decoder;
}

viewcast_result viewcast_rgbd_decoder_set_stage(viewcast_rgbd_decoder* decoder, const float* position,
                                                float yaw_radians) {
  return catch_errors([&] {
    require_pointers("decoder or position", decoder, position);
    decoder->decoder.set_stage({position[0], position[1], position[2]}, yaw_radians);
  });
}

viewcast_result viewcast_rgbd_decode_layers(viewcast_rgbd_decoder* decoder, const viewcast_rgbd_layers* layers,
                                            viewcast_rgbd_point_cloud* cloud) {
  return catch_errors([&] {
    require_pointers("decoder, layers or cloud", decoder, layers, cloud);
    *cloud = decoder->decoder.decode_layers(list_buffers(*layers));
  });
}

viewcast_result viewcast_rgbd_decode_image(viewcast_rgbd_decoder* decoder, const viewcast_rgbd_layers* layers,
                                           viewcast_rgbd_decoded_image* image) {
  return catch_errors([&] {
    require_pointers("decoder, layers or image", decoder, layers, image);
    *image = decoder->decoder.decode_image(list_buffers(*layers));
  });
}

viewcast_result viewcast_rgbd_locate_dancers(const viewcast_rgbd_layers* frames, size_t frame_count,
                                             float floor_height_meters, viewcast_rgbd_dancers* dancers) {
  return catch_errors([&] {
    require_pointers("dancers", dancers);
    if (frame_count > 0) require_pointers("frames", frames);
    if (!std::isfinite(floor_height_meters)) throw InputError("floor_height_meters is not finite");
    viewcast::rgbd::PayloadDecoder decoder;
    viewcast::rgbd::DancerLocator locator(floor_height_meters);
    for (const viewcast_rgbd_layers& frame : std::span(frames, frame_count)) {
      require_pointers("a frame's layer 0", frame.payloads[0]);
      const viewcast::ByteSpan layer(static_cast<const uint8_t*>(frame.payloads[0]), frame.payload_sizes[0]);
      const viewcast_rgbd_point_cloud& cloud = decoder.decode_layers({&layer, 1});
      locator.add_points(cloud, decoder.get_calibration());
    }
    *dancers = locator.take_dancers();
  });
}
