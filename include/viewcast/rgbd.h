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
  uint32_t layer_count; /* 1 to 4; the default is 3. Each layer adds about 7 dB, for 3 times the bytes. */
  /* 1 to 100, on JPEG's scale of quantizers. The default is 70, which gives about 45 dB, or less for a foreground of
   * over 80,000 pixels. */
  uint32_t color_quality;
  /* The depth quantizer's step. By default it is 0.75 pixel widths at the mean depth, and follows color_quality. */
  float depth_step_meters;
  float max_depth_meters; /* Farther pixels are background. By default there is no limit. */
} viewcast_rgbd_encoder_options;

/* The depth camera's calibration, with OpenCV's conventions for the intrinsics. */
typedef struct viewcast_rgbd_camera {
  viewcast_pose pose;              /* It looks along -Z, and the image's top is toward +Y. */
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
  const uint8_t* colors;   /* Registered to the depth image, and of its size times any color_scale. */
  uint32_t color_format;   /* A viewcast_rgbd_color_format. */
  float depth_unit_meters; /* 0 selects 0.001. */
  size_t depth_stride;     /* Bytes from one row to the next; 0 if rows have no padding. */
  size_t color_stride;
} viewcast_rgbd_image;

VIEWCAST_API viewcast_result viewcast_rgbd_encoder_create(const viewcast_rgbd_encoder_options* options,
                                                          viewcast_rgbd_encoder** encoder);
VIEWCAST_API void viewcast_rgbd_encoder_destroy(viewcast_rgbd_encoder* encoder);

/* Writes the layer_utilities for the publisher, at most VIEWCAST_MAX_LAYER_COUNT, and returns their count. */
VIEWCAST_API size_t viewcast_rgbd_encoder_get_layer_utilities(const viewcast_rgbd_encoder* encoder, double* utilities);

/* Later frames have only their first layer_count layers. Layer k has exactly target_sizes[k] bytes if it would
 * otherwise be larger, but layer 0 needs about 150. A size of 0 sets no limit. */
VIEWCAST_API viewcast_result viewcast_rgbd_encoder_set_target_sizes(viewcast_rgbd_encoder* encoder,
                                                                    const size_t* target_sizes, size_t layer_count);

/* The largest error of any depth in the last encoded frame. It decodes that frame. */
VIEWCAST_API float viewcast_rgbd_encoder_get_depth_error_meters(const viewcast_rgbd_encoder* encoder);

/* Writes the target size of each layer that the publisher's advice requests, at most VIEWCAST_MAX_LAYER_COUNT. It needs
 * libviewcast. */
static inline viewcast_result viewcast_rgbd_get_advised_sizes(viewcast_publisher* publisher, size_t* sizes,
                                                              size_t* layer_count) {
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
  *layer_count = count;
  return result;
}

/* Sets those sizes. Call it before encoding each frame. */
static inline viewcast_result viewcast_rgbd_encoder_follow_advice(viewcast_rgbd_encoder* encoder,
                                                                  viewcast_publisher* publisher) {
  size_t sizes[VIEWCAST_MAX_LAYER_COUNT] = {0};
  size_t count = 0;
  const viewcast_result result = viewcast_rgbd_get_advised_sizes(publisher, sizes, &count);
  return result == VIEWCAST_OK ? viewcast_rgbd_encoder_set_target_sizes(encoder, sizes, count) : result;
}

/* The camera's pose is relative to its studio, whose origin is the centre of the stage floor. Viewers place the studio
 * by the layout's stage. color_scale is 1, 2 or 4: the colour image has that multiple of the depth image's width and
 * height. Every layer is a key frame. The payloads are valid until the encoder's next call. */
VIEWCAST_API viewcast_result viewcast_rgbd_encode_studio_image(viewcast_rgbd_encoder* encoder,
                                                               const viewcast_rgbd_camera* camera,
                                                               const viewcast_rgbd_image* image, uint32_t color_scale,
                                                               viewcast_rgbd_layers* layers);

/* The same with a color_scale of 1, and a pose in the shared space. Its points do not move with the stage. */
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

/* Places the studio of the frames that are decoded next: a point p of it is at position + R p in the shared space,
 * where R turns by yaw_radians about +Y. Pass the layout's stage of the frame's site. At first both are 0. */
VIEWCAST_API viewcast_result viewcast_rgbd_decoder_set_stage(viewcast_rgbd_decoder* decoder, const float* position,
                                                             float yaw_radians);

/* Whether `stream` is "SITE/INDEX" with site_name as SITE. Site names are ASCII, and ignore letter case. */
static inline bool viewcast_rgbd_is_stream_of_site(const char* stream, const char* site_name) {
  const size_t length = strcspn(stream, "/");
  if (strlen(site_name) != length) return false;
  for (size_t index = 0; index < length; ++index) {
    const int lowercase = stream[index] >= 'A' && stream[index] <= 'Z' ? stream[index] - 'A' + 'a' : stream[index];
    const bool is_letter = lowercase >= 'a' && lowercase <= 'z';
    if (site_name[index] != lowercase && (!is_letter || site_name[index] != lowercase - 'a' + 'A')) return false;
  }
  return true;
}

/* Sets the stage of the site of `stream` from the viewer's layout, or to the origin while the layout lacks that site.
 * Call it before decoding each frame. It calls viewcast_viewer_get_layout, so it needs libviewcast. */
static inline viewcast_result viewcast_rgbd_decoder_follow_layout(viewcast_rgbd_decoder* decoder,
                                                                  viewcast_viewer* viewer, const char* stream) {
  const float origin[3] = {0, 0, 0};
  const float* position = origin;
  float yaw_radians = 0;
  const viewcast_site_layout* sites = NULL;
  size_t site_count = 0;
  viewcast_result result = viewcast_viewer_get_layout(viewer, &sites, &site_count);
  for (size_t index = 0; result == VIEWCAST_OK && index < site_count; ++index) {
    const char* name = sites[index].site_name;
    if (!viewcast_rgbd_is_stream_of_site(stream, name)) continue;
    position = sites[index].stage;
    result = viewcast_viewer_get_stage_yaw(viewer, name, &yaw_radians);
  }
  return result < 0 ? result : viewcast_rgbd_decoder_set_stage(decoder, position, yaw_radians);
}

/* Decodes the first layers of one frame of any camera, to one point for each depth. The points are valid until the
 * decoder's next call. A malformed payload is VIEWCAST_ERROR_INVALID_ARGUMENT. */
VIEWCAST_API viewcast_result viewcast_rgbd_decode_layers(viewcast_rgbd_decoder* decoder,
                                                         const viewcast_rgbd_layers* layers,
                                                         viewcast_rgbd_point_cloud* cloud);

/* The foreground's bounding box, at the resolution of the decoded layers. */
typedef struct viewcast_rgbd_decoded_image {
  viewcast_rgbd_camera camera; /* Of this box and resolution. The pose is in the shared space. */
  viewcast_rgbd_image image;   /* RGBA without row padding. The background's depth and colour are 0. */
  uint32_t color_scale;
} viewcast_rgbd_decoded_image;

/* As viewcast_rgbd_decode_layers, but to images, which keep the colours' full resolution. */
VIEWCAST_API viewcast_result viewcast_rgbd_decode_image(viewcast_rgbd_decoder* decoder,
                                                        const viewcast_rgbd_layers* layers,
                                                        viewcast_rgbd_decoded_image* image);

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
 * layer 0. The frames must have no background but the floor. Dancers within about 0.6 m count as one. The positions are
 * in the coordinates of the cameras' poses. */
VIEWCAST_API viewcast_result viewcast_rgbd_locate_dancers(const viewcast_rgbd_layers* frames, size_t frame_count,
                                                          float floor_height_meters, viewcast_rgbd_dancers* dancers);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*) */

#endif
