#include <thread>

#include "platform/log/log.h"
#include "sdk/client/publisher_inspection.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/frame_layers.h"
#include "tools/stream_io/input_monitor.h"
#include "tools/stream_io/live_tick.h"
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
        is_live_(options.is_live),
        is_free_running_(options.is_free_running) {}

  void publish_frames() {
    while (!reader_.is_finished()) {
      connection_log_.record_state(publisher_);
      const viewcast_publisher_status status = publisher_.get_status();
      has_connected_ |= status.is_connected;
      if (status.is_connected && std::exchange(is_off_air_, status.is_off_air) != status.is_off_air) {
        write_log_line("the camera is {} the air", is_off_air_ ? "off" : "on");
      }
      // Ticks cannot carry a live input that is faster, because an inter-coded frame cannot be left out.
      if (is_free_running_ ||
          (is_live_ && (reader_.has_stated_times() || monitor_.is_faster_than(status.frames_per_second)))) {
        publish_on_arrival();
      } else {
        publish_on_tick(status.frames_per_second);
      }
      if (has_connected_) monitor_.check_stall();
    }
    std::this_thread::sleep_for(kLingerTime);
    const viewcast_publisher_status status = publisher_.get_status();
    write_log_line("published {} frames, skipped {}", status.published_frame_count,
                   reader_.get_backlog().get_dropped_frame_count() + status.skipped_exposure_count);
  }

 private:
  void publish_on_tick(double frames_per_second) {
    const int64_t tick_time_us = publisher_.take_tick_us();
    reader_.read_for(Duration(tick_time_us - publisher_.get_time_us()), /*returns_on_frame=*/false);
    publisher_.wait_until(tick_time_us);
    if (!has_connected_) return;
    const TimePoint tick_time{Duration(tick_time_us)};
    // A frame that may be from before an `air on` keeps its own time, by which the gateway withholds it.
    const bool is_off_air = publisher_.get_status().is_off_air;
    if (std::exchange(was_off_air_at_tick_, is_off_air) && !is_off_air) on_air_time_ = tick_time;
    while (const auto frame = reader_.get_backlog().take_frame()) {
      if (!is_live_) return publish_frame(*frame, tick_time_us);
      if (frame->capture_time || frame->estimated_capture_time < on_air_time_) {
        publish_frame(*frame, 0);
        continue;
      }
      const LiveTick tick = select_live_tick(frame->estimated_capture_time, TimePoint(Duration(capture_time_us_)),
                                             tick_time, frames_per_second);
      if (tick.wait_periods > kMaxWaitPeriods && reader_.get_backlog().omit_taken_frame()) continue;
      const bool has_tick = tick.wait_periods <= kMaxDependencyWaitPeriods;
      publish_frame(*frame, has_tick ? tick.time.time_since_epoch().count() : 0);
      if (has_tick && tick.time == tick_time) return;
    }
  }

  void publish_on_arrival() {
    reader_.set_deadline(get_gateway_silence(*publisher_.get_handle()).deadline);
    reader_.read_for(kStatusInterval, /*returns_on_frame=*/true);
    if (!has_connected_) reader_.get_backlog().drop_frames();
    while (const auto frame = reader_.get_backlog().take_frame()) publish_frame(*frame, 0);
  }

  void declare_lookahead() {
    const Duration lookahead = reader_.get_lookahead_estimator().get_lookahead(
        TimePoint(Duration(publisher_.get_time_us())), publisher_.get_status().frames_per_second);
    if (std::exchange(lookahead_, lookahead) != lookahead) publisher_.set_lookahead(lookahead.count());
  }

  // With a tick_time_us of 0, the frame has its own capture time.
  void publish_frame(const EncodedFrame& frame, int64_t tick_time_us) {
    const int64_t time_us = tick_time_us != 0
                                ? tick_time_us
                                : frame.capture_time.value_or(frame.estimated_capture_time).time_since_epoch().count();
    capture_time_us_ = is_free_running_ ? time_us : std::max(time_us, capture_time_us_ + 1);
    try {
      if (is_live_ || is_free_running_) declare_lookahead();
      publish_layers(publisher_, frame, capture_time_us_, tick_time_us);
    } catch (const Error& error) {
      connection_log_.record_state(publisher_);
      if (error.get_result() != VIEWCAST_ERROR_INVALID_ARGUMENT) throw;
      throw InputError(fmt::format("a frame of the input: {}{}", error.what(),
                                   frame.upper_layers.empty() ? "" : " (--layer-utilities declares the layers)"));
    }
    const viewcast_publisher_status status = publisher_.get_status();
    monitor_.record_frame(frame, reader_.get_backlog().get_dropped_frame_count(),
                          std::max(status.frames_per_second, status.sensor_frames_per_second));
  }

  InputMonitor monitor_;
  InputReader reader_;
  Publisher publisher_;
  ConnectionLog connection_log_;
  bool is_live_;
  bool is_free_running_;
  bool has_connected_ = false;  // Nothing is published before the first connection.
  bool is_off_air_ = false;
  bool was_off_air_at_tick_ = false;
  Duration lookahead_{};                  // As last declared.
  TimePoint on_air_time_ = kDistantPast;  // The first tick after the last `air on`.
  int64_t capture_time_us_ = 0;           // Of the last published frame.
};

}  // namespace

void publish_input(const ConnectionOptions& connection, const InputOptions& options) {
  InputPublisher(connection, options).publish_frames();
}

}  // namespace viewcast
