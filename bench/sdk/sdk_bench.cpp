// Publishes frames and receives them through a gateway, on one thread, with the C API or its C++ wrapper.
// Usage: sdk_bench c|cpp GATEWAY CAMERA_CREDENTIAL VIEWER_CREDENTIAL PAYLOAD_SIZE WINDOW DURATION_S
//
// A frame is published at each tick at which fewer than WINDOW are in flight. After a second of warm-up, each frame's
// time from the publish call to the poll's return is printed, in microseconds. sdk_bench.py is the same loop in Python.
#include <iostream>

#include "viewcast/viewcast.hpp"

namespace {

constexpr int64_t kWarmupUs = 1'000'000;
constexpr int64_t kLossTimeoutUs = 300'000;

struct CCalls {
  viewcast_publisher* publisher;
  viewcast_viewer* viewer;

  void publish_frame(const viewcast_outgoing_frame& frame) const {
    if (viewcast_publisher_publish_frame(publisher, &frame) < 0) throw std::runtime_error(viewcast_get_last_error());
  }
  bool poll_event(viewcast_event& event) const { return viewcast_viewer_poll(viewer, &event) == VIEWCAST_OK; }
  void wait_for(int64_t timeout_us) const { viewcast_viewer_wait(viewer, timeout_us); }
};

struct CppCalls {
  viewcast::Publisher& publisher;
  viewcast::Viewer& viewer;

  void publish_frame(const viewcast_outgoing_frame& frame) const { publisher.publish_frame(frame); }
  bool poll_event(viewcast_event& event) const {
    const std::optional<viewcast_event> next_event = viewer.poll_event();
    if (next_event) event = *next_event;
    return next_event.has_value();
  }
  void wait_for(int64_t timeout_us) const { viewer.wait_for(std::chrono::microseconds(timeout_us)); }
};

template <typename Calls>
void run_loop(const Calls& calls, viewcast::Publisher& publisher, size_t payload_size, uint64_t window,
              int duration_s) {
  const std::vector<char> payload(payload_size, 'x');
  const int64_t start_us = publisher.get_time_us() + kWarmupUs;
  int64_t tick_us = publisher.take_tick_us();
  int64_t publish_us = 0;
  uint64_t published_count = 0;
  uint64_t received_sequence = 0;
  for (int64_t now_us = 0; now_us < start_us + (duration_s * int64_t{1'000'000}); now_us = publisher.get_time_us()) {
    if (now_us - publish_us > kLossTimeoutUs) received_sequence = published_count;
    const bool has_room = published_count - received_sequence < window;
    viewcast_event event{};
    if (has_room && now_us >= tick_us) {
      calls.publish_frame({payload.data(), payload.size(), publish_us = now_us, 0, true});
      ++published_count;
      tick_us = publisher.take_tick_us();
    } else if (!calls.poll_event(event)) {
      calls.wait_for(has_room ? tick_us - now_us : kLossTimeoutUs);
    } else if (event.frame_count > 0) {
      received_sequence = event.frames[0].sequence;
      if (now_us >= start_us) std::cout << publisher.get_time_us() - event.frames[0].source_capture_time_us << '\n';
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 8) return 2;
  viewcast::Publisher publisher({{argv[2]}, argv[3]});
  viewcast::Viewer viewer({{argv[2]}, argv[4]});
  viewer.set_ranking({"studio/0"});
  const auto run_with = [&](const auto& calls) {
    run_loop(calls, publisher, std::stoul(argv[5]), std::stoul(argv[6]), std::stoi(argv[7]));
  };
  if (std::string_view(argv[1]) == "c") {
    run_with(CCalls{publisher.get_handle(), viewer.get_handle()});
  } else {
    run_with(CppCalls{publisher, viewer});
  }
}
