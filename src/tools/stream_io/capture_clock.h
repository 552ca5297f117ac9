// Bounds the capture times of a live input, on CLOCK_MONOTONIC. docs/video.md has the rules for users.
//
// The input either states a capture time, or the operator declares the longest delay from a capture to its write. A
// pipe does not record when data was written, so the time of a write is an interval too. It ends at the read. It begins
// at the last time at which the reader saw the pipe empty, which is long ago if the reader has stalled.
//
// A stalled reader may also have blocked the writer, which then holds older data than the pipe did. So the beginning of
// the interval does not jump to the present when the pipe is empty again. It advances at kCatchUpSpeed, and only while
// the reader polls regularly. The declaration includes that the writer drops its backlog, or writes it that fast.
#pragma once

#include <optional>

#include "core/wire/time_interval.h"
#include "tools/stream_io/frame_splitter.h"
#include "viewcast/viewcast.h"

namespace viewcast {

// The clock of an input's FLV timestamps.
enum class TimestampClock : uint8_t { kUndeclared, kMonotonic, kRealtime };

// The operator's declarations about an input.
struct InputTiming {
  bool is_live = false;
  bool allows_piped_file = false;  // Without it, a pipe that is not live is refused.
  TimestampClock timestamp_clock = TimestampClock::kUndeclared;
  // The range of the delay from a capture to its timestamp, or without a timestamp_clock to its write.
  Duration min_capture_delay{};
  std::optional<Duration> max_capture_delay;

  [[nodiscard]] bool has_write_bound() const {
    return max_capture_delay && timestamp_clock == TimestampClock::kUndeclared;
  }
};

inline constexpr Duration kMaxCaptureTimeError{VIEWCAST_MAX_CAPTURE_TIME_ERROR_US};

// The least error around `time` that covers `interval`.
inline Duration compute_capture_error(Duration time, const TimeInterval& interval) {
  return std::max(time - interval.minimum, interval.maximum - time);
}

// Throws the InputError that names the remedies. `cause` says which capture time is missing.
[[noreturn]] void reject_undated_input(std::string_view cause);

class CaptureClock {
 public:
  // If the timing has_write_bound, the reader checks this often whether the pipe is empty.
  static constexpr Duration kPollInterval = 2ms;

  // Throws InputError for an empty range of delays.
  CaptureClock(const InputTiming& timing, TimePoint start_time);

  // The pipe was empty at `time` or later.
  void record_empty_pipe(TimePoint time);
  // A read returned data at `time` or earlier.
  void record_read(TimePoint time) { read_time_ = time; }
  // `offset` contains CLOCK_REALTIME less CLOCK_MONOTONIC. Throws std::runtime_error if it has changed, because a
  // timestamp does not tell whether it precedes the step.
  void record_realtime_offset(const TimeInterval& offset);

  // Of the data of the last read. Empty unless the timing has_write_bound.
  [[nodiscard]] std::optional<TimeInterval> get_declared_interval() const;
  // Of a frame that the last read has completed. Empty if it states no time. Throws InputError for an impossible one.
  std::optional<TimeInterval> read_stated_interval(const EncodedFrame& frame);

 private:
  [[nodiscard]] TimeInterval convert_timestamp(const EncodedFrame& frame) const;

  InputTiming timing_;
  TimePoint start_time_;
  TimePoint read_time_ = kDistantPast;
  std::optional<TimePoint> empty_time_;
  TimePoint earliest_write_time_;  // Of the next data, had the reader never blocked the writer.
  std::optional<TimeInterval> realtime_offset_;
  Duration max_stated_age_;
};

}  // namespace viewcast
