// A thin C++17 wrapper of rgbd.h, which documents every call and struct. Bad input is a std::invalid_argument.
#ifndef VIEWCAST_RGBD_HPP
#define VIEWCAST_RGBD_HPP

#include "viewcast/rgbd.h"
#include "viewcast/viewcast.hpp"

namespace viewcast::rgbd {

inline void throw_on_error(viewcast_result result) {
  if (result == VIEWCAST_ERROR_INVALID_ARGUMENT) throw std::invalid_argument(viewcast_rgbd_get_last_error());
  if (result < 0) throw std::runtime_error(viewcast_rgbd_get_last_error());
}

class Encoder {
 public:
  explicit Encoder(const viewcast_rgbd_encoder_options& options = {}) {
    viewcast_rgbd_encoder* handle = nullptr;
    throw_on_error(viewcast_rgbd_encoder_create(&options, &handle));
    handle_.reset(handle);
  }

  [[nodiscard]] std::vector<double> get_layer_utilities() const {
    std::vector<double> utilities(VIEWCAST_MAX_LAYER_COUNT);
    utilities.resize(viewcast_rgbd_encoder_get_layer_utilities(handle_.get(), utilities.data()));
    return utilities;
  }
  void set_target_sizes(const std::vector<size_t>& target_sizes) {
    throw_on_error(viewcast_rgbd_encoder_set_target_sizes(handle_.get(), target_sizes.data(), target_sizes.size()));
  }
  void follow_advice(const Publisher& publisher) {
    throw_on_error(viewcast_rgbd_encoder_follow_advice(handle_.get(), publisher.get_handle()));
  }
  [[nodiscard]] float get_depth_error_meters() const {
    return viewcast_rgbd_encoder_get_depth_error_meters(handle_.get());
  }

  // The payloads are valid until the next call.
  viewcast_rgbd_layers encode_studio_image(const viewcast_rgbd_camera& camera, const viewcast_rgbd_image& image,
                                           uint32_t color_scale = 1) {
    viewcast_rgbd_layers layers{};
    throw_on_error(viewcast_rgbd_encode_studio_image(handle_.get(), &camera, &image, color_scale, &layers));
    return layers;
  }
  viewcast_rgbd_layers encode_image(const viewcast_rgbd_camera& camera, const viewcast_rgbd_image& image) {
    viewcast_rgbd_layers layers{};
    throw_on_error(viewcast_rgbd_encode_image(handle_.get(), &camera, &image, &layers));
    return layers;
  }

 private:
  std::unique_ptr<viewcast_rgbd_encoder, void (*)(viewcast_rgbd_encoder*)> handle_{nullptr,
                                                                                   viewcast_rgbd_encoder_destroy};
};

class Extractor {
 public:
  explicit Extractor(const viewcast_rgbd_extractor_options& options = {}) {
    viewcast_rgbd_extractor* handle = nullptr;
    throw_on_error(viewcast_rgbd_extractor_create(&options, &handle));
    handle_.reset(handle);
  }

  void learn_background(const viewcast_rgbd_image& image) {
    throw_on_error(viewcast_rgbd_learn_background(handle_.get(), &image));
  }
  // The result's depths are valid until the next call.
  viewcast_rgbd_image extract_foreground(const viewcast_rgbd_camera& camera, const viewcast_rgbd_image& image) {
    viewcast_rgbd_image foreground{};
    throw_on_error(viewcast_rgbd_extract_foreground(handle_.get(), &camera, &image, &foreground));
    return foreground;
  }

 private:
  std::unique_ptr<viewcast_rgbd_extractor, void (*)(viewcast_rgbd_extractor*)> handle_{nullptr,
                                                                                       viewcast_rgbd_extractor_destroy};
};

class Decoder {
 public:
  Decoder() {
    viewcast_rgbd_decoder* handle = nullptr;
    throw_on_error(viewcast_rgbd_decoder_create(&handle));
    handle_.reset(handle);
  }

  void set_stage(const float* position, float yaw_radians) {
    throw_on_error(viewcast_rgbd_decoder_set_stage(handle_.get(), position, yaw_radians));
  }

  void follow_layout(const Viewer& viewer, const char* stream) {
    throw_on_error(viewcast_rgbd_decoder_follow_layout(handle_.get(), viewer.get_handle(), stream));
  }

  // The result is valid until the next call.
  viewcast_rgbd_decoded_image decode_image(const viewcast_rgbd_layers& layers) {
    viewcast_rgbd_decoded_image image{};
    throw_on_error(viewcast_rgbd_decode_image(handle_.get(), &layers, &image));
    return image;
  }
  viewcast_rgbd_point_cloud decode_layers(const viewcast_rgbd_layers& layers) {
    viewcast_rgbd_point_cloud cloud{};
    throw_on_error(viewcast_rgbd_decode_layers(handle_.get(), &layers, &cloud));
    return cloud;
  }
  viewcast_rgbd_point_cloud decode_frame(const viewcast_frame& frame) {
    return decode_layers(viewcast_rgbd_get_layers(&frame));
  }

 private:
  std::unique_ptr<viewcast_rgbd_decoder, void (*)(viewcast_rgbd_decoder*)> handle_{nullptr,
                                                                                   viewcast_rgbd_decoder_destroy};
};

inline viewcast_rgbd_dancers locate_dancers(const std::vector<viewcast_rgbd_layers>& frames,
                                            float floor_height_meters = 0) {
  viewcast_rgbd_dancers dancers{};
  throw_on_error(viewcast_rgbd_locate_dancers(frames.data(), frames.size(), floor_height_meters, &dancers));
  return dancers;
}

inline std::vector<size_t> get_advised_sizes(const Publisher& publisher) {
  std::vector<size_t> sizes(VIEWCAST_MAX_LAYER_COUNT);
  size_t layer_count = 0;
  detail::check_result(viewcast_rgbd_get_advised_sizes(publisher.get_handle(), sizes.data(), &layer_count));
  sizes.resize(layer_count);
  return sizes;
}

// As Publisher::publish_frame.
inline void publish_layers(Publisher& publisher, const viewcast_rgbd_layers& layers, int64_t capture_time_us,
                           int64_t tick_time_us = 0) {
  detail::check_result(viewcast_rgbd_publish_layers(publisher.get_handle(), &layers, capture_time_us, tick_time_us));
}

}  // namespace viewcast::rgbd

#endif
