// Passes the subscribed frames, messages and layouts to a sink, and judges whether they are complete.
#pragma once

#include "tools/recording/stream_recorder.h"
#include "tools/recording/track_recorder.h"
#include "tools/stream_io/connection_log.h"

namespace viewcast::recording {

// Adding the result converts the client library's clock to Unix time, by this machine's wall clock.
int64_t read_wall_clock_offset_us();

class Recorder {
 public:
  // `options` must outlive it; options.file is ignored. The tracks start at track_start_time, on the client library's
  // clock, or now if that is earlier. Throws InputError.
  explicit Recorder(const RecordOptions& options, TimePoint track_start_time = kNever);

  // Sleeps for 10 ms first. The sessions' threads keep receiving while the disk or the log blocks this one.
  void poll_sources(RecordingSink& sink);
  // Receives what was captured until now.
  Verdict finish_recording(RecordingSink& sink);
  // Replaces the result of read_wall_clock_offset_us at the construction.
  void set_unix_offset_us(int64_t offset_us) { unix_offset_us_ = offset_us; }

  [[nodiscard]] uint64_t get_frame_count() const { return frame_count_; }
  // Their times are on the client library's clock.
  std::vector<SourceAccount> list_accounts();
  [[nodiscard]] const StreamRecorder& get_streams() const { return streams_; }

 private:
  [[nodiscard]] uint64_t to_unix_ns(TimePoint time) const;
  void write_capture(RecordingSink& sink, const Capture& capture);
  void write_changed_layout(RecordingSink& sink);

  const RecordOptions& options_;
  StreamRecorder streams_;
  TrackRecorder tracks_;
  ConnectionLog connection_log_;
  int64_t unix_offset_us_ = read_wall_clock_offset_us();
  TimePoint flush_time_;
  TimePoint instant_time_ = kDistantPast;
  uint64_t instant_time_ns_ = 0;
  std::string fixed_layout_text_;
  uint64_t frame_count_ = 0;
};

}  // namespace viewcast::recording
