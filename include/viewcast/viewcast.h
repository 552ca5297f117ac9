/* The viewcast client library: publish a camera's frames, or receive synchronized instants of ranked streams.
 *
 * Each handle runs the protocol on its own background thread, so an application that stops calling loses frames and
 * nothing else. Functions may be called from any thread, except that a handle must not be used during or after its
 * destroy call. Only the create, destroy and wait functions block.
 *
 * Times are microseconds on the library's monotonic clock (CLOCK_MONOTONIC; QueryPerformanceCounter on Windows).
 * Space is in metres, right-handed, +Y up, and a pose looks along its -Z axis, as in OpenXR. Strings are UTF-8.
 * Zero-initialize every struct before setting its fields.
 *
 * A later version may append fields to any struct except viewcast_connection_options and viewcast_pose, and values to
 * any enum. A compiled program keeps working: its handles use the struct sizes of the header that it was built with.
 */
#ifndef VIEWCAST_VIEWCAST_H
#define VIEWCAST_VIEWCAST_H

/* NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*): this header is C. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef _WIN32
#define VIEWCAST_API
#else
#define VIEWCAST_API __attribute__((visibility("default")))
#endif

#ifdef __cplusplus
extern "C" {
#endif

#define VIEWCAST_MAX_RANKING_LENGTH 64
#define VIEWCAST_MAX_PAYLOAD_SIZE ((8 << 20) - 64) /* Of all layers of a frame together. */
#define VIEWCAST_MAX_LAYER_COUNT 4
#define VIEWCAST_MAX_CAPTURE_TIME_ERROR_US 10000000

/* Errors are negative. */
typedef enum viewcast_result {
  VIEWCAST_OK = 0,
  VIEWCAST_NO_EVENT = 1,
  VIEWCAST_ERROR_INVALID_ARGUMENT = -1,
  VIEWCAST_ERROR_CONFIGURATION = -2, /* A credential or an address cannot be used. */
  VIEWCAST_ERROR_SYSTEM = -3,
  VIEWCAST_ERROR_REPLACED = -4, /* A newer publisher has the same credential. This one has stopped permanently. */
  VIEWCAST_ERROR_LIMIT = -5     /* A data track exceeds its declared rate, or the uplink share of all tracks. */
} viewcast_result;

/* The message of the calling thread's last error. Valid until that thread's next error. */
VIEWCAST_API const char* viewcast_get_last_error(void);
VIEWCAST_API const char* viewcast_get_version(void);

typedef struct viewcast_connection_options {
  /* "HOST:PORT" of every gateway of the client's own site. Names are resolved in the background, repeatedly. */
  const char* const* gateway_addresses;
  size_t gateway_count;
  /* A camera's credential determines the stream that it publishes. */
  const char* credential_path;
} viewcast_connection_options;

/* ---- Publisher ---- */

typedef struct viewcast_publisher viewcast_publisher;

typedef struct viewcast_publisher_options {
  viewcast_connection_options connection;
  /* The rate of ticks until a gateway has stated the rate of the space. 0 selects 15. */
  double frames_per_second;
  /* The nominal rate of a free-running sensor. With 0, the library measures it in the first 8 exposures. */
  double sensor_frames_per_second;
  /* For ticks that drive a pulse generator: up to 2,000. Their period then differs from the nominal one by at most
   * this much, and they never jump. With 0, ticks reach a moved grid in one step. */
  double max_tick_slew_ppm;
  /* layer_utilities[k] is the value of layers 0 to k to a viewer, as a share of the whole frame's. The values are
   * positive and rising, and the last is 1. layer_count is at most VIEWCAST_MAX_LAYER_COUNT; 0 selects one layer. */
  const double* layer_utilities;
  size_t layer_count;
} viewcast_publisher_options;

typedef struct viewcast_layer {
  const void* payload;
  size_t payload_size;
  bool is_keyframe; /* False if it depends on the same layer of the frame before. */
} viewcast_layer;

/* payload, payload_size and is_keyframe describe layer 0. */
typedef struct viewcast_outgoing_frame {
  const void* payload; /* Copied before the call returns. */
  size_t payload_size;
  /* When the frame was really captured. Must be later than that of the previous frame, and not in the future. */
  int64_t capture_time_us;
  /* The tick that triggered the capture, or 0 for a free-running sensor. Later ticks compensate a constant delay. */
  int64_t tick_time_us;
  /* False if the frame depends on the one before. */
  bool is_keyframe;
  /* Layers 1 and up: at most layer_count - 1. A layer that the previous frame omitted must be a key frame. */
  const viewcast_layer* upper_layers;
  size_t upper_layer_count;
  /* The true capture time is at most this far from capture_time_us: 0 to VIEWCAST_MAX_CAPTURE_TIME_ERROR_US. Like a
   * clock error, it counts against the deadline and the 33 ms window. */
  int64_t capture_time_error_us;
} viewcast_outgoing_frame;

typedef struct viewcast_publisher_status {
  bool is_connected; /* To an active gateway. */
  double frames_per_second;
  uint64_t published_frame_count;
  uint64_t skipped_exposure_count; /* Exposures of a free-running sensor that were selected for no tick. */
  double sensor_frames_per_second; /* The measured rate of a free-running sensor; otherwise 0. */
  int64_t publish_delay_us;        /* The median time from capture to publication, over the last frames. */
  bool has_grid;                   /* Whether ticks and selection follow the capture grid of the space. */
  bool is_replaced;                /* See VIEWCAST_ERROR_REPLACED. */
  size_t requested_layer_count;    /* Up to the highest layer whose advice has is_requested; 0 if nobody watches. */
  bool is_off_air; /* For a tally light: the connected gateway confirms that the stream does not leave the site. */
} viewcast_publisher_status;

/* What the encoder of one layer should produce. Each figure is of that layer alone, and is 0 if no limit is known.
 * Without a gateway, a layer is requested and has no limits. A publisher may ignore all of it. */
typedef struct viewcast_layer_advice {
  /* If it is false, frames may omit the layer and its encoder can rest. Every frame still needs layer 0. */
  bool is_requested;
  /* The mean rate, with key frames, that the paths to the viewers can carry. It may exceed what the encoder needs. */
  uint64_t target_bits_per_second;
  size_t max_frame_size;    /* The largest dependent frame that reaches the viewers in time, in bytes. */
  size_t max_keyframe_size; /* The largest key frame that does. */
} viewcast_layer_advice;

/* Returns without waiting for a gateway. The library connects, reconnects and fails over by itself. */
static inline viewcast_result viewcast_publisher_create(const viewcast_publisher_options* options,
                                                        viewcast_publisher** publisher);
VIEWCAST_API void viewcast_publisher_destroy(viewcast_publisher* publisher);

VIEWCAST_API int64_t viewcast_publisher_get_time_us(viewcast_publisher* publisher);

/* Returns the next tick: later than that of the previous call, and such that its capture is not in the past. Call it
 * once per frame, after triggering the previous one. Ticks continue while no gateway answers. */
VIEWCAST_API int64_t viewcast_publisher_take_tick_us(viewcast_publisher* publisher);

/* Sleeps until time_us. */
VIEWCAST_API void viewcast_publisher_wait_until(viewcast_publisher* publisher, int64_t time_us);

/* For a free-running sensor: tells whether an exposure is the one for a tick, and so should be encoded and published.
 * Call it once for every exposure, in order. The exposures also tell the space where to put its ticks. */
VIEWCAST_API viewcast_result viewcast_publisher_select_exposure(viewcast_publisher* publisher, int64_t capture_time_us,
                                                                bool* is_selected);

/* For a program that dates frames behind an encoder: a picture may be up to lookahead_us older than its capture time.
 * After `air on`, the stream then stays inside the studio for that much longer. The default is 0. */
VIEWCAST_API viewcast_result viewcast_publisher_set_lookahead(viewcast_publisher* publisher, int64_t lookahead_us);

/* Whether the frame that is about to be encoded should be a key frame, in all its layers. Requests are merged and
 * rate-limited. */
VIEWCAST_API bool viewcast_publisher_take_keyframe_request(viewcast_publisher* publisher);
/* The same for one layer. False for a layer that the publisher does not have. */
VIEWCAST_API bool viewcast_publisher_take_layer_keyframe_request(viewcast_publisher* publisher, size_t layer_index);

/* Call it before encoding each frame. layer_index is less than the publisher's layer_count. */
VIEWCAST_API viewcast_result viewcast_publisher_get_layer_advice(viewcast_publisher* publisher, size_t layer_index,
                                                                 viewcast_layer_advice* advice);

/* Succeeds also while no gateway answers: the frame is sent if one answers before the frame's deadline.
 *
 * A program that never calls viewcast_publisher_select_exposure may publish every exposure of a sensor that is faster
 * than the space. While all are key frames, the library sends only the selected ones. */
VIEWCAST_API viewcast_result viewcast_publisher_publish_frame(viewcast_publisher* publisher,
                                                              const viewcast_outgoing_frame* frame);

VIEWCAST_API viewcast_result viewcast_publisher_get_status(viewcast_publisher* publisher,
                                                           viewcast_publisher_status* status);

/* Why no gateway of the site has a session, as a constant string; NULL if one has. The library keeps trying. */
VIEWCAST_API const char* viewcast_publisher_get_connection_error(viewcast_publisher* publisher);

/* ---- Viewer ---- */

typedef struct viewcast_viewer viewcast_viewer;

/* Which frames of an instant were captured within 33 ms of each other. */
typedef enum viewcast_sync_scope {
  VIEWCAST_SYNC_SCOPE_DEFAULT = 0, /* As the space is configured, by default VIEWCAST_SYNC_SCOPE_SPACE. */
  VIEWCAST_SYNC_SCOPE_SITE = 1,    /* Those of each site. The whole instant is within one period plus 33 ms. */
  VIEWCAST_SYNC_SCOPE_SPACE = 2,   /* All. A stream that does not fit is refused as unsynchronized. */
  /* All, but an instant holds the frames of only one site and waits for no other, so near sites appear sooner than
   * distant ones. Keep a stream's last frame until it is refused, or an instant's view omits it. */
  VIEWCAST_SYNC_SCOPE_INDEPENDENT = 3
} viewcast_sync_scope;

typedef struct viewcast_viewer_options {
  viewcast_connection_options connection;
  /* How viewcast_viewer_set_pose ranks streams. NULL selects "coverage"; "contribution" is the reference
   * formula. */
  const char* ranker;
  /* From capture to delivery. 0, or a value above the deadline of the space, selects that of the space. */
  int64_t deadline_us;
  viewcast_sync_scope sync_scope;
  /* Whether a frame may hold only its first layers. Otherwise it holds all of them, or its stream is refused. */
  bool accepts_partial_frames;
} viewcast_viewer_options;

/* Has the memory layout of XrPosef. */
typedef struct viewcast_pose {
  float orientation[4]; /* A quaternion: x, y, z, w. */
  float position[3];
} viewcast_pose;

typedef struct viewcast_viewpoint {
  viewcast_pose pose;
  float fov_radians;       /* The full angle of the cone around the look direction, in (0, 2 pi]. */
  size_t max_stream_count; /* 1 to VIEWCAST_MAX_RANKING_LENGTH. */
  /* The display's pixels across fov_radians. Unless it is 0, a viewer that accepts partial frames gets fewer layers of
   * dancers that appear small. */
  uint32_t resolution_pixels;
  /* Width / height of a rectangular picture whose diagonal spans fov_radians, which is then below pi. The ranker
   * "coverage" ranks no dancer outside it. 0 if the picture is the whole cone. */
  double aspect_ratio;
} viewcast_viewpoint;

typedef struct viewcast_camera_layout {
  uint16_t camera_index;
  viewcast_pose pose;
  float horizontal_fov_radians;
  float vertical_fov_radians;
} viewcast_camera_layout;

typedef struct viewcast_site_layout {
  const char* site_name;
  float stage[3]; /* The centre of the stage floor. */
  const viewcast_camera_layout* cameras;
  size_t camera_count;
  const float* dancer_positions; /* x, y, z of each dancer, on the floor. Without any, one stands at `stage`. */
  size_t dancer_count;
  /* The studio's rotation about +Y, counter-clockwise from above. With `stage`, it places payloads that are relative to
   * the studio. `cameras` and dancer_positions already include it. */
  float stage_yaw_radians;
} viewcast_site_layout;

typedef enum viewcast_event_type {
  VIEWCAST_EVENT_VIEW_SENT = 1,     /* view_id, ranking: the ranking changed. */
  VIEWCAST_EVENT_VIEW_ACKED = 2,    /* view_id: this view and all earlier ones survive a gateway crash. */
  VIEWCAST_EVENT_VIEW_REFUSED = 3,  /* view_id, reason: not in effect in time. It stays requested. */
  VIEWCAST_EVENT_STREAM_STATUS = 4, /* stream, is_granted, reason. Precedes the instants that it affects. */
  VIEWCAST_EVENT_INSTANT = 5        /* view_id, frames: captured within 33 ms of each other. */
} viewcast_event_type;

typedef enum viewcast_reason {
  VIEWCAST_REASON_NONE = 0,
  VIEWCAST_REASON_BANDWIDTH = 1,      /* The paths that meet the deadline have no capacity at this rank. */
  VIEWCAST_REASON_UNREACHABLE = 2,    /* No path meets the deadline, or the path fails, loses or delays frames. */
  VIEWCAST_REASON_OFFLINE = 3,        /* The camera is not publishing. */
  VIEWCAST_REASON_UNSYNCHRONIZED = 4, /* The camera captures outside the 33 ms window. */
  VIEWCAST_REASON_KEYFRAME = 5,       /* The stream waits for a key frame. */
  VIEWCAST_REASON_TIMEOUT = 6         /* Views only: the change did not take effect within 500 ms. */
} viewcast_reason;

typedef enum viewcast_cause {
  VIEWCAST_CAUSE_NONE = 0,
  VIEWCAST_CAUSE_UPLINK_FULL = 1,     /* Of site. */
  VIEWCAST_CAUSE_LINK_FULL = 2,       /* From site to peer_site. */
  VIEWCAST_CAUSE_DOWNLINK_FULL = 3,   /* Of site. */
  VIEWCAST_CAUSE_LAST_HOP_FULL = 4,   /* From the gateway of site to the viewer. */
  VIEWCAST_CAUSE_SITE_DOWN = 5,       /* No gateway of site can be reached. */
  VIEWCAST_CAUSE_PATH_TOO_LONG = 6,   /* The fastest path from site to peer_site takes at least delay_us. */
  VIEWCAST_CAUSE_SLOW_CAMERA = 7,     /* The camera at site needs delay_us from capture to its gateway. */
  VIEWCAST_CAUSE_PATH_LOSSY = 8,      /* The path from site to peer_site loses loss_percent of its packets. */
  VIEWCAST_CAUSE_CLOCK_ERROR = 9,     /* The capture times of site are uncertain by delay_us; 0 if unbounded. */
  VIEWCAST_CAUSE_CAMERA_OFFLINE = 10, /* The camera does not publish to the reachable gateway of site. */
  VIEWCAST_CAUSE_PHASE_GAP = 11,      /* The camera at site captures delay_us from a delivered one at peer_site. */
  VIEWCAST_CAUSE_OFF_AIR = 12,        /* site keeps the stream to itself. */
  VIEWCAST_CAUSE_NO_FRAMES = 13,      /* peer_site has had no usable frame from site for delay_us. No cause is known. */
  VIEWCAST_CAUSE_LATE_FRAMES = 14,    /* Frames from site are complete at peer_site up to delay_us after capture. */
  VIEWCAST_CAUSE_KEYFRAME_WAIT = 15,  /* An upper layer is granted, and waits for a key frame from site. */
  VIEWCAST_CAUSE_LAYER_LIMIT = 16,    /* An upper layer is not requested, for the dancer's distance or a layer limit. */
  VIEWCAST_CAUSE_NOT_PERMITTED = 17,  /* The viewer's credential excludes site, or has expired. */
  /* The camera at site is healthy, but captures only every delay_us. Keep its last frame until the next. */
  VIEWCAST_CAUSE_BETWEEN_CAPTURES = 18,
  /* The next instant has no frame of the stream, which was delivered, or else ranked, delay_us ago. Keep its last
     frame. */
  VIEWCAST_CAUSE_FRAME_MISSING = 19,
  /* Frames from site arrive up to delay_us after capture: within the deadline, but after their instants. */
  VIEWCAST_CAUSE_MISSED_INSTANTS = 20,
  VIEWCAST_CAUSE_CAMERA_STALLED = 21, /* The camera at site is connected, but publishes no frames. */
  /* The viewer counts as outside the studio, and such viewers have used their share of the uplink of site. */
  VIEWCAST_CAUSE_OUTSIDE_SHARE_FULL = 22,
  VIEWCAST_CAUSE_CPU_FULL = 23 /* The gateway or edge at site has no CPU time left for the stream. */
} viewcast_cause;

/* The cause behind a reason, and where it is. No string is NULL; a site that is unused or unknown is empty. */
typedef struct viewcast_refusal_detail {
  viewcast_cause cause;
  const char* site;
  const char* peer_site;
  int64_t delay_us;
  const char* message; /* For people, such as "no gateway of nyc can be reached". */
  /* The evidence, which is 0 where it is unused or unknown. If a cause that ends in _FULL has a delay_us, the largest
   * frame would be complete that long after capture. */
  int64_t delay_limit_us;            /* What delay_us exceeds. */
  uint64_t capacity_bits_per_second; /* The estimate at which the stream is not admitted. */
  uint32_t loss_percent;
} viewcast_refusal_detail;

/* payload, payload_size and is_keyframe describe layer 0. */
typedef struct viewcast_frame {
  const char* stream; /* "SITE/INDEX" */
  const void* payload;
  size_t payload_size;
  uint64_t epoch;                 /* Changes when the publisher restarts. */
  uint64_t sequence;              /* Rises by 1 per published frame of an epoch. */
  int64_t capture_time_us;        /* On this library's clock. */
  int64_t source_capture_time_us; /* As the publisher stated it, on its clock. */
  bool is_keyframe;
  const viewcast_layer* upper_layers; /* The delivered layers from layer 1 on, without a gap. */
  size_t upper_layer_count;
  size_t published_layer_count;                 /* Of this capture, including layer 0. */
  const viewcast_refusal_detail* missing_layer; /* Why the next published layer is missing; NULL if none is. */
} viewcast_frame;

/* Pointers are valid until the next viewcast_viewer_poll or viewcast_viewer_destroy on the same viewer. */
typedef struct viewcast_event {
  viewcast_event_type type;
  uint64_t view_id;
  const char* const* ranking;
  size_t ranking_length;
  const char* stream;
  bool is_granted;
  viewcast_reason reason;
  const viewcast_frame* frames; /* In rank order. */
  size_t frame_count;
  const viewcast_refusal_detail* detail; /* With a reason; NULL if there is nothing to add to it. */
  /* Of an instant: the largest difference that two of its true capture times can have. */
  int64_t worst_case_spread_us;
  /* Of an instant: whether true bounds on its capture times prove its deadline, and its 33 ms window. Both are always
   * true, since no other instant is delivered. */
  bool is_deadline_verified;
  bool is_window_verified;
} viewcast_event;

typedef struct viewcast_viewer_status {
  bool is_connected; /* To an active gateway. */
  uint64_t instant_count;
  uint64_t delivered_frame_count;
  /* Frames that reached the library and were dropped, by cause. */
  uint64_t late_frame_count;           /* Arrived after the deadline. */
  uint64_t expired_frame_count;        /* Arrived in time, and were not polled in time. */
  uint64_t overtaken_frame_count;      /* Arrived after their instant had been released. */
  uint64_t unranked_frame_count;       /* Their stream was not in the view in effect. */
  uint64_t rank_order_frame_count;     /* A higher-ranked stream was neither present nor refused. */
  uint64_t unsynchronized_frame_count; /* Outside the window of their instant. */
  uint64_t undecodable_frame_count;    /* Depended on a frame that was not delivered. */
  uint64_t malformed_frame_count;
} viewcast_viewer_status;

/* "bandwidth", "unreachable", "offline", "unsynchronized", "keyframe", "timeout" or "none". */
VIEWCAST_API const char* viewcast_get_reason_name(viewcast_reason reason);
/* "uplink_full", "site_down" and so on. */
VIEWCAST_API const char* viewcast_get_cause_name(viewcast_cause cause);

/* Returns without waiting for a gateway. The library connects, fails over and repeats requests by itself. */
static inline viewcast_result viewcast_viewer_create(const viewcast_viewer_options* options, viewcast_viewer** viewer);
VIEWCAST_API void viewcast_viewer_destroy(viewcast_viewer* viewer);

VIEWCAST_API int64_t viewcast_viewer_get_time_us(viewcast_viewer* viewer);

/* Requests distinct streams, named "SITE/INDEX", best first. An empty ranking clears the view. A ranking that differs
 * from the previous one queues a VIEW_SENT event. */
VIEWCAST_API viewcast_result viewcast_viewer_set_ranking(viewcast_viewer* viewer, const char* const* streams,
                                                         size_t stream_count);

/* Ranks the layout's cameras for a viewpoint, and again when the layout changes. Call it for every new pose. */
VIEWCAST_API viewcast_result viewcast_viewer_set_pose(viewcast_viewer* viewer, const viewcast_viewpoint* viewpoint);

/* Replaces the layout that the gateway provides, from now on. */
VIEWCAST_API viewcast_result viewcast_viewer_set_layout(viewcast_viewer* viewer, const viewcast_site_layout* sites,
                                                        size_t site_count);

/* Returns VIEWCAST_OK and the current layout, or VIEWCAST_NO_EVENT while there is none. The first call requests it from
 * the gateway. The pointers are valid until the next call of this function or viewcast_viewer_destroy. */
VIEWCAST_API viewcast_result viewcast_viewer_get_layout(viewcast_viewer* viewer, const viewcast_site_layout** sites,
                                                        size_t* site_count);

/* A site's stage_yaw_radians in the layout that viewcast_viewer_get_layout last returned. site_name may have any letter
 * case. Returns VIEWCAST_NO_EVENT if that layout lacks the site. */
VIEWCAST_API viewcast_result viewcast_viewer_get_stage_yaw(viewcast_viewer* viewer, const char* site_name,
                                                           float* yaw_radians);

/* Requests and delivers at most max_layer_count layers of a stream, in every view from now on; 0 removes the limit.
 * Requires accepts_partial_frames. */
VIEWCAST_API viewcast_result viewcast_viewer_set_layer_limit(viewcast_viewer* viewer, const char* stream,
                                                             size_t max_layer_count);

/* Asks a ranked stream's camera for a key frame of one layer, until one is delivered. Only an application that has not
 * decoded every delivered frame needs it, as when one decoder changes streams. Does nothing for an unranked stream. */
VIEWCAST_API viewcast_result viewcast_viewer_request_keyframe(viewcast_viewer* viewer, const char* stream,
                                                              size_t layer_index);

/* Returns VIEWCAST_OK and the next event, or VIEWCAST_NO_EVENT. Frame deadlines are checked in this call. Poll until
 * VIEWCAST_NO_EVENT whenever the file descriptor is readable: an instant may be released just before its deadline. */
VIEWCAST_API viewcast_result viewcast_viewer_poll(viewcast_viewer* viewer, viewcast_event* event);

/* Returns VIEWCAST_OK when viewcast_viewer_poll is due, or VIEWCAST_NO_EVENT after timeout_us. A negative timeout_us
 * waits without limit. The poll may still find no event. */
VIEWCAST_API viewcast_result viewcast_viewer_wait(viewcast_viewer* viewer, int64_t timeout_us);

/* A descriptor for poll or epoll that is readable while viewcast_viewer_poll is due. Do not read or close it.
 * It is -1 on Windows. */
VIEWCAST_API int viewcast_viewer_get_file_descriptor(viewcast_viewer* viewer);

VIEWCAST_API viewcast_result viewcast_viewer_get_status(viewcast_viewer* viewer, viewcast_viewer_status* status);

/* As viewcast_publisher_get_connection_error. */
VIEWCAST_API const char* viewcast_viewer_get_connection_error(viewcast_viewer* viewer);

/* ---- Binary compatibility ---- */

/* The size of each struct that can grow, as the caller declares it. A handle reads, writes and indexes arrays with
 * these sizes, and takes missing fields as 0. Only a binding for another language uses this directly. */
typedef struct viewcast_struct_sizes {
  size_t struct_sizes;
  size_t publisher_options;
  size_t layer;
  size_t outgoing_frame;
  size_t publisher_status;
  size_t viewer_options;
  size_t viewpoint;
  size_t camera_layout;
  size_t site_layout;
  size_t frame;
  size_t event;
  size_t viewer_status;
  size_t layer_advice;
} viewcast_struct_sizes;

/* These fail with VIEWCAST_ERROR_CONFIGURATION if a struct is larger than this library's. */
VIEWCAST_API viewcast_result viewcast_publisher_create_with_sizes(const viewcast_publisher_options* options,
                                                                  const viewcast_struct_sizes* sizes,
                                                                  viewcast_publisher** publisher);
VIEWCAST_API viewcast_result viewcast_viewer_create_with_sizes(const viewcast_viewer_options* options,
                                                               const viewcast_struct_sizes* sizes,
                                                               viewcast_viewer** viewer);

static inline viewcast_struct_sizes viewcast_get_struct_sizes(void) {
  const viewcast_struct_sizes sizes = {sizeof(viewcast_struct_sizes),
                                       sizeof(viewcast_publisher_options),
                                       sizeof(viewcast_layer),
                                       sizeof(viewcast_outgoing_frame),
                                       sizeof(viewcast_publisher_status),
                                       sizeof(viewcast_viewer_options),
                                       sizeof(viewcast_viewpoint),
                                       sizeof(viewcast_camera_layout),
                                       sizeof(viewcast_site_layout),
                                       sizeof(viewcast_frame),
                                       sizeof(viewcast_event),
                                       sizeof(viewcast_viewer_status),
                                       sizeof(viewcast_layer_advice)};
  return sizes;
}

static inline viewcast_result viewcast_publisher_create(const viewcast_publisher_options* options,
                                                        viewcast_publisher** publisher) {
  const viewcast_struct_sizes sizes = viewcast_get_struct_sizes();
  return viewcast_publisher_create_with_sizes(options, &sizes, publisher);
}

static inline viewcast_result viewcast_viewer_create(const viewcast_viewer_options* options, viewcast_viewer** viewer) {
  const viewcast_struct_sizes sizes = viewcast_get_struct_sizes();
  return viewcast_viewer_create_with_sizes(options, &sizes, viewer);
}

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*) */

#endif
