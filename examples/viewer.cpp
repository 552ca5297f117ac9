// Prints the frames that suit one viewpoint. Usage: viewer CREDENTIAL GATEWAY...
#include <iostream>
#include <viewcast/viewcast.hpp>

int main(int argc, char** argv) try {
  if (argc < 3) throw std::invalid_argument("usage: viewer CREDENTIAL GATEWAY...");
  viewcast_viewer_options options{};
  options.accepts_partial_frames = true;
  viewcast::Viewer viewer({{argv + 2, argv + argc}, argv[1]}, options);

  // An XrPosef at eye height, 3 m from the origin and looking at it along -Z. A headset sets each new pose.
  const viewcast_pose pose{{0, 0, 0, 1}, {0, 1.6F, 3}};
  viewer.set_pose({pose, /*fov_radians=*/1.6F, /*max_stream_count=*/4});

  for (bool has_view = false;;) {
    if (!viewer.wait_for(std::chrono::seconds(2))) {
      if (const char* error = viewer.get_connection_error()) std::cerr << error << '\n';
      if (const auto sites = viewer.get_layout(); !has_view && !sites.empty()) {
        const std::string stream = std::string(sites[0].site_name) + "/0";
        std::cerr << "no camera with a pose ([[cameras]]) is in view, so requesting " << stream << '\n';
        viewer.set_ranking({stream});
      }
    }
    while (const auto event = viewer.poll_event()) {
      if (event->type == VIEWCAST_EVENT_VIEW_SENT) has_view = event->ranking_length > 0;
      // The stream's next frame is expected. A renderer keeps showing the last one.
      if (event->detail != nullptr && (event->detail->cause == VIEWCAST_CAUSE_BETWEEN_CAPTURES ||
                                       event->detail->cause == VIEWCAST_CAUSE_FRAME_MISSING))
        continue;
      if (event->type == VIEWCAST_EVENT_STREAM_STATUS && !event->is_granted) {
        std::cerr << event->stream << " is refused: "
                  << (event->detail != nullptr ? event->detail->message : viewcast_get_reason_name(event->reason))
                  << '\n';
      }
      for (size_t rank = 0; rank < event->frame_count; ++rank) {
        const viewcast_frame& frame = event->frames[rank];
        std::cout << frame.stream << ": " << frame.payload_size;
        for (size_t index = 0; index < frame.upper_layer_count; ++index) {
          std::cout << " + " << frame.upper_layers[index].payload_size;
        }
        std::cout << " bytes\n" << std::flush;
      }
    }
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
