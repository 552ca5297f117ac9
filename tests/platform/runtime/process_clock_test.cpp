#include "platform/runtime/process_clock.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <ctime>
#include <iostream>

#include "platform/runtime/clock_history.h"

namespace viewcast {
namespace {

Duration read_system_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

TEST(ProcessClockTest, ReadsTheRawOscillatorPlusTheSuspendedTime) {
  const Duration running_time = read_system_clock(CLOCK_MONOTONIC);
  const Duration max_suspended_time = read_system_clock(CLOCK_BOOTTIME) - running_time + 2us;
  const TimePoint before = read_process_clock();
  const TimePoint raw_time(read_system_clock(CLOCK_MONOTONIC_RAW));
  EXPECT_LE(before, raw_time + max_suspended_time);
  EXPECT_LE(raw_time, read_process_clock());
}

TEST(ProcessClockTest, ApiTimesAreOnTheMonotonicClock) {
  const TimePoint before = read_process_clock();
  const TimePoint converted = from_api_time(read_host_monotonic_clock());
  EXPECT_GE(converted, before - 100us);
  EXPECT_LE(converted, read_process_clock() + 100us);
}

[[noreturn]] void print_simulated_clocks() {
  set_simulated_clocks({.offset = -200ms, .skew_ppm = 100.5, .get_wall_clock_error = [] { return Duration(5h); }});
  const auto wall_clock_error = sample_wall_clock().value - std::chrono::system_clock::now().time_since_epoch();
  const TimePoint time(999'900'500us);
  std::cerr << to_host_monotonic(time).count() << " " << to_api_time(time).count() << " "
            << std::chrono::round<std::chrono::hours>(wall_clock_error).count();
  std::_Exit(0);
}

// The setting lasts for the process, so it is made in a child.
TEST(ProcessClockDeathTest, SimulatedClocksHaveOffsetSkewAndWallClockError) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(print_simulated_clocks(), testing::ExitedWithCode(0), "1000000000 999900500 5");
}

TEST(ClockHistoryTest, ConvertsPastTimesThroughChronysFastestSlew) {
  const auto get_slewed_time = [](Duration time) {
    return 7s + time - std::clamp<Duration>((time - 1s) / 12, 0s, 100ms);
  };
  ClockHistory history;
  for (Duration now = 0s; now < 30s; now += 1ms) {
    history.add_sample({.time = TimePoint(now), .value = get_slewed_time(now)});
    const TimePoint capture_time(now - 70ms);
    const Duration slewed_time = get_slewed_time(now - 70ms);
    ASSERT_LT(std::chrono::abs(history.from_slewed_time(slewed_time) - capture_time), 100us) << now.count();
    ASSERT_LT(std::chrono::abs(history.to_slewed_time(capture_time) - slewed_time), 100us) << now.count();
  }
}

TEST(ClockHistoryTest, ConvertsTheTimesOfALongOutage) {
  const auto get_slewed_time = [](Duration time) {
    return 7s + time + (time / 10'000) - std::clamp<Duration>((time - 20s) / 12, 0s, 100ms);
  };
  ClockHistory history;
  for (Duration now = 0s; now < 10min; now += 5ms)
    history.add_sample({.time = TimePoint(now), .value = get_slewed_time(now)});
  for (Duration time = 0s; time < 10min; time += 70ms)
    ASSERT_LT(std::chrono::abs(history.to_slewed_time(TimePoint(time)) - get_slewed_time(time)), 60us) << time.count();
}

TEST(ClockHistoryTest, CaptureBeforeASuspensionKeepsItsAge) {
  ClockHistory history;
  history.add_sample({.time = TimePoint(1s), .value = 1s});
  history.add_sample({.time = TimePoint(6100ms), .value = 1100ms});
  EXPECT_EQ(history.from_slewed_time(1099ms), TimePoint(1099ms));
  EXPECT_EQ(history.from_slewed_time(1100ms), TimePoint(6100ms));
}

TEST(ClockHistoryTest, CaptureWithinASuspensionKeepsItsAge) {
  ClockHistory history;
  history.add_sample({.time = TimePoint(101s), .value = 101s});
  history.add_sample({.time = TimePoint(106'100ms), .value = 101'100ms});
  EXPECT_EQ(history.to_slewed_time(TimePoint(104'100ms)), 99'100ms);
}

TEST(ClockHistoryTest, ReadingNoiseDoesNotChangeAConversion) {
  ClockHistory history;
  for (int index = 0; index < 100; ++index) {
    history.add_sample({.time = TimePoint(index * 10ms), .value = 7s + (index * 10ms) + (index % 3 * 1us)});
    ASSERT_EQ(history.to_slewed_time(TimePoint(505ms)), 7505ms);
    ASSERT_EQ(history.from_slewed_time(7505ms), TimePoint(505ms));
  }
}

}  // namespace
}  // namespace viewcast
