// The C API of libviewcast-rgbd.
#include <fmt/core.h>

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
  std::vector<viewcast::ByteVector> payloads;
};

struct viewcast_rgbd_extractor {
  viewcast::rgbd::ForegroundExtractor extractor;
};

struct viewcast_rgbd_decoder {
  viewcast::rgbd::PayloadDecoder decoder;
};

namespace {

using viewcast::InputError;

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

viewcast_result viewcast_rgbd_encoder_set_target_sizes(viewcast_rgbd_encoder* encoder, const size_t* target_sizes,
                                                       size_t layer_count) {
  return catch_errors([&] {
    require_pointers("encoder or target_sizes", encoder, target_sizes);
    encoder->encoder.set_target_sizes({target_sizes, layer_count});
  });
}

float viewcast_rgbd_encoder_get_depth_error_meters(const viewcast_rgbd_encoder* encoder) {
  return encoder->encoder.get_depth_error_meters();
}

viewcast_result viewcast_rgbd_encode_image(viewcast_rgbd_encoder* encoder, const viewcast_rgbd_camera* camera,
                                           const viewcast_rgbd_image* image, viewcast_rgbd_layers* layers) {
  return catch_errors([&] {
    require_pointers("encoder, camera, image or layers", encoder, camera, image, layers);
    encoder->payloads = encoder->encoder.encode_image(*camera, *image);
    *layers = {};
    for (const viewcast::ByteVector& payload : encoder->payloads) {
      layers->payloads[layers->layer_count] = payload.data();
      layers->payload_sizes[layers->layer_count++] = payload.size();
    }
  });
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

viewcast_result viewcast_rgbd_decode_layers(viewcast_rgbd_decoder* decoder, const viewcast_rgbd_layers* layers,
                                            viewcast_rgbd_point_cloud* cloud) {
  return catch_errors([&] {
    require_pointers("decoder, layers or cloud", decoder, layers, cloud);
    if (layers->layer_count < 1 || layers->layer_count > VIEWCAST_MAX_LAYER_COUNT) {
      throw InputError(
          fmt::format("layer_count = {}, expected 1 to {}", layers->layer_count, VIEWCAST_MAX_LAYER_COUNT));
    }
    std::vector<viewcast::ByteSpan> buffers;
    for (size_t index = 0; index < layers->layer_count; ++index) {
      require_pointers("a layer's payload", layers->payloads[index]);
      buffers.emplace_back(static_cast<const uint8_t*>(layers->payloads[index]), layers->payload_sizes[index]);
    }
    *cloud = decoder->decoder.decode_layers(buffers);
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
