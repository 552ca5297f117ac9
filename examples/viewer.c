/* Prints the frames that suit one viewpoint. Usage: viewer CREDENTIAL GATEWAY... */
#include <stdio.h>
#include <viewcast/viewcast.h>

static void print_event(const viewcast_event* event) {
  /* The stream's next frame is expected. A renderer keeps showing the last one. */
  if (event->detail != NULL &&
      (event->detail->cause == VIEWCAST_CAUSE_BETWEEN_CAPTURES || event->detail->cause == VIEWCAST_CAUSE_FRAME_MISSING))
    return;
  if (event->type == VIEWCAST_EVENT_STREAM_STATUS && !event->is_granted) {
    fprintf(stderr, "%s is refused: %s\n", event->stream,
            event->detail != NULL ? event->detail->message : viewcast_get_reason_name(event->reason));
  }
  for (size_t rank = 0; rank < event->frame_count; ++rank) {
    const viewcast_frame* frame = &event->frames[rank];
    printf("%s: %zu", frame->stream, frame->payload_size);
    for (size_t index = 0; index < frame->upper_layer_count; ++index) {
      printf(" + %zu", frame->upper_layers[index].payload_size);
    }
    printf(" bytes\n");
  }
  fflush(stdout);
}

static void request_first_camera(viewcast_viewer* viewer) {
  const viewcast_site_layout* sites = NULL;
  size_t site_count = 0;
  char name[128];
  const char* stream = name;
  if (viewcast_viewer_get_layout(viewer, &sites, &site_count) != VIEWCAST_OK || site_count == 0) return;
  snprintf(name, sizeof name, "%s/0", sites[0].site_name);
  fprintf(stderr, "no camera with a pose ([[cameras]]) is in view, so requesting %s\n", stream);
  viewcast_viewer_set_ranking(viewer, &stream, 1);
}

int main(int argc, char** argv) {
  if (argc < 3) {
    fprintf(stderr, "usage: %s CREDENTIAL GATEWAY...\n", argv[0]);
    return 2;
  }
  const viewcast_viewer_options options = {.connection = {(const char* const*)&argv[2], argc - 2, argv[1]},
                                           .accepts_partial_frames = true};
  viewcast_viewer* viewer = NULL;
  viewcast_result result = viewcast_viewer_create(&options, &viewer);

  /* An XrPosef at eye height, 3 m from the origin and looking at it along -Z. A headset sets each new pose. */
  const viewcast_viewpoint viewpoint = {
      .pose = {.orientation = {0, 0, 0, 1}, .position = {0, 1.6F, 3}}, .fov_radians = 1.6F, .max_stream_count = 4};
  if (result == VIEWCAST_OK) result = viewcast_viewer_set_pose(viewer, &viewpoint);

  for (bool has_view = false; result >= 0;) {
    if (viewcast_viewer_wait(viewer, 2000000) == VIEWCAST_NO_EVENT) {
      const char* error = viewcast_viewer_get_connection_error(viewer);
      if (error != NULL) fprintf(stderr, "%s\n", error);
      if (!has_view) request_first_camera(viewer);
    }
    viewcast_event event;
    while ((result = viewcast_viewer_poll(viewer, &event)) == VIEWCAST_OK) {
      if (event.type == VIEWCAST_EVENT_VIEW_SENT) has_view = event.ranking_length > 0;
      print_event(&event);
    }
  }
  fprintf(stderr, "%s\n", viewcast_get_last_error());
  viewcast_viewer_destroy(viewer);
  return 1;
}
