/* libviewcast-rgbd: encodes a depth camera's images as the layered depth-plus-colour payload, and decodes any prefix of
 * its layers to points. It does not need libviewcast.
 *
 * One thread at a time may use a handle. Zero-initialize every struct before setting its fields.
 */
#ifndef VIEWCAST_RGBD_H
#define VIEWCAST_RGBD_H

/* NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*): this header is C. */
#include <string.h>

#include "viewcast/viewcast.h"

#ifdef __cplusplus
extern "C" {
#endif

/* The message of the calling thread's last error in this library. Valid until that thread's next error. */
VIEWCAST_API const char* viewcast_rgbd_get_last_error(void);

typedef struct viewcast_rgbd_layers {
  const void* payloads[VIEWCAST_MAX_LAYER_COUNT]; /* From layer 0 on. */
  size_t payload_sizes[VIEWCAST_MAX_LAYER_COUNT];
  size_t layer_count;
} viewcast_rgbd_layers;

/* ---- Encoder ---- */

typedef struct viewcast_rgbd_encoder viewcast_rgbd_encoder;

/* 0 selects a field's default. */
typedef struct viewcast_rgbd_encoder_options {
  uint32_t layer_count;    /* 1 to 4. Each layer doubles the resolution; the default, 3, starts at a quarter. */
  uint32_t color_quality;  /* JPEG's, 1 to 100. The default is 70. */
  float depth_step_meters; /* Depths are rounded to this, or to the image's unit if that is larger. Default: 0.002. */
  float max_depth_meters;  /* Farther pixels are background. By default there is no limit. */
} viewcast_rgbd_encoder_options;

/* The depth camera's calibration, with OpenCV's conventions for the intrinsics. */
typedef struct viewcast_rgbd_camera {
  viewcast_pose pose;              /* In the shared space. It looks along -Z, and the image's top is toward +Y. */
  float focal_length_pixels[2];    /* fx, fy. */
  float principal_point_pixels[2]; /* cx, cy. The centre of the top left pixel is 0, 0. */
  float distortion[8];             /* k1, k2, p1, p2, k3, k4, k5, k6. */
} viewcast_rgbd_camera;

/* One byte per channel, in sRGB. Alpha is ignored. */
typedef enum viewcast_rgbd_color_format {
  VIEWCAST_RGBD_COLOR_RGB = 0,
  VIEWCAST_RGBD_COLOR_BGR = 1,
  VIEWCAST_RGBD_COLOR_RGBA = 2,
  VIEWCAST_RGBD_COLOR_BGRA = 3
} viewcast_rgbd_color_format;

typedef struct viewcast_rgbd_image {
  uint32_t width; /* width * height is at most 4,194,304. */
  uint32_t height;
  const void* depths;      /* A uint16_t per pixel: the distance along the optical axis, or 0 for no point. */
  const uint8_t* colors;   /* Registered to the depth image, and of the same size. */
  uint32_t color_format;   /* A viewcast_rgbd_color_format. */
  float depth_unit_meters; /* 0 selects 0.001. */
  size_t depth_stride;     /* Bytes from one row to the next; 0 if rows have no padding. */
  size_t color_stride;
} viewcast_rgbd_image;

VIEWCAST_API viewcast_result viewcast_rgbd_encoder_create(const viewcast_rgbd_encoder_options* options,
                                                          viewcast_rgbd_encoder** encoder);
VIEWCAST_API void viewcast_rgbd_encoder_destroy(viewcast_rgbd_encoder* encoder);

/* Later frames have only their first layer_count layers. Layer k is coded more coarsely than the options state if it
 * would exceed target_sizes[k] bytes, by up to 64 times the depth step. A size of 0 sets no limit. */
VIEWCAST_API viewcast_result viewcast_rgbd_encoder_set_target_sizes(viewcast_rgbd_encoder* encoder,
                                                                    const size_t* target_sizes, size_t layer_count);

/* The largest error of any depth in the last encoded frame. */
VIEWCAST_API float viewcast_rgbd_encoder_get_depth_error_meters(const viewcast_rgbd_encoder* encoder);

/* Sets the layers and their target sizes from the publisher's advice. Call it before encoding each frame. It needs
 * libviewcast. */
static inline viewcast_result viewcast_rgbd_encoder_follow_advice(viewcast_rgbd_encoder* encoder,
                                                                  viewcast_publisher* publisher) {
  size_t sizes[VIEWCAST_MAX_LAYER_COUNT] = {0};
  viewcast_publisher_status status;
  viewcast_layer_advice advice;
  viewcast_result result = viewcast_publisher_get_status(publisher, &status);
  size_t count = 0;
  for (; result == VIEWCAST_OK && (count == 0 || count < status.requested_layer_count); ++count) {
    result = viewcast_publisher_get_layer_advice(publisher, count, &advice);
    sizes[count] = (size_t)((double)advice.target_bits_per_second / 8 / status.frames_per_second);
    if (advice.max_keyframe_size != 0 && (sizes[count] == 0 || sizes[count] > advice.max_keyframe_size)) {
      sizes[count] = advice.max_keyframe_size;
    }
  }
  return result == VIEWCAST_OK ? viewcast_rgbd_encoder_set_target_sizes(encoder, sizes, count) : result;
}

/* Every layer is a key frame. The payloads are valid until the encoder's next call. */
VIEWCAST_API viewcast_result viewcast_rgbd_encode_image(viewcast_rgbd_encoder* encoder,
                                                        const viewcast_rgbd_camera* camera,
                                                        const viewcast_rgbd_image* image, viewcast_rgbd_layers* layers);

/* Calls viewcast_publisher_publish_frame, so it needs libviewcast, and viewcast_get_last_error has its error. */
static inline viewcast_result viewcast_rgbd_publish_layers(viewcast_publisher* publisher,
                                                           const viewcast_rgbd_layers* layers, int64_t capture_time_us,
                                                           int64_t tick_time_us) {
  viewcast_layer list[VIEWCAST_MAX_LAYER_COUNT];
  viewcast_outgoing_frame frame;
  memset(list, 0, sizeof(list));
  memset(&frame, 0, sizeof(frame));
  for (size_t index = 0; index < VIEWCAST_MAX_LAYER_COUNT; ++index) {
    list[index].payload = layers->payloads[index];
    list[index].payload_size = layers->payload_sizes[index];
    list[index].is_keyframe = true;
  }
  frame.payload = list[0].payload;
  frame.payload_size = list[0].payload_size;
  frame.capture_time_us = capture_time_us;
  frame.tick_time_us = tick_time_us;
  frame.is_keyframe = true;
  frame.upper_layers = &list[1];
  frame.upper_layer_count = layers->layer_count - 1;
  return viewcast_publisher_publish_frame(publisher, &frame);
}

/* ---- Foreground extraction ---- */

typedef struct viewcast_rgbd_extractor viewcast_rgbd_extractor;

/* The capture volume is a box in the coordinates of the camera's pose, and its bottom is the floor. Without one, all
 * six values are 0. */
typedef struct viewcast_rgbd_extractor_options {
  float volume_min_meters[3];
  float volume_max_meters[3];
} viewcast_rgbd_extractor_options;

/* An extractor serves one camera. */
VIEWCAST_API viewcast_result viewcast_rgbd_extractor_create(const viewcast_rgbd_extractor_options* options,
                                                            viewcast_rgbd_extractor** extractor);
VIEWCAST_API void viewcast_rgbd_extractor_destroy(viewcast_rgbd_extractor* extractor);

/* Adds an image of the empty room; about 30 show the sensor's noise. Its colours are not read. All later images must
 * have its size and depth unit. A camera that has moved needs a new extractor. */
VIEWCAST_API viewcast_result viewcast_rgbd_learn_background(viewcast_rgbd_extractor* extractor,
                                                            const viewcast_rgbd_image* image);

/* Sets `foreground` to `image`, but with a depth of 0 for the learned room, the floor, points outside the capture
 * volume, flying pixels and specks of noise. Its depths are valid until the extractor's next call. */
VIEWCAST_API viewcast_result viewcast_rgbd_extract_foreground(viewcast_rgbd_extractor* extractor,
                                                              const viewcast_rgbd_camera* camera,
                                                              const viewcast_rgbd_image* image,
                                                              viewcast_rgbd_image* foreground);

/* ---- Decoder ---- */

typedef struct viewcast_rgbd_decoder viewcast_rgbd_decoder;

typedef struct viewcast_rgbd_point_cloud {
  const float* positions; /* x, y and z of each point, in the shared space. */
  const uint8_t* colors;  /* Red, green and blue of each point. */
  size_t point_count;
  float point_spacing_meters; /* The mean distance between neighbouring points on a surface that faces the camera. */
} viewcast_rgbd_point_cloud;

VIEWCAST_API viewcast_result viewcast_rgbd_decoder_create(viewcast_rgbd_decoder** decoder);
VIEWCAST_API void viewcast_rgbd_decoder_destroy(viewcast_rgbd_decoder* decoder);

/* Decodes the first layers of one frame of any camera. The points are valid until the decoder's next call. A malformed
 * payload is VIEWCAST_ERROR_INVALID_ARGUMENT. */
VIEWCAST_API viewcast_result viewcast_rgbd_decode_layers(viewcast_rgbd_decoder* decoder,
                                                         const viewcast_rgbd_layers* layers,
                                                         viewcast_rgbd_point_cloud* cloud);

/* The layers of a frame that a viewer has received. */
static inline viewcast_rgbd_layers viewcast_rgbd_get_layers(const viewcast_frame* frame) {
  viewcast_rgbd_layers layers = {{frame->payload}, {frame->payload_size}, 1 + frame->upper_layer_count};
  for (size_t index = 1; index < layers.layer_count; ++index) {
    layers.payloads[index] = frame->upper_layers[index - 1].payload;
    layers.payload_sizes[index] = frame->upper_layers[index - 1].payload_size;
  }
  return layers;
}

/* ---- Dancers ---- */

#define VIEWCAST_RGBD_MAX_DANCER_COUNT 64

/* The first dancer_count positions are the payload of a site's track "dancers". */
typedef struct viewcast_rgbd_dancers {
  float positions[VIEWCAST_RGBD_MAX_DANCER_COUNT][3]; /* x, y and z, on the floor. */
  size_t dancer_count;
} viewcast_rgbd_dancers;

/* Finds the dancers in one simultaneous frame of each of frame_count cameras, as encoded or as received. It reads only
 * layer 0. The frames must have no background but the floor. Dancers within about 0.6 m count as one. */
VIEWCAST_API viewcast_result viewcast_rgbd_locate_dancers(const viewcast_rgbd_layers* frames, size_t frame_count,
                                                          float floor_height_meters, viewcast_rgbd_dancers* dancers);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*) */

#endif
