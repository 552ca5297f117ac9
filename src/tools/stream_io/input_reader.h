// Reads a camera's input, and its preview if it has one, into a FrameBacklog. Each frame there has an
// estimated_capture_time.
#pragma once

#include <deque>

#include "tools/stream_io/burst_spacer.h"
#include "tools/stream_io/capture_time_estimator.h"
#include "tools/stream_io/input_monitor.h"
#include "tools/stream_io/input_source.h"
#include "tools/stream_io/lookahead_estimator.h"
#include "tools/stream_io/preview_pairer.h"

namespace viewcast {

struct InputOptions {
  std::vector<std::string> paths;
  std::vector<std::string> preview_paths;
  InputFormat format = InputFormat::kH264;
  std::vector<double> layer_utilities;
  bool is_looping = false;
  bool is_live = false;
  // Each frame is published as it arrives, with its own capture time.
  bool is_free_running = false;
  double capture_delay_ms = 0;
  double sensor_frames_per_second = 0;
};

// Throws InputError, naming the file.
class InputReader {
 public:
  InputReader(const InputOptions& options, InputMonitor& monitor);

  // Returns after `timeout`, or earlier if the backlog is full or the input has ended. With returns_on_frame, it also
  // returns when the backlog has a frame, and BurstSpacer corrects the times of late frames.
  void read_for(Duration timeout, bool returns_on_frame);
  void set_deadline(Duration deadline) { spacer_.set_deadline(deadline); }
  [[nodiscard]] bool is_finished() const { return is_input_ended() && backlog_.is_empty(); }
  // Whether the last frame's header stated its capture time.
  [[nodiscard]] bool has_stated_times() const { return has_stated_times_; }
  [[nodiscard]] FrameBacklog& get_backlog() { return backlog_; }
  [[nodiscard]] const LookaheadEstimator& get_lookahead_estimator() const { return lookahead_estimator_; }

 private:
  void add_source(const std::vector<std::string>& paths, const InputOptions& options);
  void queue_frame(TimePoint now, EncodedFrame frame);
  void release_frames(TimePoint now);
  void queue_joined_frames();
  void poll_sources(Duration timeout);
  [[nodiscard]] bool is_input_ended() const;

  bool may_block_writer_;
  bool has_stated_times_ = false;
  bool may_hold_frames_ = false;
  InputMonitor& monitor_;
  FrameBacklog backlog_;
  PreviewPairer pairer_;
  CaptureTimeEstimator estimator_;
  BurstSpacer spacer_;
  LookaheadEstimator lookahead_estimator_;
  std::deque<InputSource> sources_;  // By layer.
};

}  // namespace viewcast
