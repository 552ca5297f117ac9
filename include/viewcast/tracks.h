/* Audio and data tracks: small named tracks with their own rate, outside ranking and instants. Part of libviewcast.
 *
 * A client with the credential of the track SITE/NAME publishes that track. A client with a viewer's credential
 * subscribes. Both can read the clock of the space. Threads, times and errors are as in viewcast.h.
 */
#ifndef VIEWCAST_TRACKS_H
#define VIEWCAST_TRACKS_H

/* NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*): this header is C. */
#include "viewcast/viewcast.h"

#ifdef __cplusplus
extern "C" {
#endif

#define VIEWCAST_MAX_TRACK_MESSAGE_SIZE 8192

typedef struct viewcast_track_client viewcast_track_client;

/* Only a publisher uses the fields after `connection`. */
typedef struct viewcast_track_client_options {
  viewcast_connection_options connection;
  const char* format;           /* Tells subscribers how to read the payloads, such as "opus". May be NULL. */
  uint32_t bits_per_second;     /* The highest rate of payloads, up to 2,000,000. 0 selects 64,000. */
  uint32_t messages_per_second; /* The highest rate of messages, up to 500. 0 selects 50. */
} viewcast_track_client_options;

typedef enum viewcast_track_state {
  VIEWCAST_TRACK_AVAILABLE = 0,
  VIEWCAST_TRACK_BANDWIDTH = 1,   /* Every route passes an uplink or downlink whose share for tracks is full. */
  VIEWCAST_TRACK_UNREACHABLE = 2, /* No route meets the deadline, or no active gateway has answered for 2 s. */
  VIEWCAST_TRACK_OFF_AIR = 3,     /* Its site sends nothing to other sites. */
  VIEWCAST_TRACK_LOSSY = 4        /* This client has lost a message of the track within the last 2 s. */
} viewcast_track_state;

typedef enum viewcast_track_gap {
  VIEWCAST_TRACK_GAP_NONE = 0,    /* A message. */
  VIEWCAST_TRACK_GAP_LOST = 1,    /* Neither the publisher nor a gateway had the messages any more. */
  VIEWCAST_TRACK_GAP_WITHHELD = 2 /* The messages were published off the air, and this client is outside that studio. */
} viewcast_track_gap;

/* The library owns these two structs, and a later version may append fields to them. */
typedef struct viewcast_track_info {
  const char* track; /* "SITE/NAME" */
  const char* format;
  uint32_t bits_per_second;
  uint32_t messages_per_second;
  viewcast_track_state state;
  int64_t route_delay_us; /* From the gateway of its site to that of this client's. */
  /* A publisher without messages reports its last sequence number twice a second, so that a subscriber can tell silence
   * from loss. These are of a subscribed track's newest report. The time is on this library's clock, or INT64_MIN
   * without a report. */
  int64_t idle_report_time_us;
  uint64_t idle_report_epoch;
  uint64_t idle_report_sequence;
  /* These two describe a reliable subscription. The count is of the messages that are known to be published, and have
   * been polled neither as a message nor in a gap. Every message that was captured up to complete_time_us has been
   * polled. That time is on this library's clock, also advances while the track is silent, and is INT64_MIN at first.
   * On a silent track it allows the next message to be published a deadline later after its capture than the last one.
   */
  uint64_t pending_message_count;
  int64_t complete_time_us;
} viewcast_track_info;

typedef struct viewcast_track_message {
  const char* track;
  const char* format;
  const void* payload;
  size_t payload_size;
  uint64_t epoch;                /* Changes when the publisher restarts. */
  uint64_t sequence;             /* Rises by 1 per published message of an epoch, so a gap is a loss. */
  int64_t capture_time_us;       /* On this library's clock, like that of a viewcast_frame. */
  int64_t capture_time_error_us; /* The true capture time is at most this far from it. */
  bool is_deadline_verified;     /* As in viewcast_event. */
  uint32_t bits_per_second;      /* These two are as its publisher declared them. */
  uint32_t messages_per_second;
  /* Only a reliable subscription sets the fields below. */
  bool is_late; /* The message is not proved to be within its deadline. It is also true for a gap. */
  /* Unless `gap` is VIEWCAST_TRACK_GAP_NONE, this struct reports that gap_message_count messages from `sequence` on
   * will never arrive. It then has no payload and no capture time. */
  viewcast_track_gap gap;
  uint64_t gap_message_count;
} viewcast_track_message;

VIEWCAST_API viewcast_result viewcast_track_client_create_with_size(const viewcast_track_client_options* options,
                                                                    size_t options_size,
                                                                    viewcast_track_client** client);
/* Returns without waiting for a gateway. The library connects, reconnects and fails over by itself. */
static inline viewcast_result viewcast_track_client_create(const viewcast_track_client_options* options,
                                                           viewcast_track_client** client) {
  return viewcast_track_client_create_with_size(options, sizeof(*options), client);
}
/* May wait 3 s for a gateway, and cannot report a loss. A publisher calls viewcast_track_client_flush first. */
VIEWCAST_API void viewcast_track_client_destroy(viewcast_track_client* client);
/* Waits up to 3 s until a gateway has the messages that were published so far. Fails if no gateway then knows of the
 * last ones, so that an exit would lose them without a gap: with VIEWCAST_ERROR_SYSTEM if none answers, and otherwise
 * as viewcast_track_client_publish_message, unless that has returned the gateway's refusal since the last message. A
 * later call may succeed. For a subscriber it returns VIEWCAST_OK. */
VIEWCAST_API viewcast_result viewcast_track_client_flush(viewcast_track_client* client);

VIEWCAST_API int64_t viewcast_track_client_get_time_us(viewcast_track_client* client);

/* The clock of the space is UTC, in microseconds since 1970, and the same at every site. It reads this library's time
 * plus offset_us, within error_us. The offset drifts, so read it shortly before it is needed. Returns VIEWCAST_NO_EVENT
 * while no gateway with a time reference answers. */
VIEWCAST_API viewcast_result viewcast_track_client_get_space_clock(viewcast_track_client* client, int64_t* offset_us,
                                                                   int64_t* error_us);

/* Sends a message at once, or when a gateway answers before its deadline. capture_time_us must not be earlier than that
 * of the previous message, nor in the future.
 *
 * Fails with VIEWCAST_ERROR_LIMIT, and drops the message, while the track is more than 400 ms ahead of either declared
 * rate or the gateway has no room for it. Rate that was unused since the capture counts. A later call may succeed. */
VIEWCAST_API viewcast_result viewcast_track_client_publish_message(viewcast_track_client* client, const void* payload,
                                                                   size_t payload_size, int64_t capture_time_us);
/* The same for a message whose true capture time is up to capture_time_error_us from capture_time_us, as in
 * viewcast_outgoing_frame. */
VIEWCAST_API viewcast_result viewcast_track_client_publish_message_with_error(viewcast_track_client* client,
                                                                              const void* payload, size_t payload_size,
                                                                              int64_t capture_time_us,
                                                                              int64_t capture_time_error_us);

/* Replaces the live subscriptions, which drop a message that misses its deadline. Each is "SITE/NAME", where either
 * part may be an asterisk, which matches all. A track need not exist yet. */
VIEWCAST_API viewcast_result viewcast_track_client_set_subscriptions(viewcast_track_client* client,
                                                                     const char* const* tracks, size_t track_count);

/* Replaces the reliable subscriptions, which suit cues and recordings. Such a subscription covers every message that is
 * captured from this call on. viewcast_track_client_poll returns each sequence number of an epoch once and in order:
 * as a message, however late, or within a gap. Later messages wait behind a missing one. A track that matches both
 * kinds of subscription is reliable. */
VIEWCAST_API viewcast_result viewcast_track_client_set_reliable_subscriptions(viewcast_track_client* client,
                                                                              const char* const* tracks,
                                                                              size_t track_count);

/* Returns VIEWCAST_OK and every published track of the space, or VIEWCAST_NO_EVENT until a gateway has listed them. The
 * pointers are valid until the next call of this function or viewcast_track_client_destroy. */
VIEWCAST_API viewcast_result viewcast_track_client_list_tracks(viewcast_track_client* client,
                                                               const viewcast_track_info* const** tracks,
                                                               size_t* track_count);
/* As viewcast_track_client_list_tracks, for the names of the sites that the gateway knows of and cannot reach, so that
 * it lists none of their tracks. A site that has left the space is not among them. An empty name stands for configured
 * peers whose names the gateway has not learned. */
VIEWCAST_API viewcast_result viewcast_track_client_list_unreachable_sites(viewcast_track_client* client,
                                                                          const char* const** site_names,
                                                                          size_t* site_count);
/* "available", "bandwidth", "unreachable", "off_air" or "lossy". */
VIEWCAST_API const char* viewcast_get_track_state_name(viewcast_track_state state);
/* "none", "lost" or "withheld". */
VIEWCAST_API const char* viewcast_get_track_gap_name(viewcast_track_gap gap);

/* Returns VIEWCAST_OK and the next message, or VIEWCAST_NO_EVENT. A track's messages are byte-identical, in order and
 * without duplicates. Their deadline is checked in this call. The message is valid until the next call of this function
 * or viewcast_track_client_destroy. */
VIEWCAST_API viewcast_result viewcast_track_client_poll(viewcast_track_client* client,
                                                        const viewcast_track_message** message);
/* As viewcast_viewer_wait and viewcast_viewer_get_file_descriptor. */
VIEWCAST_API viewcast_result viewcast_track_client_wait(viewcast_track_client* client, int64_t timeout_us);
VIEWCAST_API int viewcast_track_client_get_file_descriptor(viewcast_track_client* client);

/* Why no active gateway has answered this client, as a constant string; NULL if one has. The library keeps trying. */
VIEWCAST_API const char* viewcast_track_client_get_connection_error(viewcast_track_client* client);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size, *-macro-*) */

#endif
