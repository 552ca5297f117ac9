// Dates the samples of a live source from their count, and from when they were read.
//
// The count is no timestamp across a pause of the source. The first read after a pause looks as late as one behind a
// stall, but a stalled source then writes faster than real time. So the samples of such a read are held briefly. If the
// source does not catch up meanwhile, they are new, and otherwise they keep their age.
#pragma once

#include <optional>

#include "tools/stream_io/capture_time_estimator.h"

namespace viewcast::audio {

class SampleClock {
 public:
  // A smaller lag may be jitter, and leaves the samples within a deadline.
  static constexpr Duration kMinPauseDuration = 100ms;

  // read_duration is that of all samples so far. A pipe that was full holds old samples, whatever follows them.
  void record_read(TimePoint now, Duration read_duration, bool was_pipe_full);
  // Call it at get_hold_end_time, and at the end of the input.
  void finish_hold();

  // Empty unless the samples are held.
  [[nodiscard]] std::optional<TimePoint> get_hold_end_time() const;
  // The capture time of the end of the last read. It may change until finish_hold.
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }

 private:
  // The estimate must soon forget earlier reads.
  static constexpr size_t kEstimatorReadCount = 8;

  struct Hold {
    TimePoint start_time;
    TimePoint catch_up_time;  // Of the last read that lowered the lag.
    Duration lag;             // Of that read.
    Duration write_duration;  // Of the samples up to that read.
  };

  CaptureTimeEstimator estimator_{0s, kEstimatorReadCount};
  std::optional<Hold> hold_;
  TimePoint read_time_;
  Duration read_duration_{};
  TimePoint end_time_;
  TimePoint origin_;  // The capture time that the first sample would have had, before the hold.
};

}  // namespace viewcast::audio
