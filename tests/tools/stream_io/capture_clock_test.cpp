#include "tools/stream_io/capture_clock.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace viewcast {
namespace {

constexpr TimePoint kStartTime{1000h};
constexpr InputTiming kBoundedTiming{.is_live = true, .min_capture_delay = 10ms, .max_capture_delay = 50ms};

EncodedFrame make_flv_frame(Duration time) {
  return {.timestamp = 1ms * (time / 1ms % (int64_t{1} << 31))};
}

TEST(CaptureClockTest, ADeclaredIntervalReachesFromTheLastEmptyPipeToTheRead) {
  CaptureClock clock(kBoundedTiming, kStartTime);
  clock.record_empty_pipe(kStartTime);
  clock.record_empty_pipe(kStartTime + 2ms);
  clock.record_read(kStartTime + 3s);
  EXPECT_EQ(clock.get_declared_interval(), (TimeInterval{1000h - 48ms, 1000h + 2990ms}));
}

TEST(CaptureClockTest, TheBacklogOfAWriterThatTheReaderHasBlockedKeepsItsAge) {
  for (const int catch_up_speed : {2, 3, 100}) {
    CaptureClock clock(kBoundedTiming, kStartTime);
    clock.record_empty_pipe(kStartTime);
    for (Duration elapsed{}; elapsed < 4s; elapsed += 2ms) {
      const TimePoint now = kStartTime + 3s + elapsed;
      clock.record_empty_pipe(now);
      clock.record_read(now + 1ms);
      const TimePoint capture_time = std::min(now, kStartTime + (catch_up_speed * elapsed)) - 50ms;
      ASSERT_LE(clock.get_declared_interval().value().minimum, capture_time.time_since_epoch());
    }
    EXPECT_LT(clock.get_declared_interval().value().get_error(), 21ms);
  }
}

TEST(CaptureClockTest, DataThatPrecedesTheReaderHasNoUsableBound) {
  CaptureClock clock(kBoundedTiming, kStartTime);
  clock.record_read(kStartTime);
  EXPECT_GT(clock.get_declared_interval().value().get_error(), kMaxCaptureTimeError);
}

TEST(CaptureClockTest, AWrappedTimestampKeepsItsAgeHoweverLateItArrives) {
  CaptureClock clock({.is_live = true, .timestamp_clock = TimestampClock::kMonotonic}, kStartTime);
  for (const Duration lag : {0s, 3s, 600s}) {
    clock.record_read(kStartTime + lag);
    EXPECT_EQ(clock.read_stated_interval(make_flv_frame(1000h)), TimeInterval::from_middle(1000h, 1ms));
  }
}

TEST(CaptureClockTest, DeclaredDelaysAndBFramesWidenATimestamp) {
  InputTiming timing = kBoundedTiming;
  timing.timestamp_clock = TimestampClock::kMonotonic;
  CaptureClock clock(timing, kStartTime);
  clock.record_read(kStartTime + 1s);
  EncodedFrame frame = make_flv_frame(1000h);
  EXPECT_EQ(clock.read_stated_interval(frame), (TimeInterval{1000h - 51ms, 1000h - 9ms}));
  frame.composition_offset = 200ms;
  EXPECT_TRUE(clock.read_stated_interval(frame).value().contains({1000h + 150ms, 1000h + 190ms}));
}

TEST(CaptureClockTest, RefusesTimestampsOfAnotherClock) {
  for (const Duration timestamp : {0s, 61s}) {
    CaptureClock clock({.is_live = true, .timestamp_clock = TimestampClock::kMonotonic}, TimePoint(60s));
    clock.record_read(TimePoint(60s));
    EXPECT_THROW(clock.read_stated_interval(make_flv_frame(timestamp)), InputError);
  }
}

TEST(CaptureClockTest, ConvertsRealtimeTimestampsUntilThatClockSteps) {
  constexpr Duration kOffset = 490'000h;
  CaptureClock clock({.is_live = true, .timestamp_clock = TimestampClock::kRealtime}, kStartTime);
  clock.record_read(kStartTime + 80ms);
  clock.record_realtime_offset(TimeInterval::from_middle(kOffset, 100us));
  EXPECT_EQ(clock.read_stated_interval(make_flv_frame(kOffset + 1000h)), TimeInterval::from_middle(1000h, 1100us));
  EXPECT_THROW(clock.record_realtime_offset(TimeInterval::from_middle(kOffset - 50ms, 100us)), std::runtime_error);
}

}  // namespace
}  // namespace viewcast
