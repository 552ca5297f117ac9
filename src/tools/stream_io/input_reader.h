// Reads a camera's input, and its preview if it has one, into a FrameBacklog.
#pragma once

#include <deque>

#include "tools/stream_io/frame_backlog.h"
#include "tools/stream_io/input_monitor.h"
#include "tools/stream_io/input_source.h"
#include "tools/stream_io/preview_pairer.h"

namespace viewcast {

struct InputOptions {
  std::vector<std::string> paths;
  std::vector<std::string> preview_paths;
  InputFormat format = InputFormat::kH264;
  std::vector<double> layer_utilities;
  bool is_looping = false;
  InputTiming timing;
  double sensor_frames_per_second = 0;
};

// Throws InputError, naming the file.
class InputReader {
 public:
  InputReader(const InputOptions& options, InputMonitor& monitor);

  // Returns after `timeout`, or earlier if the backlog has a frame or the input has ended.
  void read_for(Duration timeout);
  [[nodiscard]] bool is_finished() const { return is_input_ended() && backlog_.is_empty(); }
  [[nodiscard]] FrameBacklog& get_backlog() { return backlog_; }

 private:
  void add_source(const std::vector<std::string>& paths, const InputOptions& options);
  void queue_frame(EncodedFrame frame);
  void queue_joined_frames();
  void poll_sources(Duration timeout);
  [[nodiscard]] bool is_input_ended() const;

  InputTiming timing_;
  InputMonitor& monitor_;
  FrameBacklog backlog_;
  PreviewPairer pairer_;
  std::deque<InputSource> sources_;  // By layer.
};

}  // namespace viewcast
