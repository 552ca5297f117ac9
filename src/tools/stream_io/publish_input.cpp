#include <thread>

#include "platform/log/log.h"
#include "sdk/client/publisher_inspection.h"
#include "tools/stream_io/capture_time_selector.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/frame_layers.h"
#include "tools/stream_io/input_monitor.h"
#include "tools/stream_io/stream_commands.h"

namespace viewcast {
namespace {

// The last frames may need retransmissions.
constexpr Duration kLingerTime = 500ms;

Publisher create_publisher(const ConnectionOptions& connection, const InputOptions& options) {
  const size_t min_layer_count = options.preview_paths.empty() ? 1 : 2;
  const std::vector<double> utilities =
      options.layer_utilities.empty() ? make_equal_utilities(min_layer_count) : options.layer_utilities;
  return create_client<Publisher>(
      connection, viewcast_publisher_options{.sensor_frames_per_second = options.sensor_frames_per_second,
                                             .layer_utilities = utilities.data(),
                                             .layer_count = utilities.size()});
}

class InputPublisher {
 public:
  InputPublisher(const ConnectionOptions& connection, const InputOptions& options)
      : reader_(options, monitor_),
        publisher_(create_publisher(connection, options)),
        connection_log_(connection),
        timing_(options.timing) {}

  void publish_frames() {
    while (!reader_.is_finished()) {
      connection_log_.record_state(publisher_);
      const viewcast_publisher_status status = publisher_.get_status();
      has_connected_ |= status.is_connected;
      if (status.is_connected && std::exchange(is_off_air_, status.is_off_air) != status.is_off_air) {
        write_log_line("the camera is {} the air", is_off_air_ ? "off" : "on");
      }
      if (timing_.is_live) {
        publish_on_arrival();
      } else {
        publish_on_tick();
      }
      if (has_connected_) monitor_.check_stall();
    }
    std::this_thread::sleep_for(kLingerTime);
    const viewcast_publisher_status status = publisher_.get_status();
    write_log_line("published {} frames, skipped {}", status.published_frame_count,
                   reader_.get_backlog().get_dropped_frame_count() + status.skipped_exposure_count);
  }

 private:
  void publish_on_tick() {
    const int64_t tick_time_us = publisher_.take_tick_us();
    reader_.read_for(Duration(tick_time_us - publisher_.get_time_us()));
    publisher_.wait_until(tick_time_us);
    if (!has_connected_) return;
    if (const auto frame = reader_.get_backlog().take_frame()) publish_frame(*frame, tick_time_us, tick_time_us, 0us);
  }

  void publish_on_arrival() {
    reader_.read_for(kStatusInterval);
    if (!has_connected_ && !publisher_.get_status().is_connected) reader_.get_backlog().drop_frames();
    const Duration tick_period = from_seconds(1 / publisher_.get_status().frames_per_second);
    while (const auto frame = reader_.get_backlog().take_frame()) {
      VIEWCAST_ASSERT(frame->capture_interval.has_value());
      const TimeInterval& interval = *frame->capture_interval;
      const Duration capture_time = time_selector_.select_time(interval, timing_.has_write_bound() ? tick_period : 0us);
      publish_frame(*frame, capture_time.count(), 0, compute_capture_error(capture_time, interval));
      monitor_.check_age(read_api_clock() - interval.minimum, get_space_deadline(*publisher_.get_handle()));
    }
  }

  void publish_frame(const EncodedFrame& frame, int64_t capture_time_us, int64_t tick_time_us, Duration capture_error) {
    try {
      publish_layers(publisher_, frame, capture_time_us, tick_time_us, capture_error.count());
    } catch (const Error& error) {
      connection_log_.record_state(publisher_);
      if (error.get_result() != VIEWCAST_ERROR_INVALID_ARGUMENT) throw;
      throw InputError(fmt::format("a frame of the input: {}{}", error.what(),
                                   frame.upper_layers.empty() ? "" : " (--layer-utilities declares the layers)"));
    }
    const viewcast_publisher_status status = publisher_.get_status();
    monitor_.record_frame(frame, std::max(status.frames_per_second, status.sensor_frames_per_second));
  }

  InputMonitor monitor_;
  InputReader reader_;
  Publisher publisher_;
  ConnectionLog connection_log_;
  InputTiming timing_;
  bool has_connected_ = false;  // Nothing is published before the first connection.
  bool is_off_air_ = false;
  CaptureTimeSelector time_selector_;
};

}  // namespace

void publish_input(const ConnectionOptions& connection, const InputOptions& options) {
  InputPublisher(connection, options).publish_frames();
}

}  // namespace viewcast
