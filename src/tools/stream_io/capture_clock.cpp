#include "tools/stream_io/capture_clock.h"

#include <fmt/core.h>

#include <cmath>

#include "core/base/error.h"

namespace viewcast {
namespace {

constexpr int kCatchUpSpeed = 2;  // In multiples of real time.
// A reader that has not seen the pipe empty for longer has stalled.
constexpr Duration kMaxPollGap = 5 * CaptureClock::kPollInterval;
// A writer that started before the reader counts as blocked for this long.
constexpr Duration kInitialBacklog = 1s;
// The library refuses older capture times.
constexpr Duration kMaxCaptureAge = 1h;
// Reveals timestamps that count from 0, also in the first hour of CLOCK_MONOTONIC.
constexpr Duration kMaxFirstCaptureAge = 20s;
constexpr Duration kTimestampResolution = 1ms;
// ffmpeg writes the low 31 bits of a timestamp. The period also divides that of a muxer that writes 32.
constexpr Duration kTimestampPeriod = kTimestampResolution * (int64_t{1} << 31);

}  // namespace

void reject_undated_input(std::string_view cause) {
  throw InputError(fmt::format(
      "a live input needs capture times, but {}; state them in the version 2 headers of --format framed, or for a "
      "camera with --format flv --timestamp-clock (ffmpeg: -copyts), or declare the longest time from a capture to "
      "its write with --max-capture-delay-ms",
      cause));
}

CaptureClock::CaptureClock(const InputTiming& timing, TimePoint start_time)
    : timing_(timing),
      start_time_(start_time),
      earliest_write_time_(start_time - kMaxCaptureAge),
      max_stated_age_(kMaxFirstCaptureAge) {
  if (timing.max_capture_delay && *timing.max_capture_delay < timing.min_capture_delay) {
    throw InputError(fmt::format("--capture-delay-ms {} exceeds --max-capture-delay-ms {}",
                                 to_milliseconds(timing.min_capture_delay),
                                 to_milliseconds(*timing.max_capture_delay)));
  }
}

void CaptureClock::record_empty_pipe(TimePoint time) {
  VIEWCAST_ASSERT(time >= empty_time_.value_or(start_time_));
  if (!empty_time_) {
    earliest_write_time_ = read_time_ == kDistantPast ? time : start_time_ - kInitialBacklog;
  } else if (time - *empty_time_ <= kMaxPollGap) {
    earliest_write_time_ = std::min(time, earliest_write_time_ + (kCatchUpSpeed * (time - *empty_time_)));
  }
  empty_time_ = time;
}

void CaptureClock::record_realtime_offset(const TimeInterval& offset) {
  if (realtime_offset_ && !realtime_offset_->overlaps(offset)) {
    throw std::runtime_error(
        fmt::format("CLOCK_REALTIME has stepped by {:.1f} ms, so the timestamps are ambiguous; restart the pipeline",
                    to_milliseconds(offset.get_middle() - realtime_offset_->get_middle())));
  }
  realtime_offset_ = offset.intersect(realtime_offset_.value_or(offset));
}

std::optional<TimeInterval> CaptureClock::get_declared_interval() const {
  if (!timing_.has_write_bound()) return std::nullopt;
  VIEWCAST_ASSERT(earliest_write_time_ <= read_time_);
  return TimeInterval{earliest_write_time_.time_since_epoch() - *timing_.max_capture_delay,
                      read_time_.time_since_epoch() - timing_.min_capture_delay};
}

std::optional<TimeInterval> CaptureClock::read_stated_interval(const EncodedFrame& frame) {
  if (!frame.capture_time && timing_.timestamp_clock == TimestampClock::kUndeclared) return std::nullopt;
  const TimeInterval interval = frame.capture_time
                                    ? TimeInterval::from_middle(frame.capture_time->time_since_epoch(), 0us)
                                    : convert_timestamp(frame);
  const Duration now = read_time_.time_since_epoch();
  if (interval.get_middle() > now + kTimestampResolution || interval.get_middle() < now - max_stated_age_) {
    throw InputError(fmt::format(
        "the capture time {:.3f} s is not within the last {} s of CLOCK_MONOTONIC, which reads {:.3f} s{}",
        to_seconds(interval.get_middle()), to_seconds(max_stated_age_), to_seconds(now),
        frame.capture_time ? "" : "; check --timestamp-clock (ffmpeg: -copyts -fps_mode passthrough, and no -r)"));
  }
  max_stated_age_ = kMaxCaptureAge;
  return interval;
}

// The interval of a B-frame stream is centred on the decoding time, which rises, and reaches the presentation time.
TimeInterval CaptureClock::convert_timestamp(const EncodedFrame& frame) const {
  VIEWCAST_ASSERT(frame.timestamp.has_value());
  VIEWCAST_ASSERT(realtime_offset_.has_value() == (timing_.timestamp_clock == TimestampClock::kRealtime));
  const TimeInterval offset = realtime_offset_.value_or(TimeInterval{});
  const Duration now = read_time_.time_since_epoch() + offset.get_middle();
  const auto wrap_count = std::llround(to_seconds(now - *frame.timestamp) / to_seconds(kTimestampPeriod));
  const TimeInterval delay{timing_.min_capture_delay, timing_.max_capture_delay.value_or(timing_.min_capture_delay)};
  return TimeInterval::from_middle(*frame.timestamp + (wrap_count * kTimestampPeriod),
                                   kTimestampResolution + abs(frame.composition_offset)) -
         offset - delay;
}

}  // namespace viewcast
