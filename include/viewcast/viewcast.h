/* The viewcast client library: publish a camera's frames, or receive synchronized instants of ranked streams.
 *
 * Each handle runs the protocol on its own background thread, so an application that stops calling loses frames and
 * nothing else. Functions may be called from any thread, except that a handle must not be used during or after its
 * destroy call. Only the create, destroy and wait functions block.
 *
 * Times are microseconds on the library's monotonic clock (CLOCK_MONOTONIC). Space is in metres, right-handed, +Y up,
 * and a pose looks along its -Z axis, as in OpenXR. Zero-initialize every struct before setting its fields.
 */
#ifndef VIEWCAST_VIEWCAST_H
#define VIEWCAST_VIEWCAST_H

/* NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*): this header is C. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define VIEWCAST_API __attribute__((visibility("default")))

#ifdef __cplusplus
extern "C" {
#endif

#define VIEWCAST_MAX_RANKING_LENGTH 64
#define VIEWCAST_MAX_PAYLOAD_SIZE ((8 << 20) - 64)

/* Errors are negative. */
typedef enum viewcast_result {
  VIEWCAST_OK = 0,
  VIEWCAST_NO_EVENT = 1,
  VIEWCAST_ERROR_INVALID_ARGUMENT = -1,
  VIEWCAST_ERROR_CONFIGURATION = -2, /* A credential or an address cannot be used. */
  VIEWCAST_ERROR_SYSTEM = -3
} viewcast_result;

/* The message of the calling thread's last error. Valid until that thread's next error. */
VIEWCAST_API const char* viewcast_get_last_error(void);
VIEWCAST_API const char* viewcast_get_version(void);

typedef struct viewcast_connection_options {
  /* "HOST:PORT" of every gateway of the client's own site. */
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
} viewcast_publisher_options;

typedef struct viewcast_outgoing_frame {
  const void* payload; /* Copied before the call returns. */
  size_t payload_size;
  /* When the frame was really captured. Must be later than that of the previous frame, and not in the future. */
  int64_t capture_time_us;
  /* The tick that the camera aimed at, or 0 if it ignores ticks. Later ticks compensate for a constant difference. */
  int64_t tick_time_us;
  /* False if the frame depends on the one before. */
  bool is_keyframe;
} viewcast_outgoing_frame;

typedef struct viewcast_publisher_status {
  bool is_connected; /* To an active gateway. */
  double frames_per_second;
  uint64_t published_frame_count;
} viewcast_publisher_status;

/* Returns without waiting for a gateway. The library connects, reconnects and fails over by itself. */
VIEWCAST_API viewcast_result viewcast_publisher_create(const viewcast_publisher_options* options,
                                                       viewcast_publisher** publisher);
VIEWCAST_API void viewcast_publisher_destroy(viewcast_publisher* publisher);

VIEWCAST_API int64_t viewcast_publisher_get_time_us(viewcast_publisher* publisher);

/* Returns the next tick: later than that of the previous call, and such that its capture is not in the past. Call it
 * once per frame, after capturing the previous one. Ticks continue while no gateway answers. */
VIEWCAST_API int64_t viewcast_publisher_take_tick_us(viewcast_publisher* publisher);

/* Sleeps until time_us. */
VIEWCAST_API void viewcast_publisher_wait_until(viewcast_publisher* publisher, int64_t time_us);

/* Whether the frame that is about to be encoded should be a key frame. Requests are merged and rate-limited. */
VIEWCAST_API bool viewcast_publisher_take_keyframe_request(viewcast_publisher* publisher);

/* Succeeds also while no gateway answers: the frame is sent if one answers before the frame's deadline. */
VIEWCAST_API viewcast_result viewcast_publisher_publish_frame(viewcast_publisher* publisher,
                                                              const viewcast_outgoing_frame* frame);

VIEWCAST_API viewcast_result viewcast_publisher_get_status(viewcast_publisher* publisher,
                                                           viewcast_publisher_status* status);

/* Why no gateway of the site has a session, as a constant string; NULL if one has. The library keeps trying. */
VIEWCAST_API const char* viewcast_publisher_get_connection_error(viewcast_publisher* publisher);

/* ---- Viewer ---- */

typedef struct viewcast_viewer viewcast_viewer;

typedef struct viewcast_viewer_options {
  viewcast_connection_options connection;
  /* How viewcast_viewer_set_pose ranks streams. NULL selects "coverage"; "contribution" is the reference
   * formula. */
  const char* ranker;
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

typedef struct viewcast_frame {
  const char* stream; /* "SITE/INDEX" */
  const void* payload;
  size_t payload_size;
  uint64_t epoch;                 /* Changes when the publisher restarts. */
  uint64_t sequence;              /* Rises by 1 per published frame of an epoch. */
  int64_t capture_time_us;        /* On this library's clock. */
  int64_t source_capture_time_us; /* As the publisher stated it, on its clock. */
  bool is_keyframe;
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

/* Returns without waiting for a gateway. The library connects, fails over and repeats requests by itself. */
VIEWCAST_API viewcast_result viewcast_viewer_create(const viewcast_viewer_options* options, viewcast_viewer** viewer);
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

/* Returns VIEWCAST_OK and the next event, or VIEWCAST_NO_EVENT. Frame deadlines are checked in this call. Poll until
 * VIEWCAST_NO_EVENT whenever the file descriptor is readable: an instant may be released just before its deadline. */
VIEWCAST_API viewcast_result viewcast_viewer_poll(viewcast_viewer* viewer, viewcast_event* event);

/* Returns VIEWCAST_OK when viewcast_viewer_poll is due, or VIEWCAST_NO_EVENT after timeout_us. A negative timeout_us
 * waits without limit. The poll may still find no event. */
VIEWCAST_API viewcast_result viewcast_viewer_wait(viewcast_viewer* viewer, int64_t timeout_us);

/* A descriptor for poll or epoll that is readable while viewcast_viewer_poll is due. Do not read or close it. */
VIEWCAST_API int viewcast_viewer_get_file_descriptor(viewcast_viewer* viewer);

VIEWCAST_API viewcast_result viewcast_viewer_get_status(viewcast_viewer* viewer, viewcast_viewer_status* status);

/* As viewcast_publisher_get_connection_error. */
VIEWCAST_API const char* viewcast_viewer_get_connection_error(viewcast_viewer* viewer);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*) */

#endif
